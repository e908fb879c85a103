#include "cli/admin_calls.h"
#include "cli/command.h"
#include "cli/listing.h"
#include "cli/log_id_output.h"
#include "cli/text_output.h"

namespace rwal {
namespace {

using Json = nlohmann::ordered_json;

Json encode_change(const AdminChange& change) {
  return {{"time", format_utc_time(change.unix_time)},
          {"epoch", change.epoch.value},
          {"after_lsn", change.previous_lsn.value},
          {"certificate_name", encode_optional_text(change.certificate_name)},
          {"address", change.address},
          {"change", change.description}};
}

/// The oldest of `epochs` also has the changes of earlier epochs.
Json encode_epochs(const std::vector<EpochHistoryEntry>& epochs, std::span<const AdminChange> changes) {
  Json entries = Json::array();
  for (const EpochHistoryEntry& entry : epochs) {
    Json epoch_changes = Json::array();
    for (; !changes.empty() && changes.front().epoch <= entry.epoch; changes = changes.subspan(1))
      epoch_changes.push_back(encode_change(changes.front()));
    entries.push_back({{"epoch", entry.epoch.value},
                       {"primary", entry.start.primary},
                       {"standbys", entry.start.standbys},
                       {"first_lsn", entry.first_lsn.value},
                       {"time", format_utc_time(entry.start.unix_time)},
                       {"cause", entry.start.cause},
                       {"changes", epoch_changes}});
  }
  return entries;
}

std::string format_changes_table(const std::vector<AdminChange>& changes) {
  Json rows = Json::array();
  for (const AdminChange& change : changes) rows.push_back(encode_change(change));
  return changes.empty() ? "" : '\n' + format_listing(rows, /*is_json=*/false, "");
}

class HistoryCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n1");
    connection_.declare_options(options);
    options.add_option("--node", node_, "Node to query (default: the primary)").set_value_name("NODE");
    options.add_flag("--json", prints_json_, "Print one JSON array");
    log_id_output_.declare_options(options);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    RWAL_ASSIGN_OR_RETURN(const auto history,
                          extract_response<AdminHistory>(send_query(admin, GetAdminHistory{})));
    RWAL_ASSIGN_OR_RETURN(const auto epochs,
                          extract_response<std::vector<EpochHistoryEntry>>(send_query(admin, GetHistory{})));
    if (history.expired_change_count > 0)
      fmt::print(stderr, "the oldest {} changes are no longer listed\n", history.expired_change_count);
    const LogId log_id = epochs.empty() ? LogId{} : epochs.back().start.log_id;
    fmt::print("{}", prints_json_ ? log_id_output_.format_rows(encode_epochs(epochs, history.changes), log_id)
                                  : log_id_output_.format_heading(log_id) + format_history_table(epochs) +
                                        format_changes_table(history.changes));
    return ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] Result<ResponseBody> send_query(AdminClient& admin, const RequestBody& query) const {
    if (node_.empty()) return admin.call_primary(query, connection_.get_timeout());
    RWAL_ASSIGN_OR_RETURN(const std::string address, find_node_address(admin, node_));
    return admin.call_node(address, query, connection_.get_timeout());
  }

  ConnectionOptions connection_;
  std::string node_;
  bool prints_json_ = false;
  LogIdOutput log_id_output_;
};

const CommandRegistration kHistoryCommand("history",
                                          "List the epochs, and who made each administrative change",
                                          make_command<HistoryCommand>);

}  // namespace
}  // namespace rwal
