#include "wallet/protocol.h"

#include <gtest/gtest.h>

#include "support/error_code.h"

namespace rwal::wallet {
namespace {

TEST(WalletProtocolTest, TakesRequestOnlyWhenComplete) {
  const std::array<Record, 2> documents = {"round", "evidence"};
  const std::string message = *encode_request({.request_id = 9, .transaction = {.id = 4}}, documents);
  for (size_t size = 0; size < message.size(); ++size) {
    std::string_view prefix(message.data(), size);
    EXPECT_FALSE(take_request(prefix));
    EXPECT_EQ(prefix.size(), size);
  }
  const std::string stream = message + "next";
  std::string_view bytes = stream;
  const std::optional<Request> request = take_request(bytes);
  ASSERT_TRUE(request);
  EXPECT_EQ(bytes, "next");
  EXPECT_EQ(request->header.request_id, 9);
  EXPECT_EQ(request->header.transaction.id, 4);
  EXPECT_TRUE(std::ranges::equal(std::span(request->documents).first(request->document_count), documents));
}

TEST(WalletProtocolTest, RefusesDocumentsThatHeaderCannotDescribe) {
  const std::string large_document(UINT16_MAX + 1, 'x');
  EXPECT_EQ(get_error_code(encode_request({}, std::vector<Record>{large_document})), ErrorCode::kTooLarge);
  EXPECT_EQ(get_error_code(encode_request({}, std::vector<Record>(kMaxDocumentCount + 1, "x"))),
            ErrorCode::kTooLarge);
  EXPECT_EQ(get_error_code(encode_request({}, std::vector<Record>{""})), ErrorCode::kInvalidArgument);
}

TEST(WalletProtocolTest, ReplacesDocumentSizesOfReusedHeader) {
  const std::vector<Record> documents{"round"};
  EXPECT_EQ(*encode_request({.document_bytes = {1, 2}}, documents), *encode_request({}, documents));
}

TEST(WalletProtocolTest, ResponseHasReceiptOrError) {
  const std::string stream = encode_response(1, make_error({ErrorCode::kExpired, "id=3"})) +
                             encode_response(2, Receipt{4, Receipt::kDeclined});
  std::string_view bytes = stream;
  const Error error = take_response(bytes)->receipt.error();
  EXPECT_EQ(error.code, ErrorCode::kExpired);
  EXPECT_EQ(error.message, "id=3");
  const Response response = *take_response(bytes);
  EXPECT_EQ(response.request_id, 2);
  EXPECT_EQ(*response.receipt, (Receipt{4, Receipt::kDeclined}));
  EXPECT_TRUE(bytes.empty());
}

}  // namespace
}  // namespace rwal::wallet
