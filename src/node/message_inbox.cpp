#include "node/message_inbox.h"

namespace rwal {

void MessageInbox::add_message(ConnectionId connection, Message&& message, bool may_wait) {
  if (entries_.empty()) connections_.forget_closed_connections();
  may_wait &= holds_any_of<SubmitCommits, StreamBatches, StreamAck, GrantReadCredit, LogProgress>(message);
  if (!may_wait && entries_.empty()) return deliver_message(connection, std::move(message));
  entries_.emplace_back(connection, std::move(message));
  if (!may_wait || entries_.size() == kPreloadedEventCount) deliver_messages();
}

void MessageInbox::deliver_messages() {
  for (const Entry& entry : entries_) connections_.preload_owner(entry.connection);
  for (const Entry& entry : entries_) {
    ConnectionOwner* owner = connections_.find_owner(entry.connection);
    if (owner == nullptr) continue;
    Preloader::load_objects(*owner);
    preloader_.defer_step([owner, &entry](Preloader& preloader) {
      owner->preload_message(preloader, entry.connection, entry.message);
    });
  }
  preloader_.run_steps();
  for (Entry& entry : entries_) deliver_message(entry.connection, std::move(entry.message));
  entries_.clear();
  connections_.forget_closed_connections();
}

void MessageInbox::deliver_message(ConnectionId connection, Message&& message) {
  if (ConnectionOwner* owner = connections_.find_owner(connection)) {
    owner->handle_message(connection, std::move(message));
  } else if (!connections_.was_closed(connection)) {
    handle_hello_(connection, std::move(message));
  }
}

}  // namespace rwal
