#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "capture/files/byte_source.h"
#include "capture/header_source.h"
#include "capture/ip_address.h"
#include "capture/sampling/sample_decoder.h"

namespace trafmat {

// Receives datagrams at `address`, "IPV4:PORT", "[IPV6]:PORT" or ":PORT", which means 127.0.0.1.
// Datagrams are ignored unless `senders` is empty or contains their source address. The protocols
// have no authentication, so any address but loopback requires `senders`.
// `load_index`, if set, is called once, before the first datagram is decoded.
Result<std::unique_ptr<HeaderSource>> open_udp_listener(std::string_view address,
                                                        std::vector<IpNetwork> senders,
                                                        std::unique_ptr<SampleDecoder> decoder,
                                                        const StopFlag& stop,
                                                        SampleIndexLoader load_index = {});

}  // namespace trafmat
