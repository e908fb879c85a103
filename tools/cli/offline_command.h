#pragma once

#include <filesystem>

#include "archive/store/object_store.h"
#include "cli/command.h"
#include "platform/posix_file_system.h"
#include "recovery/stored_log.h"

namespace rwal {

/// A command that only reads the data directory of a stopped node, or an archive.
class OfflineCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_option("location", location_, "The data directory of a stopped node, or an archive URL")
        .set_value_name("DIRECTORY|URL")
        .set_required();
    options.add_flag("--allow-insecure-network", allows_insecure_network_, "Allow an http:// S3 endpoint");
  }

  Result<ExitStatus> run() final {
    if (location_.find("://") != std::string::npos) {
      RWAL_ASSIGN_OR_RETURN(const auto store, open_object_store(location_, allows_insecure_network_));
      return run_on_archive(*store);
    }
    if (std::error_code error;
        std::filesystem::is_directory(std::filesystem::path(location_) / "markers", error)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "location={:?} is an archive, so pass its URL: file://{}", location_,
                        std::filesystem::absolute(location_, error).string());
    }
    RWAL_ASSIGN_OR_RETURN(const auto files, open_data_directory(location_, AccessMode::kReadOnly));
    RWAL_ASSIGN_OR_RETURN(const StoredLog log, read_stored_log(*files));
    return run_on_directory(log);
  }

 private:
  virtual Result<ExitStatus> run_on_archive(ObjectStore& store) = 0;
  virtual Result<ExitStatus> run_on_directory(const StoredLog& log) = 0;

  std::string location_;
  bool allows_insecure_network_ = false;
};

}  // namespace rwal
