#include "cli/standard_streams.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <initializer_list>

namespace rwal {
namespace {

/// Returns the number of written bytes, which is below `size` only after an error.
ssize_t write_blocking(int descriptor, const char* bytes, size_t size) {
  size_t written_count = 0;
  while (written_count < size) {
    if (const ssize_t count = write(descriptor, bytes + written_count, size - written_count); count >= 0) {
      written_count += count;
    } else if (errno == EAGAIN) {
      pollfd request{.fd = descriptor, .events = POLLOUT};
      poll(&request, 1, /*timeout=*/-1);
    } else if (errno != EINTR) {
      break;
    }
  }
  return static_cast<ssize_t>(written_count);
}

ssize_t write_standard_output(void* /*cookie*/, const char* bytes, size_t size) {
  return write_blocking(STDOUT_FILENO, bytes, size);
}

ssize_t write_standard_error(void* /*cookie*/, const char* bytes, size_t size) {
  write_blocking(STDERR_FILENO, bytes, size);
  return static_cast<ssize_t>(size);
}

}  // namespace

void install_standard_streams() {
  // A file or socket must not get the descriptor of a closed stream. In these modes, its use still fails.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
  stdout = fopencookie(nullptr, "w", {.write = write_standard_output});
  stderr = fopencookie(nullptr, "w", {.write = write_standard_error});
  if (isatty(STDOUT_FILENO) != 0) setlinebuf(stdout);
  static_cast<void>(std::setvbuf(stderr, nullptr, _IONBF, 0));
}

}  // namespace rwal
