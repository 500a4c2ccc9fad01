#include "capture/capture_decoder.h"

#include <algorithm>

#include "capture/merged_packet.h"
#include "capture/packet_decoder.h"

namespace trafmat {

std::size_t CaptureDecoder::decode_packets(std::span<const CapturedPacket> packets,
                                           HeaderBatch& batch) {
  constexpr std::size_t kMaxAddedHeaderCount = std::size_t{1} << 18;
  constexpr std::size_t kTaggedEthernetBytes = 18;
  const std::size_t max_plain_bytes =
      options_.decapsulates ? 0 : kTaggedEthernetBytes + (options_.mtu != 0 ? options_.mtu : kEthernetMtu);
  const auto resize_batch = [&](std::size_t size) {
    batch.headers.resize(size);
    batch.timestamps.resize(size);
    return std::pair(batch.headers.data(), batch.timestamps.data());
  };
  auto [headers, timestamps] = resize_batch(packets.size());
  std::size_t index = 0;
  std::size_t packet_count = 0;
  for (const CapturedPacket& packet : packets) {
    ++packet_count;
    timestamps[index] = packet.timestamp;
    const std::uint8_t* ipv4_header = find_plain_ipv4_header(packet);
    if (ipv4_header != nullptr &&
        packet.get_wire_bytes() <= max_plain_bytes) [[likely]] {
      headers[index++] = read_ipv4_addresses(ipv4_header);
      continue;
    }
    const std::size_t count = decode_any_packet(packet, index, batch);
    if (count > 1) [[unlikely]] {
      std::tie(headers, timestamps) = resize_batch(batch.headers.size() + count - 1);
      std::fill_n(headers + index + 1, count - 1, headers[index]);
      std::fill_n(timestamps + index + 1, count - 1, packet.timestamp);
    }
    index += count;
    if (index - packet_count > kMaxAddedHeaderCount || !loss_.is_empty()) [[unlikely]] {
      resize_batch(index);
      break;
    }
  }
  probe_.inspect_packets(packets.first(packet_count));
  return packet_count;
}

void CaptureDecoder::add_statistics(InputStatistics& statistics) const {
  statistics.merged_packet_count += merged_packet_count_;
  statistics.undecoded_payload = probe_.find_dominant_payload(options_.decapsulates);
}

[[gnu::noinline]] std::size_t CaptureDecoder::decode_any_packet(const CapturedPacket& packet,
                                                                std::size_t index,
                                                                HeaderBatch& batch) {
  const NetworkPacket network = find_counted_packet(packet, options_.decapsulates);
  batch.headers[index] = network.get_header();
  const std::size_t wire_bytes = network.bytes.size() + network.uncaptured_bytes;
  if (wire_bytes <= (options_.mtu != 0 ? options_.mtu : kEthernetMtu)) {
    return 1;
  }
  const std::optional<std::size_t> count = count_wire_packets(network, options_.mtu);
  // A skipped packet belongs to no window, however many it stands for.
  if (!count && network.status == HeaderStatus::kValid) {
    ++merged_packet_count_;
    ++loss_.unknown_loss_count;
  }
  return count.value_or(1);
}

}  // namespace trafmat
