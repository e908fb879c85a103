#include "client/core/writer_channel.h"

#include "client/core/prefetch.h"
#include "client/core/writer_session.h"

namespace rwal {
namespace {

constexpr RetryPolicy kWriterPolicy{.max_backoff = std::chrono::milliseconds(250),
                                    .receive_timeout = std::chrono::seconds(1),
                                    .purpose = ConnectionPurpose::kCommits,
                                    .probes_primary = true,
                                    .follows_candidate = true};

/// Many times the primary's work for one `OpenWriter`, so that retries use a small part of its loop.
constexpr Duration kReopenIntervalPerWriter = std::chrono::microseconds(100);

/// The primary can sequence only whole frames, so a backlog travels in several.
constexpr size_t kTargetFrameBytes = 32 * kKiB;

WriterSession* find_writer(const auto& writers, uint64_t key) {
  const auto entry = writers.find(key);
  return entry == writers.end() ? nullptr : entry->second;
}

}  // namespace

WriterChannel::WriterChannel(ClientCore& core) : Session(core, kWriterPolicy) {}

void WriterChannel::prefetch_state() const { prefetch_bytes(this, sizeof(*this) - sizeof(standby_)); }

void WriterChannel::remove_writer(uint64_t open_token, uint64_t generation) {
  const WriterSession* writer = writers_.extract(open_token).mapped();
  std::erase_if(backlog_writers_, [writer](const auto& entry) { return entry.second == writer; });
  writers_by_generation_.erase(generation);
  if (!writers_.empty()) return;
  is_connection_requested_ = false;
  standby_.set_primary_address({});
  disconnect();
}

void WriterChannel::route_generation(WriterSession& writer, uint64_t previous_generation,
                                     uint64_t generation) {
  writers_by_generation_.erase(previous_generation);
  writers_by_generation_[generation] = &writer;
}

bool WriterChannel::request_connection() {
  if (is_connected()) return true;
  if (!std::exchange(is_connection_requested_, true)) schedule_advance();
  return false;
}

void WriterChannel::request_send(SendingWriter& entry, TimePoint submit_time) {
  if (submit_time < connect_time_ || backlog_limit_.is_active(get_time())) {
    backlog_writers_.emplace(submit_time, &entry.writer);
  } else {
    sending_writers_.push_back(entry);
  }
  schedule_advance();
}

void WriterChannel::add_waiting_count(int difference) {
  const bool was_waiting = waiting_count_ > 0;
  waiting_count_ += difference;
  if (was_waiting != (waiting_count_ > 0)) schedule_advance();
}

void WriterChannel::update_unanswered_bytes(uint64_t old_bytes, uint64_t new_bytes) {
  if (backlog_limit_.is_reached(get_time())) schedule_advance();
  backlog_limit_.update_bytes(get_time(), old_bytes, new_bytes);
}

Duration WriterChannel::get_reopen_interval() const {
  return (std::ssize(writers_) - 1) * kReopenIntervalPerWriter;
}

size_t WriterChannel::select_lane() {
  return find_link() != nullptr ? loop_.get_coalescer().select_lane(get_peer().address)
                                : Coalescer::kDefaultLaneIndex;
}

void WriterChannel::handle_message(Message& message) {
  prefetch_state();
  if (const auto* confirmed = std::get_if<CommitsConfirmed>(&message)) {
    handle_confirmed(*confirmed);
  } else if (const auto* refused = std::get_if<CommitsRefused>(&message)) {
    if (auto* writer = find_writer(writers_by_generation_, refused->generation))
      writer->handle_refused(*refused);
  } else if (const auto* opened = std::get_if<WriterOpened>(&message)) {
    reset_backoff();
    if (auto* writer = find_writer(writers_, opened->open_token)) writer->handle_opened(*opened);
  } else if (const auto* ended = std::get_if<WriterEnded>(&message)) {
    if (ended->open_token == 0 || ended->reason.code == ErrorCode::kNotPrimary)
      return fail_connection(ended->reason);
    if (auto* writer = find_writer(writers_, ended->open_token)) writer->handle_ended(ended->reason);
  } else {
    fail_on_unexpected_message(message);
  }
}

void WriterChannel::handle_confirmed(const CommitsConfirmed& confirmed) {
  Duration max_latency{};
  for (const auto& [generation, run] : confirmed.runs) {
    if (auto* writer = find_writer(writers_by_generation_, generation))
      max_latency = std::max(max_latency, writer->handle_confirmed(run, confirmed.window_bytes));
  }
  backlog_limit_.record_confirmation(get_time(), max_latency);
  if (find_link() != nullptr) {
    loop_.get_coalescer().record_channel_confirmation(max_latency, latency_period_index_);
  } else {
    loop_.get_coalescer().record_confirmation(max_latency, confirmed.connections_per_thread);
  }
}

void WriterChannel::handle_connection_failure(const Error& cause) {
  for (const auto& [open_token, writer] : writers_) writer->handle_connection_failure(cause);
}

TimePoint WriterChannel::advance() {
  if (take_topology_change()) {
    fail_if_primary_changed();
    if (get_watcher().is_catalog_log()) update_replica_links();
    if (get_watcher().has_log_ended()) {
      for (const auto& [open_token, writer] : writers_) writer->schedule_advance();
    }
  }
  fail_on_receive_timeout();
  if (is_connection_requested_) open_requested_connection();
  while (has_sendable_run() && has_output_space()) send_runs();
  if (has_sendable_run() && is_connected()) loop_.get_scheduler().defer_task(*this);
  set_message_expected(waiting_count_ > 0);
  return std::min(get_connection_deadline(),
                  backlog_limit_.is_reached(get_time()) ? backlog_limit_.get_end_time() : kNoDeadline);
}

void WriterChannel::open_requested_connection() {
  if (const auto primary = find_primary(); primary && !is_connected()) standby_.hand_over(*primary, *this);
  if (!connect_to_primary()) return;
  is_connection_requested_ = false;
  connect_time_ = get_time();
  if (!get_watcher().is_catalog_log()) standby_.set_primary_address(get_peer().address);
  for (const auto& [open_token, writer] : writers_) writer->schedule_advance();
}

WriterSession& WriterChannel::take_sending_writer() {
  // Under the limit, `backlog_writers_` may never become empty.
  if (!backlog_writers_.empty() && (sending_writers_.empty() || !backlog_limit_.is_active(get_time())))
    return *backlog_writers_.extract(backlog_writers_.begin()).mapped();
  WriterSession& writer = sending_writers_.front().writer;
  sending_writers_.pop_front();
  return writer;
}

void WriterChannel::update_replica_links() {
  const std::vector<NodeAddress>& replicas = get_watcher().get_topology().nodes;
  if (std::ranges::equal(replica_links_, replicas, {}, &NodeLink::get_address, &NodeAddress::address)) return;
  std::vector<std::shared_ptr<NodeLink>> links;
  links.reserve(replicas.size());
  for (const NodeAddress& replica : replicas)
    links.push_back(loop_.acquire_link(replica.address, ConnectionPurpose::kCommits));
  replica_links_ = std::move(links);
}

void WriterChannel::send_runs() {
  Message& frame = loop_.get_commit_frame();
  std::vector<CommitRun>& runs = std::get<SubmitCommits>(frame).runs;
  const auto send_frame = [&] {
    if (!runs.empty()) send(frame);
    runs.clear();
  };
  size_t byte_count = 0;
  while (byte_count < kTargetFrameBytes && has_sendable_run()) {
    std::optional<CommitRun> run = take_sending_writer().take_run();
    if (!run) continue;
    // The largest commit fills a frame by itself.
    if (run->commits.size() > kMaxSubmitBytes) send_frame();
    byte_count += sizeof(CommitRun) + run->commits.size();
    runs.push_back(std::move(*run));
  }
  send_frame();
  record_sent_bytes(byte_count);
}

void WriterChannel::record_sent_bytes(uint64_t byte_count) {
  sample_bytes_ += byte_count;
  if (sample_bytes_ < kMinHeavyLogBytesPerSecond) return;
  sample_bytes_ = 0;
  if (get_time() - std::exchange(sample_time_, get_time()) > std::chrono::seconds(1)) return;
  for (const std::shared_ptr<NodeLink>& link : replica_links_) link->prepare_for_backlog();
}

}  // namespace rwal
