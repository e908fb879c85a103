#include "pki/deny_list_watcher.h"

#include <condition_variable>

namespace rwal {
namespace {

constexpr Duration kDenyListReloadInterval = std::chrono::milliseconds(500);

}  // namespace

Result<std::unique_ptr<DenyListWatcher>> DenyListWatcher::start(std::string path,
                                                                std::shared_ptr<CertificateStore> store) {
  std::unique_ptr<DenyListWatcher> watcher(new DenyListWatcher(std::move(path), std::move(store)));
  RWAL_RETURN_IF_ERROR(watcher->reload_file());
  try {
    watcher->thread_ = std::jthread(std::bind_front(&DenyListWatcher::run_reloads, watcher.get()));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot start the thread for deny_list_file: {}", error.what());
  }
  return watcher;
}

Result<void> DenyListWatcher::reload_file() {
  RWAL_ASSIGN_OR_RETURN(std::string text, read_credential_file("deny_list_file", path_));
  if (text != text_) {
    text_ = std::move(text);
    allows_removal_ = !text_.empty() && parse_deny_list(text_);
    file_entries_ = {};
    // A client does not know the previous authorities, and would reject nodes that have refused such an
    // entry.
    std::ignore = add_deny_list_entries(text_, file_entries_, [](const std::string&) { return true; });
  }
  if (list_.update_entries(file_entries_, allows_removal_, std::chrono::steady_clock::now()))
    store_->set_deny_list(list_.get_entries());
  return {};
}

void DenyListWatcher::run_reloads(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop_token, kDenyListReloadInterval,
                             [&] { return stop_token.stop_requested(); })) {
    if (!reload_file()) list_.restart_removal_delay();
  }
}

}  // namespace rwal
