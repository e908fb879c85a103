#include <algorithm>
#include <thread>

#include "archive/audit/archive_expiry.h"
#include "archive/format/fork_mark.h"
#include "cli/live_archive_command.h"
#include "node/log/log_state.h"

namespace rwal {
namespace {

class ArchiveExpireCommand : public LiveArchiveCommand {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --before-time 2022-01-01T00:00:00Z");
    LiveArchiveCommand::declare_options(options);
    options
        .add_option("--before-time", before_time_,
                    "Objects whose commits are all before this RFC 3339 time expire")
        .set_required();
  }

 private:
  Result<std::string> run_on_archive(AdminClient& client, const NodeStatus& status,
                                     ArchiveReader& reader) override {
    RWAL_RETURN_IF_ERROR(read_archive_marker(reader.get_store(), status.log_id));
    RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(reader.get_store(), status.log_id));
    if (fork_index) {
      return make_error(ErrorCode::kLogMismatch,
                        "another branch of log_id={:016x} shares this history; see `rwal archive prune`",
                        status.log_id);
    }
    const Duration unix_time = before_time_.value_or(UtcTime()).time_since_epoch();
    const Consumer slowest = status.consumers.empty()
                                 ? Consumer{.lsn = {UINT64_MAX}}
                                 : std::ranges::min(status.consumers, {}, &Consumer::lsn);
    const auto find_end = [&](Lsn max_lsn) {
      return find_expiry_end(reader, [&](const ChainPoint& point) {
        return point.unix_time >= unix_time || point.position.lsn > max_lsn;
      });
    };
    RWAL_ASSIGN_OR_RETURN(ChainPoint end, find_end(Lsn{UINT64_MAX}));
    std::string holder;
    if (end.position.lsn > slowest.lsn) {
      holder = fmt::format("; consumer={:?} holds the history after lsn={}", slowest.name, slowest.lsn);
      RWAL_ASSIGN_OR_RETURN(end, find_end(slowest.lsn));
    }
    if (end.position.lsn == Lsn{}) return "no history has expired" + holder;
    RWAL_RETURN_IF_ERROR(client.call_primary(ArchiveExpiryRecord{end}, get_timeout()));
    RWAL_RETURN_IF_ERROR(wait_for_snapshot(client, reader, end));
    RWAL_ASSIGN_OR_RETURN(const uint64_t object_count,
                          delete_expired_objects(reader.get_store(), status.log_id, end.position));
    return fmt::format("the history through lsn={} has expired: deleted object_count={}{}", end.position.lsn,
                       object_count, holder);
  }

  /// The archive must hold the expiry record and a later snapshot before anything is deleted.
  Result<void> wait_for_snapshot(AdminClient& client, ArchiveReader& reader, const ChainPoint& end) const {
    constexpr Duration kPollInterval = std::chrono::milliseconds(100);
    const TimePoint deadline = std::chrono::steady_clock::now() + get_timeout();
    for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
      RWAL_ASSIGN_OR_RETURN(const NodeStatus status, query_status(client));
      reader.set_view(status.archive);
      RWAL_ASSIGN_OR_RETURN(const auto snapshot, reader.find_snapshot(status.archive.head.get_index()));
      if (!snapshot) continue;
      RWAL_ASSIGN_OR_RETURN(const LogState state, decode_log_state(snapshot->state));
      if (state.archive.extent.expired.get_index() >= end.get_index()) return {};
    }
    return make_error(ErrorCode::kUnavailable,
                      "the expiry through lsn={} is recorded but not archived yet, so nothing was deleted; "
                      "repeat the command",
                      end.position.lsn);
  }

  std::optional<UtcTime> before_time_;
};

const CommandRegistration kArchiveExpireCommand("archive expire",
                                                "Delete old history that every consumer has passed",
                                                make_command<ArchiveExpireCommand>);

}  // namespace
}  // namespace rwal
