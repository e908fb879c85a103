#include "node/replica_table.h"

#include <ranges>

namespace rwal {

HostedReplica& ReplicaTable::add_replica(ReplicaId id, ReplicaOptions options, ReplicaPorts ports) {
  if (options.shares_connections) {
    options.node_load = &load_;
    options.lease_links = &lease_links_;
    lease_links_.set_max_round_gap(2 * options.get_tick_interval());
  }
  HostedReplica& hosted =
      *(replicas_[id] = std::make_unique<HostedReplica>(id, std::move(options), std::move(ports), *this,
                                                        connections_, environment_.observer));
  id_index_[id] = &hosted;
  load_.set_replica_count(std::ssize(replicas_));
  name_index_[hosted.get_log_name()] = &hosted;
  return hosted;
}

void ReplicaTable::start_replica(HostedReplica& hosted, const OpenedStore& store) {
  hosted.is_started_ = true;
  hosted.replica_->start(now_, store.state, store.tail_damage);
  wake_replica(hosted);
}

void ReplicaTable::remove_replica(ReplicaId id) {
  const auto entry = replicas_.extract(id);
  HostedReplica* hosted = entry.mapped().get();
  connections_.close_connections(*hosted);
  id_index_.erase(id);
  load_.set_replica_count(std::ssize(replicas_));
  if (find_by_name(hosted->get_log_name()) == hosted) name_index_.erase(hosted->get_log_name());
  std::erase(ready_replicas_, hosted);
}

HostedReplica* ReplicaTable::find_by_name(const std::string& log_name) const {
  const auto entry = name_index_.find(log_name);
  return entry != name_index_.end() ? entry->second : nullptr;
}

void ReplicaTable::preload_flush_results(std::span<const ReplicaId> ids) {
  if (!needs_preloading()) return;
  for (const ReplicaId id : ids) id_index_.preload_entry(id);
  for (const ReplicaId id : ids) {
    const HostedReplica* hosted = find_replica(id);
    if (hosted == nullptr) continue;
    Preloader::load_objects(hosted->is_started_);
    preloader_.defer_step([hosted](Preloader& next) {
      if (!hosted->is_started_) return;
      hosted->preload_core(next);
      hosted->replica_->preload_flush_result(next);
    });
  }
  preloader_.run_steps();
}

void ReplicaTable::preload_groups(size_t start_index) {
  for (const HostedReplica* hosted :
       ready_replicas_ | std::views::drop(start_index) | std::views::take(kPreloadedEventCount)) {
    if (hosted->tick_time_ <= now_) {
      hosted->replica_->preload_tick(preloader_);
    } else {
      hosted->replica_->preload_group_end(preloader_);
    }
  }
  preloader_.run_steps();
}

Replica& ReplicaTable::request_tick(HostedReplica& hosted) {
  Replica& replica = wake_replica(hosted);
  hosted.tick_time_ = now_;
  return replica;
}

void ReplicaTable::finish_events() {
  if (lease_links_.finish_round(now_)) wake_timed_replicas();
  wake_due_replicas();
  // A replica can call a service that wakes another one.
  for (size_t index = 0; index < ready_replicas_.size(); ++index) {
    if (index % kPreloadedEventCount == 0 && needs_preloading()) preload_groups(index);
    finish_group(*ready_replicas_[index]);
  }
  ready_replicas_.clear();
  unix_time_offset_.reset();
}

void ReplicaTable::wake_due_replicas() {
  while (!timers_.empty() && timers_.top().first <= now_) {
    const auto [time, id] = timers_.top();
    timers_.pop();
    HostedReplica* hosted = find_replica(id);
    if (hosted == nullptr || hosted->timer_time_ != time) continue;
    hosted->timer_time_ = TimePoint::max();
    if (hosted->tick_time_ <= now_) {
      // No event precedes the tick at the end of this group, so even an overdue one needs no other.
      if (!hosted->is_ready_) begin_group(*hosted);
    } else if (hosted->wakeup_time_ <= now_) {
      wake_replica(*hosted);
    } else {
      update_timer(*hosted);
    }
  }
}

void ReplicaTable::wake_timed_replicas() {
  for (const auto& [id, hosted] : replicas_) {
    if (hosted->is_started_ && hosted->get_replica().get_tick_delay() != Duration::max())
      request_tick(*hosted);
  }
}

void ReplicaTable::resume_replica(HostedReplica& hosted) {
  run_tick(hosted);
  hosted.replica_->finish_events();
}

void ReplicaTable::run_tick(HostedReplica& hosted) {
  if (!unix_time_offset_) unix_time_offset_ = environment_.read_unix_time_offset();
  hosted.replica_->set_unix_time_offset(*unix_time_offset_);
  hosted.replica_->handle_tick();
  hosted.tick_time_ = TimePoint::max();
}

void ReplicaTable::finish_group(HostedReplica& hosted) {
  Replica& replica = *hosted.replica_;
  if (hosted.tick_time_ <= now_) run_tick(hosted);
  replica.finish_events();
  hosted.is_ready_ = false;
  if (const Duration delay = replica.get_tick_delay(); delay != Duration::max())
    hosted.tick_time_ = std::min(hosted.tick_time_, now_ + delay);
  hosted.wakeup_time_ = std::min(hosted.tick_time_, replica.get_next_deadline());
  update_timer(hosted);
}

void ReplicaTable::update_timer(HostedReplica& hosted) {
  if (hosted.wakeup_time_ >= hosted.timer_time_) return;
  hosted.timer_time_ = hosted.wakeup_time_;
  timers_.emplace(hosted.timer_time_, hosted.id_);
}

}  // namespace rwal
