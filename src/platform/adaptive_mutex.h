#pragma once

#include <chrono>
#include <mutex>

namespace rwal {

/// A mutex that retries briefly before it blocks. Blocking and waking a thread takes tens of microseconds,
/// far longer than the critical sections of the commit path.
class AdaptiveMutex {
 public:
  void lock() {
    if (mutex_.try_lock()) return;
    const auto deadline = std::chrono::steady_clock::now() + kMaxSpinTime;
    while (std::chrono::steady_clock::now() < deadline) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  bool try_lock() { return mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr std::chrono::microseconds kMaxSpinTime{50};
  std::mutex mutex_;
};

}  // namespace rwal
