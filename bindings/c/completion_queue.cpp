#include <sys/eventfd.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "client/runtime/client_thread.h"
#include "client/runtime/fork_detector.h"
#include "conversion.h"

/// Deletes itself once it is closed and has neither a pending operation nor a notifier.
struct rwal_completion_queue {
 public:
  rwal_completion_queue() : event_fd_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    if (event_fd_ < 0) throw std::system_error(errno, std::system_category(), "eventfd failed");
  }

  void close_queue(bool waits_for_outcomes) {
    if (fork_detector_.is_inherited()) return;
    const rwal::CancellationBlocker blocker;
    std::unique_lock lock(mutex_);
    if (waits_for_outcomes) all_completed_.wait(lock, [this] { return pending_count_ == 0; });
    close(std::exchange(event_fd_, -1));
    delete_if_unused(lock);
  }

  [[nodiscard]] int get_fd() const { return fork_detector_.is_inherited() ? -1 : event_fd_; }

  bool try_submit_commit(rwal::Writer& writer, const char* data, std::span<const size_t> record_sizes,
                         rwal::Timeout timeout, rwal::Timeout max_block_time, uint64_t tag) noexcept {
    if (refuse_if_inherited(tag)) return true;
    ++pending_count_;
    bool is_submitted = true;
    const auto refusal = submit_guarded(writer, [&] {
      const rwal::RecordList list = rwal::unpack_records(data, record_sizes);
      is_submitted =
          writer.try_submit_commit({list.data(), list.size()}, timeout, max_block_time, make_callback(tag));
    });
    if (refusal) add_completion({tag, *refusal}, {});
    if (!is_submitted) --pending_count_;
    return is_submitted;
  }

  void submit_operation(uint64_t tag, const std::function<void(rwal::CompletionCallback)>& submit) noexcept {
    if (refuse_if_inherited(tag)) return;
    ++pending_count_;
    const rwal::CancellationBlocker blocker;
    submit([this, tag](const rwal::Result<rwal::Lsn>& lsn) { add_result(tag, lsn); });
  }

  rwal::Result<std::function<void()>> create_notifier(uint64_t tag) {
    RWAL_RETURN_IF_ERROR(fork_detector_.check_process());
    ++notifier_count_;
    const std::shared_ptr<rwal_completion_queue> reference(this, [](rwal_completion_queue* queue) {
      std::unique_lock lock(queue->mutex_);
      --queue->notifier_count_;
      queue->delete_if_unused(lock);
    });
    return [reference, tag] {
      ++reference->pending_count_;
      reference->add_completion({tag, {.kind = RWAL_CONFIRMED}}, {});
    };
  }

  std::span<const rwal_completion> take_completions() {
    if (fork_detector_.is_inherited())
      return inherited_.taken_completions = std::exchange(inherited_.completions, {});
    const rwal::CancellationBlocker blocker;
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

  /// The refusals in a child of `fork`, where `mutex_` may stay locked and the lists may be half written.
  struct InheritedState {
    std::vector<rwal_completion> completions;
    std::vector<rwal_completion> taken_completions;
  };

  bool refuse_if_inherited(uint64_t tag) {
    if (!fork_detector_.is_inherited()) return false;
    inherited_.completions.push_back({tag,
                                      {.kind = RWAL_REFUSED,
                                       .reason = RWAL_CLOSED,
                                       .message = "the completion queue was inherited through fork"}});
    return true;
  }

  void add_result(uint64_t tag, const rwal::Result<rwal::Lsn>& lsn) {
    if (lsn) return add_completion({tag, {.kind = RWAL_CONFIRMED, .lsn = lsn->value}}, {});
    rwal::OutcomeStrings strings{lsn.error().message};
    const bool is_unknown = lsn.error().code == rwal::ErrorCode::kOutcomeUnknown;
    const rwal_outcome outcome{.kind = is_unknown ? RWAL_UNKNOWN : RWAL_REFUSED,
                               .reason = static_cast<rwal_status>(lsn.error().code),
                               .message = strings.front().c_str(),
                               .commit_id = is_unknown ? "" : nullptr};
    add_completion({tag, outcome}, std::move(strings));
  }

  rwal::OutcomeCallback make_callback(uint64_t tag) {
    return [this, tag](const rwal::Outcome& outcome) {
      rwal::OutcomeStrings strings;
      const rwal_outcome converted = convert_outcome(outcome, strings);
      add_completion({tag, converted}, std::move(strings));
    };
  }

  /// An outcome must not be lost, so a failed allocation ends the process.
  void add_completion(const rwal_completion& completion, rwal::OutcomeStrings strings) noexcept {
    std::unique_lock lock(mutex_);
    if (event_fd_ >= 0) {
      if (ready_.completions.empty()) {
        const rwal::CancellationBlocker blocker;
        eventfd_write(event_fd_, 1);
      }
      ready_.completions.push_back(completion);
      ready_.strings.splice_after(ready_.strings.before_begin(), strings);
    }
    if (--pending_count_ == 0) all_completed_.notify_one();
    delete_if_unused(lock);
  }

  void delete_if_unused(std::unique_lock<std::mutex>& lock) {
    if (event_fd_ >= 0 || pending_count_ > 0 || notifier_count_ > 0) return;
    lock.unlock();
    delete this;
  }

  rwal::ForkDetector fork_detector_;
  InheritedState inherited_;
  int event_fd_;  ///< Negative once the queue is closed.
  std::mutex mutex_;
  std::condition_variable all_completed_;
  std::atomic<size_t> pending_count_ = 0;
  std::atomic<size_t> notifier_count_ = 0;
  CompletionList ready_;
  CompletionList taken_;
};

void rwal::submit_operation(rwal_completion_queue& queue, uint64_t tag,
                            const std::function<void(CompletionCallback)>& submit) noexcept {
  queue.submit_operation(tag, submit);
}

rwal::Result<std::function<void()>> rwal::create_notifier(rwal_completion_queue& queue, uint64_t tag) {
  return queue.create_notifier(tag);
}

rwal_status rwal_open_completion_queue(rwal_completion_queue** queue) {
  return rwal::run_guarded([&] {
    *queue = new rwal_completion_queue();
    return rwal::Result<void>();
  });
}

void rwal_close_completion_queue(rwal_completion_queue* queue) {
  if (queue != nullptr) queue->close_queue(/*waits_for_outcomes=*/!rwal::is_on_network_thread());
}

void rwal_detach_completion_queue(rwal_completion_queue* queue) {
  if (queue != nullptr) queue->close_queue(/*waits_for_outcomes=*/false);
}

int rwal_get_completion_fd(const rwal_completion_queue* queue) { return queue->get_fd(); }

void rwal_submit_packed_commit(rwal_writer* writer, const char* data, const size_t* record_sizes,
                               size_t record_count, int64_t timeout_ns, rwal_completion_queue* queue,
                               uint64_t tag) {
  rwal_try_submit_packed_commit(writer, data, record_sizes, record_count, timeout_ns, timeout_ns, queue, tag);
}

bool rwal_try_submit_packed_commit(rwal_writer* writer, const char* data, const size_t* record_sizes,
                                   size_t record_count, int64_t timeout_ns, int64_t max_block_ns,
                                   rwal_completion_queue* queue, uint64_t tag) {
  return queue->try_submit_commit(writer->writer, data, {record_sizes, record_count},
                                  rwal::Timeout(timeout_ns), rwal::Timeout(max_block_ns), tag);
}

size_t rwal_take_completions(rwal_completion_queue* queue, const rwal_completion** completions) {
  const std::span<const rwal_completion> taken = queue->take_completions();
  *completions = taken.data();
  return taken.size();
}
