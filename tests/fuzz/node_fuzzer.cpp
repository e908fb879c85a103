#include "client/core/writer_session.h"
#include "fuzz_target.h"
#include "message_stream.h"
#include "simulation/client_process.h"
#include "simulation/node_host.h"
#include "simulation/simulation.h"

// Sends the input's messages, as a client, to each node of a simulated pair. No node may crash or stop, and
// another client must still get a confirmation.

namespace rwal {
namespace simulation {
namespace {

class RawClient final : public Process {
 public:
  explicit RawClient(World& world) : Process(world, world.network, world.network.add_host("raw")) {}

  void handle_message(ConnectionId /*connection*/, Message /*message*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}

 private:
  void begin_events() override {}
  void finish_events() override {}
};

class ProbeWriter final : public ClientProcess {
 public:
  explicit ProbeWriter(World& world) : ClientProcess(world, "probe") {}

  [[nodiscard]] bool has_confirmation() const { return has_confirmation_; }

 private:
  Duration run_step() override {
    const TimePoint time = get_world().get_time();
    session_.get_buffer().submit_commit(
        std::array<Record, 1>{"probe"}, time, time + 3s, /*may_block=*/false,
        [this](const Outcome& outcome) { has_confirmation_ |= outcome.is_confirmed(); });
    return 100ms;
  }

  bool has_confirmation_ = false;
  WriterChannel channel_{get_core()};
  BufferBudget budget_{kMiB};
  WriterSession session_{get_core(), channel_, budget_, ""};
};

Scenario create_pair_scenario() {
  Scenario scenario{
      .segment_bytes = 32 * kKiB, .network_latency = 100us, .flush_latency = 100us, .etcd_latency = 200us};
  scenario.node_options.log_id = LogId{1};
  scenario.node_options.log_budget = kMiB;
  scenario.node_options.max_commit_bytes = 2 * kKiB;
  add_nodes(scenario, /*node_count=*/2, /*rack_count=*/2);
  return scenario;
}

void run_until(World& world, std::string_view failure, const std::function<bool()>& is_done) {
  for (const TimePoint deadline = world.get_time() + 30s; !is_done(); world.scheduler.run_for(5ms))
    require(world.get_time() < deadline, "{}", failure);
}

void deliver_messages(const std::vector<Message>& messages) {
  World world(/*seed=*/1, /*sink=*/{}, create_pair_scenario());
  prepare_world(world);
  // The checker knows only the commits of its own writers.
  world.log_checker.ignore_commits();
  std::deque<NodeHost> hosts;
  for (const auto& [node, rack] : world.scenario.racks) hosts.emplace_back(world, node);
  run_until(world, "progress: the pair does not start", [&] {
    return hosts.front().get_status().is_synchronized && hosts.back().get_status().is_synchronized;
  });

  RawClient client(world);
  const std::array connections{client.connect("n1"), client.connect("n2")};
  for (const ConnectionId connection : connections) client.send(connection, ClientHello{});
  for (const Message& message : messages) {
    const auto* request = std::get_if<Request>(&message);
    if (const auto* record = request != nullptr ? std::get_if<NodeRecord>(&request->body) : nullptr) {
      // An operator may give a member an address at which nothing listens.
      if (!record->is_removed && world.scenario.racks.contains(record->node)) continue;
      world.network.add_host(record->address.substr(0, record->address.find(':')));
    }
    for (const ConnectionId connection : connections) client.send(connection, message);
    if (encode_frame(message).size() % 4 != 0 || std::holds_alternative<OpenWriter>(message))
      world.scheduler.run_for(5ms);
  }

  ProbeWriter writer(world);
  run_until(world, "progress: another client gets no confirmation",
            [&] { return writer.has_confirmation(); });
}

}  // namespace
}  // namespace simulation

std::vector<std::string> create_seed_inputs() {
  constexpr Duration kTimeout = std::chrono::seconds(1);
  const std::vector<Message> prefix{
      OpenWriter{.name = "engine", .open_token = 1},
      SubmitCommits{
          {{.generation = 1, .first_sequence = 1, .timeout = kTimeout, .commits = create_sample_commits()}}},
      Request{.request_id = 1, .body = AdvanceCheckpoint{{"audit", Lsn{1}}, "engine", 1}, .token = 1}};
  std::vector<Message> suffixes{
      OpenWriter{
          .writer_id = 1, .previous_generation = 1, .name = "engine", .open_token = 1, .expected_holder = 1},
      ReleaseWriter{.open_token = 1, .generation = 1, .is_closed = true},
      LeaseRequest{.name = "engine", .writer_id = 1, .lease_timeout = kTimeout},
      LeaseRequest{
          .name = "engine", .lease_timeout = kTimeout, .report = InstanceReport{"a", "a:1", 1, Lsn{1}}},
      WatchEngine{.engine = "engine"},
      Subscribe{.from_lsn = Lsn{1}, .credit_bytes = kKiB, .position_log_id = LogId{1}},
      Subscribe{.credit_bytes = kKiB, .from_unix_time = kTimeout},
      Request{.body = ResolveCommit{{1, 1, 1}}, .token = 2},
      Request{.body = NodeRecord{"n3", "n3:1"}, .token = 2}};
  boost::mp11::mp_for_each<RequestBody>([&](const auto& body) {
    suffixes.emplace_back(
        Request{.request_id = 2, .body = body, .token = 2, .min_result_index = 1, .unanswered_count = 1});
  });
  std::vector<std::string> inputs = create_default_streams();
  for (const Message& suffix : suffixes) inputs.push_back(encode_stream(prefix) + encode_frame(suffix));
  return inputs;
}

void check_input(std::string_view input) {
  if (const std::vector<Message> messages = decode_stream(input); !messages.empty())
    simulation::deliver_messages(messages);
}

}  // namespace rwal
