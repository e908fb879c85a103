// An S3 server for tests and benchmarks, with one bucket. It checks no signature. See
// tests/harness/s3_store.py.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <iostream>
#include <span>

#include "session.h"

namespace rwal::s3_server {
namespace {

namespace ssl = boost::asio::ssl;
using boost::asio::ip::tcp;

void serve_requests(auto& stream, StoreModel& model, ObjectTable& objects) {
  boost::beast::flat_buffer input;
  input.reserve(kStepBytes);
  std::vector<char> scratch(kStepBytes);
  while (Session(stream, input, scratch, model, objects).serve_request()) {
  }
}

/// `tls` is null for plain HTTP.
void serve_connection(tcp::socket socket, ssl::context* tls, StoreModel& model, ObjectTable& objects) {
  try {
    socket.set_option(tcp::no_delay(true));
    if (tls == nullptr) return serve_requests(socket, model, objects);
    ssl::stream<tcp::socket&> stream(socket, *tls);
    stream.handshake(ssl::stream_base::server);
    serve_requests(stream, model, objects);
  } catch (const boost::system::system_error&) {
    return;  // The client has disconnected.
  }
}

[[noreturn]] void run_server(const std::vector<std::string>& arguments) {
  ObjectTable objects(arguments.at(3));
  StoreModel model;
  model.update_settings(nlohmann::json::parse(arguments.at(4)));
  ssl::context tls(ssl::context::tls_server);
  const bool uses_tls = arguments.size() > 5;
  if (uses_tls) {
    tls.use_certificate_chain_file(arguments[5]);
    tls.use_private_key_file(arguments[5], ssl::context::pem);
  }
  boost::asio::io_context context;
  tcp::acceptor acceptor(context,
                         tcp::endpoint(boost::asio::ip::make_address(arguments[1]), std::stoi(arguments[2])));
  fmt::print("{}\n", acceptor.local_endpoint().port());
  std::ignore = std::fflush(stdout);
  for (;;)
    std::thread(serve_connection, acceptor.accept(), uses_tls ? &tls : nullptr, std::ref(model),
                std::ref(objects))
        .detach();
}

}  // namespace
}  // namespace rwal::s3_server

int main(int argument_count, char** arguments) try {
  const std::span values(arguments, argument_count);
  rwal::s3_server::run_server({values.begin(), values.end()});
} catch (const std::exception& error) {
  std::cerr << error.what() << "\nUsage: rwal-s3-store ADDRESS PORT DIRECTORY SETTINGS_JSON [PEM_FILE]\n";
  return 1;
}
