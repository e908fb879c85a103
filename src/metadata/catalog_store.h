#pragma once

#include <functional>
#include <memory>
#include <span>

#include "metadata/catalog_codec.h"
#include "metadata/etcd_session.h"
#include "metadata/etcd_store.h"

namespace rwal {

/// A change of an epoch record that is atomic with one of the catalog.
struct RecordReplacement {
  std::string record_name;
  std::optional<EpochRecord> record;         ///< Absent for a deletion.
  std::optional<int64_t> expected_revision;  ///< Zero requires an absent record.
};

/// The catalog of one cluster in etcd, and a cached copy of it. Each method blocks, and fails like those of
/// `EtcdStore`. Not thread-safe.
///
/// All keys start with /rwal/logs/CLUSTER_NAME/, so the etcd permission of release 0.4 covers them.
class CatalogStore {
 public:
  /// One swap changes at most this many logs, which keeps it below etcd's default `--max-request-bytes`.
  static constexpr size_t kMaxLogsPerSwap = 1000;

  /// Has its own connections, so another thread than that of `etcd` may use it.
  CatalogStore(const EtcdStore& etcd, const std::string& cluster_name);

  /// Makes the copy current, linearizably. An unchanged catalog costs the read of one key. A changed head
  /// goes to `handle_head`, if any, before the logs are read.
  Result<void> refresh_catalog(const std::function<void(const CatalogHead&)>& handle_head = {});
  /// Stores the nodes of `target`, and the first `kMaxLogsPerSwap` of its logs that differ, as the next
  /// generation. The same transaction creates the epoch record of each new log, and deletes that of each
  /// missing one. If etcd no longer has the copy, it only refreshes that. The caller then computes its
  /// `target` again. The same applies if one of `records`, which replace the empty ones, has another
  /// revision.
  Result<void> swap_catalog(const Catalog& target, std::span<const RecordReplacement> records = {});

  /// Replaces all that etcd has by `target`, with its generation, and creates no epoch record. It deletes
  /// those of stopped logs, which no replica can verify. Nodes see none
  /// of it before the last of several requests. Fails with kAlreadyExists if etcd no longer has the copy.
  Result<void> replace_catalog(const Catalog& target);
  /// Reads epoch records linearizably.
  RecordResults read_records(const std::vector<std::string>& record_names);

  /// Empty before the first refresh, and while etcd has no catalog.
  [[nodiscard]] const std::shared_ptr<const Catalog>& get_catalog() const { return catalog_; }
  /// Fails with kCorruption if somebody has deleted or changed a key of the catalog. The copy has the others.
  [[nodiscard]] Result<void> check_integrity() const;

 private:
  struct KeyOperation {
    std::string key;
    std::optional<std::string> value;  ///< Absent for a deletion.
  };

  /// Adds the logs that have changed after `min_revision`, as of `revision`, or with 0 of now.
  Result<void> read_logs(int64_t min_revision, int64_t revision, Catalog& catalog);
  /// Replaces those entries of `catalog`, which equals the copy, as of `revision`. Returns its new checksum.
  Result<uint64_t> read_listed_logs(const std::vector<std::string>& log_names, int64_t revision,
                                    Catalog& catalog);
  /// Executes `operations` atomically if etcd has the head of the copy. Returns the new revision, or nothing.
  Result<std::optional<int64_t>> execute_transaction(std::span<const KeyOperation> operations,
                                                     bool requires_no_keys = false,
                                                     std::span<const RecordReplacement> records = {});
  /// Appends the deletions of the logs of `stored` that `target` lacks.
  void add_deletions(const Catalog& stored, const Catalog& target,
                     std::vector<KeyOperation>& operations) const;
  [[nodiscard]] std::string get_record_key(const std::string& log_name) const;
  [[nodiscard]] std::string get_head_key() const { return key_prefix_ + "catalog"; }
  [[nodiscard]] std::string get_log_key_prefix() const { return key_prefix_ + "entries/"; }

  EtcdSession session_;
  std::string key_prefix_;
  std::shared_ptr<const Catalog> catalog_;
  std::string head_text_;
  int64_t head_revision_ = 0;
  uint64_t checksum_ = 0;  ///< Of the logs of the copy.
  bool has_valid_checksum_ = true;
};

}  // namespace rwal
