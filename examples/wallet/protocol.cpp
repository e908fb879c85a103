#include "protocol.h"

#include <numeric>

namespace rwal::wallet {
namespace {

template <typename Header>
std::string encode_header(const Header& header) {
  static_assert(std::has_unique_object_representations_v<Header>);
  std::string message;
  message.reserve(sizeof(header) + header.get_body_bytes());
  message.append(reinterpret_cast<const char*>(&header), sizeof(header));
  return message;
}

/// Removes the first message from `bytes` if it is complete, fills `header` and returns the body.
template <typename Header>
std::optional<std::string_view> take_message(std::string_view& bytes, Header& header) {
  if (bytes.size() < sizeof(header)) return std::nullopt;
  bytes.copy(reinterpret_cast<char*>(&header), sizeof(header));
  const std::string_view body = bytes.substr(sizeof(header), header.get_body_bytes());
  if (body.size() < header.get_body_bytes()) return std::nullopt;
  bytes.remove_prefix(sizeof(header) + body.size());
  return body;
}

}  // namespace

size_t RequestHeader::get_body_bytes() const {
  return std::accumulate(document_bytes.begin(), document_bytes.end(), size_t{0});
}

Result<std::string> encode_request(RequestHeader header, std::span<const Record> documents) {
  if (documents.size() > kMaxDocumentCount) {
    return format_failure(ErrorCode::kTooLarge, "document_count={} exceeds {}", documents.size(),
                          kMaxDocumentCount);
  }
  header.document_bytes = {};
  for (size_t index = 0; index < documents.size(); ++index) {
    const size_t size = documents[index].size();
    if (size == 0 || size > UINT16_MAX) {
      return format_failure(size == 0 ? ErrorCode::kInvalidArgument : ErrorCode::kTooLarge,
                            "document {} has {} bytes, expected 1 to {}", index, size, UINT16_MAX);
    }
    header.document_bytes[index] = size;
  }
  std::string message = encode_header(header);
  for (const Record document : documents) message += document;
  return message;
}

std::string encode_response(uint64_t request_id, const Result<Receipt>& receipt) {
  if (receipt) return encode_header(ResponseHeader{request_id, *receipt});
  const auto& [code, message] = receipt.error();
  return encode_header(ResponseHeader{
             request_id, {}, static_cast<uint32_t>(code), static_cast<uint32_t>(message.size())}) +
         message;
}

std::optional<Request> take_request(std::string_view& bytes) {
  Request request;
  std::optional<std::string_view> body = take_message(bytes, request.header);
  if (!body) return std::nullopt;
  for (const size_t size : request.header.document_bytes) {
    if (size != 0) request.documents[request.document_count++] = body->substr(0, size);
    body->remove_prefix(size);
  }
  return request;
}

std::optional<Response> take_response(std::string_view& bytes) {
  ResponseHeader header;
  const std::optional<std::string_view> body = take_message(bytes, header);
  if (!body) return std::nullopt;
  if (header.error_code == 0) return Response{header.request_id, header.receipt};
  return Response{header.request_id,
                  make_error({static_cast<ErrorCode>(header.error_code), std::string(*body)})};
}

}  // namespace rwal::wallet
