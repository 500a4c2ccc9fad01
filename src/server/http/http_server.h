#pragma once

#include <memory>
#include <string>

#include "common/service_context.h"
#include "rpc/listener.h"
#include "server/http/http_connection_table.h"
#include "server/http/http_router.h"
#include "server/http/http_session.h"

namespace trafmat {

// An HTTP/1.1 server with keep-alive and pipelining: the requests of a connection run
// concurrently and are answered in order.
class HttpServer {
 public:
  HttpServer(ServiceContext& context, const HttpRouter& router, TlsContext tls);

  // Binds `address` (host:port). Any address but loopback requires TLS.
  Status listen(const std::string& address);
  [[nodiscard]] const std::string& get_address() const { return listener_.get_address(); }

  void start();

 private:
  Task<> accept_connection(Stream stream);
  Task<> serve_connection(std::shared_ptr<AcceptedConnection> connection, std::string first_bytes);

  HttpResources resources_;
  TlsContext tls_;
  Listener listener_;
  HttpConnectionTable connections_;
};

}  // namespace trafmat
