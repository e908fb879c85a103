// An engine whose threads read, modify and write shared balances. It uses only the public API.
//
//   rwal-balance-engine CONFIG INSTANCE THREAD_COUNT COMMIT_PREFIX APPLY_DELAY_MICROSECONDS
//
// A commit is ["balances/1", "ID ACCOUNT BALANCE"], and sets that balance. The threads increment the balances
// of the first kSharedAccountCount accounts, so a stale read repeats a balance. The output has these lines:
//
//   following TIME | active TIME            TIME is CLOCK_MONOTONIC in nanoseconds.
//   state LSN COMMIT_COUNT BALANCE...       After each applied commit.
//   confirmed ID LSN | failed ID ERROR      The result of each commit call.

#include <rwal/engine_host.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <mutex>
#include <random>
#include <sstream>
#include <syncstream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using rwal::Result;

constexpr std::string_view kCommitTag = "balances/1";
constexpr size_t kSharedAccountCount = 4;

void print_line(const auto&... fields) {
  std::osyncstream output(std::cout);
  ((output << fields << ' '), ...) << '\n' << std::flush;
}

int64_t get_monotonic_nanoseconds() { return std::chrono::steady_clock::now().time_since_epoch() / 1ns; }

class BalanceEngine : public rwal::Engine {
 public:
  BalanceEngine(std::string path, rwal::Timeout apply_delay)
      : path_(std::move(path)), apply_delay_(apply_delay) {}

  Result<rwal::Position> load_checkpoint() override {
    if (!std::filesystem::exists(path_)) return position_;
    std::ifstream file(path_);
    file.exceptions(std::ios::failbit);
    file >> position_.log_id.value >> position_.lsn.value >> commit_count_;
    for (uint64_t& balance : balances_) file >> balance;
    return position_;
  }

  Result<void> apply_commit(const rwal::Position& position, std::span<const rwal::Record> records) override {
    std::this_thread::sleep_for(apply_delay_);
    std::istringstream fields{std::string(records.back())};
    fields.exceptions(std::ios::failbit);
    std::string id;
    size_t account = 0;
    uint64_t balance = 0;
    fields >> id >> account >> balance;
    const std::scoped_lock lock(state_mutex_);
    balances_.at(account) = balance;
    ++commit_count_;
    position_ = position;
    print_line("state", format_state());
    return {};
  }

  /// Omits fsync, because the tests end only the process.
  Result<void> save_checkpoint(const rwal::Position& /*position*/) override {
    std::ofstream file(path_ + ".new");
    file.exceptions(std::ios::failbit | std::ios::badbit);
    std::unique_lock lock(state_mutex_);
    file << position_.log_id.value << ' ' << format_state();
    lock.unlock();
    file.close();
    std::filesystem::rename(path_ + ".new", path_);
    return {};
  }

  /// Returns false unless the increment is confirmed.
  bool increment_balance(rwal::EngineHost& host, size_t account, const std::string& id) {
    if (!host.is_active()) return false;
    const std::scoped_lock account_lock(account_mutexes_.at(account));
    std::unique_lock state_lock(state_mutex_);
    const uint64_t balance = balances_.at(account) + 1;
    state_lock.unlock();
    const std::string change = id + ' ' + std::to_string(account) + ' ' + std::to_string(balance);
    const Result<rwal::Lsn> lsn = host.commit_records(std::array<rwal::Record, 2>{kCommitTag, change});
    if (lsn)
      print_line("confirmed", id, lsn->value);
    else
      print_line("failed", id, rwal::get_error_name(lsn.error().code));
    return lsn.has_value();
  }

 private:
  [[nodiscard]] std::string format_state() const {
    std::string text = std::to_string(position_.lsn.value) + ' ' + std::to_string(commit_count_);
    for (const uint64_t balance : balances_) text += ' ' + std::to_string(balance);
    return text;
  }

  const std::string path_;
  const rwal::Timeout apply_delay_;
  std::array<std::mutex, kSharedAccountCount> account_mutexes_;
  std::mutex state_mutex_;
  rwal::Position position_;
  uint64_t commit_count_ = 0;
  std::array<uint64_t, kSharedAccountCount + 1> balances_{};  ///< Other writers set the last one.
};

Result<void> run_instance(std::span<char*> arguments) {
  const std::string instance = arguments[2];
  RWAL_ASSIGN_OR_RETURN(const auto options, rwal::load_client_options(arguments[1]));
  RWAL_ASSIGN_OR_RETURN(const auto client, rwal::Client::connect(options));
  BalanceEngine engine(instance + ".checkpoint", std::chrono::microseconds(std::stol(arguments[5])));
  const rwal::EngineOptions engine_options{.name = "balances",
                                           .instance = instance,
                                           .commit_prefix = arguments[4],
                                           .address = instance + ".example:7000"};
  RWAL_ASSIGN_OR_RETURN(auto host, rwal::EngineHost::start(client, engine, engine_options));
  print_line("following", get_monotonic_nanoseconds());

  // Requests also arrive before and during the takeover.
  std::vector<std::jthread> threads(std::stoul(arguments[3]));
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& token) {
      std::mt19937_64 generator(index);
      const std::string id_prefix = instance + '-' + std::to_string(index) + '-';
      while (!token.stop_requested()) {
        const std::string id = id_prefix + std::to_string(get_monotonic_nanoseconds());
        if (!engine.increment_balance(host, generator() % kSharedAccountCount, id))
          std::this_thread::sleep_for(1ms);
      }
    });
  }
  RWAL_RETURN_IF_ERROR(host.follow_log());
  print_line("active", get_monotonic_nanoseconds());
  while (true) RWAL_RETURN_IF_ERROR(host.keep_active(1s));
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 6) {
    std::cerr
        << "usage: rwal-balance-engine CONFIG INSTANCE THREAD_COUNT COMMIT_PREFIX APPLY_DELAY_MICROSECONDS\n";
    return 2;
  }
  const rwal::Error error = run_instance({argv, static_cast<size_t>(argc)}).error();
  std::cerr << rwal::get_error_name(error.code) << ": " << error.message << '\n';
  return 1;
}
