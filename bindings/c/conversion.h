#pragma once

#include <boost/container/small_vector.hpp>
#include <forward_list>

#include "base/error.h"
#include "client/runtime/interruption_blockers.h"
#include "rwal/client.h"
#include "rwal/rwal.h"

struct rwal_client {
  rwal::Client client;
};

struct rwal_writer {
  rwal::Writer writer;
};

namespace rwal {

/// Holds the records of a typical commit without an allocation.
using RecordList = boost::container::small_vector<Record, 16>;
/// Owns the strings to which converted outcomes point.
using OutcomeStrings = std::forward_list<std::string>;

/// Without memory for the strings, it returns the right kind and reason with empty strings.
rwal_outcome convert_outcome(const Outcome& outcome, OutcomeStrings& strings) noexcept;
/// The strings of the result are valid until this thread's next call of this function.
rwal_outcome convert_returned_outcome(const Outcome& outcome) noexcept;

inline std::string copy_nullable(const char* text) { return text == nullptr ? "" : text; }
inline Result<LogId> parse_nullable_log_id(const char* text) {
  return text == nullptr ? Result<LogId>(LogId{}) : parse_log_id(text);
}

/// Stores the message for `rwal_get_error_message` and returns the code.
rwal_status report_error(const Error& error) noexcept;
/// Like `report_error`, for the exception that is being handled.
rwal_status report_current_exception() noexcept;

/// Runs `function`, which returns `Result<void>`, as the body of a C function: neither an exception nor a
/// `pthread_cancel` unwinds into the caller.
template <typename Function>
rwal_status run_guarded(const Function& function) noexcept {
  const CancellationBlocker blocker;
  try {
    const Result<void> result = function();
    return result ? RWAL_OK : report_error(result.error());
  } catch (...) {
    return report_current_exception();
  }
}

/// Returns the owned form of a result of `run_guarded`. Must run on the same thread, before any other call.
inline rwal_error* capture_error(rwal_status status) noexcept {
  return status == RWAL_OK ? nullptr : rwal_create_error(status, rwal_get_error_message());
}

/// Like `run_guarded`, for a C function that returns its error.
template <typename Function>
rwal_error* run_reentrant(const Function& function) noexcept {
  return capture_error(run_guarded(function));
}

inline Result<void> validate_position(rwal_position position) {
  if (position.lsn == 0 || position.log_id != 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "the position with lsn={} has no log_id", position.lsn);
}

/// `data` holds the concatenated records.
inline RecordList unpack_records(const char* data, std::span<const size_t> record_sizes) {
  RecordList list;
  for (const size_t size : record_sizes) list.emplace_back(std::exchange(data, data + size), size);
  return list;
}

/// `source` may be null.
Result<ClientOptions> convert_client_options(const rwal_client_options* source,
                                             std::span<const rwal_option> named_options);

/// Receives the result of one operation. Call it exactly once.
using CompletionCallback = std::function<void(const Result<Lsn>&)>;
/// Calls `submit`, whose operation then completes in `queue`. An exception ends the process, because the
/// operation may have started, and its result must be neither lost nor wrong.
void submit_operation(rwal_completion_queue& queue, uint64_t tag,
                      const std::function<void(CompletionCallback)>& submit) noexcept;
/// Returns a function that adds a completion with `tag` at each call. It may outlive the closing of `queue`.
Result<std::function<void()>> create_notifier(rwal_completion_queue& queue, uint64_t tag);

template <typename Handle>
void close_handle(Handle* handle) noexcept {
  const CancellationBlocker blocker;
  delete handle;
}

template <typename Value, typename Handle>
Result<void> store_handle(Result<Value> result, Handle** handle) {
  RWAL_RETURN_IF_ERROR(result);
  *handle = new Handle{std::move(*result)};
  return {};
}

inline Result<void> store_lsn(const Result<Lsn>& result, uint64_t* lsn) {
  RWAL_RETURN_IF_ERROR(result);
  *lsn = result->value;
  return {};
}

/// Calls `submit`, which submits one commit to `writer`. If it throws, returns that commit's refusal.
template <typename Submit>
std::optional<rwal_outcome> submit_guarded(Writer& writer, const Submit& submit) noexcept {
  const rwal_status status = run_guarded([&] {
    submit();
    return Result<void>();
  });
  if (status == RWAL_OK) return std::nullopt;
  // The refusal of an empty commit makes a named writer refuse the successors. If even that throws, the
  // process ends, which is the only way left to keep them out of the log.
  writer.submit_commit({}, Timeout{}, nullptr);
  return rwal_outcome{
      .kind = RWAL_REFUSED, .reason = status, .message = "cannot allocate memory for the commit"};
}

}  // namespace rwal
