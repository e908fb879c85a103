#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "net/tls.h"
#include "pki/certificates.h"
#include "support/temporary_directory.h"

namespace rwal {
namespace {

std::string generate_bytes(std::mt19937& random, size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::ref(random));
  return bytes;
}

std::vector<std::string_view> split_randomly(std::mt19937& random, std::string_view bytes) {
  std::vector<std::string_view> parts;
  while (!bytes.empty())
    bytes.remove_prefix(parts.emplace_back(bytes.substr(0, 1 + random() % (2U << random() % 15))).size());
  return parts;
}

/// The header, the content type and the authentication tag.
constexpr size_t kRecordOverheadBytes = 22;

/// A server `TlsSession` whose client calls libssl directly.
class TlsRecordTest : public testing::Test {
 protected:
  void SetUp() override {
    SSL_set_bio(client_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_connect(client_.get());
    ASSERT_TRUE(decrypt_at_server(take_client_output()));
    send_to_client({});
    ASSERT_EQ(SSL_connect(client_.get()), 1);
  }

  TlsContext create_context() {
    EXPECT_TRUE(create_authority(directory_.get_path()));
    return load_tls_context(issue_certificate(directory_.get_path(), {"wallet", "node", "n1"}).value(),
                            std::nullopt)
        .value();
  }

  std::string take_client_output(std::string_view text = {}) {
    if (!text.empty()) SSL_write(client_.get(), text.data(), static_cast<int>(text.size()));
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(client_.get())), '\0');
    BIO_read(SSL_get_wbio(client_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  void send_to_client(std::string_view text) {
    std::string buffer;
    const std::string_view bytes = server_.encrypt(split_randomly(random_, text), buffer);
    BIO_write(SSL_get_rbio(client_.get()), bytes.data(), static_cast<int>(bytes.size()));
  }

  Result<std::string> decrypt_at_server(std::string_view ciphertext) {
    std::string text;
    for (std::string_view part : split_randomly(random_, ciphertext)) {
      for (size_t size = 1; size > 0;) {
        std::vector<char> buffer(1 + random_() % 30'000);
        RWAL_ASSIGN_OR_RETURN(size, server_.decrypt(part, buffer));
        text.append(buffer.data(), size);
      }
    }
    return text;
  }

  std::mt19937 random_{1};
  TemporaryDirectory directory_;
  TlsContext context_ = create_context();
  TlsSession server_{context_, TlsSession::Side::kServer, /*records_per_key=*/300};
  OpenSslPointer<SSL, SSL_free> client_{SSL_new(context_.handle.get())};
};

TEST_F(TlsRecordTest, InteroperatesWithOpenSslAcrossPaddingAndKeyUpdates) {
  for (int index = 1; index <= 800; ++index) {
    const std::string text = generate_bytes(random_, 1 + random_() % (2U << index % 16));
    SSL_set_block_padding(client_.get(), index % 64);
    if (index % 350 == 0) SSL_key_update(client_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    ASSERT_EQ(decrypt_at_server(take_client_output(text)).value(), text);
    send_to_client(text);
    std::string received(text.size(), '\0');
    for (size_t offset = 0, size = 0; offset < text.size(); offset += size)
      ASSERT_EQ(SSL_read_ex(client_.get(), &received[offset], text.size() - offset, &size), 1);
    ASSERT_EQ(received, text);
  }
}

TEST_F(TlsRecordTest, AnswersARequestedKeyUpdateOnceBeforeItsNextData) {
  ASSERT_EQ(SSL_key_update(client_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  ASSERT_EQ(decrypt_at_server(take_client_output("bet")).value(), "bet");
  const std::string text = "payout";
  for (const size_t key_update_bytes : {5 + kRecordOverheadBytes, size_t{0}}) {
    send_to_client(text);
    EXPECT_EQ(BIO_ctrl_pending(SSL_get_rbio(client_.get())),
              key_update_bytes + text.size() + kRecordOverheadBytes);
    std::string received(text.size(), '\0');
    SSL_read(client_.get(), received.data(), static_cast<int>(received.size()));
    EXPECT_EQ(received, text);
  }
}

TEST_F(TlsRecordTest, RejectsAReplayedRecord) {
  ASSERT_TRUE(decrypt_at_server(take_client_output()));
  const std::string record = take_client_output("payout");
  ASSERT_TRUE(decrypt_at_server(record));
  EXPECT_FALSE(decrypt_at_server(record));
}

TEST_F(TlsRecordTest, SendsFullRecordsAndNoSessionTicket) {
  ASSERT_TRUE(decrypt_at_server(take_client_output()));
  EXPECT_FALSE(server_.has_output());
  const std::string text = generate_bytes(random_, 10 * SSL3_RT_MAX_PLAIN_LENGTH + 1);
  send_to_client(text);
  EXPECT_EQ(BIO_ctrl_pending(SSL_get_rbio(client_.get())), text.size() + 11 * kRecordOverheadBytes);
}

TEST_F(TlsRecordTest, ClientAcceptsFragmentedSessionTickets) {
  TlsSession client(context_, TlsSession::Side::kClient);
  const OpenSslPointer<SSL, SSL_free> server(SSL_new(context_.handle.get()));
  SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_num_tickets(server.get(), 2);
  const uint8_t session_context = 1;
  SSL_set_session_id_context(server.get(), &session_context, 1);
  SSL_set_max_send_fragment(server.get(), 512);
  SSL_set_accept_state(server.get());
  std::array<char, 8> buffer{};
  const auto send_to_server = [&](std::string_view text) {
    std::string ciphertext;
    client.encrypt({&text, 1}, ciphertext);
    BIO_write(SSL_get_rbio(server.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
    return SSL_read(server.get(), buffer.data(), buffer.size());
  };
  send_to_server({});
  size_t deferred_count = 0;
  for (char byte = 0; BIO_read(SSL_get_wbio(server.get()), &byte, 1) == 1;) {
    std::string_view ciphertext(&byte, 1);
    ASSERT_EQ(client.decrypt(ciphertext, buffer).value(), 0);
    if (client.can_encrypt()) {
      ASSERT_EQ(send_to_server("bet"), 3);
    } else if (client.get_remote_identity()) {
      ++deferred_count;
    }
  }
  EXPECT_GT(deferred_count, 0);
  EXPECT_TRUE(client.can_encrypt());
}

class TlsRecordLimitTest : public TlsRecordTest {
 protected:
  TlsRecordLimitTest() { SSL_set_tlsext_max_fragment_length(client_.get(), TLSEXT_max_fragment_length_512); }
};

TEST_F(TlsRecordLimitTest, RespectsTheNegotiatedRecordSize) {
  ASSERT_TRUE(decrypt_at_server(take_client_output()));
  const std::string text = generate_bytes(random_, size_t{100} * 512);
  send_to_client(text);
  std::array<char, 1024> buffer{};
  for (size_t offset = 0; offset < text.size(); offset += 512) {
    ASSERT_EQ(SSL_read(client_.get(), buffer.data(), buffer.size()), 512);
    ASSERT_EQ(std::string_view(buffer.data(), 512), text.substr(offset, 512));
  }
}

class InvalidTlsRecordTest : public TlsRecordTest, public testing::WithParamInterface<std::string_view> {};

TEST_P(InvalidTlsRecordTest, FailsWithARetryableError) {
  ASSERT_TRUE(decrypt_at_server(take_client_output("bet")));
  const auto result = decrypt_at_server(std::string(GetParam()) + take_client_output("payout"));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
}

INSTANTIATE_TEST_SUITE_P(ShortUnencryptedAndOversized, InvalidTlsRecordTest,
                         testing::Values(std::string_view("\x17\3\3\0\0", 5),
                                         std::string_view("\x15\3\3\0\2\1\0", 7),
                                         std::string_view("\x17\3\3\xFF\xFF")));

}  // namespace
}  // namespace rwal
