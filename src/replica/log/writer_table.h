#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/id_map.h"
#include "protocol/client_messages.h"

namespace rwal {

inline constexpr uint64_t kMaxMeanRunsPerGeneration = 8;

/// Appends `run` to `runs`, or extends the last run if both its sequences and its lsns continue.
void append_run(std::vector<SequenceRun>& runs, const SequenceRun& run);

struct Generation {
  uint64_t writer_id = 0;
  uint64_t last_sequence = 0;
  uint64_t last_use = 0;  ///< The table's `use_count` at the generation's last entry.
  bool is_closed = false;
  std::vector<SequenceRun> runs;  ///< Those that the writer has not released.
  bool was_open_at_fork = false;  ///< Another branch may have later sequences.

  void preload_runs() const {
    if (!runs.empty()) Preloader::load_objects(runs.front(), runs.back());
  }
  [[nodiscard]] std::optional<Lsn> find_lsn(uint64_t sequence) const;
};

struct NameHolder {
  uint64_t writer_id = 0;  ///< Zero after a restore or a forced recovery, until the name is opened.
  uint64_t open_token = 0;
  std::optional<Duration> lease_timeout{};
  std::optional<WriterOwner> owner{};
  /// A primary of release 0.3 gave the name to this holder, so `owner` is that of an earlier one.
  bool is_owner_inherited = false;
};

/// Which commits of which writers are in the log. It is derived from the log and bounded: the least recently
/// used generations and the oldest runs expire. Expiry is safe because it only turns answers into `unknown`.
struct WriterTable {
  uint64_t next_generation = 1;
  uint64_t use_count = 0;
  uint64_t run_count = 0;
  IdMap<Generation> generations;
  std::map<std::string, NameHolder> names;

  void apply_open(const WriterOpenRecord& record, uint64_t max_generation_count);
  void apply_close(const WriterCloseRecord& record);
  /// Closes all generations of the holder of `name`, if there is one, and deletes the name.
  void remove_name(const std::string& name);
  /// Forgets all generations and holders. The names that have an owner keep it.
  void expire_writers();
  void apply_fork();
  void apply_commits(const EntryHeader& entry, Lsn first_lsn, uint64_t max_generation_count);

  /// For `apply_commits`. Call it once the table object itself is loaded.
  void preload_generation(Preloader& preloader, uint64_t generation) const;

  [[nodiscard]] const Generation* find_generation(uint64_t generation) const {
    return generations.find_value(generation);
  }
  /// Fails with kWriterFenced unless `writer_id` holds `name`.
  [[nodiscard]] Result<void> check_name_holder(const std::string& name, uint64_t writer_id) const;
};

}  // namespace rwal
