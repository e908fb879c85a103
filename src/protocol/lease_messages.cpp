#include "protocol/lease_messages.h"

#include "base/names.h"

namespace rwal {

Result<void> validate_report(const InstanceReport& report) {
  RWAL_RETURN_IF_ERROR(validate_name("instance", report.instance));
  return report.address.empty() ? Result<void>() : validate_name("address", report.address);
}

Result<void> check_watch_limit(size_t watch_count, std::string_view engine) {
  if (watch_count < kMaxWatchCount) return {};
  return make_error(ErrorCode::kTooLarge,
                    "cannot watch engine={:?}: the client watches max_watch_count={} engines", engine,
                    kMaxWatchCount);
}

}  // namespace rwal
