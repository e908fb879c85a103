#pragma once

#include <openssl/types.h>
#include <rwal/revocation.h>
#include <rwal/types.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "error.h"

namespace rwal::wallet {

/// The local certificate, and the rules for a peer's. A thread reloads the files every second, and keeps the
/// previous contents of invalid ones. Thread-safe.
class TlsCredentials {
 public:
  struct Options {
    TlsOptions files;
    std::vector<std::string> allowed_names;
    std::string deny_list_file;  ///< May be empty.
    std::string log_name;        ///< Empty for an initial log that has the name of its cluster.
    bool is_initial_log = true;
  };

  static Result<std::shared_ptr<TlsCredentials>> open(Options options);

  /// Returns the context for a new connection with mutual TLS 1.3.
  [[nodiscard]] std::shared_ptr<SSL_CTX> get_context() const;
  /// `certificate` must name the cluster of `local_certificate`, cover the log, and not be revoked. It must
  /// also have one of `allowed_names`, or the role `write` or `admin`, which could change any balance anyway.
  Result<void> authorize_peer(const X509* certificate, const X509* local_certificate) const;
  /// The result of `authorize_peer` changes only with this number.
  [[nodiscard]] uint64_t get_reload_count() const { return reload_count_; }

 private:
  explicit TlsCredentials(Options options) : options_(std::move(options)) {}
  Result<void> reload_certificates();
  Result<void> reload_deny_list();
  void run_reloads(const std::stop_token& stop_token);

  const Options options_;
  DenyListLoader load_deny_list_ = create_deny_list_loader(options_.deny_list_file);
  std::array<std::string, 3> file_contents_;  ///< Of the files of `context_`.
  std::atomic<uint64_t> reload_count_ = 0;

  mutable std::mutex mutex_;  ///< Guards the next two members. Never held during I/O.
  std::shared_ptr<SSL_CTX> context_;
  ExactRevocationCheck is_revoked_;

  std::jthread thread_;
};

/// Returns OpenSSL's oldest error of this thread, and clears its queue, as `SSL_get_error` requires.
std::string take_error_text();

}  // namespace rwal::wallet
