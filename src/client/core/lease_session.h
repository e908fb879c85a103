#pragma once

#include "client/core/client_core.h"

namespace rwal {

/// Watches the lease of a writer name on the primary, and renews it once this client holds the name.
/// On a shared socket, it offers a request that has not changed as a standing one, which the `NodeLink`
/// repeats.
class LeaseSession final : public Session {
 public:
  /// Returns true if the application has been alive since the previous call.
  using LivenessCheck = std::function<bool()>;
  using ReportUpdate = std::function<void(InstanceReport&)>;

  LeaseSession(ClientCore& core, std::string name, Duration lease_timeout);

  /// Stops watching. Renews the lease of `writer_id` now, and periodically while `is_alive` returns true.
  void start_renewal(uint64_t writer_id, LivenessCheck is_alive);
  /// Sends `report` with each request. `update_report` sets its fields that change.
  void publish_instance(InstanceReport report, ReportUpdate update_report);
  /// Sends the report now, instead of with the next periodic request.
  void send_report();
  /// Resets `get_expired_holder` until the primary reports the end of a lease again.
  void clear_expired_holder();

  /// Returns the holder, possibly zero, whose lease has ended according to the primary's last report.
  [[nodiscard]] std::optional<uint64_t> get_expired_holder() const { return expired_holder_; }
  /// Returns true once the primary has answered, and knows no other process with the published instance name.
  [[nodiscard]] bool is_admitted() const { return is_admitted_; }
  /// Returns true while the primary needs no further request. The log then ends at the reported
  /// `applied_lsn`.
  [[nodiscard]] bool is_standing() const { return is_standing_; }
  /// Returns the error, such as kWriterFenced, that ended the session.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  void handle_message(Message& message) override;
  void handle_connection_failure(const Error& cause) override;
  TimePoint advance() override;

  /// The fields of a request that can change.
  using RequestState = std::tuple<uint64_t, Lsn, bool>;

  /// Runs at each interval. Returns true if it has updated the report.
  bool check_application();
  void update_report();
  void send_request();
  void end_standing();
  [[nodiscard]] RequestState get_request_state() const;
  [[nodiscard]] bool can_request_stand() const;

  LeaseRequest request_;
  std::optional<RequestState> sent_state_;  ///< Of the last request on this connection.
  std::shared_ptr<uint64_t> link_token_;
  Epoch epoch_;
  bool may_request_stand_ = false;  ///< The primary has not answered a later request than one with a token.
  bool is_standing_ = false;
  LivenessCheck is_alive_;  ///< Empty while watching.
  ReportUpdate update_report_;
  TimePoint next_request_time_;
  TimePoint alive_time_;  ///< Of the last successful liveness check, or of a watcher's last progress.
  bool is_admitted_ = false;
  bool is_request_due_ = false;
  size_t pending_reply_count_ = 0;
  size_t stale_reply_count_ = 0;  ///< Those of them whose request preceded `publish_instance`.
  std::optional<uint64_t> expired_holder_;
  std::optional<Error> error_;
};

}  // namespace rwal
