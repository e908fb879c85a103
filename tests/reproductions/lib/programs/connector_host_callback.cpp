// Usage: connector_host_callback CONFIG_PATH CALL. Makes CALL, which is "confirm_read", "destructor" or
// "none", in the callback of `EngineHost::submit_commit`. Exits with 0 if the callback returns within 15 s.
#include <rwal/engine_host.h>

#include <future>
#include <iostream>

class EmptyEngine : public rwal::Engine {
  rwal::Result<rwal::Position> load_checkpoint() override { return rwal::Position{}; }
  rwal::Result<void> apply_commit(const rwal::Position&, std::span<const rwal::Record>) override {
    return {};
  }
  rwal::Result<void> save_checkpoint(const rwal::Position&) override { return {}; }
};

int main(int, char** argv) {
  const std::string call = argv[2];
  auto client = rwal::Client::connect(rwal::load_client_options(argv[1]).value()).value();
  EmptyEngine engine;
  std::optional host(rwal::EngineHost::start(client, engine, {.name = "empty", .instance = "a"}).value());
  if (!host->take_over()) return 2;
  std::promise<void> submission_end;
  std::promise<void> callback_end;
  const rwal::Record record = "payout";
  host->submit_commit({&record, 1}, [&](const rwal::Result<rwal::Lsn>&) {
    submission_end.get_future().wait();
    std::cout << "callback" << std::endl;
    if (call == "confirm_read") std::ignore = host->confirm_read();
    if (call == "destructor") host.reset();
    callback_end.set_value();
  });
  submission_end.set_value();
  std::_Exit(callback_end.get_future().wait_for(std::chrono::seconds(15)) != std::future_status::ready);
}
