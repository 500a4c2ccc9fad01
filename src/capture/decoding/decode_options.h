#pragma once

#include <cstdint>

namespace trafmat {

enum class InputFormat : std::uint8_t {
  kHdr,
  kPcap,   // pcap, pcapng or ERF.
  kSflow,  // sFlow datagrams: in a capture, or from a UDP socket.
  kIpfix,  // IPFIX messages with packet sections, likewise.
};

// Which flow samples count, by where their data source sampled the packet.
enum class SflowDirection : std::uint8_t {
  kUnspecified,  // As kBoth, but the statistics count the samples that kOnce would leave out.
  // All but the egress samples of packets that entered where the same agent samples the ingress.
  kOnce,
  kIngress,
  kEgress,
  kBoth,
};

struct DecodeOptions {
  // Whether a tunnel's innermost packet counts, instead of the outermost.
  bool decapsulates = false;
  // If not 0, a larger TCP packet counts as the segments that offload merged into it.
  std::uint32_t mtu = 0;
  SflowDirection sflow_direction = SflowDirection::kUnspecified;
};

}  // namespace trafmat
