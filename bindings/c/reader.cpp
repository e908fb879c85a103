#include "conversion.h"
#include "named_options.h"

using rwal::Lsn;
using rwal::Result;
using rwal::run_guarded;
using rwal::Timeout;

struct rwal_reader {
  rwal::Reader reader;
  /// Commits that `reader` has returned and whose conversion has failed. The next call returns them.
  std::span<const rwal::Commit> unconverted_commits;
  std::vector<rwal_record> records;
  std::vector<rwal_commit> commits;
  std::vector<int64_t> commit_times;
};

namespace {

void convert_commits(rwal_reader& reader) {
  size_t record_count = 0;
  for (const rwal::Commit& commit : reader.unconverted_commits) record_count += commit.records.size();
  reader.records.resize(record_count);
  reader.commits.clear();
  reader.commit_times.clear();
  rwal_record* output = reader.records.data();
  for (const rwal::Commit& commit : reader.unconverted_commits) {
    reader.commits.push_back({commit.lsn.value, output, commit.records.size()});
    reader.commit_times.push_back(commit.time.value_or(rwal::UtcTime{}).time_since_epoch().count());
    for (const rwal::Record record : commit.records) *output++ = {record.data(), record.size()};
  }
  reader.unconverted_commits = {};
}

/// Without `timeout`, it does not block.
Result<void> read_commits(rwal_reader& reader, std::optional<Timeout> timeout, const rwal_commit** commits,
                          size_t* commit_count) {
  if (reader.unconverted_commits.empty()) {
    RWAL_ASSIGN_OR_RETURN(reader.unconverted_commits,
                          timeout ? reader.reader.read_commits(*timeout) : reader.reader.poll_commits());
  }
  convert_commits(reader);
  *commits = reader.commits.data();
  *commit_count = reader.commits.size();
  return {};
}

}  // namespace

rwal_status rwal_open_reader(rwal_client* client, uint64_t from_lsn, const char* node, rwal_reader** reader) {
  return run_guarded([&] {
    rwal::ReaderOptions options{.node = rwal::copy_nullable(node)};
    if (from_lsn > 0) options.from_lsn = Lsn{from_lsn};
    return store_handle(client->client.open_reader(options), reader);
  });
}

rwal_status rwal_open_reader_with_options(rwal_client* client, const rwal_option* options,
                                          size_t option_count, rwal_reader** reader) {
  return run_guarded([&]() -> Result<void> {
    rwal::ReaderOptions converted;
    RWAL_RETURN_IF_ERROR(apply_options({options, option_count}, converted));
    return store_handle(client->client.open_reader(converted), reader);
  });
}

void rwal_close_reader(rwal_reader* reader) { rwal::close_handle(reader); }

rwal_status rwal_read_commits(rwal_reader* reader, int64_t timeout_ns, const rwal_commit** commits,
                              size_t* commit_count) {
  return run_guarded([&] { return read_commits(*reader, Timeout(timeout_ns), commits, commit_count); });
}

rwal_error* rwal_poll_commits(rwal_reader* reader, const rwal_commit** commits, size_t* commit_count) {
  return rwal::run_reentrant([&] { return read_commits(*reader, std::nullopt, commits, commit_count); });
}

rwal_error* rwal_watch_reader(rwal_reader* reader, rwal_completion_queue* queue, uint64_t tag) {
  return rwal::run_reentrant([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(auto notifier, rwal::create_notifier(*queue, tag));
    reader->reader.set_ready_callback(std::move(notifier));
    return {};
  });
}

rwal_error* rwal_open_reader_r(rwal_client* client, const rwal_position* after, const rwal_option* options,
                               size_t option_count, rwal_reader** reader) {
  return rwal::run_reentrant([&]() -> Result<void> {
    rwal::ReaderOptions converted;
    RWAL_RETURN_IF_ERROR(apply_options({options, option_count}, converted));
    if (after != nullptr) {
      RWAL_RETURN_IF_ERROR(rwal::validate_position(*after));
      converted.from_lsn = Lsn{after->lsn} + 1;
      converted.log_id = {after->log_id};
    }
    return store_handle(client->client.open_reader(converted), reader);
  });
}

bool rwal_is_reader_finished(const rwal_reader* reader) {
  return reader->unconverted_commits.empty() && reader->reader.is_finished();
}

const int64_t* rwal_get_commit_times(const rwal_reader* reader) { return reader->commit_times.data(); }

rwal_status rwal_get_reader_start_lsn(rwal_reader* reader, int64_t timeout_ns, uint64_t* start_lsn) {
  return run_guarded([&] { return store_lsn(reader->reader.get_start_lsn(Timeout(timeout_ns)), start_lsn); });
}
