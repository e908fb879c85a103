#include "net/message_trace.h"

#include "base/trace.h"

namespace rwal {
namespace {

/// A commit is sampled if its sequence is a multiple of this.
constexpr uint64_t kSamplingInterval = 16;
constexpr unsigned kSequenceBits = 40;

void trace_run(TracePoint point, TimePoint time, uint64_t generation, const SequenceRun& run) {
  for (uint64_t index = -run.first_sequence % kSamplingInterval; index < run.commit_count;
       index += kSamplingInterval) {
    record_trace_event(point, time, generation << kSequenceBits | (run.first_sequence + index),
                       run.first_lsn.value + index);
  }
}

}  // namespace

void trace_message(const Message& message, MessageDirection direction) {
  if (!is_tracing()) return;
  using enum TracePoint;
  const bool is_sent = direction == MessageDirection::kSent;
  const TimePoint now = TimePoint::clock::now();
  if (const auto* submit = std::get_if<SubmitCommits>(&message)) {
    for (const CommitRun& run : submit->runs) {
      trace_run(is_sent ? kCommitSent : kCommitReceived, now, run.generation,
                {run.first_sequence, run.summary.commit_count});
    }
  } else if (const auto* confirmed = std::get_if<CommitsConfirmed>(&message)) {
    for (const auto& [generation, run] : confirmed->runs)
      trace_run(is_sent ? kConfirmationSent : kConfirmationReceived, now, generation, run);
  } else if (const auto* ack = std::get_if<StreamAck>(&message)) {
    record_trace_event(is_sent ? kAckSent : kAckReceived, now, ack->durable_end.lsn.value, ack->stream_id);
  }
}

}  // namespace rwal
