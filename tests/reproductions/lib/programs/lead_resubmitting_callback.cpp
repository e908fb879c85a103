// Usage: lead_resubmitting_callback CONFIG_PATH COMMIT_COUNT. Keeps COMMIT_COUNT commits of 1 KiB pending in
// a buffer of 1 MiB. Each callback submits the next commit, or the same one again after `overloaded`.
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
  rwal::OutcomeCallback handle_outcome;
  const auto submit_commit = [&] {
    writer.submit_commit({&record, 1}, std::chrono::seconds(30), handle_outcome);
  };
  handle_outcome = [&](const rwal::Outcome& outcome) {
    const bool is_overloaded =
        outcome.kind == rwal::OutcomeKind::kRefused && outcome.reason.code == rwal::ErrorCode::kOverloaded;
    if (is_overloaded || (outcome.is_confirmed() && ++confirmed_count < 20000)) return submit_commit();
    --pending_count;
  };
  for (int index = std::stoi(argv[2]); index > 0; --index) submit_commit();
  while (pending_count > 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  std::cout << "confirmed_count=" << confirmed_count << std::endl;
}
