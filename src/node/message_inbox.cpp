#include "node/message_inbox.h"

namespace rwal {

void MessageInbox::add_message(ConnectionId connection, Message&& message) {
  const bool can_wait = holds_any_of<SubmitCommits, StreamBatches, StreamAck, GrantReadCredit>(message);
  entries_.emplace_back(connection, std::move(message));
  if (!can_wait || entries_.size() == kPreloadedEventCount) deliver_messages();
}

void MessageInbox::deliver_messages() {
  for (const Entry& entry : entries_) {
    ConnectionOwner* owner = connections_.find_owner(entry.connection);
    if (owner == nullptr) continue;
    Preloader::load_objects(*owner);
    preloader_.defer_step([owner, &entry](Preloader& preloader) {
      owner->preload_message(preloader, entry.connection, entry.message);
    });
  }
  preloader_.run_steps();
  for (Entry& entry : entries_) {
    if (ConnectionOwner* owner = connections_.find_owner(entry.connection))
      owner->handle_message(entry.connection, std::move(entry.message));
  }
  entries_.clear();
}

}  // namespace rwal
