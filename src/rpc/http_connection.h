#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <string>

#include "common/async.h"
#include "common/bytes.h"
#include "common/result.h"
#include "rpc/tls_context.h"

namespace trafmat {

struct HttpClientRequest {
  std::string method = "GET";
  std::string target;                          // Percent-encoded path and query.
  std::map<std::string, std::string> headers;  // Host and Content-Length are added.
  SharedBytes body;                            // Sent without copying.
};

struct HttpClientResponse {
  unsigned status = 0;
  std::map<std::string, std::string> headers;  // Names are in lower case.
  std::string body;
};

// One keep-alive HTTP/1.1 client connection. Use it from one executor, with at most one send and
// one receive in progress, and keep it alive until they end.
//
// Any HTTP status is a successful result. A failure (kUnavailable, kTimeout, or kUnauthenticated
// for a rejected certificate) closes the connection and discards all outstanding responses.
class HttpConnection {
 public:
  // receive_response returns kTooLarge for a longer body.
  static constexpr std::size_t kMaxBufferedBodyBytes = std::size_t{256} << 20;

  // Does not connect. `address` is host:port.
  explicit HttpConnection(std::string address, TlsContext tls = nullptr);
  HttpConnection(HttpConnection&& other) noexcept;
  HttpConnection& operator=(HttpConnection&& other) noexcept;
  ~HttpConnection();

  // send_request followed by receive_response.
  Task<Result<HttpClientResponse>> execute_request(HttpClientRequest request, Duration timeout);

  // Connects first if the connection is closed or the server closed it while it was idle. To
  // pipeline, send further requests before receiving the responses. `timeout` limits each stall.
  Task<Status> send_request(HttpClientRequest request, Duration timeout);

  // Receives the response to the oldest unanswered request, which may still be being sent.
  Task<Result<HttpClientResponse>> receive_response(Duration timeout);

  // To stream a body, call receive_header, then receive_body_part until it returns an empty string.
  Task<Result<HttpClientResponse>> receive_header(Duration timeout);
  Task<Result<std::string>> receive_body_part(Duration timeout);

  // Awaits `operation` of this connection. Whenever it has taken another `timeout`, requests
  // /healthz on a second connection, and fails the operation if that takes `timeout` too. A paused
  // or disconnected server sends no reset, so it looks like a slow request otherwise. Bytes of a
  // body, in either direction, count as a response.
  Task<Result<HttpClientResponse>> wait_while_responsive(Task<Result<HttpClientResponse>> operation,
                                                         Duration timeout);

  // Fails the operations in progress.
  void close();

  [[nodiscard]] const std::string& get_address() const { return address_; }

 private:
  struct Session;

  std::string address_;
  TlsContext tls_;
  std::shared_ptr<Session> session_;  // Operations in progress share it across close().
};

}  // namespace trafmat
