#include "bench.h"

#include <deque>
#include <future>

#include "client.h"

namespace rwal::wallet {
namespace {

constexpr Timeout kDrainInterval = std::chrono::milliseconds(1);

/// Waits until `client` is connected, and returns the highest id that the wallet has executed.
Result<uint64_t> read_highest_id(WalletClient& client) {
  const auto promise = std::make_shared<std::promise<Result<Receipt>>>();
  client.read_balance(0, [promise](const Result<Receipt>& receipt) { promise->set_value(receipt); });
  const Result<Receipt> receipt = promise->get_future().get();
  if (receipt) return receipt->id;
  return format_failure(ErrorCode::kUnavailable, "cannot read from the wallet: {}", receipt.error().message);
}

void offer_requests(std::deque<WalletClient>& clients, Workload& workload, int read_percent) {
  std::atomic<size_t> pending_count = 0;
  while (const auto arrival = workload.draw_arrival(read_percent)) {
    if (!workload.get_run().wait_until(arrival->time)) break;
    ++pending_count;
    ReceiptCallback callback = [&, arrival = *arrival](const Result<Receipt>& receipt) {
      workload.record_result(arrival, receipt);
      --pending_count;
    };
    WalletClient& client = clients[load::draw_zipf_index(clients.size())];
    if (arrival->is_read) {
      client.read_balance(arrival->transaction.player, std::move(callback));
    } else {
      client.submit_transaction(arrival->transaction, workload.generate_documents(), std::move(callback));
    }
  }
  while (pending_count != 0) std::this_thread::sleep_for(kDrainInterval);
}

}  // namespace

Result<void> run_bench(const Client& log, Workload& workload, const NetworkOptions& network_options,
                       const BenchOptions& options) {
  RWAL_ASSIGN_OR_RETURN(Network network, Network::start(network_options));
  std::deque<WalletClient> clients;
  while (clients.size() < options.connection_count)
    clients.emplace_back(log, network, workload.get_timeout());
  uint64_t highest_id = 0;
  for (WalletClient& client : clients) {
    RWAL_ASSIGN_OR_RETURN(highest_id, read_highest_id(client));
  }
  load::install_interruption_handler();
  print_diagnostic("connected with connection_count={}\n", clients.size());
  workload.start_ids(highest_id);
  const auto offer_load = [&] {
    offer_requests(clients, workload, options.read_percent);
    return Result<void>();
  };
  return workload.execute_run(offer_load, {});
}

}  // namespace rwal::wallet
