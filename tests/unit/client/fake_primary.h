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

  /// Runs before an open is answered. Set it before a client connects.
  std::function<void()> on_open;

 private:
  static constexpr uint64_t kWindowBytes = 4 * kMiB;

  void handle_events(EventGroup& group) {
    while (const NetworkEvent* event = group.take_event()) {
      if (event->message) answer_message(event->connection, *event->message);
    }
  }

  void answer_message(ConnectionId connection, const Message& message) {
    if (std::holds_alternative<WatchTopology>(message)) {
      transport_->send(connection,
                       Topology{.log_id = LogId{1}, .node = "n1", .role = Role::kPrimary, .primary = "n1"});
    } else if (const auto* open = std::get_if<OpenWriter>(&message)) {
      if (on_open) on_open();
      transport_->send(connection,
                       WriterOpened{1, ++generation_, end_lsn_, {}, kWindowBytes, open->open_token});
    } else if (const auto* frame = std::get_if<SubmitCommits>(&message); frame != nullptr && is_confirming_) {
      CommitsConfirmed confirmed{.window_bytes = kWindowBytes};
      for (const CommitRun& run : frame->runs) {
        confirmed.runs.push_back(
            {run.generation, {run.first_sequence, run.summary.commit_count, end_lsn_ + 1}});
        end_lsn_ = end_lsn_ + run.summary.commit_count;
      }
      transport_->send(connection, confirmed);
    }
  }

  std::string address_;
  std::atomic<bool> is_confirming_ = true;
  uint64_t generation_ = 0;
  Lsn end_lsn_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace rwal
