#include "metadata/etcd_grpc_client.h"

#include <boost/endian/conversion.hpp>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "metadata/etcd_http_request.h"

namespace rwal {
namespace {

/// Outlasts an election. The gateway's requests are hedged, and so suit an etcd with failures better.
constexpr Duration kSilenceRetryDelay = std::chrono::seconds(10);
constexpr Duration kUnsupportedRetryDelay = std::chrono::hours(24);
/// A flag for compression, and the size of the message.
constexpr size_t kGrpcPrefixBytes = 5;

// The field numbers and values of rpc.proto.
constexpr protozero::pbf_tag_type kTxnCompareField = 1;
constexpr protozero::pbf_tag_type kTxnSuccessField = 2;
constexpr protozero::pbf_tag_type kCompareTargetField = 2;
constexpr protozero::pbf_tag_type kCompareKeyField = 3;
constexpr protozero::pbf_tag_type kCompareModRevisionField = 6;
constexpr protozero::pbf_tag_type kCompareValueField = 7;
constexpr int32_t kModRevisionTarget = 2;
constexpr int32_t kValueTarget = 3;
constexpr protozero::pbf_tag_type kRequestPutField = 2;
constexpr protozero::pbf_tag_type kPutKeyField = 1;
constexpr protozero::pbf_tag_type kPutValueField = 2;
constexpr protozero::pbf_tag_type kResponseHeaderField = 1;
constexpr protozero::pbf_tag_type kResponseSucceededField = 2;
constexpr protozero::pbf_tag_type kHeaderClusterIdField = 1;
constexpr protozero::pbf_tag_type kHeaderRevisionField = 3;
constexpr protozero::pbf_tag_type kHeaderRaftTermField = 4;

std::string add_grpc_prefix(const std::string& message) {
  std::array<unsigned char, kGrpcPrefixBytes> prefix{};
  boost::endian::store_big_u32(&prefix[1], static_cast<uint32_t>(message.size()));
  return std::string(prefix.begin(), prefix.end()) + message;
}

uint64_t find_varint(protozero::pbf_reader message, protozero::pbf_tag_type field) {
  return message.next(field, protozero::pbf_wire_type::varint) ? message.get_uint64() : 0;
}

/// The body of an error is empty, and its status is not needed: the gateway's response has the same error.
GrpcTransactionResponse decode_grpc_response(std::string_view body) {
  if (body.size() < kGrpcPrefixBytes || body[0] != 0) return {};
  try {
    const protozero::pbf_reader message(body.data() + kGrpcPrefixBytes, body.size() - kGrpcPrefixBytes);
    protozero::pbf_reader fields = message;
    if (!fields.next(kResponseHeaderField, protozero::pbf_wire_type::length_delimited)) return {};
    const protozero::pbf_reader header = fields.get_message();
    return {.cluster_id = find_varint(header, kHeaderClusterIdField),
            .raft_term = find_varint(header, kHeaderRaftTermField),
            .revision = static_cast<int64_t>(find_varint(header, kHeaderRevisionField)),
            .has_succeeded = find_varint(message, kResponseSucceededField) != 0};
  } catch (const protozero::exception&) {
    return {};
  }
}

/// Runs the only request of `multi_handle`.
CURLcode wait_for_completion(CURLM* multi_handle, TimePoint deadline) {
  for (;;) {
    int count = 0;
    curl_multi_perform(multi_handle, &count);
    if (const CURLMsg* message = curl_multi_info_read(multi_handle, &count)) return message->data.result;
    const auto wait_time = std::chrono::ceil<std::chrono::milliseconds>(deadline - TimePoint::clock::now());
    if (wait_time.count() <= 0) return CURLE_OPERATION_TIMEDOUT;
    curl_multi_poll(multi_handle, nullptr, 0, static_cast<int>(wait_time.count()), nullptr);
  }
}

Result<GrpcTransactionResponse> execute_grpc_request(CURLM* multi_handle, EtcdHttpRequest& request,
                                                     Duration timeout) {
  curl_easy_setopt(request.get_handle(), CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_2TLS});
  request.add_header("content-type: application/grpc");
  request.add_header("te: trailers");
  if (const CURLcode code = wait_for_completion(multi_handle, TimePoint::clock::now() + timeout);
      code != CURLE_OK)
    return make_error(ErrorCode::kUnavailable, "{}", request.describe_error(code));
  if (request.get_status() != 200)
    return make_error(ErrorCode::kProtocolViolation, "http_status={}, expected 200", request.get_status());
  GrpcTransactionResponse response = decode_grpc_response(request.get_response());
  response.has_new_connection = request.has_new_connection();
  return response;
}

}  // namespace

void GrpcTransactionBuilder::add_value_comparison(std::string_view key, std::string_view value) {
  protozero::pbf_writer request(message_);
  protozero::pbf_writer comparison(request, kTxnCompareField);
  comparison.add_enum(kCompareTargetField, kValueTarget);
  comparison.add_bytes(kCompareKeyField, key.data(), key.size());
  comparison.add_bytes(kCompareValueField, value.data(), value.size());
}

void GrpcTransactionBuilder::add_revision_comparison(std::string_view key, int64_t mod_revision) {
  protozero::pbf_writer request(message_);
  protozero::pbf_writer comparison(request, kTxnCompareField);
  comparison.add_enum(kCompareTargetField, kModRevisionTarget);
  comparison.add_bytes(kCompareKeyField, key.data(), key.size());
  comparison.add_int64(kCompareModRevisionField, mod_revision);
}

void GrpcTransactionBuilder::add_put(std::string_view key, std::string_view value) {
  protozero::pbf_writer request(message_);
  protozero::pbf_writer operation(request, kTxnSuccessField);
  protozero::pbf_writer put(operation, kRequestPutField);
  put.add_bytes(kPutKeyField, key.data(), key.size());
  put.add_bytes(kPutValueField, value.data(), value.size());
}

Result<GrpcTransactionResponse> EtcdGrpcClient::execute_transaction(
    const EtcdConfig& config, const PemFiles& certificates, size_t endpoint_index, const std::string& message,
    const std::string& token, Duration timeout) {
  const std::shared_ptr<void> multi_handle = multi_handle_ ? std::move(multi_handle_) : create_multi_handle();
  const std::string body = add_grpc_prefix(message);
  EtcdHttpRequest request(multi_handle.get(), config, &certificates, endpoint_index, "/etcdserverpb.KV/Txn",
                          body, token);
  Result<GrpcTransactionResponse> response = execute_grpc_request(multi_handle.get(), request, timeout);
  if (response) {
    multi_handle_ = multi_handle;
  } else {
    const bool is_silent = response.error().code == ErrorCode::kUnavailable;
    retry_time_ = TimePoint::clock::now() + (is_silent ? kSilenceRetryDelay : kUnsupportedRetryDelay);
  }
  return response;
}

}  // namespace rwal
