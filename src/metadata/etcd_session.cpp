#include "metadata/etcd_session.h"

#include <nlohmann/json.hpp>

namespace rwal {
namespace {

using Clock = std::chrono::steady_clock;

// etcd spends about 100 ms of CPU on each password check.
constexpr Duration kAuthenticationAttemptInterval = std::chrono::milliseconds(500);
constexpr Duration kDenialRetryInterval = std::chrono::seconds(3);

/// Returns the first line of the file, without a byte order mark.
Result<std::string> read_password(const std::filesystem::path& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  Result<std::string> text = read_config_text(path);
  if (!text) return make_error(ErrorCode::kPermissionDenied, "etcd.password_file: {}", text.error().message);
  if (text->starts_with(kByteOrderMark)) text->erase(0, kByteOrderMark.size());
  return text->substr(0, text->find_first_of("\r\n"));
}

bool is_denied(const auto& result) { return !result && result.error().code == ErrorCode::kPermissionDenied; }

}  // namespace

EtcdSession EtcdSession::clone() const {
  EtcdSession session(config_);
  session.token_ = token_;
  session.transport_.set_selector(get_selector());
  return session;
}

EtcdSession EtcdSession::clone_for_checks() const {
  EtcdSession session = clone();
  session.is_for_checks_ = true;
  return session;
}

EtcdSession EtcdSession::clone_for_member(const std::string& endpoint) const {
  EtcdConfig config = config_;
  config.endpoints = {endpoint};
  EtcdSession session(config, /*inspects_certificates=*/true);
  if (config_.endpoints.size() > 1 || get_selector()->get_endpoints().size() > 1)
    session.transport_.enable_member_lists();
  session.token_ = token_;
  session.is_for_checks_ = true;
  return session;
}

Result<std::string> EtcdSession::post_request(std::string_view path, const std::string& body,
                                              Duration timeout, EtcdRequestOptions options) {
  const TimePoint deadline = Clock::now() + timeout;
  // A simple token holds a Raft index, and etcd waits until it has applied that index. After a restore it may
  // never do so. Without the token, the request is denied at once.
  std::string token = get_token();
  if (token == std::exchange(unanswered_token_, {})) token.clear();
  options.token = token;
  if (is_for_checks_) options.min_attempt_interval = timeout / (std::ssize(config_.endpoints) + 1);
  Result<std::string> response = transport_.post_request(path, body, timeout, options);
  if (!response && Clock::now() >= deadline) unanswered_token_ = token;
  if (response && token.empty()) set_token({});  // Authentication is disabled.
  if (!is_denied(response) || config_.user.empty()) return response;
  RWAL_ASSIGN_OR_RETURN(const std::string password, read_password(config_.password_file));
  if (password == denial_.password && Clock::now() < denial_.retry_time) return make_error(denial_.error);

  const Result<void> authenticated = authenticate(password, deadline - Clock::now());
  options.token = get_token();
  response = authenticated ? transport_.post_request(path, body, deadline - Clock::now(), options)
                           : make_error(authenticated.error());
  if (is_denied(response)) denial_ = {password, Clock::now() + kDenialRetryInterval, response.error()};
  return response;
}

void EtcdSession::enable_grpc(Duration timeout) {
  uses_grpc_ = config_.tls.has_value();
  std::ignore = post_grpc_transaction({}, timeout, {.min_attempt_interval = timeout / 4});
}

std::optional<int64_t> EtcdSession::post_grpc_transaction(const std::string& message, Duration timeout,
                                                          EtcdRequestOptions options) {
  options.token = get_token();
  return uses_grpc_ ? transport_.post_grpc_transaction(message, timeout, options) : std::nullopt;
}

std::string EtcdSession::get_token() const {
  const std::lock_guard lock(token_->mutex);
  return token_->value;
}

void EtcdSession::set_token(std::string token) {
  const std::lock_guard lock(token_->mutex);
  token_->value = std::move(token);
}

Result<void> EtcdSession::authenticate(const std::string& password, Duration timeout) {
  using nlohmann::json;
  const json request = {{"name", config_.user}, {"password", password}};
  const auto response = transport_.post_request(
      "/v3/auth/authenticate", request.dump(-1, ' ', /*ensure_ascii=*/false, json::error_handler_t::replace),
      timeout, {.min_attempt_interval = kAuthenticationAttemptInterval});
  if (!response) {
    if (response.error().message.find("authentication is not enabled") == std::string::npos)
      return make_error(response.error());
    set_token({});
    return {};
  }
  const json document = json::parse(*response, nullptr, /*allow_exceptions=*/false);
  if (!document.contains("token") || !document.at("token").is_string())
    return make_error(ErrorCode::kUnavailable, "etcd returned no token for etcd.user={:?}", config_.user);
  set_token(document.at("token"));
  return {};
}

}  // namespace rwal
