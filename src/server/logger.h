#pragma once

#include <atomic>
#include <memory>
#include <shared_mutex>
#include <string>

#include "replica/log/environment.h"

namespace spdlog {
class logger;
namespace details {
class thread_pool;
}
}  // namespace spdlog

namespace rwal {

/// Replaces each byte outside printable ASCII with \xNN, so that remote text cannot forge a log line.
std::string escape_log_text(std::string_view text);

/// Writes lines to standard error on its own thread, and drops the oldest if that falls behind. Thread-safe.
class Logger {
 public:
  explicit Logger(const std::string& node);

  void log_event(Severity severity, std::string_view message);
  /// Logs at most one warning per second, with the number that it has dropped since the previous one.
  void log_rate_limited_warning(std::string_view message);
  /// Logs `message` and ends the process without joining threads, which may be blocked on I/O.
  [[noreturn]] void exit_process(int exit_status, std::string_view message);

 private:
  std::shared_mutex exit_mutex_;  ///< Exclusive from the moment `exit_process` destroys `thread_pool_`.
  std::shared_ptr<spdlog::details::thread_pool> thread_pool_;
  std::shared_ptr<spdlog::logger> logger_;
  std::atomic<TimePoint> next_warning_time_{};
  std::atomic<uint64_t> dropped_warning_count_ = 0;
};

}  // namespace rwal
