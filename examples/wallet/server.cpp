#include "server.h"

#include <rwal/load.h>

#include <thread>

#include "protocol.h"

namespace rwal::wallet {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Timeout kIdleInterval = std::chrono::milliseconds(5);
constexpr Timeout kWarningInterval = std::chrono::seconds(1);

/// The engine's loop is whichever thread holds `engine_mutex_`: a network thread that has requests, or else
/// the main thread. A request therefore changes threads only on its way back.
class Server {
 public:
  explicit Server(Database database) : engine_(std::move(database)) {}

  Result<void> run_instance(const Client& client, const InstanceOptions& options) {
    RWAL_ASSIGN_OR_RETURN(EngineHost host, start_host(client, engine_, options));
    const std::string description =
        fmt::format("with consumer={} address={}", derive_consumer_name(options), options.engine.address);
    fmt::print(stderr, "following {}\n", description);
    set_host(&host);
    const Result<void> status = run_loop(host, description);
    set_host(nullptr);
    const Result<void> stopped = host.stop();
    return status ? stopped : status;
  }

  void handle_data(const std::shared_ptr<Connection>& connection, std::string_view& bytes) {
    const std::scoped_lock lock(engine_mutex_);
    const Result<void> status = prepare_engine();
    while (const std::optional<Request> request = take_request(bytes)) {
      ReceiptCallback send_response = [connection,
                                       id = request->header.request_id](const Result<Receipt>& receipt) {
        connection->send_bytes(encode_response(id, receipt));
      };
      status ? execute_request(*request, std::move(send_response))
             : send_response(make_error(status.error()));
    }
  }

  void handle_close(const std::shared_ptr<Connection>& /*connection*/, const Error& reason) {
    if (reason.code != ErrorCode::kPermissionDenied || Clock::now() < next_warning_time_.load()) return;
    next_warning_time_ = Clock::now() + kWarningInterval;
    fmt::print(stderr, "refused the {}\n", reason.message);
  }

 private:
  void set_host(EngineHost* host) {
    const std::scoped_lock lock(engine_mutex_);
    host_ = host;
  }

  Result<void> run_loop(EngineHost& host, const std::string& description) {
    for (bool is_active = false; !is_active;) {
      if (load::is_interrupted()) return {};
      RWAL_ASSIGN_OR_RETURN(is_active, host.follow_log(kIdleInterval));
    }
    for (; !load::is_interrupted(); std::this_thread::sleep_for(kIdleInterval)) {
      const std::scoped_lock lock(engine_mutex_);
      if (!std::exchange(is_serving_, true)) fmt::print(stderr, "active {}\n", description);
      RWAL_RETURN_IF_ERROR(host.keep_active());
    }
    return {};
  }

  Result<void> prepare_engine() {
    if (host_ != nullptr) RWAL_RETURN_IF_ERROR(host_->check_active());
    if (host_ == nullptr || !is_serving_)
      return format_failure(ErrorCode::kUnavailable, "this instance is starting or stopping");
    return host_->keep_active();
  }

  void execute_request(const Request& request, ReceiptCallback callback) {
    const Transaction& transaction = request.header.transaction;
    switch (request.header.operation) {
      case Operation::kTransaction:
        return engine_.submit_transaction(*host_, transaction,
                                          std::span(request.documents).first(request.document_count),
                                          std::move(callback));
      case Operation::kReadBalance:
        return engine_.read_balance(*host_, transaction.player, std::move(callback));
    }
    callback(format_failure(ErrorCode::kInvalidArgument, "operation={} must be 1 or 2",
                            static_cast<uint32_t>(request.header.operation)));
  }

  std::atomic<Clock::time_point> next_warning_time_;
  std::mutex engine_mutex_;
  WalletEngine engine_;
  EngineHost* host_ = nullptr;
  bool is_serving_ = false;  ///< Before that, the main thread uses the engine without the mutex.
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
  Server server(std::move(database));
  RWAL_ASSIGN_OR_RETURN(Network network, Network::start(network_options));
  RWAL_ASSIGN_OR_RETURN(const uint16_t port,
                        network.listen(local, {std::bind_front(&Server::handle_data, &server),
                                               std::bind_front(&Server::handle_close, &server)}));
  if (address.empty()) address = format_address({local.host, port});
  load::install_interruption_handler();
  return explain_failure(server.run_instance(client, instance), instance);
}

}  // namespace rwal::wallet
