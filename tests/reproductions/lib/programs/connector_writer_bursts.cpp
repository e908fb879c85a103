// Usage: connector_writer_bursts CONFIG_PATH WRITER_COUNT BURST_COMMIT_COUNT. In groups of kGroupWriterCount,
// each writer submits BURST_COMMIT_COUNT commits, interleaved with those of its group, and then stays idle.
// Prints the number of confirmed commits, and keeps the writers open until standard input ends.
#include <rwal/client.h>

#include <atomic>
#include <iostream>
#include <thread>

int main(int, char** argv) {
  constexpr auto kTimeout = std::chrono::seconds(60);
  constexpr size_t kGroupWriterCount = 250;
  auto client = rwal::Client::connect(rwal::load_client_options(argv[1]).value(), kTimeout).value();
  const rwal::Record record = "bet";
  std::atomic<size_t> pending_count = 0;
  std::atomic<size_t> confirmed_count = 0;
  std::vector<rwal::Writer> writers;
  while (writers.size() < std::stoul(argv[2]))
    writers.push_back(client.open_writer({}, rwal::Timeout{}).value());
  const auto commit_burst = [&](std::span<rwal::Writer> group, int commit_count) {
    for (int index = 0; index < commit_count; ++index) {
      for (rwal::Writer& writer : group) {
        ++pending_count;
        writer.submit_commit({&record, 1}, kTimeout, [&](const rwal::Outcome& outcome) {
          confirmed_count += outcome.is_confirmed();
          --pending_count;
        });
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(3));  // Exceeds the coalescing interval.
    }
    while (pending_count > 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  };
  commit_burst(writers, 1);
  for (size_t index = 0; index + kGroupWriterCount <= writers.size(); index += kGroupWriterCount)
    commit_burst(std::span(writers).subspan(index, kGroupWriterCount), std::stoi(argv[3]));
  std::cout << confirmed_count << std::endl;
  std::cin.get();
  std::_Exit(0);
}
