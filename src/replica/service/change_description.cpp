#include "replica/service/change_description.h"

#include <boost/core/demangle.hpp>

namespace rwal {
namespace {

template <typename Body>
std::string describe_body(const Body& /*body*/) {
  return boost::core::demangle(typeid(Body).name());
}

std::string describe_body(const AdvanceCheckpoint& request) {
  return fmt::format("checkpoint consumer={:?} lsn={}", request.checkpoint.consumer, request.checkpoint.lsn);
}

std::string describe_body(const StartSwitchover& request) {
  return request.node.empty() ? "switchover" : fmt::format("switchover to={:?}", request.node);
}

std::string describe_body(const ConsumerRemovalRecord& record) {
  return fmt::format("consumer remove consumer={:?}", record.consumer);
}

std::string describe_body(const ConsumerOwnerRecord& record) {
  return fmt::format("consumer assign consumer={:?} certificate_name={:?} writer={:?}", record.consumer,
                     record.owner.certificate_name, record.owner.writer_name);
}

std::string describe_body(const WriterRemovalRecord& record) {
  return fmt::format("writer remove writer={:?}", record.name);
}

std::string describe_body(const RetireEngine& request) {
  return fmt::format("engine retire engine={:?}", request.engine);
}

std::string describe_body(const ArchiveOverrideRecord& record) {
  return fmt::format("archive override enabled={} reason={:?}", record.is_enabled, record.reason);
}

std::string describe_body(const ArchiveExpiryRecord& record) {
  return fmt::format("archive expire lsn={}", record.end.position.lsn);
}

std::string describe_body(const NodeRecord& record) {
  if (record.is_removed) return fmt::format("node remove node={:?}", record.node);
  return fmt::format("node add node={:?} address={:?}", record.node, record.address);
}

std::string describe_body(const TimeResetRecord& record) {
  return fmt::format("time reset reason={:?}", record.reason);
}

std::string describe_body(const NodePurgeRecord& record) {
  return fmt::format("node purge node={:?}", record.node);
}

std::string describe_body(const SealRecord& /*record*/) { return "log delete"; }

std::string describe_body(const UpgradeFormat& /*request*/) { return "upgrade"; }

}  // namespace

bool is_administrative(const RequestBody& body, const ClientHello& client, const LogState& state) {
  const auto* checkpoint = std::get_if<AdvanceCheckpoint>(&body);
  if (checkpoint == nullptr) return true;
  return client.sender.has_role(AccessRole::kAdmin) &&
         (client.is_operator || state.consumer_owners.contains(checkpoint->checkpoint.consumer));
}

std::string describe_change(const RequestBody& body) {
  return std::visit([](const auto& alternative) { return describe_body(alternative); }, body);
}

}  // namespace rwal
