#include "server/signals.h"

#include <csignal>

#include "platform/thread.h"

namespace rwal {
namespace {

sigset_t create_handled_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

void block_signals() {
  sigset_t signals = create_handled_signal_set();
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool wait_for_stop_signal(Duration timeout) {
  const sigset_t signals = create_handled_signal_set();
  const timespec interval = to_timespec(timeout);
  const int signal_number = sigtimedwait(&signals, nullptr, &interval);
  return signal_number == SIGTERM || signal_number == SIGINT;
}

}  // namespace rwal
