#include "bench/report.h"

#include <nlohmann/json.hpp>

namespace rwal {
namespace {

using Json = nlohmann::ordered_json;

Json convert_to_milliseconds(std::optional<Duration> duration) {
  if (!duration) return nullptr;
  return static_cast<double>(std::chrono::ceil<std::chrono::microseconds>(*duration).count()) / 1000;
}

double compute_rate(uint64_t count, Duration duration) {
  return std::round(static_cast<double>(count) / to_seconds(duration));
}

Json create_percentiles_json(const Percentiles& percentiles) {
  return {{"p50", convert_to_milliseconds(percentiles.p50)},
          {"p99", convert_to_milliseconds(percentiles.p99)},
          {"p99.9", convert_to_milliseconds(percentiles.p99_9)},
          {"p99.99", convert_to_milliseconds(percentiles.p99_99)},
          {"max", convert_to_milliseconds(percentiles.max)}};
}

Json create_histogram_json(const Histogram& histogram) {
  Json buckets = Json::array();
  for (const auto& [latency, count] : histogram.list_buckets())
    buckets.push_back({convert_to_milliseconds(latency), count});
  return {{"count", histogram.get_count()}, {"buckets", buckets}};
}

std::string format_percentiles(const Percentiles& percentiles) {
  return fmt::format("p50 {}, p99 {}, p99.9 {}, p99.99 {}, max {}", format_latency(percentiles.p50),
                     format_latency(percentiles.p99), format_latency(percentiles.p99_9),
                     format_latency(percentiles.p99_99), format_latency(percentiles.max));
}

template <typename... Arguments>
void append_row(std::string& text, std::string_view label, fmt::format_string<Arguments...> format,
                Arguments&&... arguments) {
  text += fmt::format("{:<18}{}\n", label, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace

Json create_load_json(const LoadSummary& summary) {
  Json refusal_counts = Json::object();
  for (const auto& [code, count] : summary.refusal_counts)
    refusal_counts[std::string(get_error_name(code))] = count;
  Json timeline = Json::array();
  for (const TimelineInterval& interval : summary.timeline) {
    timeline.push_back(
        {{"start_seconds", to_seconds(interval.start_time)},
         {"offered_per_second", compute_rate(interval.offered_count, summary.timeline_interval)},
         {"confirmed_per_second", compute_rate(interval.confirmed_count, summary.timeline_interval)},
         {"max_confirmation_gap_ms", convert_to_milliseconds(interval.max_confirmation_gap)},
         {"latency_ms", create_percentiles_json(interval.latency)}});
  }
  return {{"offered_count", summary.offered_count},
          {"confirmed_count", summary.confirmed_count},
          {"refused_count", summary.refused_count},
          {"unknown_count", summary.unknown_count},
          {"refusal_counts", refusal_counts},
          {"confirmed_per_second", summary.confirmed_per_second},
          {"latency_ms", create_percentiles_json(summary.latency)},
          {"max_outcome_latency_ms", convert_to_milliseconds(summary.max_outcome_latency)},
          {"max_confirmation_gap_ms", convert_to_milliseconds(summary.max_confirmation_gap)},
          {"timeline", timeline}};
}

std::string format_load_text(const LoadSummary& summary) {
  std::string text;
  append_row(text, "commits", "{} offered, {} confirmed, {} refused, {} unknown", summary.offered_count,
             summary.confirmed_count, summary.refused_count, summary.unknown_count);
  for (const auto& [code, count] : summary.refusal_counts) {
    append_row(text, "refused", "{} {}", count, get_error_name(code));
  }
  append_row(text, "rate", "{:.0f} confirmed/s", summary.confirmed_per_second);
  append_row(text, "latency", "{}", format_percentiles(summary.latency));
  append_row(text, "slowest outcome", "{}", format_latency(summary.max_outcome_latency));
  append_row(text, "longest pause", "{} between confirmations", format_latency(summary.max_confirmation_gap));
  return text;
}

std::string format_bench_json(const BenchSummary& summary) {
  const VerificationSummary& verification = summary.verification;
  Json json = create_load_json(summary.load);
  json["start_unix_seconds"] = to_seconds(summary.start_time.time_since_epoch());
  json["commits_per_flush"] = summary.commits_per_flush ? Json(*summary.commits_per_flush) : Json();
  json["worst_log_p99_ms"] = convert_to_milliseconds(summary.worst_log.p99);
  json["epoch_change_count"] = summary.epoch_change_count;
  if (!summary.log_names.empty()) {
    json["busiest_log"] = summary.log_names.front();
    json["worst_log"] = summary.log_names[summary.worst_log.log_index];
    json["worst_log_pool_size"] = summary.worst_log.log_count;
  }
  if (summary.is_part) json["latency_histogram"] = create_histogram_json(summary.load.latency_histogram);
  json["verified_count"] = verification.verified_count;
  json["missing_count"] = verification.missing_count;
  json["duplicate_count"] = verification.duplicate_count;
  json["mismatch_count"] = verification.mismatch_count;
  json["resolved"] = {{"confirmed_count", summary.resolution.confirmed_count},
                      {"refused_count", summary.resolution.refused_count},
                      {"unknown_count", summary.resolution.unknown_count}};
  json["reader_lag_ms"] = create_percentiles_json(verification.reader_lags.get_percentiles());
  json["submit_delay_ms"] = create_percentiles_json(summary.submit_delay);
  if (summary.light_writer) json["light_writer"] = create_load_json(*summary.light_writer);
  if (const auto& replay = summary.replay) {
    json["replay"] = {{"commit_count", replay->commit_count},
                      {"commits_per_second", compute_rate(replay->commit_count, replay->duration)},
                      {"bytes_per_second", compute_rate(replay->record_bytes, replay->duration)}};
  }
  return json.dump() + "\n";
}

std::string format_bench_text(const BenchSummary& summary) {
  const VerificationSummary& verification = summary.verification;
  std::string text = format_load_text(summary.load);
  if (const WorstLog& worst = summary.worst_log; !summary.log_names.empty()) {
    append_row(text, "worst log", "p99 {} on {}{}", format_latency(worst.p99),
               summary.log_names[worst.log_index],
               worst.log_count > 1 ? fmt::format(", pooled with {} more", worst.log_count - 1) : "");
    append_row(text, "epoch changes", "{} in {} logs", summary.epoch_change_count, summary.log_names.size());
  }
  append_row(text, "submit delay", "{}", format_percentiles(summary.submit_delay));
  append_row(text, "reader lag", "{}", format_percentiles(verification.reader_lags.get_percentiles()));
  if (summary.commits_per_flush) append_row(text, "commits per flush", "{:.1f}", *summary.commits_per_flush);
  if (const auto& replay = summary.replay) {
    append_row(text, "replay", "{} commits, {:.0f}/s", replay->commit_count,
               compute_rate(replay->commit_count, replay->duration));
  }
  if (summary.load.unknown_count != 0) {
    append_row(text, "resolved", "{} confirmed, {} refused, {} unknown", summary.resolution.confirmed_count,
               summary.resolution.refused_count, summary.resolution.unknown_count);
  }
  append_row(text, "verification", "{}: {} verified, {} missing, {} duplicated, {} mismatched",
             verification.first_violation.empty() ? "passed" : "FAILED", verification.verified_count,
             verification.missing_count, verification.duplicate_count, verification.mismatch_count);
  if (summary.light_writer) text += "\nlight writer\n" + format_load_text(*summary.light_writer);
  return text;
}

}  // namespace rwal
