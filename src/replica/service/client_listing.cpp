#include "replica/service/client_listing.h"

namespace rwal {
namespace {

using StatusByConnection = std::map<ConnectionId, ClientStatus*>;

void add_writers(const PrimaryServices& services, const StatusByConnection& statuses) {
  std::map<uint64_t, std::string_view> names_by_token;
  for (const auto& [name, holder] : services.sequencer.get_tail_state().writers.names)
    names_by_token[holder.open_token] = name;
  for (const auto& [connection, status] : statuses) {
    for (const uint64_t open_token : services.writers.list_open_tokens(connection)) {
      ++status->writer_count;
      if (names_by_token.contains(open_token)) status->writer_names.emplace_back(names_by_token[open_token]);
    }
  }
}

}  // namespace

std::vector<ClientStatus> list_clients(const ClientTable& clients, const ReaderService& readers,
                                       const PrimaryServices* services, TimePoint now) {
  std::map<std::vector<std::string>, ClientStatus> statuses_by_path;
  StatusByConnection statuses;
  for (const auto& [connection, client] : clients.get_connections())
    statuses[connection] = &statuses_by_path[get_client_path(client.hello)];
  for (const auto& [connection, status] : statuses) {
    const ClientConnection& client = clients.get_connections().at(connection);
    const ClientHello& hello = client.hello;
    if (status->connection_count == 0)
      *status = {hello.sender.address, hello.sender.identity, hello.process_id, hello.client_index};
    ++status->connection_count;
    status->reader_count += readers.has_subscription(connection) ? 1 : 0;
    status->commits_per_second += client.commit_rate.get_amount_per_second(now);
    status->write_bytes_per_second += client.write_rate.get_amount_per_second(now);
    status->read_bytes_per_second += client.read_rate.get_amount_per_second(now);
  }
  if (services != nullptr) add_writers(*services, statuses);
  std::vector<ClientStatus> list;
  list.reserve(statuses_by_path.size());
  for (auto& [path, status] : statuses_by_path) list.push_back(std::move(status));
  return list;
}

}  // namespace rwal
