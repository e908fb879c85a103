#include "client/core/cluster_session.h"

#include <algorithm>

#include "client/core/client_loop.h"

namespace rwal {
namespace {

constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxHedgeDelay = std::chrono::milliseconds(400);
/// Applies once a call has failed on as many nodes as there are.
constexpr Duration kClusterRetryDelay = std::chrono::milliseconds(50);

}  // namespace

ClusterSession::ClusterSession(ClientLoop& loop, const std::vector<std::string>& servers,
                               uint64_t start_index)
    : ClientTask(loop) {
  for (const std::string& address : servers) add_address(address);
  preferred_index_ = start_index % std::max<size_t>(peers_.size(), 1);
}

ClusterSession::~ClusterSession() {
  for (const Peer& peer : peers_) {
    if (peer.connection != 0) loop_.close_connection(peer.connection);
  }
}

void ClusterSession::add_address(const std::string& address) { get_peer(address).is_listed = true; }

ClusterSession::Peer& ClusterSession::get_peer(const std::string& address) {
  const auto peer = std::ranges::find(peers_, address, &Peer::address);
  return peer != peers_.end() ? *peer : peers_.emplace_back(*this, address);
}

void ClusterSession::send_request(RequestBody body, TimePoint deadline, ResponseCallback callback,
                                  const std::string& address) {
  if (!address.empty()) return add_call(std::move(body), deadline, std::move(callback), &get_peer(address));
  if (is_query(body)) return add_call(std::move(body), deadline, std::move(callback), nullptr);
  add_call(
      LocateLogs{}, deadline,
      [=, this](const Result<ResponseBody>& response) {
        response ? add_call(body, deadline, callback, nullptr) : callback(response);
      },
      nullptr);
}

void ClusterSession::add_call(RequestBody body, TimePoint deadline, ResponseCallback callback,
                              Peer* required_peer) {
  calls_.emplace(next_request_id_++,
                 Call{std::move(body), deadline, std::move(callback), required_peer, preferred_index_});
  schedule_advance();
}

TimePoint ClusterSession::advance() {
  TimePoint deadline = kNoDeadline;
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    auto& [request_id, call] = *entry++;
    if (get_time() >= call.deadline) {
      finish_call(request_id, make_error(create_call_error(call)));
      continue;
    }
    if (get_time() >= call.send_time) send_call(request_id, call);
    deadline = std::min({deadline, call.deadline, call.send_time});
  }
  for (size_t index = 0; calls_.empty() && index < peers_.size(); ++index) {
    if (index != preferred_index_ && peers_[index].connection != 0)
      loop_.close_connection(std::exchange(peers_[index].connection, 0));
  }
  return deadline;
}

void ClusterSession::send_call(uint64_t request_id, Call& call) {
  call.send_time = kNoDeadline;
  Peer* peer = call.required_peer != nullptr ? call.required_peer : select_peer(call);
  if (peer == nullptr) return;
  if (peer->connection == 0) {
    peer->connection = loop_.open_connection(
        *peer, peer->address, loop_.create_cluster_hello(ConnectionPurpose::kControl), /*is_shared=*/false);
  }
  loop_.get_network().send(peer->connection, Request{.request_id = request_id, .body = call.body});
  call.pending_addresses.insert(peer->address);
  if (call.required_peer != nullptr || !is_query(call.body)) return;
  call.hedge_delay = std::clamp(2 * call.hedge_delay, kMinHedgeDelay, kMaxHedgeDelay);
  call.send_time = get_time() + call.hedge_delay;
}

ClusterSession::Peer* ClusterSession::select_peer(Call& call) {
  for (size_t count = 0; count < peers_.size(); ++count) {
    Peer& peer = peers_[call.next_peer_index++ % peers_.size()];
    const auto failure = call.failures.find(peer.address);
    if (peer.is_listed && !call.pending_addresses.contains(peer.address) &&
        (failure == call.failures.end() || !is_permanent_error(failure->second)))
      return &peer;
  }
  return nullptr;
}

void ClusterSession::handle_message(Peer& peer, Message& message) {
  if (const auto* rejection = std::get_if<ConnectionRejected>(&message)) {
    return fail_peer(peer, format_error(rejection->reason.code, "address={}: {}", peer.address,
                                        rejection->reason.message));
  }
  auto* response = std::get_if<Response>(&message);
  if (response == nullptr) {
    return fail_peer(peer,
                     format_error(ErrorCode::kProtocolViolation, "address={}: unexpected message_type={}",
                                  peer.address, message.index()));
  }
  const auto entry = calls_.find(response->request_id);
  if (entry == calls_.end()) return;
  const auto* error = std::get_if<Error>(&response->body);
  if (error == nullptr) {
    if (entry->second.required_peer == nullptr)
      preferred_index_ = std::ranges::find(peers_, peer.address, &Peer::address) - peers_.begin();
    return finish_call(response->request_id, std::move(response->body));
  }
  // During a rolling upgrade, another node may know the query.
  if (error->code == ErrorCode::kUnavailable || error->code == ErrorCode::kOverloaded ||
      (error->code == ErrorCode::kUnsupportedVersion && is_query(entry->second.body))) {
    return fail_copy(response->request_id, peer,
                     format_error(error->code, "address={}: {}", peer.address, error->message));
  }
  finish_call(response->request_id, make_error(*error));
}

void ClusterSession::fail_peer(Peer& peer, const Error& cause) {
  loop_.close_connection(std::exchange(peer.connection, 0));
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    auto& [request_id, call] = *entry++;
    if (!call.pending_addresses.contains(peer.address)) continue;
    call.may_be_applied |= !is_permanent_error(cause);
    fail_copy(request_id, peer, cause);
  }
}

void ClusterSession::fail_copy(uint64_t request_id, const Peer& peer, const Error& cause) {
  Call& call = calls_.at(request_id);
  call.pending_addresses.erase(peer.address);
  call.failures[peer.address] = cause;
  const auto listed_count = static_cast<uint64_t>(std::ranges::count_if(peers_, &Peer::is_listed));
  const auto rejection_count = static_cast<uint64_t>(std::ranges::count_if(
      call.failures, [](const auto& entry) { return is_permanent_error(entry.second); }));
  if (call.required_peer != nullptr || rejection_count == listed_count)
    return finish_call(request_id, make_error(create_call_error(call)));
  call.send_time = get_time() + (++call.failure_count < listed_count ? Duration{} : kClusterRetryDelay);
  schedule_advance();
}

void ClusterSession::finish_call(uint64_t request_id, Result<ResponseBody> result) {
  schedule_advance();
  calls_.extract(request_id).mapped().callback(std::move(result));
}

Error ClusterSession::create_call_error(const Call& call) {
  Error error{ErrorCode::kUnavailable, "no node served the request"};
  for (const std::string& address : call.pending_addresses)
    error.message += fmt::format("; address={}: no answer within the timeout", address);
  for (const auto& [address, failure] : call.failures) {
    error.message += "; " + failure.message;
    if (is_permanent_error(failure) || (failure.code == ErrorCode::kOverloaded && !is_permanent_error(error)))
      error.code = failure.code;
  }
  if (!is_query(call.body) && (call.may_be_applied || !call.pending_addresses.empty()))
    error.code = ErrorCode::kOutcomeUnknown;
  return error;
}

}  // namespace rwal
