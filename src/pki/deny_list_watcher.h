#pragma once

#include <thread>

#include "pki/certificate_store.h"
#include "pki/effective_deny_list.h"

namespace rwal {

/// Applies a client's deny list file to its `CertificateStore`, and reads it again on its own thread.
/// While the file has an invalid line, which the nodes report, the previous entries and the valid lines
/// apply. It skips the serial numbers of up to 32 bits that lack `notAfter`.
class DenyListWatcher {
 public:
  /// Fails with kInvalidArgument if the file at `path` cannot be read.
  static Result<std::unique_ptr<DenyListWatcher>> start(std::string path,
                                                        std::shared_ptr<CertificateStore> store);

 private:
  DenyListWatcher(std::string path, std::shared_ptr<CertificateStore> store)
      : path_(std::move(path)), store_(std::move(store)) {}
  Result<void> reload_file();
  void run_reloads(const std::stop_token& stop_token);

  const std::string path_;
  const std::shared_ptr<CertificateStore> store_;
  std::string text_;
  DenyList file_entries_;
  bool allows_removal_ = false;
  EffectiveDenyList list_;
  std::jthread thread_;
};

}  // namespace rwal
