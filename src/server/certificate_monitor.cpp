#include "server/certificate_monitor.h"

#include <span>

namespace rwal {
namespace {

void report_expiry(const std::string& name, int64_t expiry_time, CertificateState& state) {
  state.expiry_times[name] = expiry_time;
  const int64_t remaining_seconds = expiry_time - std::time(nullptr);
  if (remaining_seconds > kExpiryWarningPeriod.count()) return;
  const bool is_expired = remaining_seconds <= 0;
  state.problems.push_back(
      {.description = fmt::format("the {} certificate or its authority {} at {}", name,
                                  is_expired ? "expired" : "expires", format_certificate_time(expiry_time)),
       .action = "install renewed files, for example from `rwal certs issue`; the node loads them by itself",
       .kind = is_expired ? "certificate_expired" : "certificate_expiring",
       .prevents_failover = is_expired});
}

}  // namespace

void report_etcd_member_expiry(const std::map<std::string, int64_t>& expiry_times, CertificateState& state) {
  const size_t first_index = state.problems.size();
  for (const auto& [endpoint, expiry_time] : expiry_times)
    report_expiry("etcd member " + endpoint, expiry_time, state);
  for (Problem& problem : std::span(state.problems).subspan(first_index)) {
    problem.action = "renew the files of that member's --cert-file and --peer-cert-file";
    problem.prevents_failover = false;  // The other members may be a majority.
  }
}

Result<CertificateMonitor> CertificateMonitor::open(const ClusterConfig& config, const NodeConfig& node) {
  CertificateMonitor monitor;
  if (node.tls) {
    RWAL_ASSIGN_OR_RETURN(monitor.node_certificates_,
                          CertificateStore::open({.files = *node.tls,
                                                  .expected_identity = Identity{config.get_cluster_name(),
                                                                                AccessRole::kNode, node.name},
                                                  .reloads_on_demand = false}));
  } else if (!config.deny_list_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "deny_list_file requires nodes.{}.tls", node.name);
  }
  if (config.etcd.tls) {
    RWAL_ASSIGN_OR_RETURN(monitor.etcd_certificates_, CertificateStore::open({.files = *config.etcd.tls,
                                                                              .requires_role = false,
                                                                              .reloads_on_demand = false}));
  }
  monitor.deny_list_file_ = config.deny_list_file;
  // No authority is recorded yet, so the node starts with every deny list of release 0.3.
  RWAL_RETURN_IF_ERROR(monitor.reload_deny_list());
  monitor.record_authorities();
  return monitor;
}

CertificateState CertificateMonitor::reload_files(Logger& logger) {
  CertificateState state{.unix_time = std::time(nullptr)};
  for (const auto& [name, store] : {std::pair("node", node_certificates_), {"etcd", etcd_certificates_}}) {
    if (!store) continue;
    report_reload(fmt::format("{} certificates", name), store->reload_files(), logger, state);
    report_expiry(name, store->get_context().expiry_time, state);
  }
  record_authorities();
  const Result<bool> has_list_changed = reload_deny_list();
  if (!has_list_changed) effective_list_.restart_removal_delay();
  report_reload("deny list entries", has_list_changed, logger, state);
  report_ambiguous_entry(state);
  state.deny_list = deny_list_;
  return state;
}

Result<bool> CertificateMonitor::reload_deny_list() {
  if (deny_list_file_.empty()) return false;
  RWAL_ASSIGN_OR_RETURN(std::string text, read_credential_file("deny_list_file", deny_list_file_));
  if (text.empty() && effective_list_.get_entries() != DenyList{}) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "deny_list_file={} has 0 bytes, as during a rewrite; a file with only a comment removes all entries",
        deny_list_file_);
  }
  if (text != deny_list_text_) {
    Result<DenyList> list = parse_deny_list(text, [this](const std::string& serial_number) {
      return authority_keys_.size() > 1 &&
             !effective_list_.get_entries().serial_numbers.contains(serial_number);
    });
    if (!list)
      return make_error(list.error().code, "deny_list_file={}: {}", deny_list_file_, list.error().message);
    file_entries_ = std::move(*list);
    deny_list_text_ = std::move(text);
  }
  if (!effective_list_.update_entries(file_entries_, /*allows_removal=*/true,
                                      std::chrono::steady_clock::now()))
    return false;
  node_certificates_->set_deny_list(effective_list_.get_entries());
  deny_list_ = std::make_shared<DenyList>(effective_list_.get_entries());
  return true;
}

void CertificateMonitor::record_authorities() {
  if (node_certificates_) authority_keys_.merge(list_authority_keys(node_certificates_->get_context()));
}

void CertificateMonitor::report_ambiguous_entry(CertificateState& state) const {
  if (authority_keys_.size() <= 1) return;
  const Result<DenyList> list = parse_deny_list(deny_list_text_, [](const std::string&) { return true; });
  if (list) return;
  state.problems.push_back(
      {fmt::format("an entry revokes a serial number of every authority: deny_list_file={}: {}",
                   deny_list_file_, list.error().message),
       "correct the file before another authority issues that number", "deny_list_ambiguous"});
}

void CertificateMonitor::report_reload(const std::string& subject, const Result<bool>& has_changed,
                                       Logger& logger, CertificateState& state) {
  if (has_changed) {
    logged_errors_.erase(subject);
    if (*has_changed) logger.log_event(Severity::kInfo, "reloaded the " + subject);
    return;
  }
  const std::string description =
      fmt::format("the previous {} stay in use: {}", subject, has_changed.error().message);
  if (std::exchange(logged_errors_[subject], description) != description)
    logger.log_event(Severity::kError, description);
  state.problems.push_back(
      {description, "correct the file; the node loads it by itself", "certificate_reload_failed"});
}

}  // namespace rwal
