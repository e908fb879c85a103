#include "metadata/etcd_transport.h"

#include <algorithm>
#include <array>
#include <list>
#include <nlohmann/json.hpp>
#include <set>

#include "config/units.h"
#include "metadata/etcd_http_request.h"
#include "pki/certificate_store.h"

namespace rwal {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kMemberListPath = "/v3/cluster/member/list";
constexpr long kInspectionIntervalSeconds = 30;

/// The result of the most recently completed attempt at one endpoint.
struct EndpointState {
  std::string error;
  bool has_failed = false;  ///< The error is not one that an etcd election causes.
  ErrorCode code = ErrorCode::kUnavailable;
  bool lacks_key = false;  ///< See `EtcdRequestOptions::expects_key`.
  /// The body that came with the status 200. `error` then applies unless the response is accepted.
  std::optional<std::string> response{};
  /// That of `response`. For a cluster of one member it includes the id of that member.
  std::string cluster_id{};
  std::string term{};       ///< The cluster_id and the raft_term of `response`.
  size_t member_count = 0;  ///< Zero unless this attempt has listed the members.

  [[nodiscard]] bool has_key() const { return response && !lacks_key; }
};

using EndpointStates = std::vector<EndpointState>;

/// The gateway uses the statuses 400 and 429 for several errors each, so only the text identifies these.
ErrorCode classify_response(long status, std::string_view response) {
  const auto contains = [&](std::string_view text) { return response.find(text) != std::string_view::npos; };
  if (contains("database space exceeded")) return ErrorCode::kNoSpace;
  const bool is_denied = status == 401 || status == 403 || contains("user name is empty") ||
                         contains("authentication failed") || contains("revision of auth store is old") ||
                         contains("CommonName");
  return is_denied ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable;
}

/// Returns true if every member would give this answer. One member's settings, or a proxy, can cause the
/// others.
bool is_final_rejection(const EndpointState& state) {
  constexpr auto kAuthenticationErrors = std::to_array<std::string_view>(
      {"invalid auth token", "user name is empty", "authentication failed", "revision of auth store is old"});
  return state.code == ErrorCode::kNoSpace ||
         (state.code == ErrorCode::kPermissionDenied &&
          std::ranges::any_of(kAuthenticationErrors, [&](std::string_view text) {
            return state.error.find(text) != std::string::npos;
          }));
}

/// Appends the setting to check, if the text of etcd or libcurl in `error` indicates one.
std::string append_setting_hint(std::string_view error) {
  constexpr auto kHints = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"user name is empty", "authentication requires etcd.user and etcd.password_file"},
      {"authentication failed", "check etcd.user and the first line of etcd.password_file"},
      {"etcdserver: permission denied", "etcd.user needs readwrite on the prefix /rwal/logs/"},
      {"CommonName", "etcd.tls.certificate_file must have no common name"},
      {"page not found", "etcd.endpoints must name client ports with enable-grpc-gateway"},
      {"alert bad certificate", "etcd rejects etcd.tls.certificate_file"},
      {"local issuer certificate", "check etcd.tls.ca_file"},
  });
  for (const auto& [text, hint] : kHints) {
    if (error.find(text) != std::string_view::npos) return fmt::format("{} ({})", error, hint);
  }
  return std::string(error);
}

std::string describe_member_list_failure(std::string_view error) {
  return fmt::format(
      "{} failed with {} (that request detects a member that was forced to be a cluster of its own; permit "
      "it in "
      "any proxy; etcd 3.5.28 and 3.6.9 deny it without the root role, so use a later release or grant "
      "etcd.user that role)",
      kMemberListPath, error);
}

/// Returns all of `response` unless it is an error object of the gateway.
std::string extract_error_message(const std::string& response) {
  const auto document = nlohmann::json::parse(response, nullptr, /*allow_exceptions=*/false);
  const auto message = document.find("message");
  return message != document.end() && message->is_string() ? message->get<std::string>() : response;
}

/// Returns an empty string if `response` has no JSON value at `path`.
std::string extract_value(const std::string& response, const std::string& path) {
  const auto document = nlohmann::json::parse(response, nullptr, /*allow_exceptions=*/false);
  const nlohmann::json::json_pointer pointer(path);
  return document.contains(pointer) ? document.at(pointer).dump() : "";
}

/// Returns the first object of `response` that is named "header", without parsing the rest. Its fields have
/// no nested objects, and those of nested responses follow it.
std::string extract_header(const std::string& response) {
  const size_t start = response.find('{', response.find(R"("header")"));
  return start == std::string::npos ? "" : response.substr(start, response.find('}', start) + 1 - start);
}

/// A member keeps its cluster_id if it is forced to be a cluster of its own. `state` counts only with a list
/// that shows whether that has happened.
EndpointState apply_member_list(EndpointState state, const std::string& member_list) {
  const std::string member_id = extract_value(member_list, "/members/0/ID");
  if (member_id.empty()) return {fmt::format("the response to {} has no member", kMemberListPath), true};
  state.member_count = nlohmann::json::parse(member_list).at("members").size();
  if (state.member_count > 1) return state;
  state.cluster_id += "/" + member_id;
  state.error += " (its cluster has one member)";
  return state;
}

/// A request to the JSON gateway.
class Attempt : public EtcdHttpRequest {
 public:
  using EtcdHttpRequest::EtcdHttpRequest;

  void set_certificate_inspection(bool is_enabled) {
    if (!is_enabled) return;
    curl_easy_setopt(get_handle(), CURLOPT_CERTINFO, 1L);
    curl_easy_setopt(get_handle(), CURLOPT_SSL_SESSIONID_CACHE,
                     0L);  // A resumed session presents no certificate.
    curl_easy_setopt(get_handle(), CURLOPT_MAXLIFETIME_CONN, kInspectionIntervalSeconds);
  }

  /// Returns nothing unless this attempt has inspected a handshake.
  [[nodiscard]] std::optional<int64_t> find_certificate_expiry_time() const {
    constexpr std::string_view kPrefix = "Expire date:";
    curl_certinfo* chain = nullptr;
    curl_easy_getinfo(get_handle(), CURLINFO_CERTINFO, &chain);
    std::optional<int64_t> expiry_time;
    for (int index = 0; index < chain->num_of_certs; ++index) {
      for (const curl_slist* field = chain->certinfo[index]; field != nullptr; field = field->next) {
        if (!std::string_view(field->data).starts_with(kPrefix)) continue;
        expiry_time = std::min<int64_t>(expiry_time.value_or(INT64_MAX),
                                        curl_getdate(field->data + kPrefix.size(), nullptr));
      }
    }
    return expiry_time;
  }

  void update_certificate_expiry_time(std::optional<int64_t>& expiry_time) const {
    if (const std::optional<int64_t> found_time = find_certificate_expiry_time()) expiry_time = found_time;
  }

  /// Makes this attempt, which lists the members, complete with the state of an earlier one.
  void set_pending_state(const EndpointState& state) { pending_state_ = state; }

  /// Returns true if the members must be listed before `state` counts. Updates `checked_term`, the term in
  /// which the endpoint has listed several. A restarted member has a new connection, or behind a proxy at
  /// least a new term.
  bool needs_member_list(const EndpointState& state, std::string& checked_term) const {
    if (pending_state_) {
      checked_term = state.member_count > 1 ? state.term : "";
      return false;
    }
    if (has_new_connection()) checked_term.clear();
    return state.response && state.term != checked_term;
  }

  /// Returns a state with a response if the request that completed with `code` succeeded.
  [[nodiscard]] EndpointState classify_completion(CURLcode code, bool expects_key) const {
    if (code != CURLE_OK) return {append_setting_hint(describe_error(code)), true};
    const std::string& response = get_response();
    const long status = get_status();
    if (status == 200) {
      if (pending_state_) return apply_member_list(*pending_state_, response);
      const bool lacks_key = expects_key && response.find(R"("kvs")") == std::string::npos &&
                             response.find(R"("response_put")") == std::string::npos;
      const std::string header = extract_header(response);
      const std::string cluster_id = extract_value(header, "/cluster_id");
      if (cluster_id.empty()) return {"the response has no cluster_id", true};
      return {
          .error = fmt::format("it {}, but no majority of etcd.endpoints does so with cluster_id={}; add the "
                               "other members, or correct etcd.endpoints, which needs no restart",
                               lacks_key ? "lacks the key" : "answers", cluster_id),
          .has_failed = true,
          .lacks_key = lacks_key,
          .response = response,
          .cluster_id = cluster_id,
          .term = cluster_id + "/" + extract_value(header, "/raft_term")};
    }
    const std::string message = extract_error_message(response).substr(0, 200);
    const bool is_transient = status >= 500 || status == 408 || status == 429;
    const std::string error = fmt::format("HTTP status {} {:?}", status, message);
    return {
        pending_state_ && !is_transient ? describe_member_list_failure(error) : append_setting_hint(error),
        !is_transient, classify_response(status, response)};
  }

 private:
  std::optional<EndpointState> pending_state_;
};

Error describe_failure(const EtcdConfig& config, const EndpointStates& states) {
  // One endpoint's rejection can come from a proxy, while the failures of the others are the cause.
  const bool is_denied = std::ranges::count(states, ErrorCode::kPermissionDenied, &EndpointState::code) > 0;
  Error error = is_denied ? Error{ErrorCode::kPermissionDenied, "an etcd endpoint rejected the request"}
                          : Error{ErrorCode::kUnavailable, "etcd request failed"};
  for (size_t index = 0; index < states.size(); ++index) {
    error.message += fmt::format("; {}: {}", config.endpoints[index], states[index].error);
  }
  return error;
}

/// Decides the result of one request from the states of the endpoints.
class ResponseCollector {
 public:
  /// A result sets `preferred_index` to the endpoint that has given it, and a response sets `accepted_term`.
  ResponseCollector(const EtcdConfig& config, EtcdClusterSelector& selector, size_t& preferred_index,
                    std::string& accepted_term, Duration timeout)
      : config_(config),
        selector_(selector),
        preferred_index_(preferred_index),
        accepted_term_(accepted_term),
        states_(config.endpoints.size(), {"no response in " + format_duration(timeout)}) {}

  /// Returns the result of the request if `state` decides it.
  std::optional<Result<std::string>> record_state(size_t index, const EndpointState& state,
                                                  bool has_other_attempts) {
    states_[index] = state;
    if (state.response)
      selector_.record_cluster_id(config_.endpoints[index], state.cluster_id, state.member_count);
    if (is_final_rejection(state) && !selector_.is_foreign_endpoint(config_.endpoints[index])) {
      // A rejection also shows a running member, where the authentication that follows should start.
      preferred_index_ = index;
      return make_error(state.code, "etcd rejected the request: {}", state.error);
    }
    if (const auto accepted_index = find_accepted_response(states_.size() / 2 + 1))
      return accept_response(*accepted_index);
    const bool have_all_answered =
        std::ranges::all_of(states_, [](const EndpointState& other) { return other.response.has_value(); });
    if (have_all_answered || (have_all_failed() && !has_other_attempts)) return create_final_result();
    return std::nullopt;
  }

  /// No further response is expected, so half of the endpoints suffice unless another cluster has the key.
  Result<std::string> create_final_result() {
    std::set<std::string> cluster_ids;
    for (const EndpointState& state : states_) {
      if (state.has_key()) cluster_ids.insert(state.cluster_id);
    }
    if (cluster_ids.size() == 1) selector_.select_without_majority(*cluster_ids.begin());
    const bool is_contested = !cluster_ids.empty() && !selector_.get_cluster_id();
    const auto index = find_accepted_response((states_.size() + 1) / 2);
    if (!index || is_contested) return make_error(describe_failure(config_, states_));
    return accept_response(*index);
  }

  [[nodiscard]] bool have_all_failed() const {
    return std::ranges::all_of(states_, &EndpointState::has_failed);
  }

  /// Requires an endpoint without a response.
  [[nodiscard]] size_t skip_answered_endpoints(size_t index) const {
    while (states_[index % states_.size()].response) ++index;
    return index % states_.size();
  }

 private:
  /// Returns the index of a response that has the key and is of the selected cluster, or else of one that at
  /// least `min_missing_count` endpoints of a cluster have given without the key.
  [[nodiscard]] std::optional<size_t> find_accepted_response(size_t min_missing_count) const {
    const std::optional<std::string> selected_id = selector_.get_cluster_id();
    std::map<std::string, size_t> missing_counts;
    std::optional<size_t> missing_index;
    for (size_t index = 0; index < states_.size(); ++index) {
      const EndpointState& state = states_[index];
      if (selected_id && state.cluster_id != *selected_id) continue;
      if (state.has_key() && selected_id) return index;
      if (state.lacks_key && ++missing_counts[state.cluster_id] >= min_missing_count) missing_index = index;
    }
    return missing_index;
  }

  Result<std::string> accept_response(size_t index) {
    preferred_index_ = index;
    accepted_term_ = states_[index].term;
    return *states_[index].response;
  }

  const EtcdConfig& config_;
  EtcdClusterSelector& selector_;
  size_t& preferred_index_;
  std::string& accepted_term_;
  EndpointStates states_;
};

}  // namespace

EtcdTransport::EtcdTransport(EtcdConfig config, bool inspects_certificates)
    : config_(std::move(config)),
      inspects_certificates_(inspects_certificates),
      multi_handle_(create_multi_handle()) {}

std::optional<int64_t> EtcdTransport::post_grpc_transaction(const std::string& message, Duration timeout,
                                                            const EtcdRequestOptions& options) {
  if (!can_use_grpc()) return std::nullopt;
  const size_t index = preferred_endpoint_index_;
  const TimePoint deadline = Clock::now() + timeout;
  const Result<GrpcTransactionResponse> response =
      grpc_client_.execute_transaction(config_, *certificates_->get_context().files, index, message,
                                       options.token, std::min(timeout, options.min_attempt_interval));
  if (!response && response.error().code == ErrorCode::kUnavailable) {
    preferred_endpoint_index_ = (index + 1) % config_.endpoints.size();
    accepted_term_.clear();
  }
  if (!response || !response->has_succeeded) return std::nullopt;
  // The gateway's path has the checks of a member that may have restarted.
  const std::string term = fmt::format(R"("{}"/"{}")", response->cluster_id, response->raft_term);
  if (response->has_new_connection || term != accepted_term_) {
    checked_terms_[index].clear();
    std::ignore = post_request("/v3/kv/txn", "{}", deadline - Clock::now(), {.token = options.token});
  }
  const bool is_accepted = term == accepted_term_ && index == preferred_endpoint_index_ &&
                           selector_->get_cluster_id() &&
                           !selector_->is_foreign_endpoint(config_.endpoints[index]);
  return is_accepted ? std::optional(response->revision) : std::nullopt;
}

bool EtcdTransport::can_use_grpc() const {
  // Without TLS, libcurl 7.88 cannot reuse a connection with HTTP/2.
  return certificates_ && grpc_client_.is_available() && selector_->get_endpoints() == config_.endpoints &&
         preferred_endpoint_index_ < config_.endpoints.size();
}

Result<std::string> EtcdTransport::post_request(std::string_view path, const std::string& body,
                                                Duration timeout, const EtcdRequestOptions& options) {
  if (config_.tls && !certificates_) {
    RWAL_ASSIGN_OR_RETURN(certificates_,
                          CertificateStore::open({.files = *config_.tls, .requires_role = false}));
  }
  if (std::vector<std::string> endpoints = selector_->get_endpoints(); endpoints != config_.endpoints) {
    config_.endpoints = std::move(endpoints);
    checked_terms_.assign(config_.endpoints.size(), "");
    lists_members_ |= config_.endpoints.size() > 1;
  }
  const std::shared_ptr<const PemFiles> files = certificates_ ? certificates_->get_context().files : nullptr;
  // Starts the lookups of the unused endpoints too: a nameserver may fail together with the preferred one.
  for (const std::string& endpoint : config_.endpoints) format_known_addresses(endpoint);
  CURLM* multi_handle = multi_handle_.get();
  const TimePoint start_time = Clock::now();
  TimePoint deadline = start_time + timeout;
  ResponseCollector collector(config_, *selector_, preferred_endpoint_index_, accepted_term_, timeout);
  accepted_term_.clear();
  const std::string empty_body = "{}";
  std::list<Attempt> attempts;
  size_t next_endpoint_index = preferred_endpoint_index_;
  TimePoint next_attempt_time = start_time;

  for (TimePoint now = start_time; now < deadline; now = Clock::now()) {
    if (now >= next_attempt_time) {
      next_endpoint_index = collector.skip_answered_endpoints(next_endpoint_index);
      attempts.emplace_back(multi_handle, config_, files.get(), next_endpoint_index++, path, body,
                            options.token);
      attempts.back().set_certificate_inspection(inspects_certificates_);
      // The interval grows, so that a slow etcd receives few duplicates.
      next_attempt_time = now + std::max<Duration>(options.min_attempt_interval, (now - start_time) / 4);
    }
    const auto wait_time =
        std::chrono::ceil<std::chrono::milliseconds>(std::min(next_attempt_time, deadline) - now);
    curl_multi_poll(multi_handle, nullptr, 0, static_cast<int>(wait_time.count()), nullptr);
    int remaining_count = 0;
    curl_multi_perform(multi_handle, &remaining_count);

    while (const CURLMsg* message = curl_multi_info_read(multi_handle, &remaining_count)) {
      const auto attempt = std::ranges::find(attempts, message->easy_handle, &Attempt::get_handle);
      const size_t index = attempt->get_endpoint_index();
      const EndpointState state = attempt->classify_completion(message->data.result, options.expects_key);
      attempt->update_certificate_expiry_time(certificate_expiry_time_);
      const bool needs_member_list =
          lists_members_ && attempt->needs_member_list(state, checked_terms_[index]);
      attempts.erase(attempt);
      if (needs_member_list) {
        attempts
            .emplace_back(multi_handle, config_, files.get(), index, kMemberListPath, empty_body,
                          options.token)
            .set_pending_state(state);
        continue;
      }
      if (auto result = collector.record_state(index, state, !attempts.empty())) return std::move(*result);
      // Half of the endpoints may have to suffice, and the caller may need the time for another request.
      if (state.has_key() && selector_->can_select_without_majority(state.cluster_id))
        deadline = std::min(deadline, now + timeout / 3);
      if (state.has_failed && !collector.have_all_failed()) next_attempt_time = now;
    }
  }
  return collector.create_final_result();
}

}  // namespace rwal
