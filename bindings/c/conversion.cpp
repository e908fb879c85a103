#include "conversion.h"

namespace rwal {
namespace {

static_assert(RWAL_CLOSED == static_cast<int>(ErrorCode::kClosed));
static_assert(RWAL_UNKNOWN == static_cast<int>(OutcomeKind::kUnknown));

thread_local std::string last_error_message;

}  // namespace

rwal_outcome convert_outcome(const Outcome& outcome, OutcomeStrings& strings) {
  if (outcome.is_confirmed()) return {.kind = RWAL_CONFIRMED, .lsn = outcome.lsn.value};
  return {.kind = static_cast<rwal_outcome_kind>(outcome.kind),
          .reason = static_cast<rwal_status>(outcome.reason.code),
          .message = strings.emplace_front(outcome.reason.message).c_str(),
          .commit_id = outcome.kind == OutcomeKind::kUnknown
                           ? strings.emplace_front(format_commit_id(outcome.commit_id)).c_str()
                           : nullptr};
}

rwal_status report_error(const Error& error) {
  last_error_message = error.message;
  return static_cast<rwal_status>(error.code);
}

}  // namespace rwal

const char* rwal_get_error_message() { return rwal::last_error_message.c_str(); }

const char* rwal_get_status_name(rwal_status status) {
  // The names are string literals, so they are null-terminated.
  return status == RWAL_OK ? "ok" : rwal::get_error_name(static_cast<rwal::ErrorCode>(status)).data();
}
