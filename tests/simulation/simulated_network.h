#pragma once

#include <deque>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "simulation/process.h"

namespace rwal::simulation {

/// Applies to each direction between two hosts.
struct LinkFault {
  Duration delay{};
  double loss_probability = 0;    ///< Of a frame, which then arrives up to 200 ms later.
  uint64_t bytes_per_second = 0;  ///< Unless zero, their connections share it instead of the `HostCapacity`.
  /// Selects frames that never arrive, as with a wrong MTU. Nor do the later frames of their connection.
  bool (*drops_frame)(const Message& message, size_t byte_count) = nullptr;
};

/// The resources that all connections of a host share. Zero is unlimited.
struct HostCapacity {
  Duration frame_time{};      ///< The CPU time to receive a frame.
  Duration handshake_time{};  ///< The CPU time for one side of a TLS handshake.
  uint64_t sent_bytes_per_second = 0;
};

struct HostUsage {
  uint64_t frame_count = 0;
  uint64_t sent_bytes = 0;
};

/// TCP between simulated hosts. Each message is encoded and decoded as on a real socket.
class SimulatedNetwork {
 public:
  SimulatedNetwork(Context& context, Duration latency) : context_(context), latency_(latency) {}

  /// Returns the index of the new host. `name` is also its address.
  size_t add_host(std::string name);
  [[nodiscard]] size_t get_host_count() const { return hosts_.size(); }
  /// `process` accepts the connections to its host while it is running.
  void listen(Process& process) { hosts_[process.get_host_index()].listener = &process; }

  ConnectionId connect(Process& process, const std::string& address);
  void send_frame(ConnectionId connection, const SharedBytes& body);
  void close(ConnectionId connection);
  /// Counts only during a `LinkFault`.
  [[nodiscard]] SegmentCounts get_segment_counts(ConnectionId connection) const {
    return sockets_[get_peer(connection)].inbound_counts;
  }
  /// See `Network::get_idle_time`.
  [[nodiscard]] Duration get_idle_time(ConnectionId connection) const;
  [[nodiscard]] Duration get_send_idle_time(ConnectionId connection) const;
  [[nodiscard]] bool is_host_responsive(ConnectionId connection) const;
  /// Makes every connection look idle and every host unresponsive from now on, so that processes replace
  /// those that are progressing.
  void hide_progress() { is_progress_hidden_ = true; }
  /// Doubles a connection's retransmission timeout at each attempt from now on, so that a packet can arrive
  /// seconds after the end of a partition, and after those of a later connection.
  void enable_backoff() { has_backoff_ = true; }
  void set_capacity(size_t host_index, const HostCapacity& capacity) {
    hosts_[host_index].capacity = capacity;
  }
  /// Returns the usage since the previous call.
  HostUsage take_usage(size_t host_index) { return std::exchange(hosts_[host_index].usage, {}); }
  /// Closes the sockets of a terminated process. The end of what it sent may be lost.
  void close_all(const Process& process);

  /// A host without power sends nothing, not even a reset.
  void set_power(size_t host_index, bool has_power) { hosts_[host_index].has_power = has_power; }
  /// Drops the packets of one direction. They are retransmitted until they arrive.
  void block_link(size_t sender_index, size_t receiver_index, Duration duration);
  /// Lasts until the next call for the same two hosts.
  void set_link_fault(size_t first_index, size_t second_index, const LinkFault& fault) {
    link_faults_[std::minmax(first_index, second_index)] = fault;
  }
  /// Each of these three faults affects one random open connection of the host, if it has any.
  void reset_connection(size_t host_index);
  void silence_connection(size_t host_index);
  void delay_connection(size_t host_index, Duration duration);
  /// Ends all partitions and delays. Silenced connections stay silent.
  void heal();

 private:
  enum class PacketKind : uint8_t { kConnect, kFrame, kClose };

  struct Packet {
    PacketKind kind;
    TimePoint arrival_time;
    SharedBytes body;
    size_t sent_bytes = 0;
  };

  /// One end of a connection. The two ends have the identifiers 2n and 2n + 1.
  struct Socket {
    size_t host_index = 0;
    Process* process = nullptr;  ///< Null until the connection is accepted.
    bool is_open = false;
    bool is_silenced = false;
    bool is_in_handshake = false;  ///< Of the accepting end, which receives nothing meanwhile.
    std::optional<TimePoint> read_time;
    std::list<Packet> unsent;               ///< Inbound packets that wait for the sender's link.
    std::optional<TimePoint> backlog_time;  ///< When a segment last arrived and left a rest in `unsent`.
    TimePoint delayed_until;
    Duration retransmission_timeout{};  ///< Of the first inbound packet.
    SegmentCounts inbound_counts;
    std::list<Packet> inbound;
  };

  struct Host {
    std::string name;
    Process* listener = nullptr;
    bool has_power = true;
    std::map<size_t, TimePoint> blocked_until;  ///< By receiver.
    HostCapacity capacity;
    HostUsage usage;
    TimePoint cpu_idle_time;
    std::list<ConnectionId> handshakes;  ///< Its ends of connections. The first one uses the CPU.
  };

  /// The indexes of the sender and the receiver. Equal indexes stand for the link of the `HostCapacity`.
  using LinkId = std::pair<size_t, size_t>;

  static ConnectionId get_peer(ConnectionId connection) { return connection ^ 1U; }
  void transmit_packet(ConnectionId receiver, PacketKind kind, SharedBytes body = {});
  [[nodiscard]] bool is_reachable(ConnectionId receiver) const;
  /// Returns bytes per second. Zero is unlimited.
  [[nodiscard]] uint64_t get_bandwidth(LinkId link) const;
  [[nodiscard]] LinkId select_link(ConnectionId receiver) const;
  void queue_receiver(ConnectionId receiver);
  void send_segment(LinkId link);
  void propagate_packet(ConnectionId receiver, PacketKind kind, SharedBytes body);
  /// Returns the delay until the host has done its earlier work and `cpu_time` more.
  Duration charge_cpu(size_t host_index, Duration cpu_time);
  void queue_handshake(ConnectionId connection);
  void run_handshake(size_t host_index, int step_index);
  void finish_handshake(ConnectionId connection);
  Duration apply_link_fault(ConnectionId receiver);
  void schedule_delivery(ConnectionId receiver, Duration delay);
  void deliver_packets(ConnectionId receiver);
  void deliver_packet(ConnectionId receiver, Packet packet);
  void dispatch_packet(ConnectionId receiver, const Packet& packet);
  [[nodiscard]] bool is_blocked(ConnectionId receiver) const;
  std::optional<ConnectionId> draw_connection(size_t host_index);

  Context& context_;
  Duration latency_;
  std::vector<Host> hosts_;
  std::deque<Socket> sockets_{2};  ///< By identifier. The first pair is unused, as identifiers are nonzero.
  std::map<std::pair<size_t, size_t>, LinkFault> link_faults_;
  /// The receivers with unsent packets, in round-robin order.
  std::map<LinkId, std::list<ConnectionId>> link_queues_;
  bool is_progress_hidden_ = false;
  bool has_backoff_ = false;
};

}  // namespace rwal::simulation
