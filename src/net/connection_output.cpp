#include <sys/socket.h>

#include <array>

#include "net/connection.h"

namespace rwal {
namespace {

/// Other sockets get their turn after this much.
constexpr size_t kMaxWriteBytes = kMiB;
/// Smaller, so that decryption overlaps encryption.
constexpr size_t kMaxEncryptedWriteBytes = 64 * kKiB;
constexpr size_t kMaxWriteSlices = 256;
/// The memory of a queued slice beyond its bytes.
constexpr int64_t kSliceOverheadBytes = 160;

}  // namespace

void Connection::queue_message(const Message& message, SendPriority priority) {
  last_priority_.store(priority, std::memory_order_relaxed);
  std::unique_lock lock(message_mutex_);
  queued_messages_.push_back(message);
  if (queued_messages_.size() > 1) return;
  lock.unlock();
  get_owner().stage_write(shared_from_this());
}

void Connection::write_output() {
  if (!get_owner().is_current() || try_change_owner())
    return post_to_owner([this] { get_owner().schedule_write(shared_from_this()); });
  encode_queued_messages();
  if (is_output_blocked_ || !prepare_output()) return;
  if (send_prepared_output() == 0) {
    is_output_blocked_ = true;
    get_owner().watch_writability(socket_, id_, true);
  } else if (prepare_output()) {
    get_owner().schedule_write(shared_from_this());
  }
}

void Connection::write_remaining_output() {
  encode_queued_messages();
  while (prepare_output() && send_prepared_output() > 0) {
  }
}

void Connection::handle_writable() {
  is_output_blocked_ = false;
  get_owner().watch_writability(socket_, id_, false);
  get_owner().schedule_write(shared_from_this());
}

void Connection::encode_queued_messages() {
  std::vector<Message> messages;
  {
    const std::lock_guard lock(message_mutex_);
    messages.swap(queued_messages_);
  }
  for (const Message& message : messages) encode_message(message);
}

void Connection::encode_message(const Message& message) {
  thread_local std::vector<SharedBytes> slices;
  encode_frame(message, slices);
  for (SharedBytes& slice : slices) queue_slice(std::move(slice));
  slices.clear();
}

void Connection::queue_slice(SharedBytes slice) {
  unsent_account_.add_bytes(std::ssize(slice) + kSliceOverheadBytes);
  queued_.push_back(std::move(slice));
}

bool Connection::prepare_output() {
  if (!socket_.is_open()) return false;
  if (!writing_.empty()) return true;
  unsent_account_.add_bytes(-std::exchange(writing_cost_, 0));
  // A client without TLS receives its rejection as plaintext.
  const bool is_encrypted = tls_ && (kind_ != ConnectionKind::kUnidentified || !tls_->is_remote_plaintext());
  if (!is_encrypted || tls_->can_encrypt())
    take_queued_slices(is_encrypted ? kMaxEncryptedWriteBytes : kMaxWriteBytes);
  if (writing_.empty() && !(is_encrypted && tls_->has_output())) return false;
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
  }
}

size_t Connection::send_prepared_output() {
  std::array<iovec, kMaxWriteSlices> vectors;  // NOLINT(*-member-init)
  std::transform(writing_.begin(), writing_.end(), vectors.begin(), [](const SharedBytes& slice) {
    return iovec{const_cast<char*>(slice.data()), slice.size()};  // NOLINT(*-const-cast)
  });
  const msghdr header{.msg_iov = vectors.data(), .msg_iovlen = writing_.size()};
  const ssize_t result = sendmsg(socket_.get(), &header, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (result < 0 && errno == EAGAIN) return 0;
  if (result <= 0) {
    // Nothing may follow the lost bytes. What has arrived, such as a rejection, is still read.
    shutdown(socket_.get(), SHUT_RDWR);
    writing_.clear();
    return 0;
  }
  auto size = static_cast<size_t>(result);
  output_meter_.record_bytes(size, TimePoint::clock::now());
  for (; !writing_.empty() && writing_.front().size() <= size; writing_.pop_front())
    size -= writing_.front().size();
  if (size > 0) writing_.front() = writing_.front().slice(size);
  return static_cast<size_t>(result);
}

}  // namespace rwal
