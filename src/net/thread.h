#pragma once

#include <sched.h>
#include <sys/prctl.h>

#include <functional>
#include <string>
#include <thread>

namespace rwal {

/// Returns the number of cores that this process may use.
inline unsigned get_core_count() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

inline timespec to_timespec(std::chrono::nanoseconds duration) {
  return {duration / std::chrono::seconds(1), (duration % std::chrono::seconds(1)).count()};
}

/// Starts a named thread with a timer slack of 1 ns. The default slack adds up to 50 us to each timed wait.
inline std::thread start_thread(std::string name, std::function<void()> function) {
  return std::thread([name = std::move(name), function = std::move(function)] {
    prctl(PR_SET_NAME, name.c_str());
    prctl(PR_SET_TIMERSLACK, 1UL);
    function();
  });
}

}  // namespace rwal
