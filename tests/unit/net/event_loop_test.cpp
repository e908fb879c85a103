#include "net/event_loop.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <future>

namespace rwal {
namespace {

/// Makes epoll_pwait2 fail with `error_number` in the calling thread and in the threads that it starts.
bool disable_epoll_pwait2(uint32_t error_number) {
  std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_epoll_pwait2, 0, 1),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error_number),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

void wait_for_timer_without_epoll_pwait2(uint32_t error_number) {
  if (!disable_epoll_pwait2(error_number)) std::_Exit(EXIT_FAILURE);
  EventLoop loop({});
  const TimePoint deadline = TimePoint::clock::now() + std::chrono::milliseconds(20);
  loop.start("test-loop", [&](auto) {
    if (TimePoint::clock::now() >= deadline) std::_Exit(EXIT_SUCCESS);
    return deadline;
  });
  loop.post_task([] {});
  std::this_thread::sleep_for(std::chrono::seconds(30));
  std::_Exit(EXIT_FAILURE);
}

TEST(EventLoopTest, BusyTimeIncludesItsTasks) {
  constexpr Duration kTaskDuration = std::chrono::milliseconds(20);
  EventLoop loop({});
  loop.start("test-loop", [](auto) { return TimePoint::max(); });
  loop.post_task([&] { std::this_thread::sleep_for(kTaskDuration); });
  loop.stop();
  EXPECT_GE(loop.get_busy_time(), kTaskDuration);
}

TEST(EventLoopTest, UrgentDescriptorIsNotDeferred) {
  const FileDescriptor deferred(eventfd(0, EFD_CLOEXEC));
  const FileDescriptor urgent(eventfd(0, EFD_CLOEXEC));
  std::promise<std::vector<uint64_t>> keys_promise;
  EventLoop loop({});
  ASSERT_TRUE(loop.add_descriptor(deferred, 1));
  ASSERT_TRUE(loop.add_descriptor(urgent, 2, /*is_urgent=*/true));
  loop.start("test-loop", [&](std::span<const EventLoop::ReadyDescriptor> ready) {
    std::vector<uint64_t> keys;
    for (const EventLoop::ReadyDescriptor& entry : ready) keys.push_back(entry.key);
    if (eventfd_t value = 0; !keys.empty() && eventfd_read(urgent.get(), &value) == 0)
      keys_promise.set_value(keys);
    return TimePoint::max();
  });
  loop.post_task([&] {
    loop.defer_input(TimePoint::clock::now() + std::chrono::hours(1));
    eventfd_write(deferred.get(), 1);
    eventfd_write(urgent.get(), 1);
  });
  EXPECT_EQ(keys_promise.get_future().get(), std::vector<uint64_t>{2});
  loop.stop();
}

TEST(EventLoopTest, DeferredInputWaitsButTasksDoNot) {
  const FileDescriptor descriptor(eventfd(0, EFD_CLOEXEC));
  std::promise<void> input_promise;
  std::future<void> input_future = input_promise.get_future();
  EventLoop loop({});
  ASSERT_TRUE(loop.add_descriptor(descriptor, 1));
  loop.start("test-loop", [&](std::span<const EventLoop::ReadyDescriptor> ready) {
    if (eventfd_t value = 0; !ready.empty() && eventfd_read(descriptor.get(), &value) == 0)
      input_promise.set_value();
    return TimePoint::max();
  });
  const auto defer_input = [&](Duration delay) {
    const auto promise = std::make_shared<std::promise<void>>();
    loop.post_task([&loop, delay, promise] {
      loop.defer_input(TimePoint::clock::now() + delay);
      promise->set_value();
    });
    promise->get_future().wait();
  };
  defer_input(std::chrono::hours(1));
  eventfd_write(descriptor.get(), 1);
  defer_input(std::chrono::hours(1));
  EXPECT_EQ(input_future.wait_for(std::chrono::milliseconds(20)), std::future_status::timeout);
  defer_input(std::chrono::milliseconds(20));
  // This task wakes nobody, so it runs when the delay ends.
  std::promise<void> task_promise;
  loop.post_input_task([&] { task_promise.set_value(); });
  EXPECT_EQ(task_promise.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
  EXPECT_EQ(input_future.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  loop.stop();
}

TEST(EventLoopDeathTest, RunsTasksAndTimersWithoutEpollPwait2) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(wait_for_timer_without_epoll_pwait2(ENOSYS), testing::ExitedWithCode(EXIT_SUCCESS), "");
  EXPECT_EXIT(wait_for_timer_without_epoll_pwait2(EPERM), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace rwal
