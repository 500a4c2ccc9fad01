#pragma once

#include <optional>

#include "rpc/send_window.h"

namespace trafmat {

// Returns nullopt if the connection of `socket` is closed.
[[nodiscard]] std::optional<SendWindow::Sample> sample_tcp_socket(int socket);

// Makes writes wait while about `limit_bytes` are unacknowledged. With nullopt, the kernel chooses
// the limit again.
void limit_tcp_socket(int socket, std::optional<std::size_t> limit_bytes);

}  // namespace trafmat
