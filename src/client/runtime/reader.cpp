#include <algorithm>

#include "client/core/prefetch.h"
#include "client/core/reader_session.h"
#include "client/runtime/client_impl.h"
#include "format/commit_decoder.h"

namespace rwal {
namespace {

/// Up to this size, batches join a result that the application has not taken yet. A backlog in the session
/// would cost both threads another wake-up.
constexpr uint64_t kMaxAppendedBytes = kMiB;

/// The decoder follows the sizes of records, so it would wait for the network thread's cache at each one.
void prefetch_batches(std::span<const Batch> batches) {
  size_t remaining_bytes = 256 * kKiB;
  for (const Batch& batch : batches) {
    const std::string_view bytes = batch.get_bytes().view().substr(0, remaining_bytes);
    prefetch_bytes(bytes.data(), bytes.size());
    remaining_bytes -= bytes.size();
  }
}

}  // namespace

/// Passes batches from a `ReaderSession` on a network thread to the application, which decodes them.
class Reader::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, const ReaderOptions& options)
      : client_(std::move(client)),
        thread_(client_->select_thread()),
        from_lsn_(options.from_lsn.value_or(Lsn{})),
        to_lsn_(options.to_lsn.value_or(Lsn{UINT64_MAX})),
        position_{options.from_lsn.value_or(Lsn{1}) - 1, options.log_id} {
    thread_.run_task([&](ClientCore& core) {
      session_ = std::make_unique<ReaderSession>(core, options);
      session_->set_observer([this] { publish_result(); });
    });
  }

  ~Impl() {
    thread_.run_task([this](ClientCore&) {
      end_request_.reset();
      session_.reset();
    });
  }

  Result<void> check_position() {
    if (position_.lsn == Lsn{} || !client_->get_branch().needs_check(position_)) return {};
    const Result<Lsn> start_lsn = get_start_lsn(kDefaultTimeout);
    if (start_lsn || start_lsn.error().code == ErrorCode::kTrimmed) return {};
    if (start_lsn.error().code == ErrorCode::kLogMismatch || client_->has_returned_end())
      return make_error(start_lsn.error());
    client_->get_branch().add_unchecked_position(position_);
    is_position_unchecked_ = true;
    return {};
  }

  /// Passes on `result`, which the application receives.
  template <typename Value>
  Result<Value> report_result(Result<Value> result) {
    if ((result || result.error().code == ErrorCode::kLogMismatch) &&
        std::exchange(is_position_unchecked_, false))
      client_->get_branch().remove_unchecked_position(position_);
    return result;
  }

  /// Without `timeout`, it does not block.
  Result<std::span<const Commit>> read_commits(std::optional<Timeout> timeout) {
    prefetch_object(*this);
    RWAL_RETURN_IF_ERROR(client_->check_process());
    if (!is_decoding_) {
      batches_.clear();
      RWAL_ASSIGN_OR_RETURN(batches_, timeout ? wait_for_batches(make_deadline(*timeout)) : poll_batches());
    }
    is_decoding_ = true;
    prefetch_batches(batches_);
    std::span<const Commit> commits = decoder_.decode_batches(batches_, from_lsn_);
    is_decoding_ = false;
    while (!commits.empty() && commits.back().lsn > to_lsn_) commits = commits.first(commits.size() - 1);
    if (!commits.empty()) client_->get_branch().record_range(commits.front().lsn, commits.back().lsn);
    return commits;
  }

  Result<Lsn> get_start_lsn(Timeout timeout) {
    RWAL_RETURN_IF_ERROR(client_->check_process());
    assert_blocking_allowed();
    std::unique_lock lock(mutex_);
    const TimePoint deadline = make_deadline(timeout);
    result_published_.wait_until(lock, deadline,
                                 [this] { return start_lsn_ || published_ || needs_min_end_lsn_; });
    if (needs_min_end_lsn_ && !std::exchange(is_end_requested_, true)) request_log_end(deadline);
    result_published_.wait_until(lock, deadline, [this] { return start_lsn_ || published_; });
    if (start_lsn_ == Lsn{0})
      return make_error(ErrorCode::kInvalidArgument, "the reader has neither from_lsn nor from_time");
    if (start_lsn_) return *start_lsn_;
    if (published_) RWAL_RETURN_IF_ERROR(*published_);
    lock.unlock();
    return make_error(get_unavailable_error());
  }

  void set_ready_callback(ReadyCallback callback) {
    if (!client_->check_process()) return;
    thread_.run_task([&](ClientCore&) {
      on_ready_ = std::move(callback);
      std::unique_lock lock(mutex_);
      if (!published_ || !on_ready_) return;
      lock.unlock();
      on_ready_();
    });
  }

  bool is_receiving() {
    if (!client_->check_process()) return false;
    bool is_receiving_message = false;
    thread_.run_task([&](ClientCore&) {
      is_receiving_message = session_->is_receiving_message() || session_->has_result();
    });
    const std::scoped_lock lock(mutex_);
    return is_receiving_message || published_.has_value();
  }

  bool is_finished() {
    if (!client_->check_process()) return false;
    const std::scoped_lock lock(mutex_);
    return has_passed_to_lsn_ && !published_ && !has_backlog_ && !is_decoding_;
  }

 private:
  /// The request outlasts a short `deadline`, so that a caller that polls gets its result.
  void request_log_end(TimePoint deadline) {
    thread_.post_task([this, deadline](ClientCore& core) {
      if (!end_request_) end_request_ = std::make_unique<RequestSession>(core);
      end_request_->send_request(GetCommitLsn{}, std::max(deadline, make_deadline(kDefaultTimeout)),
                                 [this](const Result<ResponseBody>& response) {
                                   if (const Lsn* lsn = response ? std::get_if<Lsn>(&*response) : nullptr)
                                     return session_->set_min_end_lsn(*lsn);
                                   const std::scoped_lock lock(mutex_);
                                   is_end_requested_ = false;
                                 });
    });
  }

  /// Runs on the network thread. The session grants more credit only for batches that are published.
  void publish_result() {
    prefetch_object(*this);
    std::unique_lock lock(mutex_);
    if (std::exchange(is_at_tail_, session_->is_at_tail()) && !is_at_tail_)
      tail_end_time_ = TimePoint::clock::now();
    const bool has_started = !std::exchange(start_lsn_, session_->get_start_lsn()) && start_lsn_;
    const bool is_published = !published_ && session_->has_result();
    if (is_published) {
      published_bytes_ = session_->get_buffered_bytes();
      published_ = session_->take_batches();
    } else if (const uint64_t byte_count = session_->get_buffered_bytes();
               byte_count > 0 && published_bytes_ + byte_count <= kMaxAppendedBytes) {
      published_bytes_ += byte_count;
      std::ranges::move(session_->take_batches().value(), std::back_inserter(published_->value()));
    }
    has_backlog_ = session_->has_result();
    const bool has_search_changed =
        std::exchange(needs_min_end_lsn_, session_->needs_min_end_lsn()) != session_->needs_min_end_lsn();
    has_passed_to_lsn_ = session_->has_passed_to_lsn();
    lock.unlock();
    if (is_published || has_started || has_search_changed) result_published_.notify_one();
    if (is_published && on_ready_) on_ready_();
  }

  /// Requires `mutex_` and `published_`.
  Result<std::vector<Batch>> take_published_result() {
    if (has_backlog_) thread_.post_task([this](ClientCore&) { publish_result(); });
    return *std::exchange(published_, std::nullopt);
  }

  Result<std::vector<Batch>> poll_batches() {
    const std::scoped_lock lock(mutex_);
    return published_ ? take_published_result() : std::vector<Batch>{};
  }

  Result<std::vector<Batch>> wait_for_batches(TimePoint deadline) {
    assert_blocking_allowed();
    std::unique_lock lock(mutex_);
    tail_end_time_ = TimePoint::min();
    result_published_.wait_until(lock, deadline, [this] { return published_.has_value(); });
    // A backlog is about to be published, and a short timeout must not report it as the tail.
    result_published_.wait(lock, [this] { return published_ || !has_backlog_; });
    if (published_) return take_published_result();
    // A reader that is just moving to another node knows no less than one between two keepalives.
    if (is_at_tail_ || tail_end_time_ > deadline - kReadKeepaliveInterval) return std::vector<Batch>{};
    lock.unlock();
    return make_error(get_unavailable_error());
  }

  Error get_unavailable_error() {
    Error error;
    thread_.run_task([&](ClientCore&) { error = session_->get_unavailable_error(); });
    return error;
  }

  std::shared_ptr<Client::Impl> client_;
  LogThread& thread_;

  // Used only on the network thread.
  std::unique_ptr<ReaderSession> session_;
  std::unique_ptr<RequestSession> end_request_;
  ReadyCallback on_ready_;

  // Guarded by `mutex_`.
  std::mutex mutex_;
  std::condition_variable result_published_;
  std::optional<Result<std::vector<Batch>>> published_;
  uint64_t published_bytes_ = 0;
  bool has_backlog_ = false;  ///< The session holds a result that is not published yet.
  bool is_at_tail_ = false;
  TimePoint tail_end_time_;  ///< When `is_at_tail_` last became false during the current call.
  std::optional<Lsn> start_lsn_;
  bool needs_min_end_lsn_ = false;
  bool is_end_requested_ = false;
  bool has_passed_to_lsn_ = false;

  // Used only by the application.
  Lsn from_lsn_;
  Lsn to_lsn_;
  BranchTracker::Position position_;  ///< Of the commit before `from_lsn_`.
  bool is_position_unchecked_ = false;
  std::vector<Batch> batches_;
  bool is_decoding_ = false;  ///< Stays true after std::bad_alloc, so that the next call returns `batches_`.
  CommitDecoder decoder_;
};

Result<Reader> Client::open_reader(const ReaderOptions& options) {
  RWAL_RETURN_IF_ERROR(impl_->check_process());
  if (options.from_lsn == Lsn{0}) {
    return make_error(ErrorCode::kInvalidArgument, "from_lsn=0 is invalid, expected at least 1");
  }
  if (options.from_lsn && options.from_time)
    return make_error(ErrorCode::kInvalidArgument, "from_lsn={} excludes from_time", *options.from_lsn);
  if (!options.node.empty() &&
      std::ranges::count(impl_->get_topology().nodes, options.node, &NodeAddress::node) == 0) {
    return make_error(ErrorCode::kNotFound, "the cluster has no node={:?}", options.node);
  }
  auto reader = make_shared_impl<Reader::Impl>(impl_, options);
  RWAL_RETURN_IF_ERROR(reader->check_position());
  return Reader(std::move(reader));
}

Reader::Reader(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}
Reader::Reader(Reader&&) noexcept = default;
Reader& Reader::operator=(Reader&&) noexcept = default;
Reader::~Reader() = default;

bool Reader::is_finished() const { return impl_->is_finished(); }

bool Reader::is_receiving() const { return impl_->is_receiving(); }

Result<Lsn> Reader::get_start_lsn(Timeout timeout) {
  return impl_->report_result(impl_->get_start_lsn(timeout));
}

Result<std::span<const Commit>> Reader::read_commits(Timeout timeout) {
  return impl_->report_result(impl_->read_commits(timeout));
}

Result<std::span<const Commit>> Reader::poll_commits() {
  Result<std::span<const Commit>> commits = impl_->read_commits(std::nullopt);
  // An empty result is no answer of a node about the reader's position.
  return commits && commits->empty() ? commits : impl_->report_result(std::move(commits));
}

void Reader::set_ready_callback(ReadyCallback callback) { impl_->set_ready_callback(std::move(callback)); }

}  // namespace rwal
