#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/client_messages.h"

namespace rwal {

/// Decides when a client may bind to a log, from the answers of the addresses in `ClientOptions::servers`.
/// One of them may be stale, and belong to another log by now.
class LogSelector {
 public:
  /// How long after the first answer the selection waits for an address that no answer lists.
  static constexpr Duration kAnswerTimeout = std::chrono::seconds(1);

  /// `named_log_id` is the log that the application names, or zero.
  LogSelector(std::vector<std::string> servers, LogId named_log_id)
      : servers_(std::move(servers)), named_log_id_(named_log_id) {}

  void record_answer(const std::string& address, const Topology& topology, TimePoint now);
  void record_failure(const std::string& address);

  /// Returns the log, which is zero if no running node has answered, or nothing while an answer is awaited.
  /// Fails with kInvalidArgument, from then on, once two addresses have served different logs.
  Result<std::optional<LogId>> select_log(TimePoint now);

 private:
  [[nodiscard]] Result<void> check_agreement() const;
  [[nodiscard]] bool is_answer_awaited(const std::string& server) const;

  const std::vector<std::string> servers_;
  const LogId named_log_id_;
  std::map<std::string, Topology> answers_;  ///< By address.
  std::set<std::string> failed_addresses_;
  TimePoint deadline_;
  Result<void> agreement_;
};

}  // namespace rwal
