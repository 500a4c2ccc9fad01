#include "unit/control/tcp_proxy.h"

#include <array>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>
#include <random>

namespace trafmat {

TcpProxy::TcpProxy(Runtime& runtime, std::string target_address)
    : listener_(runtime), target_address_(std::move(target_address)) {
  TRAFMAT_CHECK(listener_.listen("127.0.0.1:0", /*has_tls=*/false).ok());
  listener_.start([this](Stream client) { return forward_connection(std::move(client)); });
}

Task<> TcpProxy::forward_connection(Stream client) {
  co_await wait_until_unblocked();
  auto server = co_await Stream::connect(target_address_, nullptr, std::chrono::minutes(1));
  if (server.ok()) {
    const auto client_side = std::make_shared<Stream>(std::move(client));
    const auto server_side = std::make_shared<Stream>(std::move(*server));
    spawn_task(client_side->get_executor(), copy_bytes(client_side, server_side));
    co_await copy_bytes(server_side, client_side);
  }
}

Task<> TcpProxy::copy_bytes(std::shared_ptr<Stream> source, std::shared_ptr<Stream> target) {
  std::array<char, 16384> buffer{};
  boost::system::error_code error;
  auto token = asio::redirect_error(asio::use_awaitable, error);
  std::minstd_rand random(std::random_device{}());
  while (!error) {
    const std::size_t byte_count = co_await source->async_read_some(asio::buffer(buffer), token);
    if (const Duration max_delay = max_delay_; max_delay > Duration::zero()) {
      co_await sleep_for(Duration(random() % max_delay.count()));
    }
    co_await wait_until_unblocked();
    if (!error) {
      co_await asio::async_write(*target, asio::buffer(buffer, byte_count), token);
    }
  }
  target->close();
}

Task<> TcpProxy::wait_until_unblocked() {
  while (is_blocked_) {
    co_await sleep_for(std::chrono::milliseconds(20));
  }
}

}  // namespace trafmat
