#include "server/metrics_server.h"

#include <fcntl.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <map>

#include "net/socket.h"
#include "platform/thread.h"

namespace rwal {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
namespace asio = boost::asio;
using SystemError = boost::system::error_code;
using Tcp = asio::ip::tcp;
using Socket = Tcp::socket;
using HttpRequest = http::request<http::empty_body>;
using HttpResponse = http::response<http::string_body>;

constexpr size_t kMaxConnectionCount = 256;
/// The parser limits a request's header, but not the header of a chunk.
constexpr size_t kMaxRequestBufferBytes = 16 * kKiB;
constexpr auto kConnectionTimeout = std::chrono::seconds(5);

HttpResponse make_response(http::status status, std::string body) {
  HttpResponse response;
  response.result(status);
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.keep_alive(false);
  response.body() = std::move(body);
  response.prepare_payload();
  return response;
}

/// Each connection carries one request.
class BeastMetricsServer final : public MetricsServer {
 public:
  BeastMetricsServer(TlsSource get_tls_context, const NodeMetrics& metrics, StatusSource get_status,
                     SummarySource get_summary)
      : get_tls_context_(std::move(get_tls_context)),
        metrics_(metrics),
        get_status_(std::move(get_status)),
        get_summary_(std::move(get_summary)) {}

  ~BeastMetricsServer() override {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  Result<uint16_t> listen(const std::string& address) {
    RWAL_ASSIGN_OR_RETURN(const ListeningSocket listener, open_listener(address));
    acceptor_.assign(listener.is_ipv6 ? Tcp::v6() : Tcp::v4(),
                     fcntl(listener.descriptor.get(), F_DUPFD_CLOEXEC, 0));
    return listener.port;
  }

  void start_accepting() override {
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = start_thread("rwal-metrics", [this] { context_.run(); });
  }

 private:
  asio::awaitable<void> accept_connections() {
    while (true) {
      SystemError error;
      Socket socket = co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        asio::steady_timer timer(context_, kAcceptRetryDelay);
        co_await timer.async_wait(asio::use_awaitable);
      } else {
        // Idle connections must not exclude a liveness probe, so a new connection replaces the oldest.
        if (streams_.size() >= kMaxConnectionCount) streams_.extract(streams_.begin()).mapped()->close();
        const uint64_t index = next_stream_index_++;
        const auto stream = streams_[index] = std::make_shared<beast::tcp_stream>(std::move(socket));
        // A timeout, a failed handshake or a malformed request is an exception that only closes the socket.
        asio::co_spawn(context_, serve_connection(*stream), [this, index, stream](const std::exception_ptr&) {
          stream->close();
          streams_.erase(index);
        });
      }
    }
  }

  asio::awaitable<void> serve_connection(beast::tcp_stream& stream) {
    stream.expires_after(kConnectionTimeout);
    const std::optional<TlsContext> tls = get_tls_context_();
    if (!tls) {
      const std::optional<ClientOrigin> anonymous_sender(std::in_place);
      co_return co_await serve_request(stream, anonymous_sender);
    }
    asio::ssl::stream<beast::tcp_stream&> tls_stream(stream, SSL_new(tls->handle.get()));
    co_await tls_stream.async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
    const auto identity =
        read_identity(SSL_get0_peer_certificate(tls_stream.native_handle()), ErrorCode::kPermissionDenied);
    const bool is_authorized =
        identity && identity->log_name == tls->identity.log_name && !is_removed_node(*identity);
    std::optional<ClientOrigin> sender;
    if (is_authorized) sender.emplace().identity = *identity;
    co_await serve_request(tls_stream, sender);
    co_await tls_stream.async_shutdown(asio::use_awaitable);
  }

  [[nodiscard]] bool is_removed_node(const Identity& identity) const {
    return identity.role == AccessRole::kNode &&
           std::ranges::count(get_status_().removed_nodes, identity.name) > 0;
  }

  /// `sender` is absent for an unauthorized client.
  template <typename Stream>
  asio::awaitable<void> serve_request(Stream& stream, std::optional<ClientOrigin> sender) {
    beast::flat_buffer buffer(kMaxRequestBufferBytes);
    HttpRequest request;
    co_await http::async_read(stream, buffer, request, asio::use_awaitable);
    const HttpResponse response =
        sender ? handle_request(request, *sender)
               : make_response(http::status::forbidden, "the certificate has no role in this log\n");
    co_await http::async_write(stream, response, asio::use_awaitable);
  }

  [[nodiscard]] HttpResponse handle_request(const HttpRequest& request, const ClientOrigin& sender) const {
    if (request.method() != http::verb::get)
      return make_response(http::status::method_not_allowed, "expected GET\n");
    const auto path = request.target().substr(0, request.target().find('?'));
    if (path != "/metrics" && path != "/livez" && path != "/readyz") {
      return make_response(http::status::not_found, "expected /metrics, /livez or /readyz\n");
    }
    const NodeStatus status = get_status_();
    if (path == "/metrics") return make_response(http::status::ok, format_metrics(status, sender));
    return make_response(
        path == "/livez" || status.is_ready ? http::status::ok : http::status::service_unavailable,
        fmt::format("role={} synchronized={}\n", get_role_name(status.role), status.is_synchronized));
  }

  [[nodiscard]] std::string format_metrics(const NodeStatus& status, const ClientOrigin& sender) const {
    NodeSummary summary = get_summary_();
    std::erase_if(summary.replicas, [&](const ReplicaSummary& replica) {
      return sender.identity && !sender.identity->covers_log(replica.log_name, replica.is_initial_log);
    });
    return std::ranges::any_of(summary.replicas, &ReplicaSummary::is_initial_log)
               ? metrics_.format_metrics(status, summary)
               : format_replica_metrics(summary);
  }

  TlsSource get_tls_context_;
  const NodeMetrics& metrics_;
  StatusSource get_status_;
  SummarySource get_summary_;
  asio::io_context context_;
  std::map<uint64_t, std::shared_ptr<beast::tcp_stream>> streams_;  ///< In the order of their acceptance.
  uint64_t next_stream_index_ = 0;
  Tcp::acceptor acceptor_{context_};
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::create(const std::string& address,
                                                             TlsSource get_tls_context,
                                                             const NodeMetrics& metrics,
                                                             StatusSource get_status,
                                                             SummarySource get_summary) {
  auto server = std::make_unique<BeastMetricsServer>(std::move(get_tls_context), metrics,
                                                     std::move(get_status), std::move(get_summary));
  RWAL_RETURN_IF_ERROR(server->listen(address));
  return server;
}

}  // namespace rwal
