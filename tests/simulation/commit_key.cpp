#include "simulation/commit_key.h"

#include <cstring>

#include "format/commit.h"
#include "simulation/context.h"

namespace rwal::simulation {

std::string encode_commit_key(CommitKey key) {
  std::string record(sizeof key, '\0');
  std::memcpy(record.data(), &key, sizeof key);
  return record;
}

std::vector<CommitKey> list_commit_keys(const Batch& batch) {
  std::vector<CommitKey> keys;
  std::vector<Record> records;
  for (Entries entries = batch.get_entries(); !entries.empty();) {
    Entry entry = consume_entry(entries);
    for (uint64_t index = 0; index < entry.header.commit_count; ++index) {
      records.clear();
      consume_commit(entry.body, records);
      const Record record = records.at(records.front().starts_with(kEngineTagPrefix) ? 1 : 0);
      require(record.size() == sizeof(CommitKey), "integrity: a first record has size={}", record.size());
      std::memcpy(static_cast<void*>(&keys.emplace_back()), record.data(), record.size());
    }
  }
  return keys;
}

}  // namespace rwal::simulation
