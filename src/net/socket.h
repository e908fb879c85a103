#pragma once

#include "net/resolver.h"
#include "platform/file_descriptor.h"

namespace rwal {

/// After an error such as EMFILE a listening socket stays readable, so an immediate retry would spin.
inline constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(50);

struct ListeningSocket {
  FileDescriptor descriptor;
  uint16_t port = 0;
  bool is_ipv6 = false;
};

/// Listens on the first address of HOST:PORT that this machine has. Blocks on the name lookup. Debian maps a
/// machine's own name to 127.0.1.1, which no other machine reaches, so such a name stands for all interfaces.
Result<ListeningSocket> open_listener(const std::string& address,
                                      const Resolver::Lookup& lookup = look_up_host);

struct AcceptedSocket {
  FileDescriptor descriptor;  ///< Not open if no connection waits.
  std::string remote_address;
};

Result<AcceptedSocket> accept_socket(const FileDescriptor& listener);

/// Starts to connect a nonblocking socket to the numeric `host`. It becomes writable when that has ended.
Result<FileDescriptor> start_connect(const std::string& host, const std::string& port);
Result<void> finish_connect(const FileDescriptor& socket);

/// Raises the process's soft RLIMIT_NOFILE to the hard limit, and returns it.
uint64_t raise_file_descriptor_limit();
/// Grows the kernel's descriptor table to `descriptor_count`, which must not exceed RLIMIT_NOFILE. In a
/// multithreaded process each later doubling would block `accept` for an RCU grace period.
void reserve_descriptor_table(uint64_t descriptor_count);
/// Returns a duplicate of `socket` whose number is at least `min_number`, or `socket` if none is available.
/// Linux closes the descriptors of a terminated process from the highest number down, at 10 to 20 us for
/// each connection. A peer must not wait for those of thousands of clients to learn of a crash.
FileDescriptor renumber_socket(const FileDescriptor& socket, uint64_t min_number);

}  // namespace rwal
