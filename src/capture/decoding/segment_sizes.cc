#include "capture/decoding/segment_sizes.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <utility>

#include "capture/decoding/merged_packet.h"
#include "capture/files/packet_reader.h"

namespace trafmat {
namespace {

constexpr std::size_t kTcpHeaderBytes = 20;
constexpr std::size_t kGenerationSize = std::size_t{1} << 18;
// Linux raises a smaller announced size to this one.
constexpr std::uint32_t kMinSegmentBytes = 48;

// `tcp` has at least the fixed header.
std::optional<std::uint32_t> find_segment_size_option(ByteSpan tcp) {
  enum Option : std::uint8_t { kEnd, kNoOperation, kMaximumSegmentSize };
  const std::size_t header_bytes =
      std::clamp(static_cast<std::size_t>(tcp[12] >> 4) * 4, kTcpHeaderBytes, tcp.size());
  PacketReader reader(tcp.first(header_bytes).subspan(kTcpHeaderBytes));
  for (std::uint8_t kind = reader.read_u8(); kind != kEnd && !reader.is_overrun();
       kind = reader.read_u8()) {
    const std::size_t length = kind == kNoOperation ? 2 : reader.read_u8();
    const ByteSpan value = reader.read_bytes(std::max<std::size_t>(length, 2) - 2);
    if (kind == kMaximumSegmentSize && value.size() == 2) {
      return std::max<std::uint32_t>(boost::endian::load_big_u16(value.data()), kMinSegmentBytes);
    }
  }
  return std::nullopt;
}

// Identifies the direction of a connection from the endpoint with `sender_index`, which is 0 or 1.
std::uint64_t hash_direction(const IpPayload& payload, std::size_t sender_index) {
  const std::size_t size = payload.addresses.size() / 2;
  std::uint64_t hash = 0;
  for (const std::size_t index : {sender_index, 1 - sender_index}) {
    hash = XXH3_64bits_withSeed(&payload.addresses[index * size], size,
                                hash + boost::endian::load_big_u16(&payload.bytes[2 * index]));
  }
  return hash;
}

}  // namespace

std::optional<SegmentSizes::ConnectionMtu> SegmentSizes::record_packet(
    const NetworkPacket& packet) {
  const std::optional<IpPayload> payload = find_ip_payload(packet);
  if (!payload || payload->protocol != kTcpProtocol || payload->is_fragment() ||
      payload->bytes.size() < kTcpHeaderBytes) {
    return std::nullopt;
  }
  if ((payload->bytes[13] & kSynFlag) != 0) {
    const std::size_t header_bytes =
        kTcpHeaderBytes +
        (packet.status == HeaderStatus::kValid ? kMinIpv4HeaderBytes : kIpv6HeaderBytes);
    const std::optional<std::uint32_t> size = find_segment_size_option(payload->bytes);
    const std::uint64_t key = hash_direction(*payload, 0);
    set_mtu(key, size ? static_cast<std::uint32_t>(*size + header_bytes) : link_mtu_);
    set_mtu(key + 1, link_mtu_);
    return std::nullopt;
  }
  const std::size_t total_bytes = payload->header_bytes + payload->wire_bytes;
  if (total_bytes <= min_mtu_) {
    return std::nullopt;
  }
  ConnectionMtu mtu{find_mtu(hash_direction(*payload, 1))};
  // A sender may exceed the size that it has announced itself, so that proves no merge.
  if (total_bytes > mtu.bytes || is_offloaded_tcp(packet)) {
    mtu = select_mtu(*payload, hash_direction(*payload, 0), mtu.bytes);
  }
  return mtu.is_upper_bound || (mtu.bytes < link_mtu_ && total_bytes > mtu.bytes)
             ? std::optional(mtu)
             : std::nullopt;
}

SegmentSizes::ConnectionMtu SegmentSizes::select_mtu(const IpPayload& payload, std::uint64_t key,
                                                     std::uint32_t receiver_mtu) {
  const std::uint32_t sender_mtu = find_mtu(key);
  const std::size_t header_bytes =
      payload.header_bytes + static_cast<std::size_t>(payload.bytes[12] >> 4) * 4;
  const std::size_t total_bytes = payload.header_bytes + payload.wire_bytes;
  if (sender_mtu >= receiver_mtu || sender_mtu <= header_bytes || total_bytes <= sender_mtu) {
    return {receiver_mtu};
  }
  const auto divide_data = [&](std::uint32_t mtu) {
    const std::size_t data_bytes = total_bytes - header_bytes;
    const std::size_t segment_bytes = mtu - header_bytes;
    return std::pair((data_bytes + segment_bytes - 1) / segment_bytes,
                     data_bytes % segment_bytes == 0);
  };
  const auto [sender_count, fits_sender] = divide_data(sender_mtu);
  const auto [receiver_count, fits_receiver] = divide_data(receiver_mtu);
  const bool is_sender_confirmed = find_mtu(key + 1) == sender_mtu;
  const bool fits_only_receiver = fits_receiver && receiver_count > 1 && !fits_sender;
  // Once packets have fitted both sizes, neither is confirmed again. `key + 1` then has this value.
  const std::uint32_t conflict_marker = sender_mtu - 1;
  if ((is_sender_confirmed && fits_only_receiver) || find_mtu(key + 1) == conflict_marker) {
    set_mtu(key + 1, conflict_marker);
    return fits_sender && !fits_receiver
               ? ConnectionMtu{sender_mtu}
               : ConnectionMtu{receiver_mtu, sender_count != receiver_count};
  }
  if (fits_only_receiver) {
    set_mtu(key, link_mtu_);
    return {receiver_mtu};
  }
  if (is_sender_confirmed || (fits_sender && !fits_receiver)) {
    set_mtu(key + 1, sender_mtu);
    return {sender_mtu};
  }
  return {receiver_mtu, sender_count != receiver_count};
}

std::uint32_t SegmentSizes::find_mtu(std::uint64_t key) {
  if (const auto entry = current_.find(key); entry != current_.end()) {
    return entry->second;
  }
  const auto entry = previous_.find(key);
  if (entry == previous_.end()) {
    return link_mtu_;
  }
  const std::uint32_t mtu = entry->second;
  set_mtu(key, mtu);
  return mtu;
}

void SegmentSizes::set_mtu(std::uint64_t key, std::uint32_t mtu) {
  previous_.erase(key);
  if (mtu >= link_mtu_) {
    current_.erase(key);
    return;
  }
  if (current_.size() >= kGenerationSize) {
    std::swap(current_, previous_);
    current_.clear();
  }
  current_[key] = mtu;
  min_mtu_ = std::min(min_mtu_, mtu);
}

}  // namespace trafmat
