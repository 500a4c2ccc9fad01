#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "capture/decoding/captured_packet.h"
#include "capture/files/packet_reader.h"
#include "capture/sampling/sflow_stream.h"

// The flow samples of sFlow version 5.
namespace trafmat {

// Data formats of enterprise 0.
inline constexpr std::uint32_t kSflowRawHeaderRecord = 1;
inline constexpr std::uint32_t kSflowIpv4Record = 3;
inline constexpr std::uint32_t kSflowIpv6Record = 4;
inline constexpr std::size_t kSflowWordBytes = 4;

// Calls `visit(format, data)` for each element of a counted list of (format, length, data).
// Returns whether the list is complete and every call returned true.
template <typename Visitor>
[[gnu::always_inline]] inline bool visit_sflow_elements(PacketReader& reader, Visitor visit) {
  bool is_well_formed = true;
  for (std::uint32_t count = reader.read_u32(); count > 0 && !reader.is_overrun(); --count) {
    const auto [format, length] = reader.read_words<2>();
    is_well_formed &= visit(format, reader.read_bytes(round_up(length, kSflowWordBytes)));
  }
  return is_well_formed && !reader.is_overrun();
}

[[gnu::always_inline]] inline std::optional<LinkLayer> find_sflow_link_layer(
    std::uint32_t header_protocol) {
  if (header_protocol == 1) [[likely]] {
    return LinkLayer::kEthernet;
  }
  switch (header_protocol) {
    case 7:
    case 14:  // Packet over SONET.
      return LinkLayer::kPpp;
    case 11:
      return LinkLayer::kIpv4;
    case 12:
      return LinkLayer::kIpv6;
    case 13:
      return LinkLayer::kMpls;
    default:
      return std::nullopt;
  }
}

// The fixed fields of a flow sample. A data source or an interface is its ifIndex if it has one,
// and otherwise has a type in its upper 32 bits.
struct FlowSampleHeader {
  // As a data source, 0 means all ports.
  static constexpr std::uint64_t kUnknownInterface = 0;
  // The packet begins or ends in the device. Some agents also use it for an unknown interface.
  static constexpr std::uint64_t kInternalInterface = 0x3FFFFFFF;

  [[gnu::always_inline]] static FlowSampleHeader read_compact(PacketReader& reader) {
    const auto expand_id = [](std::uint64_t word, int index_bits) {
      return word >> index_bits << 32 | (word & ((1U << index_bits) - 1));
    };
    const auto [sequence, source, rate, pool, drops, input, output] = reader.read_words<7>();
    return {{expand_id(source, 24), sequence, drops},
            rate,
            expand_id(input, 30),
            expand_id(output, 30)};
  }

  [[gnu::always_inline]] static FlowSampleHeader read_expanded(PacketReader& reader) {
    const std::array words = reader.read_words<10>();
    const auto join_id = [&](std::size_t index) {
      return std::uint64_t{words[index]} << 32 | words[index + 1];
    };
    return {{join_id(1), words[0], words[5]}, words[3], join_id(6), join_id(8)};
  }

  [[nodiscard]] static bool is_port(std::uint64_t interface) {
    return interface != kUnknownInterface && interface != kInternalInterface;
  }

  // A packet with only one port was sampled there, also if the data source is that port's parent.
  [[nodiscard]] bool is_ingress() const {
    return is_port(input) && (input == counters.source_id || output == kInternalInterface);
  }
  [[nodiscard]] bool is_egress() const {
    return is_port(output) && (output == counters.source_id || input == kInternalInterface);
  }

  FlowSampleCounters counters;
  std::uint32_t sampling_rate = 0;
  std::uint64_t input = 0;
  std::uint64_t output = 0;
};

// Hashes of the fields of a sampled packet that forwarding leaves unchanged.
struct SampledPacketHashes {
  // `reader` is at the sample's records.
  static SampledPacketHashes compute_from(PacketReader reader);
  static SampledPacketHashes compute_from(const CapturedPacket& packet);

  std::uint64_t packet = 0;
  // Of the addresses, the length and more bytes of the payload, without the next two fields.
  std::uint64_t content = 0;
  std::uint32_t packet_id = 0;
  std::uint8_t hop_limit = 0;  // Routing does change this one.
  std::uint64_t origin = 0;    // Of the source address, or 0 unless the packet is IP.
  // The others are 0 unless the packet is unicast IP, whose addresses have a single origin.
  std::uint64_t link = 0;       // Of both addresses.
  std::uint64_t flow = 0;       // Also of the protocol and the ports.
  bool has_raw_header = false;  // Otherwise all packets of a flow can have one hash.
  // Whether a neighbor may balance the flow over several links by fields that no hash covers.
  bool has_subflows = false;
};

}  // namespace trafmat
