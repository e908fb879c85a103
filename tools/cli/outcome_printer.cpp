#include "cli/outcome_printer.h"

#include "cli/command.h"
#include "cli/json_output.h"

namespace rwal {
namespace {

constexpr size_t kMaxPendingOutcomes = 16384;

}  // namespace

OutcomePrinter::OutcomePrinter() : thread_([this] { print_outcomes(); }) {}

OutcomePrinter::~OutcomePrinter() {
  if (thread_.joinable()) join_thread();
}

void OutcomePrinter::set_log_id_member(std::string member) {
  const std::lock_guard lock(mutex_);
  log_id_member_ = std::move(member);
}

Result<uint64_t> OutcomePrinter::reserve_index() {
  std::unique_lock lock(mutex_);
  space_available_.wait(lock, [this] { return pending_outcomes_.size() < kMaxPendingOutcomes; });
  RWAL_RETURN_IF_ERROR(write_result_);
  pending_outcomes_.emplace_back();
  return first_pending_index_ + pending_outcomes_.size() - 1;
}

void OutcomePrinter::set_outcome(uint64_t index, const Outcome& outcome) {
  const std::lock_guard lock(mutex_);
  pending_outcomes_[index - first_pending_index_] = outcome;
  if (index == first_pending_index_) outcome_available_.notify_one();
}

Result<uint64_t> OutcomePrinter::finish_output() {
  join_thread();
  if (!write_result_) {
    return make_error(write_result_.error().code, "{}; the first {} commits of the input may be in the log",
                      write_result_.error().message, first_pending_index_);
  }
  return unconfirmed_count_;
}

void OutcomePrinter::join_thread() {
  {
    const std::lock_guard lock(mutex_);
    is_finishing_ = true;
  }
  outcome_available_.notify_one();
  thread_.join();
}

void OutcomePrinter::print_outcomes() {
  std::unique_lock lock(mutex_);
  while (!is_finishing_ || !pending_outcomes_.empty()) {
    std::string lines;
    for (; !pending_outcomes_.empty(); pending_outcomes_.pop_front(), ++first_pending_index_) {
      const std::optional<Outcome>& outcome = pending_outcomes_.front();
      if (!outcome) break;
      append_outcome_line(*outcome, log_id_member_, lines);
      if (!outcome->is_confirmed()) ++unconfirmed_count_;
    }
    if (lines.empty()) {
      outcome_available_.wait(lock);
      continue;
    }
    // After a gap, each further line would stand for another line of the input.
    const bool has_failed = !write_result_;
    lock.unlock();
    space_available_.notify_one();
    const Result<void> result = has_failed ? Result<void>() : write_output(lines);
    lock.lock();
    if (!result) write_result_ = result;
  }
}

}  // namespace rwal
