#pragma once

#include "cli/json_line.h"
#include "cli/options.h"

namespace rwal {

/// The option `--show-log-id`, which completes each lsn that a command prints to a position.
class LogIdOutput {
 public:
  void declare_options(OptionList& options) {
    options.add_flag("--show-log-id", is_enabled_, "Also print the log_id that the lsns belong to");
  }

  [[nodiscard]] bool is_enabled() const { return is_enabled_; }

  /// Returns the JSON member and a comma, to precede "lsn" in a line. Empty without the option.
  [[nodiscard]] std::string format_member(LogId log_id) const {
    return is_enabled_ ? fmt::format(R"("log_id":"{:016x}",)", log_id) : "";
  }

  /// Returns the array `rows` as one line. With the option, each of its objects gets "log_id".
  [[nodiscard]] std::string format_rows(nlohmann::ordered_json rows, LogId log_id) const {
    for (auto& row : rows) {
      if (is_enabled_) row["log_id"] = format_log_id(log_id);
    }
    return format_line(rows);
  }

  /// Returns the line that precedes a table. Empty without the option.
  [[nodiscard]] std::string format_heading(LogId log_id) const {
    return is_enabled_ ? fmt::format("log_id={:016x}\n", log_id) : "";
  }

 private:
  bool is_enabled_ = false;
};

}  // namespace rwal
