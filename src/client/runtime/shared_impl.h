#pragma once

#include <memory>
#include <system_error>
#include <thread>

#include "client/runtime/client_thread.h"
#include "client/runtime/fork_detector.h"
#include "client/runtime/interruption_blockers.h"

namespace rwal {

template <typename Impl>
void delete_on_new_thread(Impl* impl) {
  try {
    std::thread([impl] { delete impl; }).detach();
  } catch (const std::system_error&) {
    return;  // At the thread limit, the object leaks. An exception in a deleter would end the process.
  }
}

/// Like `std::make_shared`, for an object whose destructor waits for a network thread. Its last reference may
/// be dropped anywhere: a child of `fork` leaks the object, and a network thread passes it to a new thread.
template <typename Impl, typename... Arguments>
std::shared_ptr<Impl> make_shared_impl(Arguments&&... arguments) {
  const auto delete_impl = [fork_detector = ForkDetector()](Impl* impl) {
    if (fork_detector.is_inherited()) return;
    if (is_on_network_thread()) return delete_on_new_thread(impl);
    const CancellationBlocker blocker;
    delete impl;
  };
  return {new Impl(std::forward<Arguments>(arguments)...), delete_impl};
}

}  // namespace rwal
