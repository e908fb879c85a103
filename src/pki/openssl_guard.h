#pragma once

#include "base/error.h"

namespace rwal {

/// `exit` can free OpenSSL's global state while the threads of a client that was not closed still run. A
/// guard delays that until its destruction, by at most one second. It also delays `fork`.
class OpenSslGuard {
 public:
  OpenSslGuard();
  OpenSslGuard(const OpenSslGuard&) = delete;
  OpenSslGuard& operator=(const OpenSslGuard&) = delete;
  ~OpenSslGuard();

  /// Fails if the process is exiting. The caller must then not use OpenSSL.
  [[nodiscard]] Result<void> check_usable() const;

 private:
  bool is_usable_;
};

}  // namespace rwal
