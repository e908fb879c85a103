// Runs the controller against a model of 200 nodes and 20,000 logs with Zipf traffic. Each move takes one
// round. Prints the time of each kind of decision, and the bytes that it causes.

#include <fmt/format.h>

#include "format/tagged_codec.h"
#include "metadata/catalog_codec.h"
#include "placement/catalog_changes.h"
#include "placement/catalog_schema.h"
#include "placement/controller.h"
#include "placement/load_model.h"
#include "placement/role_planner.h"
#include "protocol/message_schema.h"

namespace rwal {
namespace {

constexpr size_t kNodeCount = 200;
constexpr size_t kLogCount = 20'000;
/// That of the log with rank 1. All logs together have the bytes per node of the platform load.
constexpr uint64_t kTopBytesPerSecond = 430'000'000;

double measure_milliseconds(const auto& run) {
  const TimePoint start_time = TimePoint::clock::now();
  run();
  return 1000 * to_seconds(TimePoint::clock::now() - start_time);
}

class ControllerModel {
 public:
  void add_nodes(size_t count) {
    for (; count > 0; --count) {
      const size_t number = catalog_.nodes.size() + 1;
      catalog_.nodes[fmt::format("n{}", number)] = {fmt::format("rack{}", number % 3),
                                                    fmt::format("10.0.0.{}:7400", number)};
    }
  }

  void create_logs() {
    std::vector<CatalogLog> logs;
    for (uint64_t number = 1; number <= kLogCount; ++number)
      logs.push_back({fmt::format("log-{}", number), LogId{number}, {1000 * kMiB}});
    const double time =
        measure_milliseconds([&] { RWAL_ASSERT(add_logs(catalog_, logs, {}), "cannot place the logs"); });
    size_t report_bytes = 0;
    for (const auto& [node, report] : create_reports()) report_bytes += encode_tagged(report).size();
    fmt::print(
        "create place_ms={:.0f} stored_catalog_bytes={} report_bytes_per_second={} etcd_head_bytes={}\n",
        time, encode_tagged(catalog_).size(), report_bytes,
        encode_catalog_head({.nodes = catalog_.nodes}).size());
    fmt::print("each-node-per-change copy_ms={:.1f} checksum_ms={:.1f} encode_ms={:.1f}\n",
               measure_milliseconds([&] { std::ignore = std::make_shared<Catalog>(catalog_); }),
               measure_milliseconds([&] { std::ignore = compute_logs_checksum(catalog_.logs); }),
               measure_milliseconds([&] { std::ignore = encode_tagged(catalog_); }));
  }

  void lose_node(const std::string& node) {
    input_.lost_nodes.insert(node);
    input_.limits.unreachable_nodes.insert(node);
  }

  /// Runs until three rounds have moved nothing.
  void converge(std::string_view name) {
    std::vector<double> times;
    size_t move_count = 0;
    size_t written_bytes = 0;
    for (int idle_count = 0; idle_count < 3; now_ += std::chrono::seconds(1)) {
      const std::map<std::string, TrafficReport> reports = create_reports();
      times.push_back(measure_milliseconds([&] {
        model_.record_reports(catalog_, reports, now_);
        const ClusterLoad& load = model_.compute_load(catalog_, now_);
        plan_roles(catalog_, load, input_.limits.unreachable_nodes);
        plan_moves(catalog_, input_, load);
      }));
      ++idle_count;
      for (auto& [log_name, log] : catalog_.logs) {
        if (!log.move) continue;
        idle_count = 0;
        ++move_count;
        written_bytes += encode_catalog_log(log).size();
        finish_move(log, std::string(log.move->target));
        written_bytes += encode_catalog_log(log).size();
      }
    }
    std::ranges::sort(times);
    fmt::print("{} decision_ms={:.0f}/{:.0f} rounds={} moves={} etcd_entry_bytes={}\n", name,
               times[times.size() / 2], times.back(), times.size() - 3, move_count, written_bytes);
  }

 private:
  [[nodiscard]] std::map<std::string, TrafficReport> create_reports() const {
    const auto seconds = static_cast<uint64_t>(to_seconds(now_.time_since_epoch()));
    std::map<std::string, TrafficReport> reports;
    for (const auto& [log_name, log] : catalog_.logs) {
      const uint64_t rate = kTopBytesPerSecond / log.log_id.value;
      const uint64_t batch_count = seconds * std::min<uint64_t>(rate / 780, 2000);
      TrafficReport& report = reports[log.replicas[0]];
      report.time = now_.time_since_epoch();
      report.primaries[log.log_id] = {seconds * rate, batch_count,
                                      std::chrono::milliseconds(2 * batch_count)};
    }
    return reports;
  }

  Catalog catalog_;
  ControllerInput input_;
  LoadModel model_;
  TimePoint now_{std::chrono::hours(1)};
};

}  // namespace
}  // namespace rwal

int main() {
  rwal::ControllerModel model;
  model.add_nodes(rwal::kNodeCount);
  model.create_logs();
  model.converge("steady");
  model.lose_node("n7");
  model.converge("lost-node");
  model.add_nodes(3);
  model.converge("three-new-nodes");
}
