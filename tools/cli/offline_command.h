#pragma once

#include <filesystem>

#include "archive/store/object_store.h"
#include "cli/command.h"
#include "platform/posix_file_system.h"
#include "recovery/stored_log.h"
#include "storage/volume/volume_inspection.h"

namespace rwal {

/// A command that only reads the data directory of a stopped node, or an archive.
class OfflineCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_option("location", location_, "The data directory of a stopped node, or an archive URL")
        .set_value_name("DIRECTORY|URL")
        .set_required();
    options.add_option("--log", log_name_, "A log of `rwal log create`").set_value_name("NAME");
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
    const Result<StoredVolume> volume = open_stored_volume(*files);
    if (!log_name_.empty()) {
      Result<StoreNumber> number = volume ? volume->find_store(log_name_) : make_error(volume.error());
      if (!number && number.error().code == ErrorCode::kNotFound)
        number.error().message += "; the log of `rwal init` needs no --log";
      return number ? run_on_volume(*volume, *number) : make_error(number.error());
    }
    const Result<StoredLog> log = read_stored_log(*files);
    if (!log && (log.error().code != ErrorCode::kNotFound || !volume)) return make_error(log.error());
    RWAL_ASSIGN_OR_RETURN(const ExitStatus log_status, log ? run_on_directory(*log) : ExitStatus::kSuccess);
    if (!volume)
      return volume.error().code == ErrorCode::kNotFound ? Result<ExitStatus>(log_status)
                                                         : make_error(volume.error());
    RWAL_ASSIGN_OR_RETURN(const ExitStatus volume_status, run_on_volume(*volume, std::nullopt));
    return std::max(log_status, volume_status);
  }

 protected:
  [[nodiscard]] const std::string& get_location() const { return location_; }
  [[nodiscard]] const std::string& get_log_name() const { return log_name_; }

 private:
  virtual Result<ExitStatus> run_on_archive(ObjectStore& store) = 0;
  virtual Result<ExitStatus> run_on_directory(const StoredLog& log) = 0;
  /// Without `number`, it follows `run_on_directory` and covers all stores.
  virtual Result<ExitStatus> run_on_volume(const StoredVolume& volume, std::optional<StoreNumber> number) = 0;

  std::string location_;
  std::string log_name_;
  bool allows_insecure_network_ = false;
};

}  // namespace rwal
