#include "bench/bench_clients.h"

#include <set>

#include "bench/log_plan.h"
#include "client/runtime/admin_cluster.h"
#include "platform/thread.h"

namespace rwal {
namespace {

/// Holds the default timeout's worth of commits at 400,000 per second.
constexpr size_t kClientBufferBytes = kGiB;

ClientOptions create_reader_options(const BenchOptions& options, size_t thread_count) {
  ClientOptions client_options = options.client;
  client_options.poll_duration = {};
  client_options.thread_count = thread_count;
  return client_options;
}

ClientOptions create_writer_options(const BenchOptions& options, const GeneratorPlan& plan) {
  ClientOptions client_options = options.client;
  client_options.max_buffered_bytes = kClientBufferBytes;
  client_options.thread_count = plan.network_thread_count;
  client_options.connections_per_thread = (plan.connection_count - 1) / plan.network_thread_count + 1;
  return client_options;
}

Result<void> add_reader(BenchClients& clients, const BenchOptions& options, std::vector<BenchLog> logs,
                        size_t thread_count, size_t stripe_count) {
  for (const BenchLog& log : logs) clients.logs[log.log_index] = log.client;
  clients.readers.push_back(
      std::make_unique<TailReader>(options, std::move(logs), thread_count, stripe_count));
  return clients.readers.back()->catch_up();
}

Result<void> add_generator(BenchClients& clients, const BenchOptions& options, const GeneratorPlan& plan,
                           const GeneratorTarget& target) {
  clients.writer_count += plan.writer_weights.size();
  clients.generators.push_back(std::make_unique<LoadGenerator>(options, plan, target));
  return clients.generators.back()->open_writers();
}

/// Opens the logs with `log_indexes` in a new cluster.
Result<GeneratorTarget> open_bench_logs(const BenchClients& clients, const ClientOptions& options,
                                        const std::set<uint32_t>& log_indexes, Duration timeout) {
  std::vector<std::string> log_names;
  log_names.reserve(log_indexes.size());
  for (const uint32_t log_index : log_indexes) log_names.push_back(clients.log_names[log_index]);
  GeneratorTarget target;
  RWAL_ASSIGN_OR_RETURN(target.cluster, Cluster::connect(options, timeout));
  RWAL_ASSIGN_OR_RETURN(const std::vector<Client> logs, target.cluster->open_logs(log_names, timeout));
  for (const uint32_t log_index : log_indexes) target.logs.emplace(log_index, logs[target.logs.size()]);
  return target;
}

Result<void> add_log_readers(BenchClients& clients, const BenchOptions& options,
                             const std::vector<LogPlan>& plans, size_t client_index) {
  std::set<uint32_t> log_indexes;
  double share = 0;
  for (uint32_t log_index = 0; log_index < plans.size(); ++log_index) {
    if (plans[log_index].client_index != client_index) continue;
    log_indexes.insert(log_index);
    share += plans[log_index].share;
  }
  if (log_indexes.empty()) return {};
  const size_t thread_count = select_reader_count(options, get_core_count(), share);
  const Duration timeout = options.get_request_timeout();
  RWAL_ASSIGN_OR_RETURN(
      const GeneratorTarget target,
      open_bench_logs(clients, create_reader_options(options, thread_count), log_indexes, timeout));
  std::vector<Client> handles;
  handles.reserve(target.logs.size());
  for (const auto& [log_index, client] : target.logs) handles.push_back(client);
  const auto responses = call_primaries(handles, GetStatus{}, timeout);
  std::vector<BenchLog> logs;
  for (const auto& [log_index, client] : target.logs) {
    const auto status = extract_response<NodeStatus>(responses[logs.size()]);
    if (!status)
      return make_error(status.error().code, "log={}: {}", clients.log_names[log_index],
                        status.error().message);
    RWAL_RETURN_IF_ERROR(check_benchmark_allowed(*status));
    logs.push_back({log_index, client, status->first_lsn});
  }
  const size_t stripe_count =
      select_reader_count(options, get_core_count(), plans[logs.front().log_index].share);
  return add_reader(clients, options, std::move(logs), thread_count, stripe_count);
}

Result<void> add_log_generators(BenchClients& clients, const BenchOptions& options,
                                std::vector<GeneratorPlan> plans, size_t client_index) {
  std::erase_if(plans, [&](const GeneratorPlan& plan) { return plan.client_index != client_index; });
  if (plans.empty()) return {};
  std::set<uint32_t> log_indexes;
  for (const GeneratorPlan& plan : plans)
    log_indexes.insert(plan.writer_log_indexes.begin(), plan.writer_log_indexes.end());
  const Duration timeout = options.get_request_timeout();
  RWAL_ASSIGN_OR_RETURN(
      GeneratorTarget target,
      open_bench_logs(clients, create_writer_options(options, plans.front()), log_indexes, timeout));
  for (auto& [log_index, client] : target.logs) {
    if (client.get_log_id(timeout) == clients.logs[log_index].get_log_id(timeout).value_or(LogId{})) continue;
    return make_error(ErrorCode::kLogMismatch, "log={} has changed its log_id", clients.log_names[log_index]);
  }
  for (const GeneratorPlan& plan : plans) RWAL_RETURN_IF_ERROR(add_generator(clients, options, plan, target));
  return {};
}

}  // namespace

Result<void> check_benchmark_allowed(const NodeStatus& status) {
  if (status.allows_benchmark) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "node={} has allow_benchmark=false, and the benchmark writes synthetic commits",
                    status.node);
}

Result<BenchClients> connect_to_one_log(const BenchOptions& options, Lsn first_lsn) {
  const Duration timeout = options.get_request_timeout();
  set_urgency(Urgency::kBackground);  // For the threads of the reader.
  const size_t reader_count = select_reader_count(options, get_core_count());
  RWAL_ASSIGN_OR_RETURN(const Client client,
                        connect_bench_client(create_reader_options(options, reader_count), timeout));
  BenchClients clients{.log_names = {options.client.log_name}, .logs = {client}};
  RWAL_RETURN_IF_ERROR(add_reader(clients, options, {{0, client, first_lsn}}, reader_count, reader_count));

  set_urgency(Urgency::kDefault);
  for (const GeneratorPlan& plan : plan_generators(options, get_core_count())) {
    RWAL_ASSIGN_OR_RETURN(const Client log,
                          connect_bench_client(create_writer_options(options, plan), timeout));
    RWAL_RETURN_IF_ERROR(add_generator(clients, options, plan, {.logs = {{0, log}}}));
  }
  return clients;
}

Result<BenchClients> connect_to_many_logs(const BenchOptions& options) {
  const std::vector<LogPlan> logs = plan_logs(options);
  BenchClients clients{.logs = std::vector(logs.size(), Client(nullptr))};
  for (const LogPlan& log : logs) clients.log_names.push_back(log.log_name);
  set_urgency(Urgency::kBackground);  // For the threads of the readers.
  for (size_t index = 0; index < options.client_count; ++index)
    RWAL_RETURN_IF_ERROR(add_log_readers(clients, options, logs, index));

  set_urgency(Urgency::kDefault);
  const std::vector<GeneratorPlan> generators = plan_log_generators(options, logs, get_core_count());
  for (size_t index = 0; index < options.client_count; ++index)
    RWAL_RETURN_IF_ERROR(add_log_generators(clients, options, generators, index));
  return clients;
}

}  // namespace rwal
