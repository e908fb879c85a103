// A counter engine on rwal::EngineHost. Each commit adds 1. Arguments are KEY=VALUE; see `get_option`.

#include <rwal/engine_host.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <iostream>
#include <map>
#include <mutex>
#include <thread>

#include "previous_prefix.h"

namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

std::map<std::string, std::string> options;
volatile std::sig_atomic_t is_stopping = 0;
std::atomic<bool> is_apply_blocked = false;  ///< Set by SIGUSR1.

std::string get_option(const std::string& key, const std::string& default_value = {}) {
  return options.contains(key) ? options.at(key) : default_value;
}

long get_number(const std::string& key, long default_value = 0) {
  return std::stol(get_option(key, std::to_string(default_value)));
}

long get_peak_memory_mib() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  long kibibytes = 0;
  status >> kibibytes;
  return kibibytes >> 10;
}

/// Keeps no durable state, so each start replays the log from lsn 1.
class Counter : public rwal::Engine {
 public:
  rwal::Result<rwal::Position> load_checkpoint() override { return rwal::Position{}; }

  rwal::Result<void> apply_commit(const rwal::Position&, std::span<const rwal::Record>) override {
    const std::scoped_lock lock(mutex_);
    std::this_thread::sleep_for(apply_duration_);
    while (is_apply_blocked) std::this_thread::sleep_for(milliseconds(100));
    ++total;
    return {};
  }

  rwal::Result<void> save_checkpoint(const rwal::Position&) override {
    if (save_duration_ == milliseconds{}) return {};
    const std::scoped_lock lock(mutex_);
    std::this_thread::sleep_for(save_duration_);
    return {};
  }

  std::atomic<long> total = 0;

 private:
  const milliseconds apply_duration_{get_number("apply_ms")};
  const milliseconds save_duration_{get_number("save_ms")};
  std::mutex mutex_;
};

/// Calls `submit_commit` at a fixed rate, and prints the state of the calls once in each second.
rwal::Result<void> submit_at_rate(rwal::EngineHost& host, long rate) {
  static std::mutex mutex;
  static std::map<long, Clock::time_point> pending_times;
  static std::atomic<long> error_count = 0;
  const std::string prefix = get_option("prefix", "counter/1");
  const std::string padding(get_number("padding_bytes"), 'x');
  const rwal::Record records[] = {prefix, padding};
  const Clock::time_point start_time = Clock::now();
  for (long index = 1; !is_stopping; ++index) {
    RWAL_RETURN_IF_ERROR(host.keep_active());
    std::this_thread::sleep_until(start_time + milliseconds(index * 1000 / rate));
    std::unique_lock lock(mutex);
    pending_times[index] = Clock::now();
    if (index % rate == 0) {
      std::cout << "submitted_count=" << index << " pending_count=" << pending_times.size()
                << " error_count=" << error_count
                << " oldest_pending_ms=" << (Clock::now() - pending_times.begin()->second) / milliseconds(1)
                << " peak_memory_mib=" << get_peak_memory_mib() << std::endl;
    }
    lock.unlock();
    host.submit_commit(records, [index](const rwal::Result<rwal::Lsn>& lsn) {
      const std::scoped_lock callback_lock(mutex);
      pending_times.erase(index);
      error_count += !lsn;
    });
  }
  return host.stop();
}

/// Submits `count` commits after one commit of another writer, calls `stop` and prints their results.
rwal::Result<void> submit_and_stop(rwal::Client client, rwal::EngineHost& host, long count) {
  RWAL_ASSIGN_OR_RETURN(rwal::Writer other_writer, client.open_writer());
  const rwal::Record other_records[] = {"other/1"};
  if (get_number("other_commit") && !other_writer.commit_records(other_records).is_confirmed()) std::exit(2);
  const rwal::Record records[] = {"counter/1"};
  for (long index = 0; index < count; ++index) {
    host.submit_commit(records, [](const rwal::Result<rwal::Lsn>& lsn) {
      std::cout << "result " << (lsn ? "confirmed" : rwal::get_error_name(lsn.error().code)) << ' '
                << (lsn ? "" : lsn.error().message) << std::endl;
    });
  }
  return host.stop();
}

rwal::Result<void> run_instance() {
  RWAL_ASSIGN_OR_RETURN(auto client_options, rwal::load_client_options(get_option("config")));
  client_options.max_buffered_bytes = get_number("max_buffered_bytes", client_options.max_buffered_bytes);
  RWAL_ASSIGN_OR_RETURN(auto client, rwal::Client::connect(client_options));
  rwal::EngineOptions engine_options{.name = "counter",
                                     .instance = get_option("instance"),
                                     .commit_prefix = get_option("prefix", "counter/1"),
                                     .timeout = milliseconds(get_number("timeout_ms", 3000)),
                                     .lease_timeout = milliseconds(get_number("lease_ms", 2000)),
                                     .address = get_option("instance") + ":7500"};
  load_previous_prefix(engine_options);
  Counter counter;
  if (get_number("replay")) {
    RWAL_RETURN_IF_ERROR(
        rwal::replay_log(client, {}, engine_options, std::bind_front(&Counter::apply_commit, &counter)));
    std::cout << "replayed total=" << counter.total << std::endl;
    return {};
  }
  RWAL_ASSIGN_OR_RETURN(auto host, rwal::EngineHost::start(client, counter, engine_options));
  std::cout << "following at total=" << counter.total << std::endl;
  if (get_number("forces_takeover")) RWAL_RETURN_IF_ERROR(host.take_over());
  while (!host.is_active()) {
    if (is_stopping) return host.stop();
    RWAL_RETURN_IF_ERROR(host.follow_log(milliseconds(20)));
  }
  const rwal::Record records[] = {engine_options.commit_prefix};
  for (long index = 0; index < get_number("commit_count"); ++index)
    RWAL_RETURN_IF_ERROR(host.commit_records(records));
  RWAL_RETURN_IF_ERROR(host.confirm_read());
  std::cout << "active at total=" << counter.total << std::endl;
  if (const long rate = get_number("submit_rate")) return submit_at_rate(host, rate);
  if (const long count = get_number("submit_before_stop")) return submit_and_stop(client, host, count);
  while (!is_stopping) {
    RWAL_RETURN_IF_ERROR(host.keep_active());
    if (get_number("commits_in_loop")) {
      const rwal::Result<rwal::Lsn> lsn = host.commit_records(records);
      if (!lsn) std::cout << "commit_records failed" << std::endl;
      RWAL_RETURN_IF_ERROR(lsn);
    }
    std::this_thread::sleep_for(milliseconds(get_number("loop_interval_ms", 10)));
  }
  return host.stop();
}

}  // namespace

int main(int argc, char** argv) {
  for (const std::string argument : std::span(argv + 1, argc - 1))
    options[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
  std::signal(SIGTERM, [](int) { is_stopping = 1; });
  std::signal(SIGUSR1, [](int) { is_apply_blocked = true; });
  const auto status = run_instance();
  if (!status)
    std::cout << rwal::get_error_name(status.error().code) << ": " << status.error().message << '\n';
  return status ? 0 : 1;
}
