#include "server/logger.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <future>
#include <thread>

namespace rwal {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxQueuedLines = 1024;

/// Sleeps after the last queued line. A burst of lines then wakes this thread once, and not for each line.
class CoalescingSink final : public spdlog::sinks::stdout_sink_base<spdlog::details::console_mutex> {
 public:
  explicit CoalescingSink(spdlog::details::thread_pool& pool) : stdout_sink_base(stderr), pool_(pool) {}

  void log(const spdlog::details::log_msg& message) override {
    stdout_sink_base::log(message);
    if (pool_.queue_size() == 0) std::this_thread::sleep_for(1ms);
  }

 private:
  spdlog::details::thread_pool& pool_;
};

}  // namespace

std::string escape_log_text(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (character >= ' ' && character <= '~') {
      escaped += character;
    } else {
      escaped += fmt::format("\\x{:02x}", static_cast<unsigned char>(character));
    }
  }
  return escaped;
}

Logger::Logger(const std::string& node)
    : thread_pool_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLines, 1)),
      logger_(std::make_shared<spdlog::async_logger>(node, std::make_shared<CoalescingSink>(*thread_pool_),
                                                     thread_pool_,
                                                     spdlog::async_overflow_policy::overrun_oldest)) {
  logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
}

void Logger::log_event(Severity severity, std::string_view message) {
  static constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  const std::shared_lock lock(exit_mutex_, std::try_to_lock);
  if (lock) logger_->log(kLevels.at(static_cast<size_t>(severity)), escape_log_text(message));
}

void Logger::log_rate_limited_warning(std::string_view message) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < next_warning_time_.load()) {
    ++dropped_warning_count_;
    return;
  }
  next_warning_time_ = now + 1s;
  const uint64_t dropped_count = dropped_warning_count_.exchange(0);
  log_event(Severity::kWarning, dropped_count == 0
                                    ? std::string(message)
                                    : fmt::format("{} (dropped_warning_count={})", message, dropped_count));
}

void Logger::exit_process(int exit_status, std::string_view message) {
  log_event(exit_status == EXIT_SUCCESS ? Severity::kInfo : Severity::kError, message);
  const std::lock_guard lock(exit_mutex_);
  // Destroying the pool writes the queued lines, which takes forever if standard error is a full pipe.
  const auto drained =
      std::async(std::launch::async | std::launch::deferred, [this] { thread_pool_.reset(); });
  // At the thread limit, the pool's own thread gets the same time.
  if (drained.wait_for(1s) == std::future_status::deferred) std::this_thread::sleep_for(1s);
  std::_Exit(exit_status);
}

}  // namespace rwal
