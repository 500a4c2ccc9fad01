#include "rpc/http_connection.h"

#include <poll.h>

#include <algorithm>
#include <boost/asio/redirect_error.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/span_body.hpp>
#include <boost/beast/http/write.hpp>
#include <cctype>
#include <optional>

#include "common/future.h"
#include "common/notifier.h"
#include "rpc/http_parser.h"
#include "rpc/stream.h"
#include "rpc/tcp_statistics.h"

namespace trafmat {
namespace {

constexpr std::size_t kSendStepBytes = std::size_t{64} << 10;

namespace http = boost::beast::http;

constexpr std::size_t kBodyPartBytes = std::size_t{64} << 10;

HttpClientResponse convert_header(const http::response_header<>& header) {
  HttpClientResponse response{.status = header.result_int()};
  for (const auto& field : header) {
    std::string name(field.name_string());
    std::ranges::transform(name, name.begin(),
                           [](unsigned char character) { return std::tolower(character); });
    response.headers.emplace(std::move(name), field.value());
  }
  return response;
}

}  // namespace

// One TCP connection, from the attempt to open it until its failure.
struct HttpConnection::Session {
  // Closes the session and returns its first failure.
  Error fail(Error error) {
    if (!failure) {
      failure = std::move(error);
    }
    if (stream) {
      stream->close();
    }
    state_changed.notify_all();
    return *failure;
  }

  Error fail(std::string_view operation, const boost::system::error_code& error) {
    return fail(stream->describe_failure(fmt::format("{} {}", operation, address), error));
  }

  [[nodiscard]] bool accepts_requests() {
    if (failure || outstanding_count > 0) {
      return !failure;
    }
    pollfd descriptor{.fd = stream->get_socket().native_handle(), .events = POLLRDHUP};
    return ::poll(&descriptor, 1, 0) == 0;
  }

  Task<> connect(TlsContext tls, Duration timeout) {
    Result<Stream> connected = co_await Stream::connect(address, std::move(tls), timeout);
    if (!connected.ok()) {
      fail(connected.error());
    } else if (!failure) {
      stream.emplace(std::move(*connected));
      input.reserve(kBodyPartBytes);
      state_changed.notify_all();
    }
  }

  Task<Status> wait_until_connected() {
    while (!stream && !failure) {
      co_await state_changed.wait();
    }
    co_return failure ? *failure : Status{};
  }

  // Appends at least one byte to `body`, or ends the response, which resets `parser`.
  Task<Status> read_body_part(std::string* body) {
    const std::size_t initial_size = body->size();
    while (!parser->is_done() && body->size() == initial_size) {
      const std::size_t capacity =
          std::min(parser->content_length_remaining().value_or(kBodyPartBytes), kBodyPartBytes);
      body->resize(initial_size + capacity);
      parser->get().body() = {.data = body->data() + initial_size, .size = capacity};
      boost::system::error_code error;
      co_await http::async_read_some(*stream, input, *parser,
                                     asio::redirect_error(asio::use_awaitable, error));
      if (error && error != http::error::need_buffer) {
        co_return fail("receive from", error);
      }
      body->resize(body->size() - parser->get().body().size);
      body_time = Clock::now();
    }
    if (body->size() == initial_size) {
      if (!parser->keep_alive()) {
        fail("receive from", asio::error::eof);
      }
      parser.reset();
      --outstanding_count;
    }
    co_return Status{};
  }

  std::string address;
  std::optional<Stream> stream;
  std::optional<Error> failure;
  Notifier state_changed;
  std::size_t outstanding_count = 0;
  TimePoint body_time = TimePoint::min();  // When the last bytes of a body arrived.
  boost::beast::flat_buffer input{std::size_t{2} * kMaxHttpHeaderBytes};
  std::optional<BoundedHttpParser<false, http::buffer_body>> parser;
};

HttpConnection::HttpConnection(std::string address, TlsContext tls)
    : address_(std::move(address)), tls_(std::move(tls)) {}

HttpConnection::HttpConnection(HttpConnection&& other) noexcept = default;
HttpConnection& HttpConnection::operator=(HttpConnection&& other) noexcept = default;
HttpConnection::~HttpConnection() = default;

Task<Result<HttpClientResponse>> HttpConnection::execute_request(HttpClientRequest request,
                                                                 Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  TRAFMAT_CO_TRY(co_await send_request(std::move(request), timeout));
  co_return co_await receive_response(deadline - Clock::now());
}

Task<Status> HttpConnection::send_request(HttpClientRequest request, Duration timeout) {
  TimePoint deadline = Clock::now() + timeout;
  if (!session_ || !session_->accepts_requests()) {
    session_ = std::make_shared<Session>();
    session_->address = address_;
  }
  const std::shared_ptr<Session> session = session_;
  ++session->outstanding_count;
  if (!session->stream) {
    // A separate task, so that close() ends the wait.
    spawn_task(co_await asio::this_coro::executor,
               [session, tls = tls_, timeout] { return session->connect(tls, timeout); });
    TRAFMAT_CO_TRY(co_await session->wait_until_connected());
  }

  http::request<http::span_body<const std::uint8_t>> message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, session->address);
  for (const auto& [name, value] : request.headers) {
    message.set(name, value);
  }
  message.body() = {request.body.data(), request.body.size()};
  message.prepare_payload();

  http::request_serializer<http::span_body<const std::uint8_t>> serializer(message);
  serializer.limit(kSendStepBytes);
  boost::system::error_code error;
  while (!error && !serializer.is_done()) {
    const StreamTimeout stream_timeout(*session->stream, deadline - Clock::now());
    co_await http::async_write_some(*session->stream, serializer,
                                    asio::redirect_error(asio::use_awaitable, error));
    deadline = Clock::now() + timeout;
  }
  co_return error ? session->fail("send to", error) : Status{};
}

Task<Result<HttpClientResponse>> HttpConnection::receive_header(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  const std::shared_ptr<Session> session = session_;
  TRAFMAT_CHECK(session != nullptr, "no request was sent to {}", address_);
  TRAFMAT_CO_TRY(co_await session->wait_until_connected());
  session->parser.emplace();
  const StreamTimeout stream_timeout(*session->stream, deadline - Clock::now());
  boost::system::error_code error;
  co_await http::async_read_header(*session->stream, session->input, *session->parser,
                                   asio::redirect_error(asio::use_awaitable, error));
  if (error) {
    co_return session->fail("receive from", error);
  }
  session->parser->eager(true);
  co_return convert_header(session->parser->get());
}

Task<Result<std::string>> HttpConnection::receive_body_part(Duration timeout) {
  const std::shared_ptr<Session> session = session_;
  if (!session || !session->parser) {
    co_return make_error(ErrorCode::kUnavailable, "no response from {} is in progress", address_);
  }
  const StreamTimeout stream_timeout(*session->stream, timeout);
  std::string part;
  TRAFMAT_CO_TRY(co_await session->read_body_part(&part));
  co_return part;
}

Task<Result<HttpClientResponse>> HttpConnection::receive_response(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  const std::shared_ptr<Session> session = session_;
  TRAFMAT_CO_ASSIGN(HttpClientResponse response, co_await receive_header(timeout));
  const StreamTimeout stream_timeout(*session->stream, deadline - Clock::now());
  while (session->parser) {
    TRAFMAT_CO_TRY(co_await session->read_body_part(&response.body));
    if (response.body.size() > kMaxBufferedBodyBytes) {
      co_return session->fail(make_error(ErrorCode::kTooLarge,
                                         "the response body from {} exceeds {} bytes",
                                         session->address, kMaxBufferedBodyBytes));
    }
  }
  co_return response;
}

Task<Result<HttpClientResponse>> HttpConnection::wait_while_responsive(
    Task<Result<HttpClientResponse>> operation, Duration timeout) {
  const Executor executor = co_await asio::this_coro::executor;
  const Future<bool> completion;
  spawn_task(executor, [this, completion, timeout, address = address_, tls = tls_]() -> Task<> {
    HttpConnection probe(address, tls);
    std::uint64_t acknowledged_bytes = 0;
    // After the completion, `this` may be destroyed.
    const auto is_silent = [&] {
      if (completion.is_ready() || !session_ || !session_->stream) {
        return !completion.is_ready();
      }
      // The host of a paused server still acknowledges a short request.
      constexpr std::uint64_t kMinUploadBytes = 16 << 10;
      const std::uint64_t previous_bytes =
          std::exchange(acknowledged_bytes,
                        count_acknowledged_bytes(session_->stream->get_socket().native_handle()));
      return acknowledged_bytes < previous_bytes + kMinUploadBytes &&
             session_->body_time + timeout <= Clock::now();
    };
    while (!co_await completion.wait_for(timeout)) {
      // On a slow link, the probe waits behind a body.
      if (is_silent() && !co_await probe.execute_request({.target = "/healthz"}, timeout) &&
          is_silent()) {
        close();
      }
    }
  });
  Result<HttpClientResponse> response = co_await std::move(operation);
  completion.set_value(true);
  co_return response;
}

void HttpConnection::close() {
  if (session_) {
    session_->fail(
        make_error(ErrorCode::kUnavailable, "the connection to {} was closed", address_));
  }
}

}  // namespace trafmat
