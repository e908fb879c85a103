// Measures threads that each commit through an `EngineHost` and wait, with an empty `apply_commit`.

#include <rwal/engine_host.h>
#include <rwal/load.h>

#include <iostream>

#include "result_value.h"

namespace {

class EmptyEngine : public rwal::Engine {
 public:
  rwal::Result<rwal::Position> load_checkpoint() override { return rwal::Position{}; }
  rwal::Result<void> apply_commit(const rwal::Position& /*position*/,
                                  std::span<const rwal::Record> /*records*/) override {
    return {};
  }
  rwal::Result<void> save_checkpoint(const rwal::Position& /*position*/) override { return {}; }
};

rwal::Result<void> run_threads(const std::string& config_path, size_t thread_count, rwal::Timeout duration) {
  RWAL_ASSIGN_OR_RETURN(auto options, rwal::load_client_options(config_path));
  options.poll_duration = std::chrono::microseconds(200);  // The engine has its own cores.
  RWAL_ASSIGN_OR_RETURN(const auto client, rwal::Client::connect(options));
  EmptyEngine engine;
  RWAL_ASSIGN_OR_RETURN(auto host,
                        rwal::EngineHost::start(client, engine, {.name = "threads", .instance = "a"}));
  RWAL_RETURN_IF_ERROR(host.take_over());
  RWAL_ASSIGN_OR_RETURN(auto run, rwal::load::Run::create({.duration = duration}));
  const auto commit_in_loop = [&] {
    rwal::load::RecordGenerator generator(4, 6, 150);
    while (run.get_time() < duration && host.is_active()) {
      const std::span<const rwal::Record> records = generator.generate_records();
      const rwal::Timeout start_time = run.get_time();
      const rwal::Result<rwal::Lsn> lsn = host.commit_records(records);
      run.record_result(start_time, lsn ? std::nullopt : std::optional(lsn.error().code));
    }
  };
  rwal::Result<void> status;
  run.execute_run(thread_count, commit_in_loop, [&] { status = host.keep_active(); });
  RWAL_RETURN_IF_ERROR(status);
  std::cout << run.format_report(/*is_json=*/true, {});
  return host.stop();
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: commit-threads CONFIG THREAD_COUNT DURATION");
  const auto status =
      run_threads(argv[1], std::stoul(argv[2]), get_value(rwal::load::parse_duration(argv[3])));
  if (!status) throw std::runtime_error(status.error().message);
  return 0;
} catch (const std::exception& exception) {
  std::cerr << exception.what() << '\n';
  return 1;
}
