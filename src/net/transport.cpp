#include "net/transport.h"

#include "channel/channel_multiplexer.h"
#include "net/message_trace.h"
#include "net/socket_router.h"
#include "pki/deny_list_watcher.h"

namespace rwal {
namespace {

ChannelOptions create_channel_options(const TransportOptions& options) {
  ChannelOptions channels = options.channels;
  channels.log_warning = options.log_warning;
  return channels;
}

/// Stacks a `ChannelMultiplexer` on a `SocketRouter`.
class TcpTransport final : public Transport, private EventGroup {
 public:
  TcpTransport(TransportOptions options, EventHandler handler, std::unique_ptr<DenyListWatcher> watcher)
      : options_(std::move(options)),
        handler_(std::move(handler)),
        sockets_(options_,
                 {[this] { run_handler(); },
                  [this](ConnectionId socket) { channels_.handle_output_space(socket); },
                  [this](ConnectionId socket, const std::string& address, const HelloSummary& hello) {
                    channels_.convert_to_group(socket, address, hello);
                  }}),
        channels_(sockets_, create_channel_options(options_)),
        deny_list_watcher_(std::move(watcher)) {}
  ~TcpTransport() override { sockets_.stop(); }

  void start_loops() { sockets_.start_loops(); }

  ConnectionId connect(const std::string& address) override { return channels_.connect(address); }
  ConnectionId open_channel(const std::string& address, ConnectionPurpose purpose) override {
    return channels_.open_channel(address, purpose);
  }
  void send_with_priority(ConnectionId id, const Message& message, SendPriority priority) override {
    trace_message(message, MessageDirection::kSent);
    channels_.send_with_priority(id, message, priority);
    schedule_channels();
  }
  void send_deferrable(ConnectionId id, const Message& message, Duration delay) override {
    trace_message(message, MessageDirection::kSent);
    channels_.send_deferrable(id, message, delay);
    schedule_channels();
  }
  void close(ConnectionId id) override { channels_.close(id); }
  void prepare_for_backlog(ConnectionId id) override { channels_.prepare_for_backlog(id); }
  bool has_output_space(ConnectionId id) override { return channels_.has_output_space(id); }
  uint64_t get_unacknowledged_bytes(ConnectionId id) override {
    return channels_.get_unacknowledged_bytes(id);
  }
  SegmentCounts get_segment_counts(ConnectionId id) override { return channels_.get_segment_counts(id); }
  Duration get_idle_time(ConnectionId id) override { return channels_.get_idle_time(id); }
  Duration get_send_idle_time(ConnectionId id) override { return channels_.get_send_idle_time(id); }
  bool is_host_responsive(ConnectionId id, Duration duration) override {
    return channels_.is_host_responsive(id, duration);
  }
  void set_preferred_sources(const std::vector<std::string>& addresses) override {
    channels_.set_preferred_sources(addresses);
  }

  void preload_connection(Preloader& preloader, ConnectionId id) const override {
    channels_.preload_connection(preloader, id);
  }

  Result<uint16_t> listen(const std::string& address) override { return sockets_.listen(address); }
  void start_accepting() override { sockets_.start_accepting(); }
  void post_task(std::function<void()> task) override { sockets_.post_task(std::move(task)); }
  bool try_run_task(const std::function<void()>& task) override { return sockets_.try_run_task(task); }
  void request_wakeup(TimePoint deadline) override { sockets_.request_wakeup(deadline); }
  void expect_event(const DueEvent& event) override { sockets_.expect_event(event); }
  void set_active_log_count(int64_t count) override {
    sockets_.set_active_log_count(count);
    channels_.set_active_log_count(count);
  }
  Duration take_max_busy_time() override { return sockets_.take_max_busy_time(); }
  void stop() override { sockets_.stop(); }

 private:
  NetworkEvent* take_event() override {
    NetworkEvent* event = take_routed_event();
    if (event != nullptr && event->message) trace_message(*event->message, MessageDirection::kReceived);
    return event;
  }

  NetworkEvent* take_routed_event() {
    for (;;) {
      if (channels_.has_pending_events()) {
        pending_event_ = channels_.take_pending_event();
        if (pending_event_) return &*pending_event_;
      }
      NetworkEvent* event = sockets_.take_event();
      if (event == nullptr || channels_.route_event(*event)) return event;
    }
  }

  void run_handler() {
    is_in_handler_ = true;
    channels_.preload_channels(sockets_.get_events());
    handler_(*this);
    pending_event_.reset();
    is_in_handler_ = false;
    channels_.send_due_output();
    schedule_channels();
  }

  void schedule_channels() {
    if (is_in_handler_) return;
    // Output beyond a limit ends channels.
    sockets_.request_wakeup(channels_.has_pending_events() ? TimePoint{} : channels_.get_output_deadline());
  }

  const TransportOptions options_;
  const EventHandler handler_;
  SocketRouter sockets_;
  ChannelMultiplexer channels_;
  std::optional<NetworkEvent> pending_event_;  ///< The last one from `channels_`.
  bool is_in_handler_ = false;
  const std::unique_ptr<DenyListWatcher> deny_list_watcher_;
};

}  // namespace

Result<std::unique_ptr<Transport>> Transport::create(TransportOptions options, EventHandler handler) {
  std::unique_ptr<DenyListWatcher> deny_list_watcher;
  if (options.tls) {
    RWAL_ASSIGN_OR_RETURN(options.certificates, CertificateStore::open({*options.tls}));
    if (!options.deny_list_file.empty()) {
      RWAL_ASSIGN_OR_RETURN(deny_list_watcher,
                            DenyListWatcher::start(options.deny_list_file, options.certificates));
    }
  }
  try {
    auto transport =
        std::make_unique<TcpTransport>(std::move(options), std::move(handler), std::move(deny_list_watcher));
    transport->start_loops();
    return transport;
  } catch (const std::runtime_error& error) {
    return make_error(ErrorCode::kIoError, "cannot start the network threads: {}", error.what());
  }
}

}  // namespace rwal
