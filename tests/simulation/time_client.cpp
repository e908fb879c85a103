#include "simulation/time_client.h"

namespace rwal::simulation {

using namespace std::chrono_literals;

Duration TimeClient::run_step() {
  Random& random = get_world().random;
  const std::vector<Duration>& times = get_world().time_checker.get_commit_times();
  if (!times.empty() && (is_checked_ || random.draw_bool(0.2))) {
    from_unix_time_ =
        times[random.draw_index(times.size())] + random.draw_element<Duration>({-1ns, 0ns, 1ns, 1s});
    is_checked_ = false;
    reader_.emplace(get_core(), ReaderOptions{.from_time = UtcTime(from_unix_time_)});
    reader_->set_observer([this] { check_first_result(); });
  }
  if (random.draw_bool(0.1)) send_request(TimeResetRecord{"clock step"});
  return random.draw_duration(200ms, 1s);
}

void TimeClient::check_first_result() {
  if (!reader_->has_result() || std::exchange(is_checked_, true)) return;
  World& world = get_world();
  const Result<std::vector<Batch>> batches = reader_->take_batches();
  if (batches) {
    world.time_checker.check_reader_start(from_unix_time_, batches->front().get_header().first_lsn);
    return world.count_event("read.from_time");
  }
  bool is_boundary_discarded = false;
  for (const Lsn lsn : world.time_checker.find_boundaries(from_unix_time_))
    is_boundary_discarded |= world.log_checker.is_discarded(lsn) || world.log_checker.is_discarded(lsn + 1);
  require(batches.error().code == ErrorCode::kTrimmed && is_boundary_discarded,
          "time: reading from unix_time={}s failed: {}", to_seconds(from_unix_time_),
          batches.error().message);
}

}  // namespace rwal::simulation
