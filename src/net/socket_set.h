#pragma once

#include <array>
#include <deque>
#include <set>
#include <unordered_map>

#include "net/connect_limiter.h"
#include "net/connection.h"
#include "net/event_loop.h"
#include "net/handshake_queue.h"
#include "net/input_scheduler.h"
#include "net/saturation_detector.h"
#include "net/transport_options.h"
#include "platform/worker_pool.h"

namespace rwal {

/// The state of a connection that the handler's loop shares with the owner.
struct ConnectionGauge {
  /// The output that the socket has not accepted.
  std::atomic<int64_t> unsent_bytes = kConnectionPreamble.size();
  /// The handler waits until `unsent_bytes` is below this. Zero if it does not wait.
  std::atomic<int64_t> wakeup_bytes = 0;
  /// Only for statistics: the owner may close it at any time.
  std::atomic<int> descriptor = -1;
  std::atomic<uint16_t> protocol_version = 0;
  std::atomic<bool> has_partial_frame = false;
  std::atomic<TimePoint> read_time;  ///< When bytes last arrived.
  /// The connection is outgoing, and waits in the `ConnectLimiter` or for the remote side's TLS handshake.
  std::atomic<bool> is_handshake_pending = false;
};

/// A connection, and its state in the loop that owns it.
struct Socket {
  Connection connection;
  FileDescriptor descriptor;
  std::shared_ptr<ConnectionGauge> gauge = std::make_shared<ConnectionGauge>();
  std::optional<Dialer> dialer;     ///< Present until the TCP connection exists.
  std::optional<Error> read_error;  ///< It followed the first messages, and takes effect after them.
  TimePoint setup_deadline;
  TimePoint timer = TimePoint::max();
  size_t counted_partial_frame_bytes = 0;
  size_t counted_unsent_bytes = 0;
  uint64_t deny_list_version = 0;  ///< Against which the remote certificate was last checked.
  ConnectionPurpose purpose = ConnectionPurpose::kControl;
  SendPriority priority = SendPriority::kCommitPath;
  bool is_write_scheduled = false;
  bool is_output_blocked = false;
  bool is_between_nodes = false;
  bool is_urgent = false;  ///< See `EventLoop::add_descriptor`.
  bool is_revoked = false;
  bool is_connect_limited = false;  ///< See `ConnectLimiter`.
  bool is_offloaded = false;        ///< A handshake thread owns the input and TLS state of `connection`.
};

/// The connections of one event loop. Only that loop's thread may use it.
class SocketSet {
 public:
  struct Callbacks {
    /// Takes an accepted connection, which has left the set, with its first events.
    std::function<void(std::shared_ptr<Socket>, std::vector<NetworkEvent>)> on_identified;
    std::function<void(ConnectionId)> on_output_space;
  };

  /// `limits` are those of this set alone.
  SocketSet(EventLoop& loop, const TransportOptions& options, const ClientLimits& limits, Callbacks callbacks)
      : loop_(loop), options_(options), limits_(limits), callbacks_(std::move(callbacks)) {}

  /// Takes a new or an identified connection.
  void add_socket(const std::shared_ptr<Socket>& socket);
  void add_established_socket(const std::shared_ptr<Socket>& socket);
  /// Removes an established connection, for `add_established_socket` of another set. Returns null if it is
  /// closed.
  std::shared_ptr<Socket> take_socket(ConnectionId id);
  /// Returns the encoder for the next frames of `id`, or null if it is closed.
  Encoder* start_output(ConnectionId id, SendPriority priority);
  /// Makes one attempt to send what is queued, closes the socket and reports `reason` as the last event.
  void close_socket(ConnectionId id, const Error& reason);
  /// Like `close_socket`. An accepted connection first logs `reason` and sends `ConnectionRejected`.
  void reject_socket(ConnectionId id, const Error& reason);
  /// See `Network::set_preferred_sources`. Skips a name whose first lookup has not ended.
  void set_preferred_sources(const std::vector<std::string>& addresses);

  // The steps of a round.
  /// Leaves commits and batches for the next round if this one has a completion or an acknowledgment.
  void read_sockets(std::span<const EventLoop::ReadyDescriptor> ready, bool has_completion);
  /// Replaces `read_sockets` in a loop whose classes of input take turns. Returns true if it has emptied
  /// the sockets of `input_class`.
  bool read_turn(std::span<const EventLoop::ReadyDescriptor> ready, InputClass input_class);
  [[nodiscard]] InputClasses list_ready_classes(std::span<const EventLoop::ReadyDescriptor> ready) const;
  std::vector<NetworkEvent>& get_events() { return events_; }
  /// Writes what commits wait for first, and a bounded part of the rest. Returns when to run the next round.
  TimePoint write_sockets();

  [[nodiscard]] InputBacklog get_input_backlog() const;
  /// Returns true if, since the last call, a read has left input in a socket, a write has filled one, or a
  /// sender has waited for output space.
  bool take_backlog_flag() { return std::exchange(has_backlog_, false); }
  /// Returns the bytes read in all rounds. Thread-safe.
  [[nodiscard]] uint64_t get_input_bytes() const { return input_bytes_.load(std::memory_order_relaxed); }

  /// Writes until each socket's buffer is full.
  void write_remaining_output();
  [[nodiscard]] const std::set<ConnectionId>& get_unidentified_ids() const { return unidentified_ids_; }

 private:
  /// Writes until the socket's buffer is full.
  void write_until_full(Socket& socket) const;
  /// Returns false before the TCP connection exists, and before a configured TLS session does.
  [[nodiscard]] bool can_write(const Socket& socket) const;
  [[nodiscard]] Socket* find_socket(ConnectionId id) const;
  std::shared_ptr<Socket> remove_socket(Socket& socket);
  Result<void> watch_socket(const Socket& socket) const;
  void set_timer(Socket& socket, TimePoint time);
  void update_round_budget(bool has_backlog);
  /// Handles the ready sockets, but reads none of another class than `selected_class`, if that is present.
  void read_class(std::span<const EventLoop::ReadyDescriptor> ready, std::optional<InputClass> selected_class,
                  size_t budget_bytes);
  /// Reads `backlogged_ids_` in turns, until the round has `budget_bytes`.
  void read_backlog(size_t budget_bytes);
  void run_timers();
  void start_dialer(Socket& socket);
  void start_connect_attempt(Socket& socket);
  void finish_connect_attempt(Socket& socket);
  void start_tls(Socket& socket) const;
  /// Returns false if the loop should read `socket` itself.
  bool delegate_handshake_step(Socket& socket);
  void queue_handshake_step(Socket& socket);
  /// Returns when a waiting handshake can start at the latest, if `max_handshakes` delays it.
  TimePoint start_handshake_steps();
  void finish_handshake_step(const std::shared_ptr<Socket>& socket, std::vector<NetworkEvent> first_events);
  /// Returns false if the loop should run the next step of the outgoing `socket` itself.
  bool offload_handshake_step(Socket& socket);
  void finish_offloaded_step(Socket& socket, std::vector<NetworkEvent> events);
  void record_connect_progress(Socket& socket, bool has_finished_step);
  /// Closes an outgoing `socket`, without its queued output, if the deny list has the remote certificate.
  /// Returns true if it did. The node closes accepted connections itself, with a reason.
  bool close_if_revoked(Socket& socket);
  void read_peer_sockets();
  size_t read_socket(Socket& socket, size_t max_bytes);
  void handle_read_error(ConnectionId id, const Error& error);
  void schedule_write(Socket& socket);
  void write_socket(Socket& socket);
  void count_bytes(Socket& socket, bool is_removed = false);
  void enforce_limit(const size_t& total, uint64_t limit, std::string_view name,
                     int64_t (*get_score)(const Socket&));

  EventLoop& loop_;
  const TransportOptions& options_;
  const ClientLimits limits_;
  const Callbacks callbacks_;
  TimePoint now_;
  TimePoint payload_time_;  ///< Of the last read from an established socket that is not for control messages.

  std::unordered_map<ConnectionId, std::shared_ptr<Socket>> sockets_;
  std::set<ConnectionId> unidentified_ids_;
  std::set<ConnectionId> peer_ids_;
  std::set<std::pair<TimePoint, ConnectionId>> timers_;
  /// For nodes, for clients, and with `SendPriority::kBackground`.
  std::array<std::deque<ConnectionId>, 3> write_queues_;
  std::vector<NetworkEvent> events_;
  std::atomic<uint64_t> input_bytes_ = 0;
  size_t round_input_bytes_ = 0;
  size_t round_budget_bytes_ = 0;
  std::deque<ConnectionId> backlogged_ids_;  ///< In this round: their last read has probably left input.
  /// By `InputClass`: the end of its last turn, if that has left input.
  std::array<std::optional<TimePoint>, kInputClassCount> backlog_times_;
  bool has_backlog_ = false;
  bool defers_payload_ = false;  ///< Never in two consecutive rounds.
  size_t partial_frame_bytes_ = 0;
  size_t unsent_bytes_ = 0;

  /// The descriptors that `close_socket` has left open, with the time at which each closes.
  std::deque<std::pair<TimePoint, FileDescriptor>> lingering_descriptors_;

  ConnectLimiter connect_limiter_;
  HandshakeQueue handshake_queue_;
  size_t running_step_count_ = 0;
  TimePoint ramp_end_time_ = TimePoint::max();  ///< See `TransportOptions::handshake_ramp_duration`.
  /// The accepted connections between two steps of their handshake, by `setup_deadline`.
  std::set<std::pair<TimePoint, ConnectionId>> started_handshakes_;
  /// An accepted socket leaves the set while one of these threads runs a step of its handshake.
  WorkerPool handshake_threads_{"rwal-handshake", options_.handshake_thread_count};
};

}  // namespace rwal
