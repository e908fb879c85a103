#include "simulation/steady_writer.h"

#include <array>

namespace rwal::simulation {

Duration SteadyWriter::run_step() {
  World& world = get_world();
  const CommitKey key = get_log().history.record_submission(writer_index_);
  const std::string key_record = encode_commit_key(key);
  const std::array<Record, 2> records{key_record, filler_};
  const TimePoint submit_time = world.get_time();
  session_.get_buffer().submit_commit(records, submit_time, submit_time + 3s, /*may_block=*/false,
                                      [this, &world, key, submit_time](const Outcome& outcome) {
                                        get_log().history.record_outcome(key, outcome);
                                        max_latency_ = std::max(max_latency_, world.get_time() - submit_time);
                                        if (outcome.is_confirmed()) {
                                          progress_time_ = submit_time;
                                        } else {
                                          ++unconfirmed_count_;
                                        }
                                      });
  return interval_;
}

}  // namespace rwal::simulation
