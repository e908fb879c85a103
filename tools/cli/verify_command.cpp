#include <algorithm>

#include "archive/audit/shared_expiry.h"
#include "archive/audit/token_matcher.h"
#include "cli/archive_selection.h"
#include "cli/offline_command.h"

namespace rwal {
namespace {

class VerifyCommand : public OfflineCommand {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("file:///mnt/archive");
    OfflineCommand::declare_options(options);
    options.add_option("--log-id", log_id_text_, "The expected log; selects one of several archived logs")
        .set_value_name("ID");
    digest_.declare_options(options, "Check that an archive holds exactly the history of this token");
  }

 private:
  Result<ExitStatus> run_on_archive(ObjectStore& store) override {
    RWAL_ASSIGN_OR_RETURN(const auto supplied_tokens, digest_.parse_tokens());
    RWAL_ASSIGN_OR_RETURN(ArchiveReader reader, digest_.open_reader(store, log_id_text_, get_log_name()));
    RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
    // Without --log-id, all tokens must match one history.
    RWAL_ASSIGN_OR_RETURN(const AuditOptions options, log_id_text_.empty()
                                                          ? AuditOptions{supplied_tokens}
                                                          : prove_shared_expiry(reader, supplied_tokens));
    const std::vector<DigestToken>& tokens = options.tokens;
    const Result<AuditReport> result = print_audit(reader, options);
    if (is_damage(result)) return make_error(describe_shared_expiry(reader, result.error()));
    RWAL_ASSIGN_OR_RETURN(const AuditReport report, result);
    if (view.head == ChainPoint{})
      return make_error(ErrorCode::kNotFound, "the archive holds no batch of this log");
    // A token also proves that its history had the same gaps.
    const bool has_gap =
        !report.gaps.empty() && (tokens.empty() || report.gaps.back().last > select_last_token(tokens).lsn);
    RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(store));
    if (!tokens.empty() && markers.size() > 1)
      fmt::print("branch: log_id={:016x}, one of {} logs in the store\n", reader.get_log_id(),
                 markers.size());
    for (const DigestToken& token : tokens) {
      if (token.batch_index > report.expired.get_index()) {
        fmt::print("matches the token through lsn={}\n", token.lsn);
      } else {
        fmt::print("not checked: the token through lsn={} covers only expired history\n", token.lsn);
      }
    }
    if (!tokens.empty() && report.expired != options.proved_expiry &&
        std::ranges::all_of(tokens, &DigestToken::is_from_store))
      fmt::print(
          "not checked: no token of the live log shows that the expiry through lsn={} was authorized\n",
          report.expired.position.lsn);
    if (has_gap || report.conflicting_key) return ExitStatus::kFailure;
    return report_intact_range(report.expired.position.lsn + 1, report.last_lsn);
  }

  Result<void> check_directory_options(LogId log_id) {
    RWAL_ASSIGN_OR_RETURN(const auto tokens, digest_.parse_tokens());
    if (!tokens.empty())
      return make_error(ErrorCode::kInvalidArgument,
                        "--digest requires an archive URL, such as file:///mnt/archive");
    if (const std::string text = fmt::format("{:016x}", log_id);
        !log_id_text_.empty() && text != log_id_text_) {
      return make_error(ErrorCode::kLogMismatch, "the data directory has log_id={}, expected log_id={}", text,
                        log_id_text_);
    }
    return {};
  }

  Result<ExitStatus> run_on_directory(const StoredLog& log) override {
    RWAL_RETURN_IF_ERROR(check_directory_options(log.identity.log_id));
    RWAL_ASSIGN_OR_RETURN(const auto damages, find_damaged_segments(log));
    const std::string damage = format_damage(log, damages);
    fmt::print("{}", damage);
    return damage.empty() ? report_intact_range(log.state.trimmed.lsn + 1, log.end.lsn)
                          : ExitStatus::kFailure;
  }

  Result<ExitStatus> run_on_volume(const StoredVolume& volume, std::optional<StoreNumber> number) override {
    if (number)
      RWAL_RETURN_IF_ERROR(check_directory_options(volume.table.stores.at(*number).description.log_id));
    RWAL_ASSIGN_OR_RETURN(const auto damages, find_volume_damage(volume, number));
    for (const std::string& description : damages) fmt::print("damaged: {}\n", description);
    if (!damages.empty()) return ExitStatus::kFailure;
    if (number) {
      const StoreState& store = volume.table.stores.at(*number);
      return report_intact_range(store.get_trimmed().lsn + 1, store.end.lsn);
    }
    fmt::print("intact: the volume, with replica_count={}\n", volume.table.stores.size());
    return ExitStatus::kSuccess;
  }

  static ExitStatus report_intact_range(Lsn first_lsn, Lsn last_lsn) {
    fmt::print("intact: lsn={} to lsn={}\n", first_lsn, last_lsn);
    return ExitStatus::kSuccess;
  }

  std::string log_id_text_;
  DigestOption digest_;
};

const CommandRegistration kVerifyCommand("verify",
                                         "Verify every checksum of a data directory or an archive, offline",
                                         make_command<VerifyCommand>);

}  // namespace
}  // namespace rwal
