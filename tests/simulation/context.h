#pragma once

#include <map>
#include <stdexcept>
#include <string>

#include "simulation/random.h"
#include "simulation/scheduler.h"

namespace rwal::simulation {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

/// How often each named event occurred.
using Counters = std::map<std::string, uint64_t, std::less<>>;
using TraceSink = std::function<void(std::string_view line)>;

/// Ends a simulation. The message starts with the name of the failed check.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// What all components of one simulation share.
struct Context {
  Random random;
  TraceSink trace_sink;  ///< Empty unless the run is traced.
  Scheduler scheduler;
  Counters counters;

  [[nodiscard]] TimePoint get_time() const { return scheduler.get_time(); }

  void count_event(const std::string& name, uint64_t count = 1) { counters[name] += count; }

  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!trace_sink) return;
    trace_sink(fmt::format("{:10.6f} {}", to_seconds(get_time() - Scheduler::kStartTime),
                           fmt::format(format, std::forward<Arguments>(arguments)...)));
  }
};

}  // namespace rwal::simulation
