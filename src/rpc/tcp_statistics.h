#pragma once

#include <optional>

#include "rpc/send_window.h"

namespace trafmat {

// Returns nullopt if the connection of `socket` is closed.
[[nodiscard]] std::optional<SendWindow::Sample> sample_tcp_socket(int socket);

}  // namespace trafmat
