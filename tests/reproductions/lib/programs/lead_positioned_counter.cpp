// Usage: lead_positioned_counter CONFIG_PATH INSTANCE PREFIX CHECKPOINT_LSN COMMIT_COUNT.
// Starts from a checkpoint with total=0, takes over, commits PREFIX COMMIT_COUNT times, and prints the
// confirmed total.
#include <rwal/engine_host.h>

#include <iostream>

#include "previous_prefix.h"

namespace {

struct Counter : rwal::Engine {
  rwal::Result<rwal::Position> load_checkpoint() override { return checkpoint; }
  rwal::Result<void> save_checkpoint(const rwal::Position&) override { return {}; }
  rwal::Result<void> apply_commit(const rwal::Position&, std::span<const rwal::Record>) override {
    ++total;
    return {};
  }

  rwal::Position checkpoint;
  int total = 0;
};

rwal::Result<void> run_instance(char** argv) {
  RWAL_ASSIGN_OR_RETURN(const auto client, rwal::Client::connect(rwal::load_client_options(argv[1]).value()));
  Counter counter;
  counter.checkpoint.lsn = rwal::Lsn{std::stoull(argv[4])};
  rwal::EngineOptions options{.name = "counter", .instance = argv[2], .commit_prefix = argv[3]};
  load_previous_prefix(options);
  RWAL_ASSIGN_OR_RETURN(auto host, rwal::EngineHost::start(client, counter, options));
  RWAL_RETURN_IF_ERROR(host.take_over());
  const rwal::Record records[] = {argv[3]};
  for (int index = std::stoi(argv[5]); index > 0; --index) RWAL_RETURN_IF_ERROR(host.commit_records(records));
  RWAL_RETURN_IF_ERROR(host.confirm_read());
  std::cout << counter.total << std::endl;
  return host.stop();
}

}  // namespace

int main(int, char** argv) {
  const auto result = run_instance(argv);
  if (!result) std::cerr << result.error().message << '\n';
  return result ? 0 : 1;
}
