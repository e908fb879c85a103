#pragma once

#include <deque>
#include <set>

#include "client/core/client_task.h"
#include "client/core/connection_handler.h"

namespace rwal {

/// An `Error` response is a failed result.
using ResponseCallback = std::function<void(Result<ResponseBody>)>;

/// Sends the requests of cluster_messages.h, which any node answers. Callbacks may call `send_request`.
///
/// A query goes to one more node whenever it has had no answer for a while. Any other request goes to a node
/// that has just answered, and to the next one only after a failure there, so it must be idempotent.
class ClusterSession final : public ClientTask {
 public:
  /// `start_index` selects the first node to try, so that clients spread over the nodes.
  ClusterSession(ClientLoop& loop, const std::vector<std::string>& servers, uint64_t start_index);
  ~ClusterSession() override;

  /// Adds a node that `send_request` may use.
  void add_address(const std::string& address);
  /// With `address`, the request is sent only to that node, once. At `deadline`, the error is kOutcomeUnknown
  /// if the request may have been applied.
  void send_request(RequestBody body, TimePoint deadline, ResponseCallback callback,
                    const std::string& address = {});

 private:
  /// A connection of its own, because a node of release 0.4 accepts no channel.
  struct Peer final : ConnectionHandler {
    Peer(ClusterSession& owner, std::string node_address)
        : session(owner), address(std::move(node_address)) {}
    void receive_message(Message& message) override { session.handle_message(*this, message); }
    void handle_disconnect(Error cause) override { session.fail_peer(*this, cause); }

    ClusterSession& session;
    std::string address;
    ConnectionId connection = 0;
    bool is_listed = false;  ///< Requests without an address may use it.
  };

  struct Call {
    RequestBody body;
    TimePoint deadline;
    ResponseCallback callback;
    Peer* required_peer = nullptr;
    size_t next_peer_index = 0;
    TimePoint send_time;  ///< Of the next copy.
    Duration hedge_delay{};
    uint64_t failure_count = 0;
    bool may_be_applied = false;
    std::set<std::string> pending_addresses;
    std::map<std::string, Error> failures;  ///< The last one of each address.
  };

  TimePoint advance() override;

  Peer& get_peer(const std::string& address);
  void add_call(RequestBody body, TimePoint deadline, ResponseCallback callback, Peer* required_peer);
  void send_call(uint64_t request_id, Call& call);
  /// Returns the next node that has neither an unanswered copy nor rejected the call permanently.
  Peer* select_peer(Call& call);
  void handle_message(Peer& peer, Message& message);
  void fail_peer(Peer& peer, const Error& cause);
  void fail_copy(uint64_t request_id, const Peer& peer, const Error& cause);
  void finish_call(uint64_t request_id, Result<ResponseBody> result);
  static Error create_call_error(const Call& call);

  std::deque<Peer> peers_;
  size_t preferred_index_ = 0;  ///< Of the node that has answered last.
  std::map<uint64_t, Call> calls_;
  uint64_t next_request_id_ = 1;
};

}  // namespace rwal
