#pragma once

#include "cli/archive_selection.h"
#include "cli/read_range.h"

namespace rwal {

/// `rwal read --archive`.
class ArchiveRead {
 public:
  void declare_options(OptionList& options);
  [[nodiscard]] bool is_selected() const { return !url_.empty() || digest_.is_given(); }
  Result<void> print_range(const ReadRange& range, const std::string& log_name) const;

 private:
  std::string url_;
  bool allows_insecure_network_ = false;
  DigestOption digest_;
};

}  // namespace rwal
