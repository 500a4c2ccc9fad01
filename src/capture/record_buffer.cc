#include "capture/record_buffer.h"

#include <cstring>
#include <utility>

#include "capture/decoding/packet_decoder.h"
#include "capture/files/capture_decoder.h"

namespace trafmat {
namespace {

// Spools store these structures. The layout is a BatchFields, the headers, their details, and then
// the packets.
struct BatchFields {
  std::uint64_t lost_packet_count = 0;
  std::uint64_t unknown_loss_count = 0;
  std::uint64_t unobserved_microseconds = 0;
  CaptureTime min_time = 0;
  CaptureTime max_time = 0;
  CaptureTime first_timestamp = 0;  // Precedes the first packet.
  std::uint32_t packet_count = 0;
  std::uint32_t header_count = 0;
  std::uint32_t first_interface_id = 0;
  std::uint8_t is_end = 0;  // 2 with RecordBatch::is_interrupted.
  // The next two are 0 in the spools of releases up to 0.3.0.
  std::uint8_t has_plain_ports = 0;
  std::uint16_t has_details = 0;

  [[nodiscard]] std::size_t get_detail_count() const { return has_details != 0 ? header_count : 0; }
};

// A packet is a PacketFields and its bytes, or else a plain IPv4 header and any ports, from the
// previous packet's interface. No LinkLayer equals the first byte of that. Its time to live and its
// checksum, which nothing reads, are replaced by the difference from the previous timestamp.
struct [[gnu::packed]] PacketFields {
  LinkLayer link_layer = LinkLayer::kEthernet;
  std::uint16_t interface_id = 0;
  std::uint32_t wire_bytes = 0;
  std::uint32_t captured_bytes = 0;
  CaptureTime timestamp = 0;
};

constexpr std::uint8_t kPlainTag = 0x45;
static_assert(static_cast<std::uint8_t>(LinkLayer::kMpls) < kPlainTag);
constexpr std::size_t kMaxPlainRecordBytes = kMinIpv4HeaderBytes + kPortPairBytes;
// The difference is a signed integer of 24 bits.
constexpr std::size_t kHighIntervalOffset = 8;
constexpr std::size_t kLowIntervalOffset = 10;

std::size_t get_plain_record_bytes(const std::uint8_t* ipv4_header, bool has_plain_ports = true) {
  const bool has_payload = boost::endian::load_big_u16(ipv4_header + 2) >= kMaxPlainRecordBytes;
  return has_plain_ports && has_payload ? kMaxPlainRecordBytes : kMinIpv4HeaderBytes;
}

// Removes the payload of the innermost packet, unless that changes what is found in `packet`.
CapturedPacket remove_payload(const CapturedPacket& packet, const DecodeOptions& options) {
  // Room for the IP options or extension headers, and the TCP header, of a merged packet.
  constexpr std::size_t kMergedHeaderBytes = 256;
  constexpr std::size_t kMaxIpv4HeaderBytes = 60;
  constexpr std::size_t kMaxUnexaminedBytes = 128;
  if (packet.bytes.size() <= kMaxUnexaminedBytes) {
    return packet;
  }
  const bool is_large = packet.get_wire_bytes() > get_mtu(options);
  const bool has_tunnels = options.decapsulates || is_large;
  const NetworkPacket inner = find_counted_packet(packet, has_tunnels);
  if (inner.bytes.empty()) {
    return packet;
  }
  const auto size = static_cast<std::size_t>(inner.bytes.data() - packet.bytes.data()) +
                    (is_large ? kMergedHeaderBytes : kMaxIpv4HeaderBytes + kPortPairBytes);
  CapturedPacket prefix = packet;
  prefix.wire_bytes = static_cast<std::uint32_t>(packet.get_wire_bytes());
  prefix.bytes = packet.bytes.first(std::min(size, packet.bytes.size()));
  const auto has_same_result = [&](bool opens_tunnels) {
    const NetworkPacket expected = find_counted_packet(packet, opens_tunnels);
    const NetworkPacket actual = find_counted_packet(prefix, opens_tunnels);
    return actual.status == expected.status && actual.bytes.data() == expected.bytes.data();
  };
  return has_same_result(false) && (!has_tunnels || has_same_result(true)) ? prefix : packet;
}

// Returns false if `bytes` does not consist of `count` packets.
bool check_packets(std::string_view bytes, std::size_t count, bool has_plain_ports) {
  for (; count != 0 && !bytes.empty(); --count) {
    std::size_t size = kMinIpv4HeaderBytes;
    if (static_cast<std::uint8_t>(bytes.front()) == kPlainTag) {
      size = bytes.size() < size
                 ? size
                 : get_plain_record_bytes(as_byte_span(bytes).data(), has_plain_ports);
    } else {
      if (bytes.size() < sizeof(PacketFields)) {
        return false;
      }
      const auto fields = load_unaligned<PacketFields>(bytes.data());
      if (fields.link_layer > LinkLayer::kMpls) {
        return false;
      }
      size = sizeof(PacketFields) + fields.captured_bytes;
    }
    if (size > bytes.size()) {
      return false;
    }
    bytes.remove_prefix(size);
  }
  return count == 0 && bytes.empty();
}

}  // namespace

RecordBuffer::RecordBuffer(const RecordBatch& batch, InputFormat format,
                           const DecodeOptions& options) {
  const bool keeps_payloads = has_samples(format) || options.decodes_as_first_release;
  const std::size_t max_plain_bytes = keeps_payloads ? 0 : get_max_plain_bytes(options);
  CaptureTime time = batch.packets.empty() ? 0 : batch.packets.front().timestamp;
  std::uint16_t interface_id = batch.packets.empty() ? 0 : batch.packets.front().interface;
  std::size_t size = sizeof(BatchFields) + batch.headers.size_bytes() + batch.details.size_bytes();
  // There is always room for the remaining packets as plain ones.
  bytes_.resize(size + (batch.packets.size() * kMaxPlainRecordBytes));
  store_unaligned(
      bytes_.data(),
      BatchFields{batch.loss.packet_count, batch.loss.unknown_loss_count,
                  batch.loss.unobserved_microseconds, batch.min_time, batch.max_time, time,
                  static_cast<std::uint32_t>(batch.packets.size()),
                  static_cast<std::uint32_t>(batch.headers.size()), interface_id,
                  static_cast<std::uint8_t>(batch.is_interrupted ? 2 : int{batch.is_end}), 1,
                  static_cast<std::uint16_t>(!batch.details.empty())});
  if (!batch.headers.empty()) {
    std::memcpy(&bytes_[sizeof(BatchFields)], batch.headers.data(), batch.headers.size_bytes());
  }
  if (!batch.details.empty()) {
    std::memcpy(&bytes_[size - batch.details.size_bytes()], batch.details.data(),
                batch.details.size_bytes());
  }
  for (const CapturedPacket& packet : batch.packets) {
    const std::uint8_t* ipv4_header =
        packet.get_wire_bytes() <= max_plain_bytes ? find_plain_ipv4_header(packet) : nullptr;
    const std::size_t plain_bytes =
        ipv4_header != nullptr ? get_plain_record_bytes(ipv4_header) : 0;
    // Such a packet's details depend on its sizes.
    if (ipv4_header != nullptr &&
        (!has_ipv4_total_length(ipv4_header) ||
         std::cmp_less(packet.bytes.data() + packet.bytes.size() - ipv4_header, plain_bytes)))
        [[unlikely]] {
      ipv4_header = nullptr;
    }
    const auto interval = static_cast<std::int64_t>(packet.timestamp - time);
    time = packet.timestamp;
    if (ipv4_header != nullptr && std::in_range<std::int8_t>(interval >> 16) &&
        packet.interface == interface_id) [[likely]] {
      char* record = &bytes_[size];
      std::memcpy(record, ipv4_header, kMinIpv4HeaderBytes);
      std::memcpy(record + plain_bytes - kPortPairBytes, ipv4_header + plain_bytes - kPortPairBytes,
                  kPortPairBytes);
      store_unaligned(record + kHighIntervalOffset, static_cast<std::int8_t>(interval >> 16));
      store_unaligned(record + kLowIntervalOffset, static_cast<std::uint16_t>(interval));
      size += plain_bytes;
      continue;
    }
    interface_id = packet.interface;
    const CapturedPacket kept = ipv4_header != nullptr
                                    ? CapturedPacket(LinkLayer::kRawIp, {ipv4_header, plain_bytes})
                                    : (keeps_payloads ? packet : remove_payload(packet, options));
    bytes_.resize(bytes_.size() - kMaxPlainRecordBytes + sizeof(PacketFields) + kept.bytes.size());
    store_unaligned(&bytes_[size],
                    PacketFields{kept.link_layer, interface_id, kept.wire_bytes,
                                 static_cast<std::uint32_t>(kept.bytes.size()), time});
    size += sizeof(PacketFields);
    std::ranges::copy(kept.bytes, bytes_.data() + size);
    size += kept.bytes.size();
  }
  bytes_.resize(size);
  bytes_.shrink_to_fit();
}

Result<RecordBuffer> RecordBuffer::parse_bytes(std::string bytes) {
  if (bytes.size() >= sizeof(BatchFields)) {
    const auto fields = load_unaligned<BatchFields>(bytes.data());
    const std::size_t offset = sizeof(BatchFields) + (fields.header_count * sizeof(PacketHeader)) +
                               (fields.get_detail_count() * sizeof(PacketDetails));
    if (offset <= bytes.size() && check_packets(std::string_view(bytes).substr(offset),
                                                fields.packet_count, fields.has_plain_ports != 0)) {
      RecordBuffer buffer;
      buffer.bytes_ = std::move(bytes);
      return buffer;
    }
  }
  return make_error(ErrorCode::kCorrupt, "{} bytes are no valid record buffer", bytes.size());
}

RecordBatch RecordBuffer::expand_bytes(std::string_view bytes,
                                       std::vector<CapturedPacket>& packets) {
  if (bytes.empty()) {
    return {};
  }
  const auto fields = load_unaligned<BatchFields>(bytes.data());
  const std::uint8_t* record = as_byte_span(bytes).data() + sizeof(BatchFields);
  const std::span headers(reinterpret_cast<const PacketHeader*>(record), fields.header_count);
  record += headers.size_bytes();
  const DetailSpan details(reinterpret_cast<const PacketDetails*>(record),
                           fields.get_detail_count());
  record += details.size_bytes();
  packets.resize(fields.packet_count);
  CaptureTime time = fields.first_timestamp;
  auto interface_id = static_cast<std::uint16_t>(fields.first_interface_id);
  for (CapturedPacket& packet : packets) {
    if (*record == kPlainTag) [[likely]] {
      time += static_cast<CaptureTime>(
          (std::int64_t{load_unaligned<std::int8_t>(record + kHighIntervalOffset)} << 16) +
          load_unaligned<std::uint16_t>(record + kLowIntervalOffset));
      packet.link_layer = LinkLayer::kRawIp;
      packet.wire_bytes = 0;
      packet.bytes = {record, get_plain_record_bytes(record, fields.has_plain_ports != 0)};
      record += packet.bytes.size();
    } else {
      const auto stored = load_unaligned<PacketFields>(record);
      time = stored.timestamp;
      interface_id = stored.interface_id;
      packet.link_layer = stored.link_layer;
      packet.wire_bytes = stored.wire_bytes;
      packet.bytes = {record + sizeof(PacketFields), stored.captured_bytes};
      record += sizeof(PacketFields) + stored.captured_bytes;
    }
    packet.timestamp = time;
    packet.interface = interface_id;
  }
  return {
      .packets = packets,
      .headers = headers,
      .loss = {fields.lost_packet_count, fields.unknown_loss_count, fields.unobserved_microseconds},
      .min_time = fields.min_time,
      .max_time = fields.max_time,
      .is_end = fields.is_end != 0,
      .details = details,
      .is_interrupted = fields.is_end == 2};
}

}  // namespace trafmat
