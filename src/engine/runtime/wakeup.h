#pragma once

#include <semaphore.h>

#include <array>
#include <span>
#include <utility>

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

  /// Signals the first of `group`. The others form a tree below it, and each thread must call
  /// `signal_children`. One thread would need longer to wake a group than the log needs to confirm it.
  static void signal_group(std::span<Wakeup* const> group) {
    for (size_t index = 1; index < group.size(); ++index)
      group[(index - 1) / kChildCount]->children_.at((index - 1) % kChildCount) = group[index];
    if (!group.empty()) group.front()->send_signal();
  }
  void signal_children() {
    for (Wakeup* child : std::exchange(children_, {})) {
      if (child != nullptr) child->send_signal();
    }
  }

 private:
  static constexpr size_t kChildCount = 4;

  sem_t semaphore_{};  ///< Unlike `std::counting_semaphore`, it neither spins nor yields.
  std::array<Wakeup*, kChildCount> children_{};
};

}  // namespace rwal
