// The functions whose errors belong to the call.

#include <cstring>
#include <new>

#include "conversion.h"

using rwal::capture_error;
using rwal::LogId;
using rwal::Lsn;
using rwal::Result;
using rwal::run_reentrant;
using rwal::Timeout;

namespace {

rwal_error allocation_error{RWAL_OVERLOADED, "cannot allocate memory"};

}  // namespace

rwal_error* rwal_create_error(rwal_status status, const char* message) {
  const size_t message_size = std::strlen(message) + 1;
  void* const memory = operator new(sizeof(rwal_error) + message_size, std::nothrow);
  if (memory == nullptr) return &allocation_error;
  char* const copy = static_cast<char*>(memory) + sizeof(rwal_error);
  std::memcpy(copy, message, message_size);
  return new (memory) rwal_error{status, copy};
}

void rwal_free_error(rwal_error* error) {
  if (error != &allocation_error) operator delete(error);
}

rwal_error* rwal_connect_client_r(const rwal_client_options* options, const rwal_option* named_options,
                                  size_t option_count, int64_t timeout_ns, rwal_client** client) {
  return capture_error(
      rwal_connect_client_with_options(options, named_options, option_count, timeout_ns, client));
}

rwal_error* rwal_get_log_id_r(rwal_client* client, int64_t timeout_ns, uint64_t* log_id) {
  return run_reentrant([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(const LogId branch, client->client.get_log_id(Timeout(timeout_ns)));
    *log_id = branch.value;
    return {};
  });
}

rwal_error* rwal_get_commit_lsn_r(rwal_client* client, int64_t timeout_ns, uint64_t* commit_lsn) {
  return capture_error(rwal_get_commit_lsn(client, timeout_ns, commit_lsn));
}

rwal_error* rwal_check_position_r(rwal_client* client, rwal_position position, int64_t timeout_ns) {
  return run_reentrant([&]() -> Result<void> {
    RWAL_RETURN_IF_ERROR(rwal::validate_position(position));
    return client->client.check_position(Lsn{position.lsn}, LogId{position.log_id}, Timeout(timeout_ns));
  });
}

rwal_error* rwal_resolve_commit_r(rwal_client* client, const char* commit_id, uint64_t log_id,
                                  int64_t timeout_ns, rwal_resolution* resolution) {
  return run_reentrant([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(const auto parsed, rwal::parse_commit_id(commit_id));
    RWAL_ASSIGN_OR_RETURN(const auto outcome,
                          client->client.resolve_commit(parsed, LogId{log_id}, Timeout(timeout_ns)));
    *resolution = {.kind = static_cast<rwal_outcome_kind>(outcome.kind)};
    if (outcome.is_confirmed()) {
      resolution->lsn = outcome.lsn.value;
    } else {
      resolution->reason = capture_error(report_error(outcome.reason));
    }
    return {};
  });
}

rwal_error* rwal_advance_checkpoint_r(rwal_client* client, const char* consumer, rwal_position position,
                                      int64_t timeout_ns, rwal_released_range* released) {
  return run_reentrant([&]() -> Result<void> {
    RWAL_RETURN_IF_ERROR(rwal::validate_position(position));
    RWAL_ASSIGN_OR_RETURN(const auto range,
                          client->client.advance_checkpoint(consumer, Lsn{position.lsn},
                                                            LogId{position.log_id}, Timeout(timeout_ns)));
    *released = {range.first_lsn.value, range.last_lsn.value};
    return {};
  });
}

void rwal_submit_checkpoint(rwal_client* client, const char* consumer, rwal_position position,
                            int64_t timeout_ns, rwal_completion_queue* queue, uint64_t tag) {
  rwal::submit_operation(*queue, tag, [&](const rwal::CompletionCallback& complete) {
    if (const auto valid = rwal::validate_position(position); !valid)
      return complete(make_error(valid.error()));
    client->client.submit_checkpoint(
        consumer, Lsn{position.lsn}, LogId{position.log_id}, Timeout(timeout_ns),
        [complete](const Result<rwal::ReleasedRange>& range) {
          complete(range ? Result<Lsn>(range->last_lsn) : make_error(range.error()));
        });
  });
}

rwal_error* rwal_remove_consumer_r(rwal_client* client, const char* consumer, int64_t timeout_ns) {
  return capture_error(rwal_remove_consumer(client, consumer, timeout_ns));
}

rwal_error* rwal_copy_consumers_r(rwal_client* client, int64_t timeout_ns, rwal_consumer* consumers,
                                  size_t capacity, size_t* count) {
  return capture_error(rwal_copy_consumers(client, timeout_ns, consumers, capacity, count));
}

rwal_error* rwal_copy_lagging_consumers_r(const rwal_client* client, rwal_consumer* consumers,
                                          size_t capacity, size_t* count) {
  return capture_error(rwal_copy_lagging_consumers(client, consumers, capacity, count));
}

rwal_error* rwal_get_active_instance_r(rwal_client* client, const char* engine, int64_t timeout_ns,
                                       rwal_active_instance* active) {
  return capture_error(rwal_get_active_instance(client, engine, timeout_ns, active));
}

rwal_error* rwal_wait_for_instance_change_r(rwal_client* client, const char* engine,
                                            const rwal_active_instance* previous, int64_t timeout_ns,
                                            rwal_active_instance* active) {
  return capture_error(rwal_wait_for_instance_change(client, engine, previous, timeout_ns, active));
}

rwal_error* rwal_open_writer_r(rwal_client* client, const rwal_option* options, size_t option_count,
                               int64_t timeout_ns, rwal_writer** writer) {
  return capture_error(rwal_open_writer_with_options(client, options, option_count, timeout_ns, writer));
}

rwal_error* rwal_reset_writer_r(rwal_writer* writer, int64_t timeout_ns, uint64_t* end_lsn) {
  return capture_error(rwal_reset_writer(writer, timeout_ns, end_lsn));
}

rwal_error* rwal_advance_writer_checkpoint_r(rwal_writer* writer, const char* consumer,
                                             rwal_position position, int64_t timeout_ns) {
  return run_reentrant([&]() -> Result<void> {
    RWAL_RETURN_IF_ERROR(rwal::validate_position(position));
    return writer->writer.advance_checkpoint(consumer, Lsn{position.lsn}, LogId{position.log_id},
                                             Timeout(timeout_ns));
  });
}

rwal_error* rwal_read_commits_r(rwal_reader* reader, int64_t timeout_ns, const rwal_commit** commits,
                                size_t* commit_count) {
  return capture_error(rwal_read_commits(reader, timeout_ns, commits, commit_count));
}

rwal_error* rwal_get_reader_start_lsn_r(rwal_reader* reader, int64_t timeout_ns, uint64_t* start_lsn) {
  return capture_error(rwal_get_reader_start_lsn(reader, timeout_ns, start_lsn));
}

rwal_error* rwal_open_completion_queue_r(rwal_completion_queue** queue) {
  return capture_error(rwal_open_completion_queue(queue));
}
