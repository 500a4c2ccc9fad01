#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "capture/decoding/captured_packet.h"
#include "capture/files/packet_reader.h"

namespace trafmat {

// The header of a record in Endace's Extensible Record Format.
struct ErfHeader {
  static constexpr std::size_t kFixedBytes = 16;

  // Consumes the header, its extensions and any padding before the packet.
  static ErfHeader read_from(PacketReader& reader);

  CaptureTime timestamp = 0;
  std::uint8_t type = 0;
  std::optional<LinkLayer> link_layer;  // Unset unless `type` is a supported kind of packet.
  bool is_metadata = false;             // Provenance or padding.
  std::size_t record_bytes = 0;
  std::size_t wire_bytes = 0;
  std::uint16_t lost_packet_count = 0;  // Since the previous record. Saturates.
};

// Returns whether `bytes` holds the headers of `record_count` consecutive, plausible records whose
// time advances.
[[nodiscard]] bool begins_with_erf_records(ByteSpan bytes, int record_count);

}  // namespace trafmat
