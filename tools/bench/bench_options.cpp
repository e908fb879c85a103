#include "bench/bench_options.h"

#include <algorithm>

#include "config/units.h"

namespace rwal {
namespace {

constexpr uint64_t kMaxConnectionCount = 50'000;
constexpr uint64_t kMaxBenchLogCount = 100'000;
constexpr uint64_t kMaxTotalWriterCount = 1'000'000;
constexpr uint64_t kMaxThreadCount = 256;
constexpr uint64_t kMaxOutstandingCount = 1'000'000;
constexpr uint64_t kMaxRecordCount = 10'000;
constexpr uint64_t kMaxPayloadBytes = 64 * kMiB;
constexpr double kMaxChurnRate = 5000;
constexpr int64_t kMaxTimelineLength = 100'000;
constexpr Duration kMaxStartDelay = std::chrono::days(1);
constexpr Duration kMinTimelineInterval = std::chrono::milliseconds(10);

constexpr double kRatePerThread = 300'000;
/// A send costs about 10 us, so one thread would delay the commits of many connections.
constexpr uint64_t kConnectionsPerNetworkThread = 10;
constexpr double kChurnRatePerThread = 50;
/// Each generator also has a network thread, and half of the cores are left to local nodes.
constexpr uint64_t kCoresPerThread = 4;
constexpr double kRatePerReader = 1'000'000;
constexpr uint64_t kCoresPerReader = 8;

template <typename Number>
Result<void> check_range(std::string_view option, Number value, std::type_identity_t<Number> low,
                         std::type_identity_t<Number> high) {
  if (value >= low && value <= high) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} {} must be from {} to {}", option, value, low, high);
}

uint64_t derive_thread_count(const BenchOptions& options, double rate_per_thread, uint64_t max_count) {
  const double peak_rate = options.profile.get_peak_rate() + options.hot_log_rate;
  const auto required_count = static_cast<uint64_t>(std::ceil(peak_rate / rate_per_thread));
  return std::max<uint64_t>(options.outstanding_count != 0 ? max_count : std::min(required_count, max_count),
                            1);
}

uint64_t select_thread_count(const BenchOptions& options, uint64_t core_count) {
  uint64_t count = options.thread_count;
  if (count == 0) count = derive_thread_count(options, kRatePerThread, core_count / kCoresPerThread);
  if (options.outstanding_count != 0) count = std::min(count, options.outstanding_count);
  return std::min(count, options.connection_count);
}

Result<void> validate_log_options(const BenchOptions& options) {
  if (options.log_count == 0) {
    if (options.hot_log_rate == 0 && options.client_count == 1 && options.part_count == 1 &&
        options.network_thread_count == 0)
      return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "--hot-log-rate, --clients, --parts and --network-threads require --logs");
  }
  if (options.connection_count != kDefaultConnectionCount || options.light_writer_share > 0 ||
      options.churn_rate > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--logs excludes --connections, --light-writer-share and --churn-rate; see --clients");
  }
  RWAL_RETURN_IF_ERROR(check_range("--logs", options.log_count, 1, kMaxBenchLogCount));
  RWAL_RETURN_IF_ERROR(
      check_range("--parts", options.part_count, 1, options.profile.rate > 0 ? options.log_count : 1));
  RWAL_RETURN_IF_ERROR(check_range("--clients", options.client_count, 1, kMaxThreadCount));
  RWAL_RETURN_IF_ERROR(
      check_range("--writers", options.writer_count, 0, kMaxTotalWriterCount / options.log_count));
  if (options.outstanding_count != 0) {
    RWAL_RETURN_IF_ERROR(check_range("--closed-loop", options.outstanding_count,
                                     options.client_count * std::max<uint64_t>(options.thread_count, 1),
                                     kMaxOutstandingCount));
  }
  return validate_rate_profile({options.profile.rate + options.hot_log_rate, options.profile.duration});
}

}  // namespace

Result<void> validate_bench_options(const BenchOptions& options) {
  const PayloadOptions& payload = options.payload;
  RWAL_RETURN_IF_ERROR(validate_rate_profile(options.profile));
  if (options.outstanding_count == 0 && options.profile.rate == 0 && options.hot_log_rate == 0) {
    return make_error(ErrorCode::kInvalidArgument, "--rate or --closed-loop must be above 0");
  }
  if (options.outstanding_count != 0 &&
      (options.profile.get_peak_rate() > 0 || options.hot_log_rate > 0 || options.light_writer_share > 0)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--closed-loop excludes --rate, --start-rate, --burst-rate, --hot-log-rate and --light-writer-share");
  }
  RWAL_RETURN_IF_ERROR(check_range("--connections", options.connection_count, 1, kMaxConnectionCount));
  RWAL_RETURN_IF_ERROR(validate_log_options(options));
  RWAL_RETURN_IF_ERROR(check_range("--part", options.part_number, 1, options.part_count));
  const double unix_seconds = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  RWAL_RETURN_IF_ERROR(check_range("--start-unix-seconds", options.start_unix_seconds, 0,
                                   std::ceil(unix_seconds + to_seconds(kMaxStartDelay))));
  if (options.writer_count != 0 && options.log_count == 0)
    RWAL_RETURN_IF_ERROR(
        check_range("--writers", options.writer_count, options.connection_count, kMaxConnectionCount));
  RWAL_RETURN_IF_ERROR(check_range("--threads", options.thread_count, 0, kMaxThreadCount));
  RWAL_RETURN_IF_ERROR(check_range("--network-threads", options.network_thread_count, 0, kMaxThreadCount));
  RWAL_RETURN_IF_ERROR(check_range("--readers", options.reader_count, 0, kMaxThreadCount));
  RWAL_RETURN_IF_ERROR(check_range("--closed-loop", options.outstanding_count, 0, kMaxOutstandingCount));
  RWAL_RETURN_IF_ERROR(check_range("--light-writer-share", options.light_writer_share, 0, 0.5));
  RWAL_RETURN_IF_ERROR(check_range("--churn-rate", options.churn_rate, 0, kMaxChurnRate));
  RWAL_RETURN_IF_ERROR(check_range("--max-records", payload.max_record_count, 1, kMaxRecordCount));
  RWAL_RETURN_IF_ERROR(check_range("--min-records", payload.min_record_count, 1, payload.max_record_count));
  RWAL_RETURN_IF_ERROR(
      check_range("--record-size", payload.record_bytes, 1, kMaxPayloadBytes / payload.max_record_count));
  if (options.warmup >= options.profile.duration) {
    return make_error(ErrorCode::kInvalidArgument, "--warmup {} must be below --duration {}",
                      format_duration(options.warmup), format_duration(options.profile.duration));
  }
  const Duration min_interval = std::max(kMinTimelineInterval, options.profile.duration / kMaxTimelineLength);
  if (options.timeline_interval < min_interval) {
    return make_error(ErrorCode::kInvalidArgument, "--timeline-interval {} must be at least {}",
                      format_duration(options.timeline_interval), format_duration(min_interval));
  }
  return {};
}

uint64_t select_reader_count(const BenchOptions& options, uint64_t core_count, double share) {
  if (options.reader_count != 0) return options.reader_count;
  const uint64_t total_count = core_count / kCoresPerReader;
  const double max_count = std::ceil(static_cast<double>(total_count) * share);
  return derive_thread_count(options, kRatePerReader / share, static_cast<uint64_t>(max_count));
}

uint64_t select_threads_per_client(const BenchOptions& options, uint64_t core_count) {
  if (options.thread_count != 0) return options.thread_count;
  const uint64_t count = derive_thread_count(
      options, kRatePerThread * static_cast<double>(options.client_count * options.part_count),
      core_count / kCoresPerThread / options.client_count);
  return options.outstanding_count == 0 ? count
                                        : std::min(count, options.outstanding_count / options.client_count);
}

uint64_t select_network_thread_count(const BenchOptions& options, uint64_t core_count) {
  return options.network_thread_count != 0 ? options.network_thread_count
                                           : select_threads_per_client(options, core_count);
}

std::vector<GeneratorPlan> plan_generators(const BenchOptions& options, uint64_t core_count) {
  std::vector<GeneratorPlan> plans(select_thread_count(options, core_count), {.profile = options.profile});
  const uint64_t network_thread_count =
      std::min(options.connection_count / kConnectionsPerNetworkThread, core_count / kCoresPerThread);
  for (GeneratorPlan& plan : plans)
    plan.network_thread_count = std::max<uint64_t>(1, network_thread_count / plans.size());
  double total_weight = 0;
  for (uint64_t rank = 1; rank <= std::max(options.writer_count, options.connection_count); ++rank) {
    GeneratorPlan& plan = *std::ranges::min_element(plans, {}, &GeneratorPlan::share);
    const double weight =
        plan.writer_weights.emplace_back(options.is_round_robin ? 1 : 1 / static_cast<double>(rank));
    plan.share += weight;
    total_weight += weight;
  }
  for (size_t index = 0; index < plans.size(); ++index) {
    plans[index].connection_count = options.writer_count <= options.connection_count
                                        ? plans[index].writer_weights.size()
                                        : (options.connection_count + index) / plans.size();
    plans[index].share *= (1 - options.light_writer_share) / total_weight;
    plans[index].outstanding_count = (options.outstanding_count + index) / plans.size();
  }

  if (options.light_writer_share > 0) {
    plans.push_back({.role = GeneratorRole::kLight,
                     .profile = options.profile,
                     .share = options.light_writer_share,
                     .writer_weights = {1}});
  }
  if (options.churn_rate > 0) {
    const double thread_count = std::ceil(options.churn_rate / kChurnRatePerThread);
    plans.insert(plans.end(), static_cast<size_t>(thread_count),
                 {.role = GeneratorRole::kChurn,
                  .profile = {options.churn_rate, options.profile.duration},
                  .share = 1 / thread_count,
                  .writer_weights = {1}});
  }

  uint32_t writer_count = 0;
  for (GeneratorPlan& plan : plans) {
    plan.first_writer_index = writer_count;
    writer_count += plan.writer_weights.size();
  }
  return plans;
}

Result<Client> connect_bench_client(const ClientOptions& options, Duration timeout) {
  RWAL_ASSIGN_OR_RETURN(Client client, Client::connect(options, timeout));
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, client.get_log_id(timeout));
  if (options.log_id == LogId{} || options.log_id == log_id) return client;
  return make_error(ErrorCode::kLogMismatch, "the servers have log_id={:016x}, expected log_id={:016x}",
                    log_id, options.log_id);
}

}  // namespace rwal
