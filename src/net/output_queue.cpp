#include "net/output_queue.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <climits>

#include "platform/core_yield.h"

namespace rwal {
namespace {

/// Other sockets get their turn after this much.
constexpr size_t kMaxWriteBytes = kMiB;
/// Smaller, so that decryption overlaps encryption. With its headers it fits the kernel's largest packet.
constexpr size_t kMaxEncryptedWriteBytes = 64 * kKiB - 256;
/// Thousands of connections must not each keep the buffers of their largest burst.
constexpr size_t kMaxRetainedBytes = 4 * kKiB;

/// Returns 0 if the socket's buffer is full or the connection is broken.
size_t send_parts(const FileDescriptor& socket, std::span<const std::string_view> parts) {
  std::array<iovec, IOV_MAX> vectors;  // NOLINT(*-member-init)
  std::ranges::transform(parts, vectors.begin(), [](std::string_view part) {
    return iovec{const_cast<char*>(part.data()), part.size()};
  });
  const msghdr header{.msg_iov = vectors.data(), .msg_iovlen = parts.size()};
  const ssize_t result = sendmsg(socket.get(), &header, MSG_DONTWAIT | MSG_NOSIGNAL);
  // What has arrived, such as a rejection, is still read.
  if (result < 0 && errno != EAGAIN) shutdown(socket.get(), SHUT_RDWR);
  return std::max<ssize_t>(result, 0);
}

}  // namespace

bool OutputQueue::write_to(const FileDescriptor& socket, TlsSession* tls) {
  yield_core_if_due();
  if (tls == nullptr) {
    const auto parts = peek_parts(kMaxWriteBytes);
    const size_t byte_count = send_parts(socket, parts);
    consume_bytes(byte_count);
    return byte_count > 0;
  }
  std::string_view ciphertext = ciphertext_;
  if (ciphertext.empty()) {
    thread_local std::string buffer;
    const auto parts = peek_parts(tls->can_encrypt() ? kMaxEncryptedWriteBytes : 0);
    ciphertext = tls->encrypt(parts, buffer);
    if (!parts.empty() && !tls->can_encrypt()) shutdown(socket.get(), SHUT_RDWR);
    for (const std::string_view part : parts) consume_bytes(part.size());
  }
  std::string(ciphertext.substr(send_parts(socket, {&ciphertext, 1}))).swap(ciphertext_);
  return ciphertext_.empty();
}

bool OutputQueue::has_output(const TlsSession* tls) const {
  if (tls == nullptr) return size() > 0;
  return !ciphertext_.empty() || tls->has_output() || (tls->can_encrypt() && size() > 0);
}

std::span<const std::string_view> OutputQueue::peek_parts(size_t max_bytes) {
  if (writing_bytes_ == 0) {
    std::swap(filling_, writing_);
    writing_.list_parts(parts_);
    writing_bytes_ = writing_.get_size();
  }
  thread_local std::vector<std::string_view> parts;
  parts.clear();
  for (size_t index = part_index_; index < parts_.size() && max_bytes > 0 && parts.size() < IOV_MAX; ++index)
    max_bytes -= parts.emplace_back(parts_[index].substr(0, max_bytes)).size();
  return parts;
}

void OutputQueue::consume_bytes(size_t byte_count) {
  writing_bytes_ -= byte_count;
  for (; byte_count > 0 && parts_[part_index_].size() <= byte_count; ++part_index_)
    byte_count -= parts_[part_index_].size();
  if (byte_count > 0) parts_[part_index_].remove_prefix(byte_count);
  if (writing_bytes_ > 0) return;
  writing_.clear();
  parts_.clear();
  part_index_ = 0;
  if (writing_.get_buffer().capacity() + parts_.capacity() * sizeof(std::string_view) > kMaxRetainedBytes) {
    std::ignore = std::exchange(writing_, {});
    parts_.shrink_to_fit();
  }
}

}  // namespace rwal
