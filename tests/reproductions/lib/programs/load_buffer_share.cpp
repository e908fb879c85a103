// Eight writers fill the client's buffer with small commits. A ninth commits COMMIT_BYTES, one commit at a
// time. Usage: load_buffer_share CONFIG COMMIT_BYTES. Prints the outcome counts as JSON.
#include <atomic>
#include <thread>

#include "rwal/client.h"

using namespace std::chrono_literals;

bool is_buffer_refusal(const rwal::Outcome& outcome) {
  return outcome.reason.message.find("max_buffered_bytes") != std::string::npos;
}

int main(int, char** arguments) {
  rwal::ClientOptions options = rwal::load_client_options(arguments[1]).value();
  options.max_buffered_bytes = size_t{8} << 20;
  auto client = rwal::Client::connect(options, 10s).value();
  std::atomic<uint64_t> heavy_confirmed_count = 0;
  std::vector<std::jthread> threads;
  for (int index = 0; index < 8; ++index) {
    threads.emplace_back([&](std::stop_token stop_token) {
      auto writer = client.open_writer().value();
      const std::string bytes(750, 'x');
      const rwal::Record record = bytes;
      while (!stop_token.stop_requested()) {
        writer.submit_commit({&record, 1}, rwal::kDefaultTimeout, [&](const rwal::Outcome& outcome) {
          heavy_confirmed_count += outcome.is_confirmed();
        });
      }
    });
  }
  auto writer = client.open_writer().value();
  std::this_thread::sleep_for(2s);
  const std::string bytes(std::stoul(arguments[2]), 'x');
  const rwal::Record record = bytes;
  int confirmed_count = 0, buffer_refusal_count = 0;
  for (int index = 0; index < 4; ++index) {
    const rwal::Outcome outcome = writer.commit_records({&record, 1});
    if (!outcome.is_confirmed()) fprintf(stderr, "%s\n", outcome.reason.message.c_str());
    confirmed_count += outcome.is_confirmed();
    buffer_refusal_count += is_buffer_refusal(outcome);
  }
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();
  printf("{\"confirmed_count\": %d, \"buffer_refusal_count\": %d, \"heavy_confirmed_count\": %lu}\n",
         confirmed_count, buffer_refusal_count, heavy_confirmed_count.load());
}
