#include "simulation/operator_client.h"

namespace rwal::simulation {

void OperatorClient::request_switchover(const std::string& node) {
  post_event([this, node] { send_request(StartSwitchover{node}); });
}

void OperatorClient::request_expiry(const ChainPoint& end, const Action& handle_success) {
  post_event([=, this] {
    send_request(ArchiveExpiryRecord{end}, [=](const Result<ResponseBody>& response) {
      if (response) handle_success();
    });
  });
}

void OperatorClient::override_archive_for(Duration duration) {
  post_event([this] { send_request(ArchiveOverrideRecord{.is_enabled = true}); });
  get_world().scheduler.schedule(duration,
                                 [this] { post_event([this] { send_request(ArchiveOverrideRecord{}); }); });
}

void OperatorClient::assign_unique_owner() {
  World& world = get_world();
  const std::string owner = fmt::format("owner{}", ++assignment_count_);
  world.log_checker.get_changes().record_request(owner);
  send_request(ConsumerOwnerRecord{world.random.draw_bool(0.5) ? "audit" : "backup", {owner}},
               [&world, owner](const Result<ResponseBody>& response) {
                 world.log_checker.get_changes().record_response(owner, response);
                 world.count_event(
                     fmt::format("change.{}", response ? "applied" : get_error_name(response.error().code)));
               });
}

void OperatorClient::upgrade_format() {
  send_request(UpgradeFormat{}, [&world = get_world()](const Result<ResponseBody>& response) {
    if (!response) return;
    const auto& upgrade = std::get<FormatUpgraded>(*response);
    const uint32_t committed_version = world.log_checker.get_format_version();
    require(upgrade.version == kMaxFormatVersion && committed_version == kMaxFormatVersion,
            "format: an upgrade reports version={} at committed format_version={}", upgrade.version,
            committed_version);
    if (upgrade.previous_version < upgrade.version) world.count_event("format.upgraded");
  });
}

Duration OperatorClient::run_step() {
  World& world = get_world();
  const Lsn observed_lsn = world.history.get_observed_lsn();
  send_request(GetCommitLsn{}, [&world, observed_lsn](const Result<ResponseBody>& response) {
    if (!response) return;
    world.history.record_commit_lsn(observed_lsn, std::get<Lsn>(*response));
    world.count_event("read.commit_lsn");
  });
  if (world.random.draw_bool(0.03)) upgrade_format();
  while (world.random.draw_bool(0.5)) assign_unique_owner();
  return world.random.draw_duration(20ms, 300ms);
}

}  // namespace rwal::simulation
