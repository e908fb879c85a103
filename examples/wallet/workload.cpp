#include "workload.h"

#include <array>

#include "audit.h"

namespace rwal::wallet {
namespace {

/// The times are those of CLOCK_MONOTONIC, so the histories of one machine's processes can be merged.
std::string format_history_line(const Workload::Arrival& arrival, Timeout latency, Timeout return_time,
                                const Result<Receipt>& receipt) {
  constexpr std::array kKindNames = {"deposit", "bet", "payout"};
  const auto& [id, player, kind, amount] = arrival.transaction;
  return fmt::format(
      "{} {} {} {} {} {}\n", (return_time - latency).count(), return_time.count(), player,
      arrival.is_read ? "read" : kKindNames.at(static_cast<size_t>(kind)), amount,
      receipt ? std::to_string(receipt->balance) : std::string(get_error_name(receipt.error().code)));
}

}  // namespace

Result<void> LineFile::create_file(std::string_view option, const std::string& path) {
  if (path.empty()) return {};
  path_ = path;
  file_.open(path, std::ios::app | std::ios::ate);
  if (file_.tellp() == 0) return {};
  return format_failure(ErrorCode::kInvalidArgument, "{} {:?} must be a new or empty, writable file", option,
                        path);
}

void LineFile::add_line(std::string_view line) {
  const std::scoped_lock lock(mutex_);
  lines_ += line;
}

Result<void> LineFile::write_lines() {
  std::unique_lock lock(mutex_);
  const std::string lines = std::exchange(lines_, {});
  lock.unlock();
  if (!lines.empty()) file_ << lines << std::flush;
  if (file_) return {};
  return format_failure(ErrorCode::kIoError, "cannot write {:?}", path_);
}

Result<std::unique_ptr<Workload>> Workload::create(const WorkloadOptions& options) {
  RWAL_ASSIGN_OR_RETURN(load::Run run, load::Run::create(options.run));
  if (options.run.rate == 0) return format_failure(ErrorCode::kInvalidArgument, "--rate 0 must be above 0");
  std::unique_ptr<Workload> workload(new Workload(options, std::move(run)));
  RWAL_RETURN_IF_ERROR(
      workload->acknowledgments_.create_file("--acknowledgments", options.acknowledgment_path));
  RWAL_RETURN_IF_ERROR(workload->history_.create_file("--history", options.history_path));
  return workload;
}

Result<void> Workload::execute_run(const std::function<Result<void>()>& offer_load,
                                   const std::map<std::string, Timeout>& durations) {
  Result<void> status;
  Result<void> written;
  const auto write_files = [this]() -> Result<void> {
    RWAL_RETURN_IF_ERROR(acknowledgments_.write_lines());
    return history_.write_lines();
  };
  run_.execute_run(
      1, [&] { status = offer_load(); }, [&] { written = write_files(); });
  fmt::print("{}", run_.format_report(options_.prints_json, durations));
  return status ? written : status;
}

void Workload::start_ids(uint64_t highest_id) {
  next_id_ = options_.first_id.value_or(highest_id + 1);
  if (highest_id == 0 || next_id_ > highest_id) return;
  print_diagnostic(
      "warning: --first-id {} is not above highest_id={}; a request with a used id changes nothing, "
      "and is refused if another field differs\n",
      next_id_, highest_id);
}

std::optional<Workload::Arrival> Workload::draw_arrival(int read_percent) {
  const std::optional<Timeout> time = run_.draw_arrival_time();
  if (!time) return std::nullopt;
  const uint32_t player = load::draw_zipf_index(options_.player_count);
  std::uniform_int_distribution draw_percentile(0, 99);
  if (draw_percentile(random_) < read_percent) return Arrival{*time, {.player = player}, /*is_read=*/true};
  const int64_t amount = std::uniform_int_distribution<int64_t>(1, 1000)(random_);
  const int percentile = draw_percentile(random_);
  if (percentile < 10) return Arrival{*time, {next_id_++, player, TransactionKind::kDeposit, 2 * amount}};
  return Arrival{
      *time,
      {next_id_++, player, percentile < 65 ? TransactionKind::kBet : TransactionKind::kPayout, amount}};
}

void Workload::record_result(const Arrival& arrival, const Result<Receipt>& receipt) {
  run_.record_result(arrival.time, receipt ? std::nullopt : std::optional(receipt.error().code));
  if (acknowledgments_.is_open() && receipt && arrival.transaction.kind == TransactionKind::kPayout)
    acknowledgments_.add_line(format_acknowledgment(*receipt));
  if (history_.is_open()) {
    // This order of the clock readings can only lengthen the recorded interval.
    const Timeout now = std::chrono::steady_clock::now().time_since_epoch();
    history_.add_line(format_history_line(arrival, run_.get_time() - arrival.time, now, receipt));
  }
}

}  // namespace rwal::wallet
