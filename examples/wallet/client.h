#pragma once

#include <rwal/client.h>

#include <thread>

#include "network.h"
#include "protocol.h"

namespace rwal::wallet {

/// A game server's connection to the wallet. It finds the active instance through the log. When that
/// instance changes or fails, it sends each unanswered request again, with the same transaction id.
/// Thread-safe.
class WalletClient {
 public:
  /// `network` must outlive the client. `timeout` covers all attempts of one request.
  WalletClient(Client log, Network& network, Timeout timeout);
  /// Requests without a result fail with kOutcomeUnknown. Other callbacks may still be running afterwards.
  ~WalletClient();

  /// Copies `documents`, and calls `callback` once.
  /// Errors:
  ///   kInvalidArgument, kTooLarge  The transaction is not executed.
  ///   kOverloaded, kLogFull        This call has not executed the transaction. Submit the same id later.
  ///   kOutcomeUnknown              The timeout expired. Submit the same id again to get the result.
  ///   kExpired                     The id is below the wallet's window, so only the log has its outcome.
  void submit_transaction(const Transaction& transaction, std::span<const Record> documents,
                          ReceiptCallback callback);
  /// Linearizable. The receipt has the balance, and the highest id that the wallet has executed.
  void read_balance(uint32_t player, ReceiptCallback callback);

 private:
  class Impl;
  std::shared_ptr<Impl> impl_;
  std::jthread thread_;
};

}  // namespace rwal::wallet
