#include "client/runtime/instance_cache.h"

#include "base/names.h"

namespace rwal {

InstanceCache::~InstanceCache() {
  thread_.run_task([this](ClientCore&) { session_.reset(); });
}

Result<std::optional<ActiveInstance>> InstanceCache::get_active_instance(const std::string& engine,
                                                                         TimePoint deadline) {
  assert_blocking_allowed();
  std::unique_lock lock(mutex_);
  RWAL_ASSIGN_OR_RETURN(const auto* watch, start_watch(engine));
  state_published_.wait_until(lock, deadline, [&] { return watch->is_current || error_; });
  if (watch->is_current) return watch->state.active;
  return make_error(error_.value_or(unavailable_error_));
}

Result<std::optional<ActiveInstance>> InstanceCache::wait_for_instance_change(
    const std::string& engine, const std::optional<ActiveInstance>& previous, TimePoint deadline) {
  assert_blocking_allowed();
  std::unique_lock lock(mutex_);
  RWAL_ASSIGN_OR_RETURN(const auto* watch, start_watch(engine));
  const auto has_changed = [&] { return watch->is_current && watch->state.active != previous; };
  state_published_.wait_until(lock, deadline, [&] { return has_changed() || error_; });
  if (error_) return make_error(*error_);
  return has_changed() ? watch->state.active : previous;
}

std::optional<ActiveInstance> InstanceCache::find_active_instance(const std::string& engine) {
  const std::scoped_lock lock(mutex_);
  const auto watch = start_watch(engine);
  return watch ? (*watch)->state.active : std::nullopt;
}

Result<const DiscoverySession::Watch*> InstanceCache::start_watch(const std::string& engine) {
  if (const auto entry = watches_.find(engine); entry != watches_.end()) return &entry->second;
  RWAL_RETURN_IF_ERROR(validate_name("engine", engine));
  RWAL_RETURN_IF_ERROR(check_watch_limit(watches_.size(), engine));
  thread_.post_task([this, engine](ClientCore& core) {
    if (!session_) session_.emplace(core).set_observer([this] { publish_state(); });
    session_->watch_engine(engine);
  });
  return &watches_[engine];
}

void InstanceCache::publish_state() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [engine, watch] : session_->get_watches()) watches_.at(engine) = watch;
  unavailable_error_ = session_->get_primary_error();
  error_ = session_->get_error();
  if (error_ && error_->code == ErrorCode::kUnsupportedVersion)
    error_->message.insert(0, "the discovery of engines requires a primary of release 0.3: ");
  state_published_.notify_all();
}

}  // namespace rwal
