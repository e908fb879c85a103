#pragma once

#include <rwal/types.h>

#include <array>
#include <span>

#include "ledger.h"

// The messages between game servers and the wallet. Each is a little-endian header of fixed size and a body.
// A connection carries many requests at once, and their responses may arrive in any order.

namespace rwal::wallet {

inline constexpr const char* kEngineName = "wallet";
inline constexpr size_t kMaxDocumentCount = 6;

/// kSelectLog may be the first request of a connection, with the log_id in `Transaction::id`. It has no
/// response. The wallet of another log closes the connection, and executes none of its requests.
enum class Operation : uint32_t { kTransaction = 1, kReadBalance = 2, kSelectLog = 100 };

/// The body is the concatenation of the documents.
struct RequestHeader {
  uint64_t request_id = 0;
  Transaction transaction{};  ///< kReadBalance uses only `player`.
  Operation operation = Operation::kTransaction;
  std::array<uint16_t, kMaxDocumentCount> document_bytes{};  ///< Zero for an absent document.

  [[nodiscard]] size_t get_body_bytes() const;
};

/// The body is the error message.
struct ResponseHeader {
  uint64_t request_id = 0;
  Receipt receipt{};
  uint32_t error_code = 0;  ///< Zero, or an `ErrorCode`.
  uint32_t message_bytes = 0;

  [[nodiscard]] size_t get_body_bytes() const { return message_bytes; }
};

struct Request {
  RequestHeader header;
  std::array<Record, kMaxDocumentCount> documents{};
  size_t document_count = 0;
};

struct Response {
  uint64_t request_id = 0;
  Result<Receipt> receipt;
};

/// Fails with kTooLarge or kInvalidArgument if `RequestHeader::document_bytes` cannot describe `documents`.
Result<std::string> encode_request(RequestHeader header, std::span<const Record> documents);
std::string encode_response(uint64_t request_id, const Result<Receipt>& receipt);

/// Removes the first message from `bytes`. Returns nothing if it is incomplete. `documents` refer to `bytes`.
std::optional<Request> take_request(std::string_view& bytes);
std::optional<Response> take_response(std::string_view& bytes);

}  // namespace rwal::wallet
