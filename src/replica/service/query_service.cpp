#include "replica/service/query_service.h"

#include "replica/service/client_listing.h"

namespace rwal {

std::optional<ResponseBody> QueryService::answer_query(const RequestBody& body,
                                                       const PrimaryServices* services) const {
  if (std::holds_alternative<GetStatus>(body)) return reporter_.create_status();
  if (std::holds_alternative<GetHistory>(body)) return state_.history;
  if (std::holds_alternative<ListClients>(body)) return list_clients(clients_, readers_, services, now_);
  if (std::holds_alternative<GetAdminHistory>(body)) {
    const RequestTable& table = state_.requests;
    return AdminHistory{table.expired_change_count, {table.changes.begin(), table.changes.end()}};
  }
  return std::nullopt;
}

}  // namespace rwal
