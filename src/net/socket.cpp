#include "net/socket.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <array>
#include <cstring>

#include "net/inherited_sockets.h"

namespace rwal {
namespace {

/// Accepted sockets inherit the options of their listening socket.
void configure_socket(int descriptor) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Where BBR is the default, its pacing delays each burst of batches. Reno is always built in and permitted.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
  // The connection of a machine that has vanished ends after 25 s.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
  // Keepalive probes stop while data is unacknowledged.
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 25'000);
}

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }

  /// Returns the host and the port.
  std::pair<std::string, std::string> format() {
    std::array<char, NI_MAXHOST> host{};
    std::array<char, NI_MAXSERV> port{};
    getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
                NI_NUMERICHOST | NI_NUMERICSERV);
    return {host.data(), port.data()};
  }
};

tl::unexpected<Error> make_socket_error(std::string_view prefix, int error_number = errno) {
  return make_error(error_number == EADDRINUSE ? ErrorCode::kAlreadyExists : ErrorCode::kUnavailable, "{}{}",
                    prefix, std::generic_category().message(error_number));
}

Result<FileDescriptor> create_socket(const std::string& host, const std::string& port,
                                     SocketAddress& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entry = nullptr;
  if (const int status = getaddrinfo(host.c_str(), port.c_str(), &hints, &entry); status != 0)
    return make_error(ErrorCode::kUnavailable, "cannot resolve: {}", gai_strerror(status));
  address.size = entry->ai_addrlen;
  std::memcpy(&address.storage, entry->ai_addr, address.size);
  freeaddrinfo(entry);
  const int descriptor = socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return make_socket_error("cannot create a socket: ");
  configure_socket(descriptor);
  return FileDescriptor(descriptor);
}

Result<ListeningSocket> listen_on(const std::string& host, const std::string& port) {
  constexpr int kListenBacklog = 65535;  // The kernel reduces it to net.core.somaxconn.
  SocketAddress address;
  RWAL_ASSIGN_OR_RETURN(const FileDescriptor descriptor, create_socket(host, port, address));
  const int enabled = 1;
  setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  if (bind(descriptor.get(), address.get(), address.size) != 0 ||
      listen(descriptor.get(), kListenBacklog) != 0)
    return make_socket_error("");
  getsockname(descriptor.get(), address.get(), &address.size);
  return ListeningSocket{descriptor, static_cast<uint16_t>(std::stoi(address.format().second)),
                         address.storage.ss_family == AF_INET6};
}

}  // namespace

Result<ListeningSocket> open_listener(const std::string& address, const Resolver::Lookup& lookup) {
  const auto [host, port] = split_address(address);
  const Result<HostAddresses> addresses = lookup(host);
  Error error = addresses ? Error{} : addresses.error();
  for (const std::string& numeric_host : addresses.value_or(HostAddresses{})) {
    auto listener =
        listen_on(numeric_host == "127.0.1.1" && host != numeric_host ? "0.0.0.0" : numeric_host, port);
    if (listener) return listener;
    error = listener.error();
    // With a port that is in use, the next address would give two processes one name.
    if (error.code == ErrorCode::kAlreadyExists) break;
  }
  return make_error(ErrorCode::kIoError, "cannot listen on address={}: {}", address, error.message);
}

Result<AcceptedSocket> accept_socket(const FileDescriptor& listener) {
  SocketAddress address;
  const int descriptor = accept4(listener.get(), address.get(), &address.size, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor < 0 && (errno == EAGAIN || errno == ECONNABORTED)) return AcceptedSocket{};
  if (descriptor < 0) return make_socket_error("cannot accept a connection: ");
  const auto [host, port] = address.format();
  return AcceptedSocket{FileDescriptor(descriptor), host + ":" + port};
}

Result<FileDescriptor> start_connect(const std::string& host, const std::string& port) {
  SocketAddress address;
  RWAL_ASSIGN_OR_RETURN(FileDescriptor descriptor, create_socket(host, port, address));
  close_in_forked_children(descriptor);
  if (connect(descriptor.get(), address.get(), address.size) != 0 && errno != EINPROGRESS)
    return make_socket_error("cannot connect: ");
  return descriptor;
}

Result<void> finish_connect(const FileDescriptor& socket) {
  int error_number = 0;
  socklen_t size = sizeof error_number;
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) return make_socket_error("cannot connect: ", error_number);
  return {};
}

uint64_t raise_file_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

FileDescriptor renumber_socket(const FileDescriptor& socket, uint64_t min_number) {
  const int number = fcntl(socket.get(), F_DUPFD_CLOEXEC, static_cast<int>(min_number));
  return number >= 0 ? FileDescriptor(number) : socket;
}

void reserve_descriptor_table(uint64_t descriptor_count) {
  ::close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(descriptor_count - 1)));
}

}  // namespace rwal
