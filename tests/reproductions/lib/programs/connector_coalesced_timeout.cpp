// Usage: connector_coalesced_timeout CONFIG_PATH COALESCING_INTERVAL_MS. Five times, prints the latency in
// milliseconds of a commit with a timeout of 20 ms that follows a call of `send_commits`.
#include <rwal/client.h>

#include <iostream>
#include <thread>

int main(int, char** argv) {
  using std::chrono::milliseconds;
  auto options = rwal::load_client_options(argv[1]).value();
  options.coalescing_interval = milliseconds(std::stoi(argv[2]));
  auto client = rwal::Client::connect(options).value();
  auto writer = client.open_writer().value();
  const rwal::Record record = "payout";
  for (int index = 0; index < 5; ++index) {
    std::this_thread::sleep_for(milliseconds(600));
    writer.submit_commit({&record, 1}, rwal::kDefaultTimeout, nullptr);
    std::this_thread::sleep_for(options.coalescing_interval * 3 / 5);
    writer.submit_commit({&record, 1}, rwal::kDefaultTimeout, nullptr);
    client.send_commits();
    const auto start_time = std::chrono::steady_clock::now();
    std::ignore = writer.commit_records({&record, 1}, milliseconds(20));
    std::cout << (std::chrono::steady_clock::now() - start_time) / milliseconds(1) << '\n';
  }
}
