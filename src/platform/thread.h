#pragma once

#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <functional>
#include <string>
#include <thread>

namespace rwal {

/// Returns the number of cores that this process may use: those of its affinity mask, or fewer if its cgroup
/// or an ancestor has a CPU quota.
inline unsigned get_core_count() {
  cpu_set_t cores;
  uint64_t core_count = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  std::ifstream cgroups("/proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    if (!line.starts_with("0::")) continue;
    for (std::string path = line.substr(3) + "/"; !path.empty();) {
      path.resize(path.rfind('/'));
      uint64_t quota = 0;
      uint64_t period = 0;
      if (std::ifstream("/sys/fs/cgroup" + path + "/cpu.max") >> quota >> period)
        core_count = std::min(core_count, (quota + period - 1) / period);
    }
  }
  return core_count;
}

inline timespec to_timespec(std::chrono::nanoseconds duration) {
  return {duration / std::chrono::seconds(1), (duration % std::chrono::seconds(1)).count()};
}

/// Decides which of two threads on one core waits. All have the same share of the CPU time, so none starves.
enum class Urgency : uint8_t {
  kBackground,  ///< Never preempts a thread when it wakes up.
  kDefault,
  kHigh,  ///< Preempts the threads of lower urgency when it wakes up, from Linux 6.12 on.
  kHighest,
};

inline bool is_background_thread() { return sched_getscheduler(0) == SCHED_BATCH; }

/// `is_background_thread` without a system call, as of the first call or the last `set_urgency`.
inline bool& get_background_flag() {
  thread_local bool is_background = is_background_thread();
  return is_background;
}

/// Applies to the calling thread, and needs no privilege. Keeps a real-time or idle policy.
inline void set_urgency(Urgency urgency) {
  // A shorter time slice preempts a longer one. Zero is the system's default.
  constexpr std::array<uint64_t, 4> kTimeSliceNanoseconds{0, 0, 300'000, 100'000};
  // The first version of `struct sched_attr`, which glibc 2.36 does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER && attributes.policy != SCHED_BATCH) return;
  attributes.policy = urgency == Urgency::kBackground ? SCHED_BATCH : SCHED_OTHER;
  attributes.runtime_ns = kTimeSliceNanoseconds.at(static_cast<size_t>(urgency));
  if (syscall(SYS_sched_setattr, 0, &attributes, 0) == 0)
    get_background_flag() = urgency == Urgency::kBackground;
}

/// `thread_id` is 0 for the calling thread.
inline void set_policy(pid_t thread_id, int policy) {
  const sched_param parameters{};
  sched_setscheduler(thread_id, policy, &parameters);
}

/// True on a thread whose SCHED_IDLE would be that of an `IdlePriority`, and not the user's choice.
inline thread_local bool has_idle_watchdog = false;

/// Starts a named thread with a timer slack of 1 ns. The default slack adds up to 50 us to each timed wait.
inline std::thread start_thread(std::string name, std::function<void()> function,
                                Urgency urgency = Urgency::kDefault) {
  // The new thread would inherit SCHED_IDLE, without a watchdog.
  if (has_idle_watchdog) set_policy(0, SCHED_BATCH);
  return std::thread([name = std::move(name), function = std::move(function), urgency] {
    prctl(PR_SET_NAME, name.c_str());
    prctl(PR_SET_TIMERSLACK, 1UL);
    set_urgency(urgency);
    function();
  });
}

}  // namespace rwal
