#pragma once

#include <functional>
#include <string>

#include "common/runtime.h"
#include "rpc/stream.h"

namespace trafmat {

// A listening TCP socket.
class Listener {
 public:
  using ConnectionHandler = std::function<Task<>(Stream)>;

  explicit Listener(Runtime& runtime);

  // Binds `address` (host:port; port 0 selects a free one). Returns kInvalidArgument for an
  // address other than loopback unless `has_tls`.
  Status listen(const std::string& address, bool has_tls);

  // The host given to listen() and the bound port.
  [[nodiscard]] const std::string& get_address() const { return address_; }

  // Runs `handler` for each connection, on the general loops in rotation, until the runtime stops.
  // The handler calls Stream::accept_tls.
  void start(ConnectionHandler handler);

  // As above, but every handler runs on `executor`.
  void start(Executor executor, ConnectionHandler handler);

 private:
  Task<> accept_connections();

  Runtime& runtime_;
  asio::ip::tcp::acceptor acceptor_;
  std::string address_;
  ConnectionHandler handler_;
  Executor handler_executor_;  // Null selects the general loops.
};

}  // namespace trafmat
