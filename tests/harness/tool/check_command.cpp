#include <fmt/ranges.h>

#include <algorithm>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <filesystem>

#include "cli/command.h"
#include "harness/checker.h"

namespace rwal::promises {
namespace {

/// Returns a JSON pair of Unix seconds and milliseconds for each interval without a confirmation.
std::vector<std::string> format_gaps(std::span<const Event> events, Duration min_gap) {
  const int64_t unix_offset_ns =
      Duration(std::chrono::system_clock::now().time_since_epoch()).count() - get_time_ns();
  std::vector<int64_t> times;
  for (const Event& event : events) {
    if (event.kind == EventKind::kOutcome && event.outcome == OutcomeKind::kConfirmed)
      times.push_back(event.end_ns + unix_offset_ns);
  }
  std::ranges::stable_sort(times);
  std::vector<std::string> gaps;
  for (size_t index = 1; index < times.size(); ++index) {
    const int64_t gap_ns = times[index] - times[index - 1];
    if (gap_ns >= min_gap.count())
      gaps.push_back(
          fmt::format("[{:.3f},{}]", static_cast<double>(times[index - 1]) / 1e9, gap_ns / 1'000'000));
  }
  return gaps;
}

std::string format_report(const CheckReport& report, const std::vector<std::string>& gaps) {
  std::vector<std::string> violations;
  violations.reserve(report.violations.size());
  for (const auto& [rule, violation] : report.violations) {
    const Event& event = violation.first_event;
    const Event& observation = violation.first_observation;
    violations.push_back(fmt::format(
        R"({{"rule":"{}","count":{},"stream":{},"sequence":{},"lsn":{},"start_ns":{},"end_ns":{},)"
        R"("first_observation":{{"kind":{},"lsn":{},"end_ns":{}}}}})",
        rule, violation.count, event.stream, event.sequence, event.lsn, event.start_ns, event.end_ns,
        fmt::underlying(observation.kind), observation.lsn, observation.end_ns));
  }
  return fmt::format(R"({{"violations":[{}],"counts":{},"max_timeout_overrun_ms":{},"gaps":[{}]}})"
                     "\n",
                     fmt::join(violations, ","), report.counts, report.max_timeout_overrun_ns / 1'000'000,
                     fmt::join(gaps, ","));
}

class CheckCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_option("--history", history_path_, "History file").set_required();
    options.add_flag("--archive", options_.has_archive, "The log has an archive, so no lsn may be trimmed");
    options.add_option("--timeout-tolerance", options_.timeout_tolerance, "Allowed delay of an outcome");
    options.add_option("--min-gap", min_gap_, "List confirmation gaps of at least this duration");
  }

  Result<ExitStatus> run() override {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(history_path_, error);
    if (error || size == 0 || size % sizeof(Event) != 0)
      return make_error(ErrorCode::kInvalidArgument, "history={} is missing, empty or truncated",
                        history_path_);
    const boost::interprocess::file_mapping file(history_path_.c_str(), boost::interprocess::read_only);
    const boost::interprocess::mapped_region region(file, boost::interprocess::read_only);
    const std::span events(static_cast<const Event*>(region.get_address()), size / sizeof(Event));
    const CheckReport report = check_history(events, options_);
    RWAL_RETURN_IF_ERROR(write_output(
        format_report(report, min_gap_ ? format_gaps(events, *min_gap_) : std::vector<std::string>{})));
    return report.violations.empty() ? ExitStatus::kSuccess : ExitStatus::kFailure;
  }

 private:
  std::string history_path_;
  CheckOptions options_;
  std::optional<Duration> min_gap_;
};

const CommandRegistration kCheckCommand("check", "Check a history against the promises",
                                        make_command<CheckCommand>);

}  // namespace
}  // namespace rwal::promises
