// Usage: client_many_writers CONFIG_PATH WRITER_COUNT TIMEOUT_S. Opens the writers and prints "ready". After
// a line on standard input, each submits one commit. Prints the counts of confirmed commits, of commits that
// `resolve_commit` leaves unknown, and of the latter that are in the log.
#include <rwal/client.h>

#include <iostream>
#include <latch>
#include <set>
#include <thread>

namespace {

constexpr auto kRequestTimeout = std::chrono::seconds(60);
constexpr size_t kResolverThreadCount = 32;

std::vector<rwal::Outcome> commit_once(std::vector<rwal::Writer>& writers, const std::string& prefix,
                                       rwal::Timeout timeout) {
  std::vector<rwal::Outcome> outcomes(writers.size());
  std::latch pending_count(std::ssize(writers));
  for (size_t index = 0; index < writers.size(); ++index) {
    const std::string text = prefix + std::to_string(index);
    const rwal::Record record = text;
    writers[index].submit_commit({&record, 1}, timeout, [&, index](const rwal::Outcome& outcome) {
      outcomes[index] = outcome;
      pending_count.count_down();
    });
  }
  pending_count.wait();
  return outcomes;
}

void resolve_outcomes(rwal::Client& client, std::vector<rwal::Outcome>& outcomes) {
  std::vector<std::jthread> threads;
  for (size_t first_index = 0; first_index < kResolverThreadCount; ++first_index) {
    threads.emplace_back([&, first_index] {
      for (size_t index = first_index; index < outcomes.size(); index += kResolverThreadCount) {
        if (outcomes[index].kind == rwal::OutcomeKind::kUnknown)
          outcomes[index] = client.resolve_commit(outcomes[index].commit_id, kRequestTimeout).value();
      }
    });
  }
}

std::set<std::string> read_records(rwal::Client& client) {
  const rwal::Lsn commit_lsn = client.get_commit_lsn(kRequestTimeout).value();
  auto reader = client.open_reader().value();
  std::set<std::string> records;
  for (rwal::Lsn lsn; lsn < commit_lsn;) {
    const auto commits = reader.read_commits(kRequestTimeout).value();
    for (const rwal::Commit& commit : commits) {
      records.emplace(commit.records[0]);
      lsn = commit.lsn;
    }
  }
  return records;
}

}  // namespace

int main(int, char** argv) {
  auto client = rwal::Client::connect(rwal::load_client_options(argv[1]).value(), kRequestTimeout).value();
  std::vector<rwal::Writer> writers;
  while (writers.size() < std::stoul(argv[2]))
    writers.push_back(client.open_writer({}, rwal::Timeout{}).value());
  commit_once(writers, "first ", kRequestTimeout);
  std::cout << "ready" << std::endl;
  std::cin.get();
  std::vector<rwal::Outcome> outcomes =
      commit_once(writers, "payout ", std::chrono::seconds(std::stoi(argv[3])));
  resolve_outcomes(client, outcomes);
  const std::set<std::string> records = read_records(client);
  size_t confirmed_count = 0;
  size_t unknown_count = 0;
  size_t present_count = 0;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    confirmed_count += outcomes[index].is_confirmed();
    if (outcomes[index].kind != rwal::OutcomeKind::kUnknown) continue;
    if (unknown_count++ == 0) std::cerr << outcomes[index].reason.message << '\n';
    present_count += records.count("payout " + std::to_string(index));
  }
  std::cout << confirmed_count << ' ' << unknown_count << ' ' << present_count << std::endl;
  std::_Exit(0);
}
