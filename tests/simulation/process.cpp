#include "simulation/process.h"

#include "simulation/simulated_network.h"

namespace rwal::simulation {

ConnectionId Process::connect(const std::string& address) { return network_.connect(*this, address); }

void Process::send_with_priority(ConnectionId connection, const Message& message, SendPriority /*priority*/) {
  network_.send(connection, message);
}

SegmentCounts Process::get_segment_counts(ConnectionId connection) {
  return network_.get_segment_counts(connection);
}

Duration Process::get_idle_time(ConnectionId connection) { return network_.get_idle_time(connection); }

Duration Process::get_send_idle_time(ConnectionId connection) {
  return network_.get_send_idle_time(connection);
}

bool Process::is_host_responsive(ConnectionId connection, Duration /*duration*/) {
  return network_.is_host_responsive(connection);
}

void Process::close(ConnectionId connection) { network_.close(connection); }

void Process::post_event(Action event) {
  constexpr uint64_t kMaxWakeupNanoseconds = 50'000;
  if (!is_running_) return;
  if (posted_events_.empty()) {
    const Duration wakeup_delay(context_.random.draw_integer(0, kMaxWakeupNanoseconds));
    context_.scheduler.schedule(wakeup_delay, [this] { run_iteration(); });
  }
  posted_events_.push_back(std::move(event));
}

void Process::post_event_after(Duration delay, Action event) {
  context_.scheduler.schedule(delay,
                              [this, event = std::move(event)]() mutable { post_event(std::move(event)); });
}

void Process::pause_for(Duration duration) {
  resume_time_ = context_.get_time() + duration;
  context_.scheduler.schedule(duration, [this] { run_iteration(); });
}

void Process::terminate() {
  is_running_ = false;
  network_.close_all(*this);
}

void Process::run_iteration() {
  if (!is_running_ || posted_events_.empty() || context_.get_time() < resume_time_) return;
  std::swap(posted_events_, current_events_);
  begin_events();
  for (const Action& event : current_events_) event();
  finish_events();
  current_events_.clear();
}

}  // namespace rwal::simulation
