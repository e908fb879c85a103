#include "bench/parallel.h"

#include <atomic>
#include <vector>

#include "base/error.h"
#include "platform/worker_pool.h"

namespace rwal {

Result<void> run_in_parallel(size_t count, const std::function<Result<void>(size_t)>& function) {
  constexpr size_t kMaxThreadCount = 64;
  std::atomic<size_t> next_index = 0;
  const auto run_worker = [&] {
    Result<void> result;
    for (size_t index = next_index++; index < count; index = next_index++) {
      result = function(index);
      if (!result) next_index = count;
    }
    return result;
  };
  std::vector<std::future<Result<void>>> workers(std::min(count, kMaxThreadCount));
  WorkerPool pool("bench-parallel", workers.size());
  for (auto& worker : workers) worker = pool.submit_call(run_worker);
  for (auto& worker : workers) RWAL_RETURN_IF_ERROR(worker.get());
  return {};
}

}  // namespace rwal
