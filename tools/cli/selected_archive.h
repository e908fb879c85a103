#pragma once

#include "recovery/archive_index.h"

namespace rwal {

/// A store, as a command for one log sees it.
class SelectedArchive {
 public:
  /// `store` may be null. An empty `log_name` selects the initial log.
  SelectedArchive(std::unique_ptr<ObjectStore> store, const std::string& log_name)
      : store_(std::move(store)) {
    if (!store_) return;
    index_ = std::make_unique<ArchiveIndex>(*store_);
    if (!log_name.empty()) view_ = index_->open_view(log_name);
  }

  /// Null without a store.
  [[nodiscard]] ObjectStore* get_store() const { return view_ ? view_.get() : store_.get(); }
  [[nodiscard]] ArchiveIndex& get_index() const { return *index_; }

 private:
  std::unique_ptr<ObjectStore> store_;
  std::unique_ptr<ArchiveIndex> index_;
  std::unique_ptr<ObjectStore> view_;
};

}  // namespace rwal
