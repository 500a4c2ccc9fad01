#include "capture/files/capture_decoder.h"

#include <algorithm>
#include <array>

#include "capture/decoding/link_decoder.h"
#include "capture/decoding/merged_packet.h"
#include "capture/decoding/packet_decoder.h"

namespace trafmat {
namespace {

// Each loss ends a batch, so the packets whose count depends on an earlier command's handshake form
// runs of about this many headers. A run is one batch with a loss before and after it. Every time
// range that has one of its packets has the first loss, and every window has one of the two.
constexpr std::size_t kMaxRunHeaderCount = 1024;

// The fast path: decodes the leading packets that are plain and at most `max_wire_bytes` long, and
// returns their number.
template <bool kKeepsDetails, bool kReadsHandshakes>
std::size_t decode_plain_packets(std::span<const CapturedPacket> packets,
                                 std::size_t max_wire_bytes,
                                 const std::optional<SegmentSizes>& segment_sizes,
                                 HeaderBatch& batch, std::size_t index) {
  PacketHeader* headers = batch.headers.data() + index;
  PacketDetails* details = batch.details.data() + (kKeepsDetails ? index : 0);
  return visit_plain_packets(
      packets, [&](const CapturedPacket& packet,
                   const std::uint8_t* ipv4_header) __attribute__((always_inline)) {
        if (packet.get_wire_bytes() > max_wire_bytes ||
            (kReadsHandshakes &&
             segment_sizes->needs_packet({ipv4_header, packet.bytes.data() + packet.bytes.size()})))
            [[unlikely]] {
          return false;
        }
        const PacketHeader header = read_ipv4_addresses(ipv4_header);
        if constexpr (kKeepsDetails) {
          // Assigning the whole struct would reload its fields with one wide load, which stalls
          // store forwarding.
          const PacketDetails fields = read_plain_details(packet, ipv4_header);
          details->length = fields.length;
          details->service.destination_port = fields.service.destination_port;
          details->service.source_port = fields.service.source_port;
          details->service.protocol = fields.service.protocol;
          ++details;
        }
        *headers++ = header;
        return true;
      });
}

std::size_t get_max_unmerged_bytes(const DecodeOptions& options) {
  constexpr std::size_t kTaggedEthernetBytes = 18;
  return options.decapsulates ? 0 : kTaggedEthernetBytes + get_mtu(options);
}

}  // namespace

std::size_t get_mtu(const DecodeOptions& options) {
  return options.mtu != 0 ? options.mtu : kEthernetMtu;
}

std::size_t get_max_plain_bytes(const DecodeOptions& options) {
  return options.mtu != 0 ? 0 : get_max_unmerged_bytes(options);
}

CaptureDecoder::CaptureDecoder(const DecodeOptions& options, bool reads_handshakes,
                               std::string_view state)
    : options_(options), state_(state) {
  if (reads_handshakes && options.mtu != 0) {
    segment_sizes_.emplace(options.mtu, state);
  }
}

std::string CaptureDecoder::serialize_state() {
  if (segment_sizes_) {
    state_ = segment_sizes_->get_pair_filter();
  }
  return state_;
}

std::size_t CaptureDecoder::decode_packets(std::span<const CapturedPacket> packets,
                                           HeaderBatch& batch) {
  constexpr std::size_t kMaxAddedHeaderCount = std::size_t{1} << 18;
  const std::size_t max_plain_bytes = get_max_unmerged_bytes(options_);
  const auto resize_batch = [&](std::size_t size) {
    batch.headers.resize(size);
    batch.details.resize(options_.keeps_details ? size : 0);
  };
  constexpr std::array kPlainDecoders = {
      decode_plain_packets<false, false>, decode_plain_packets<false, true>,
      decode_plain_packets<true, false>, decode_plain_packets<true, true>};
  const auto decode_plain =
      kPlainDecoders[(options_.keeps_details ? 2 : 0) + (segment_sizes_ ? 1 : 0)];
  resize_batch(packets.size());
  std::size_t packet_count = 0;
  std::size_t added_count = 0;  // The headers beyond one per packet.
  bool is_in_run = false;
  while (added_count <= kMaxAddedHeaderCount) {
    packet_count += decode_plain(packets.subspan(packet_count), max_plain_bytes, segment_sizes_,
                                 batch, packet_count + added_count);
    if (packet_count == packets.size()) {
      break;
    }
    const CapturedPacket& packet = packets[packet_count];
    const NetworkPacket network = options_.decodes_as_first_release
                                      ? find_first_release_packet(packet)
                                      : find_counted_packet(packet, options_.decapsulates);
    bool has_earlier_handshake = false;
    const std::optional<Segments> segments = count_headers(packet, network, has_earlier_handshake);
    if (std::exchange(has_pending_bound_, false) || !segments ||
        (segments->is_lower_bound && !(is_in_run && has_earlier_handshake))) {
      if (packet_count != 0) {
        has_pending_bound_ = true;
        break;
      }
      merged_packet_count_ += segments ? 0 : 1;
      ++batch.loss.unknown_loss_count;
      if (const std::size_t end = has_earlier_handshake ? find_run_end(packets) : 0; end != 0) {
        packets = packets.first(end);
        is_in_run = true;
      }
    }
    if (!segments || segments->count > 1) {
      drops_.record_merged_packet();
      batch.loss.unknown_loss_count += drops_.take_unknown_loss_count();
    }
    const std::size_t index = packet_count++ + added_count;
    const std::size_t count = segments ? segments->count : 1;
    if (count > 1) {
      added_count += count - 1;
      resize_batch(packets.size() + added_count);
    }
    std::fill_n(&batch.headers[index], count, network.get_header());
    if (options_.keeps_details) {
      std::fill_n(&batch.details[index], count, network.get_details());
      segments.value_or(Segments{}).divide_length({&batch.details[index], count});
    }
  }
  resize_batch(packet_count + added_count);
  has_pending_bound_ |= is_in_run;
  return packet_count;
}

std::size_t CaptureDecoder::find_run_end(std::span<const CapturedPacket> packets) const {
  std::size_t end = 0;
  std::size_t header_count = 0;  // An estimate. Smaller segments still leave it below a window.
  for (std::size_t index = 0; index < packets.size() && header_count <= kMaxRunHeaderCount;
       ++index) {
    const std::size_t wire_bytes = packets[index].get_wire_bytes();
    header_count += 1 + (wire_bytes / options_.mtu);
    if (wire_bytes > options_.mtu) {
      const NetworkPacket network = find_counted_packet(packets[index], options_.decapsulates);
      const std::optional<IpPayload> payload = find_ip_payload(network);
      if (network.status == HeaderStatus::kValid && payload &&
          segment_sizes_->depends_on_earlier_handshake(*payload)) {
        end = index;
      }
    }
  }
  return end;
}

Result<std::size_t> CaptureDecoder::decode_records(std::span<const CapturedPacket> packets,
                                                   HeaderBatch& batch) {
  if (!options_.period.is_limited()) {
    return decode_packets(packets, batch);
  }
  const auto is_counted = [&](const CapturedPacket& packet) {
    return options_.period.contains_time(packet.timestamp);
  };
  const auto begin = std::ranges::find_if(packets, is_counted);
  const auto end = std::find_if_not(begin, packets.end(), is_counted);
  return static_cast<std::size_t>(begin - packets.begin()) + decode_packets({begin, end}, batch);
}

std::size_t CaptureDecoder::skip_records(std::span<const CapturedPacket> packets) {
  std::size_t header_count = 0;
  while (!packets.empty()) {
    packets = packets.subspan(decode_packets(packets, skipped_batch_));
    header_count += skipped_batch_.headers.size();
  }
  return header_count;
}

void CaptureDecoder::add_loss(PacketLoss loss, HeaderBatch& batch) {
  drops_.record_drops(loss.packet_count);
  loss.unknown_loss_count += drops_.take_unknown_loss_count();
  batch.loss += loss;
}

std::optional<Segments> CaptureDecoder::count_headers(const CapturedPacket& packet,
                                                      const NetworkPacket& network,
                                                      bool& has_earlier_handshake) {
  if (options_.decapsulates && has_merged_tunnel_datagrams(packet, network)) {
    return std::nullopt;
  }
  const std::size_t link_mtu = get_mtu(options_);
  const auto get_size = [](const NetworkPacket& part) {
    return part.bytes.size() + part.uncaptured_bytes;
  };
  const std::optional<SegmentSizes::ConnectionMtu> connection =
      segment_sizes_ ? segment_sizes_->record_packet(network) : std::nullopt;
  const std::optional<std::uint32_t> connection_mtu =
      connection ? std::optional(connection->bytes) : std::nullopt;
  if (packet.get_wire_bytes() <= link_mtu && get_size(network) <= link_mtu && !connection_mtu) {
    return Segments{};
  }
  const NetworkPacket outer = options_.decapsulates ? find_network_packet(packet, true) : network;
  const NetworkPacket inner = options_.decapsulates ? network : find_counted_packet(packet, true);
  const std::size_t overhead_bytes = count_mtu_overhead_bytes(packet);
  const auto mtu =
      static_cast<std::uint32_t>(options_.mtu > overhead_bytes ? options_.mtu - overhead_bytes : 0);
  std::optional<Segments> count = Segments{};
  if (inner.bytes.data() > outer.bytes.data() && get_size(outer) > link_mtu &&
      is_offloaded_tcp(inner)) {
    const auto tunnel_bytes = static_cast<std::size_t>(inner.bytes.data() - outer.bytes.data());
    count = mtu > tunnel_bytes
                ? count_wire_packets(inner, std::min(mtu - static_cast<std::uint32_t>(tunnel_bytes),
                                                     connection_mtu.value_or(mtu)))
                : std::nullopt;
  } else if (get_size(network) > link_mtu || connection_mtu) {
    count = count_wire_packets(network, std::min(mtu, connection_mtu.value_or(mtu)));
  }
  if (count && connection && network.status == HeaderStatus::kValid) {
    count->is_lower_bound = connection->is_upper_bound;
    has_earlier_handshake = connection->has_earlier_handshake;
  }
  // A skipped packet belongs to no window, however many it stands for.
  return network.status == HeaderStatus::kValid ? count : count.value_or(Segments{});
}

}  // namespace trafmat
