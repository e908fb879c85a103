#include "bench/interruption.h"

#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <tuple>

namespace rwal {
namespace {

std::atomic<bool> has_received_signal = false;
std::atomic<int64_t> first_signal_time_ms = 0;

void handle_interruption(int signal_number) {
  const int64_t now_ms = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  if (!has_received_signal) first_signal_time_ms = now_ms;
  has_received_signal = true;
  // `timeout` sends its signal twice: to its child, and to its process group.
  if (signal_number != SIGTERM || now_ms - first_signal_time_ms <= 1000) return;
  std::ignore = std::signal(SIGTERM, SIG_DFL);
  std::ignore = std::raise(SIGTERM);
}

}  // namespace

void install_interruption_handler() {
  struct sigaction action {};
  action.sa_handler = handle_interruption;
  action.sa_flags = SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
  // Under `nohup` the signal stays ignored.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) sigaction(SIGHUP, &action, nullptr);
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  sigaction(SIGINT, &action, nullptr);
}

bool is_interrupted() { return has_received_signal; }

}  // namespace rwal
