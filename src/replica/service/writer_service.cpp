#include "replica/service/writer_service.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>

#include "replica/log/names.h"
#include "replica/service/engine_registry.h"
#include "replica/service/shared_limit.h"
#include "replica/service/writer_ownership.h"

namespace rwal {
namespace {

/// A client that crashes repeatedly with many writers must not prevent reopenings or takeovers.
bool is_entitled_to_reserve(const OpenWriter& open) { return open.writer_id != 0 || !open.name.empty(); }

constexpr uint64_t kMinWriterWindowBytes = 16 * kKiB;
/// Bounds a round to a few milliseconds beyond the work for its own arrivals.
constexpr size_t kMaxBufferDrainCount = 1024;
constexpr size_t kMaxPreloadedRunCount = 4;

SpaceClass get_space_class(const OpenWriter& open) {
  // A writer that only needs a new generation cannot use it until commits fit again.
  const bool is_named = !open.name.empty();
  if (is_named && (open.writer_id == 0 || open.previous_generation != 0)) return SpaceClass::kRecovery;
  return open.previous_generation != 0 ? SpaceClass::kResolution : SpaceClass::kCommit;
}

/// Returns the id of the named writer that sent `open`, or zero if `open` takes the name.
Result<uint64_t> find_named_writer_id(const LogState& tail, const OpenWriter& open) {
  RWAL_RETURN_IF_ERROR(validate_table_key("writer", open.name, tail.writers.names));
  if (open.writer_id != 0) {
    RWAL_RETURN_IF_ERROR(tail.writers.check_name_holder(open.name, open.writer_id));
    return open.writer_id;
  }
  if (const auto holder = tail.writers.names.find(open.name);
      holder != tail.writers.names.end() && holder->second.open_token == open.open_token)
    return holder->second.writer_id;
  const RequestResult* result = tail.requests.find_result(open.open_token);
  if ((result != nullptr && open.unanswered_count < result->min_unanswered_count) ||
      open.min_result_index.value_or(UINT64_MAX) < tail.requests.expired_result_count) {
    return make_error(ErrorCode::kUnavailable, "a later copy of open_token={:016x} may have been applied",
                      open.open_token);
  }
  return 0;
}

}  // namespace

void WriterService::handle_open(ConnectionId connection, const ClientHello& client, const OpenWriter& open,
                                std::optional<Duration> lease_timeout) {
  if (sequencer_.get_tail_state().sealed_log_id == options_.log_id) {
    const Error reason =
        format_error(ErrorCode::kLogMismatch, "`rwal log delete` has sealed log_name={}", options_.log_name);
    return network_.send(connection, WriterEnded{reason, open.open_token});
  }
  const Result<Session*> added = admit_session(connection, client, open.open_token);
  if (!added) return network_.send(connection, WriterEnded{added.error(), open.open_token});
  Session& session = **added;
  intake_.take_commits(session.id);
  sessions_.set_generation(session, 0);
  if (open.previous_generation == 0) expiry_.mark_finished(session.awaited_generation);
  set_awaited_generation(session, open.previous_generation);
  const Result<WriterOpenRecord> record = append_open_record(open, client, lease_timeout);
  if (record) {
    session.writer_id = record->writer_id;
    session.opening_generation = record->generation;
    sessions_.set_generation(session, record->generation);
    reservations_.reserve_prefix(open, record->generation, now_);
    sequencer_.defer_action([this, connection, record = *record, end_lsn = sequencer_.get_end_lsn()] {
      send_opened(connection, record, end_lsn);
    });
  } else if (record.error().code == ErrorCode::kWriterFenced ||
             record.error().code == ErrorCode::kPermissionDenied) {
    // The record that took the name may still be uncommitted.
    sequencer_.defer_action([this, connection, ended = WriterEnded{record.error(), open.open_token}] {
      network_.send(connection, ended);
    });
  } else {
    network_.send(connection, WriterEnded{record.error(), open.open_token});
  }
}

Result<void> WriterService::handle_commits(ConnectionId connection, SubmitCommits commits) {
  for (CommitRun& run : commits.runs) {
    Session* session = sessions_.find_by_generation(run.generation);
    // The writer sent this run before it received the end of its generation.
    if (session == nullptr || session->connection != connection) continue;
    if (run.first_sequence != session->next_sequence) {
      return make_error(ErrorCode::kProtocolViolation, "generation={} sent first_sequence={}, expected {}",
                        run.generation, run.first_sequence, session->next_sequence);
    }
    if (run.first_sequence == 1) expiry_.mark_finished(session->reported_generation);
    session->next_sequence += run.summary.commit_count;
    run.timeout = std::clamp<Duration>(run.timeout, {}, std::chrono::hours(24));
    const TimePoint refusal_time =
        now_ + run.timeout - std::min(run.timeout / 2, 3 * options_.get_tick_interval());
    arrivals_.push_back({session->id, std::move(run), now_, refusal_time});
  }
  return {};
}

void WriterService::preload_commits(Preloader& preloader, const SubmitCommits& commits) const {
  Preloader::load_prefix(*this, arrivals_);
  preloader.defer_step([this](Preloader& /*next*/) { Preloader::load_next_element(arrivals_); });
  for (const CommitRun& run : commits.runs | std::views::take(kMaxPreloadedRunCount))
    sessions_.preload_session(preloader, run.generation);
}

void WriterService::preload_state(Preloader& preloader) const {
  Preloader::load_prefix(*this, unconfirmed_);
  reservations_.preload_state();
  intake_.preload_state();
  preloader.defer_step([this](Preloader& next) {
    unconfirmed_.preload_ends();
    for (const QueuedCommits& queued : arrivals_ | std::views::take(kMaxPreloadedRunCount))
      sequencer_.preload_commits(next, queued.commits.generation);
  });
}

void WriterService::preload_confirmations(Preloader& preloader) const {
  if (unconfirmed_.empty()) return;
  preloader.defer_step(
      [this](Preloader& next) { network_.preload_connection(next, unconfirmed_.front().connection); });
}

void WriterService::handle_release(ConnectionId connection, const ReleaseWriter& release) {
  Session* session = sessions_.find_by_token(connection, release.open_token);
  if (session == nullptr) return;
  const Generation* generation = sequencer_.get_tail_state().writers.find_generation(release.generation);
  // If the record is refused, the generation expires later.
  if (generation != nullptr && generation->writer_id == session->writer_id)
    std::ignore = forget_generation(release.generation, SpaceClass::kCommit);
  if (!release.is_closed) return;
  expiry_.mark_finished(session->awaited_generation);
  expiry_.mark_finished(session->reported_generation);
  close_session(*session);
}

Result<void> WriterService::seal_log(const SealRecord& seal) {
  if (!options_.shares_connections || seal.log_id != options_.log_id)
    return make_error(ErrorCode::kLogMismatch, "log_name={} is not a created log with log_id={:016x}",
                      options_.log_name, seal.log_id);
  if (sequencer_.get_tail_state().sealed_log_id == seal.log_id) return {};
  if (get_writer_count() > 0 || sequencer_.get_end_lsn() != seal.last_lsn) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the log is in use: it has writer_count={} and last_lsn={}, expected 0 and {}",
                      get_writer_count(), sequencer_.get_end_lsn(), seal.last_lsn);
  }
  return sequencer_.append_record(seal, SpaceClass::kRecovery);
}

void WriterService::handle_disconnect(ConnectionId connection) {
  while (Session* session = sessions_.find_by_connection(connection)) close_session(*session);
}

void WriterService::sequence_commits() {
  if (intake_.empty() && arrivals_.empty() && buffer_.empty()) return;
  if (const auto space = sequencer_.check_log_space(SpaceClass::kCommit); !space) {
    queue_all_runs();
    while (!intake_.empty())
      refuse_commits(intake_.take_commits(intake_.get_earliest_session()), space.error());
    return;
  }
  const auto [max_bytes, max_light_bytes] = sequencer_.get_admission_limits();
  uint64_t byte_count = 0;
  const auto sequence_directly = [&](QueuedCommits&& queued) {
    if (sessions_.find_by_generation(queued.commits.generation) != nullptr)
      byte_count += sequence_run(std::move(queued));
  };
  size_t remaining_count = arrivals_.size() + kMaxBufferDrainCount;
  auto arrival = arrivals_.begin();
  for (; arrival != arrivals_.end() && intake_.empty() && buffer_.empty() && byte_count < max_bytes;
       ++arrival)
    sequence_directly(std::move(*arrival));
  arrivals_.erase(arrivals_.begin(), arrival);
  queue_arrivals();
  // With equal shares, the backlog of the busiest writer would wait for that of all others.
  while (!intake_.empty() && byte_count < max_bytes && sequencer_.is_draining_backlog())
    byte_count += sequence_run(intake_.pop_earliest());
  while (!intake_.empty() && byte_count < (intake_.has_light_writer() ? max_light_bytes : max_bytes))
    byte_count += sequence_run(intake_.pop());
  for (; remaining_count > 0 && intake_.empty() && !buffer_.empty() && byte_count < max_bytes;
       --remaining_count)
    sequence_directly(buffer_.pop());
}

void WriterService::queue_arrivals() {
  if (arrivals_.empty() && buffer_.empty()) return;
  const bool uses_buffer =
      !buffer_.empty() || (intake_.empty() && sessions_.size() >= kMinWriterCountForBuffering);
  size_t remaining_count = arrivals_.size() + kMaxBufferDrainCount;
  for (QueuedCommits& queued : arrivals_) {
    if (uses_buffer) {
      buffer_.push(std::move(queued));
    } else {
      queue_run(std::move(queued));
    }
  }
  arrivals_.clear();
  for (; remaining_count > 0 && !buffer_.empty() && (!intake_.empty() || buffer_.get_due_time() <= now_);
       --remaining_count)
    queue_run(buffer_.pop());
}

void WriterService::queue_all_runs() {
  queue_arrivals();
  while (!buffer_.empty()) queue_run(buffer_.pop());
}

void WriterService::queue_run(QueuedCommits queued) {
  if (sessions_.find_by_generation(queued.commits.generation) == nullptr) return;
  // The bound on the queue would not hold if a run kept its whole frame in memory.
  queued.commits.commits = SharedBytes(std::string(queued.commits.commits.view()));
  intake_.push(std::move(queued));
  for (const SessionId session : intake_.list_excess_sessions()) {
    refuse_commits(intake_.take_commits(session),
                   format_error(ErrorCode::kOverloaded, "the writer exceeds its share of max_intake_bytes={}",
                                options_.max_intake_bytes));
  }
}

std::vector<IntakeBacklog> WriterService::list_backlogs() const {
  std::vector<IntakeBacklog> backlogs = intake_.list_backlogs();
  for (IntakeBacklog& backlog : backlogs)
    backlog.process_path = get_process_path(sessions_.get_hello(backlog.client));
  return backlogs;
}

void WriterService::refuse_backlog(const IntakeBacklog& backlog) {
  refuse_commits(intake_.take_commits({backlog.client, backlog.writer}),
                 format_error(ErrorCode::kOverloaded,
                              "the writer exceeds its share of the intake_bytes={} of all logs on node={}",
                              options_.memory_budget->get_intake_pool().max_bytes, options_.node));
}

uint64_t WriterService::sequence_run(QueuedCommits queued) {
  if (const auto result = check_run(queued); !result) {
    std::list<QueuedCommits> refused = intake_.take_commits(queued.session);
    refused.push_front(std::move(queued));
    refuse_commits(refused, result.error());
    return 0;
  }
  const uint64_t byte_count = sizeof(EntryHeader) + queued.commits.commits.size();
  ConfirmedRun confirmed{queued.commits.generation,
                         {queued.commits.first_sequence, queued.commits.summary.commit_count}};
  confirmed.run.first_lsn = sequencer_.append_commits(std::move(queued.commits), queued.arrival_time);
  unconfirmed_.push_back({sessions_.find_by_generation(confirmed.generation)->connection, confirmed});
  return byte_count;
}

Result<void> WriterService::check_run(const QueuedCommits& queued) const {
  const CommitRun& run = queued.commits;
  const Generation* generation = sequencer_.get_tail_state().writers.find_generation(run.generation);
  if (generation == nullptr || generation->is_closed)
    return make_error(ErrorCode::kGenerationClosed, "generation={} is closed", run.generation);
  if (run.summary.max_commit_bytes > options_.max_commit_bytes) {
    return make_error(ErrorCode::kTooLarge, "commit_bytes={} exceeds max_commit_bytes={}",
                      run.summary.max_commit_bytes, options_.max_commit_bytes);
  }
  // Once it has an lsn, a late commit can only end as unknown.
  if (const Duration commit_time = sequencer_.estimate_commit_time();
      now_ + commit_time > queued.arrival_time + run.timeout) {
    return make_error(ErrorCode::kOverloaded, "the expected commit_time={}s exceeds the remaining timeout",
                      to_seconds(commit_time));
  }
  return {};
}

void WriterService::confirm_commits() {
  const Lsn commit_lsn = log_.get_committed_end().lsn;
  const auto has_committed_run = [&] {
    return !unconfirmed_.empty() && unconfirmed_.front().confirmed.run.first_lsn <= commit_lsn;
  };
  if (!has_committed_run()) return;
  const uint64_t previous_count = counters_.confirmed_count;
  // In the order of each connection's oldest commit.
  boost::container::small_vector<std::pair<ConnectionId, CommitsConfirmed>, 4> messages;
  boost::unordered_flat_map<ConnectionId, size_t> message_indexes;
  for (; has_committed_run(); unconfirmed_.pop_front()) {
    const auto& [connection, confirmed] = unconfirmed_.front();
    counters_.confirmed_count += confirmed.run.commit_count;
    // Most logs confirm on one connection, which needs no entry.
    const size_t index = messages.empty() || messages.front().first == connection
                             ? 0
                             : message_indexes.try_emplace(connection, messages.size()).first->second;
    if (index == messages.size())
      messages.emplace_back(connection,
                            CommitsConfirmed{.window_bytes = get_writer_window_bytes(connection)});
    messages[index].second.runs.push_back(confirmed);
  }
  // Waiting longer merges no frames if a connection has about one commit in each flush.
  const bool can_coalesce = counters_.confirmed_count - previous_count >= 2 * messages.size();
  for (auto& [connection, message] : messages) {
    if (can_coalesce) message.connections_per_thread = messages.size() / options_.network_thread_count;
    network_.send(connection, std::move(message));
  }
}

void WriterService::refuse_overdue_commits(bool has_standby) {
  while (intake_.get_refusal_time() <= now_) {
    refuse_commits(
        intake_.take_commits(intake_.get_earliest_session()),
        has_standby ? format_error(ErrorCode::kOverloaded, "the timeout expired behind uncommitted_bytes={}",
                                   log_.get_uncommitted_bytes())
                    : format_error(ErrorCode::kUnavailable, "primary={} has no standby", options_.node));
  }
}

void WriterService::end_writers(const Error& reason) {
  const Message message = WriterEnded{reason};
  for (const ConnectionId connection : sessions_.list_connections()) network_.send(connection, message);
}

Result<WriterService::Session*> WriterService::admit_session(ConnectionId connection,
                                                             const ClientHello& client, uint64_t open_token) {
  if (Session* session = sessions_.find_by_token(connection, open_token)) return session;
  RWAL_RETURN_IF_ERROR(sequencer_.check_deferral_limit());
  RWAL_ASSIGN_OR_RETURN(Session* const evicted, sessions_.select_eviction(connection, client));
  if (evicted != nullptr) evict_session(*evicted);
  return &sessions_.add_session(connection, client, open_token);
}

void WriterService::evict_session(Session& session) {
  const Error reason = format_error(
      ErrorCode::kOverloaded, "the primary serves max_writer_count={}, and this process has the most writers",
      kMaxWriterCount);
  apply_reservations();
  reservations_.release_runs(session.generation, arrivals_);
  queue_all_runs();
  if (const auto queued = intake_.take_commits(session.id); !queued.empty()) refuse_commits(queued, reason);
  if (session.generation != 0) {
    // The refusal must follow the generation's `WriterOpened`, which may still be deferred.
    sequencer_.defer_action([this, connection = session.connection,
                             refused = CommitsRefused{session.generation, session.next_sequence, reason}] {
      network_.send(connection, refused);
    });
  }
  for (const uint64_t generation : {session.awaited_generation, session.opening_generation})
    expiry_.set_kind(generation, GenerationExpiry::Kind::kEvicted);
  remove_session(session);
}

void WriterService::remove_session(Session& session) {
  set_awaited_generation(session, 0);
  intake_.remove_session(session.id);
  sessions_.remove_session(session);
}

void WriterService::close_session(Session& session) {
  // No client learns of this generation, so none would release it. If the record is refused, it expires
  // later.
  if (session.opening_generation != 0)
    std::ignore = forget_generation(session.opening_generation, SpaceClass::kCommit);
  remove_session(session);
}

void WriterService::set_awaited_generation(Session& session, uint64_t generation) {
  if (sequencer_.get_tail_state().writers.find_generation(generation) == nullptr) generation = 0;
  expiry_.add_reference(generation);
  expiry_.remove_reference(std::exchange(session.awaited_generation, generation));
}

Result<void> WriterService::forget_generation(uint64_t generation, SpaceClass space_class) {
  RWAL_RETURN_IF_ERROR(sequencer_.append_record(
      WriterCloseRecord{.generation = generation, .is_forgotten = true}, space_class));
  expiry_.remove_generation(generation);
  return {};
}

Result<void> WriterService::expire_generations(const OpenWriter& open) {
  const bool may_use_reserve = is_entitled_to_reserve(open);
  RWAL_ASSIGN_OR_RETURN(uint64_t generation, expiry_.select_generation(may_use_reserve));
  // Two for each open let the table shrink again.
  for (int count = 0; count < 2 && generation != 0; ++count) {
    RWAL_RETURN_IF_ERROR(forget_generation(generation, get_space_class(open)));
    generation = expiry_.select_generation(may_use_reserve).value_or(0);
  }
  return {};
}

Result<WriterOpenRecord> WriterService::append_open_record(const OpenWriter& open, const ClientHello& client,
                                                           std::optional<Duration> lease_timeout) {
  RWAL_RETURN_IF_ERROR(sequencer_.check_deferral_limit());
  const WriterTable& writers = sequencer_.get_tail_state().writers;
  WriterOpenRecord record{.writer_id = open.writer_id,
                          .generation = writers.next_generation,
                          .name = open.name,
                          .open_token = open.open_token};
  if (!open.name.empty()) {
    RWAL_ASSIGN_OR_RETURN(record.writer_id, find_named_writer_id(sequencer_.get_tail_state(), open));
  }
  RWAL_ASSIGN_OR_RETURN(record.owner, authorize_writer_open(options_, sequencer_.get_tail_state(), open,
                                                            client, lease_timeout.has_value()));
  if (record.writer_id == 0) record.writer_id = random_() | 1U;
  if (const Generation* previous = writers.find_generation(open.previous_generation);
      previous != nullptr && previous->writer_id == record.writer_id) {
    record.previous_generation = open.previous_generation;
  }
  if (open.commit_prefix && !open.commit_prefix->empty())
    RWAL_RETURN_IF_ERROR(validate_name_size("commit_prefix", *open.commit_prefix));
  RWAL_RETURN_IF_ERROR(expire_generations(open));
  record.lease_timeout = lease_timeout;
  const LogState& tail = sequencer_.get_tail_state();
  const auto takeover = plan_prefix_period(tail, open, sequencer_.get_end_lsn() + 1);
  if (takeover && tail.format_version < kEngineFormatVersion) record.period = takeover->period;
  RWAL_RETURN_IF_ERROR(sequencer_.append_record(record, get_space_class(open)));
  expiry_.add_generation(record.generation, is_entitled_to_reserve(open));
  // An earlier copy can still arrive, and must not take the name back from a later holder.
  if (open.unanswered_count > 0) {
    sequencer_.attach_record(
        RequestRecord{{.token = open.open_token, .min_unanswered_count = open.unanswered_count}});
  }
  if (takeover && !record.period) sequencer_.attach_record(*takeover);
  return record;
}

void WriterService::send_opened(ConnectionId connection, const WriterOpenRecord& record, Lsn end_lsn) {
  if (Session* session = sessions_.find_by_token(connection, record.open_token);
      session != nullptr && session->opening_generation == record.generation) {
    session->opening_generation = 0;
    session->reported_generation = record.previous_generation;
    set_awaited_generation(*session, record.generation);
  }
  expiry_.remove_reference(record.generation);
  WriterOpened opened{.writer_id = record.writer_id,
                      .generation = record.generation,
                      .end_lsn = end_lsn,
                      .window_bytes = get_writer_window_bytes(connection),
                      .open_token = record.open_token,
                      .max_commit_bytes = options_.max_commit_bytes};
  if (const Generation* previous = log_.get_state().writers.find_generation(record.previous_generation)) {
    opened.previous = {previous->last_sequence, previous->runs};
  }
  network_.send(connection, std::move(opened));
}

void WriterService::refuse_commits(const std::list<QueuedCommits>& refused, const Error& reason) {
  for (const QueuedCommits& queued : refused)
    counters_.refusal_counts[reason.code] += queued.commits.summary.commit_count;
  const QueuedCommits& first = refused.front();
  Session& session = *sessions_.find_by_generation(first.commits.generation);
  sessions_.set_generation(session, 0);
  network_.send(session.connection,
                CommitsRefused{first.commits.generation, first.commits.first_sequence, reason});
}

uint64_t WriterService::get_writer_window_bytes(ConnectionId connection) {
  // Together the waiting writers may send a few admission windows, which keeps the intake queue short.
  const uint64_t total_bytes = std::min(4 * sequencer_.get_window_bytes(), options_.max_intake_bytes / 2);
  const Session* session = intake_.empty() || sequencer_.is_draining_backlog()
                               ? nullptr
                               : sessions_.find_by_connection(connection);
  return std::max(kMinWriterWindowBytes, session == nullptr
                                             ? total_bytes
                                             : intake_.compute_writer_share(session->id.client, total_bytes));
}

}  // namespace rwal
