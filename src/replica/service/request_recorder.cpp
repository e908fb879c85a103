#include "replica/service/request_recorder.h"

#include "replica/service/change_description.h"

namespace rwal {

Result<ResponseBody> RequestRecorder::apply_once(const Request& request, const ClientHello& client,
                                                 const RequestExecutor& execute) {
  if (is_query(request.body)) return execute();
  const RequestTable& table = sequencer_.get_tail_state().requests;
  if (const RequestResult* result = request.token != 0 ? table.find_result(request.token) : nullptr) {
    if (result->response) return decode_response_body(*result->response);
    if (request.unanswered_count < result->min_unanswered_count) {
      return make_error(ErrorCode::kOutcomeUnknown, "a later copy of token={:016x} was answered",
                        request.token);
    }
  } else if (request.min_result_index < table.expired_result_count) {
    return make_error(ErrorCode::kExpired,
                      "the log may have expired the request's result: min_result_index={} is below "
                      "expired_result_count={}",
                      request.min_result_index, table.expired_result_count);
  }
  return execute_and_record(request, client, execute);
}

Result<ResponseBody> RequestRecorder::execute_and_record(const Request& request, const ClientHello& client,
                                                         const RequestExecutor& execute) {
  const uint64_t previous_record_count = sequencer_.get_record_count();
  Result<ResponseBody> response = execute();
  if (sequencer_.get_record_count() != previous_record_count) {
    const std::string encoded_response = encode_response_body(response ? *response : response.error());
    sequencer_.attach_record(
        RequestRecord{{request.token, encoded_response}, create_change(request.body, client)});
  } else if (request.unanswered_count > 0) {
    // An earlier copy can still arrive, and must not be applied after this response.
    const RequestRecord record{{.token = request.token, .min_unanswered_count = request.unanswered_count}};
    if (const auto appended = sequencer_.append_record(record, SpaceClass::kResolution); !appended) {
      return make_error(ErrorCode::kOutcomeUnknown, "cannot exclude an earlier copy of the request: {}",
                        appended.error().message);
    }
  }
  return response;
}

std::optional<AdminChange> RequestRecorder::create_change(const RequestBody& body,
                                                          const ClientHello& client) const {
  if (!is_administrative(body, client, sequencer_.get_tail_state())) return std::nullopt;
  return AdminChange{.epoch = log_.get_end().epoch,
                     .previous_lsn = sequencer_.get_end_lsn(),
                     .certificate_name = client.sender.get_certificate_name(),
                     .address = client.sender.address,
                     .description = describe_change(body)};
}

}  // namespace rwal
