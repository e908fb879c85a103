#include "base/error.h"
#include "fuzz_target.h"
#include "wallet/log_entries.h"
#include "wallet/protocol.h"

// The input is a stream of the example wallet's requests or responses, or a ledger entry.

namespace rwal {

std::vector<std::string> create_seed_inputs() {
  return {wallet::encode_request({.request_id = 1}, std::array<Record, 2>{"round", "evidence"}).value(),
          wallet::encode_response(1, make_error(ErrorCode::kUnavailable, "instance=a is not active"))};
}

void check_input(std::string_view input) {
  for (std::string_view bytes = input; const auto request = wallet::take_request(bytes);) {
    const auto documents = std::span(request->documents).first(request->document_count);
    const std::string copy = wallet::encode_request(request->header, documents).value();
    std::string_view copy_bytes = copy;
    const auto decoded = wallet::take_request(copy_bytes);
    RWAL_ASSERT(decoded && decoded->documents == request->documents && copy_bytes.empty(),
                "request_id={} fails a round trip", request->header.request_id);
  }
  for (std::string_view bytes = input; wallet::take_response(bytes);) {
  }
  std::ignore = wallet::decode_entry(std::array<Record, 1>{input});
}

}  // namespace rwal
