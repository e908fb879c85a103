#pragma once

#include "simulation/cluster.h"

namespace rwal::simulation {

/// Makes only the calls that a test gives it.
class ScriptedClient final : public ClientProcess {
 public:
  using ClientProcess::ClientProcess;
  using ClientProcess::get_core;

  /// Holds the next `Held` and all that follows it on its connection, as a kernel does until it retransmits.
  template <typename Held>
  void hold_next_message() {
    is_held_ = [](const Message& message) { return std::holds_alternative<Held>(message); };
  }
  void deliver_held_message() { Process::send_with_priority(held_connection_, held_message_, {}); }

  void send_with_priority(ConnectionId connection, const Message& message, SendPriority priority) override {
    if (std::holds_alternative<OpenWriter>(message)) ++open_count;
    if (is_held_ && is_held_(message)) {
      is_held_ = nullptr;
      held_connection_ = connection;
      held_message_ = message;
    }
    if (connection != held_connection_) Process::send_with_priority(connection, message, priority);
  }
  void close(ConnectionId connection) override {
    if (connection != held_connection_) Process::close(connection);
  }

  template <typename Value, typename Start>
  Result<Value> wait_for_call(const Start& start) {
    std::optional<Result<Value>> result;
    post_event([&] { start([&](Result<Value> value) { result = std::move(value); }); });
    while (!result) get_world().scheduler.run_for(1ms);
    return *result;
  }

  Result<ResponseBody> call_primary(const RequestBody& body, Duration timeout = 3s) {
    return wait_for_call<ResponseBody>(
        [&](auto callback) { primary_.send_request(body, get_world().get_time() + timeout, callback); });
  }

  Result<Lsn> open_writer(const std::string& name, Duration timeout = 3s) {
    return reset_writer(writers.emplace_back(get_core(), channel, budget, name), timeout);
  }
  Result<Lsn> reset_writer(WriterSession& writer, Duration timeout = 3s) {
    return wait_for_call<Lsn>(
        [&](auto callback) { writer.open(get_world().get_time() + timeout, callback); });
  }

  /// Submits one commit through each writer.
  void submit_commits(Duration timeout) {
    post_event([this, timeout, &world = get_world()] {
      for (WriterSession& writer : writers) {
        const CommitKey key = world.history.record_submission(world.history.add_writer({}));
        writer.get_buffer().submit_commit(std::array<Record, 1>{encode_commit_key(key)}, world.get_time(),
                                          world.get_time() + timeout, /*may_block=*/false,
                                          [this, key, &world](const Outcome& outcome) {
                                            world.history.record_outcome(key, outcome);
                                            if (outcome.is_confirmed()) ++confirmed_count;
                                            if (outcome.kind == OutcomeKind::kUnknown)
                                              unknown_commits.emplace_back(key, outcome.commit_id);
                                          });
      }
    });
  }

  WriterChannel channel{get_core()};
  BufferBudget budget{kMiB};
  std::deque<WriterSession> writers;
  size_t confirmed_count = 0;
  std::vector<std::pair<CommitKey, CommitId>> unknown_commits;
  size_t open_count = 0;

 private:
  Duration run_step() override { return 1s; }

  RequestSession primary_{get_core()};
  std::function<bool(const Message&)> is_held_;
  ConnectionId held_connection_ = 0;
  Message held_message_;
};

}  // namespace rwal::simulation
