#pragma once

#include <condition_variable>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "platform/thread.h"

namespace rwal {

/// A thread that passes all queued items, in order, to a blocking function. The function may reorder
/// them. It returns the length of the prefix that it has processed, and receives the rest again with the
/// items that arrived meanwhile.
template <typename Item>
class WorkerThread {
 public:
  WorkerThread(std::string name, std::function<size_t(std::span<Item>)> process_items,
               Urgency urgency = Urgency::kDefault)
      : thread_(start_thread(
            std::move(name),
            [this, process_items = std::move(process_items)] {
              for (std::vector<Item> items; take_items(items);) {
                items.erase(items.begin(), items.begin() + static_cast<ptrdiff_t>(process_items(items)));
              }
            },
            urgency)) {}

  /// Waits for the items in progress, and discards the others.
  ~WorkerThread() {
    {
      const std::lock_guard lock(mutex_);
      is_stopped_ = true;
    }
    condition_.notify_one();
    thread_.join();
  }

  /// Thread-safe.
  void submit_item(Item item) {
    {
      const std::lock_guard lock(mutex_);
      items_.push_back(std::move(item));
    }
    condition_.notify_one();
  }

  /// Calls `visit` for each item that arrived during the current call of the function. Thread-safe.
  void visit_queued_items(const std::invocable<const Item&> auto& visit) {
    const std::lock_guard lock(mutex_);
    for (const Item& item : items_) visit(item);
  }

 private:
  bool take_items(std::vector<Item>& items) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return is_stopped_ || !items.empty() || !items_.empty(); });
    std::move(items_.begin(), items_.end(), std::back_inserter(items));
    items_.clear();
    return !is_stopped_;
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Item> items_;
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace rwal
