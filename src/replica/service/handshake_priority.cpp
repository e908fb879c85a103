#include "replica/service/handshake_priority.h"

namespace rwal {

void HandshakePriority::record_name_holder(ConnectionId connection) {
  const ClientConnection* client = clients_.find_connection(connection);
  if (client == nullptr || !client->hello.sender.identity) return;
  const std::string& source = client->hello.sender.address;
  std::string address = source.substr(0, source.rfind(':')) + ":0";
  std::erase(holder_addresses_, address);
  if (holder_addresses_.size() == kMaxHolderCount) holder_addresses_.erase(holder_addresses_.begin());
  holder_addresses_.push_back(std::move(address));
  peers_.set_name_holder_addresses(holder_addresses_);
}

void HandshakePriority::handle_tick() {
  std::vector<std::string> addresses = holder_addresses_;
  for (const auto& [node, peer] : peers_.get_peers()) {
    addresses.push_back(peer.address);
    std::ranges::copy(peer.state.name_holder_addresses, std::back_inserter(addresses));
  }
  for (const auto& [connection, hello] : peers_.get_hellos()) addresses.push_back(hello.origin.address);
  if (addresses == preferred_addresses_) return;
  preferred_addresses_ = std::move(addresses);
  network_.set_preferred_sources(preferred_addresses_);
}

}  // namespace rwal
