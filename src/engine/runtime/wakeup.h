#pragma once

#include <sched.h>
#include <semaphore.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>
#include <vector>

#include "platform/adaptive_mutex.h"

namespace rwal {

/// Blocks one thread until others signal it. It may be destroyed as soon as the last `wait_for_signal`
/// returns.
class Wakeup {
 public:
  Wakeup() { sem_init(&semaphore_, 0, 0); }
  Wakeup(const Wakeup&) = delete;
  Wakeup& operator=(const Wakeup&) = delete;
  ~Wakeup() { sem_destroy(&semaphore_); }

  void send_signal() { sem_post(&semaphore_); }
  /// Consumes one signal.
  void wait_for_signal() {
    while (sem_wait(&semaphore_) != 0) {
    }
  }

  /// Links `group`, so that a signal to its first element reaches all. Each thread must call
  /// `signal_children`. The threads that blocked on one core form a chain, which keeps the run queues short.
  /// The first threads of the chains form a binary tree (journal/engine-calls.md).
  static void link_group(std::span<Wakeup* const> group) {
    struct Chain {
      int core_index;
      Wakeup* first;
      Wakeup* last;
    };
    std::vector<Chain> chains;
    for (Wakeup* wakeup : group) {
      const auto chain = std::ranges::find(chains, wakeup->core_index_, &Chain::core_index);
      if (chain == chains.end()) {
        chains.push_back({wakeup->core_index_, wakeup, wakeup});
      } else {
        std::exchange(chain->last, wakeup)->children_.back() = wakeup;
      }
    }
    for (size_t index = 1; index < chains.size(); ++index)
      chains[(index - 1) / 2].first->children_.at((index - 1) % 2) = chains[index].first;
  }
  void signal_children() {
    for (Wakeup* child : std::exchange(children_, {})) {
      if (child != nullptr) child->send_signal();
    }
  }

 private:
  sem_t semaphore_{};                  ///< Unlike `std::counting_semaphore`, it neither spins nor yields.
  std::array<Wakeup*, 3> children_{};  ///< Two in the tree, and the next one in the chain.
  const int core_index_ = sched_getcpu();
};

/// A mutex that sends its holder's signals after the unlock. A signal takes far longer than a critical
/// section, and the woken thread may preempt the sender.
class SignalingMutex {
 public:
  void lock() { mutex_.lock(); }
  void unlock() {
    const auto wakeups = std::exchange(deferred_wakeups_, {});
    mutex_.unlock();
    for (Wakeup* wakeup : wakeups) {
      if (wakeup != nullptr) wakeup->send_signal();
    }
  }

  /// Requires the lock.
  void defer_signal(Wakeup& wakeup) {
    auto* const slot = std::ranges::find(deferred_wakeups_, nullptr);
    if (slot == deferred_wakeups_.end()) return wakeup.send_signal();
    *slot = &wakeup;
  }

 private:
  AdaptiveMutex mutex_;
  std::array<Wakeup*, 2> deferred_wakeups_{};  ///< A step signals its group and the next leader.
};

}  // namespace rwal
