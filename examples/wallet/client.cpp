#include "client.h"

#include <mutex>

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

}  // namespace

class WalletClient::Impl : public std::enable_shared_from_this<Impl> {
 public:
  Impl(Client log, Network& network, Timeout timeout)
      : log_(std::move(log)), network_(network), timeout_(timeout) {}

  void submit_request(RequestHeader header, std::span<const Record> documents, ReceiptCallback callback) {
    std::unique_lock lock(mutex_);
    header.request_id = ++last_request_id_;
    Result<std::string> message = encode_request(header, documents);
    if (!message) {
      lock.unlock();
      return callback(make_error(message.error()));
    }
    requests_.emplace_hint(requests_.end(), header.request_id,
                           PendingRequest{std::move(*message), std::move(callback), Clock::now() + timeout_});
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
        disconnect({ErrorCode::kUnavailable, "the wallet has no active instance"});
      }
      if (sent_bytes_ != 0 && Clock::now() - progress_time_ > timeout_ / 3)
        disconnect({ErrorCode::kUnavailable, "the active instance does not answer"});
      if (instance && !connection_) connect(instance->address);
    }
    expire_requests(Clock::time_point::max());
    const std::scoped_lock lock(mutex_);
    disconnect({ErrorCode::kClosed, "the client is closed"});
  }

 private:
  struct PendingRequest {
    std::string message;
    ReceiptCallback callback;
    Clock::time_point deadline;
  };
  using RequestMap = std::map<uint64_t, PendingRequest>;

  void connect(const std::string& text) {
    const Result<Address> address = parse_address(text);
    if (!address) return disconnect(address.error());
    // The handlers keep this object alive until the connection is closed.
    connection_ = network_.connect(*address, {std::bind_front(&Impl::handle_data, shared_from_this()),
                                              std::bind_front(&Impl::handle_close, shared_from_this())});
    send_requests();
  }

  /// Every retry takes this path: the next connection sends all requests again.
  void disconnect(const Error& reason) {
    if (connection_) std::exchange(connection_, nullptr)->close();
    last_error_ = reason;
    last_sent_id_ = 0;
    sent_bytes_ = 0;
  }

  void send_requests() {
    if (!connection_) return;
    if (sent_bytes_ == 0) progress_time_ = Clock::now();
    for (auto request = requests_.upper_bound(last_sent_id_);
         request != requests_.end() && sent_bytes_ < kWindowBytes; ++request) {
      connection_->send_bytes(request->second.message);
      last_sent_id_ = request->first;
      sent_bytes_ += request->second.message.size();
    }
  }

  ReceiptCallback remove_request(RequestMap::iterator request) {
    if (request->first <= last_sent_id_) sent_bytes_ -= request->second.message.size();
    return std::move(requests_.extract(request).mapped().callback);
  }

  void handle_data(const std::shared_ptr<Connection>& connection, std::string_view& bytes) {
    std::vector<std::pair<ReceiptCallback, Result<Receipt>>> results;
    std::unique_lock lock(mutex_);
    while (std::optional<Response> response = take_response(bytes)) {
      if (!is_final_result(response->receipt)) {
        if (connection == connection_) disconnect(response->receipt.error());
      } else if (const auto request = requests_.find(response->request_id); request != requests_.end()) {
        results.emplace_back(remove_request(request), std::move(response->receipt));
      }
    }
    progress_time_ = Clock::now();
    send_requests();
    lock.unlock();
    for (const auto& [callback, receipt] : results) callback(receipt);
  }

  void handle_close(const std::shared_ptr<Connection>& connection, const Error& reason) {
    const std::scoped_lock lock(mutex_);
    if (connection == connection_) disconnect(reason);
  }

  void expire_requests(Clock::time_point now) {
    for (std::unique_lock lock(mutex_); !requests_.empty() && requests_.begin()->second.deadline <= now;
         lock.lock()) {
      const ReceiptCallback callback = remove_request(requests_.begin());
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

  std::mutex mutex_;  ///< Guards the members below it.
  RequestMap requests_;
  uint64_t last_request_id_ = 0;
  std::shared_ptr<Connection> connection_;
  uint64_t last_sent_id_ = 0;  ///< On `connection_`.
  size_t sent_bytes_ = 0;      ///< Of the elements of `requests_` through `last_sent_id_`.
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
