#include "client/runtime/client_thread.h"

#include <sys/resource.h>

#include <algorithm>

#include "client/runtime/interruption_blockers.h"
#include "net/socket.h"

namespace rwal {
namespace {

constexpr Timeout kMaxTimeout = std::chrono::years(1);
/// More sends take the caller longer than the hand-off that they save.
constexpr size_t kMaxCallerConnectionCount = 4;
/// These loops start only when a network thread is busy with several hundred MB/s.
constexpr unsigned kCoresPerSocketLoop = 8;
constexpr unsigned kMaxSocketLoopCount = 4;

thread_local bool is_network_thread = false;
thread_local std::vector<std::function<void()>> deferred_tasks;

thread_local bool is_thread_exiting = false;

/// Sending uses `thread_local` buffers, and those of the main thread are destroyed before exit handlers run.
struct ThreadExitDetector {
  ~ThreadExitDetector() { is_thread_exiting = true; }
};

/// A later growth of the descriptor table, as for a connection to the standby, would stop a network thread
/// for tens of milliseconds.
void reserve_client_descriptors(const ClientOptions& options) {
  constexpr uint64_t kOtherDescriptorCount = 512;
  constexpr uint64_t kMaxConnectionCount = 32'000;
  const uint64_t connection_count =
      std::min<uint64_t>(options.thread_count * options.connections_per_thread, kMaxConnectionCount);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  reserve_descriptor_table(std::min<uint64_t>(kOtherDescriptorCount + 2 * connection_count, limit.rlim_cur));
}

void run_deferred_tasks() {
  for (const auto& task : std::exchange(deferred_tasks, {})) task();
}

}  // namespace

TimePoint make_deadline(Timeout timeout, TimePoint now) { return now + std::clamp(timeout, {}, kMaxTimeout); }

bool is_on_network_thread() { return is_network_thread; }

void run_after_callbacks(std::function<void()> task) { deferred_tasks.push_back(std::move(task)); }

void assert_blocking_allowed() {
  RWAL_ASSERT(!is_network_thread, "an outcome callback called a blocking function of the client");
}

Result<std::unique_ptr<ClientThread>> ClientThread::start(const ClientOptions& options,
                                                          const ClientHello& hello) {
  const SignalBlocker signal_blocker;
  reserve_client_descriptors(options);
  std::unique_ptr<ClientThread> thread(new ClientThread);
  thread->can_caller_send_ =
      options.thread_count * options.connections_per_thread <= kMaxCallerConnectionCount;
  RWAL_ASSIGN_OR_RETURN(thread->transport_,
                        Transport::create({.socket_loop_count = std::min(
                                               get_core_count() / kCoresPerSocketLoop, kMaxSocketLoopCount),
                                           .handler_connection_count = SIZE_MAX,
                                           .tls = options.tls,
                                           .deny_list_file = options.deny_list_file,
                                           .poll_duration = options.poll_duration},
                                          std::bind_front(&ClientThread::handle_events, thread.get())));
  std::random_device random_device;
  const uint64_t random_seed = std::uniform_int_distribution<uint64_t>()(random_device);
  ClientLoopOptions loop_options{.servers = options.servers, .random_seed = random_seed, .hello = hello};
  loop_options.coalescer = {.min_interval = options.coalescing_interval,
                            .thread_count = static_cast<int>(options.thread_count),
                            .wake_owner = [self = thread.get()] { self->post_task([](ClientLoop&) {}); }};
  thread->loop_ = std::make_unique<ClientLoop>(loop_options, *thread->transport_, TimePoint::clock::now());
  return thread;
}

ClientThread::~ClientThread() {
  if (!transport_) return;
  wait_for_completion<std::monostate>([this](const auto& complete) {
    transport_->post_task([this, complete] {
      loop_.reset();
      complete({});
    });
  });
  transport_->stop();
}

void ClientThread::post_task(std::function<void(ClientLoop&)> task) {
  const CancellationBlocker cancellation_blocker;
  transport_->post_task([this, task = std::move(task)] {
    begin_events();
    task(*loop_);
    finish_events();
  });
}

void ClientThread::run_task(const std::function<void(ClientLoop&)>& task) {
  run_operation<std::monostate>([&](ClientLoop& loop, const auto& complete) {
    task(loop);
    complete({});
  });
}

void ClientThread::send_commits() noexcept {
  if (!can_caller_send_) return;
  Coalescer& coalescer = loop_->get_coalescer();
  if (coalescer.get_busy_socket_count() > Coalescer::kMaxJointLaneCount)
    return coalescer.cancel_postponement();
  if (!coalescer.end_burst(TimePoint::clock::now())) return;
  const CancellationBlocker cancellation_blocker;
  const SignalBlocker signal_blocker;  // A reconnection can start a thread, also after the task returns.
  thread_local const ThreadExitDetector kExitDetector;
  if (is_network_thread || is_thread_exiting || !transport_->try_run_task([this] {
        loop_->send_submissions(TimePoint::clock::now());
        request_wakeup();
      })) {
    post_task([this](ClientLoop& loop) { loop.get_coalescer().dispatch_for_caller(now_); });
  }
}

void ClientThread::handle_events(EventGroup& group) {
  // The destructor has closed all connections, so only a wake-up can remain.
  if (!loop_) return;
  begin_events();
  while (NetworkEvent* event = group.take_event()) {
    if (event->message) {
      loop_->handle_message(event->connection, std::move(*event->message));
    } else {
      loop_->handle_disconnect(event->connection, event->message.error());
    }
  }

  finish_events();
}

void ClientThread::begin_events() {
  is_network_thread = true;
  now_ = TimePoint::clock::now();
  loop_->begin_events(now_);
}

void ClientThread::finish_events() {
  run_deferred_tasks();
  loop_->finish_events();
  run_deferred_tasks();
  request_wakeup();
}

void ClientThread::request_wakeup() {
  const TimePoint deadline = loop_->get_next_deadline();
  if (deadline != kNoDeadline) transport_->request_wakeup(deadline);
}

}  // namespace rwal
