#include "conversion.h"

#include <array>

namespace rwal {
namespace {

static_assert(RWAL_CLOSED == static_cast<int>(ErrorCode::kClosed));
static_assert(RWAL_UNKNOWN == static_cast<int>(OutcomeKind::kUnknown));

/// Has no destructor, because exit handlers run after those of the main thread's `thread_local` objects.
using MessageBuffer = std::array<char, 4096>;

thread_local MessageBuffer last_error_message;

/// Truncates `text` if necessary, and returns the copy.
const char* copy_text(std::string_view text, std::span<char> buffer) noexcept {
  buffer[text.copy(buffer.data(), buffer.size() - 1)] = '\0';
  return buffer.data();
}

/// Allocates no memory.
rwal_status report_exception(rwal_status status, std::string_view description) noexcept {
  copy_text(description, last_error_message);
  return status;
}

}  // namespace

rwal_outcome convert_outcome(const Outcome& outcome, OutcomeStrings& strings) noexcept {
  if (outcome.is_confirmed()) return {.kind = RWAL_CONFIRMED, .lsn = outcome.lsn.value};
  const bool is_unknown = outcome.kind == OutcomeKind::kUnknown;
  rwal_outcome converted{.kind = static_cast<rwal_outcome_kind>(outcome.kind),
                         .reason = static_cast<rwal_status>(outcome.reason.code),
                         .commit_id = is_unknown ? "" : nullptr};
  try {
    if (is_unknown) converted.commit_id = strings.emplace_front(format_commit_id(outcome.commit_id)).c_str();
    converted.message = strings.emplace_front(outcome.reason.message).c_str();
  } catch (const std::exception&) {
    converted.message = "";
  }
  return converted;
}

rwal_outcome convert_returned_outcome(const Outcome& outcome) noexcept {
  thread_local MessageBuffer message;
  thread_local std::array<char, 64> commit_id;
  OutcomeStrings strings;
  rwal_outcome converted = convert_outcome(outcome, strings);
  if (converted.message != nullptr) converted.message = copy_text(converted.message, message);
  if (converted.commit_id != nullptr) converted.commit_id = copy_text(converted.commit_id, commit_id);
  return converted;
}

rwal_status report_error(const Error& error) noexcept {
  copy_text(error.message, last_error_message);
  return static_cast<rwal_status>(error.code);
}

rwal_status report_current_exception() noexcept {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    return report_exception(RWAL_OVERLOADED, "cannot allocate memory");
  } catch (const std::logic_error& exception) {
    return report_exception(RWAL_INVALID_ARGUMENT, exception.what());
  } catch (const std::exception& exception) {
    return report_exception(RWAL_IO_ERROR, exception.what());
  } catch (...) {
    return report_exception(RWAL_IO_ERROR, "exception of unknown type");
  }
}

}  // namespace rwal

const char* rwal_get_error_message() { return rwal::last_error_message.data(); }

const char* rwal_get_status_name(rwal_status status) {
  // The names are string literals, so they are null-terminated.
  return status == RWAL_OK ? "ok" : rwal::get_error_name(static_cast<rwal::ErrorCode>(status)).data();
}
