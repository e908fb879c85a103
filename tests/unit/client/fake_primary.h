#pragma once

#include <atomic>

#include "net/transport.h"

namespace rwal {

/// A node on a loopback port that opens writers and confirms commits without storing them.
class FakePrimary {
 public:
  FakePrimary()
      : transport_(Transport::create({}, [this](EventGroup& group) { handle_events(group); }).value()) {
    address_ = fmt::format("127.0.0.1:{}", transport_->listen("127.0.0.1:0").value());
    transport_->start_accepting();
  }
  ~FakePrimary() { transport_->stop(); }

  [[nodiscard]] const std::string& get_address() const { return address_; }
  void stop_confirming() { is_confirming_ = false; }

 private:
  static constexpr uint64_t kWindowBytes = 4 * kMiB;

  void handle_events(EventGroup& group) {
    while (const auto event = group.take_event()) {
      if (event->message) answer_message(event->connection, *event->message);
    }
  }

  void answer_message(ConnectionId connection, const Message& message) {
    if (std::holds_alternative<WatchTopology>(message)) {
      transport_->send(connection,
                       Topology{.log_id = LogId{1}, .node = "n1", .role = Role::kPrimary, .primary = "n1"});
    } else if (std::holds_alternative<OpenWriter>(message)) {
      transport_->send(connection, WriterOpened{1, ++generation_, end_lsn_, {}, kWindowBytes});
    } else if (const auto* frame = std::get_if<SubmitCommits>(&message); frame != nullptr && is_confirming_) {
      const SequenceRun run{frame->first_sequence, frame->summary.commit_count, end_lsn_ + 1};
      end_lsn_ = end_lsn_ + run.commit_count;
      transport_->send(connection, CommitsConfirmed{frame->generation, {run}, kWindowBytes});
    }
  }

  std::string address_;
  std::atomic<bool> is_confirming_ = true;
  uint64_t generation_ = 0;
  Lsn end_lsn_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace rwal
