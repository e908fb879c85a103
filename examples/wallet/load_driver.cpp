#include "load_driver.h"

#include <csignal>

namespace rwal::wallet {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Timeout kMaxIdleTime = std::chrono::milliseconds(5);

std::atomic<bool> is_stalled = false;

/// Returns the time since the last commit that this instance followed, or else since its recovery.
Result<Timeout> activate_instance(EngineHost& host, bool follows) {
  Clock::time_point last_commit_time = Clock::now();
  for (bool is_active = false; !is_active;) {
    if (load::is_interrupted()) return format_failure(ErrorCode::kClosed, "interrupted before the takeover");
    const Position previous_position = host.get_position();
    if (!follows) RWAL_RETURN_IF_ERROR(host.take_over());
    RWAL_ASSIGN_OR_RETURN(is_active, host.follow_log({}));
    if (!is_active && host.get_position() != previous_position) last_commit_time = Clock::now();
  }
  return Clock::now() - last_commit_time;
}

Result<void> offer_transactions(Client client, EngineHost& host, WalletEngine& engine, Workload& workload) {
  workload.start_ids(engine.get_ledger().get_highest_id());
  const load::Run& run = workload.get_run();
  std::optional<Timeout> now = Timeout{};
  for (auto arrival = workload.draw_arrival(/*read_percent=*/0); arrival; client.send_commits()) {
    RWAL_RETURN_IF_ERROR(host.keep_active());
    now = run.wait_until(std::clamp(arrival->time, *now + kSendInterval, *now + kMaxIdleTime));
    while (now && is_stalled) now = run.wait_until(*now + kMaxIdleTime);
    if (!now) break;
    for (; arrival && arrival->time <= *now && !load::is_interrupted();
         arrival = workload.draw_arrival(/*read_percent=*/0)) {
      RWAL_RETURN_IF_ERROR(host.keep_active());
      if (run.get_time() - arrival->time >= workload.get_timeout()) {
        workload.record_result(*arrival, make_error({ErrorCode::kOverloaded, {}}));
      } else {
        engine.submit_transaction(host, arrival->transaction, workload.generate_documents(),
                                  std::bind_front(&Workload::record_result, &workload, *arrival));
      }
    }
  }
  return {};
}

Result<void> run_loaded_instance(const Client& client, const InstanceOptions& instance, Workload& workload,
                                 const LoadOptions& options) {
  RWAL_ASSIGN_OR_RETURN(Database database, Database::open_for_writing(instance.database_path));
  load::install_interruption_handler();
  if (options.stalls_on_signal) std::ignore = std::signal(SIGUSR1, [](int) { is_stalled = !is_stalled; });
  WalletEngine engine(std::move(database));
  RWAL_ASSIGN_OR_RETURN(EngineHost host, start_host(client, engine, instance));
  if (options.follows) print_diagnostic("following with consumer={}\n", derive_consumer_name(instance));
  RWAL_ASSIGN_OR_RETURN(const Timeout takeover_duration, activate_instance(host, options.follows));
  print_diagnostic("active with consumer={}\n", derive_consumer_name(instance));
  const auto offer_load = [&] {
    const Result<void> status = offer_transactions(client, host, engine, workload);
    const Result<void> stopped = host.stop();
    return status ? stopped : status;
  };
  return workload.execute_run(offer_load, {{"takeover", takeover_duration}});
}

}  // namespace

Result<void> run_load(const Client& client, const InstanceOptions& instance, Workload& workload,
                      const LoadOptions& options) {
  return explain_failure(run_loaded_instance(client, instance, workload, options), instance);
}

}  // namespace rwal::wallet
