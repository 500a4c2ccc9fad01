#pragma once

#include <openssl/types.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "common/bytes.h"
#include "rpc/tls_context.h"

namespace trafmat {

// The TLS state of one connection. Performs no I/O: the caller moves ciphertext between it and the
// socket, many records per system call. Not thread-safe.
class TlsSession {
 public:
  enum class Progress : std::uint8_t { kDone, kNeedsInput, kClosed, kFailed };

  // AES-GCM allows 2^24.5 records per key (RFC 8446, section 5.5), which a busy connection sends
  // within an hour. OpenSSL does not count them.
  static constexpr std::size_t kMaxRecordsPerKey = std::size_t{1} << 16;

  // Verifies that the server's certificate names `host`.
  static std::unique_ptr<TlsSession> create_client(const TlsContext& context,
                                                   const std::string& host);
  static std::unique_ptr<TlsSession> create_server(const TlsContext& context,
                                                   bool request_certificate);

  explicit TlsSession(const TlsContext& context);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  [[nodiscard]] Progress advance_handshake();

  // Adds the number of bytes written to `byte_count`. Returns kDone if it filled `plaintext`.
  [[nodiscard]] Progress decrypt_bytes(std::span<std::uint8_t> plaintext, std::size_t& byte_count);

  // These append to the output. Small pieces share records.
  [[nodiscard]] Progress encrypt_pieces(std::span<const ByteSpan> pieces);
  [[nodiscard]] Progress encrypt_bytes(ByteSpan plaintext);
  void write_close_notify();

  // The ciphertext to send. Pass the size of the part that was sent to consume_output().
  [[nodiscard]] ByteSpan get_output() const { return as_byte_span(output_).subspan(sent_bytes_); }
  void consume_output(std::size_t byte_count);

  // After kNeedsInput, receive ciphertext into prepare_input() and pass its size to commit_input().
  [[nodiscard]] std::span<std::uint8_t> prepare_input();
  void commit_input(std::size_t byte_count);
  // That buffer is small. If it is full, receive what has already arrived into extend_input(),
  // without waiting, and call commit_input() again.
  [[nodiscard]] std::span<std::uint8_t> extend_input();

  [[nodiscard]] bool has_verified_peer_certificate() const;
  // Whether the peer's certificate was refused because it has expired or is not yet valid.
  [[nodiscard]] bool is_peer_certificate_outdated() const;
  [[nodiscard]] const X509* get_peer_certificate() const;

  // Empty unless an operation returned kFailed.
  [[nodiscard]] const std::string& get_failure_reason() const { return failure_reason_; }

 private:
  static BIO* create_bio(TlsSession* session);
  static int read_input(BIO* bio, char* data, std::size_t size, std::size_t* byte_count);
  static int write_output(BIO* bio, const char* data, std::size_t size, std::size_t* byte_count);

  Progress interpret_result(int result);

  SSL* ssl_;
  ByteBuffer extended_input_;  // Empty unless it holds unread_input_.
  ByteSpan unread_input_;
  std::string output_;
  std::size_t sent_bytes_ = 0;        // Of output_.
  std::size_t key_record_count_ = 0;  // Records encrypted with the current key.
  std::string failure_reason_;
  std::array<std::uint8_t, 2048> input_;
};

// Returns the oldest error in this thread's OpenSSL error queue, and clears the queue.
[[nodiscard]] std::string take_openssl_error();

}  // namespace trafmat
