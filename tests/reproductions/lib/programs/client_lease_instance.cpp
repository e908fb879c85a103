// Usage: client_lease_instance CONFIG_PATH LEASE_TIMEOUT_MS holder|follower. Prints "active" after its
// takeover, and then renews five times in each lease_timeout. Prints "fenced" if it loses the name.
#include <rwal/leased_writer.h>

#include <iostream>
#include <thread>

int main(int, char** argv) {
  const std::chrono::milliseconds lease_timeout(std::stoi(argv[2]));
  auto client = rwal::Client::connect(rwal::load_client_options(argv[1]).value()).value();
  auto writer = rwal::LeasedWriter::create(client, {.name = "ledger"}, lease_timeout).value();
  if (std::string_view(argv[3]) == "holder") {
    if (!writer.force_takeover()) return 2;
  } else {
    while (!writer.wait_for_lease_end(rwal::kDefaultTimeout).value() || !writer.take_over()) {
    }
  }
  std::cout << "active" << std::endl;
  while (writer.renew_lease()) std::this_thread::sleep_for(lease_timeout / 5);
  std::cout << "fenced" << std::endl;
}
