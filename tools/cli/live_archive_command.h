#pragma once

#include "cli/admin_calls.h"
#include "cli/archive_selection.h"
#include "cli/command.h"

namespace rwal {

/// A command that needs both the store and what the live log has recorded about it.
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
    return open_object_store(resolve_url_paths(config.archive_url, config.base_directory),
                             config.allow_insecure_network);
  }

  [[nodiscard]] Result<NodeStatus> query_status(AdminClient& client) const {
    return client.get_primary_status(get_timeout());
  }
  [[nodiscard]] Duration get_timeout() const { return connection_.get_timeout(); }
  [[nodiscard]] const std::string& get_log_name() const { return connection_.get_log_name(); }
  [[nodiscard]] bool is_offline() const { return !url_.empty(); }

 private:
  ConnectionOptions connection_{std::chrono::seconds(30)};
  std::string url_;
  bool allows_insecure_network_ = false;
};

}  // namespace rwal
