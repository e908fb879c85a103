#include <algorithm>
#include <cmath>
#include <random>

#include "cli/command.h"
#include "format/commit.h"
#include "platform/posix_file_system.h"
#include "storage/volume/volume.h"

// Runs the production volume on real files, against the reference disk model in simulated time. The latencies
// therefore hold on a busy machine, and exclude the CPU time, which is reported by itself.

namespace rwal {
namespace {

using namespace std::chrono_literals;

struct SimulatedDevice {
  Duration now{};
  uint64_t unsynced_bytes = 0;
  uint64_t unsynced_count = 0;
  uint64_t byte_count = 0;
  uint64_t write_count = 0;
  uint64_t sync_count = 0;
};

class TimedFile final : public File {
 public:
  TimedFile(SimulatedDevice& device, std::shared_ptr<File> file) : device_(device), file_(std::move(file)) {}

  Result<void> read(uint64_t offset, std::span<char> buffer) override {
    device_.now += Duration(buffer.size());
    return file_->read(offset, buffer);
  }
  Result<void> write_durably(uint64_t offset, std::string_view bytes) override {
    return file_->write_durably(offset, bytes);
  }
  Result<void> write_ranges(std::span<const FileWrite> writes) override {
    for (const FileWrite& write : writes) device_.unsynced_bytes += get_total_size(write.parts);
    device_.unsynced_count += writes.size();
    return file_->write_ranges(writes);
  }
  Result<bool> allocate_range(uint64_t offset, uint64_t size) override {
    return file_->allocate_range(offset, size);
  }
  Result<void> sync() override {
    device_.now +=
        500us + Duration(device_.unsynced_bytes) + 10us * subtract_saturating(device_.unsynced_count, 1);
    device_.byte_count += std::exchange(device_.unsynced_bytes, 0);
    device_.write_count += std::exchange(device_.unsynced_count, 0);
    ++device_.sync_count;
    return file_->sync();
  }
  Result<uint64_t> get_size() override { return file_->get_size(); }
  Result<bool> is_linked_as(const std::string& name) override { return file_->is_linked_as(name); }

 private:
  SimulatedDevice& device_;
  std::shared_ptr<File> file_;
};

class TimedFileSystem final : public FileSystem {
 public:
  explicit TimedFileSystem(std::unique_ptr<FileSystem> files) : files_(std::move(files)) {}

  Result<std::vector<std::string>> list_files() override { return files_->list_files(); }
  Result<std::shared_ptr<File>> open_file(const std::string& name) override {
    RWAL_ASSIGN_OR_RETURN(auto file, files_->open_file(name));
    return std::make_shared<TimedFile>(device, std::move(file));
  }
  Result<void> rename_file(const std::string& old_name, const std::string& new_name) override {
    return files_->rename_file(old_name, new_name);
  }
  Result<void> remove_file(const std::string& name) override { return files_->remove_file(name); }
  Result<void> sync_directory() override { return files_->sync_directory(); }

  SimulatedDevice device;

 private:
  std::unique_ptr<FileSystem> files_;
};

/// Trims and saves snapshots by the rules of a replica whose consumer checkpoints every 2 s.
struct LoadedLog final : RecoveryHandler {
  Result<void> restore_snapshot(const Snapshot& /*snapshot*/) override { return {}; }
  void replay_batch(const Batch& /*batch*/) override {}

  void confirm_commits(const LogPosition& durable_end, Duration now) {
    for (uint64_t count = durable_end.lsn - state.durable_end.lsn; count > 0; --count) {
      latencies.push_back(now - pending_times.front());
      pending_times.pop_front();
    }
    state.durable_end = durable_end;
  }

  std::optional<Snapshot> select_snapshot(Duration now) {
    if (now >= checkpoint_time) {
      checkpoint_time += 2s;
      released = state.durable_end;
    }
    const std::vector<LogPosition>& ends = state.segment_ends;
    LogPosition trimmed = snapshot.trimmed;
    const size_t count =
        state.requested_trim_bytes == 0 ? 0 : state.requested_trim_bytes / state.segment_bytes + 1;
    for (size_t index = 0;
         index < std::min(count, ends.size()) && ends[index].batch_index <= released.batch_index; ++index)
      trimmed = select_later(trimmed, ends[index]);
    const bool is_outdated =
        ends.size() >= 4 && snapshot.applied.batch_index < ends[ends.size() - 4].batch_index;
    if (!is_outdated && trimmed == snapshot.trimmed) return std::nullopt;
    return snapshot = {state.durable_end, trimmed, snapshot.state};
  }

  LogPosition end;
  LogPosition released;
  Duration checkpoint_time{};
  Snapshot snapshot{.state = SharedBytes(std::string(kKiB, 's'))};
  StorageState state;
  std::vector<Duration> unsealed_times;  ///< The arrivals of the commits that are in no batch yet.
  std::deque<Duration> pending_times;
  std::vector<Duration> latencies;
};

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

double compute_percentile_ms(std::vector<Duration>& latencies, double fraction) {
  const auto element =
      latencies.begin() + static_cast<ptrdiff_t>(fraction * static_cast<double>(latencies.size() - 1));
  std::ranges::nth_element(latencies, element);
  return 1000 * to_seconds(*element);
}

class VolumeLoadCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("/dev/shm/volume --logs 250 --rate 87500 --hot-log-rate 250000");
    options.add_option("directory", directory_, "A new data directory").set_required();
    options.add_option("--logs", log_count_, "The number of logs");
    options.add_option("--rate", rate_, "Commits per second, spread by Zipf");
    options.add_option("--zipf-exponent", zipf_exponent_, "0 spreads --rate evenly");
    options.add_option("--stall-duration", stall_duration_, "The disk pauses this long once a second");
    options.add_option("--hot-log-rate", hot_rate_, "Further commits per second on the coldest log");
    options.add_option("--feed-interval", feed_interval_,
                       "Every third log is a spare, fed at this interval; its latency is not counted");
    options.add_flag("--bulk-log", has_bulk_log_,
                     "Add a log that writes as much as its grant allows; its latency is not counted");
    options.add_option("--duration", duration_, "In simulated time");
    options.add_option("--seed", options_.random_seed, "Selects the arrivals");
    options.add_size_option("--max-flush-bytes", max_flush_bytes_, "The bound of a flush");
    options.add_size_option("--node-budget", options_.node_budget, "The size of the volume");
    options.add_size_option("--min-direct-bytes", options_.min_direct_bytes,
                            "0 writes no batch to the journal");
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(auto directory, open_data_directory(directory_));
    TimedFileSystem files(std::move(directory));
    logs_.resize(log_count_ + (has_bulk_log_ ? 1 : 0));
    RWAL_RETURN_IF_ERROR(open_volume(files));
    while (volume_->needs_growth()) {
      RWAL_RETURN_IF_ERROR(volume_->grow_file());
      RWAL_RETURN_IF_ERROR(flush_volume(files.device));
    }
    files.device = {};
    cpu_time_ = {};
    growth_bytes_ = 0;
    RWAL_RETURN_IF_ERROR(run_load(files.device));
    print_results(files.device);
    files.device = {};
    RWAL_RETURN_IF_ERROR(open_volume(files));
    fmt::print("restart_disk_seconds={:.2f}\n", to_seconds(files.device.now));
    return ExitStatus::kSuccess;
  }

 private:
  Result<void> open_volume(FileSystem& files) {
    volume_.reset();
    RWAL_ASSIGN_OR_RETURN(volume_, Volume::open(files, options_));
    for (StoreHandle handle = 0; handle < logs_.size(); ++handle) {
      RWAL_RETURN_IF_ERROR(volume_->open_store(handle, {LogId{handle + 1}, fmt::format("log-{}", handle)},
                                               options_.node_budget));
      RWAL_RETURN_IF_ERROR(volume_->replay_store(handle, logs_[handle]));
      logs_[handle].state = volume_->start_store(handle).state;
    }
    return {};
  }

  Result<void> run_load(SimulatedDevice& device) {
    std::mt19937_64 random(options_.random_seed);
    std::vector<double> rates(log_count_);
    double weight_sum = 0;
    for (size_t index = 0; index < log_count_; ++index)
      weight_sum += rates[index] = std::pow(static_cast<double>(index + 1), -zipf_exponent_);
    for (double& rate : rates) rate *= rate_ / weight_sum;
    rates.back() += hot_rate_;
    for (LoadedLog& log : logs_) log.checkpoint_time = Duration(random() % Duration(2s).count());
    std::discrete_distribution<size_t> draw_log(rates.begin(), rates.end());
    std::exponential_distribution<double> draw_interval((rate_ + hot_rate_) / 1e9);
    for (Duration arrival_time{}; device.now < duration_;) {
      if (!volume_->has_pending_work()) device.now = std::max(device.now, arrival_time);
      for (; arrival_time <= device.now; arrival_time += Duration(std::llround(draw_interval(random))))
        logs_[draw_log(random)].unsealed_times.push_back(arrival_time);
      if (has_bulk_log_) add_bulk_commits(device.now);
      for (StoreHandle handle = 0; handle < logs_.size(); ++handle) seal_batches(handle, device.now);
      if (device.now >= stall_time_) {
        stall_time_ += 1s;
        device.now += stall_duration_;
      }
      if (growth_pace_ == GrowthPace::kFast || device.now >= slow_growth_time_) {
        slow_growth_time_ = device.now + 200ms;
        RWAL_RETURN_IF_ERROR(volume_->grow_file());
      }
      RWAL_RETURN_IF_ERROR(flush_volume(device));
    }
    return {};
  }

  [[nodiscard]] bool is_spare(StoreHandle handle) const {
    return feed_interval_ > Duration{} && handle % 3 == 2 && handle + 1 < log_count_;
  }

  void add_bulk_commits(Duration now) {
    LoadedLog& log = logs_.back();
    const uint64_t window_count = std::min(log.state.get_writable_bytes() / 4, 8 * kMiB) / kKiB;
    log.unsealed_times.assign(subtract_saturating(window_count, log.pending_times.size()), now);
  }

  void seal_batches(StoreHandle handle, Duration now) {
    constexpr size_t kMaxCommitCount = 80;
    LoadedLog& log = logs_[handle];
    if (log.unsealed_times.empty()) return;
    if (is_spare(handle)) {
      // The spares of one primary are fed together.
      const Duration phase = feed_interval_ * static_cast<int>(handle % 4) / 4;
      const Duration feed_time = now - (now + phase) % feed_interval_;
      if (log.unsealed_times.front() > feed_time && log.unsealed_times.size() < kMaxCommitCount) return;
    }
    for (size_t index = 0; index < log.unsealed_times.size(); index += kMaxCommitCount) {
      const size_t commit_count = std::min(kMaxCommitCount, log.unsealed_times.size() - index);
      const SharedBytes& body = get_commits(commit_count);
      BatchBuilder builder;
      builder.add_entry({.body_checksum = checksums_[commit_count], .commit_count = commit_count}, body);
      const Batch batch = builder.build(log.end, Epoch{1}, {});
      log.end = batch.get_end();
      stored_bytes_ += batch.size();
      ++batch_count_;
      commands_.push_back({handle, AppendBatch{batch, is_spare(handle)}});
    }
    log.pending_times.insert(log.pending_times.end(), log.unsealed_times.begin(), log.unsealed_times.end());
    log.unsealed_times.clear();
    if (const auto snapshot = log.select_snapshot(now))
      commands_.push_back({handle, SaveSnapshot{*snapshot}});
  }

  /// Returns `count` commits of 780 bytes.
  const SharedBytes& get_commits(size_t count) {
    SharedBytes& commits = commits_[count];
    if (!commits.empty()) return commits;
    const std::string text(770, 'c');
    const Record record = text;
    const size_t size = get_encoded_commit_size({&record, 1});
    std::string bytes(count * size, '\0');
    for (size_t index = 0; index < count; ++index) encode_commit({&record, 1}, bytes.data() + index * size);
    checksums_[count] = verify_commits(bytes)->checksum;
    return commits = SharedBytes(std::move(bytes));
  }

  Result<void> flush_volume(const SimulatedDevice& device) {
    const Duration start_time = read_thread_cpu_time();
    volume_->submit_commands(commands_);
    RWAL_ASSIGN_OR_RETURN(FlushResult result, volume_->flush({max_flush_bytes_, max_flush_bytes_ / 8}));
    cpu_time_ += read_thread_cpu_time() - start_time;
    commands_.clear();
    growth_bytes_ += result.growth_bytes;
    growth_pace_ = result.growth_pace;
    for (const StoreAdvance& store : result.advances)
      logs_[store.handle].confirm_commits(store.progress.durable_end, device.now);
    for (StoreProgress& progress : result.stores) {
      LoadedLog& log = logs_[progress.handle];
      log.confirm_commits(progress.state.durable_end, device.now);
      log.state = std::move(progress.state);
      min_writable_bytes_ =
          std::min(min_writable_bytes_, batch_count_ > 0 ? log.state.get_writable_bytes() : UINT64_MAX);
    }
    return {};
  }

  void print_results(const SimulatedDevice& device) {
    // As in `rwal bench`, logs with few commits are pooled.
    constexpr size_t kMinPoolSize = 10'000;
    std::vector<Duration> all;
    std::vector<Duration> pool;
    double worst_p99_ms = 0;
    for (StoreHandle handle = 0; handle < log_count_; ++handle) {
      if (is_spare(handle)) continue;
      const LoadedLog& log = logs_[handle];
      all.insert(all.end(), log.latencies.begin(), log.latencies.end());
      pool.insert(pool.end(), log.latencies.begin(), log.latencies.end());
      if (pool.size() < kMinPoolSize) continue;
      worst_p99_ms = std::max(worst_p99_ms, compute_percentile_ms(pool, 0.99));
      pool.clear();
    }
    const double seconds = to_seconds(device.now);
    const auto stored_bytes = static_cast<double>(stored_bytes_);
    fmt::print("p50_ms={:.2f} p99_ms={:.2f} worst_log_p99_ms={:.2f} max_ms={:.2f}\n",
               compute_percentile_ms(all, 0.5), compute_percentile_ms(all, 0.99), worst_p99_ms,
               compute_percentile_ms(all, 1));
    fmt::print(
        "written_per_stored_byte={:.2f} with_prewrites={:.2f} writes_per_second={:.0f} "
        "flushes_per_second={:.0f}\n",
        static_cast<double>(device.byte_count - growth_bytes_) / stored_bytes,
        static_cast<double>(device.byte_count) / stored_bytes,
        static_cast<double>(device.write_count) / seconds, static_cast<double>(device.sync_count) / seconds);
    fmt::print("stored_bytes_per_second={:.0f} ", stored_bytes / seconds);
    fmt::print("flush_cores={:.3f} batches_per_second={:.0f} grown_bytes={} min_writable_bytes={}\n",
               to_seconds(cpu_time_) / seconds, static_cast<double>(batch_count_) / seconds, growth_bytes_,
               min_writable_bytes_);
  }

  std::string directory_;
  uint64_t log_count_ = 250;
  double rate_ = 87'500;
  double zipf_exponent_ = 1;
  double hot_rate_ = 0;
  Duration feed_interval_{};
  Duration stall_duration_{};
  Duration stall_time_{};
  bool has_bulk_log_ = false;
  uint64_t max_flush_bytes_ = 2 * kMiB;
  Duration duration_ = 30s;
  VolumeOptions options_{.node_budget = 4'000'000'000, .random_seed = 1};

  std::unique_ptr<Volume> volume_;
  std::vector<LoadedLog> logs_;
  std::vector<StoreCommand> commands_;
  std::map<size_t, SharedBytes> commits_;
  std::map<size_t, uint32_t> checksums_;
  Duration cpu_time_{};
  GrowthPace growth_pace_ = GrowthPace::kNone;
  Duration slow_growth_time_{};
  uint64_t stored_bytes_ = 0;
  uint64_t growth_bytes_ = 0;
  uint64_t batch_count_ = 0;
  uint64_t min_writable_bytes_ = UINT64_MAX;
};

const CommandRegistration kRunCommand("run", "Append to many logs, and print the latencies and the costs",
                                      make_command<VolumeLoadCommand>);

}  // namespace
}  // namespace rwal
