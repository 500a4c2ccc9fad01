#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "common/packet_details.h"
#include "common/result.h"

namespace trafmat {

// One record of a .hdrx stream, which extends that of a .hdr stream.
struct [[gnu::packed, gnu::may_alias]] HdrxRecord {
  static constexpr std::uint8_t kVersion = 1;
  static constexpr std::uint8_t kLacksPorts = 1;    // Only the protocol is known.
  static constexpr std::uint8_t kLacksService = 2;  // Not even that.

  // The inverse of parse_hdrx_records(), except that a high port becomes 65535.
  [[nodiscard]] static HdrxRecord from_packet(PacketHeader header, PacketDetails details);

  PacketHeader header{};
  std::uint8_t version = kVersion;
  std::uint8_t flags = 0;
  std::uint8_t protocol = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint32_t length = 0;
};
static_assert(sizeof(HdrxRecord) == 20);

// Ignores a partial record at the end.
[[nodiscard]] inline std::span<const HdrxRecord> as_hdrx_records(ByteSpan bytes) {
  return {reinterpret_cast<const HdrxRecord*>(bytes.data()), bytes.size() / sizeof(HdrxRecord)};
}

// Converts the leading well-formed `records`, and returns their number. Both outputs need room for
// all of them.
[[nodiscard]] std::size_t parse_hdrx_records(std::span<const HdrxRecord> records,
                                             PacketHeader* headers, PacketDetails* details);

// Says why `record`, at `index` of its stream, is malformed.
[[nodiscard]] Error make_hdrx_error(const HdrxRecord& record, std::uint64_t index);

// Returns whether `bytes` begins with a few well-formed records, and has no other one.
[[nodiscard]] bool resembles_hdrx(ByteSpan bytes);

}  // namespace trafmat
