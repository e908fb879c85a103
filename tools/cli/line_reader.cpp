#include "cli/line_reader.h"

#include <poll.h>
#include <unistd.h>

#include <system_error>

#include "bench/interruption.h"

namespace rwal {

Result<std::optional<std::string_view>> LineReader::read_line() {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  while (!is_at_end_) {
    RWAL_RETURN_IF_ERROR(read_through_newline());
    ++line_number_;
    std::string_view line = line_;
    if (line.size() > max_line_bytes_) return line;
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    if (line.find_first_not_of(" \t\r") != std::string_view::npos) return line;
  }
  return std::nullopt;
}

Result<void> LineReader::read_through_newline() {
  line_.clear();
  while (!is_at_end_) {
    if (is_interrupted())
      return make_error(ErrorCode::kClosed, "interrupted by a signal before line {}", line_number_ + 1);
    const size_t newline = unread_bytes_.find('\n');
    line_ += unread_bytes_.substr(0, std::min(newline, max_line_bytes_ + 1 - line_.size()));
    if (newline != std::string_view::npos) {
      unread_bytes_.remove_prefix(newline + 1);
      break;
    }
    unread_bytes_ = {};
    // Another thread may receive the signal, so the wait has a timeout.
    pollfd request{.fd = descriptor_, .events = POLLIN};
    if (poll(&request, 1, /*timeout=*/100) <= 0) continue;
    const ssize_t size = read(descriptor_, buffer_.data(), buffer_.size());
    if (size < 0 && errno == EAGAIN) continue;
    if (size < 0)
      return make_error(ErrorCode::kIoError, "cannot read line {}: {}", line_number_ + 1,
                        std::generic_category().message(errno));
    unread_bytes_ = std::string_view(buffer_).substr(0, size);
    is_at_end_ = size == 0;
  }
  return {};
}

}  // namespace rwal
