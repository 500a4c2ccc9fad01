#include "rpc/tls_session.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "server/deployment/certificate_authority.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using Progress = TlsSession::Progress;

// Passes all output of `sender` to `receiver`. Returns the plaintext.
std::string deliver_output(TlsSession& sender, TlsSession& receiver) {
  const std::string ciphertext(as_string_view(sender.get_output()));
  sender.consume_output(ciphertext.size());
  std::vector<std::uint8_t> plaintext(ciphertext.size());
  std::size_t plaintext_size = 0;
  for (std::size_t offset = 0;
       offset < ciphertext.size() && receiver.get_failure_reason().empty();) {
    const std::span<std::uint8_t> input = receiver.prepare_input();
    const std::size_t size = std::min(input.size(), ciphertext.size() - offset);
    std::copy_n(&ciphertext[offset], size, input.begin());
    offset += size;
    receiver.commit_input(size);
    std::ignore =
        receiver.decrypt_bytes(std::span(plaintext).subspan(plaintext_size), plaintext_size);
  }
  return std::string(as_string_view(std::span(plaintext).first(plaintext_size)));
}

class TlsSessionTest : public testing::Test {
 protected:
  [[nodiscard]] TlsContext create_context(const std::string& name) const {
    const std::filesystem::path& path = directory_.get_path();
    EXPECT_OK(issue_certificate(path / "authority", {"127.0.0.1", "a.example"}, path / name));
    return create_tls_context(get_tls_files(path / name)).value();
  }

  void run_handshake(const std::string& host = "127.0.0.1") {
    client_ = TlsSession::create_client(client_context_, host);
    server_ = TlsSession::create_server(server_context_, /*request_certificate=*/true);
    EXPECT_EQ(client_->advance_handshake(), Progress::kNeedsInput);
    deliver_output(*client_, *server_);
    deliver_output(*server_, *client_);
    deliver_output(*client_, *server_);
  }

  TemporaryDirectory directory_;
  TlsContext client_context_ = create_context("client");
  TlsContext server_context_ = create_context("server");
  std::unique_ptr<TlsSession> client_;
  std::unique_ptr<TlsSession> server_;
};

TEST_F(TlsSessionTest, PiecesOfAnySizeFillWholeRecords) {
  constexpr std::size_t kRecordBytes = 16384;
  constexpr std::size_t kRecordOverheadBytes = 22;
  run_handshake();
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    std::vector<std::string> texts(1 + random() % 6);
    std::vector<ByteSpan> pieces;
    std::string expected;
    for (std::string& text : texts) {
      text.resize(random() % 4 == 0 ? kRecordBytes * (random() % 3)
                                    : random() % (2 << random() % 16));
      std::ranges::generate(text, std::ref(random));
      pieces.push_back(as_byte_span(text));
      expected += text;
    }
    ASSERT_EQ(client_->encrypt_pieces(pieces), Progress::kDone);
    EXPECT_EQ(client_->get_output().size() - expected.size(),
              round_up(expected.size(), kRecordBytes) / kRecordBytes * kRecordOverheadBytes);
    ASSERT_EQ(deliver_output(*client_, *server_), expected);
  }
}

// Receives all output of `sender`, which must exceed the small input buffer, without decrypting it.
void receive_into_extension(TlsSession& sender, TlsSession& receiver) {
  const std::span<std::uint8_t> input = receiver.prepare_input();
  const ByteSpan rest = sender.get_output().subspan(input.size());
  std::ranges::copy(sender.get_output().first(input.size()), input.begin());
  receiver.commit_input(input.size());
  const std::span<std::uint8_t> extension = receiver.extend_input();
  ASSERT_LE(rest.size(), extension.size());
  std::ranges::copy(rest, extension.begin());
  receiver.commit_input(rest.size());
  sender.consume_output(sender.get_output().size());
}

TEST_F(TlsSessionTest, SessionKeepsItsUnreadInputWhileAnotherOfTheThreadReceives) {
  run_handshake();
  const auto decrypt_text = [](TlsSession& session, std::size_t size) {
    std::vector<std::uint8_t> plaintext(size);
    std::size_t byte_count = 0;
    EXPECT_EQ(session.decrypt_bytes(plaintext, byte_count), Progress::kDone);
    return std::string(as_string_view(plaintext));
  };
  for (const char letter : {'a', 'c', 'e'}) {
    const std::string request(100'000, letter);
    const std::string response(70'000, letter + 1);
    ASSERT_EQ(client_->encrypt_bytes(as_byte_span(request)), Progress::kDone);
    ASSERT_EQ(server_->encrypt_bytes(as_byte_span(response)), Progress::kDone);
    receive_into_extension(*client_, *server_);
    EXPECT_EQ(decrypt_text(*server_, 30'000), request.substr(0, 30'000));
    receive_into_extension(*server_, *client_);
    EXPECT_EQ(decrypt_text(*client_, response.size()), response);
    EXPECT_EQ(decrypt_text(*server_, 70'000), request.substr(30'000));
  }
}

TEST_F(TlsSessionTest, HostMustEqualANameOrAddressOfTheCertificate) {
  for (const char* host : {"127.0.0.1", "a.example"}) {
    run_handshake(host);
    EXPECT_TRUE(client_->has_verified_peer_certificate()) << host;
    EXPECT_TRUE(server_->has_verified_peer_certificate()) << host;
  }
  for (const char* host : {"127.0.0.2", "::1", "b.example", "b.a.example"}) {
    run_handshake(host);
    EXPECT_THAT(client_->get_failure_reason(), testing::HasSubstr("mismatch")) << host;
  }
}

TEST_F(TlsSessionTest, ClientSendsAHostNameButNoAddressAsTheServerName) {
  for (const auto& [host, is_sent] :
       {std::pair("a.example", true), {"127.0.0.1", false}, {"2001:db8::1", false}}) {
    const auto client = TlsSession::create_client(client_context_, host);
    EXPECT_EQ(client->advance_handshake(), Progress::kNeedsInput);
    EXPECT_EQ(as_string_view(client->get_output()).find(host) != std::string_view::npos, is_sent)
        << host;
  }
}

TEST_F(TlsSessionTest, EachSideRefusesAnExpiredCertificate) {
  const std::time_t expired_time =
      std::time(nullptr) + std::chrono::seconds(std::chrono::years(11)).count();
  X509_VERIFY_PARAM_set_time(SSL_CTX_get0_param(server_context_.get()), expired_time);
  run_handshake();
  EXPECT_EQ(server_->get_failure_reason(), "invalid certificate: certificate has expired");
  EXPECT_FALSE(server_->has_verified_peer_certificate());

  X509_VERIFY_PARAM_set_time(SSL_CTX_get0_param(client_context_.get()), expired_time);
  run_handshake();
  EXPECT_EQ(client_->get_failure_reason(), "invalid certificate: certificate has expired");
}

TEST_F(TlsSessionTest, ErrorOfAnotherSessionOnTheThreadIsIgnored) {
  run_handshake();
  TlsSession::create_client(client_context_, "a.example")->write_close_notify();
  ASSERT_NE(ERR_peek_error(), 0U);

  std::array<std::uint8_t, 1> plaintext{};
  std::size_t byte_count = 0;
  EXPECT_EQ(server_->decrypt_bytes(plaintext, byte_count), Progress::kNeedsInput);
}

TEST_F(TlsSessionTest, KeyIsReplacedBeforeItsRecordLimit) {
  int update_count = 0;
  SSL_CTX_set_msg_callback_arg(server_context_.get(), &update_count);
  SSL_CTX_set_msg_callback(server_context_.get(), [](int, int, int type, const void* message,
                                                     std::size_t, SSL*, void* count) {
    if (type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE) {
      ++*static_cast<int*>(count);
    }
  });
  run_handshake();
  const auto send_messages = [&](const std::string& message, std::size_t message_count) {
    for (std::size_t index = 0; index < message_count; ++index) {
      ASSERT_EQ(client_->encrypt_bytes(as_byte_span(message)), Progress::kDone);
      ASSERT_EQ(deliver_output(*client_, *server_), message);
    }
  };

  send_messages("a", TlsSession::kMaxRecordsPerKey - 1);
  EXPECT_EQ(update_count, 0);
  send_messages(std::string(SSL3_RT_MAX_PLAIN_LENGTH + 1, 'b'), 1);
  EXPECT_EQ(update_count, 1);
  send_messages("c", TlsSession::kMaxRecordsPerKey - 1);
  EXPECT_EQ(update_count, 2);
}

}  // namespace
}  // namespace trafmat
