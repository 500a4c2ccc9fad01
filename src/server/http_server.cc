#include "server/http_server.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>

#include "common/future.h"

namespace trafmat {
namespace {

namespace http = boost::beast::http;
using namespace std::chrono_literals;

constexpr auto kNoThrow = asio::as_tuple(asio::use_awaitable);
constexpr std::size_t kMaxConnectionCount = 8192;
constexpr std::uint32_t kMaxHeaderBytes = 64 << 10;
// A connection is not read while its unanswered requests exceed either limit.
constexpr std::size_t kMaxPipelinedRequests = 1024;
constexpr std::size_t kMaxPipelinedBytes = std::size_t{64} << 20;
constexpr Duration kIdleTimeout = 10min;
constexpr Duration kTransferTimeout = 60s;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kMemoryTimeout = 2s;
constexpr Duration kLingerTimeout = 5s;

constexpr std::string_view kQueryPrefix = "GET /v1/query?";

using RequestParser = http::request_parser<http::string_body>;

std::string get_peer_address(Stream& stream) {
  boost::system::error_code ignored;
  const auto peer = stream.get_socket().remote_endpoint(ignored);
  return fmt::format("{}:{}", peer.address().to_string(), peer.port());
}

Error describe_read_error(const boost::system::error_code& error) {
  const bool exceeds_limit = error == http::error::body_limit || error == http::error::header_limit;
  return make_error(exceeds_limit ? ErrorCode::kTooLarge : ErrorCode::kInvalidArgument,
                    "cannot read the HTTP request: {}", error.message());
}

// Returns at most the size of kQueryPrefix, or nothing if the connection ends or stays idle.
Task<std::string> read_first_bytes(Stream& stream) {
  const StreamTimeout timeout(stream, kIdleTimeout);
  std::string bytes(kQueryPrefix.size(), '\0');
  const auto [error, size] = co_await stream.async_read_some(asio::buffer(bytes), kNoThrow);
  co_return bytes.substr(0, size);
}

// A compressed batch would be taken for headers.
Status check_body_encoding(const http::fields& fields) {
  for (const auto& [name, plain_value] : {std::pair(http::field::content_encoding, "identity"),
                                          {http::field::transfer_encoding, "chunked"}}) {
    if (const auto field = fields.find(name);
        field != fields.end() &&
        (fields.count(name) > 1 || !boost::beast::iequals(field->value(), plain_value))) {
      return make_error(ErrorCode::kInvalidArgument, "the only supported {} is {}",
                        std::string_view(field->name_string()), plain_value);
    }
  }
  return {};
}

// Confined to the executor of its stream.
class HttpSession {
 public:
  HttpSession(ServiceContext& context, const HttpRouter& router, Stream& stream)
      : context_(context),
        router_(router),
        stream_(stream),
        peer_address_(get_peer_address(stream)) {}

  Task<> run(std::string_view first_bytes) {
    input_.commit(asio::buffer_copy(input_.prepare(first_bytes.size()), asio::buffer(first_bytes)));
    const Future<bool> writer = start_task(stream_.get_executor(), write_responses());
    co_await read_requests();
    is_reading_ = false;
    changed_.notify_all();
    if (co_await writer.wait()) {
      co_await discard_remaining_input();
    }
  }

 private:
  struct PendingResponse {
    Future<HttpResult> result;
    std::size_t request_bytes = 0;
    bool keep_alive = false;
    bool omits_body = false;
    bool allows_chunks = true;  // False for HTTP/1.0.
  };

  Task<> read_requests() {
    for (bool keep_alive = true; keep_alive && is_writing_ && !is_closing_;) {
      if (pending_.size() >= kMaxPipelinedRequests || pending_bytes_ >= kMaxPipelinedBytes) {
        co_await changed_.wait();
        continue;
      }
      RequestParser parser;
      parser.header_limit(kMaxHeaderBytes);
      parser.body_limit(UINT64_MAX);  // Each route has its own limit.
      const auto [error, size] =
          co_await http::async_read_header(stream_, input_, parser, kNoThrow);
      if (error && !parser.got_some()) {
        co_return;
      }
      PendingResponse response;
      const Status status =
          error ? describe_read_error(error) : co_await start_request(parser, response);
      if (is_closing_) {
        co_return;
      }
      if (!status) {
        response.result.set_value(status.error());
      }
      response.omits_body = parser.get().method() == http::verb::head;
      response.allows_chunks = parser.get().version() >= 11;
      response.keep_alive &= response.allows_chunks;
      keep_alive = response.keep_alive;
      pending_bytes_ += response.request_bytes;
      pending_.push_back(std::move(response));
      changed_.notify_all();
    }
  }

  Task<Status> start_request(RequestParser& parser, PendingResponse& response) {
    const auto& header = parser.get();
    response.keep_alive = parser.keep_alive() && parser.is_done();
    TRAFMAT_CO_ASSIGN(RoutedRequest routed,
                      router_.route_request({.method = header.method_string(),
                                             .target = header.target(),
                                             .host = header[http::field::host],
                                             .origin = header[http::field::origin],
                                             .fetch_site = header["Sec-Fetch-Site"],
                                             .authorization = header[http::field::authorization],
                                             .peer_address = peer_address_}));
    if (const Status status = check_body_encoding(header); !status) {
      response.keep_alive = false;  // The end of the body may be unknown.
      co_return status;
    }
    MemoryReservation reservation;
    if (!parser.is_done()) {
      const std::size_t max_body_bytes = routed.route->max_body_bytes;
      const std::uint64_t body_bytes = parser.content_length().value_or(max_body_bytes);
      if (body_bytes > max_body_bytes) {
        co_return make_error(ErrorCode::kTooLarge, "Content-Length={} exceeds max_body_bytes={}",
                             body_bytes, max_body_bytes);
      }
      parser.body_limit(max_body_bytes);
      // On the smallest nodes the largest body exceeds the budget, and would get 429 forever. It
      // reserves the majority instead, so that it is admitted, but only one at a time.
      const std::size_t reserved_bytes =
          std::min(body_bytes, context_.memory.get_limit_bytes() / 2 + 1);
      TRAFMAT_CO_ASSIGN(reservation,
                        co_await context_.memory.reserve(reserved_bytes, kMemoryTimeout));
      TRAFMAT_CO_ASSIGN(routed.request.body, co_await read_body(parser));
      reservation.shrink_to(routed.request.body.size());
    }
    TRAFMAT_CO_TRY(check_not_closing());
    routed.request.connection_state = connection_state_;
    response.keep_alive = parser.keep_alive();
    response.request_bytes = routed.request.body.size();
    response.result =
        start_task(stream_.get_executor(), run_handler(std::move(routed), std::move(reservation)));
    co_return Status();
  }

  [[nodiscard]] Status check_not_closing() const {
    if (is_closing_) {
      return make_error(ErrorCode::kUnavailable, "the connection is closing");
    }
    return {};
  }

  static Task<HttpResult> run_handler(RoutedRequest routed, MemoryReservation /*body_memory*/) {
    co_return co_await routed.route->handler(std::move(routed.request));
  }

  Task<Result<SharedBytes>> read_body(RequestParser& parser) {
    TRAFMAT_CO_TRY(check_not_closing());
    if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      pending_.push_back({.keep_alive = true});
      pending_.back().result.set_value(HttpResponse{.status = 100});
      changed_.notify_all();
    }
    const StreamTimeout timeout(stream_, kTransferTimeout);
    if (parser.chunked()) {
      if (const auto [error, size] = co_await http::async_read(stream_, input_, parser, kNoThrow);
          error) {
        co_return describe_read_error(error);
      }
      co_return SharedBytes::from_string(std::move(parser.get().body()));
    }
    // Reading past the parser saves a copy of every raw batch.
    ByteBuffer body(*parser.content_length());
    const asio::mutable_buffer target(body.data(), body.size());
    const std::size_t buffered_bytes = asio::buffer_copy(target, input_.data());
    input_.consume(buffered_bytes);
    for (asio::mutable_buffer remainder = target + buffered_bytes; remainder.size() > 0;) {
      const auto [error, size] = co_await stream_.async_read_some(remainder, kNoThrow);
      if (error) {
        co_return describe_read_error(error);
      }
      remainder += size;
    }
    co_return std::move(body).share();
  }

  // Returns whether every response was sent.
  Task<bool> write_responses() {
    while (is_writing_ && (is_reading_ || !pending_.empty())) {
      if (pending_.empty()) {
        if (boost::system::error_code ignored; is_closing_) {
          std::ignore = stream_.get_socket().cancel(ignored);  // Ends read_requests().
        }
        is_writing_ = co_await changed_.wait_for(kIdleTimeout);
        continue;
      }
      PendingResponse& next = pending_.front();
      HttpResult result = co_await next.result.wait();
      if (result && result->ends_connection) {
        is_closing_ = true;
        pending_.back().keep_alive = false;
      }
      is_writing_ = co_await write_response(
          result ? std::move(*result) : make_error_response(result.error()), next);
      pending_bytes_ -= next.request_bytes;
      pending_.pop_front();
      changed_.notify_all();
    }
    if (!is_writing_) {
      stream_.close();
    }
    co_return is_writing_;
  }

  Task<bool> write_response(HttpResponse response, const PendingResponse& pending) {
    context_.metrics
        .get_counter("http_responses_total", "HTTP responses by status code.",
                     {{"code", std::to_string(response.status)}})
        .Increment();
    http::response<http::span_body<const std::uint8_t>> message;
    message.result(response.status);
    if (message.result() != http::status::continue_) {
      message.keep_alive(pending.keep_alive);
      message.set(http::field::content_type, response.content_type);
      message.set(http::field::cache_control, "no-store");
      message.set("X-Content-Type-Options", "nosniff");
      message.content_length(response.body.size());
      message.body() = {response.body.data(), pending.omits_body ? 0 : response.body.size()};
    }
    for (const auto& [name, value] : response.headers) {
      message.set(name, value);
    }
    if (!response.body_stream) {
      co_return co_await finish_write(http::async_write(stream_, message, kNoThrow));
    }
    message.content_length(boost::none);
    message.chunked(pending.allows_chunks);
    http::serializer<false, decltype(message)::body_type> serializer(message);
    co_return co_await finish_write(http::async_write_header(stream_, serializer, kNoThrow)) &&
        (pending.omits_body ||
         co_await write_streamed_body(response.body_stream, pending.allows_chunks));
  }

  Task<bool> write_streamed_body(const HttpResponse::BodyStream& read_part, bool is_chunked) {
    // Without chunks, closing the connection ends the body, so only a reset can tell a failure.
    set_resets_on_close(!is_chunked);
    while (const Result<SharedBytes> part = co_await read_part()) {
      if (part->empty()) {
        set_resets_on_close(false);
        if (!is_chunked) {
          co_return true;
        }
        co_return co_await finish_write(
            asio::async_write(stream_, http::make_chunk_last(), kNoThrow));
      }
      const asio::const_buffer bytes(part->data(), part->size());
      const auto chunk = http::make_chunk(bytes);
      auto write = is_chunked ? asio::async_write(stream_, chunk, kNoThrow)
                              : asio::async_write(stream_, bytes, kNoThrow);
      if (!co_await finish_write(std::move(write))) {
        break;
      }
    }
    co_return false;
  }

  void set_resets_on_close(bool resets) {
    boost::system::error_code ignored;
    std::ignore = stream_.get_socket().set_option(asio::socket_base::linger(resets, 0), ignored);
  }

  Task<bool> finish_write(Task<std::tuple<boost::system::error_code, std::size_t>> write) {
    const StreamTimeout timeout(stream_, kTransferTimeout);
    co_return !std::get<0>(co_await std::move(write));
  }

  // Closing a socket with unread input resets it, which can destroy the response in transit.
  Task<> discard_remaining_input() {
    const StreamTimeout timeout(stream_, kLingerTimeout);
    co_await stream_.shut_down_sending();
    input_.clear();
    const asio::mutable_buffer scratch = input_.prepare(kMaxHeaderBytes);
    while (!std::get<0>(co_await stream_.async_read_some(scratch, kNoThrow))) {
    }
  }

  ServiceContext& context_;
  const HttpRouter& router_;
  Stream& stream_;
  std::string peer_address_;
  boost::beast::flat_buffer input_{2 * kMaxHeaderBytes};
  std::shared_ptr<std::any> connection_state_ = std::make_shared<std::any>();
  std::deque<PendingResponse> pending_;
  std::size_t pending_bytes_ = 0;
  bool is_reading_ = true;
  bool is_writing_ = true;
  bool is_closing_ = false;  // pending_ gets no further responses.
  Notifier changed_;
};

}  // namespace

HttpServer::HttpServer(ServiceContext& context, const HttpRouter& router, TlsContext tls)
    : context_(context),
      router_(router),
      tls_(std::move(tls)),
      listener_(context.runtime),
      connection_count_(context.metrics.get_gauge("http_connections", "Open HTTP connections.")) {}

Status HttpServer::listen(const std::string& address) {
  return listener_.listen(address, tls_ != nullptr);
}

void HttpServer::start() {
  listener_.start([this](Stream stream) { return accept_connection(std::move(stream)); });
}

Task<> HttpServer::accept_connection(Stream stream) {
  if (connection_count_.Value() >= kMaxConnectionCount) {
    co_return;
  }
  connection_count_.Increment();
  std::string first_bytes;
  if (co_await stream.accept_tls(tls_, kHandshakeTimeout)) {
    first_bytes = co_await read_first_bytes(stream);
  }
  // An analyst's connection must not wait for batches and layers on a general loop.
  if (first_bytes == kQueryPrefix) {
    stream.set_executor(context_.runtime.get_query_executor());
  }
  const Executor executor = stream.get_executor();
  spawn_task(executor, serve_connection(std::move(stream), std::move(first_bytes)));
}

Task<> HttpServer::serve_connection(Stream stream, std::string first_bytes) {
  if (!first_bytes.empty()) {
    co_await HttpSession(context_, router_, stream).run(first_bytes);
  }
  connection_count_.Decrement();
}

}  // namespace trafmat
