#pragma once

#include "format/storage_messages.h"

namespace rwal {

/// The storage commands that were submitted and are not durable yet.
class CommandQueue {
 public:
  virtual ~CommandQueue() = default;
  virtual void submit_command(StorageCommand command) = 0;
  virtual void record_completions(uint64_t command_count) = 0;
  [[nodiscard]] virtual uint64_t get_pending_count() const = 0;
};

}  // namespace rwal
