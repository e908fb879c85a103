#pragma once

#include "replica/service/primary_role.h"
#include "replica/service/reader_service.h"

namespace rwal {

/// Groups the connections of `clients` by client. `services` is null unless the node is the primary.
std::vector<ClientStatus> list_clients(const ClientTable& clients, const ReaderService& readers,
                                       const PrimaryServices* services, TimePoint now);

}  // namespace rwal
