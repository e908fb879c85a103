#include "net/inherited_sockets.h"

#include <pthread.h>
#include <sys/stat.h>

#include <map>
#include <mutex>

namespace rwal {
namespace {

using FileIdentity = std::pair<dev_t, ino_t>;

/// Returns zeros if `descriptor` is closed.
FileIdentity get_file_identity(int descriptor) {
  struct stat status {};
  fstat(descriptor, &status);
  return {status.st_dev, status.st_ino};
}

std::mutex socket_table_mutex;

/// By descriptor. An entry outlives its socket, so the number may since belong to another file. The table is
/// never destroyed, because network threads can run during `exit`.
std::map<int, FileIdentity>& get_socket_table() {
  static auto* const kTable = new std::map<int, FileIdentity>();
  return *kTable;
}

void close_inherited_sockets() {
  for (const auto& [descriptor, identity] : get_socket_table()) {
    if (get_file_identity(descriptor) == identity) close(descriptor);
  }
  socket_table_mutex.unlock();
}

int register_socket_fork_handlers() noexcept {
  return pthread_atfork([] { socket_table_mutex.lock(); }, [] { socket_table_mutex.unlock(); },
                        close_inherited_sockets);
}

[[maybe_unused]] const int kSocketForkHandlerResult = register_socket_fork_handlers();

}  // namespace

void close_in_forked_children(const FileDescriptor& socket) {
  const std::scoped_lock lock(socket_table_mutex);
  get_socket_table()[socket.get()] = get_file_identity(socket.get());
}

}  // namespace rwal
