#pragma once

#include <string>
#include <vector>

#include "channel/channel_multiplexer.h"
#include "simulation/simulated_sockets.h"

namespace rwal::simulation {

/// One run of a program on a host: an event loop that can be paused and terminated. Scheduled actions refer
/// to the object, so it lives until the simulation ends.
class Process : public Network {
 public:
  Process(Context& context, SimulatedNetwork& network, size_t host_index)
      : context_(context), network_(network), host_index_(host_index) {}

  ConnectionId connect(const std::string& address) override { return channels_.connect(address); }
  ConnectionId open_channel(const std::string& address, ConnectionPurpose purpose) override {
    return channels_.open_channel(address, purpose);
  }
  void send_with_priority(ConnectionId connection, const Message& message, SendPriority priority) override {
    channels_.send_with_priority(connection, message, priority);
  }
  void send_deferrable(ConnectionId connection, const Message& message, Duration delay) override {
    channels_.send_deferrable(connection, message, delay);
  }
  void prepare_for_backlog(ConnectionId connection) override { channels_.prepare_for_backlog(connection); }
  SegmentCounts get_segment_counts(ConnectionId connection) override {
    return channels_.get_segment_counts(connection);
  }
  Duration get_idle_time(ConnectionId connection) override { return channels_.get_idle_time(connection); }
  Duration get_send_idle_time(ConnectionId connection) override {
    return channels_.get_send_idle_time(connection);
  }
  bool is_host_responsive(ConnectionId connection, Duration duration) override {
    return channels_.is_host_responsive(connection, duration);
  }
  void close(ConnectionId connection) override { channels_.close(connection); }

  /// Passes the event of a socket through the channels, to `handle_message` or `handle_disconnect`.
  void handle_socket_event(NetworkEvent event);
  /// Runs `event` in the next iteration of the event loop, unless the process terminates first.
  void post_event(Action event);
  void post_event_after(Duration delay, Action event);
  /// A zero `duration` resumes the process.
  void pause_for(Duration duration);
  void terminate();

  [[nodiscard]] bool is_running() const { return is_running_; }
  [[nodiscard]] size_t get_host_index() const { return host_index_; }
  /// Returns the end of the last pause.
  [[nodiscard]] TimePoint get_resume_time() const { return resume_time_; }

  virtual void handle_message(ConnectionId connection, Message message) = 0;
  virtual void handle_disconnect(ConnectionId connection) = 0;

 protected:
  /// These two calls enclose the events of one iteration.
  virtual void begin_events() = 0;
  virtual void finish_events() = 0;

 private:
  void run_iteration();
  void deliver_event(NetworkEvent event);
  void deliver_pending_events();
  void send_due_output();

  Context& context_;
  SimulatedNetwork& network_;
  size_t host_index_;
  SimulatedSockets sockets_{context_, network_, *this};
  ChannelMultiplexer channels_{sockets_, {}};
  bool is_running_ = true;
  TimePoint resume_time_;
  TimePoint output_time_ = TimePoint::max();  ///< Of the scheduled iteration for `send_due_output`.
  std::vector<Action> posted_events_;
  std::vector<Action> current_events_;
};

}  // namespace rwal::simulation
