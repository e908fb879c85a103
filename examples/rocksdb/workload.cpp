#include "workload.h"

#include <rocksdb/convenience.h>
#include <rocksdb/merge_operator.h>

#include <atomic>
#include <fstream>
#include <iostream>
#include <mutex>
#include <random>

#include "rocksdb_engine.h"

namespace {

using rwal::Result;
using WriteFunction = std::function<Result<void>(rocksdb::WriteBatch&)>;

constexpr std::string_view kTransactionPrefix = "transaction/";
constexpr uint32_t kPlayerCount = 1'000'000;

Result<std::unique_ptr<rocksdb::DB>> open_database(const WorkloadOptions& workload) {
  rocksdb::Options options;
  if (const auto parsed = rocksdb::GetOptionsFromString({}, workload.database_options, &options);
      !parsed.ok())
    return rwal::make_error({rwal::ErrorCode::kInvalidArgument, "--options: " + parsed.ToString()});
  options.create_if_missing = true;
  RWAL_RETURN_IF_ERROR(RocksDbEngine::convert_status(rocksdb::MergeOperator::CreateFromString(
      rocksdb::ConfigOptions(), "uint64add", &options.merge_operator)));
  rocksdb::DB* database = nullptr;
  RWAL_RETURN_IF_ERROR(
      RocksDbEngine::convert_status(rocksdb::DB::Open(options, workload.directory, &database)));
  return std::unique_ptr<rocksdb::DB>(database);
}

Result<rwal::EngineHost> start_host(RocksDbEngine& engine, const WorkloadOptions& options) {
  if (options.config_path.empty()) {
    return rwal::make_error({rwal::ErrorCode::kInvalidArgument, "--config or RWAL_CONFIG is required"});
  }
  RWAL_ASSIGN_OR_RETURN(const auto client_options, rwal::load_client_options(options.config_path));
  RWAL_ASSIGN_OR_RETURN(const auto client, rwal::Client::connect(client_options, options.run.timeout));
  return rwal::EngineHost::start(client, engine,
                                 {.name = "rocksdb",
                                  .instance = options.instance,
                                  .commit_prefix = RocksDbEngine::kCommitPrefix,
                                  .timeout = options.run.timeout});
}

rocksdb::WriteBatch create_transaction(uint64_t id, std::span<const rwal::Record> values) {
  constexpr uint64_t kIncrement = 1;
  rocksdb::WriteBatch batch;
  batch.Merge(std::string(kTransactionPrefix) + std::to_string(id),
              rocksdb::Slice(reinterpret_cast<const char*>(&kIncrement), sizeof(kIncrement)));
  const std::string player = "player/" + std::to_string(rwal::load::draw_zipf_index(kPlayerCount)) + "/";
  for (size_t index = 0; index < values.size(); ++index)
    batch.Put(player + std::to_string(index), values[index]);
  return batch;
}

/// `maintain_engine` runs every few milliseconds on the calling thread. Its failure ends the load.
Result<void> offer_transactions(const WorkloadOptions& options, rwal::load::Run& run,
                                std::ofstream& acknowledgments, const WriteFunction& write_batch,
                                const std::function<Result<void>()>& maintain_engine) {
  std::mutex acknowledgment_mutex;
  std::random_device random;
  std::atomic<uint64_t> next_id = std::uniform_int_distribution<uint64_t>()(random);
  std::atomic<bool> has_failed = false;
  const auto offer_load = [&] {
    rwal::load::RecordGenerator values(4, 6, 150);
    while (!has_failed && !rwal::load::is_interrupted() && run.get_time() < options.run.duration) {
      const uint64_t id = next_id++;
      rocksdb::WriteBatch batch = create_transaction(id, values.generate_records());
      const rwal::Timeout start_time = run.get_time();
      const Result<void> written = write_batch(batch);
      run.record_result(start_time, written ? std::nullopt : std::optional(written.error().code));
      if (options.acknowledgment_path.empty()) continue;
      const std::scoped_lock lock(acknowledgment_mutex);
      acknowledgments << id << ' ' << (written ? "confirmed" : rwal::get_error_name(written.error().code))
                      << '\n'
                      << std::flush;
    }
  };
  Result<void> status;
  run.execute_run(options.thread_count, offer_load, [&] {
    status = maintain_engine();
    has_failed = !status;
  });
  std::cout << run.format_report(options.prints_json, {});
  if (!acknowledgments)
    return rwal::make_error({rwal::ErrorCode::kIoError, "cannot write " + options.acknowledgment_path});
  return status;
}

Result<void> write_with_native_wal(rocksdb::DB& database, rocksdb::WriteBatch& batch) {
  rocksdb::WriteOptions options;
  options.sync = true;
  return RocksDbEngine::convert_status(database.Write(options, &batch));
}

/// A directory that was written with one kind of log would be inconsistent with the other.
Result<void> check_log_kind(rocksdb::DB& database, RocksDbEngine& engine, const WorkloadOptions& options) {
  RWAL_ASSIGN_OR_RETURN(const rwal::Position position, engine.load_checkpoint());
  const std::unique_ptr<rocksdb::Iterator> entry(database.NewIterator({}));
  entry->SeekToFirst();
  if (!entry->Valid() || options.uses_native_wal == (position == rwal::Position{})) return {};
  return rwal::make_error({rwal::ErrorCode::kInvalidArgument,
                           "directory=" + options.directory + " was written " +
                               (options.uses_native_wal ? "without" : "with") + " --native-wal"});
}

}  // namespace

Result<void> run_load(const WorkloadOptions& options) {
  RWAL_ASSIGN_OR_RETURN(auto run, rwal::load::Run::create(options.run));
  std::ofstream acknowledgments;
  if (!options.acknowledgment_path.empty()) acknowledgments.open(options.acknowledgment_path, std::ios::app);
  if (!acknowledgments) {
    return rwal::make_error(
        {rwal::ErrorCode::kInvalidArgument, "cannot open " + options.acknowledgment_path});
  }
  RWAL_ASSIGN_OR_RETURN(const auto database, open_database(options));
  RocksDbEngine engine(*database);
  RWAL_RETURN_IF_ERROR(check_log_kind(*database, engine, options));
  rwal::load::install_interruption_handler();
  if (options.uses_native_wal) {
    return offer_transactions(options, run, acknowledgments,
                              std::bind_front(write_with_native_wal, std::ref(*database)),
                              [] { return Result<void>(); });
  }

  RWAL_ASSIGN_OR_RETURN(rwal::EngineHost host, start_host(engine, options));
  if (options.follows)
    std::cerr << "following\n";
  else
    RWAL_RETURN_IF_ERROR(host.take_over());
  for (bool is_active = false; !is_active;) {
    if (rwal::load::is_interrupted()) return host.stop();
    RWAL_ASSIGN_OR_RETURN(is_active, host.follow_log(std::chrono::milliseconds(50)));
  }
  std::cerr << "active\n";
  const auto write_batch = [&](const rocksdb::WriteBatch& batch) -> Result<void> {
    RWAL_RETURN_IF_ERROR(RocksDbEngine::write_batch(host, batch));
    return {};
  };
  RWAL_RETURN_IF_ERROR(
      offer_transactions(options, run, acknowledgments, write_batch, [&] { return host.keep_active(); }));
  return host.stop();
}

Result<void> print_transactions(const WorkloadOptions& options) {
  RWAL_ASSIGN_OR_RETURN(const auto database, open_database(options));
  RocksDbEngine engine(*database);
  RWAL_RETURN_IF_ERROR(check_log_kind(*database, engine, options));
  RWAL_ASSIGN_OR_RETURN(rwal::EngineHost host, start_host(engine, options));
  const std::unique_ptr<rocksdb::Iterator> entry(database->NewIterator({}));
  for (entry->Seek(kTransactionPrefix); entry->Valid() && entry->key().starts_with(kTransactionPrefix);
       entry->Next()) {
    uint64_t count = 0;
    entry->value().ToStringView().copy(reinterpret_cast<char*>(&count), sizeof(count));
    std::cout << entry->key().ToStringView().substr(kTransactionPrefix.size()) << ' ' << count << '\n';
  }
  RWAL_RETURN_IF_ERROR(RocksDbEngine::convert_status(entry->status()));
  return host.stop();
}
