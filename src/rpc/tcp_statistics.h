#pragma once

#include <cstdint>
#include <optional>

#include "rpc/send_window.h"

namespace trafmat {

// Returns nullopt if the connection of `socket` is closed.
[[nodiscard]] std::optional<SendWindow::Sample> sample_tcp_socket(int socket);

// Returns how many bytes the peer has acknowledged, also selectively, or 0 if the connection is
// closed.
[[nodiscard]] std::uint64_t count_acknowledged_bytes(int socket);

}  // namespace trafmat
