#include "server/http/http_request_reader.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/beast/http/read.hpp>

#include "rpc/transfer_timeout.h"

namespace trafmat {
namespace {

namespace http = boost::beast::http;

constexpr auto kNoThrow = asio::as_tuple(asio::use_awaitable);
// This much of a body must arrive before memory is reserved for all of it.
constexpr std::size_t kUnchargedBodyBytes = std::size_t{16} << 10;
constexpr Duration kMemoryTimeout = std::chrono::seconds(2);

}  // namespace

// A compressed batch would be taken for headers.
Status check_body_encoding(const HttpRequestParser& parser) {
  const http::fields& fields = parser.get();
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

Status check_body_size(const HttpRequestParser& parser, std::size_t max_body_bytes) {
  if (const std::uint64_t body_bytes = parser.content_length().value_or(0);
      body_bytes > max_body_bytes) {
    return make_error(ErrorCode::kTooLarge, "Content-Length={} exceeds max_body_bytes={}",
                      body_bytes, max_body_bytes);
  }
  return {};
}

HttpRequestReader::HttpRequestReader(Stream& stream, std::string_view first_bytes,
                                     FairSemaphore& body_memory, MemoryBudget& budget)
    : stream_(stream),
      body_memory_(body_memory),
      budget_(budget),
      input_(std::size_t{2} * kMaxHttpHeaderBytes) {
  input_.commit(asio::buffer_copy(input_.prepare(first_bytes.size()), asio::buffer(first_bytes)));
}

Error HttpRequestReader::record_read_error(const boost::system::error_code& error) {
  is_reset_ = error == asio::error::connection_reset || error == asio::error::broken_pipe;
  has_ended_ = error == asio::error::eof || error == http::error::end_of_stream ||
               error == http::error::partial_message;
  const bool exceeds_limit = error == http::error::body_limit ||
                             error == http::error::header_limit ||
                             error == http::error::buffer_overflow;
  return make_error(exceeds_limit ? ErrorCode::kTooLarge : ErrorCode::kInvalidArgument,
                    "cannot read the HTTP request: {}", error.message());
}

Task<std::optional<Status>> HttpRequestReader::read_header(HttpRequestParser& parser) {
  const auto [error, size] = co_await http::async_read_header(stream_, input_, parser, kNoThrow);
  if (!error) {
    co_return Status{};
  }
  const Error failure = record_read_error(error);
  co_return parser.got_some() ? std::optional<Status>(failure) : std::nullopt;
}

Task<Result<HttpRequestBody>> HttpRequestReader::read_body(HttpRequestParser& parser,
                                                           std::size_t max_body_bytes) {
  parser.body_limit(max_body_bytes);
  const std::size_t body_bytes = parser.content_length().value_or(max_body_bytes);
  TRAFMAT_CO_TRY(
      co_await buffer_input(parser.chunked() ? 1 : std::min(body_bytes, kUnchargedBodyBytes)));
  HttpRequestBody body;
  TRAFMAT_CO_ASSIGN(body.permit, co_await body_memory_.acquire_permit(body_bytes, kMemoryTimeout));
  // On the smallest nodes the largest body exceeds the budget, and would get 429 forever. It
  // reserves the majority instead, so that it is admitted, but only one at a time.
  const std::size_t reserved_bytes = std::min(body_bytes, budget_.get_limit_bytes() / 2 + 1);
  TRAFMAT_CO_ASSIGN(body.reservation, co_await budget_.reserve(reserved_bytes, kMemoryTimeout));
  TRAFMAT_CO_ASSIGN(body.bytes, co_await (parser.chunked() ? read_chunked_body(parser)
                                                           : read_sized_body(body_bytes)));
  body.permit.set_weight(body.bytes.size());
  body.reservation.shrink_to(body.bytes.size());
  co_return body;
}

Task<bool> HttpRequestReader::discard_input() {
  input_.clear();
  const asio::mutable_buffer scratch = input_.prepare(kUnchargedBodyBytes);
  // After a reset or the end of the input, Asio would wait for another event instead of reporting
  // it again.
  if (is_reset_) {
    co_return false;
  }
  while (!has_ended_) {
    if (const auto [error, size] = co_await stream_.async_read_some(scratch, kNoThrow); error) {
      co_return error == asio::error::eof;
    }
  }
  co_return true;
}

Task<Status> HttpRequestReader::buffer_input(std::size_t byte_count) {
  constexpr Duration kTimeout = std::chrono::seconds(60);
  const StreamTimeout timeout(stream_, kTimeout);
  while (input_.size() < byte_count) {
    const auto [error, size] =
        co_await stream_.async_read_some(input_.prepare(byte_count - input_.size()), kNoThrow);
    if (error) {
      co_return record_read_error(error);
    }
    input_.commit(size);
  }
  co_return Status{};
}

Task<Result<SharedBytes>> HttpRequestReader::read_chunked_body(HttpRequestParser& parser) {
  TransferTimeout timeout(stream_, body_memory_);
  parser.eager(true);
  while (!parser.is_done()) {
    const auto [error, size] = co_await http::async_read_some(stream_, input_, parser, kNoThrow);
    if (error) {
      co_return record_read_error(error);
    }
    timeout.record_progress(size);
  }
  co_return SharedBytes::from_string(std::move(parser.get().body()));
}

// Reading past the parser saves a copy of every raw batch.
Task<Result<SharedBytes>> HttpRequestReader::read_sized_body(std::size_t byte_count) {
  TransferTimeout timeout(stream_, body_memory_);
  ByteBuffer body(byte_count);
  const asio::mutable_buffer target(body.data(), body.size());
  const std::size_t buffered_bytes = asio::buffer_copy(target, input_.data());
  input_.consume(buffered_bytes);
  for (asio::mutable_buffer remainder = target + buffered_bytes; remainder.size() > 0;) {
    const auto [error, size] = co_await stream_.async_read_some(remainder, kNoThrow);
    if (error) {
      co_return record_read_error(error);
    }
    remainder += size;
    timeout.record_progress(size);
  }
  co_return std::move(body).share();
}

}  // namespace trafmat
