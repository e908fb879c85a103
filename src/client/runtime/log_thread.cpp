#include "client/runtime/log_thread.h"

namespace rwal {

LogThread::LogThread(ClientThread& thread, const ClientCoreOptions& options, size_t connection_count)
    : thread_(thread), connection_count_(connection_count) {
  thread_.post_task([this, options](ClientLoop& loop) { core_.emplace(loop, options); });
}

LogThread::~LogThread() {
  thread_.run_task([this](ClientLoop&) {
    channels_.clear();
    core_.reset();
  });
}

void LogThread::post_task(std::function<void(ClientCore&)> task) {
  thread_.post_task([this, task = std::move(task)](ClientLoop&) { task(*core_); });
}

void LogThread::run_task(const std::function<void(ClientCore&)>& task) {
  thread_.run_task([&](ClientLoop&) { task(*core_); });
}

WriterChannel& LogThread::select_channel() {
  const size_t index = writer_count_++ % connection_count_;
  return index < channels_.size() ? channels_[index] : channels_.emplace_back(*core_);
}

}  // namespace rwal
