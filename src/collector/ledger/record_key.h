#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/decode_options.h"
#include "common/packet_header.h"

namespace trafmat {

// Identifies a captured record in every copy of its capture, whatever the file format, the link
// layer, the snapshot length and the decoding options. Different packets can have equal keys.
// `hash` depends on real addresses and has no secret, so it must be stored only encrypted.
struct RecordKey {
  // Whether both can be one record. An unnamed interface can be any interface.
  [[nodiscard]] bool matches(const RecordKey& other) const {
    return time == other.time && hash == other.hash &&
           may_be_same_interface(interface, other.interface);
  }
  auto operator<=>(const RecordKey&) const = default;

  CaptureTime time = 0;
  std::uint32_t hash = 0;
  InterfaceId interface = kUnnamedInterface;
};

// For a header of a .hdr input, which has no time. A spool does not keep the addresses of an
// invalid header, so they are left out.
[[nodiscard]] inline RecordKey make_header_key(const PacketHeader& header) {
  const std::uint64_t link = std::uint64_t{header.source} << 32 | header.destination;
  return {.time = header.status == 0 ? link : 0, .hash = header.status};
}

// Replaces `keys` by the key of each packet. The hash covers the length, identification, fragment
// field, protocol and addresses of the outermost IPv4 header, or else the first 20 bytes of the
// network header. For sFlow and IPFIX it also covers the UDP ports and 28 bytes of the payload.
// Ledgers store the results, so the function must never change.
void compute_record_keys(std::span<const CapturedPacket> packets, InputFormat format,
                         std::vector<RecordKey>& keys);
// Likewise, for as many `keys` as packets.
void compute_record_keys(std::span<const CapturedPacket> packets, InputFormat format,
                         std::span<RecordKey> keys);

}  // namespace trafmat
