#include "storage/volume/checkpoint_writer.h"

namespace rwal {

bool CheckpointWriter::start_checkpoint(const VolumeTable& table, const JournalPosition& position) {
  std::string bytes = encode_table(table);
  const uint64_t extent_count = layout_.count_extents(get_mirrored_bytes(bytes.size()));
  if (extent_count > allocator_.get_free_count()) return false;
  const uint64_t last_number = std::max(get_checkpoint_number(0), get_checkpoint_number(1));
  if (next_ && next_->checkpoint_number > last_number)
    abandoned_extents_.insert(abandoned_extents_.end(), next_->table.extents.begin(),
                              next_->table.extents.end());
  next_ = Superblock{layout_,
                     last_number + 1,
                     {allocator_.allocate_extents(extent_count), bytes.size(), compute_crc32c(bytes)},
                     position};
  table_ = std::move(bytes);
  written_bytes_ = 0;
  return true;
}

void CheckpointWriter::write_table_part(uint64_t max_bytes, WriteSet& writes) {
  if (table_.empty()) return;
  const uint64_t size =
      std::min(round_down_to_block(max_bytes), get_mirrored_bytes(table_.size()) - written_bytes_);
  write_blob_part(layout_, next_->table, table_, written_bytes_, size, writes);
  written_bytes_ += size;
}

void CheckpointWriter::write_next_superblock(uint64_t durable_flush_number, WriteSet& writes) {
  // The newer copy may be the only intact one, so it is overwritten last.
  written_index_ = get_checkpoint_number(0) <= get_checkpoint_number(1) ? 0 : 1;
  next_->durable_flush_number = durable_flush_number;
  write_superblock(*next_, *written_index_, writes);
}

void CheckpointWriter::complete_flush(Journal& journal, std::vector<ExtentNumber>& released) {
  released.insert(released.end(), abandoned_extents_.begin(), abandoned_extents_.end());
  abandoned_extents_.clear();
  if (written_bytes_ == get_mirrored_bytes(table_.size())) std::string().swap(table_);
  if (!written_index_) return;
  const size_t index = *std::exchange(written_index_, std::nullopt);
  const std::optional<Superblock> replaced = std::exchange(stored_[index], next_);
  if (replaced && replaced->checkpoint_number != get_checkpoint_number(1 - index))
    released.insert(released.end(), replaced->table.extents.begin(), replaced->table.extents.end());
  if (get_checkpoint_number(0) != get_checkpoint_number(1)) return;
  journal.release_before(next_->journal_start);
  next_.reset();
}

}  // namespace rwal
