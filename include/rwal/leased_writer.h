#pragma once

#include "rwal/client.h"

namespace rwal {

/// Exceeds one TCP retransmission of a renewal, which takes 200 ms on Linux.
inline constexpr Timeout kDefaultLeaseTimeout = std::chrono::milliseconds(350);

/// A named writer that several instances compete for. The holder of the name has a lease, which ends when it
/// destroys this object, loses its connection, or does not renew for its `lease_timeout`. That timeout
/// restarts after each failover of the log, and does not run while the primary is paused or cut off.
/// `EngineHost` uses this class, so most engines do not need it.
///
/// Not thread-safe, except for `get_writer`, `report_state`, `renew_lease` and `set_automatic_renewal`.
class LeasedWriter {
 public:
  class Impl;
  explicit LeasedWriter(std::shared_ptr<Impl> impl);
  LeasedWriter(LeasedWriter&&) noexcept;
  LeasedWriter& operator=(LeasedWriter&&) noexcept;
  /// Waits for the outcomes of all submitted commits, and then ends the lease.
  ~LeasedWriter();

  /// Starts to watch the lease of `options.name`. `lease_timeout` is from 10 ms to 24 h.
  static Result<LeasedWriter> create(const Client& client, const WriterOptions& options,
                                     Timeout lease_timeout = kDefaultLeaseTimeout);

  /// Makes a later takeover record `commit_prefix`, of at most 256 bytes, in a log of format 3.
  void set_commit_prefix(std::string commit_prefix);

  /// Makes this process an instance of the engine `options.name`, which `rwal engine list` shows. Each text
  /// is printable and has at most 256 bytes. `address` may be empty. A follower, too, then calls
  /// `renew_lease`.
  Result<void> publish_instance(const std::string& instance, const std::string& address);
  /// Waits until no other process runs with the published instance name. Fails with kInvalidArgument if one
  /// is alive, and with kUnavailable after `timeout`.
  Result<void> wait_for_instance_name(Timeout timeout);
  /// Sets what the instance reports. `Client::get_active_instance` returns it while `is_active` is true and
  /// its lease is valid. Does not block.
  void report_state(Lsn applied_lsn, bool is_active);
  /// For a published instance. Returns true if the log has recently ended at the reported `applied_lsn`, and
  /// the primary will announce further commits. Only for created logs of a `Cluster`. Does not block.
  [[nodiscard]] bool is_log_idle() const;

  /// Returns true as soon as the holder's lease has ended, or false after `timeout`. A name that nobody
  /// renews, or holds, has a lease for one `lease_timeout` from when it is first watched.
  Result<bool> wait_for_lease_end(Timeout timeout);

  /// Opens the name if the lease whose end `wait_for_lease_end` observed has not been renewed or replaced.
  /// Otherwise fails with kWriterFenced, so exactly one of several instances succeeds. After a failure the
  /// instance may wait again.
  Result<void> take_over(Timeout timeout = kDefaultTimeout);
  /// Opens the name and fences its holder, even if that is alive.
  Result<void> force_takeover(Timeout timeout = kDefaultTimeout);

  /// Requires a successful takeover.
  [[nodiscard]] Writer& get_writer();

  /// Call it from the loop whose failure should cause a takeover, at least every `lease_timeout / 4`. It
  /// only sets a flag for the network thread. Fails with kWriterFenced once another writer has the name.
  Result<void> renew_lease();
  /// While `is_enabled`, the lease needs no `renew_lease`. Enable it around a call that may wait for the log.
  void set_automatic_renewal(bool is_enabled);

 private:
  std::shared_ptr<Impl> impl_;
};

}  // namespace rwal
