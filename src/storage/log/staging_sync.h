#pragma once

#include <future>

#include "storage/log/flush_writer.h"

namespace rwal {

/// A `StagingSync` whose steps run on a second thread. That thread calls `list_queued_batches`.
inline Result<void> sync_while_staging(const std::function<std::vector<Batch>()>& list_queued_batches,
                                       File& file, const StagingStep& run_step) {
  constexpr Duration kPollInterval = std::chrono::microseconds(250);
  std::promise<void> sync_end;
  const std::future<void> ended = sync_end.get_future();
  // At the thread limit the task is deferred, and then stages nothing.
  auto staging = std::async(std::launch::async | std::launch::deferred, [&] {
    Result<bool> has_staged = true;
    while (has_staged &&
           ended.wait_for(*has_staged ? Duration{} : kPollInterval) != std::future_status::ready)
      has_staged = run_step(list_queued_batches());
    return has_staged;
  });
  Result<void> result = file.sync();
  sync_end.set_value();
  RWAL_RETURN_IF_ERROR(staging.get());
  return result;
}

}  // namespace rwal
