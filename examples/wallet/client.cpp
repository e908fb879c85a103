#include "client.h"

#include <deque>
#include <mutex>

#include "request_window.h"
#include "spinning_mutex.h"

namespace rwal::wallet {
namespace {

using Clock = std::chrono::steady_clock;

/// The delay of a retry, and the resolution of timeouts. A takeover ends the delay at once.
constexpr Timeout kRetryInterval = std::chrono::milliseconds(10);
/// Limits the bytes that are sent and unanswered, and so the cost of a retry.
constexpr size_t kWindowBytes = size_t{2} << 20U;

bool is_final_result(const Result<Receipt>& receipt) {
  if (receipt) return true;
  const ErrorCode code = receipt.error().code;
  return code == ErrorCode::kInvalidArgument || code == ErrorCode::kTooLarge || code == ErrorCode::kExpired;
}

/// Returns true if the active instance has not executed this attempt, and may execute the next one.
bool is_transient_refusal(const Error& error) {
  return error.code == ErrorCode::kOverloaded || error.code == ErrorCode::kLogFull ||
         error.code == ErrorCode::kPredecessorFailed;
}

}  // namespace

class WalletClient::Impl : public std::enable_shared_from_this<Impl> {
 public:
  Impl(Client log, Network& network, Timeout timeout)
      : log_(std::move(log)), network_(network), timeout_(timeout), window_(timeout) {}

  void submit_request(RequestHeader header, std::span<const Record> documents, ReceiptCallback callback) {
    std::unique_lock lock(mutex_);
    remove_finished_requests();
    header.request_id = get_end_id();
    Result<std::string> message = encode_request(header, documents);
    if (!message) {
      lock.unlock();
      return callback(make_error(message.error()));
    }
    requests_.push_back({std::move(*message), std::move(callback), Clock::now() + timeout_});
    send_requests();
  }

  /// Follows the active instance, reconnects and expires requests.
  void run_maintenance(const std::stop_token& stop_token) {
    for (std::optional<ActiveInstance> instance; !stop_token.stop_requested();
         expire_requests(Clock::now())) {
      const auto latest = log_.wait_for_instance_change(kEngineName, instance, kRetryInterval);
      if (!latest) std::this_thread::sleep_for(kRetryInterval);
      const std::scoped_lock lock(mutex_);
      if (!latest) {
        last_error_ = latest.error();
      } else if (*latest != instance) {
        // A paused instance does not close its connections.
        instance = *latest;
        latency_ = {};
        disconnect({ErrorCode::kUnavailable, "the wallet has no active instance"});
      }
      if (sent_bytes_ != 0 && Clock::now() - progress_time_ > timeout_ / 3 + 2 * latency_)
        disconnect({ErrorCode::kUnavailable, "the active instance does not answer"});
      if (instance && !connection_) connect(instance->address);
      next_send_id_ = std::min(next_send_id_, std::exchange(first_retry_id_, UINT64_MAX));
      send_requests();
    }
    std::unique_lock lock(mutex_);
    disconnect({ErrorCode::kClosed, "the client is closed"});
    lock.unlock();
    expire_requests(Clock::time_point::max());
  }

 private:
  struct PendingRequest {
    std::string message;
    ReceiptCallback callback;
    Clock::time_point deadline;
    std::optional<Clock::time_point> send_time{};  ///< Set while `connection_` owes a response.
    std::optional<ErrorCode> refusal_code{};       ///< Of the last attempt that was refused.
    bool may_be_executed = false;                  ///< By an attempt on an earlier connection.
    bool is_finished = false;
  };

  [[nodiscard]] uint64_t get_end_id() const { return first_id_ + requests_.size(); }

  PendingRequest* find_unfinished_request(uint64_t id) {
    if (id < first_id_ || id >= get_end_id() || requests_[id - first_id_].is_finished) return nullptr;
    return &requests_[id - first_id_];
  }

  ReceiptCallback finish_request(uint64_t id) {
    PendingRequest& request = requests_[id - first_id_];
    request.is_finished = true;
    end_attempt(request);
    return std::move(request.callback);
  }

  void end_attempt(PendingRequest& request) {
    if (!std::exchange(request.send_time, std::nullopt)) return;
    sent_bytes_ -= request.message.size();
    --sent_count_;
  }

  /// The submitting thread calls this, so that it reuses the memory of messages from its own cache.
  void remove_finished_requests() {
    for (; !requests_.empty() && requests_.front().is_finished; ++first_id_) requests_.pop_front();
  }

  void connect(const std::string& text) {
    const Result<Address> address = parse_address(text);
    if (!address) return disconnect(address.error());
    // The log has published the address, so its id is known.
    const Result<LogId> log_id = log_.get_log_id({});
    if (!log_id) return disconnect(log_id.error());
    // The handlers keep this object alive until the connection is closed.
    connection_ = network_.connect(*address, {std::bind_front(&Impl::handle_data, shared_from_this()),
                                              std::bind_front(&Impl::handle_close, shared_from_this())});
    const RequestHeader selection{
        .request_id = UINT64_MAX, .transaction = {.id = log_id->value}, .operation = Operation::kSelectLog};
    connection_->send_bytes(*encode_request(selection, {}));
    send_requests();
  }

  /// The next connection sends all requests again.
  void disconnect(const Error& reason) {
    if (connection_) std::exchange(connection_, nullptr)->close();
    last_error_ = reason;
    next_send_id_ = first_id_;
    for (auto request = requests_.begin(); sent_count_ != 0; ++request) {
      request->may_be_executed |= request->send_time.has_value();
      end_attempt(*request);
    }
  }

  [[nodiscard]] bool is_too_late(const PendingRequest& request, Clock::time_point now,
                                 bool is_window_full) const {
    // One request on an idle connection measures the latency again.
    const Timeout expected_latency = sent_count_ == 0 ? Timeout{} : latency_ * 3 / 2;
    const Timeout margin = request.refusal_code || is_window_full ? timeout_ / 10 : Timeout{};
    return !request.may_be_executed && request.deadline - now < expected_latency + margin;
  }

  void send_requests() {
    if (!connection_) return;
    const Clock::time_point now = Clock::now();
    if (sent_count_ == 0) progress_time_ = now;
    const size_t max_count = window_.compute_limit(now);
    for (; next_send_id_ < get_end_id(); ++next_send_id_) {
      PendingRequest* const request = find_unfinished_request(next_send_id_);
      if (request == nullptr || request->send_time) continue;
      const bool is_window_full = sent_bytes_ >= kWindowBytes || sent_count_ >= max_count;
      if (is_too_late(*request, now, is_window_full)) {
        const ErrorCode code =
            request->refusal_code == ErrorCode::kLogFull ? ErrorCode::kLogFull : ErrorCode::kOverloaded;
        refusals_.emplace_back(finish_request(next_send_id_), code);
        continue;
      }
      if (is_window_full) return;
      connection_->send_bytes(request->message);
      request->send_time = now;
      sent_bytes_ += request->message.size();
      ++sent_count_;
    }
  }

  void handle_failed_attempt(uint64_t id, const Error& error) {
    if (!is_transient_refusal(error)) return disconnect(error);
    // Closing the connection would discard the results of the requests before this one.
    last_error_ = error;
    if (PendingRequest* const request = find_unfinished_request(id)) {
      request->refusal_code = error.code;
      end_attempt(*request);
      first_retry_id_ = std::min(first_retry_id_, id);
    }
  }

  void handle_data(const std::shared_ptr<Connection>& connection, std::string_view& bytes) {
    std::vector<std::pair<ReceiptCallback, Result<Receipt>>> results;
    results.reserve(bytes.size() / sizeof(ResponseHeader));
    std::unique_lock lock(mutex_);
    const Clock::time_point now = Clock::now();
    while (std::optional<Response> response = take_response(bytes)) {
      if (!is_final_result(response->receipt)) {
        if (connection == connection_) handle_failed_attempt(response->request_id, response->receipt.error());
      } else if (const PendingRequest* request = find_unfinished_request(response->request_id)) {
        latency_ = now - request->send_time.value_or(now);
        window_.record_result(now);
        results.emplace_back(finish_request(response->request_id), std::move(response->receipt));
      }
    }
    progress_time_ = now;
    send_requests();
    lock.unlock();
    for (const auto& [callback, receipt] : results) callback(receipt);
  }

  void handle_close(const std::shared_ptr<Connection>& connection, const Error& reason) {
    const std::scoped_lock lock(mutex_);
    if (connection == connection_) disconnect(reason);
  }

  void report_refusals() {
    std::unique_lock lock(mutex_);
    const auto refusals = std::exchange(refusals_, {});
    lock.unlock();
    for (const auto& [callback, code] : refusals)
      callback(format_failure(code, "the wallet cannot execute the request within the timeout"));
  }

  void expire_requests(Clock::time_point now) {
    report_refusals();
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      remove_finished_requests();
      if (requests_.empty() || requests_.front().deadline > now) return;
      const ReceiptCallback callback = finish_request(first_id_);
      const Result<Receipt> failure = format_failure(
          ErrorCode::kOutcomeUnknown, "no result within the timeout; the last error was {}: {}",
          get_error_name(last_error_.code), last_error_.message);
      send_requests();
      lock.unlock();
      callback(failure);
    }
  }

  Client log_;
  Network& network_;
  const Timeout timeout_;

  SpinningMutex mutex_;                  ///< Guards the members below it.
  std::deque<PendingRequest> requests_;  ///< Their ids are consecutive, from `first_id_`.
  uint64_t first_id_ = 0;
  std::shared_ptr<Connection> connection_;
  uint64_t next_send_id_ = 0;             ///< On `connection_`.
  uint64_t first_retry_id_ = UINT64_MAX;  ///< The lowest id that was refused in this kRetryInterval.
  size_t sent_bytes_ = 0;                 ///< Of the requests with a `send_time`.
  size_t sent_count_ = 0;
  RequestWindow window_;
  Timeout latency_{};  ///< Of the last result of the active instance.
  std::vector<std::pair<ReceiptCallback, ErrorCode>> refusals_;
  Clock::time_point progress_time_;
  Error last_error_{ErrorCode::kUnavailable, "the wallet has no active instance"};
};

WalletClient::WalletClient(Client log, Network& network, Timeout timeout)
    : impl_(std::make_shared<Impl>(std::move(log), network, timeout)),
      thread_(std::bind_front(&Impl::run_maintenance, impl_)) {}

WalletClient::~WalletClient() = default;

void WalletClient::submit_transaction(const Transaction& transaction, std::span<const Record> documents,
                                      ReceiptCallback callback) {
  impl_->submit_request({.transaction = transaction}, documents, std::move(callback));
}

void WalletClient::read_balance(uint32_t player, ReceiptCallback callback) {
  impl_->submit_request({.transaction = {.player = player}, .operation = Operation::kReadBalance}, {},
                        std::move(callback));
}

}  // namespace rwal::wallet
