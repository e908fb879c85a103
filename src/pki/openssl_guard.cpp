#include "pki/openssl_guard.h"

#include <openssl/ssl.h>

#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>

namespace rwal {
namespace {

std::atomic<int> guard_count = 0;
std::atomic<bool> is_process_exiting = false;

void wait_for_guards() {
  is_process_exiting = true;
  // A forked child inherits the count of threads that it does not have.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  while (guard_count > 0 && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

/// Returns false if the process is exiting.
bool register_guard() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    // Without OpenSSL's exit handler, a static object can still commit in its destructor. The option has no
    // effect if the application has initialized OpenSSL already.
    OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
    OPENSSL_atexit(wait_for_guards);
  });
  ++guard_count;
  return !is_process_exiting;
}

}  // namespace

OpenSslGuard::OpenSslGuard() : is_usable_(register_guard()) {}

OpenSslGuard::~OpenSslGuard() { --guard_count; }

Result<void> OpenSslGuard::check_usable() const {
  if (is_usable_) return {};
  return make_error({ErrorCode::kUnavailable, "TLS is unavailable: the process is exiting"});
}

}  // namespace rwal
