#include "server/http/http_server.h"

#include <boost/asio/as_tuple.hpp>

#include "common/process.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxConnectionCount = 8192;
// Storage and RPC need the other descriptors.
constexpr std::size_t kDescriptorShareDivisor = 3;
// A connection can hold two of the largest headers, or TLS records, without being admitted.
constexpr std::size_t kMemoryBytesPerConnection = std::size_t{256} << 10;
// What the kernel buffers beyond this would hide a stalled client and escape the memory limit.
constexpr std::size_t kMaxUnsentKernelBytes = std::size_t{128} << 10;
constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);

constexpr std::string_view kQueryPrefix = "GET /v1/query?";

// Returns at most the size of kQueryPrefix, or nothing if the connection ends or stays idle.
Task<std::string> read_first_bytes(Stream& stream) {
  const StreamTimeout timeout(stream, kHttpIdleTimeout);
  std::string bytes(kQueryPrefix.size(), '\0');
  const auto [error, size] =
      co_await stream.async_read_some(asio::buffer(bytes), asio::as_tuple(asio::use_awaitable));
  co_return bytes.substr(0, size);
}

}  // namespace

HttpServer::HttpServer(ServiceContext& context, const HttpRouter& router, TlsContext tls)
    : resources_{context, router},
      tls_(std::move(tls)),
      listener_(context.runtime),
      connections_(std::min({kMaxConnectionCount, get_descriptor_limit() / kDescriptorShareDivisor,
                             context.memory.get_limit_bytes() / kMemoryBytesPerConnection}),
                   context.metrics.get_gauge("http_connections", "Open HTTP connections.")) {}

Status HttpServer::listen(const std::string& address) {
  return listener_.listen(address, tls_ != nullptr);
}

void HttpServer::start() {
  listener_.start([this](Stream stream) { return accept_connection(std::move(stream)); });
}

Task<> HttpServer::accept_connection(Stream stream) {
  stream.set_max_unsent_bytes(kMaxUnsentKernelBytes);
  const std::shared_ptr<AcceptedConnection> connection =
      connections_.add_connection(std::move(stream));
  if (!connection || !co_await connection->stream.accept_tls(tls_, kHandshakeTimeout)) {
    co_return;
  }
  std::string first_bytes = co_await read_first_bytes(connection->stream);
  if (first_bytes.empty()) {
    co_return;
  }
  // An analyst's connection must not wait for batches and layers on a general loop.
  if (first_bytes == kQueryPrefix) {
    connection->stream.set_executor(resources_.context.runtime.get_query_executor());
  }
  spawn_task(connection->stream.get_executor(),
             serve_connection(connection, std::move(first_bytes)));
}

Task<> HttpServer::serve_connection(std::shared_ptr<AcceptedConnection> connection,
                                    std::string first_bytes) {
  co_await serve_http_requests(resources_, *connection, first_bytes);
}

}  // namespace trafmat
