#include "archive/upload/recycling_check.h"

#include <algorithm>
#include <atomic>
#include <map>

#include "archive/read/object_stream.h"
#include "archive/upload/batch_probe.h"

namespace rwal {
namespace {

/// An object that is intact, or in cold storage.
struct PresentObject {
  ObjectName name;
  std::optional<ChainPoint> previous;  ///< Unknown in cold storage.
};

class RecordedRangeChecker {
 public:
  RecordedRangeChecker(ObjectStore& store, LogId log_id, const RecyclingCheckJob& job,
                       const ProgressHandler& report_progress, const VerifiedObjects* verified_objects)
      : store_(store),
        log_id_(log_id),
        job_(job),
        report_progress_(report_progress),
        verified_objects_(verified_objects) {}

  /// Verifies each object that ends within the range.
  Result<void> download_objects(WorkerPool& workers) {
    std::vector<ObjectName> names;
    RWAL_RETURN_IF_ERROR(
        visit_objects(store_, log_id_, job_.start.batch_index + 1, [&](const ObjectName& name) {
          if (name.last_batch_index > job_.end.get_index()) return false;
          names.push_back(name);
          return true;
        }));
    const size_t max_download_count = select_download_count(names.size());
    std::deque<std::future<Result<PresentObject>>> downloads;
    Result<void> status;
    // The downloads refer to this object, so each must end also after an error.
    for (auto name = names.begin(); !downloads.empty() || (status && name != names.end());) {
      for (; status && name != names.end() && downloads.size() < max_download_count; ++name)
        downloads.push_back(workers.submit_call([this, name] { return download_object(*name); }));
      const Result<PresentObject> object = downloads.front().get();
      downloads.pop_front();
      if (object) objects_.emplace(object->name.last_batch_index, *object);
      if (status && !object && !is_damage(object)) status = make_error(object.error());
    }
    return status;
  }

  /// Follows the recorded chain backward, so that an object of another branch cannot replace a lost one.
  Result<RecyclingCheck> follow_chain() {
    BatchProbe probe(store_, log_id_, job_.view);
    std::optional<ChainPoint> point = job_.end;
    for (BatchIndex index = job_.end.get_index(); index > job_.start.batch_index;) {
      const PresentObject* object = find_object(index, point);
      std::optional<BatchIndex> start_index;
      if (object != nullptr) {
        start_index = object->name.first_batch_index;
        point = object->previous;
      } else {
        RWAL_ASSIGN_OR_RETURN(start_index, probe.find_object_start(index, ProbeDepth::kAllBytes));
        if (!start_index) return RecyclingCheck{index};
        report_progress_(++downloaded_bytes_);
        point.reset();
      }
      index = std::min(index, *start_index) - 1;
    }
    return RecyclingCheck{};
  }

 private:
  /// A download holds one chunk in memory, so more small objects fit.
  [[nodiscard]] size_t select_download_count(size_t object_count) const {
    constexpr size_t kSmallObjectFactor = 4;
    constexpr uint64_t kSmallObjectBytes = 512 * kKiB;
    const bool are_objects_small =
        job_.end.position.offset - job_.start.offset < object_count * kSmallObjectBytes;
    return kObjectsPerRecyclingCheck * (are_objects_small ? kSmallObjectFactor : 1);
  }

  Result<PresentObject> download_object(const ObjectName& name) {
    const auto verified = verified_objects_ != nullptr ? verified_objects_->find_object(name) : std::nullopt;
    // Otherwise the second download tells damage from other errors.
    if (verified && download_fingerprint(name) == verified->fingerprint)
      return PresentObject{name, verified->previous};
    const auto object = stream_chunks(
        store_, name, [](const Chunk&) {},
        [this](std::string_view bytes) { report_progress_(downloaded_bytes_ += bytes.size()); });
    RWAL_RETURN_IF_ERROR(ignore_cold_storage(object));
    return PresentObject{name, object ? std::optional(object->header.get_previous()) : std::nullopt};
  }

  std::optional<ObjectFingerprinter::Fingerprint> download_fingerprint(const ObjectName& name) {
    ObjectFingerprinter fingerprinter;
    const Result<void> result = store_.stream_object(name.format_data_key(), [&](std::string_view bytes) {
      report_progress_(downloaded_bytes_ += bytes.size());
      fingerprinter.add_bytes(bytes);
      return Result<void>();
    });
    return result ? std::optional(fingerprinter.finish_fingerprint()) : std::nullopt;
  }

  /// Returns an object that ends with batch `index`, and at `point` if that is known.
  [[nodiscard]] const PresentObject* find_object(BatchIndex index,
                                                 const std::optional<ChainPoint>& point) const {
    const auto [first, last] = objects_.equal_range(index);
    const auto match = std::find_if(
        first, last, [&](const auto& entry) { return !point || entry.second.name.ends_at(*point); });
    return match == last ? nullptr : &match->second;
  }

  ObjectStore& store_;
  LogId log_id_;
  const RecyclingCheckJob& job_;
  const ProgressHandler& report_progress_;
  const VerifiedObjects* verified_objects_;
  std::atomic<uint64_t> downloaded_bytes_ = 0;
  std::multimap<BatchIndex, PresentObject> objects_;  ///< By their last batch.
};

}  // namespace

Result<RecyclingCheck> check_recorded_objects(ObjectStore& store, LogId log_id, const RecyclingCheckJob& job,
                                              WorkerPool& workers, const ProgressHandler& report_progress,
                                              const VerifiedObjects* verified_objects) {
  RecordedRangeChecker checker(store, log_id, job, report_progress, verified_objects);
  RWAL_RETURN_IF_ERROR(checker.download_objects(workers));
  return checker.follow_chain();
}

}  // namespace rwal
