#include <gtest/gtest.h>

#include "replica/service/admission_window.h"
#include "replica/service/intake_queue.h"

namespace rwal {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

void push_frames(IntakeQueue& queue, uint64_t writer, size_t frame_count, size_t frame_bytes,
                 uint64_t client = 0) {
  for (size_t index = 0; index < frame_count; ++index) {
    queue.push({{client, writer},
                {.first_sequence = index + 1, .commits = SharedBytes(std::string(frame_bytes, 'x'))}});
  }
}

TEST(IntakeQueueTest, GivesWritersEqualBytesWhateverTheirFrameSize) {
  IntakeQueue queue(64 * kMiB);
  push_frames(queue, 1, 100, 64 * kKiB);
  push_frames(queue, 2, 6400, kKiB);
  std::map<uint64_t, double> byte_counts;
  std::map<uint64_t, uint64_t> sequences;
  for (int index = 0; index < 2000; ++index) {
    const QueuedCommits queued = queue.pop();
    EXPECT_EQ(queued.commits.first_sequence, ++sequences[queued.session.writer]);
    byte_counts[queued.session.writer] += static_cast<double>(queued.commits.commits.size());
  }
  EXPECT_NEAR(byte_counts[1], byte_counts[2], 72.0 * kKiB);
}

TEST(IntakeQueueTest, GivesClientsEqualBytesWhateverTheirWriterCount) {
  IntakeQueue queue(64 * kMiB);
  for (uint64_t writer = 1; writer <= 1000; ++writer) push_frames(queue, writer, 2, kKiB);
  push_frames(queue, 2000, 1000, kKiB, /*client=*/1);
  int second_client_count = 0;
  for (int index = 0; index < 1000; ++index) second_client_count += queue.pop().session.client == 1 ? 1 : 0;
  EXPECT_EQ(second_client_count, 500);
  EXPECT_EQ(queue.compute_writer_share(0, 2'000'000), 1000);
  EXPECT_EQ(queue.compute_writer_share(1, 2'000'000), 1'000'000);
}

TEST(IntakeQueueTest, DropsTheLargestWritersOfTheLargestClientWhenFull) {
  IntakeQueue queue(kMiB);
  push_frames(queue, 1, 300, kKiB, /*client=*/1);
  push_frames(queue, 2, 1, kKiB);
  for (uint64_t writer = 3; writer < 2000; ++writer) {
    push_frames(queue, writer, 2, kKiB);
    for (const SessionId session : queue.list_excess_sessions()) {
      ASSERT_GE(session.writer, 3);
      queue.take_commits(session);
    }
    ASSERT_LE(queue.get_bytes(), kMiB);
  }
  while (!queue.empty()) queue.remove_session(queue.get_earliest_session());
  EXPECT_EQ(queue.get_bytes(), 0);
}

TEST(IntakeQueueTest, ServesAWriterJustBelowItsShareFirst) {
  constexpr uint64_t kLight = 100;
  constexpr uint64_t kHeavyCount = 20;
  IntakeQueue queue(64 * kMiB);
  for (int round = 0; round < 100; ++round) {
    for (uint64_t heavy = 1; heavy <= kHeavyCount; ++heavy) {
      if (round % 10 == 0) queue.remove_session({0, heavy});  // A reconnect.
      push_frames(queue, heavy, 2, 120 * kKiB);
    }
    push_frames(queue, kLight, 200, kKiB);
    for (int index = 0; index < 200 && round >= 20; ++index) {
      ASSERT_TRUE(queue.has_light_writer());
      ASSERT_EQ(queue.pop().session.writer, kLight);
    }
    EXPECT_FALSE(round >= 20 && queue.has_light_writer());
    while (!queue.empty()) queue.pop();
  }
}

TEST(IntakeQueueTest, ChargesARefusedWriterForItsLastFrame) {
  IntakeQueue queue(64 * kMiB);
  push_frames(queue, 1, 2, 100 * kKiB);
  push_frames(queue, 2, 100, kKiB);
  ASSERT_EQ(queue.pop().session.writer, 1);
  EXPECT_EQ(queue.take_commits({0, 1}).size(), 1);
  push_frames(queue, 1, 1, 100 * kKiB);
  for (int index = 0; index < 100; ++index) ASSERT_EQ(queue.pop().session.writer, 2);
}

TEST(IntakeQueueTest, GivesShortLivedClientsNoMoreThanTheirShare) {
  for (const uint64_t concurrency : {1, 6}) {
    IntakeQueue queue(64 * kMiB);
    push_frames(queue, 1, 10'000, kKiB);
    uint64_t last_client = 0;
    while (last_client < concurrency) push_frames(queue, 1, 1, 100 * kKiB, ++last_client);
    int steady_count = 0;
    while (last_client < 51 * concurrency) {
      if (const SessionId session = queue.pop().session; session.client == 0) {
        ++steady_count;
      } else {
        queue.remove_session(session);
        push_frames(queue, 1, 1, 100 * kKiB, ++last_client);
      }
    }
    EXPECT_NEAR(steady_count, 50 * 100, 200) << "concurrency=" << concurrency;
  }
}

/// Returns the latency and the rate in bytes per second at which a saturated window settles.
std::pair<Duration, double> saturate_window(Duration base_latency, double bandwidth) {
  AdmissionWindow window(4 * kGiB);
  Duration latency{};
  for (int round = 0; round < 200; ++round) {
    latency = base_latency +
              Duration(static_cast<int64_t>(1e9 * static_cast<double>(window.get_bytes()) / bandwidth));
    window.record_drain(window.get_bytes(), latency);
  }
  return {latency, static_cast<double>(window.get_bytes()) / to_seconds(latency)};
}

TEST(AdmissionWindowTest, BoundsTheDrainTimeOfALowBandwidthDisk) {
  const auto [latency, rate] = saturate_window(microseconds(1000), 100e6);
  EXPECT_LT(latency, milliseconds(30));
  EXPECT_GT(rate, 90e6);
}

TEST(AdmissionWindowTest, StaysSteadyWhateverTheSizeOfFlushes) {
  AdmissionWindow window(4 * kGiB);
  for (uint64_t round = 0; round < 200; ++round) {
    const uint64_t byte_count = (round * 37 % 100 + 1) * 64 * kKiB;
    window.record_drain(byte_count, microseconds(500 + byte_count / 100));  // 100 MB/s.
    ASSERT_GT(window.get_bytes(), 3 * kMiB / 2);
    ASSERT_LE(window.get_bytes(), 2 * kMiB);
  }
}

TEST(AdmissionWindowTest, DoesNotTakeOneStallForTheBaseLatency) {
  AdmissionWindow window(4 * kGiB);
  window.record_drain(64 * kKiB, milliseconds(300));
  EXPECT_EQ(window.get_bytes(), 256 * kKiB);
  window.record_drain(1'000'000, milliseconds(10));
  EXPECT_EQ(window.get_bytes(), 2'000'000);
}

TEST(AdmissionWindowTest, DoesNotTakeTheTransferTimeOfASmallWindowForTheBaseLatency) {
  AdmissionWindow window(4 * kGiB);
  window.record_drain(600'000, milliseconds(25));
  window.record_drain(600'000, milliseconds(21));
  EXPECT_LT(window.get_bytes(), 600'000);
  window.record_drain(600'000, milliseconds(300));
  window.record_drain(900'000, milliseconds(31));
  EXPECT_LT(window.get_bytes(), 600'000);
}

TEST(AdmissionWindowTest, CoversTwoFlushesOfAnyMeasuredLength) {
  for (const bool is_flush_slow : {false, true}) {
    AdmissionWindow window(4 * kGiB);
    window.set_pair_latency(milliseconds(is_flush_slow ? 300 : 1));
    for (int round = 0; round < 200; ++round) window.record_drain(window.get_bytes(), milliseconds(300));
    EXPECT_EQ(window.get_bytes(), is_flush_slow ? 32 * kMiB : 256 * kKiB);
  }
}

TEST(AdmissionWindowTest, CoversTheRecentRateOfASharedLogThroughADelay) {
  AdmissionWindow window(4 * kGiB);
  window.set_recent_rate(200e6);
  for (int count = 0; count < 3; ++count) window.record_drain(kMiB, milliseconds(50));
  EXPECT_GE(window.get_bytes(), 10'000'000U);
}

TEST(AdmissionWindowTest, AdmitsLittleOnceTheCommitPositionHasWaitedUnusuallyLong) {
  AdmissionWindow window(4 * kGiB);
  window.set_recent_rate(200e6);
  window.record_progress(milliseconds(1));
  EXPECT_EQ(window.get_bytes_after_wait(milliseconds(5)), window.get_bytes());
  EXPECT_EQ(window.get_bytes_after_wait(milliseconds(10)), kMiB);
  window.record_progress(milliseconds(150));
  window.record_progress(milliseconds(1));
  EXPECT_EQ(window.get_bytes_after_wait(milliseconds(200)), window.get_bytes());
}

TEST(AdmissionWindowTest, GrowsForAHighLatencyDisk) {
  for (const int latency_ms : {21, 40})
    EXPECT_GT(saturate_window(milliseconds(latency_ms), 1000e6).second, 300e6);
}

}  // namespace
}  // namespace rwal
