#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <map>

#include "client/core/backlog_limit.h"
#include "client/core/standby_connection.h"

namespace rwal {

class WriterSession;

/// The entry of a writer among those that wait for their turn to send.
struct SendingWriter
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  explicit SendingWriter(WriterSession& session) : writer(session) {}

  WriterSession& writer;
};

/// One connection to the primary, which any number of writers share. It must outlive them.
class WriterChannel final : public Session {
 public:
  explicit WriterChannel(ClientCore& core);

  // The remaining public methods are for `WriterSession`.
  using Session::convert_to_peer_time;
  using Session::get_peer;
  using Session::get_primary_error;
  using Session::send;

  void prefetch_state() const;
  void add_writer(uint64_t open_token, WriterSession& writer) { writers_[open_token] = &writer; }
  void remove_writer(uint64_t open_token, uint64_t generation);
  /// Routes the replies for `generation`, instead of those for `previous_generation`, to `writer`.
  void route_generation(WriterSession& writer, uint64_t previous_generation, uint64_t generation);
  /// Returns true if the channel is connected. Otherwise it advances all writers once it is.
  bool request_connection();
  /// Makes the channel take the next run from `writer`, in turn with other writers. Commits that were
  /// submitted before the connection was opened, such as the backlog of a failover, go first, oldest first.
  /// So do all commits while the `BacklogLimit` is active.
  void request_send(SendingWriter& entry, TimePoint submit_time);
  /// Counts the writers that wait for a message.
  void add_waiting_count(int difference);
  /// See `BacklogLimit::update_bytes`.
  void update_unanswered_bytes(uint64_t old_bytes, uint64_t new_bytes);
  /// Returns the interval between the opens of each refused writer that bounds their rate on this channel.
  [[nodiscard]] Duration get_reopen_interval() const;
  /// Returns the index of the connection's lane in the `Coalescer`.
  size_t select_lane();

 private:
  void handle_message(Message& message) override;
  void handle_connection_failure(const Error& cause) override;
  TimePoint advance() override;
  [[nodiscard]] bool is_sender() const override { return true; }

  void handle_confirmed(const CommitsConfirmed& confirmed);
  void open_requested_connection();
  [[nodiscard]] bool has_sendable_run() const {
    return (!backlog_writers_.empty() || !sending_writers_.empty()) && !backlog_limit_.is_reached(get_time());
  }
  WriterSession& take_sending_writer();
  void send_runs();
  /// While the channel is heavy, prepares the links to all replicas for the backlog of a failover.
  void record_sent_bytes(uint64_t byte_count);
  /// Keeps a shared socket open to each replica, so that a failover needs no handshake.
  void update_replica_links();

  std::map<uint64_t, WriterSession*> writers_;  ///< By open token.
  boost::container::small_flat_map<uint64_t, WriterSession*, 2> writers_by_generation_;
  TimePoint connect_time_;
  BacklogLimit backlog_limit_;
  std::multimap<TimePoint, WriterSession*> backlog_writers_;  ///< By the submission of their next commit.
  boost::intrusive::list<SendingWriter, boost::intrusive::constant_time_size<false>> sending_writers_;
  std::vector<std::shared_ptr<NodeLink>> replica_links_;
  uint64_t latency_period_index_ = 0;
  uint64_t sample_bytes_ = 0;  ///< Sent since `sample_time_`.
  TimePoint sample_time_;
  int waiting_count_ = 0;
  bool is_connection_requested_ = false;
  StandbyConnection standby_{core_};  ///< Last, because commits do not use it.
};

}  // namespace rwal
