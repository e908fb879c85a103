#include "pki/openssl_guard.h"

#include <openssl/ssl.h>
#include <pthread.h>

#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>
#include <utility>

namespace rwal {
namespace {

std::atomic<int> guard_count = 0;
std::atomic<bool> is_process_exiting = false;
/// The number of threads that are in `fork`.
std::atomic<int> running_fork_count = 0;
thread_local int thread_guard_count = 0;

void wait_for_guards() {
  is_process_exiting = true;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  while (guard_count > 0 && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

/// A child would inherit the global locks of OpenSSL that another thread holds, and never acquire them.
void prepare_fork() {
  ++running_fork_count;
  while (guard_count > thread_guard_count) std::this_thread::sleep_for(std::chrono::microseconds(100));
}

[[maybe_unused]] const int kForkHandlerResult = pthread_atfork(
    prepare_fork, [] { --running_fork_count; },
    [] {
      running_fork_count = 0;
      guard_count = thread_guard_count;
    });

/// OpenSSL's own cleanup at the end of a thread takes a global lock without a guard.
struct OpenSslThreadCleanup {
  ~OpenSslThreadCleanup() {
    if (const OpenSslGuard guard; guard.check_usable()) OPENSSL_thread_stop();
  }
};

/// Returns false if the process is exiting.
bool register_guard() {
  ++guard_count;
  while (thread_guard_count == 0 && running_fork_count > 0) {
    --guard_count;
    std::this_thread::sleep_for(std::chrono::microseconds(100));
    ++guard_count;
  }
  ++thread_guard_count;
  if (thread_local bool has_cleanup = false; !std::exchange(has_cleanup, true)) {
    thread_local const OpenSslThreadCleanup kCleanup;
  }
  static std::once_flag flag;
  std::call_once(flag, [] {
    // Without OpenSSL's exit handler, a static object can still commit in its destructor. The option has no
    // effect if the application has initialized OpenSSL already.
    OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
    OPENSSL_atexit(wait_for_guards);
  });
  return !is_process_exiting;
}

}  // namespace

OpenSslGuard::OpenSslGuard() : is_usable_(register_guard()) {}

OpenSslGuard::~OpenSslGuard() {
  --thread_guard_count;
  --guard_count;
}

Result<void> OpenSslGuard::check_usable() const {
  if (is_usable_) return {};
  return make_error({ErrorCode::kUnavailable, "TLS is unavailable: the process is exiting"});
}

}  // namespace rwal
