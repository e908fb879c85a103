#include <algorithm>
#include <thread>

#include "archive/audit/archive_branches.h"
#include "archive/audit/archive_expiry.h"
#include "archive/format/fork_mark.h"
#include "cli/admin_calls.h"
#include "cli/archive_selection.h"
#include "cli/command.h"
#include "node/log/log_state.h"

// The commands that need both the store and what the live log has recorded about it.

namespace rwal {
namespace {

class LiveArchiveCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    connection_.declare_options(options);
    options.add_option("--archive", url_, "The archive (default: archive_url of --config)")
        .set_value_name("URL");
    options.add_flag("--allow-insecure-network", allows_insecure_network_,
                     "Allow an http:// S3 endpoint for --archive");
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const auto store, open_store());
    RWAL_ASSIGN_OR_RETURN(AdminClient client, connect_admin_client(connection_));
    RWAL_ASSIGN_OR_RETURN(const NodeStatus status, query_status(client));
    ArchiveReader reader(*store, status.log_id);
    reader.set_view(status.archive);
    RWAL_ASSIGN_OR_RETURN(const std::string output, run_on_archive(client, status, reader));
    RWAL_RETURN_IF_ERROR(write_output(output + "\n"));
    return ExitStatus::kSuccess;
  }

 protected:
  virtual Result<std::string> run_on_archive(AdminClient& client, const NodeStatus& status,
                                             ArchiveReader& reader) = 0;

  [[nodiscard]] Result<std::unique_ptr<ObjectStore>> open_store() const {
    if (!url_.empty()) return open_object_store(url_, allows_insecure_network_);
    if (connection_.get_config_path().empty())
      return make_error(ErrorCode::kInvalidArgument, "--config or --archive is required");
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, load_config(connection_.get_config_path(), {}));
    if (config.archive_url.empty()) return make_error(ErrorCode::kInvalidArgument, "archive_url is not set");
    return open_object_store(config.archive_url, config.allow_insecure_network);
  }

  [[nodiscard]] Result<NodeStatus> query_status(AdminClient& client) const {
    return extract_response<NodeStatus>(client.call_primary(GetStatus{}, get_timeout()));
  }
  [[nodiscard]] Duration get_timeout() const { return connection_.get_timeout(); }
  [[nodiscard]] bool is_offline() const { return !url_.empty(); }

 private:
  ConnectionOptions connection_{std::chrono::seconds(30)};
  std::string url_;
  bool allows_insecure_network_ = false;
};

class ArchiveDigestCommand : public LiveArchiveCommand {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    options.add_example("--archive file:///mnt/archive");
    LiveArchiveCommand::declare_options(options);
    options
        .add_option("--log-id", log_id_text_,
                    "Selects one of several logs in --archive, which needs no cluster")
        .set_value_name("ID");
  }

  Result<ExitStatus> run() override {
    if (!is_offline() && !log_id_text_.empty())
      return make_error(ErrorCode::kInvalidArgument, "--log-id requires --archive");
    if (!is_offline()) return LiveArchiveCommand::run();
    RWAL_ASSIGN_OR_RETURN(const auto store, open_store());
    RWAL_ASSIGN_OR_RETURN(ArchiveReader reader, DigestOption().open_reader(*store, log_id_text_));
    RWAL_ASSIGN_OR_RETURN(const DigestToken token, create_digest_token(reader));
    RWAL_RETURN_IF_ERROR(write_output(format_digest_token(token) + "\n"));
    return ExitStatus::kSuccess;
  }

 private:
  Result<std::string> run_on_archive(AdminClient& /*client*/, const NodeStatus& /*status*/,
                                     ArchiveReader& reader) override {
    RWAL_ASSIGN_OR_RETURN(const DigestToken token, create_digest_token(reader));
    return format_digest_token(token);
  }

  std::string log_id_text_;
};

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

class ArchivePruneCommand : public LiveArchiveCommand {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    LiveArchiveCommand::declare_options(options);
  }

 private:
  Result<std::string> run_on_archive(AdminClient& /*client*/, const NodeStatus& status,
                                     ArchiveReader& reader) override {
    RWAL_ASSIGN_OR_RETURN(const uint64_t object_count,
                          prune_other_branches(reader.get_store(), status.log_id, status.archive));
    return fmt::format("deleted object_count={} of other branches", object_count);
  }
};

const CommandRegistration kArchiveDigestCommand("archive digest",
                                                "Print a token that proves the archived history later",
                                                make_command<ArchiveDigestCommand>);
const CommandRegistration kArchiveExpireCommand("archive expire",
                                                "Delete old history that every consumer has passed",
                                                make_command<ArchiveExpireCommand>);
const CommandRegistration kArchivePruneCommand("archive prune",
                                               "Delete what a copy of this cluster wrote to the archive",
                                               make_command<ArchivePruneCommand>);

}  // namespace
}  // namespace rwal
