#include "server/archive_service.h"

#include "archive/read/archive_reader.h"
#include "archive/upload/job_runner.h"
#include "archive/upload/read_ahead.h"
#include "format/batch_compaction.h"
#include "platform/core_yield.h"

namespace rwal {
namespace {

constexpr uint64_t kChunkCacheBytes = 32 * kMiB;
constexpr size_t kMaxScanCount = 4;
constexpr size_t kMaxCachedLogCount = 4;

}  // namespace

/// The readers of one log, which share a cache. Only the node's loop uses this object.
struct ArchiveService::LogReaders {
  ArchiveReader prototype;
  /// Each read borrows one, or a new copy of `prototype`.
  std::vector<std::shared_ptr<ArchiveReader>> idle_readers;
};

/// Its tasks can outlive it, so they refer to it only from an event of its replica.
class ArchiveService::LogArchive final : public ArchivePort {
 public:
  LogArchive(ArchiveService& service, Workers& workers, ReplicaId replica, const ReplicaOptions& options)
      : service_(service),
        workers_(workers),
        replica_(replica),
        log_id_(options.log_id),
        object_bytes_(options.archive_object_bytes) {}

  void submit_job(uint64_t job_id, ArchiveJob job) override {
    const auto transferred_bytes = transferred_bytes_[job_id] = std::make_shared<std::atomic<uint64_t>>();
    ArchiveJobRunner runner{
        *service_.store_, log_id_, nullptr, {.object_bytes = object_bytes_}, &workers_.checks};
    if (replica_ != kInitialReplicaId) runner.verified_objects = &service_.verified_objects_;
    const auto* upload = std::get_if<UploadJob>(&job);
    const uint64_t upload_bytes =
        upload != nullptr ? std::min(upload->end.offset - upload->start.offset, object_bytes_) : 0;
    if (upload != nullptr)
      runner.read_local_batches = select_batch_source(upload->end.offset - upload->start.offset);
    const auto run_job = [=, this, &driver = service_.driver_, replica = replica_,
                          job = std::make_shared<const ArchiveJob>(std::move(job))](
                             const UploadBudget::Reservation& reservation) {
      const Duration initial_wait_time = upload_bytes > 0 ? read_core_wait_time() : Duration{};
      ArchiveJobResult result =
          runner.run_job(*job, [&](uint64_t byte_count) { *transferred_bytes = byte_count; });
      if (auto* object = std::get_if<Result<PreparedObject>>(&result); object != nullptr && *object) {
        (*object)->core_wait_time = read_core_wait_time() - initial_wait_time;
        std::shared_ptr<ObjectContent>& content = (*object)->content;
        content = {content.get(), [content, reservation](ObjectContent*) {}};
      }
      driver.post_event(replica, [=, this](Replica& receiver) {
        transferred_bytes_.erase(job_id);
        receiver.handle_archive_result(job_id, result);
      });
    };
    const auto start_job = [run_job, &jobs = workers_.jobs](UploadBudget::Reservation reservation) {
      jobs.submit_task(std::bind_front(run_job, std::move(reservation)));
    };
    if (upload_bytes == 0 || replica_ == kInitialReplicaId) return start_job(nullptr);
    service_.upload_budget_->reserve_bytes(upload_bytes, start_job);
  }

  [[nodiscard]] uint64_t get_transferred_bytes(uint64_t job_id) const override {
    return *transferred_bytes_.at(job_id);
  }

  void read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) override {
    const std::shared_ptr<LogReaders> readers = select_readers();
    std::vector<std::shared_ptr<ArchiveReader>>& idle_readers = readers->idle_readers;
    if (idle_readers.empty()) idle_readers.push_back(std::make_shared<ArchiveReader>(readers->prototype));
    const std::shared_ptr<ArchiveReader> reader = idle_readers.back();
    idle_readers.pop_back();
    // Each of many readers would otherwise keep a whole chunk in memory.
    const bool compacts = request.max_bytes < object_bytes_ / kChunksPerObject / 2;
    workers_.downloads.submit_task([=, &driver = service_.driver_, replica = replica_, epochs = epochs_] {
      reader->set_view(view);
      if (epochs) reader->set_epoch_history(*epochs);
      auto batches = reader->read_batches(request);
      if (batches && compacts) batches = compact_batches(*batches);
      driver.post_event(replica,
                        [readers, reader, read_id, batches = std::move(batches)](Replica& receiver) mutable {
                          readers->idle_readers.push_back(reader);
                          receiver.handle_read_result(read_id, std::move(batches));
                        });
    });
  }

  void set_epoch_history(const std::vector<EpochHistoryEntry>& epochs) override {
    epochs_ = std::make_shared<const std::vector<EpochHistoryEntry>>(epochs);
  }

 private:
  /// A `ReadAhead` has a thread and two reads, so that of a catalog log ends with its job.
  BatchSource select_batch_source(uint64_t backlog_bytes) {
    if (replica_ == kInitialReplicaId) {
      if (!read_ahead_)
        read_ahead_ = std::make_shared<ReadAhead>(std::bind_front(service_.read_store_, replica_));
      return std::bind_front(&ReadAhead::read_batches, read_ahead_);
    }
    // The replica selects its size from its own load, but the flushes of all logs wait for each I/O. Only a
    // log that falls behind needs more than one small I/O for each flush.
    const bool is_behind = backlog_bytes >= 2 * object_bytes_;
    BatchSource source = [&read_store = service_.read_store_, replica = replica_,
                          is_behind](ReadRequest request) {
      request.max_io_bytes = std::min(request.max_io_bytes, is_behind ? 2 * kMinIoBytes : kMinIoBytes / 2);
      return read_store(replica, request);
    };
    if (!is_behind) return source;
    return std::bind_front(&ReadAhead::read_batches, std::make_shared<ReadAhead>(std::move(source)));
  }

  std::shared_ptr<LogReaders> select_readers() {
    std::shared_ptr<LogReaders> readers = readers_.lock();
    if (!readers) {
      readers_ = readers = std::make_shared<LogReaders>(
          LogReaders{ArchiveReader(*service_.store_, log_id_, kChunkCacheBytes, kMaxScanCount)});
    }
    service_.retain_readers(readers);
    return readers;
  }

  ArchiveService& service_;
  Workers& workers_;
  const ReplicaId replica_;
  const LogId log_id_;
  const uint64_t object_bytes_;
  std::shared_ptr<ReadAhead> read_ahead_;  ///< The replica runs one `UploadJob` at a time.
  std::weak_ptr<LogReaders> readers_;
  std::shared_ptr<const std::vector<EpochHistoryEntry>> epochs_;
  /// By job id. Each job's thread updates its value.
  std::map<uint64_t, std::shared_ptr<std::atomic<uint64_t>>> transferred_bytes_;
};

std::unique_ptr<ArchivePort> ArchiveService::open_port(ReplicaId replica, const ReplicaOptions& options) {
  const bool is_initial = replica == kInitialReplicaId;
  if (!is_initial && !shared_workers_) shared_workers_.emplace(kMaxSharedThreadCount);
  return std::make_unique<LogArchive>(*this, is_initial ? initial_workers_ : *shared_workers_, replica,
                                      options);
}

void ArchiveService::retain_readers(const std::shared_ptr<LogReaders>& readers) {
  std::erase(recent_readers_, readers);
  recent_readers_.push_back(readers);
  if (recent_readers_.size() <= kMaxCachedLogCount) return;
  // The destructor of a cache waits for its downloads.
  shared_workers_->downloads.submit_task([expired = std::move(recent_readers_.front())] {});
  recent_readers_.pop_front();
}

}  // namespace rwal
