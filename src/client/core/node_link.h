#pragma once

#include <list>

#include "client/core/client_task.h"
#include "client/core/connection_handler.h"

namespace rwal {

/// Keeps one shared socket to a node open, and probes it for all logs that have a channel on it. An idle
/// session therefore needs no timer, and a dead node costs one series of connection attempts.
class NodeLink final : public ClientTask, private ConnectionHandler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// The node has not answered a probe, although the socket may still be open.
    virtual void handle_link_timeout(const Error& cause) = 0;
    /// `is_unreachable` has become false.
    virtual void handle_link_recovery() = 0;
  };
  using Registration = std::list<Listener*>::iterator;

  NodeLink(ClientLoop& loop, std::string address, ConnectionPurpose purpose);
  ~NodeLink() override;

  [[nodiscard]] const std::string& get_address() const { return address_; }
  /// Returns true from a timeout or a failed connection until the node answers, also with a rejection.
  [[nodiscard]] bool is_unreachable() const { return is_unreachable_; }

  /// See `Network::prepare_for_backlog`.
  void prepare_for_backlog();

  /// Returns the token of the `RenewLeases` that the link sends while anyone holds the result. Anyone may set
  /// it to zero, which stops them. The link does so when its connection fails.
  std::shared_ptr<uint64_t> acquire_lease_token();

  Registration add_listener(Listener& listener) { return listeners_.insert(listeners_.end(), &listener); }
  void remove_listener(Registration registration) { listeners_.erase(registration); }

 private:
  void receive_message(Message& message) override;
  void handle_disconnect(Error cause) override;
  TimePoint advance() override;

  void check_receive_timeout();
  void renew_leases();
  void set_unreachable(bool is_unreachable);

  const std::string address_;
  const ConnectionPurpose purpose_;
  const Duration probe_interval_;
  const Duration receive_timeout_;
  std::list<Listener*> listeners_;
  ConnectionId connection_ = 0;
  TimePoint probe_time_;                      ///< Also the end of the backoff, while disconnected.
  TimePoint receive_deadline_ = kNoDeadline;  ///< Of the unanswered probe.
  Duration backoff_{};
  std::weak_ptr<uint64_t> lease_token_;
  TimePoint renewal_time_ = kNoDeadline;
  bool is_unreachable_ = false;
};

}  // namespace rwal
