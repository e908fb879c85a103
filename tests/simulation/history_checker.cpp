#include "simulation/history_checker.h"

#include <algorithm>
#include <utility>

namespace rwal::simulation {

void HistoryChecker::record_commit(CommitKey key) {
  CommitState& commit = get_commit(key);
  WriterState& writer = writers_[key.writer_index];
  const Lsn lsn = get_commit_lsn() + 1;
  require(commit.lsn == Lsn{}, "at_most_once: {} is at lsn={} and lsn={}", key, commit.lsn, lsn);
  require(!commit.is_refused, "refusal: {} was reported absent, but is at lsn={}", key, lsn);
  require(key.commit_index >= writer.next_index_in_log, "writer_order: {} at lsn={} follows a later commit",
          key, lsn);
  require(!commit.depends_on_predecessor || key.commit_index == writer.next_index_in_log,
          "dependency: {} is at lsn={} without its predecessor", key, lsn);
  require(!writer.is_fenced, "writer_fencing: {} is at lsn={} after its name was taken", key, lsn);
  if (!writer.name.empty()) {
    uint32_t& holder = last_writer_by_name_.try_emplace(writer.name, key.writer_index).first->second;
    if (holder != key.writer_index) writers_[std::exchange(holder, key.writer_index)].is_fenced = true;
  }
  log_.push_back(key);
  commit.lsn = lsn;
  writer.last_lsn = lsn;
  writer.next_index_in_log = key.commit_index + 1;
}

uint32_t HistoryChecker::add_writer(std::string name) {
  WriterState writer{.name = std::move(name)};
  for (uint32_t index = 0; index < writers_.size(); ++index) {
    if (writers_[index].is_open && writers_[index].name == writer.name)
      writer.earlier_holders.push_back(index);
  }
  writers_.push_back(std::move(writer));
  return writers_.size() - 1;
}

void HistoryChecker::record_open(uint32_t writer_index, Lsn start_lsn) {
  WriterState& writer = writers_[writer_index];
  record_commit_lsn(writer.last_lsn, start_lsn);
  for (const uint32_t index : writer.earlier_holders) {
    require(writers_[index].last_lsn <= start_lsn,
            "writer_fencing: writer_index={} has lsn={} above its successor's start_lsn={}", index,
            writers_[index].last_lsn, start_lsn);
    writers_[index].is_fenced = true;
  }
  for (; writer.first_index_since_open < writer.commits.size(); ++writer.first_index_since_open) {
    CommitState& commit = writer.commits[writer.first_index_since_open];
    commit.is_refused = commit.lsn == Lsn{};
  }
  writer.is_open = true;
  end_name_acquisition(writer_index);
}

void HistoryChecker::end_name_acquisition(uint32_t writer_index) {
  size_t& max_fenced_index = writers_[writer_index].max_fenced_index;
  max_fenced_index = std::min(max_fenced_index, writers_.size() - 1);
}

void HistoryChecker::record_fence(uint32_t writer_index) const {
  const WriterState& writer = writers_[writer_index];
  const auto can_fence = [&](const WriterState& other) {
    return &other != &writer && other.name == writer.name && other.max_fenced_index >= writer_index;
  };
  require(std::ranges::any_of(writers_, can_fence),
          "writer_fencing: writer_index={} is fenced by an open that had ended before its own", writer_index);
}

CommitKey HistoryChecker::record_submission(uint32_t writer_index) {
  WriterState& writer = writers_[writer_index];
  const uint32_t commit_index = writer.commits.size();
  writer.commits.push_back(
      {.depends_on_predecessor = !writer.name.empty() && commit_index > writer.first_index_since_open});
  return {writer_index, commit_index};
}

void HistoryChecker::record_outcome(CommitKey key, const Outcome& outcome) {
  require(!std::exchange(get_commit(key).has_outcome, true), "one_outcome: {} has two outcomes", key);
  if (outcome.kind != OutcomeKind::kUnknown) return record_resolution(key, outcome);
  require(outcome.reason.code != ErrorCode::kExpired, "resolution: {} expired while its writer awaited it",
          key);
}

void HistoryChecker::record_resolution(CommitKey key, const Outcome& outcome) {
  CommitState& commit = get_commit(key);
  switch (outcome.kind) {
    case OutcomeKind::kConfirmed:
      record_read(outcome.lsn, key);
      break;
    case OutcomeKind::kRefused:
      require(commit.lsn == Lsn{}, "refusal: {} is at lsn={}, but was refused: {}", key, commit.lsn,
              outcome.reason.message);
      commit.is_refused = true;
      break;
    case OutcomeKind::kUnknown:
      require(outcome.reason.code == ErrorCode::kExpired, "resolution: {} stays unknown: {}", key,
              outcome.reason.message);
      break;
  }
}

void HistoryChecker::record_read(Lsn lsn, CommitKey key) {
  require(lsn != Lsn{} && get_commit(key).lsn == lsn,
          "one_order: a client received {} at lsn={}, but its committed lsn={}", key, lsn,
          get_commit(key).lsn);
  observed_lsn_ = std::max(observed_lsn_, lsn);
}

void HistoryChecker::record_commit_lsn(Lsn observed_lsn, Lsn commit_lsn) {
  require(observed_lsn <= commit_lsn && commit_lsn <= get_commit_lsn(),
          "linearizability: commit_lsn={} is outside [{}, {}]", commit_lsn, observed_lsn, get_commit_lsn());
  observed_lsn_ = std::max(observed_lsn_, commit_lsn);
}

void HistoryChecker::check_all_commits_ended() const {
  for (CommitKey key; key.writer_index < writers_.size(); ++key.writer_index) {
    const std::vector<CommitState>& commits = writers_[key.writer_index].commits;
    for (key.commit_index = 0; key.commit_index < commits.size(); ++key.commit_index) {
      require(commits[key.commit_index].has_outcome, "one_outcome: {} has no outcome", key);
    }
  }
}

HistoryChecker::CommitState& HistoryChecker::get_commit(CommitKey key) {
  require(key.writer_index < writers_.size() && key.commit_index < writers_[key.writer_index].commits.size(),
          "integrity: {} was never submitted", key);
  return writers_[key.writer_index].commits[key.commit_index];
}

}  // namespace rwal::simulation
