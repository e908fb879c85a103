#include "rwal/load.h"

#include <nlohmann/json.hpp>

#include "bench/arrival_schedule.h"
#include "bench/event_queue.h"
#include "bench/interruption.h"
#include "bench/payload.h"
#include "bench/report.h"
#include "config/units.h"
#include "platform/thread.h"

namespace rwal::load {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(5);
constexpr Duration kTimelineInterval = std::chrono::seconds(1);

}  // namespace

Result<Timeout> parse_duration(std::string_view text) { return rwal::parse_duration(text); }

std::string get_default_config_path() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  const char* path = std::getenv("RWAL_CONFIG");
  return path != nullptr ? path : "";
}

void install_interruption_handler() { rwal::install_interruption_handler(); }

bool is_interrupted() { return rwal::is_interrupted(); }

struct RecordGenerator::Impl {
  PayloadGenerator generator;
  CommitKey key;
};

RecordGenerator::RecordGenerator(uint64_t min_record_count, uint64_t max_record_count,
                                 uint64_t record_bytes) {
  RWAL_ASSERT(min_record_count <= max_record_count, "min_record_count={} exceeds max_record_count={}",
              min_record_count, max_record_count);
  impl_ = std::make_shared<Impl>(Impl{PayloadGenerator({.run_id = generate_random_id(),
                                                        .min_record_count = min_record_count,
                                                        .max_record_count = max_record_count,
                                                        .record_bytes = record_bytes})});
}

std::span<const Record> RecordGenerator::generate_records() {
  ++impl_->key.arrival_time;
  return impl_->generator.generate_records(impl_->key);
}

uint32_t draw_zipf_index(uint32_t count) {
  thread_local FastRandom random(generate_random_id());
  return random.draw_zipf_index(count);
}

struct Run::Impl {
  explicit Impl(const RunOptions& options)
      : profile{options.rate, options.duration},
        schedule(profile, 1, generate_random_id()),
        statistics(kTimelineInterval, 2 * std::clamp<Duration>(options.timeout, {}, std::chrono::hours(24))) {
  }

  RateProfile profile;
  ArrivalSchedule schedule;
  LoadStatistics statistics;
  RunClock clock;
  EventQueue<LoadSample> samples;
  Duration load_duration{};
};

Result<Run> Run::create(const RunOptions& options) {
  if (std::isnan(options.rate) || options.rate < 0) {
    return make_error(ErrorCode::kInvalidArgument, "rate={} is not a non-negative number", options.rate);
  }
  RWAL_RETURN_IF_ERROR(validate_rate_profile({options.rate, options.duration}));
  return Run(std::make_shared<Impl>(options));
}

void Run::execute_run(size_t thread_count, const std::function<void()>& offer_load,
                      const std::function<void()>& on_tick) {
  impl_->clock = {};
  std::atomic<size_t> running_count = thread_count;
  std::vector<std::thread> threads(thread_count);
  for (std::thread& thread : threads) {
    thread = start_thread("load", [&] {
      offer_load();
      --running_count;
    });
  }
  for (bool is_running = true; is_running;) {
    std::this_thread::sleep_for(kTickInterval);
    is_running = running_count != 0;
    for (const LoadSample& sample : impl_->samples.take_events()) impl_->statistics.record_sample(sample);
    impl_->statistics.print_progress(get_time());
    on_tick();
  }
  for (std::thread& thread : threads) thread.join();
  LoadStatistics::clear_progress();
  impl_->load_duration = std::min(get_time(), impl_->profile.duration);
}

Timeout Run::get_time() const { return impl_->clock.get_time(); }

std::optional<Timeout> Run::draw_arrival_time() { return impl_->schedule.draw_arrival_time(); }

std::optional<Timeout> Run::wait_until(Timeout time) const { return impl_->clock.wait_until(time); }

void Run::record_result(Timeout arrival_time, std::optional<ErrorCode> error) {
  LoadSample sample{arrival_time, get_time()};
  if (error) {
    sample.kind = error == ErrorCode::kOutcomeUnknown ? OutcomeKind::kUnknown : OutcomeKind::kRefused;
    sample.reason = *error;
  }
  impl_->samples.push_event(sample);
}

std::string Run::format_report(bool is_json, const std::map<std::string, Timeout>& durations) const {
  const LoadSummary summary = impl_->statistics.create_summary(impl_->load_duration);
  if (is_json) {
    auto json = create_load_json(summary);
    for (const auto& [name, duration] : durations) json[name + "_ms"] = to_seconds(duration) * 1000;
    return json.dump() + "\n";
  }
  std::string text = format_load_text(summary);
  for (const auto& [name, duration] : durations)
    text += fmt::format("{:<18}{}\n", name, format_latency(duration));
  return text;
}

}  // namespace rwal::load
