#include "server.h"

#include <rwal/load.h>

#include "poller.h"
#include "protocol.h"
#include "request_queue.h"

namespace rwal::wallet {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Timeout kIdleInterval = std::chrono::milliseconds(5);
constexpr Timeout kWarningInterval = std::chrono::seconds(1);

ReceiptCallback make_responder(const std::shared_ptr<Connection>& connection, const Request& request) {
  return [connection, id = request.header.request_id](const Result<Receipt>& receipt) {
    connection->send_bytes(encode_response(id, receipt));
  };
}

void refuse_requests(const std::shared_ptr<Connection>& connection, std::string_view bytes,
                     const Error& error) {
  while (const auto request = take_request(bytes)) make_responder(connection, *request)(make_error(error));
}

/// Network threads decrypt requests and queue them. The main thread is the engine's loop, and executes them.
/// The host's threads queue each response on its connection when the log confirms it.
class Server {
 public:
  Server(LogId log_id, Database database, Timeout poll_duration)
      : log_id_(log_id), engine_(std::move(database)), poller_(poll_duration) {}

  Result<void> run_instance(const Client& client, const InstanceOptions& options) {
    RWAL_ASSIGN_OR_RETURN(EngineHost host, start_host(client, engine_, options));
    const std::string description =
        fmt::format("with consumer={} address={}", derive_consumer_name(options), options.engine.address);
    print_diagnostic("following {}\n", description);
    RWAL_RETURN_IF_ERROR(follow_log(host));
    if (host.is_active()) {
      print_diagnostic("active {}\n", description);
      RWAL_RETURN_IF_ERROR(serve_requests(client, host));
    }
    return host.stop();
  }

  /// Releases the connections of the queued requests.
  void close() { queue_.close(); }

  void handle_data(const std::shared_ptr<Connection>& connection, std::string_view& bytes) {
    std::string_view requests = bytes;
    if (const auto first = take_request(requests);
        first && first->header.operation == Operation::kSelectLog) {
      // Another log's selection stays at the start of `bytes` until the connection is closed.
      if (LogId{first->header.transaction.id} != log_id_) return connection->close();
      bytes = requests;
    }
    requests = bytes;
    while (take_request(bytes)) {
    }
    requests.remove_suffix(bytes.size());
    if (!requests.empty() && !queue_.push_batch({connection, std::string(requests)}))
      refuse_requests(connection, requests, {ErrorCode::kOverloaded, "the request queue is full or closed"});
  }

  void handle_close(const std::shared_ptr<Connection>& /*connection*/, const Error& reason) {
    if (reason.code != ErrorCode::kPermissionDenied || Clock::now() < next_warning_time_.load()) return;
    next_warning_time_ = Clock::now() + kWarningInterval;
    print_diagnostic("refused the {}\n", reason.message);
  }

 private:
  /// Returns when this instance is active, or after a signal.
  Result<void> follow_log(EngineHost& host) {
    while (!load::is_interrupted()) {
      RWAL_RETURN_IF_ERROR(host.follow_log(kIdleInterval));
      const Result<void> active = host.check_active();
      if (active) break;
      for (const auto& [connection, bytes] : queue_.take_batches({}))
        refuse_requests(connection, bytes, active.error());
    }
    return {};
  }

  /// Returns after a signal, or when this instance cannot continue.
  Result<void> serve_requests(Client client, EngineHost& host) {
    Result<void> status;
    Clock::time_point send_time;
    const auto execute_batches = [&](Timeout timeout) {
      if (!status || load::is_interrupted()) return false;
      const std::vector<RequestQueue::Batch> batches = queue_.take_batches(timeout);
      for (auto batch = batches.begin(); batch != batches.end() && status; ++batch) {
        for (std::string_view bytes = batch->bytes; const auto request = take_request(bytes);)
          execute_request(host, *request, make_responder(batch->connection, *request));
        status = host.keep_active();
      }
      if (const Clock::time_point now = Clock::now(); now >= send_time) {
        send_time = now + kSendInterval;
        client.send_commits();
      }
      return !batches.empty();
    };
    while (status && !load::is_interrupted()) {
      status = host.keep_active();
      if (execute_batches(kIdleInterval)) poller_.poll_until_idle([&] { return execute_batches({}); });
      client.send_commits();
    }
    return status;
  }

  void execute_request(EngineHost& host, const Request& request, ReceiptCallback callback) {
    const Transaction& transaction = request.header.transaction;
    const auto documents = std::span(request.documents).first(request.document_count);
    switch (request.header.operation) {
      case Operation::kTransaction:
        return engine_.submit_transaction(host, transaction, documents, std::move(callback));
      case Operation::kReadBalance:
        return engine_.read_balance(host, transaction.player, std::move(callback));
      case Operation::kSelectLog:
        break;
    }
    callback(format_failure(ErrorCode::kInvalidArgument, "operation={} must be 1 or 2",
                            static_cast<uint32_t>(request.header.operation)));
  }

  const LogId log_id_;
  WalletEngine engine_;
  Poller poller_;
  RequestQueue queue_;
  std::atomic<Clock::time_point> next_warning_time_;
};

}  // namespace

Result<void> run_server(const Client& client, InstanceOptions instance, const NetworkOptions& network_options,
                        const std::string& listen_address) {
  std::string& address = instance.engine.address;
  RWAL_ASSIGN_OR_RETURN(const Address local, parse_address(listen_address));
  if (!address.empty()) {
    RWAL_RETURN_IF_ERROR(parse_address(address));
  } else if (local.host == "0.0.0.0" || local.host == "::") {
    return format_failure(ErrorCode::kInvalidArgument, "--listen {:?} needs --advertise", listen_address);
  }
  RWAL_ASSIGN_OR_RETURN(Database database, Database::open_for_writing(instance.database_path));
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, Client(client).get_log_id(instance.engine.timeout));
  Server server(log_id, std::move(database), network_options.poll_duration);
  RWAL_ASSIGN_OR_RETURN(Network network, Network::start(network_options));
  RWAL_ASSIGN_OR_RETURN(const uint16_t port,
                        network.listen(local, {std::bind_front(&Server::handle_data, &server),
                                               std::bind_front(&Server::handle_close, &server)}));
  if (address.empty()) address = format_address({local.host, port});
  load::install_interruption_handler();
  const Result<void> status = server.run_instance(client, instance);
  server.close();
  return explain_failure(status, instance);
}

}  // namespace rwal::wallet
