#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <mutex>

#include "pki/tls_context.h"

namespace rwal {

/// The newest valid certificates in a set of files. Thread-safe.
class CertificateStore {
 public:
  struct Options {
    TlsOptions files;
    bool requires_role = true;  ///< False for etcd's certificates.
    std::optional<Identity> expected_identity;
    /// If true, `get_context` looks for renewed files. Otherwise the owner calls `reload_files` periodically.
    bool reloads_on_demand = true;
  };

  /// Accepts an expired certificate, so that the process can start and report it. Fails with
  /// kInvalidArgument.
  static Result<std::shared_ptr<CertificateStore>> open(Options options);

  /// Returns the context for a new connection. An on-demand reload runs on another thread, at most every
  /// 100 ms, and delays this call by at most 20 ms even if the disk is stalled.
  TlsContext get_context();
  /// Blocks on file I/O. Returns true if the files have changed. If they are invalid or expired, it fails and
  /// the previous context stays in use.
  Result<bool> reload_files();
  /// Later handshakes, as client or as server, fail if the remote certificate is in `deny_list`.
  void set_deny_list(DenyList deny_list);
  [[nodiscard]] bool is_revoked(const Identity& identity) const;
  /// The result of `is_revoked` changes only with this number, which is zero without a deny list.
  [[nodiscard]] uint64_t get_deny_list_version() const { return deny_list_version_; }

 private:
  struct SharedDenyList;

  explicit CertificateStore(Options options);
  [[nodiscard]] Result<TlsContext> load_context() const;
  void reload_if_due();
  TlsContext copy_context();

  const Options options_;
  const std::shared_ptr<SharedDenyList> deny_list_;
  std::atomic<uint64_t> deny_list_version_ = 0;
  std::mutex context_mutex_;  ///< Never held during I/O.
  TlsContext context_;
  std::mutex reload_mutex_;  ///< Guards the members below it.
  TimePoint reload_time_;
  std::future<Result<bool>> pending_reload_;  ///< Its destructor waits for the thread.
};

}  // namespace rwal
