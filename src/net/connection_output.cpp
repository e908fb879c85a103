#include <sys/socket.h>

#include <array>
#include <boost/asio/post.hpp>

#include "net/connection.h"

namespace rwal {
namespace {

/// The active writer prepares this much at a time.
constexpr size_t kMaxWriteBytes = kMiB;
/// After this much, any other thread leaves the rest to the bulk thread.
constexpr size_t kMaxInlineWriteBytes = 64 * kKiB;
/// Smaller, so that decryption overlaps encryption and `socket_mutex_` is held briefly.
constexpr size_t kMaxEncryptedWriteBytes = 128 * kKiB;
constexpr size_t kMaxWriteSlices = 256;
/// The memory of a queued slice beyond its bytes.
constexpr int64_t kSliceOverheadBytes = 160;

}  // namespace

void Connection::queue_message(const Message& message) {
  thread_local std::vector<SharedBytes> slices;
  encode_frame(message, slices);
  const std::lock_guard lock(queue_mutex_);
  for (SharedBytes& slice : slices) queue_slice(std::move(slice));
  slices.clear();
  has_new_output_ = true;
}

void Connection::queue_slice(SharedBytes slice) {
  unsent_account_.add_bytes(std::ssize(slice) + kSliceOverheadBytes);
  queued_bytes_ += slice.size();
  queued_.push_back(std::move(slice));
}

bool Connection::try_acquire_output() {
  const std::lock_guard lock(queue_mutex_);
  return has_new_output_ && !std::exchange(has_active_writer_, true);
}

void Connection::resume_output() {
  {
    const std::lock_guard lock(queue_mutex_);
    has_new_output_ = true;
  }
  if (try_acquire_output()) write_output();
}

void Connection::write_output() {
  for (size_t byte_count = 0;;) {
    const std::lock_guard lock(socket_mutex_);
    if (!prepare_output()) return;
    if (byte_count >= (bulk_thread_.is_current() ? kMaxWriteBytes : kMaxInlineWriteBytes))
      return post_write();
    const size_t size = send_prepared_output();
    if (size == 0) {
      return socket_.async_wait(Socket::wait_write,
                                [self = shared_from_this()](SystemError) { self->post_write(); });
    }
    byte_count += size;
  }
}

void Connection::post_write() { bulk_thread_.post_write(shared_from_this()); }

bool Connection::prepare_output() {
  if (!writing_.empty()) return true;
  unsent_account_.add_bytes(-std::exchange(writing_cost_, 0));
  const bool is_open = is_stream_started_ && !close_reason_;
  // A client without TLS receives its rejection as plaintext.
  const bool is_encrypted = tls_ && (kind_ != Kind::kUnidentified || !tls_->is_remote_plaintext());
  {
    const std::lock_guard lock(queue_mutex_);
    if (is_open && (!is_encrypted || tls_->can_encrypt()))
      take_queued_slices(is_encrypted ? kMaxEncryptedWriteBytes : kMaxWriteBytes);
    if (writing_.empty() && !(is_open && is_encrypted && tls_->has_output())) {
      has_new_output_ = false;
      has_active_writer_ = false;
      return false;
    }
  }
  if (is_encrypted) writing_ = {tls_->encrypt(writing_)};
  return true;
}

void Connection::take_queued_slices(size_t max_bytes) {
  while (!queued_.empty() && max_bytes > 0 && writing_.size() < kMaxWriteSlices) {
    SharedBytes& slice = queued_.front();
    if (slice.size() > max_bytes) {
      writing_.push_back(slice.slice(0, max_bytes));
      slice = slice.slice(max_bytes);
    } else {
      writing_.push_back(std::move(slice));
      queued_.pop_front();
      writing_cost_ += kSliceOverheadBytes;
    }
    writing_cost_ += std::ssize(writing_.back());
    max_bytes -= writing_.back().size();
    queued_bytes_ -= writing_.back().size();
  }
}

size_t Connection::send_prepared_output() {
  std::array<iovec, kMaxWriteSlices> vectors;  // NOLINT(*-member-init)
  std::transform(writing_.begin(), writing_.end(), vectors.begin(), [](const SharedBytes& slice) {
    return iovec{const_cast<char*>(slice.data()), slice.size()};  // NOLINT(*-const-cast)
  });
  const msghdr header{.msg_iov = vectors.data(), .msg_iovlen = writing_.size()};
  const ssize_t result = sendmsg(socket_.native_handle(), &header, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (result < 0 && errno == EAGAIN) return 0;
  if (result <= 0) {
    // Nothing may follow the lost bytes. The input chain still reads what has arrived, such as a rejection.
    shutdown(socket_.native_handle(), SHUT_RDWR);
    writing_.clear();
    return 0;
  }
  auto size = static_cast<size_t>(result);
  for (; !writing_.empty() && writing_.front().size() <= size; writing_.pop_front())
    size -= writing_.front().size();
  if (size > 0) writing_.front() = writing_.front().slice(size);
  return static_cast<size_t>(result);
}

void Connection::request_close() {
  is_close_requested_ = true;
  owner_.post_task([self = shared_from_this()] {
    self->close_socket({ErrorCode::kClosed, "closed locally"});
  });
}

void Connection::close_socket(const Error& reason) {
  const std::lock_guard lock(socket_mutex_);
  if (close_reason_) return;
  while (prepare_output() && send_prepared_output() > 0) {
  }
  close_reason_ = reason;
  writing_.clear();
  close_accounts();
  if (is_stream_started_) owner_.deregister_descriptor(socket_.native_handle());
  SystemError ignored_error;
  socket_.close(ignored_error);
  owner_.post_task([self = shared_from_this(), reason] { self->finish_input(reason); });
}

void Connection::reject(const Error& reason) {
  if (const std::lock_guard lock(socket_mutex_); kind_ != Kind::kOutgoing && !close_reason_) {
    options_.log_warning(
        fmt::format("rejected the connection from address={}: {}", remote_address_, reason.message));
    queue_message(ConnectionRejected{reason});
  }
  close_socket(reason);
}

void Connection::post_rejection(const Error& reason) {
  owner_.post_task([self = shared_from_this(), reason] { self->reject(reason); });
}

void Connection::close_accounts() {
  partial_frame_account_.close();
  unsent_account_.close();
}

}  // namespace rwal
