#include "simulation/writer_client.h"

#include <array>

namespace rwal::simulation {
namespace {

/// The client searches for expired commits at most every 25 ms.
constexpr Duration kMaxOutcomeDelay = 26ms;

}  // namespace

Duration WriterClient::run_step() {
  World& world = get_world();
  if (!is_load_enabled_) return 50ms;
  main_.run_step();
  if (world.random.draw_bool(0.25)) light_.run_step();
  return world.random.draw_duration(200us, world.scenario.max_burst_interval);
}

bool WriterClient::has_output_space(ConnectionId /*connection*/) {
  if (!get_world().random.draw_bool(0.05)) return true;
  post_event_after(get_world().random.draw_duration(10us, 5ms), [] {});
  return false;
}

void WriterWorkload::run_step() {
  World& world = client_.get_world();

  if (!session_ || (session_->is_idle() && world.random.draw_bool(is_fenced_ ? 0.2 : 0.02))) {
    if (session_) client_.get_log().history.end_name_acquisition(writer_index_);
    session_.emplace(client_.get_core(), client_.channel_, client_.budget_, writer_name_);
    writer_index_ = client_.get_log().history.add_writer(writer_name_);
    is_open_due_ = !writer_name_.empty();
    is_fenced_ = false;
  }
  if (is_open_due_ && !is_opening_) open_writer();
  if (!is_opening_) {
    const uint64_t commit_count = world.random.draw_magnitude(1, world.random.draw_bool(0.03) ? 64 : 3);
    // A frame can hold all buffered commits, and its batch must fit in a segment.
    const uint64_t max_buffered_bytes = world.scenario.segment_bytes / 2;
    for (uint64_t index = 0; index < commit_count && buffered_bytes_ < max_buffered_bytes; ++index) {
      submit_commit();
    }
  }
}

void WriterWorkload::open_writer() {
  is_opening_ = true;
  session_->open(client_.draw_deadline(), [this](const Result<Lsn>& start_lsn) {
    is_opening_ = false;
    is_open_due_ = !start_lsn;
    if (start_lsn) {
      client_.get_world().trace("writer_index={} opened at start_lsn={}", writer_index_, *start_lsn);
      client_.get_log().history.record_open(writer_index_, *start_lsn);
    } else if (start_lsn.error().code == ErrorCode::kWriterFenced && !std::exchange(is_fenced_, true)) {
      client_.get_log().history.record_fence(writer_index_);
      client_.get_world().count_event("writer.fenced");
    }
  });
}

void WriterWorkload::submit_commit() {
  World& world = client_.get_world();
  const CommitKey key = client_.get_log().history.record_submission(writer_index_);
  const std::string key_record = encode_commit_key(key);
  const uint64_t filler_bytes = world.random.draw_bool(0.001)
                                    ? world.scenario.node_options.max_commit_bytes
                                    : world.random.draw_magnitude(16, world.scenario.max_record_bytes);
  const std::string filler(filler_bytes, static_cast<char>(key.commit_index));
  const TimePoint deadline = client_.draw_deadline();
  const std::array<Record, 2> records{key_record, filler};
  const size_t commit_bytes = get_encoded_commit_size(records);
  buffered_bytes_ += commit_bytes;
  const TimePoint submit_time = world.get_time();
  session_->get_buffer().submit_commit(
      records, submit_time, deadline, /*may_block=*/false, [=, this](const Outcome& outcome) {
        const Duration delay = client_.get_world().get_time() - std::max(deadline, client_.get_resume_time());
        require(delay <= kMaxOutcomeDelay, "bounded_wait: {} ended {}s after its timeout", key,
                to_seconds(delay));
        buffered_bytes_ -= commit_bytes;
        if (outcome.is_confirmed()) progress_time_ = submit_time;
        handle_outcome(key, outcome);
      });
}

void WriterWorkload::handle_outcome(CommitKey key, const Outcome& outcome) {
  World& world = client_.get_world();
  world.trace("outcome of {}: lsn={} {}", key, outcome.lsn, outcome.reason.message);
  client_.get_log().history.record_outcome(key, outcome);
  if (outcome.is_confirmed()) return world.count_event("commit.confirmed");
  // An engine may submit further commits before it notices the failure.
  is_open_due_ |= !writer_name_.empty() && world.random.draw_bool(0.7);
  if (outcome.kind == OutcomeKind::kRefused) {
    return world.count_event(fmt::format("commit.refused.{}", get_error_name(outcome.reason.code)));
  }
  world.count_event("commit.unknown");
  ++unresolved_count_;
  resolve_commit(key, outcome.commit_id);
}

void WriterWorkload::resolve_commit(CommitKey key, const CommitId& commit_id) {
  client_.post_event_after(client_.get_world().random.draw_duration(100us, 1s), [this, key, commit_id] {
    client_.send_request(ResolveCommit{commit_id}, [this, key,
                                                    commit_id](const Result<ResponseBody>& response) {
      constexpr std::array kEventNames{"resolution.confirmed", "resolution.refused", "resolution.expired"};
      if (!response) return resolve_commit(key, commit_id);
      --unresolved_count_;
      const auto& outcome = std::get<Outcome>(*response);
      client_.get_log().history.record_resolution(key, outcome);
      client_.get_world().count_event(kEventNames.at(static_cast<size_t>(outcome.kind)));
    });
  });
}

}  // namespace rwal::simulation
