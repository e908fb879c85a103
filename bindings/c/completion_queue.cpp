#include <sys/eventfd.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "base/error.h"
#include "conversion.h"

struct rwal_completion_queue {
 public:
  explicit rwal_completion_queue(int event_fd) : event_fd_(event_fd) {}

  ~rwal_completion_queue() {
    std::unique_lock lock(mutex_);
    all_completed_.wait(lock, [this] { return pending_count_ == 0; });
    close(event_fd_);
  }

  [[nodiscard]] int get_fd() const { return event_fd_; }

  /// The result must be called exactly once.
  rwal::OutcomeCallback make_callback(uint64_t tag) {
    const std::scoped_lock lock(mutex_);
    ++pending_count_;
    return [this, tag](const rwal::Outcome& outcome) { add_completion(tag, outcome); };
  }

  std::span<const rwal_completion> take_completions() {
    taken_.completions.clear();
    taken_.strings.clear();
    const std::scoped_lock lock(mutex_);
    std::swap(taken_, ready_);
    if (eventfd_t event_count = 0; !taken_.completions.empty()) eventfd_read(event_fd_, &event_count);
    return taken_.completions;
  }

 private:
  struct CompletionList {
    std::vector<rwal_completion> completions;
    rwal::OutcomeStrings strings;
  };

  void add_completion(uint64_t tag, const rwal::Outcome& outcome) {
    const std::scoped_lock lock(mutex_);
    if (ready_.completions.empty()) eventfd_write(event_fd_, 1);
    ready_.completions.push_back({tag, convert_outcome(outcome, ready_.strings)});
    if (--pending_count_ == 0) all_completed_.notify_one();
  }

  int event_fd_;
  std::mutex mutex_;
  std::condition_variable all_completed_;
  size_t pending_count_ = 0;
  CompletionList ready_;
  CompletionList taken_;
};

rwal_status rwal_open_completion_queue(rwal_completion_queue** queue) {
  const int event_fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (event_fd < 0) {
    return report_error(
        format_error(rwal::ErrorCode::kIoError, "eventfd failed: {}", std::system_category().message(errno)));
  }
  *queue = new rwal_completion_queue(event_fd);
  return RWAL_OK;
}

void rwal_close_completion_queue(rwal_completion_queue* queue) { delete queue; }

int rwal_get_completion_fd(const rwal_completion_queue* queue) { return queue->get_fd(); }

void rwal_submit_packed_commit(rwal_writer* writer, const char* data, const size_t* record_sizes,
                               size_t record_count, int64_t timeout_ns, rwal_completion_queue* queue,
                               uint64_t tag) {
  rwal::RecordList list;
  for (const size_t size : std::span(record_sizes, record_count)) {
    list.emplace_back(data, size);
    data += size;
  }
  writer->writer.submit_commit({list.data(), list.size()}, rwal::Timeout(timeout_ns),
                               queue->make_callback(tag));
}

size_t rwal_take_completions(rwal_completion_queue* queue, const rwal_completion** completions) {
  const std::span<const rwal_completion> taken = queue->take_completions();
  *completions = taken.data();
  return taken.size();
}
