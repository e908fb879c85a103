#include "client/core/request_session.h"

namespace rwal {
namespace {

constexpr RetryPolicy kRequestPolicy{.max_backoff = std::chrono::milliseconds(100),
                                     .receive_timeout = std::chrono::seconds(1),
                                     .probes_primary = true};

void select_position_log_id(const BranchTracker& branch, RequestBody& body) {
  if (auto* advance = std::get_if<AdvanceCheckpoint>(&body)) {
    advance->position_log_id = branch.select_log_id(advance->position_log_id, advance->checkpoint.lsn);
  } else if (auto* check = std::get_if<CheckPosition>(&body)) {
    check->position_log_id = branch.select_log_id(check->position_log_id, check->lsn);
  } else if (auto* resolve = std::get_if<ResolveCommit>(&body)) {
    resolve->position_log_id = branch.select_log_id(resolve->position_log_id);
  }
}

}  // namespace

RequestSession::RequestSession(ClientCore& core, std::string address)
    : Session(core, kRequestPolicy), address_(std::move(address)), token_base_(loop_.generate_random()) {}

void RequestSession::send_request(RequestBody body, TimePoint deadline, ResponseCallback callback) {
  select_position_log_id(get_branch(), body);
  calls_.emplace(next_request_id_++, Call{std::move(body), deadline, std::move(callback)});
  schedule_advance();
}

void RequestSession::handle_message(Message& message) {
  auto* response = std::get_if<Response>(&message);
  if (response == nullptr) return fail_on_unexpected_message(message);
  --pending_count_;
  const auto entry = calls_.find(response->request_id);
  if (entry == calls_.end()) return;
  Call& call = entry->second;
  --call.unanswered_count;
  auto* error = std::get_if<Error>(&response->body);
  if (error != nullptr && error->code == ErrorCode::kNotPrimary && is_for_primary()) {
    return fail_connection(*error);
  }
  reset_backoff();
  if (auto* outcome = std::get_if<Outcome>(&response->body);
      outcome != nullptr && outcome->kind == OutcomeKind::kUnknown)
    *outcome = get_branch().get_generation_cache().find_outcome(outcome->commit_id).value_or(*outcome);
  if (error == nullptr) return finish_call(response->request_id, std::move(response->body));
  const bool may_apply_copy = call.unanswered_count > 0 && error->code != ErrorCode::kExpired;
  // These two errors say nothing about earlier copies.
  if (!is_query(call.body) && (error->code == ErrorCode::kExpired || error->code == ErrorCode::kOverloaded)) {
    if (call.sent_count > 1) {
      error->code = ErrorCode::kOutcomeUnknown;
    } else if (error->code == ErrorCode::kExpired) {
      call.sent_count = 0;
      return send_call(response->request_id, call);
    }
  }
  if (error->code == ErrorCode::kOutcomeUnknown && may_apply_copy) {
    call.held_error = *error;
    return;
  }
  finish_call(response->request_id, make_error(*error));
}

void RequestSession::handle_connection_failure(const Error& cause) {
  const uint64_t first_unsent_id = std::exchange(first_unsent_id_, 0);
  const uint64_t pending_count = std::exchange(pending_count_, 0);
  if (is_for_primary() && !is_permanent_error(cause)) return;
  const bool is_request_denied =
      is_for_primary() && cause.code == ErrorCode::kPermissionDenied && pending_count > 0;
  if (is_request_denied) serial_end_id_ = next_request_id_;
  for (const auto& [request_id, call] : std::exchange(calls_, {})) {
    if (is_request_denied && (request_id >= first_unsent_id || (pending_count > 1 && is_query(call.body)))) {
      calls_.emplace(request_id, call);
      continue;
    }
    // `cause` refers to one copy of one request. Any other may have been applied.
    const bool is_unknown = is_for_primary() &&
                            (pending_count > 1 || call.sent_count > 1 || call.held_error) &&
                            call.sent_count > 0 && !is_query(call.body);
    call.callback(make_error({is_unknown ? ErrorCode::kOutcomeUnknown : cause.code, cause.message}));
  }
}

TimePoint RequestSession::advance() {
  if (is_for_primary()) fail_if_primary_changed();
  fail_on_receive_timeout();
  expire_calls();
  if (!calls_.empty()) send_calls();
  set_message_expected(is_for_primary() && !calls_.empty());
  TimePoint deadline = get_connection_deadline();
  for (const auto& [request_id, call] : calls_) deadline = std::min(deadline, call.deadline);
  return deadline;
}

void RequestSession::expire_calls() {
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    const auto& [request_id, call] = *entry++;
    if (call.deadline > get_time()) continue;
    Error error = is_for_primary() ? get_primary_error()
                                   : format_error(ErrorCode::kUnavailable,
                                                  "address={} did not answer within the timeout", address_);
    if (call.sent_count > 0 && !is_query(call.body)) error.code = ErrorCode::kOutcomeUnknown;
    if (call.held_error) error = *call.held_error;
    // The connection may be dead, so the next call gets a new one.
    if (calls_.size() == 1) {
      disconnect();
      pending_count_ = 0;
    }
    finish_call(request_id, make_error(std::move(error)));
  }
}

void RequestSession::send_calls() {
  if (!is_for_primary() && !is_connected()) connect({.address = address_});
  if (!connect_to_primary()) return;
  for (auto entry = calls_.lower_bound(first_unsent_id_); entry != calls_.end(); ++entry) {
    if (pending_count_ > 0 && first_unsent_id_ <= serial_end_id_) return;
    send_call(entry->first, entry->second);
    first_unsent_id_ = entry->first + 1;
  }
}

void RequestSession::send_call(uint64_t request_id, Call& call) {
  const Topology& topology = get_watcher().get_topology();
  if (call.sent_count++ == 0) call.min_result_index = topology.min_result_index;
  send(
      Request{request_id, topology.log_id, call.body, token_base_ + request_id, call.min_result_index,
              call.unanswered_count++,
              is_for_primary() && !is_query(call.body) ? convert_to_peer_time(call.deadline) : std::nullopt});
  ++pending_count_;
}

void RequestSession::finish_call(uint64_t request_id, Result<ResponseBody> result) {
  if (const auto entry = calls_.extract(request_id)) entry.mapped().callback(std::move(result));
}

}  // namespace rwal
