#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "capture/byte_source.h"
#include "capture/header_source.h"

namespace trafmat {

// Receives sFlow datagrams at `address`, "[IPv4 address]:port", where an omitted address means
// 127.0.0.1. Datagrams are ignored unless `senders` is empty or has their source address. sFlow
// has no authentication, so any address but loopback requires `senders`.
Result<std::unique_ptr<HeaderSource>> open_sflow_listener(std::string_view address,
                                                          std::vector<std::uint32_t> senders,
                                                          const StopFlag& stop);

}  // namespace trafmat
