#include <sys/utsname.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "bench/interruption.h"
#include "bench/report.h"
#include "cli/admin_calls.h"
#include "cli/command.h"
#include "wallet/load_driver.h"

namespace rwal::wallet {
namespace {

/// The name depends on the file's location: a copy gets its own consumer, and a replacement inherits it.
std::string derive_consumer_name(const std::string& database_path) {
  utsname system{};
  uname(&system);
  const auto path = std::filesystem::weakly_canonical(std::filesystem::absolute(database_path));
  return fmt::format("{}{}-{:08x}", kConsumerPrefix, system.nodename, compute_crc32c(path.native()));
}

class LoadCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    connection_.declare_options(options);
    options.add_option("--database", database_path_, "SQLite file of this instance; created if absent")
        .set_value_name("FILE")
        .set_required();
    options.add_option("--rate", load_.profile.rate, "Transactions per second, with Poisson arrivals")
        .set_required();
    options.add_option("--duration", load_.profile.duration, "Length of the load").set_required();
    options.add_flag("--json", prints_json_, "Print one JSON object");
    options.add_flag("--follow", follows_, "Follow the active instance, and start the load when it fails");
    options
        .add_option("--acknowledgments", acknowledgment_path_,
                    "New file for the id and balance of each confirmed payout")
        .set_value_name("FILE");
    options.add_option("--first-id", first_id_, "First transaction id; by default the first unused one");
    options.add_option("--checkpoint-interval", checkpoints_.interval, "Time between checkpoints");
    options.add_option("--eviction-timeout", checkpoints_.eviction_timeout,
                       "Remove the consumer of an instance that stalls this long while the log is half full");
  }

  Result<ExitStatus> run() override {
    RWAL_RETURN_IF_ERROR(complete_options());
    RWAL_ASSIGN_OR_RETURN(Client client, connect_client(connection_));
    Engine engine(std::move(client), load_.timeout);
    install_interruption_handler();
    const auto takeover_duration = activate_engine(engine);
    if (!takeover_duration && takeover_duration.error().code == ErrorCode::kTrimmed) {
      return make_error(ErrorCode::kTrimmed, "{}; delete {:?} and create it with `rwal-wallet seed`",
                        takeover_duration.error().message, database_path_);
    }
    RWAL_RETURN_IF_ERROR(takeover_duration);

    load_.first_id = first_id_.value_or(engine.get_ledger().get_highest_id() + 1);
    const LoadResult result = run_load(engine, load_);
    RWAL_RETURN_IF_ERROR(write_output(format_report(result.summary, *takeover_duration)));
    RWAL_RETURN_IF_ERROR(result.engine_status);
    if (!acknowledgments_) return make_error(ErrorCode::kIoError, "cannot write {:?}", acknowledgment_path_);
    return ExitStatus::kSuccess;
  }

 private:
  Result<void> complete_options() {
    RWAL_RETURN_IF_ERROR(validate_rate_profile(load_.profile));
    if (load_.profile.rate == 0) return make_error(ErrorCode::kInvalidArgument, "--rate 0 must be above 0");
    load_.timeout = connection_.get_timeout();
    checkpoints_.consumer = derive_consumer_name(database_path_);
    if (acknowledgment_path_.empty()) return {};
    acknowledgments_.open(acknowledgment_path_, std::ios::app | std::ios::ate);
    load_.acknowledgments = &acknowledgments_;
    if (acknowledgments_.tellp() == 0) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "--acknowledgments {:?} must be a new or empty, writable file", acknowledgment_path_);
  }

  /// Returns the time since the last commit that this instance followed, or else since its recovery.
  Result<Duration> activate_engine(Engine& engine) const {
    RWAL_RETURN_IF_ERROR(engine.recover_state(database_path_, checkpoints_));
    TimePoint start_time = TimePoint::clock::now();
    if (follows_) {
      fmt::print(stderr, "following with consumer={}\n", checkpoints_.consumer);
      RWAL_ASSIGN_OR_RETURN(start_time, engine.follow_active_instance(is_interrupted));
    }
    if (is_interrupted()) return make_error(ErrorCode::kClosed, "interrupted before the takeover");
    RWAL_RETURN_IF_ERROR(engine.take_over());
    fmt::print(stderr, "active with consumer={}\n", checkpoints_.consumer);
    return TimePoint::clock::now() - start_time;
  }

  [[nodiscard]] std::string format_report(const LoadSummary& summary, Duration takeover_duration) const {
    if (!prints_json_)
      return format_load_text(summary) +
             fmt::format("takeover          {}\n", format_latency(takeover_duration));
    auto json = create_load_json(summary);
    json["takeover_ms"] = to_seconds(takeover_duration) * 1000;
    return json.dump() + "\n";
  }

  ConnectionOptions connection_;
  std::string database_path_;
  CheckpointOptions checkpoints_;
  LoadOptions load_;
  std::optional<uint64_t> first_id_;
  std::string acknowledgment_path_;
  std::ofstream acknowledgments_;
  bool prints_json_ = false;
  bool follows_ = false;
};

const CommandRegistration kRegistration("load", "Run one instance of the engine under open-loop load",
                                        make_command<LoadCommand>);

}  // namespace
}  // namespace rwal::wallet
