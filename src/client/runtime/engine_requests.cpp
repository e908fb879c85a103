#include "client/runtime/engine_requests.h"

#include <algorithm>

#include "base/names.h"
#include "client/runtime/admin_client.h"

namespace rwal {

Result<EngineInfo> get_engine_info(Client& client, const GetEngineInfo& request, Timeout timeout) {
  Result<ResponseBody> response = AdminClient(client).call_primary(request, timeout);
  if (!response && response.error().code == ErrorCode::kUnsupportedVersion) {
    RWAL_ASSIGN_OR_RETURN(const Lsn commit_lsn, client.get_commit_lsn(timeout));
    return EngineInfo{commit_lsn};
  }
  return extract_response<EngineInfo>(std::move(response));
}

void request_engine_holder(Client& client, const std::string& engine, Timeout timeout,
                           const std::function<void(const Result<EngineInfo>&)>& callback) {
  const auto request_holder = [=, &client](Lsn commit_lsn) {
    AdminClient(client).post_to_primary(ListWriters{}, timeout, [=](Result<ResponseBody> response) {
      const auto writers = extract_response<std::vector<WriterName>>(std::move(response));
      if (!writers) return callback(make_error(writers.error()));
      const auto holder = std::ranges::find(*writers, engine, &WriterName::name);
      callback(EngineInfo{.commit_lsn = commit_lsn,
                          .holder_id = holder == writers->end() ? 0 : holder->writer_id});
    });
  };
  AdminClient(client).post_to_primary(
      GetEngineInfo{engine}, timeout, [=, &client](Result<ResponseBody> info) {
        if (info || info.error().code != ErrorCode::kUnsupportedVersion)
          return callback(extract_response<EngineInfo>(std::move(info)));
        AdminClient(client).post_to_primary(GetCommitLsn{}, timeout, [=](Result<ResponseBody> response) {
          const Result<Lsn> commit_lsn = extract_response<Lsn>(std::move(response));
          commit_lsn ? request_holder(*commit_lsn) : callback(make_error(commit_lsn.error()));
        });
      });
}

Result<void> advance_engine_consumer(Client& client, const AdvanceCheckpoint& request, Timeout timeout) {
  const std::string& consumer = request.checkpoint.consumer;
  RWAL_RETURN_IF_ERROR(validate_name_size("consumer", consumer));
  const auto response = AdminClient(client).call_primary(request, timeout);
  if (response) return {};
  // Release 0.2 refuses an lsn below the consumer's position.
  if (response.error().code == ErrorCode::kInvalidArgument) {
    RWAL_ASSIGN_OR_RETURN(const auto consumers, client.list_consumers(timeout));
    const auto existing = std::ranges::find(consumers, consumer, &Consumer::name);
    if (existing != consumers.end() && existing->lsn >= request.checkpoint.lsn) return {};
  }
  return make_error(response.error());
}

}  // namespace rwal
