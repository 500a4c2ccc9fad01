#pragma once

#include <memory>
#include <string>

#include "capture/byte_source.h"
#include "capture/header_source.h"

namespace trafmat {

// Returns whether `name` is a network interface or the pseudo-interface "any".
[[nodiscard]] bool is_network_interface(const std::string& name);

// Captures in promiscuous mode, which needs CAP_NET_RAW. Once `stop` is set, the source returns
// the packets that the kernel has already captured and then ends.
Result<std::unique_ptr<HeaderSource>> open_interface_source(const std::string& name,
                                                            const StopFlag& stop,
                                                            int kernel_buffer_bytes = 128 << 20);

}  // namespace trafmat
