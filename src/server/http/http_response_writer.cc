#include "server/http/http_response_writer.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/beast/core/buffers_suffix.hpp>
#include <boost/beast/http/status.hpp>

#include "rpc/transfer_timeout.h"

namespace trafmat {
namespace {

namespace http = boost::beast::http;

constexpr std::string_view kVersionPrefix = "HTTP/1.1 ";

std::string format_header(const HttpResponse& response, HttpFraming framing) {
  const http::status status = http::int_to_status(response.status);
  std::string text = fmt::format("{}{} {}\r\n", kVersionPrefix, response.status,
                                 std::string_view(http::obsolete_reason(status)));
  std::map<std::string, std::string> fields = response.headers;
  if (status != http::status::continue_) {
    fields.insert({{"Content-Type", response.content_type},
                   {"Cache-Control", "no-store"},
                   {"X-Content-Type-Options", "nosniff"}});
    if (!framing.keep_alive) {
      fields.emplace("Connection", "close");
    }
    if (!response.body_stream) {
      fields.emplace("Content-Length", std::to_string(response.body.size()));
    } else if (framing.allows_chunks) {
      fields.emplace("Transfer-Encoding", "chunked");
    }
  }
  for (const auto& [name, value] : fields) {
    fmt::format_to(std::back_inserter(text), "{}: {}\r\n", name, value);
  }
  return text + "\r\n";
}

}  // namespace

Task<bool> HttpResponseWriter::write_response(const HttpResponse& response, HttpFraming framing) {
  std::string header = format_header(response, framing);
  // Pipelined responses that hold the memory can be queued behind one that holds none.
  if (response.has_memory_waiters) {
    has_memory_waiters_ = response.has_memory_waiters;
  }
  if (std::exchange(has_written_probe_, false)) {
    header.erase(0, kVersionPrefix.size());
  }
  if (framing.omits_body) {
    co_return co_await write_bytes(std::move(header));
  }
  if (!response.body_stream) {
    co_return co_await write_bytes(std::move(header), response.body.span());
  }
  co_return co_await write_bytes(std::move(header)) &&
      co_await write_streamed_body(response.body_stream, framing.allows_chunks);
}

Task<bool> HttpResponseWriter::write_probe() {
  has_written_probe_ = true;
  return write_bytes(std::string(kVersionPrefix));
}

Task<bool> HttpResponseWriter::write_streamed_body(const HttpResponse::BodyStream& read_part,
                                                   bool is_chunked) {
  // Without chunks, closing the connection ends the body, so only a reset can tell a failure.
  set_resets_on_close(!is_chunked);
  while (const Result<SharedBytes> part = co_await read_part()) {
    // An empty chunk ends the body.
    if (!co_await (is_chunked
                       ? write_bytes(fmt::format("{:x}\r\n", part->size()), part->span(), "\r\n")
                       : write_bytes("", part->span()))) {
      break;
    }
    if (part->empty()) {
      set_resets_on_close(false);
      co_return true;
    }
  }
  co_return false;
}

Task<bool> HttpResponseWriter::write_bytes(std::string prefix, ByteSpan body,
                                           std::string_view suffix) {
  boost::beast::buffers_suffix<std::array<asio::const_buffer, 3>> unsent(
      {asio::buffer(prefix), asio::buffer(body.data(), body.size()), asio::buffer(suffix)});
  TransferTimeout timeout(stream_, memory_);
  timeout.set_waiter_check(has_memory_waiters_);
  while (asio::buffer_size(unsent) > 0) {
    const auto [error, size] =
        co_await stream_.async_write_some(unsent, asio::as_tuple(asio::use_awaitable));
    if (error) {
      co_return false;
    }
    unsent.consume(size);
    timeout.record_progress(size);
  }
  co_return true;
}

void HttpResponseWriter::set_resets_on_close(bool resets) {
  boost::system::error_code ignored;
  std::ignore = stream_.get_socket().set_option(asio::socket_base::linger(resets, 0), ignored);
}

}  // namespace trafmat
