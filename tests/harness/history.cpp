#include "harness/history.h"

#include <isa-l/crc.h>

#include <chrono>
#include <fstream>

#include "base/error.h"

namespace rwal::promises {

int64_t get_time_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

uint64_t compute_digest(std::span<const Record> records) {
  uint64_t digest = records.size();
  for (const Record record : records) {
    digest = digest * 0x9e3779b97f4a7c15 +
             crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(record.data()), record.size());
  }
  return digest;
}

void HistoryWriter::add_event(const Event& event) {
  const std::lock_guard lock(mutex_);
  events_.push_back(event);
}

Result<void> HistoryWriter::flush_events() {
  std::vector<Event> events;
  {
    const std::lock_guard lock(mutex_);
    events.swap(events_);
  }
  // One write to a new stream is one system call, which appends atomically.
  std::ofstream file(path_, std::ios::binary | std::ios::app);
  file.write(reinterpret_cast<const char*>(events.data()),
             static_cast<std::streamsize>(events.size() * sizeof(Event)));
  if (!file.flush()) return make_error(ErrorCode::kIoError, "cannot append to history={}", path_);
  return {};
}

}  // namespace rwal::promises
