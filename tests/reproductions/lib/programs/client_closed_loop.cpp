// Usage: client_closed_loop CONFIG_PATH COMMIT_COUNT. Keeps COMMIT_COUNT commits of 1 KiB pending in a buffer
// of 1 MiB: each confirmation's callback submits the next. Prints the counts of confirmed and refused
// commits.
#include <rwal/client.h>

#include <atomic>
#include <iostream>
#include <thread>

int main(int, char** argv) {
  auto options = rwal::load_client_options(argv[1]).value();
  options.max_buffered_bytes = size_t{1} << 20U;
  auto client = rwal::Client::connect(options).value();
  auto writer = client.open_writer().value();
  const std::string payload(1024, 'x');
  const rwal::Record record = payload;
  std::atomic<int> pending_count = std::stoi(argv[2]);
  std::atomic<int> confirmed_count = 0;
  std::atomic<int> refused_count = 0;
  rwal::OutcomeCallback handle_outcome;
  const auto submit_commit = [&] {
    writer.submit_commit({&record, 1}, std::chrono::seconds(30), handle_outcome);
  };
  handle_outcome = [&](const rwal::Outcome& outcome) {
    if (outcome.is_confirmed() && ++confirmed_count < 20000) return submit_commit();
    if (!outcome.is_confirmed() && refused_count++ == 0) std::cerr << outcome.reason.message << '\n';
    --pending_count;
  };
  for (int index = std::stoi(argv[2]); index > 0; --index) submit_commit();
  while (pending_count > 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  std::cout << confirmed_count << ' ' << refused_count << std::endl;
}
