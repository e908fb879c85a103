#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/network.h"

namespace rwal {

/// Moves sockets between event loops by their measured load. Loop 0 is the handler's, the socket loops
/// follow, and then the background loops. A load is in bytes per second. See journal/io-threads.md.
class LoopBalancer {
 public:
  /// A message then waits longer for the handler than for two hand-offs between threads.
  static constexpr Duration kLongRoundDuration = std::chrono::microseconds(250);
  /// A lighter socket stays with the handler, so that its messages need no hand-off.
  static constexpr double kMinSocketLoad = 32e6;
  /// Takes a thread about half a millisecond, wherever its socket is.
  static constexpr uint64_t kMinLargeFrameBytes = 512 * kKiB;

  struct SocketLoad {
    ConnectionId id = 0;
    size_t home_index = 0;  ///< The loop that `LoopSelector` has assigned.
    size_t loop_index = 0;
    double load = 0;
    /// Its own load may be low, but the system calls of many such sockets add up.
    bool is_dedicated_to_writers = false;
    bool is_bulk = false;
    bool is_stream = false;  ///< Between the members of a log.
  };

  /// Describes the last interval.
  struct HandlerLoad {
    Duration duration{};
    double utilization = 0;
    double long_round_share = 0;  ///< The part of `utilization` in rounds of at least kLongRoundDuration.
    double load = 0;              ///< Of the sockets whose home is the handler, wherever they are.
    double offloaded_load = 0;    ///< The part of `load` on socket loops.
    bool is_saturated = false;
    /// Of the sockets with at least kMinSocketLoad: the streams, or else all. Each byte thus counts once.
    double heavy_load = 0;
    bool may_poll = false;
    bool is_paced = false;        ///< The handler serves many logs.
    double large_frame_load = 0;  ///< The part of `load` in frames of at least kMinLargeFrameBytes.
  };

  LoopBalancer(size_t socket_loop_count, size_t background_loop_count)
      : first_background_index_(1 + socket_loop_count),
        loop_count_(first_background_index_ + background_loop_count) {}

  /// Decides whether the socket loops relieve the handler. Returns true if that starts now.
  bool record_interval(const HandlerLoad& handler);
  [[nodiscard]] bool is_offloading() const { return is_offloading_; }
  /// Returns how long the handler and the socket loops should poll before they block.
  [[nodiscard]] Duration get_poll_duration() const;
  [[nodiscard]] bool is_polling() const { return get_poll_duration() > Duration{}; }

  /// Changes the `loop_index` of the sockets that should move. `loop_loads` also counts other sockets.
  void place_sockets(std::span<SocketLoad> sockets, std::vector<double> loop_loads) const;

 private:
  /// Returns true while most bytes are in large frames, and the handler has time for them.
  bool record_large_frames(const HandlerLoad& handler);
  /// Decides whether streams leave the handler with the other sockets.
  void update_stream_offloading(const HandlerLoad& handler);

  bool is_offloading_ = false;
  bool polls_for_large_frames_ = false;
  Duration offloading_time_{};
  Duration remaining_stream_time_{};
  bool is_paced_ = false;
  Duration remaining_paced_time_{};
  Duration remaining_polling_time_{};
  Duration remaining_burst_time_{};
  double burst_count_ = 0;  ///< A leaky bucket.
  bool was_burst_ = false;
  // Moving averages.
  double heavy_load_ = 0;
  double long_round_share_ = 0;
  double load_ = 0;
  double demand_ = 0;  ///< The utilization that the handler would have with all its sockets.
  // Over a longer time, because few large frames arrive in an interval.
  double lasting_load_ = 0;
  double lasting_demand_ = 0;
  double large_frame_load_ = 0;

  const size_t first_background_index_;
  const size_t loop_count_;
};

}  // namespace rwal
