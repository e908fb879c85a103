#include <thread>

#include "conversion.h"
#include "named_options.h"

using rwal::Lsn;
using rwal::Result;
using rwal::run_guarded;
using rwal::Timeout;

namespace {

rwal::RecordList convert_records(std::span<const rwal_record> records) {
  rwal::RecordList list;
  for (const rwal_record& record : records) list.emplace_back(record.data, record.size);
  return list;
}

}  // namespace

rwal_status rwal_open_writer(rwal_client* client, const rwal_writer_options* options, int64_t timeout_ns,
                             rwal_writer** writer) {
  return run_guarded([&] {
    rwal::WriterOptions converted;
    if (options != nullptr)
      converted = {rwal::copy_nullable(options->name), options->refuses_when_buffer_full};
    return store_handle(client->client.open_writer(converted, Timeout(timeout_ns)), writer);
  });
}

rwal_status rwal_open_writer_with_options(rwal_client* client, const rwal_option* options,
                                          size_t option_count, int64_t timeout_ns, rwal_writer** writer) {
  return run_guarded([&]() -> Result<void> {
    rwal::WriterOptions converted;
    RWAL_RETURN_IF_ERROR(apply_options({options, option_count}, converted));
    return store_handle(client->client.open_writer(converted, Timeout(timeout_ns)), writer);
  });
}

void rwal_close_writer(rwal_writer* writer) { rwal::close_handle(writer); }

void rwal_detach_writer(rwal_writer* writer) {
  if (writer == nullptr) return;
  try {
    const rwal::SignalBlocker blocker;
    std::thread(rwal_close_writer, writer).detach();
  } catch (const std::exception&) {
    rwal_close_writer(writer);  // The process is at its thread limit.
  }
}

void rwal_submit_commit(rwal_writer* writer, const rwal_record* records, size_t record_count,
                        int64_t timeout_ns, rwal_outcome_callback callback, void* context) {
  const auto report_outcome = [callback, context](const rwal::Outcome& outcome) noexcept {
    rwal::OutcomeStrings strings;
    const rwal_outcome converted = convert_outcome(outcome, strings);
    callback(context, &converted);
  };
  const auto refusal = submit_guarded(writer->writer, [&] {
    const rwal::RecordList list = convert_records({records, record_count});
    writer->writer.submit_commit({list.data(), list.size()}, Timeout(timeout_ns), report_outcome);
  });
  if (refusal) callback(context, &*refusal);
}

rwal_outcome rwal_commit_records(rwal_writer* writer, const rwal_record* records, size_t record_count,
                                 int64_t timeout_ns) {
  rwal_outcome outcome{};
  const auto refusal = submit_guarded(writer->writer, [&] {
    const rwal::RecordList list = convert_records({records, record_count});
    outcome = convert_returned_outcome(
        writer->writer.commit_records({list.data(), list.size()}, Timeout(timeout_ns)));
  });
  return refusal.value_or(outcome);
}

uint64_t rwal_get_start_lsn(const rwal_writer* writer) { return writer->writer.get_start_lsn().value; }

rwal_status rwal_reset_writer(rwal_writer* writer, int64_t timeout_ns, uint64_t* end_lsn) {
  return run_guarded([&] { return store_lsn(writer->writer.reset(Timeout(timeout_ns)), end_lsn); });
}

rwal_status rwal_advance_writer_checkpoint(rwal_writer* writer, const char* consumer, uint64_t lsn,
                                           int64_t timeout_ns) {
  return rwal_advance_writer_checkpoint_on_branch(writer, consumer, lsn, nullptr, timeout_ns);
}

rwal_status rwal_advance_writer_checkpoint_on_branch(rwal_writer* writer, const char* consumer, uint64_t lsn,
                                                     const char* log_id, int64_t timeout_ns) {
  return run_guarded([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(const auto branch, rwal::parse_nullable_log_id(log_id));
    return writer->writer.advance_checkpoint(consumer, Lsn{lsn}, branch, Timeout(timeout_ns));
  });
}
