#include "capture/decoding/segment_sizes.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <utility>

#include "capture/decoding/merged_packet.h"
#include "capture/files/packet_reader.h"

namespace trafmat {
namespace {

constexpr std::size_t kTcpHeaderBytes = 20;
constexpr std::uint8_t kPushFlag = 8;
constexpr std::size_t kGenerationSize = std::size_t{1} << 18;
constexpr std::size_t kFilterBytes = 1024;
// Linux raises a smaller announced size to this one.
constexpr std::uint32_t kMinSegmentBytes = 48;

bool has_tcp_header(const IpPayload& payload) {
  return payload.protocol == kTcpProtocol && !payload.is_fragment() &&
         payload.bytes.size() >= kTcpHeaderBytes;
}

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

// Returns the index and the mask of the filter's bit for both directions of an address pair.
std::pair<std::size_t, std::uint8_t> find_filter_bit(const IpPayload& payload) {
  const std::size_t size = payload.addresses.size() / 2;
  const std::uint64_t hash =
      XXH3_64bits(payload.addresses.data(), size) + XXH3_64bits(&payload.addresses[size], size);
  return {hash / 8 % kFilterBytes, static_cast<std::uint8_t>(1U << hash % 8)};
}

bool contains_pair(std::string_view filter, const IpPayload& payload) {
  if (filter.empty()) {
    return false;
  }
  const auto [index, mask] = find_filter_bit(payload);
  return (static_cast<std::uint8_t>(filter[index]) & mask) != 0;
}

void insert_pair(std::string& filter, const IpPayload& payload) {
  const auto [index, mask] = find_filter_bit(payload);
  filter.resize(kFilterBytes);
  filter[index] = static_cast<char>(static_cast<std::uint8_t>(filter[index]) | mask);
}

std::size_t count_header_bytes(const IpPayload& payload) {
  return payload.header_bytes + static_cast<std::size_t>(payload.bytes[12] >> 4) * 4;
}

// Returns the number of segments at `mtu`, and whether all are full. `mtu` and the packet's length
// must exceed its headers.
std::pair<std::size_t, bool> divide_data(const IpPayload& payload, std::uint32_t mtu) {
  const std::size_t header_bytes = count_header_bytes(payload);
  const std::size_t data_bytes = payload.header_bytes + payload.wire_bytes - header_bytes;
  const std::size_t segment_bytes = mtu - header_bytes;
  return {(data_bytes + segment_bytes - 1) / segment_bytes, data_bytes % segment_bytes == 0};
}

}  // namespace

SegmentSizes::SegmentSizes(std::uint32_t link_mtu, std::string_view earlier_filter)
    : link_mtu_(link_mtu),
      // A filter of another size excludes no pair.
      earlier_filter_(earlier_filter.empty() || earlier_filter.size() == kFilterBytes
                          ? std::string(earlier_filter)
                          : std::string(kFilterBytes, '\xff')),
      pair_filter_(earlier_filter_),
      min_mtu_(earlier_filter.empty() ? UINT32_MAX : link_mtu) {}

std::optional<SegmentSizes::ConnectionMtu> SegmentSizes::record_packet(
    const NetworkPacket& packet) {
  const std::optional<IpPayload> payload = find_ip_payload(packet);
  if (!payload || !has_tcp_header(*payload)) {
    return std::nullopt;
  }
  if ((payload->bytes[13] & kSynFlag) != 0) {
    const std::size_t header_bytes =
        kTcpHeaderBytes +
        (packet.status == HeaderStatus::kValid ? kMinIpv4HeaderBytes : kIpv6HeaderBytes);
    const std::optional<std::uint32_t> size = find_segment_size_option(payload->bytes);
    const std::uint64_t key = hash_direction(*payload, 0);
    const std::uint32_t mtu =
        size ? std::min(static_cast<std::uint32_t>(*size + header_bytes), link_mtu_) : link_mtu_;
    previous_.erase(key);
    if (mtu < link_mtu_) {
      insert_pair(pair_filter_, *payload);
    }
    if (mtu < link_mtu_ || contains_pair(earlier_filter_, *payload)) {
      insert_sender(key, {mtu});
    } else {
      current_.erase(key);
    }
    return std::nullopt;
  }
  const std::size_t total_bytes = payload->header_bytes + payload->wire_bytes;
  if (total_bytes <= min_mtu_) {
    return std::nullopt;
  }
  const Sender* receiver = find_sender(hash_direction(*payload, 1));
  const bool has_receiver = receiver != nullptr;
  ConnectionMtu mtu{has_receiver ? receiver->mtu : link_mtu_};
  // A sender may exceed the size that it has announced itself, so that proves no merge.
  if (total_bytes > mtu.bytes || is_offloaded_tcp(packet)) {
    if (Sender* sender = find_sender(hash_direction(*payload, 0))) {
      mtu = select_mtu(*payload, *sender, mtu.bytes);
    } else if (!has_receiver && depends_on_earlier_handshake(*payload)) {
      mtu.has_earlier_handshake = mtu.is_upper_bound = true;
    }
  }
  return mtu.is_upper_bound || (mtu.bytes < link_mtu_ && total_bytes > mtu.bytes)
             ? std::optional(mtu)
             : std::nullopt;
}

bool SegmentSizes::depends_on_earlier_handshake(const IpPayload& payload) const {
  const auto has_sender = [&](std::size_t sender_index) {
    const std::uint64_t key = hash_direction(payload, sender_index);
    return current_.contains(key) || previous_.contains(key);
  };
  return payload.header_bytes + payload.wire_bytes > link_mtu_ && has_tcp_header(payload) &&
         link_mtu_ > count_header_bytes(payload) && contains_pair(earlier_filter_, payload) &&
         !divide_data(payload, link_mtu_).second && !has_sender(0) && !has_sender(1);
}

SegmentSizes::ConnectionMtu SegmentSizes::select_mtu(const IpPayload& payload, Sender& sender,
                                                     std::uint32_t receiver_mtu) {
  if (sender.mtu >= receiver_mtu || sender.mtu <= count_header_bytes(payload) ||
      payload.header_bytes + payload.wire_bytes <= sender.mtu) {
    return {receiver_mtu};
  }
  const auto [sender_count, fits_sender] = divide_data(payload, sender.mtu);
  const auto [receiver_count, fits_receiver] = divide_data(payload, receiver_mtu);
  const bool had_conflict = sender.fits_own_size && sender.fits_receiver_size;
  const bool fits_only_sender = fits_sender && !fits_receiver;
  sender.fits_own_size |= fits_only_sender;
  // A single segment that ends a write has the application's size, and otherwise TCP's.
  const bool ends_write = (payload.bytes[13] & kPushFlag) != 0;
  sender.fits_receiver_size |= fits_receiver && (receiver_count > 1 || !ends_write) && !fits_sender;
  if (sender.fits_own_size != sender.fits_receiver_size) {
    return {sender.fits_own_size ? sender.mtu : receiver_mtu};
  }
  // The packet that shows a conflict also stands for the earlier ones, whose count is now in doubt.
  const bool is_new_conflict = sender.fits_own_size && !had_conflict;
  return fits_only_sender
             ? ConnectionMtu{sender.mtu, is_new_conflict}
             : ConnectionMtu{receiver_mtu, is_new_conflict || sender_count != receiver_count};
}

SegmentSizes::Sender* SegmentSizes::find_sender(std::uint64_t key) {
  if (const auto entry = current_.find(key); entry != current_.end()) {
    return &entry->second;
  }
  const auto entry = previous_.find(key);
  if (entry == previous_.end()) {
    return nullptr;
  }
  const Sender sender = entry->second;
  previous_.erase(entry);
  return &insert_sender(key, sender);
}

SegmentSizes::Sender& SegmentSizes::insert_sender(std::uint64_t key, Sender sender) {
  if (current_.size() >= kGenerationSize) {
    std::swap(current_, previous_);
    current_.clear();
  }
  min_mtu_ = sender.mtu < link_mtu_ ? std::min(min_mtu_, sender.mtu) : min_mtu_;
  return current_[key] = sender;
}

}  // namespace trafmat
