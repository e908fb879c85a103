#include "conversion.h"

struct rwal_client {
  rwal::Client client;
};

struct rwal_reader {
  rwal::Reader reader;
  std::vector<rwal_record> records;
  std::vector<rwal_commit> commits;
};

namespace {

using rwal::Lsn;
using rwal::report_error;
using rwal::Result;
using rwal::Timeout;

std::string copy_nullable(const char* text) { return text == nullptr ? "" : text; }

template <typename Value>
rwal_status report_result(const Result<Value>& result) {
  return result ? RWAL_OK : report_error(result.error());
}

rwal_status return_lsn(const Result<Lsn>& result, uint64_t* lsn) {
  if (result) *lsn = result->value;
  return report_result(result);
}

template <typename Value, typename Handle>
rwal_status return_handle(Result<Value> result, Handle** handle) {
  if (result) *handle = new Handle{std::move(*result)};
  return report_result(result);
}

rwal_outcome convert_returned_outcome(const rwal::Outcome& outcome) {
  thread_local rwal::OutcomeStrings strings;
  strings.clear();
  return convert_outcome(outcome, strings);
}

rwal::RecordList convert_records(std::span<const rwal_record> records) {
  rwal::RecordList list;
  for (const rwal_record& record : records) list.emplace_back(record.data, record.size);
  return list;
}

Result<rwal::ClientOptions> convert_options(const rwal_client_options& source) {
  Result<rwal::ClientOptions> options;
  if (source.config_path != nullptr) options = rwal::load_client_options(source.config_path);
  if (!options) return options;
  if (source.server_count > 0) options->servers.assign(source.servers, source.servers + source.server_count);
  if (source.tls_ca_file != nullptr || source.tls_certificate_file != nullptr ||
      source.tls_key_file != nullptr) {
    options->tls = {copy_nullable(source.tls_ca_file), copy_nullable(source.tls_certificate_file),
                    copy_nullable(source.tls_key_file)};
  }
  if (source.thread_count > 0) options->thread_count = source.thread_count;
  if (source.max_buffered_bytes > 0) options->max_buffered_bytes = source.max_buffered_bytes;
  return options;
}

}  // namespace

rwal_status rwal_connect_client(const rwal_client_options* options, int64_t timeout_ns,
                                rwal_client** client) {
  const auto converted = convert_options(*options);
  if (!converted) return report_error(converted.error());
  return return_handle(rwal::Client::connect(*converted, Timeout(timeout_ns)), client);
}

void rwal_close_client(rwal_client* client) { delete client; }

rwal_status rwal_get_commit_lsn(rwal_client* client, int64_t timeout_ns, uint64_t* commit_lsn) {
  return return_lsn(client->client.get_commit_lsn(Timeout(timeout_ns)), commit_lsn);
}

rwal_status rwal_resolve_commit(rwal_client* client, const char* commit_id, int64_t timeout_ns,
                                rwal_outcome* outcome) {
  const auto parsed = rwal::parse_commit_id(commit_id);
  if (!parsed) return report_error(parsed.error());
  const auto resolved = client->client.resolve_commit(*parsed, Timeout(timeout_ns));
  if (resolved) *outcome = convert_returned_outcome(*resolved);
  return report_result(resolved);
}

rwal_status rwal_advance_checkpoint(rwal_client* client, const char* consumer, uint64_t lsn,
                                    int64_t timeout_ns, rwal_released_range* released) {
  const auto range = client->client.advance_checkpoint(consumer, Lsn{lsn}, Timeout(timeout_ns));
  if (range) *released = {range->first_lsn.value, range->last_lsn.value};
  return report_result(range);
}

rwal_status rwal_remove_consumer(rwal_client* client, const char* consumer, int64_t timeout_ns) {
  return report_result(client->client.remove_consumer(consumer, Timeout(timeout_ns)));
}

rwal_status rwal_list_consumers(rwal_client* client, int64_t timeout_ns, rwal_consumer_callback callback,
                                void* context) {
  const auto consumers = client->client.list_consumers(Timeout(timeout_ns));
  if (!consumers) return report_error(consumers.error());
  for (const rwal::Consumer& consumer : *consumers)
    callback(context, consumer.name.c_str(), consumer.lsn.value);
  return RWAL_OK;
}

bool rwal_is_checkpoint_requested(const rwal_client* client) {
  return client->client.is_checkpoint_requested();
}

rwal_status rwal_open_writer(rwal_client* client, const rwal_writer_options* options, int64_t timeout_ns,
                             rwal_writer** writer) {
  rwal::WriterOptions converted;
  if (options != nullptr) converted = {copy_nullable(options->name), options->refuses_when_buffer_full};
  return return_handle(client->client.open_writer(converted, Timeout(timeout_ns)), writer);
}

void rwal_close_writer(rwal_writer* writer) { delete writer; }

void rwal_submit_commit(rwal_writer* writer, const rwal_record* records, size_t record_count,
                        int64_t timeout_ns, rwal_outcome_callback callback, void* context) {
  const rwal::RecordList list = convert_records({records, record_count});
  writer->writer.submit_commit({list.data(), list.size()}, Timeout(timeout_ns),
                               [callback, context](const rwal::Outcome& outcome) {
                                 rwal::OutcomeStrings strings;
                                 const rwal_outcome converted = convert_outcome(outcome, strings);
                                 callback(context, &converted);
                               });
}

rwal_outcome rwal_commit_records(rwal_writer* writer, const rwal_record* records, size_t record_count,
                                 int64_t timeout_ns) {
  const rwal::RecordList list = convert_records({records, record_count});
  return convert_returned_outcome(
      writer->writer.commit_records({list.data(), list.size()}, Timeout(timeout_ns)));
}

uint64_t rwal_get_start_lsn(const rwal_writer* writer) { return writer->writer.get_start_lsn().value; }

rwal_status rwal_reset_writer(rwal_writer* writer, int64_t timeout_ns, uint64_t* end_lsn) {
  return return_lsn(writer->writer.reset(Timeout(timeout_ns)), end_lsn);
}

rwal_status rwal_advance_writer_checkpoint(rwal_writer* writer, const char* consumer, uint64_t lsn,
                                           int64_t timeout_ns) {
  return report_result(writer->writer.advance_checkpoint(consumer, Lsn{lsn}, Timeout(timeout_ns)));
}

rwal_status rwal_open_reader(rwal_client* client, uint64_t from_lsn, const char* node, rwal_reader** reader) {
  rwal::ReaderOptions options{.node = copy_nullable(node)};
  if (from_lsn > 0) options.from_lsn = Lsn{from_lsn};
  return return_handle(client->client.open_reader(options), reader);
}

void rwal_close_reader(rwal_reader* reader) { delete reader; }

rwal_status rwal_read_commits(rwal_reader* reader, int64_t timeout_ns, const rwal_commit** commits,
                              size_t* commit_count) {
  const auto received = reader->reader.read_commits(Timeout(timeout_ns));
  if (!received) return report_error(received.error());
  size_t record_count = 0;
  for (const rwal::Commit& commit : *received) record_count += commit.records.size();
  reader->records.resize(record_count);
  reader->commits.clear();
  rwal_record* output = reader->records.data();
  for (const rwal::Commit& commit : *received) {
    reader->commits.push_back({commit.lsn.value, output, commit.records.size()});
    for (const rwal::Record record : commit.records) *output++ = {record.data(), record.size()};
  }
  *commits = reader->commits.data();
  *commit_count = reader->commits.size();
  return RWAL_OK;
}
