#include "rpc/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>
#include <cstring>
#include <utility>

#include "common/check.h"

namespace trafmat {
namespace {

constexpr std::size_t kExtendedInputBytes = std::size_t{256} << 10;

// Lent to the session that is decrypting or encrypting. They stay in the cache, and an idle session
// holds no large buffer.
thread_local ByteBuffer spare_input;
thread_local std::string spare_output;

// SSL_get_error() needs an empty queue. Testing it costs much less than clearing it.
void clear_openssl_errors() {
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
}

// NOLINTNEXTLINE(google-runtime-int): the signature is OpenSSL's.
long control_bio(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

}  // namespace

std::string take_openssl_error() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return text.data();
}

TlsSession::TlsSession(const TlsContext& context) : ssl_(SSL_new(context.get())) {
  TRAFMAT_CHECK(ssl_ != nullptr, "{}", take_openssl_error());
  BIO* bio = create_bio(this);
  SSL_set_bio(ssl_, bio, bio);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

std::unique_ptr<TlsSession> TlsSession::create_client(const TlsContext& context,
                                                      const std::string& host) {
  auto session = std::make_unique<TlsSession>(context);
  SSL_set_connect_state(session->ssl_);
  SSL_set_verify(session->ssl_, SSL_VERIFY_PEER, nullptr);
  // OpenSSL 3 matches an IP address literal against the certificate's IP addresses.
  TRAFMAT_CHECK(SSL_set1_host(session->ssl_, host.c_str()) == 1, "{}", take_openssl_error());
  // Proxies route by the server name, which must not be an address (RFC 6066, section 3).
  boost::system::error_code address_error;
  boost::asio::ip::make_address(host, address_error);
  if (address_error) {
    SSL_set_tlsext_host_name(session->ssl_, host.c_str());
  }
  return session;
}

std::unique_ptr<TlsSession> TlsSession::create_server(const TlsContext& context,
                                                      bool request_certificate) {
  auto session = std::make_unique<TlsSession>(context);
  SSL_set_accept_state(session->ssl_);
  SSL_set_verify(session->ssl_, request_certificate ? SSL_VERIFY_PEER : SSL_VERIFY_NONE, nullptr);
  return session;
}

BIO* TlsSession::create_bio(TlsSession* session) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "trafmat");
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method, control_bio);
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  TRAFMAT_CHECK(bio != nullptr, "{}", take_openssl_error());
  BIO_set_data(bio, session);
  return bio;
}

int TlsSession::read_input(BIO* bio, char* data, std::size_t size, std::size_t* byte_count) {
  TlsSession& session = *static_cast<TlsSession*>(BIO_get_data(bio));
  ByteSpan& unread = session.unread_input_;
  BIO_clear_retry_flags(bio);
  *byte_count = std::min(size, unread.size());
  if (*byte_count == 0) {
    BIO_set_retry_read(bio);
    return 0;
  }
  std::memcpy(data, unread.data(), *byte_count);
  unread = unread.subspan(*byte_count);
  if (unread.empty() && session.extended_input_.size() != 0) {
    spare_input = std::exchange(session.extended_input_, {});
  }
  return 1;
}

int TlsSession::write_output(BIO* bio, const char* data, std::size_t size,
                             std::size_t* byte_count) {
  static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(data, size);
  *byte_count = size;
  return 1;
}

TlsSession::Progress TlsSession::interpret_result(int result) {
  if (result > 0) {
    return Progress::kDone;
  }
  switch (SSL_get_error(ssl_, result)) {
    case SSL_ERROR_WANT_READ:
      return Progress::kNeedsInput;
    case SSL_ERROR_ZERO_RETURN:
      return Progress::kClosed;
    default:
      failure_reason_ = take_openssl_error();
      if (const auto verdict = SSL_get_verify_result(ssl_); verdict != X509_V_OK) {
        failure_reason_ =
            fmt::format("invalid certificate: {}", X509_verify_cert_error_string(verdict));
      }
      return Progress::kFailed;
  }
}

bool TlsSession::is_peer_certificate_outdated() const {
  const auto verdict = SSL_get_verify_result(ssl_);
  return verdict == X509_V_ERR_CERT_HAS_EXPIRED || verdict == X509_V_ERR_CERT_NOT_YET_VALID;
}

TlsSession::Progress TlsSession::advance_handshake() {
  ERR_clear_error();
  return interpret_result(SSL_do_handshake(ssl_));
}

TlsSession::Progress TlsSession::decrypt_bytes(std::span<std::uint8_t> plaintext,
                                               std::size_t& byte_count) {
  clear_openssl_errors();
  Progress progress = failure_reason_.empty() ? Progress::kDone : Progress::kFailed;
  while (progress == Progress::kDone && !plaintext.empty()) {
    if (unread_input_.empty() && SSL_pending(ssl_) == 0 &&
        (SSL_get_shutdown(ssl_) & SSL_RECEIVED_SHUTDOWN) == 0) {
      return Progress::kNeedsInput;
    }
    std::size_t read_count = 0;
    progress = interpret_result(SSL_read_ex(ssl_, plaintext.data(), plaintext.size(), &read_count));
    plaintext = plaintext.subspan(read_count);
    byte_count += read_count;
  }
  return progress;
}

TlsSession::Progress TlsSession::encrypt_pieces(std::span<const ByteSpan> pieces) {
  std::size_t remaining = 0;
  for (const ByteSpan piece : pieces) {
    remaining += piece.size();
  }
  if (output_.empty()) {
    output_.swap(spare_output);
  }
  // A record adds 22 bytes to at most 16 KiB.
  output_.reserve(output_.size() + remaining + (remaining / 256) + 128);
  std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
  std::size_t record_bytes = 0;
  for (ByteSpan piece : pieces) {
    while (!piece.empty()) {
      // Whole records, and a last one, need no copy.
      ByteSpan plaintext = piece.first(
          piece.size() == remaining ? piece.size() : piece.size() / record.size() * record.size());
      std::size_t byte_count = plaintext.size();
      if (record_bytes > 0 || plaintext.empty()) {
        byte_count = std::min(piece.size(), record.size() - record_bytes);
        std::memcpy(record.data() + record_bytes, piece.data(), byte_count);
        record_bytes += byte_count;
        const bool is_complete = record_bytes == record.size() || byte_count == remaining;
        plaintext = std::span(record).first(is_complete ? std::exchange(record_bytes, 0) : 0);
      }
      piece = piece.subspan(byte_count);
      remaining -= byte_count;
      if (!plaintext.empty() && encrypt_bytes(plaintext) != Progress::kDone) {
        return Progress::kFailed;
      }
    }
  }
  return Progress::kDone;
}

TlsSession::Progress TlsSession::encrypt_bytes(ByteSpan plaintext) {
  const std::size_t record_count =
      round_up(plaintext.size(), SSL3_RT_MAX_PLAIN_LENGTH) / SSL3_RT_MAX_PLAIN_LENGTH;
  // This fails only in the middle of a handshake message, and the next call repeats it.
  if (key_record_count_ + record_count > kMaxRecordsPerKey &&
      SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    key_record_count_ = 0;
  }
  key_record_count_ += record_count;
  clear_openssl_errors();
  std::size_t written_count = 0;
  return interpret_result(SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &written_count));
}

void TlsSession::write_close_notify() {
  if (failure_reason_.empty()) {
    SSL_shutdown(ssl_);
  }
}

void TlsSession::consume_output(std::size_t byte_count) {
  sent_bytes_ += byte_count;
  if (sent_bytes_ == output_.size()) {
    sent_bytes_ = 0;
    output_.clear();
    if (output_.capacity() > spare_output.capacity()) {
      output_.swap(spare_output);
    }
    output_.shrink_to_fit();
  }
}

std::span<std::uint8_t> TlsSession::prepare_input() {
  TRAFMAT_CHECK(unread_input_.empty());
  return input_;
}

void TlsSession::commit_input(std::size_t byte_count) {
  const ByteSpan buffer = extended_input_.size() != 0 ? extended_input_.span() : ByteSpan(input_);
  unread_input_ = buffer.first(unread_input_.size() + byte_count);
}

std::span<std::uint8_t> TlsSession::extend_input() {
  TRAFMAT_CHECK(!unread_input_.empty() && extended_input_.size() == 0);
  extended_input_ =
      spare_input.size() != 0 ? std::exchange(spare_input, {}) : ByteBuffer(kExtendedInputBytes);
  std::ranges::copy(unread_input_, extended_input_.data());
  unread_input_ = extended_input_.span().first(unread_input_.size());
  return extended_input_.span().subspan(unread_input_.size());
}

const X509* TlsSession::get_peer_certificate() const { return SSL_get0_peer_certificate(ssl_); }

bool TlsSession::has_verified_peer_certificate() const {
  return SSL_get0_peer_certificate(ssl_) != nullptr && SSL_get_verify_result(ssl_) == X509_V_OK;
}

}  // namespace trafmat
