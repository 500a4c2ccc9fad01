#include "capture/files/erf_record.h"

namespace trafmat {
namespace {

constexpr std::uint8_t kHasExtension = 0x80;

enum ErfType : std::uint8_t {
  kHdlc = 1,
  kEthernet = 2,
  kColorHdlc = 10,
  kColorEthernet = 11,
  kDsmColorHdlc = 15,
  kDsmColorEthernet = 16,
  kColorHashHdlc = 19,
  kColorHashEthernet = 20,
  kIpv4 = 22,
  kIpv6 = 23,
  kProvenance = 27,
  kPadding = 48,
};

std::optional<LinkLayer> find_link_layer(std::uint8_t type) {
  switch (type) {
    case kEthernet:
    case kColorEthernet:
    case kDsmColorEthernet:
    case kColorHashEthernet:
      return LinkLayer::kEthernet;
    case kHdlc:
    case kColorHdlc:
    case kDsmColorHdlc:
    case kColorHashHdlc:
      return LinkLayer::kCiscoHdlc;
    case kIpv4:
    case kIpv6:
      return LinkLayer::kRawIp;
    default:
      return std::nullopt;
  }
}

}  // namespace

ErfHeader ErfHeader::read_from(PacketReader& reader) {
  // Little-endian fixed point. Rounding to nanoseconds first undoes a converter's rounding.
  const std::uint64_t fraction = boost::endian::endian_reverse(reader.read_u32());
  const std::uint64_t seconds = boost::endian::endian_reverse(reader.read_u32());
  const std::uint64_t nanoseconds = (fraction * 1'000'000'000 + (std::uint64_t{1} << 31)) >> 32;
  ErfHeader header{.timestamp = seconds * kMicrosecondsPerSecond + nanoseconds / 1000};
  std::uint8_t type_field = reader.read_u8();
  header.type = type_field & ~kHasExtension;
  header.link_layer = find_link_layer(header.type);
  header.is_metadata = header.type == kProvenance || header.type == kPadding;
  reader.skip_bytes(1);  // Flags.
  header.record_bytes = reader.read_u16();
  const std::uint16_t loss_or_color = reader.read_u16();
  if (header.type == kHdlc || header.type == kEthernet || header.link_layer == LinkLayer::kRawIp) {
    header.lost_packet_count = loss_or_color;
  }
  header.wire_bytes = reader.read_u16();
  while ((type_field & kHasExtension) != 0) {
    type_field = reader.read_u8();
    reader.skip_bytes(7);
  }
  reader.skip_bytes(header.link_layer == LinkLayer::kEthernet ? 2 : 0);
  return header;
}

}  // namespace trafmat
