#include "rpc/stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/worker_pool.h"
#include "rpc/address.h"
#include "rpc/host_resolver.h"
#include "rpc/tls_session.h"

namespace trafmat {
namespace {

using asio::ip::tcp;
using boost::system::error_code;
using Progress = TlsSession::Progress;

// Plaintext per TLS write: large enough to amortize the system call, small enough for the cache.
constexpr std::size_t kMaxTlsWriteBytes = std::size_t{256} << 10;

// BBR's pacing timers nearly double the CPU time per byte in a virtual machine (journal/rpc.md).
// The system's default remains if net.ipv4.tcp_allowed_congestion_control forbids this one.
constexpr std::string_view kCongestionControl = "cubic";

// Failure means that the connection is already broken, which the next operation reports.
void set_socket_option(tcp::socket& socket, int level, int name, int value) {
  ::setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

// A partial write is would_block too, which spares the call that would only return that.
Stream::Transfer send_without_waiting(tcp::socket& socket,
                                      std::span<const asio::const_buffer> buffers, int flags) {
  std::array<iovec, 64> vectors;
  const std::size_t count = std::min(buffers.size(), vectors.size());
  for (std::size_t index = 0; index < count; ++index) {
    vectors[index] = {const_cast<void*>(buffers[index].data()), buffers[index].size()};
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count};
  const ssize_t result =
      ::sendmsg(socket.native_handle(), &message, flags | MSG_DONTWAIT | MSG_NOSIGNAL);
  if (result < 0) {
    return {error_code(errno, boost::system::system_category())};
  }
  const auto byte_count = static_cast<std::size_t>(result);
  const bool is_partial = byte_count < asio::buffer_size(buffers.first(count));
  return {is_partial ? asio::error::would_block : error_code(), byte_count};
}

Task<Result<Stream>> connect_endpoint(tcp::endpoint endpoint, std::string operation,
                                      TimePoint deadline) {
  tcp::socket socket(co_await asio::this_coro::executor);
  error_code error;
  const bool is_open = !socket.open(endpoint.protocol(), error);
  Stream stream(std::move(socket));
  if (is_open) {
    const StreamTimeout timeout(stream, deadline - Clock::now());
    co_await stream.get_socket().async_connect(endpoint,
                                               asio::redirect_error(asio::use_awaitable, error));
  }
  if (error) {
    co_return stream.describe_failure(operation, error);
  }
  co_return stream;
}

}  // namespace

struct StreamTimeout::State {
  asio::steady_timer timer;
};

StreamTimeout::StreamTimeout(Stream& stream, Duration timeout)
    : state_(std::make_shared<State>(State{asio::steady_timer(stream.get_executor(), timeout)})) {
  state_->timer.async_wait([&stream, state = std::weak_ptr(state_)](const error_code& /*error*/) {
    if (!state.expired()) {
      stream.timed_out_ = true;
      stream.close();
    }
  });
}

Stream::Stream(tcp::socket socket) : socket_(std::move(socket)) {
  set_socket_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
               kCongestionControl.size());
  set_socket_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, 90);
  set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 5);
}

Stream::Stream(Stream&& other) noexcept = default;
Stream& Stream::operator=(Stream&& other) noexcept = default;
Stream::~Stream() = default;

Task<Result<Stream>> Stream::connect(std::string address, TlsContext tls, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  TRAFMAT_CO_ASSIGN(const HostPort target, parse_host_port(address));
  TRAFMAT_CO_ASSIGN(const auto endpoints, co_await resolve_address(target, deadline));
  Result<Stream> stream;
  for (const tcp::endpoint& endpoint : endpoints) {
    // No server accepts this, but the token and real addresses would be sent before it refuses.
    if (!tls && !endpoint.address().is_loopback()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "address={} is not a loopback address, so it requires TLS; set ca_file",
                           address);
    }
    stream = co_await connect_endpoint(endpoint, "connect to " + address, deadline);
    if (stream.ok()) {
      break;
    }
  }
  if (stream.ok() && tls) {
    stream->tls_ = TlsSession::create_client(tls, target.host);
    const StreamTimeout handshake_timeout(*stream, deadline - Clock::now());
    if (const Status status = co_await stream->run_tls_handshake(nullptr); !status.ok()) {
      // That is a fault of one server, which a renewal ends.
      co_return make_error(stream->tls_->is_peer_certificate_outdated() ? ErrorCode::kUnavailable
                                                                        : status.error().code,
                           "connect to {}: {}", address, status.error().message);
    }
  }
  co_return stream;
}

Task<Status> Stream::accept_tls(TlsContext tls, Duration timeout, bool request_certificate,
                                WorkerPool* workers) {
  if (!tls) {
    co_return Status{};
  }
  tls_ = TlsSession::create_server(tls, request_certificate);
  const StreamTimeout handshake_timeout(*this, timeout);
  co_return co_await run_tls_handshake(workers);
}

Task<Status> Stream::run_tls_handshake(WorkerPool* workers) {
  const auto advance_handshake = [this] { return tls_->advance_handshake(); };
  while (true) {
    const Progress progress = workers == nullptr
                                  ? advance_handshake()
                                  : co_await workers->run(Priority::kIngest, advance_handshake);
    error_code error = co_await send_ciphertext();  // After a failure, this sends the alert.
    if (progress == Progress::kFailed || progress == Progress::kClosed) {
      co_return make_error(ErrorCode::kUnauthenticated, "TLS handshake: {}",
                           tls_->get_failure_reason());
    }
    if (!error && progress == Progress::kNeedsInput) {
      error = co_await receive_ciphertext();
    }
    if (error) {
      co_return describe_failure("TLS handshake", error);
    }
    if (progress == Progress::kDone) {
      co_return Status{};
    }
  }
}

const X509* Stream::get_peer_certificate() const {
  return tls_ ? tls_->get_peer_certificate() : nullptr;
}

bool Stream::has_verified_peer_certificate() const {
  return tls_ && tls_->has_verified_peer_certificate();
}

void Stream::set_executor(const Executor& executor) {
  tcp::socket moved(executor);
  error_code error;
  const tcp protocol = socket_.local_endpoint(error).protocol();
  if (!error) {
    moved.assign(protocol, socket_.release());
  }
  socket_ = std::move(moved);
}

void Stream::set_send_timeout(std::chrono::milliseconds timeout) {
  set_socket_option(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout.count()));
}

void Stream::set_max_unsent_bytes(std::size_t byte_count) {
  set_socket_option(socket_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(byte_count));
}

void Stream::set_max_in_flight_bytes(std::optional<std::size_t> byte_count) {
  constexpr std::size_t kDefaultBytes = std::size_t{4} << 20;
  // The kernel doubles the size. It checks it only for a new packet, which MSG_EOR forces.
  set_socket_option(socket_, SOL_SOCKET, SO_SNDBUF,
                    static_cast<int>(byte_count.value_or(kDefaultBytes) / 2));
  send_flags_ = byte_count ? MSG_EOR : 0;
  if (!byte_count) {
    // Before Linux 5.14 this fails, and net.core.wmem_max remains the limit.
    set_socket_option(socket_, SOL_SOCKET, SO_BUF_LOCK, 0);
  }
}

Task<> Stream::shut_down_sending() {
  if (tls_) {
    tls_->write_close_notify();
    co_await send_ciphertext();
  }
  ::shutdown(socket_.native_handle(), SHUT_WR);
}

void Stream::close() {
  error_code error;
  std::ignore = socket_.close(error);
}

Error Stream::describe_failure(std::string_view operation, const error_code& error) const {
  if (timed_out_) {
    return make_error(ErrorCode::kTimeout, "{}: timed out", operation);
  }
  if (tls_ && !tls_->get_failure_reason().empty()) {
    return make_error(ErrorCode::kUnavailable, "{}: {}", operation, tls_->get_failure_reason());
  }
  return make_error(ErrorCode::kUnavailable, "{}: {}", operation,
                    error == asio::error::eof ? "connection closed by peer" : error.message());
}

Task<error_code> Stream::receive_ciphertext() {
  const std::span<std::uint8_t> space = tls_->prepare_input();
  error_code error;
  const std::size_t byte_count = co_await socket_.async_read_some(
      asio::buffer(space.data(), space.size()), asio::redirect_error(asio::use_awaitable, error));
  tls_->commit_input(byte_count);
  if (byte_count == space.size()) {
    // After a failure, the next read reports the end of the stream.
    const std::span<std::uint8_t> extension = tls_->extend_input();
    tls_->commit_input(std::max<ssize_t>(
        ::recv(socket_.native_handle(), extension.data(), extension.size(), MSG_DONTWAIT), 0));
  }
  co_return error;
}

error_code Stream::try_send_ciphertext() {
  const ByteSpan output = tls_->get_output();
  if (output.empty()) {
    return {};
  }
  const asio::const_buffer buffer(output.data(), output.size());
  const Transfer transfer = send_without_waiting(socket_, {&buffer, 1}, send_flags_);
  tls_->consume_output(transfer.byte_count);
  return transfer.error;
}

Task<error_code> Stream::send_ciphertext() {
  while (true) {
    error_code error = try_send_ciphertext();
    if (error != asio::error::would_block) {
      co_return error;
    }
    co_await socket_.async_wait(tcp::socket::wait_write,
                                asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      co_return error;
    }
  }
}

bool Stream::has_unsent_ciphertext() const { return tls_ && !tls_->get_output().empty(); }

Task<Stream::Transfer> Stream::read_some(std::span<const asio::mutable_buffer> buffers) {
  Transfer transfer;
  if (!tls_) {
    transfer.byte_count = co_await socket_.async_read_some(
        buffers, asio::redirect_error(asio::use_awaitable, transfer.error));
    co_return transfer;
  }
  while (!transfer.error) {
    Progress progress = Progress::kDone;
    for (std::size_t index = 0; index < buffers.size() && progress == Progress::kDone; ++index) {
      progress = tls_->decrypt_bytes(
          {static_cast<std::uint8_t*>(buffers[index].data()), buffers[index].size()},
          transfer.byte_count);
    }
    if (transfer.byte_count > 0 || progress == Progress::kDone) {
      break;
    }
    if (progress == Progress::kNeedsInput) {
      transfer.error = co_await receive_ciphertext();
    } else if (progress == Progress::kClosed) {
      transfer.error = asio::error::eof;
    } else {
      transfer.error = asio::error::connection_aborted;
    }
  }
  co_return transfer;
}

Task<Stream::Transfer> Stream::read_tls(std::vector<asio::mutable_buffer> buffers) {
  co_return co_await read_some(buffers);
}

Stream::Transfer Stream::encrypt_buffers(std::span<const asio::const_buffer> buffers) {
  thread_local std::vector<ByteSpan> pieces;
  pieces.clear();
  std::size_t byte_count = 0;
  for (const asio::const_buffer& buffer : buffers) {
    byte_count += pieces
                      .emplace_back(static_cast<const std::uint8_t*>(buffer.data()),
                                    std::min(buffer.size(), kMaxTlsWriteBytes - byte_count))
                      .size();
  }
  if (tls_->encrypt_pieces(pieces) != Progress::kDone) {
    return {asio::error::connection_aborted, 0};
  }
  return {{}, byte_count};
}

Stream::Transfer Stream::try_write(std::span<const asio::const_buffer> buffers) {
  if (!tls_) {
    return send_without_waiting(socket_, buffers, send_flags_);
  }
  if (const error_code error = try_send_ciphertext()) {
    return {error};
  }
  const Transfer transfer = encrypt_buffers(buffers);
  return {transfer.error ? transfer.error : try_send_ciphertext(), transfer.byte_count};
}

Task<Stream::Transfer> Stream::write_tls(std::vector<asio::const_buffer> buffers) {
  const Transfer transfer = encrypt_buffers(buffers);
  const error_code error = transfer.error ? transfer.error : co_await send_ciphertext();
  co_return Transfer{error, error ? 0 : transfer.byte_count};
}

}  // namespace trafmat
