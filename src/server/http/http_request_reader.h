#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>
#include <string_view>

#include "common/bytes.h"
#include "common/fair_semaphore.h"
#include "common/memory_budget.h"
#include "rpc/http_parser.h"
#include "rpc/stream.h"

namespace trafmat {

using HttpRequestParser = BoundedHttpParser<true, boost::beast::http::string_body>;

// A request body and its charges.
struct HttpRequestBody {
  SharedBytes bytes;
  FairSemaphore::Permit permit;
  MemoryReservation reservation;
};

// These check a parsed header before its body is read.
Status check_body_encoding(const HttpRequestParser& parser);
Status check_body_size(const HttpRequestParser& parser, std::size_t max_body_bytes);

// Reads requests from a stream, one at a time.
class HttpRequestReader {
 public:
  // Bodies are admitted by `body_memory` and charged to `budget`.
  HttpRequestReader(Stream& stream, std::string_view first_bytes, FairSemaphore& body_memory,
                    MemoryBudget& budget);

  // Returns nullopt if the connection ends between two requests.
  Task<std::optional<Status>> read_header(HttpRequestParser& parser);

  // A client that sends no body is charged nothing.
  Task<Result<HttpRequestBody>> read_body(HttpRequestParser& parser, std::size_t max_body_bytes);

  // Returns true once the client has finished sending, or false if the connection fails.
  Task<bool> discard_input();

 private:
  [[nodiscard]] Error record_read_error(const boost::system::error_code& error);
  Task<Status> buffer_input(std::size_t byte_count);
  Task<Result<SharedBytes>> read_chunked_body(HttpRequestParser& parser);
  Task<Result<SharedBytes>> read_sized_body(std::size_t byte_count);

  Stream& stream_;
  FairSemaphore& body_memory_;
  MemoryBudget& budget_;
  boost::beast::flat_buffer input_;
  bool has_ended_ = false;
  bool is_reset_ = false;
};

}  // namespace trafmat
