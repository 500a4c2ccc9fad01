#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <utility>

#include "capture/ip_address.h"

namespace trafmat {

enum class InputFormat : std::uint8_t {
  kHdr,    // Or .hdrx; see DecodeOptions.
  kPcap,   // pcap, pcapng or ERF.
  kSflow,  // sFlow datagrams: in a capture, or from a UDP socket.
  kIpfix,  // IPFIX messages with packet sections, likewise.
};

[[nodiscard]] constexpr bool has_samples(InputFormat format) {
  return format == InputFormat::kSflow || format == InputFormat::kIpfix;
}

// Which flow samples count, by where their data source sampled the packet.
enum class SflowDirection : std::uint8_t {
  // As kOnce, but until a port's second ingress sample only the same packet is left out. The
  // statistics count the samples left out as ambiguous.
  kUnspecified,
  // All but the egress samples of packets that entered where the same agent samples the ingress.
  kOnce,
  kIngress,
  kEgress,
  kBoth,
};

using SflowPort = std::pair<IpAddress, std::uint64_t>;  // An agent address and an ifIndex.

// Capture times in microseconds since 1970. `to` is exclusive.
struct CountedPeriod {
  [[nodiscard]] bool contains_time(std::uint64_t time) const { return from <= time && time < to; }
  [[nodiscard]] bool is_limited() const { return from != 0 || to != UINT64_MAX; }

  std::uint64_t from = 0;
  std::uint64_t to = UINT64_MAX;
};

struct DecodeOptions {
  // Whether a tunnel's innermost packet counts, instead of the outermost.
  bool decapsulates = false;
  // If not 0, a larger TCP packet counts as the segments that offload merged into it.
  std::uint32_t mtu = 0;
  SflowDirection sflow_direction = SflowDirection::kUnspecified;
  // The samples of packets that enter through these ports do not count. Without a value, agents
  // that sample the same traffic are refused.
  std::optional<std::set<SflowPort>> sflow_excluded_ports;
  // If not 0, the rate of the IPFIX records for which the exporter has stated none.
  std::uint32_t ipfix_sampling_rate = 0;
  // Whether IPFIX records count once each, instead of being refused, if no rate is stated at all.
  // Only for a caller that can report the rate as unknown.
  bool allows_unknown_rate = false;
  // Whether a capture may end with zeros in place of further records, as a preallocated file does.
  bool allows_padding = false;
  // Whether a capture gives the headers that release 0.1.0 found, to verify a cursor of it.
  bool decodes_as_first_release = false;
  // Whether a stream of InputFormat::kHdr has .hdrx records.
  bool is_hdrx = false;
  // Whether the caller needs PacketDetails. Samples have them in any case.
  bool keeps_details = true;
  // Other records give no headers, but their templates, rates and losses apply. Only for a caller
  // without a ledger, which would take them as sent.
  CountedPeriod period;
};

}  // namespace trafmat
