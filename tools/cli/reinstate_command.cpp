#include "archive/format/archive_marker.h"
#include "archive/format/supersession_mark.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/log_setup.h"
#include "cli/replaced_logs.h"
#include "metadata/etcd_store.h"
#include "recovery/branch_selection.h"

namespace rwal {
namespace {

class ReinstateCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    config_options_.declare_options(options);
    options.add_option("--log-id", log_id_text_, "The archived log, if etcd has no record of it")
        .set_value_name("ID");
    declare_assume_stopped(options, assumed_stopped_);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config());
    RWAL_ASSIGN_OR_RETURN(const auto archive, open_configured_archive(config));
    RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
    RWAL_ASSIGN_OR_RETURN(MetadataReply current, read_record_if_present(etcd));
    RWAL_ASSIGN_OR_RETURN(const LogId log_id, select_log(current.record, archive.get()));

    if (archive) RWAL_RETURN_IF_ERROR(read_archive_marker(*archive, log_id));
    RWAL_ASSIGN_OR_RETURN(const OldLog log, OldLog::open(config, etcd, archive.get(), log_id));
    ReplacedLogs replaced_logs;
    RWAL_RETURN_IF_ERROR(replaced_logs.add_last_successor(log));
    RWAL_RETURN_IF_ERROR(replaced_logs.check_stopped(config.client_tls, assumed_stopped_));
    RWAL_RETURN_IF_ERROR(replaced_logs.mark_superseded(log_id));

    // The record comes first, because a node whose etcd has no mark starts when the archive's is cancelled.
    EpochRecord record = current.record;
    bool was_marked = std::erase_if(record.supersessions,
                                    [&](const Supersession& entry) { return entry.log_id == log_id; }) > 0;
    if (archive) RWAL_RETURN_IF_ERROR(set_related_branches(*archive, record));
    if (record != current.record) RWAL_RETURN_IF_ERROR(replace_record(etcd, current.revision, record));
    if (archive) {
      RWAL_ASSIGN_OR_RETURN(const auto supersession, read_supersession(*archive, log_id));
      was_marked |= supersession.has_value();
      if (supersession) RWAL_RETURN_IF_ERROR(write_supersession_mark(*archive, log_id, {}));
    }
    fmt::print("log {:?} with log_id={:016x} {} superseded\n", config.log_name, log_id,
               was_marked ? "is no longer" : "was not");
    return ExitStatus::kSuccess;
  }

 private:
  Result<LogId> select_log(const EpochRecord& record, ObjectStore* archive) const {
    if (log_id_text_.empty() && record.log_id != LogId{}) return record.log_id;
    if (log_id_text_.empty())
      return make_error(ErrorCode::kInvalidArgument,
                        "etcd has no record of this log, so --log-id is required");
    if (archive == nullptr) return make_error(ErrorCode::kInvalidArgument, "--log-id requires archive_url");
    RWAL_ASSIGN_OR_RETURN(const LogId log_id, select_archived_log(*archive, log_id_text_));
    if (record.log_id == LogId{} || record.log_id == log_id) return log_id;
    return make_error(ErrorCode::kLogMismatch,
                      "etcd has log_id={:016x} for this log_name, expected --log-id {:016x}", record.log_id,
                      log_id);
  }

  ConfigOptions config_options_;
  std::string log_id_text_;
  std::vector<std::string> assumed_stopped_;
};

const CommandRegistration kReinstateCommand("reinstate",
                                            "Let a log start again that a restore has superseded",
                                            make_command<ReinstateCommand>);

}  // namespace
}  // namespace rwal
