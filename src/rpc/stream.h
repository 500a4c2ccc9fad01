#pragma once

#include <openssl/types.h>

#include <boost/asio/ip/tcp.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "rpc/tls_context.h"

namespace trafmat {

class TlsSession;
class WorkerPool;

// A TCP connection, with or without TLS. It is an Asio AsyncReadStream and AsyncWriteStream, so
// Beast and asio::async_write accept it. Use it on its executor, with at most one read and one
// write in progress, and do not move it meanwhile.
class Stream {
 public:
  using executor_type = Executor;  // NOLINT(readability-identifier-naming): required by Asio.

  struct Transfer {
    boost::system::error_code error;
    std::size_t byte_count = 0;
  };

  // Sets TCP_NODELAY, the congestion control, and keepalive options that detect an unreachable
  // peer.
  explicit Stream(asio::ip::tcp::socket socket);
  Stream(Stream&& other) noexcept;
  Stream& operator=(Stream&& other) noexcept;
  ~Stream();

  // Connects to `address` (host:port) on the caller's executor, with TLS unless `tls` is null.
  // Returns kUnavailable, kTimeout, or kUnauthenticated if the TLS handshake is rejected for
  // another reason than the validity period of the server's certificate.
  static Task<Result<Stream>> connect(std::string address, TlsContext tls, Duration timeout);

  // Runs the server side of the TLS handshake; does nothing if `tls` is null. A requested client
  // certificate is optional, but an invalid one fails the handshake. The public-key operations run
  // on `workers` unless it is null.
  Task<Status> accept_tls(TlsContext tls, Duration timeout, bool request_certificate = false,
                          WorkerPool* workers = nullptr);

  [[nodiscard]] bool has_verified_peer_certificate() const;
  // Null without TLS. Valid as long as the stream.
  [[nodiscard]] const X509* get_peer_certificate() const;

  [[nodiscard]] Executor get_executor() { return socket_.get_executor(); }
  [[nodiscard]] asio::ip::tcp::socket& get_socket() { return socket_; }

  // Moves the stream to another event loop. No operation may be in progress.
  void set_executor(const Executor& executor);

  // Fails the connection when the peer accepts no data for `timeout` (TCP_USER_TIMEOUT).
  void set_send_timeout(std::chrono::milliseconds timeout);

  // Makes writes wait while the kernel holds `byte_count` bytes that it has not begun to send.
  void set_max_unsent_bytes(std::size_t byte_count);

  // Makes writes wait while about `byte_count` bytes are unacknowledged. With nullopt, the kernel
  // chooses the limit again.
  void set_max_in_flight_bytes(std::optional<std::size_t> byte_count);

  // Sends the end of the stream (TLS close_notify, then FIN). Reading remains possible.
  Task<> shut_down_sending();

  // Fails the operations in progress. Idempotent.
  void close();

  // Returns "`operation`: reason" as kTimeout if a StreamTimeout expired, else as kUnavailable.
  [[nodiscard]] Error describe_failure(std::string_view operation,
                                       const boost::system::error_code& error) const;

  // As async_read_some, at a lower cost.
  Task<Transfer> read_some(std::span<const asio::mutable_buffer> buffers);

  // Writes a prefix of at most 64 `buffers` without waiting. After would_block, which can come with
  // a byte_count, call it again once the socket is writable, even with no buffers.
  Transfer try_write(std::span<const asio::const_buffer> buffers);
  [[nodiscard]] bool has_unsent_ciphertext() const;

  template <typename Buffers, typename Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    return asio::async_initiate<Token, void(boost::system::error_code, std::size_t)>(
        [this](auto handler, const Buffers& target) {
          if (tls_) {
            start_transfer(
                read_tls({asio::buffer_sequence_begin(target), asio::buffer_sequence_end(target)}),
                std::move(handler));
          } else {
            socket_.async_read_some(target, std::move(handler));
          }
        },
        token, buffers);
  }

  template <typename Buffers, typename Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    return asio::async_initiate<Token, void(boost::system::error_code, std::size_t)>(
        [this](auto handler, const Buffers& source) {
          if (tls_) {
            start_transfer(
                write_tls({asio::buffer_sequence_begin(source), asio::buffer_sequence_end(source)}),
                std::move(handler));
          } else {
            socket_.async_write_some(source, std::move(handler));
          }
        },
        token, buffers);
  }

 private:
  friend class StreamTimeout;

  template <typename Handler>
  void start_transfer(Task<Transfer> transfer, Handler handler) {
    asio::co_spawn(get_executor(), std::move(transfer),
                   [handler = std::move(handler)](const std::exception_ptr& exception,
                                                  Transfer result) mutable {
                     TRAFMAT_CHECK(!exception);
                     std::move(handler)(result.error, result.byte_count);
                   });
  }

  Task<Status> run_tls_handshake(WorkerPool* workers);
  Task<Transfer> read_tls(std::vector<asio::mutable_buffer> buffers);
  Task<Transfer> write_tls(std::vector<asio::const_buffer> buffers);
  Transfer encrypt_buffers(std::span<const asio::const_buffer> buffers);
  boost::system::error_code try_send_ciphertext();
  Task<boost::system::error_code> receive_ciphertext();
  Task<boost::system::error_code> send_ciphertext();

  asio::ip::tcp::socket socket_;
  std::unique_ptr<TlsSession> tls_;
  int send_flags_ = 0;
  bool timed_out_ = false;
};

// Closes `stream` after `timeout` unless it is destroyed first. Must not outlive the stream.
class StreamTimeout {
 public:
  StreamTimeout(Stream& stream, Duration timeout);

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace trafmat
