#include "simulation/process.h"

#include "simulation/simulated_network.h"

namespace rwal::simulation {

void Process::handle_socket_event(NetworkEvent event) {
  deliver_pending_events();
  if (channels_.route_event(event)) deliver_event(std::move(event));
  deliver_pending_events();
}

void Process::deliver_event(NetworkEvent event) {
  if (!event.message) return handle_disconnect(event.connection);
  handle_message(event.connection, std::move(*event.message));
}

void Process::deliver_pending_events() {
  while (auto event = channels_.take_pending_event()) deliver_event(std::move(*event));
}

void Process::send_due_output() {
  if (!is_running_) return;
  channels_.send_due_output();
  const TimePoint now = context_.get_time();
  if (output_time_ <= now) output_time_ = TimePoint::max();
  if (channels_.get_output_deadline() >= output_time_) return;
  output_time_ = std::max(channels_.get_output_deadline(), now);
  post_event_after(output_time_ - now, [] {});
}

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
  send_due_output();
  if (channels_.has_pending_events()) post_event([this] { deliver_pending_events(); });
}

}  // namespace rwal::simulation
