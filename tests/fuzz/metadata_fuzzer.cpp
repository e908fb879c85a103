#include "fuzz_target.h"
#include "metadata/record_codec.h"
#include "replica/log/log_state.h"

// The input is the value of a log's etcd key, or the state in a snapshot.

namespace rwal {

std::vector<std::string> create_seed_inputs() {
  const EpochRecord record{.log_id = LogId{7},
                           .reserved_epoch = Epoch{3},
                           .active = ActiveEpoch{Epoch{2}, BatchIndex{5}, {"n1", 1}, {{"n2", 2}}},
                           .member_addresses = {{"n1", "n1:7400"}},
                           .assigned_addresses = {{"n3", "n3:7400"}},
                           .boundaries = {{Epoch{2}, BatchIndex{5}}},
                           .supersessions = {{LogId{6}, LogId{7}, "wallet"}},
                           .related_branches = {{LogId{5}, Lsn{9}}},
                           .removed_nodes = {"n4"}};
  return {encode_stored_record({record, 1}), std::string(create_snapshot(LogState{}).state.view())};
}

void check_input(std::string_view input) {
  if (const auto stored = decode_stored_record(input)) {
    RWAL_ASSERT(decode_stored_record(encode_stored_record(*stored)).value().record == stored->record,
                "record={:?} fails a round trip", input);
  }
  if (const auto state = decode_log_state(SharedBytes(std::string(input)))) {
    RWAL_ASSERT(decode_log_state(create_snapshot(*state).state).value().end == state->end,
                "the state of {} bytes fails a round trip", input.size());
  }
}

}  // namespace rwal
