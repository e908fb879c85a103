#include "metadata/catalog_store.h"

#include <nlohmann/json.hpp>

#include "metadata/record_codec.h"
#include "metadata/record_transaction.h"
#include "net/base64.h"
#include "placement/catalog_changes.h"

namespace rwal {
namespace {

using nlohmann::json;

constexpr std::string_view kCatalogKeyRoot = "/rwal/logs/";
/// The transport limits a response to 1 MiB.
constexpr size_t kCatalogKeysPerPage = 512;
/// etcd's default `--max-txn-ops` of 128 limits the sum of the widths of a transaction and of a nested one.
constexpr size_t kOperationsPerNestedTransaction = 64;

/// Each node reads the head once a second, and reads the listed logs in one transaction.
constexpr size_t kMaxListedLogCount = 64;

struct KeyValue {
  std::string key;
  std::string value;
  int64_t revision = 0;
};

struct CatalogResponse {
  int64_t revision = 0;
  std::vector<KeyValue> entries;
  bool has_more = false;
  bool has_succeeded = false;
};

Result<CatalogResponse> post_catalog_request(EtcdSession& session, std::string_view path,
                                             const json& request) {
  RWAL_ASSIGN_OR_RETURN(const std::string text, session.post_request(path, request.dump(), kEtcdTimeout));
  try {
    const json document = json::parse(text);
    CatalogResponse response{.revision = std::stoll(document.at("header").at("revision").get<std::string>()),
                             .has_more = document.value("more", false),
                             .has_succeeded = document.value("succeeded", false)};
    const auto add_entries = [&](const json& range) {
      for (const json& entry : range.value("kvs", json::array())) {
        response.entries.push_back({decode_base64(entry.at("key").get<std::string>()).value_or(""),
                                    decode_base64(entry.value("value", "")).value_or(""),
                                    std::stoll(entry.at("mod_revision").get<std::string>())});
      }
    };
    add_entries(document);
    for (const json& operation : document.value("responses", json::array()))
      add_entries(operation.value("response_range", json::object()));
    return response;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kUnavailable, "etcd sent an invalid response: {}", exception.what());
  }
}

/// Returns the first key after all keys with `prefix`, which ends with a slash.
std::string encode_prefix_end(std::string prefix) {
  ++prefix.back();
  return encode_base64(prefix);
}

CatalogHead create_head(const Catalog& catalog) {
  return {catalog.generation, compute_logs_checksum(catalog.logs), catalog.nodes, catalog.tombstones};
}

}  // namespace

CatalogStore::CatalogStore(const EtcdStore& etcd, const std::string& cluster_name)
    : session_(etcd.get_session().clone_for_checks()),
      key_prefix_(fmt::format("{}{}/", kCatalogKeyRoot, cluster_name)),
      catalog_(std::make_shared<Catalog>(Catalog{.cluster_name = cluster_name})) {}

Result<void> CatalogStore::refresh_catalog(const std::function<void(const CatalogHead&)>& handle_head) {
  RWAL_ASSIGN_OR_RETURN(
      const CatalogResponse response,
      post_catalog_request(session_, "/v3/kv/range", {{"key", encode_base64(get_head_key())}}));
  const KeyValue stored = response.entries.empty() ? KeyValue{} : response.entries.front();
  if (stored.revision == head_revision_ && stored.value == head_text_) return {};

  const Result<CatalogHead> head =
      response.entries.empty() ? CatalogHead{} : decode_catalog_head(stored.value);
  if (!head) return make_error(head.error().code, "etcd key {}: {}", stored.key, head.error().message);
  if (handle_head) handle_head(*head);
  Catalog catalog{catalog_->cluster_name, head->generation, head->nodes, {}, head->tombstones};
  // The changed keys do not suffice after a deletion, or if etcd was restored from a backup.
  std::optional<uint64_t> checksum;
  if (head_revision_ > 0 && stored.revision > head_revision_) {
    catalog.logs = catalog_->logs;
    if (head->previous_revision == head_revision_) {
      RWAL_ASSIGN_OR_RETURN(checksum, read_listed_logs(head->changed_logs, response.revision, catalog));
    } else {
      RWAL_RETURN_IF_ERROR(read_logs(head_revision_, response.revision, catalog));
      checksum = compute_logs_checksum(catalog.logs);
    }
  }
  if (checksum != head->checksum) {
    catalog.logs.clear();
    RWAL_RETURN_IF_ERROR(read_logs(0, response.revision, catalog));
    checksum = compute_logs_checksum(catalog.logs);
  }
  checksum_ = *checksum;
  has_valid_checksum_ = checksum_ == head->checksum;
  catalog_ = std::make_shared<Catalog>(std::move(catalog));
  head_text_ = stored.value;
  head_revision_ = stored.revision;
  return {};
}

Result<void> CatalogStore::read_logs(int64_t min_revision, int64_t revision, Catalog& catalog) {
  const std::string prefix = get_log_key_prefix();
  json request = {{"key", encode_base64(prefix)},
                  {"range_end", encode_prefix_end(prefix)},
                  {"revision", std::to_string(revision)},
                  {"limit", kCatalogKeysPerPage}};
  if (min_revision > 0) request["min_mod_revision"] = std::to_string(min_revision + 1);
  for (;;) {
    RWAL_ASSIGN_OR_RETURN(const CatalogResponse page,
                          post_catalog_request(session_, "/v3/kv/range", request));
    for (const KeyValue& entry : page.entries) {
      // A damaged entry shows in the checksum, and must not hide the other logs.
      if (const auto log = decode_catalog_log(entry.key.substr(prefix.size()), entry.value))
        catalog.logs[log->log_name] = *log;
    }
    if (!page.has_more || page.entries.empty()) return {};
    request["key"] = encode_base64(page.entries.back().key + '\0');
  }
}

Result<uint64_t> CatalogStore::read_listed_logs(const std::vector<std::string>& log_names, int64_t revision,
                                                Catalog& catalog) {
  const std::string prefix = get_log_key_prefix();
  uint64_t checksum = checksum_;
  if (log_names.empty()) return checksum;
  json reads = json::array();
  for (const std::string& log_name : log_names) {
    if (const auto entry = catalog.logs.extract(log_name)) checksum -= compute_log_checksum(entry.mapped());
    reads.emplace_back()["request_range"] = {{"key", encode_base64(prefix + log_name)},
                                             {"revision", std::to_string(revision)}};
  }
  RWAL_ASSIGN_OR_RETURN(const CatalogResponse response,
                        post_catalog_request(session_, "/v3/kv/txn", {{"success", std::move(reads)}}));
  for (const KeyValue& entry : response.entries) {
    if (const auto log = decode_catalog_log(entry.key.substr(prefix.size()), entry.value))
      checksum += compute_log_checksum(catalog.logs[log->log_name] = *log);
  }
  return checksum;
}

Result<void> CatalogStore::swap_catalog(const Catalog& target, std::span<const RecordReplacement> records) {
  RWAL_RETURN_IF_ERROR(check_integrity());
  Catalog next{catalog_->cluster_name, catalog_->generation + 1, target.nodes, catalog_->logs,
               target.tombstones};
  std::vector<KeyOperation> operations;
  add_deletions(*catalog_, target, operations);
  std::erase_if(next.logs, [&](const auto& entry) { return !target.logs.contains(entry.first); });
  size_t changed_count = 0;
  for (const auto& [log_name, log] : target.logs) {
    if (changed_count == kMaxLogsPerSwap) break;
    const CatalogLog previous = std::exchange(next.logs[log_name], log);
    if (previous == log) continue;
    ++changed_count;
    operations.push_back({get_log_key_prefix() + log_name, encode_catalog_log(log)});
    if (previous.log_id == log.log_id ||
        std::ranges::count(records, format_record_name(next.cluster_name, log_name),
                           &RecordReplacement::record_name) > 0)
      continue;
    const EpochRecord record{.log_id = log.log_id, .initial_format_version = kClusterFormatVersion};
    operations.push_back(
        {get_record_key(log_name), encode_stored_record({record, /*write_id=*/log.log_id.value})});
  }
  for (const auto& [record_name, record, expected_revision] : records) {
    operations.push_back({std::string(kCatalogKeyRoot) + record_name});
    if (record) operations.back().value = encode_stored_record({*record, generate_log_id().value});
  }
  CatalogHead head = create_head(next);
  if (std::vector<std::string> names = list_changed_logs(*catalog_, next);
      names.size() <= kMaxListedLogCount) {
    head.previous_revision = head_revision_;
    head.changed_logs = std::move(names);
  }
  std::string head_text = encode_catalog_head(head);
  operations.push_back({get_head_key(), head_text});
  // If only the head is lost, a new catalog must not replace the epoch records of the old one.
  RWAL_ASSIGN_OR_RETURN(const auto revision,
                        execute_transaction(operations, /*requires_no_keys=*/head_revision_ == 0, records));
  if (revision) {
    catalog_ = std::make_shared<Catalog>(std::move(next));
    head_text_ = std::move(head_text);
    head_revision_ = *revision;
    checksum_ = head.checksum;
    return {};
  }
  RWAL_RETURN_IF_ERROR(refresh_catalog());
  if (head_revision_ > 0) return {};
  return make_error(ErrorCode::kCorruption, "etcd has keys below {}, but not {}; run `rwal etcd rebuild`",
                    key_prefix_, get_head_key());
}

Result<void> CatalogStore::replace_catalog(const Catalog& target) {
  // Without a head, the copy is empty, but entries may remain.
  Catalog stored = *catalog_;
  RWAL_RETURN_IF_ERROR(read_logs(/*min_revision=*/0, /*revision=*/0, stored));
  std::vector<KeyOperation> operations;
  add_deletions(stored, target, operations);
  for (const auto& [log_name, log] : target.logs) {
    operations.push_back({get_log_key_prefix() + log_name, encode_catalog_log(log)});
    if (log.is_stopped()) operations.push_back({get_record_key(log_name)});
  }
  operations.push_back({get_head_key(), encode_catalog_head(create_head(target))});
  for (std::span<const KeyOperation> rest = operations; !rest.empty();) {
    const size_t count = std::min(rest.size(), kMaxLogsPerSwap);
    RWAL_ASSIGN_OR_RETURN(const auto revision, execute_transaction(rest.first(count)));
    if (!revision)
      return make_error(ErrorCode::kAlreadyExists, "another process has changed {}; repeat this command",
                        get_head_key());
    rest = rest.subspan(count);
  }
  return {};
}

void CatalogStore::add_deletions(const Catalog& stored, const Catalog& target,
                                 std::vector<KeyOperation>& operations) const {
  for (const auto& [log_name, log] : stored.logs) {
    const auto remaining = target.logs.find(log_name);
    for (const SupersededLog& old_log : log.superseded_logs) {
      if (remaining != target.logs.end() && remaining->second.find_superseded_log(old_log.log_id) != nullptr)
        continue;
      operations.push_back({std::string(kCatalogKeyRoot) +
                            format_superseded_record_name(stored.cluster_name, old_log.log_id)});
    }
    if (remaining != target.logs.end()) continue;
    operations.push_back({get_log_key_prefix() + log_name});
    operations.push_back({get_record_key(log_name)});
  }
}

Result<std::optional<int64_t>> CatalogStore::execute_transaction(std::span<const KeyOperation> operations,
                                                                 bool requires_no_keys,
                                                                 std::span<const RecordReplacement> records) {
  const auto create_comparison = [](const std::string& key, int64_t revision) {
    return json{{"key", encode_base64(key)},
                {"target", "MOD"},
                {"result", "EQUAL"},
                {"mod_revision", std::to_string(revision)}};
  };
  json comparisons =
      json::array({create_comparison(requires_no_keys ? key_prefix_ : get_head_key(), head_revision_)});
  if (requires_no_keys) comparisons.front()["range_end"] = encode_prefix_end(key_prefix_);
  for (const auto& [record_name, record, expected_revision] : records) {
    if (expected_revision)
      comparisons.push_back(
          create_comparison(std::string(kCatalogKeyRoot) + record_name, *expected_revision));
  }
  json transactions = json::array();
  for (size_t index = 0; index < operations.size(); ++index) {
    const auto& [key, value] = operations[index];
    json& operation =
        transactions[index / kOperationsPerNestedTransaction]["request_txn"]["success"].emplace_back();
    json& arguments = operation[value ? "request_put" : "request_delete_range"];
    arguments["key"] = encode_base64(key);
    if (value) arguments["value"] = encode_base64(*value);
  }
  const json request = {{"compare", std::move(comparisons)}, {"success", std::move(transactions)}};
  RWAL_ASSIGN_OR_RETURN(const CatalogResponse response,
                        post_catalog_request(session_, "/v3/kv/txn", request));
  return response.has_succeeded ? std::optional(response.revision) : std::nullopt;
}

std::string CatalogStore::get_record_key(const std::string& log_name) const {
  return std::string(kCatalogKeyRoot) + format_record_name(catalog_->cluster_name, log_name);
}

RecordResults CatalogStore::read_records(const std::vector<std::string>& record_names) {
  std::vector<RecordOperation> operations;
  operations.reserve(record_names.size());
  for (const std::string& name : record_names) operations.push_back({name});
  return execute_record_operations(session_, operations, kEtcdTimeout);
}

Result<void> CatalogStore::check_integrity() const {
  if (has_valid_checksum_) return {};
  return make_error(
      ErrorCode::kCorruption,
      "the etcd keys below {} do not match the checksum of catalog_generation={}; run `rwal etcd rebuild`",
      get_log_key_prefix(), catalog_->generation);
}

}  // namespace rwal
