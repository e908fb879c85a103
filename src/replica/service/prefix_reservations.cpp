#include "replica/service/prefix_reservations.h"

#include <algorithm>
#include <utility>

#include "format/commit.h"

namespace rwal {

void PrefixReservations::reserve_prefix(const OpenWriter& open, uint64_t generation, TimePoint now) {
  is_in_use_ = true;
  // The previous reservation would delay the engine's new generation.
  reservations_.erase(open.name);
  if (open.name.empty() || !open.commit_prefix || !open.reservation_duration) return;
  const std::string& prefix = *open.commit_prefix;
  for (const auto& [engine, other] : reservations_) {
    const bool overlaps = prefix.starts_with(other.commit_prefix) || other.commit_prefix.starts_with(prefix);
    if (overlaps && now < other.end_time) return;
  }
  reservations_[open.name] = {prefix, generation,
                              now + std::clamp(*open.reservation_duration, {}, kMaxReservationDuration)};
}

void PrefixReservations::delay_runs(std::vector<QueuedCommits>& arrivals, TimePoint now) {
  if (!is_in_use_) return;
  std::erase_if(reservations_, [now](const auto& entry) { return entry.second.end_time <= now; });
  if (reservations_.empty() && delayed_runs_.empty()) {
    is_in_use_ = false;
    release_time_ = TimePoint::max();
    return;
  }
  for (QueuedCommits& queued : std::exchange(arrivals, {})) {
    if (!delay_run(queued, now)) arrivals.push_back(std::move(queued));
  }
  const bool is_full = delayed_bytes_ > max_bytes_;
  if (now < release_time_ && !is_full) return;
  release_time_ = TimePoint::max();
  for (auto entry = delayed_runs_.begin(); entry != delayed_runs_.end();) {
    const auto& [generation, delayed] = *entry++;
    if (is_full || delayed.release_time <= now) {
      release_runs(generation, arrivals);
    } else {
      release_time_ = std::min(release_time_, delayed.release_time);
    }
  }
}

void PrefixReservations::release_runs(uint64_t generation, std::vector<QueuedCommits>& arrivals) {
  const auto entry = delayed_runs_.extract(generation);
  if (!entry) return;
  for (QueuedCommits& queued : entry.mapped().runs) {
    delayed_bytes_ -= sizeof queued + queued.commits.commits.size();
    arrivals.push_back(std::move(queued));
  }
}

bool PrefixReservations::delay_run(QueuedCommits& queued, TimePoint now) {
  CommitRun& run = queued.commits;
  TimePoint release_time = queued.arrival_time + run.timeout / 2;
  if (!delayed_runs_.contains(run.generation)) {
    const Reservation* reservation = find_conflict(run);
    if (reservation == nullptr || release_time <= now) return false;
    release_time = std::min(release_time, reservation->end_time);
  }
  DelayedRuns& delayed = delayed_runs_[run.generation];
  delayed.release_time = std::min(delayed.release_time, release_time);
  release_time_ = std::min(release_time_, release_time);
  // The bound would not hold if a run kept its whole frame in memory.
  run.commits = SharedBytes(std::string(run.commits.view()));
  delayed_bytes_ += sizeof queued + run.commits.size();
  delayed.runs.push_back(std::move(queued));
  return true;
}

const PrefixReservations::Reservation* PrefixReservations::find_conflict(const CommitRun& run) const {
  std::vector<Record> records;
  for (std::string_view commits = run.commits.view(); !commits.empty(); records.clear()) {
    consume_commit(commits, records);
    for (const auto& [engine, reservation] : reservations_) {
      if (reservation.generation != run.generation && records.front().starts_with(reservation.commit_prefix))
        return &reservation;
    }
  }
  return nullptr;
}

}  // namespace rwal
