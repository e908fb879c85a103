#include "node/removal_check.h"

namespace rwal {

Result<void> check_removal_record(const Result<MetadataReply>& reply, const KnownEpochs& known,
                                  const std::string& node) {
  if (const std::optional<Problem> problem = find_record_problem(reply, known))
    return make_error({ErrorCode::kLogMismatch, problem->description});
  const EpochRecord& record = reply->record;
  // The activation of a reserved epoch can land at any time, and may name this node.
  if (!record.active || record.reserved_epoch != record.active->epoch || record.active->standbys.empty()) {
    return make_error(ErrorCode::kUnavailable, "reserved_epoch={} is not active with two members",
                      record.reserved_epoch);
  }
  if (record.active->find_member(node) == nullptr) return {};
  return make_error(ErrorCode::kUnavailable, "node={} is a member of epoch={}", node, record.active->epoch);
}

}  // namespace rwal
