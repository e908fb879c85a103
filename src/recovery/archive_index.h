#pragma once

#include <map>

#include "archive/store/object_store.h"
#include "platform/shared_query.h"

namespace rwal {

/// Knows the name of each log in an archive, so that a command for one log reads the markers of no other.
/// Thread-safe. `store` must outlive it.
class ArchiveIndex {
 public:
  explicit ArchiveIndex(ObjectStore& store) : store_(store) {}

  /// Returns the store without the markers and the directories of other logs. An empty `log_name` selects the
  /// initial logs. A log whose name is unknown is in every view. The index must outlive the result.
  std::unique_ptr<ObjectStore> open_view(std::string log_name);
  /// Returns the names of the catalog logs, in ascending order.
  Result<std::vector<std::string>> list_log_names();

 private:
  class View;

  struct Keys {
    std::vector<std::string> marker_keys;
    std::vector<std::string> directories;
  };
  /// By `log_name`. The logs whose name is unknown have none.
  using Listing = std::map<std::optional<std::string>, Keys>;

  std::shared_ptr<const Result<Listing>> get_current_listing();
  Result<Listing> list_logs();
  void read_log_names(const std::vector<LogId>& log_ids);

  ObjectStore& store_;
  SharedQuery<Result<Listing>> listings_;
  std::map<LogId, std::string> log_names_;  ///< Only for `list_logs`.
};

}  // namespace rwal
