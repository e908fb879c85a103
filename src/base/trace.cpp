#include "base/trace.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <span>

#include "base/error.h"

namespace rwal {
namespace {

struct TraceEvent {
  uint64_t point;
  int64_t time_ns;
  uint64_t key;
  uint64_t value;
};

constexpr size_t kTraceFileBytes = 128 * kMiB;

std::span<TraceEvent> map_trace_file() {
  const char* directory = secure_getenv("RWAL_TRACE_DIRECTORY");
  if (directory == nullptr) return {};
  const std::string path = fmt::format("{}/{}", directory, getpid());
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  void* address = MAP_FAILED;
  if (descriptor >= 0 && fallocate(descriptor, 0, 0, kTraceFileBytes) == 0)
    address =
        mmap(nullptr, kTraceFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, descriptor, 0);
  const int error_number = errno;
  close(descriptor);
  if (address != MAP_FAILED) return {static_cast<TraceEvent*>(address), kTraceFileBytes / sizeof(TraceEvent)};
  fmt::print(stderr, "rwal: cannot trace to path={}: {}\n", path,
             std::generic_category().message(error_number));
  return {};
}

std::span<TraceEvent> get_trace_events() {
  static const std::span<TraceEvent> kEvents = map_trace_file();
  return kEvents;
}

}  // namespace

bool is_tracing() { return !get_trace_events().empty(); }

void record_trace_event(TracePoint point, TimePoint time, uint64_t key, uint64_t value) {
  static std::atomic<size_t> event_count = 0;
  if (const size_t index = event_count++; index < get_trace_events().size())
    get_trace_events()[index] = {static_cast<uint64_t>(point), time.time_since_epoch().count(), key, value};
}

}  // namespace rwal
