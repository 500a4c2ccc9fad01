#include "rpc/listener.h"

#include <spdlog/spdlog.h>

#include <boost/asio/redirect_error.hpp>

#include "rpc/address.h"

namespace trafmat {

using asio::ip::tcp;

Listener::Listener(Runtime& runtime)
    : runtime_(runtime), acceptor_(runtime.get_control_executor()) {}

Status Listener::listen(const std::string& address, bool has_tls) {
  TRAFMAT_ASSIGN(HostPort local, parse_host_port(address));
  if (!has_tls && !local.is_loopback()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address={} is not a loopback address, so it requires TLS", address);
  }
  try {
    tcp::resolver resolver(acceptor_.get_executor());
    const auto entries =
        resolver.resolve(local.host, std::to_string(local.port), tcp::resolver::passive);
    acceptor_ = tcp::acceptor(acceptor_.get_executor(), entries.begin()->endpoint());
    local.port = acceptor_.local_endpoint().port();
  } catch (const boost::system::system_error& exception) {
    return make_error(ErrorCode::kIoError, "listen on {}: {}", address, exception.code().message());
  }
  address_ = format_host_port(local);
  return {};
}

void Listener::start(ConnectionHandler handler) {
  TRAFMAT_CHECK(acceptor_.is_open(), "listen() must succeed before start()");
  handler_ = std::move(handler);
  spawn_task(acceptor_.get_executor(), accept_connections());
}

void Listener::start(Executor executor, ConnectionHandler handler) {
  handler_executor_ = std::move(executor);
  start(std::move(handler));
}

Task<> Listener::accept_connections() {
  while (true) {
    const Executor executor = handler_executor_ ? handler_executor_ : runtime_.get_next_executor();
    tcp::socket socket(executor);
    boost::system::error_code error;
    co_await acceptor_.async_accept(socket, asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      // Typically the descriptor limit. The connection stays in the backlog.
      spdlog::warn("accept on {}: {}", address_, error.message());
      co_await sleep_for(std::chrono::milliseconds(250));
    } else {
      spawn_task(executor, [this, stream = Stream(std::move(socket))]() mutable {
        return handler_(std::move(stream));
      });
    }
  }
}

}  // namespace trafmat
