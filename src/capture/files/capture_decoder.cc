#include "capture/files/capture_decoder.h"

#include <algorithm>

#include "capture/decoding/link_decoder.h"
#include "capture/decoding/merged_packet.h"
#include "capture/decoding/packet_decoder.h"

namespace trafmat {
namespace {

// The fast path: decodes the leading packets that are plain and at most `max_wire_bytes` long, and
// returns their number.
std::size_t decode_plain_packets(std::span<const CapturedPacket> packets,
                                 std::size_t max_wire_bytes, PacketHeader* headers,
                                 CaptureTime* timestamps) {
  const CaptureTime* const first_timestamp = timestamps;
  for (const CapturedPacket& packet : packets) {
    const std::uint8_t* ipv4_header = find_plain_ipv4_header(packet);
    if (ipv4_header == nullptr || packet.get_wire_bytes() > max_wire_bytes) [[unlikely]] {
      break;
    }
    *timestamps++ = packet.timestamp;
    *headers++ = read_ipv4_addresses(ipv4_header);
  }
  return static_cast<std::size_t>(timestamps - first_timestamp);
}

}  // namespace

std::size_t CaptureDecoder::decode_packets(std::span<const CapturedPacket> packets,
                                           HeaderBatch& batch) {
  constexpr std::size_t kMaxAddedHeaderCount = std::size_t{1} << 18;
  constexpr std::size_t kTaggedEthernetBytes = 18;
  while (steps_[step_index_].header_end <= header_count_) {
    ++step_index_;
  }
  const DecodingStep& step = steps_[step_index_];
  options_.mtu = step.mtu;
  options_.decapsulates = step.decapsulates != 0;
  const std::uint64_t remaining_count = step.header_end - header_count_;
  packets = packets.first(std::min<std::uint64_t>(packets.size(), remaining_count));
  const std::size_t max_plain_bytes = options_.decapsulates ? 0 : kTaggedEthernetBytes + get_mtu();
  const auto resize_batch = [&](std::size_t size) {
    batch.headers.resize(size);
    batch.timestamps.resize(size);
  };
  resize_batch(packets.size());
  const std::uint64_t initial_merged_count = merged_packet_count_;
  std::size_t packet_count = 0;
  std::size_t added_count = 0;  // The headers beyond one per packet.
  // Added headers bring the end of the step closer, so the next call computes it again.
  while (merged_packet_count_ == initial_merged_count &&
         added_count <=
             std::min<std::uint64_t>(kMaxAddedHeaderCount, remaining_count - packets.size())) {
    packet_count += decode_plain_packets(packets.subspan(packet_count), max_plain_bytes,
                                         batch.headers.data() + packet_count + added_count,
                                         batch.timestamps.data() + packet_count + added_count);
    if (packet_count == packets.size()) {
      break;
    }
    const std::size_t index = packet_count + added_count;
    const CapturedPacket& packet = packets[packet_count++];
    const NetworkPacket network = options_.decodes_as_first_release
                                      ? find_first_release_packet(packet)
                                      : find_counted_packet(packet, options_.decapsulates);
    const std::size_t count = count_headers(packet, network);
    if (count > 1) {
      added_count += count - 1;
      resize_batch(packets.size() + added_count);
    }
    std::fill_n(&batch.headers[index], count, network.get_header());
    std::fill_n(&batch.timestamps[index], count, packet.timestamp);
  }
  resize_batch(packet_count + added_count);
  header_count_ += packet_count + added_count;
  probe_.inspect_packets(packets.first(packet_count));
  return packet_count;
}

void CaptureDecoder::add_statistics(InputStatistics& statistics) const {
  statistics.merged_packet_count += merged_packet_count_;
  statistics.undecoded_payload = probe_.find_dominant_payload(options_.decapsulates);
}

std::size_t CaptureDecoder::get_mtu() const {
  return options_.mtu != 0 ? options_.mtu : kEthernetMtu;
}

std::size_t CaptureDecoder::count_headers(const CapturedPacket& packet,
                                          const NetworkPacket& network) {
  const auto get_size = [](const NetworkPacket& part) {
    return part.bytes.size() + part.uncaptured_bytes;
  };
  if (packet.get_wire_bytes() <= get_mtu() && get_size(network) <= get_mtu()) {
    return 1;
  }
  const NetworkPacket outer = options_.decapsulates ? find_network_packet(packet, true) : network;
  const NetworkPacket inner = options_.decapsulates ? network : find_counted_packet(packet, true);
  const std::size_t overhead_bytes = count_mtu_overhead_bytes(packet);
  const auto mtu =
      static_cast<std::uint32_t>(options_.mtu > overhead_bytes ? options_.mtu - overhead_bytes : 0);
  std::optional<std::size_t> count = 1;
  if (inner.bytes.data() > outer.bytes.data() && get_size(outer) > get_mtu() &&
      is_offloaded_tcp(inner)) {
    const auto tunnel_bytes = static_cast<std::size_t>(inner.bytes.data() - outer.bytes.data());
    count = mtu > tunnel_bytes
                ? count_wire_packets(inner, mtu - static_cast<std::uint32_t>(tunnel_bytes))
                : std::nullopt;
  } else if (get_size(network) > get_mtu()) {
    count = count_wire_packets(network, mtu);
  }
  // A skipped packet belongs to no window, however many it stands for.
  if (!count && network.status == HeaderStatus::kValid) {
    ++merged_packet_count_;
    ++loss_.unknown_loss_count;
  }
  return count.value_or(1);
}

}  // namespace trafmat
