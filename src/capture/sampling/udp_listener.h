#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "capture/files/byte_source.h"
#include "capture/ip_address.h"
#include "capture/record_source.h"

namespace trafmat {

// Receives datagrams at `address`, "IPV4:PORT", "[IPV6]:PORT" or ":PORT", which means 127.0.0.1.
// Datagrams are ignored unless `senders` is empty or contains their source address. The protocols
// have no authentication, so any address but loopback requires `senders`.
//
// Each record is an IPv6 packet with one datagram. RecordBatch::loss counts dropped datagrams.
// Once `stop` is set, the input ends after the queued datagrams.
Result<std::unique_ptr<RecordSource>> open_udp_listener(std::string_view address,
                                                        std::vector<IpNetwork> senders,
                                                        const StopFlag& stop);

}  // namespace trafmat
