#include "collector/ledger/exporter_ranges.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "capture/decoding/ip_packet.h"
#include "capture/decoding/link_decoder.h"
#include "capture/files/packet_reader.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kSflowVersion = 5;
constexpr std::uint32_t kIpfixVersion = 10;
// A datagram that is more than 60 s before its exporter's last one begins a new run.
constexpr std::uint64_t kMaxReorderDistance = std::uint64_t{60'000} << 32;
// A range keeps the last 12 days, so that it never spans the wraparound of 49 days.
constexpr std::uint64_t kMaxRangeLength = std::uint64_t{1} << 62;

DatagramPosition make_position(ByteSpan address, std::uint32_t id, std::uint32_t time_ms,
                               std::uint32_t sequence) {
  return {XXH3_64bits_withSeed(address.data(), address.size(), id),
          std::uint64_t{time_ms} << 32 | sequence};
}

}  // namespace

std::optional<DatagramPosition> find_datagram_position(const CapturedPacket& packet,
                                                       InputFormat format) {
  const std::optional<IpPayload> payload = find_ip_payload(find_network_packet(packet));
  const std::optional<UdpDatagram> datagram = payload ? find_udp_datagram(*payload) : std::nullopt;
  if (!payload || !datagram || payload->is_fragment()) {
    return std::nullopt;
  }
  const ByteSpan sender = payload->addresses.first(payload->addresses.size() / 2);
  PacketReader reader(datagram->payload);
  if (format == InputFormat::kIpfix) {
    const auto [version_and_length, export_seconds, sequence, domain] = reader.read_words<4>();
    return version_and_length >> 16 == kIpfixVersion
               ? std::optional(make_position(sender, domain, export_seconds * 1000, sequence))
               : std::nullopt;
  }
  constexpr std::array<std::size_t, 3> kAddressBytes{0, 4, 16};
  const auto [version, address_type] = reader.read_words<2>();
  if (version != kSflowVersion || address_type >= kAddressBytes.size()) {
    return std::nullopt;
  }
  const ByteSpan agent = reader.read_bytes(kAddressBytes[address_type]);
  const auto [sub_agent, sequence, uptime_ms] = reader.read_words<3>();
  // Switches that were given no agent address share one.
  const bool has_agent = std::ranges::any_of(agent, [](std::uint8_t byte) { return byte != 0; });
  return reader.is_overrun() ? std::nullopt
                             : std::optional(make_position(has_agent ? agent : sender, sub_agent,
                                                           uptime_ms, sequence));
}

void ExporterRanges::add_datagram(const DatagramPosition& datagram) {
  const auto [exporter, position] = datagram;
  const auto range = std::ranges::lower_bound(ranges, exporter, {}, &Range::exporter);
  if (range == ranges.end() || range->exporter != exporter) {
    if (ranges.size() < kMaxExporterCount) {
      ranges.insert(range, {exporter, position, position});
    }
  } else if (position - range->last <= kMaxRangeLength) {
    range->last = position;
    range->first = position - std::min(position - range->first, kMaxRangeLength);
  } else if (range->last - position > kMaxReorderDistance) {
    *range = {exporter, position, position};
  } else if (!range->contains(position)) {
    range->first = position;
  }
}

bool ExporterRanges::contains(const DatagramPosition& datagram) const {
  const auto range = std::ranges::lower_bound(ranges, datagram.exporter, {}, &Range::exporter);
  return range != ranges.end() && range->exporter == datagram.exporter &&
         range->contains(datagram.position);
}

bool ExporterRanges::intersects(const ExporterRanges& other) const {
  const auto contains_beginning = [](const ExporterRanges& outer, const ExporterRanges& inner) {
    return std::ranges::any_of(inner.ranges, [&](const Range& range) {
      return outer.contains({range.exporter, range.first});
    });
  };
  return contains_beginning(*this, other) || contains_beginning(other, *this);
}

}  // namespace trafmat
