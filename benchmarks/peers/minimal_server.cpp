// Reference for what a machine allows: parallel flush and log shipping with group commit, and nothing else.
// It has no checksums, fencing, recovery, retention or per-commit processing, and is not a basis for the
// product.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

namespace {

constexpr size_t kRingBytes = 64 << 20;  // Must exceed CONNECTIONS * MAX_BATCH * 750.

struct Waiter {
  uint64_t end_offset;
  int fd;
};

std::vector<char> ring(kRingBytes);
std::mutex mutex;
std::condition_variable data_available;
uint64_t end_offset, local_durable_offset, standby_durable_offset;
std::deque<Waiter> waiters;

void check_condition(bool condition, const char* operation) {
  if (condition) return;
  std::perror(operation);
  _exit(1);
}

int create_socket() {
  const int fd = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);  // Inherited by accepted sockets.
  return fd;
}

// operation is bind or connect.
int open_socket(uint16_t port, int (*operation)(int, const sockaddr*, socklen_t)) {
  const int fd = create_socket();
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
  check_condition(operation(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0,
                  "bind or connect");
  return fd;
}

std::span<char> get_contiguous_bytes(uint64_t offset, size_t max_size) {
  return {&ring[offset % kRingBytes], std::min(max_size, kRingBytes - offset % kRingBytes)};
}

size_t receive_into_ring(int fd, size_t max_size) {
  const std::span<char> bytes = get_contiguous_bytes(end_offset, max_size);
  const ssize_t byte_count = recv(fd, bytes.data(), bytes.size(), 0);
  if (byte_count <= 0) return 0;
  {
    const std::lock_guard lock(mutex);
    end_offset += byte_count;
  }
  data_available.notify_all();
  return byte_count;
}

// Starts a thread that calls consume(offset, bytes) for all new bytes of the ring.
void start_consumer(auto consume) {
  std::thread([consume] {
    for (uint64_t offset = 0;;) {
      std::unique_lock lock(mutex);
      data_available.wait(lock, [&] { return end_offset > offset; });
      const std::span<char> bytes = get_contiguous_bytes(offset, end_offset - offset);
      lock.unlock();
      consume(offset, bytes);
      offset += bytes.size();
    }
  }).detach();
}

void flush_bytes(int fd, uint64_t offset, std::span<char> bytes) {
  check_condition(pwrite(fd, bytes.data(), bytes.size(), offset % kRingBytes) == std::ssize(bytes), "pwrite");
  check_condition(fdatasync(fd) == 0, "fdatasync");
}

void advance_durable_offset(uint64_t& durable_offset, uint64_t new_offset) {
  std::vector<int> confirmed_fds;
  {
    const std::lock_guard lock(mutex);
    durable_offset = new_offset;
    const uint64_t commit_offset = std::min(local_durable_offset, standby_durable_offset);
    for (; !waiters.empty() && waiters.front().end_offset <= commit_offset; waiters.pop_front())
      confirmed_fds.push_back(waiters.front().fd);
  }
  for (const int fd : confirmed_fds) send(fd, "+", 1, MSG_NOSIGNAL);
}

void run_standby(int listen_fd, int log_fd) {
  const int primary_fd = accept(listen_fd, nullptr, nullptr);
  start_consumer([=](uint64_t offset, std::span<char> bytes) {
    flush_bytes(log_fd, offset, bytes);
    offset += bytes.size();
    send(primary_fd, &offset, sizeof offset, MSG_NOSIGNAL);
  });
  while (true) check_condition(receive_into_ring(primary_fd, kRingBytes) > 0, "recv from the primary");
}

// Returns false when the client has closed the connection.
bool receive_batch(int fd) {
  uint32_t size;
  if (recv(fd, &size, sizeof size, MSG_WAITALL) != sizeof size) return false;
  {
    const std::lock_guard lock(mutex);
    check_condition(end_offset + size - std::min(local_durable_offset, standby_durable_offset) <= kRingBytes,
                    "unconfirmed bytes exceed kRingBytes");
    waiters.push_back({end_offset + size, fd});
  }
  while (size > 0) {
    const size_t byte_count = receive_into_ring(fd, size);
    check_condition(byte_count > 0, "recv from a client");
    size -= byte_count;
  }
  return true;
}

void run_primary(int listen_fd, int log_fd, int standby_fd) {
  start_consumer([=](uint64_t offset, std::span<char> bytes) {
    flush_bytes(log_fd, offset, bytes);
    advance_durable_offset(local_durable_offset, offset + bytes.size());
  });
  start_consumer([=](uint64_t, std::span<char> bytes) {
    check_condition(send(standby_fd, bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes), "send");
  });
  std::thread([=] {
    for (uint64_t offset; recv(standby_fd, &offset, sizeof offset, MSG_WAITALL) == sizeof offset;)
      advance_durable_offset(standby_durable_offset, offset);
  }).detach();
  std::vector<pollfd> poll_fds{{listen_fd, POLLIN, 0}};
  while (true) {
    if (poll(poll_fds.data(), poll_fds.size(), -1) <= 0) continue;
    for (pollfd& client : std::span(poll_fds).subspan(1))
      if (client.revents && !receive_batch(client.fd)) client.fd = -1;
    if (poll_fds[0].revents) poll_fds.push_back({accept(listen_fd, nullptr, nullptr), POLLIN, 0});
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3 && argc != 4) {
    std::fputs("usage: minimal_server LOG_FILE PORT [STANDBY_PORT]\n", stderr);
    return 2;
  }
  const int log_fd = open(argv[1], O_WRONLY | O_CREAT, 0600);
  flush_bytes(log_fd, 0, ring);
  const int listen_fd = open_socket(std::atoi(argv[2]), bind);
  check_condition(listen(listen_fd, SOMAXCONN) == 0, "listen");
  std::fputs("ready\n", stderr);
  if (argc == 3) run_standby(listen_fd, log_fd);
  run_primary(listen_fd, log_fd, open_socket(std::atoi(argv[3]), connect));
}
