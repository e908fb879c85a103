#pragma once

#include "simulation/engine/balance_engine.h"

namespace rwal::simulation {

/// Returns a first record that shares all but its last byte with the tag of `engine`.
inline std::string get_similar_tag(const EngineContext& engine) {
  return engine.tag.substr(0, engine.tag.size() - 1) + "?";
}

/// A program beside an engine. It commits with the engine's tag and with a similar one, and has a slow
/// consumer with a name like that of an instance.
class OtherWriter final : public ClientProcess {
 public:
  OtherWriter(World& world, EngineContext& engine)
      : ClientProcess(world, engine.name + "-export"),
        engine_(engine),
        writer_index_(world.history.add_writer({})),
        max_interval_(world.random.draw_duration(50ms, 2s)) {}

 private:
  Duration run_step() override {
    World& world = get_world();
    const TimePoint now = world.get_time();
    if (now >= checkpoint_time_) {
      checkpoint_time_ = now + 700ms;
      send_request(AdvanceCheckpoint{.checkpoint = {engine_.name + "-export", world.history.get_commit_lsn()},
                                     .position_log_id = world.scenario.node_options.log_id});
    }
    if (!engine_.is_load_enabled) return max_interval_;
    const bool has_tag = world.random.draw_bool(0.5);
    if (!(has_tag ? engine_.are_other_tagged_commits_enabled : engine_.are_other_similar_commits_enabled))
      return max_interval_;
    const CommitKey key = world.history.record_submission(writer_index_);
    if (has_tag) {
      engine_.submit_change(writer_, key, {}, now, {});
    } else {
      writer_.get_buffer().submit_commit(
          std::array<Record, 2>{get_similar_tag(engine_), encode_commit_key(key)}, now, draw_deadline(),
          /*may_block=*/false, {});
    }
    return world.random.draw_duration(5ms, max_interval_);
  }

  EngineContext& engine_;
  const uint32_t writer_index_;
  const Duration max_interval_;
  TimePoint checkpoint_time_;
  BufferBudget budget_{kMiB};
  WriterChannel channel_{get_core()};
  WriterSession writer_{get_core(), channel_, budget_, {}};
};

}  // namespace rwal::simulation
