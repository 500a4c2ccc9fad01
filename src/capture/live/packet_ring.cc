#include "capture/live/packet_ring.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <cerrno>

#include "capture/decoding/link_decoder.h"
#include "capture/decoding/merged_packet.h"
#include "capture/decoding/tunnel_decoder.h"

namespace trafmat {
namespace {

// The kernel's virtio_net_hdr, whose header file is not valid C++. It precedes each packet.
struct OffloadHeader {
  static constexpr std::uint8_t kNeedsChecksum = 1;
  static constexpr std::uint8_t kUdpSegmentation = 5;

  std::uint8_t flags;
  std::uint8_t segmentation_type;  // 0 unless the packet is merged.
  std::uint16_t header_bytes;
  std::uint16_t segment_bytes;
  std::uint16_t checksum_start;
  std::uint16_t checksum_offset;
};

template <typename T>
Status set_option(const FileDescriptor& socket, int level, int name, const T& value,
                  std::string_view operation) {
  if (setsockopt(socket.get(), level, name, &value, sizeof(value)) != 0) {
    return make_system_error(errno, fmt::format("cannot {}", operation));
  }
  return {};
}

// The kernel reserves a record before it fills the offload header. If that cannot describe the
// packet (SCTP, UDP fragmentation, and UDP segmentation before Linux 6.2), it counts a drop, and
// leaves stale bytes in the record, except for tp_next_offset and tp_status.
bool is_written(const tpacket3_hdr& header) { return (header.tp_status & TP_STATUS_USER) != 0; }

// For a link other than Ethernet, the kernel has already found the network header.
[[gnu::noinline]] CapturedPacket remove_link_header(const CapturedPacket& packet,
                                                    std::size_t header_bytes,
                                                    std::uint16_t ether_type) {
  if (header_bytes > packet.bytes.size()) {
    return {LinkLayer::kIpv4, {}};
  }
  const LinkLayer link_layer =
      find_link_layer_of_ether_type(ether_type).value_or(LinkLayer::kOther);
  return {link_layer, packet.bytes.subspan(header_bytes), packet.wire_bytes - header_bytes};
}

// Returns the protocol, the bytes and the size of the transport packet that was merged. `frame` is
// from the link header on, and `packet` is the same one for decoding.
std::optional<IpPayload> find_merged_payload(const OffloadHeader& offload,
                                             const CapturedPacket& frame,
                                             const CapturedPacket& packet) {
  const std::uint8_t protocol =
      offload.segmentation_type == OffloadHeader::kUdpSegmentation ? kUdpProtocol : kTcpProtocol;
  // The checksum starts at the transport header that was merged, even inside a tunnel.
  if ((offload.flags & OffloadHeader::kNeedsChecksum) != 0) {
    const std::size_t start = offload.checksum_start;
    return IpPayload{.protocol = protocol,
                     .bytes = frame.bytes.subspan(std::min(start, frame.bytes.size())),
                     .wire_bytes = frame.wire_bytes - start};
  }
  const std::optional<IpPayload> payload = find_ip_payload(find_network_packet(packet));
  return payload && payload->protocol == protocol ? payload : std::nullopt;
}

// Repeats the merged packets.back() for each of its other segments, or adds them to summary.loss.
[[gnu::noinline]] void append_segments(const OffloadHeader& offload, const CapturedPacket& frame,
                                       bool decapsulates, std::vector<CapturedPacket>& packets,
                                       BlockSummary& summary) {
  const CapturedPacket packet = packets.back();
  const std::optional<IpPayload> payload = find_merged_payload(offload, frame, packet);
  const std::optional<Segments> segments =
      payload ? count_segments(payload->protocol, payload->bytes, payload->wire_bytes,
                               offload.segment_bytes)
              : std::nullopt;
  if (!segments) {
    ++summary.unsegmented_count;
    ++summary.loss.unknown_loss_count;
  } else if (decapsulates && find_tunneled_packet(*payload)) {
    // The snapshot ends before the inner packets of the other segments.
    ++summary.unsegmented_count;
    summary.loss.packet_count += segments->count - 1;
  } else {
    summary.segmented.emplace_back(packets.size() - 1, *segments);
    packets.insert(packets.end(), segments->count - 1, packet);
  }
}

}  // namespace

Result<PacketRing> PacketRing::open_socket(int interface_index) {
  PacketRing ring;
  ring.socket_ = FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  if (ring.socket_.get() < 0) {
    return make_system_error(errno, "cannot capture, which requires CAP_NET_RAW");
  }
  ring.has_ipv6_handler_ =
      FileDescriptor(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0)).get() >= 0;
  TRAFMAT_TRY(ring.set_snapshot_length(0));
  TRAFMAT_TRY(
      set_option(ring.socket_, SOL_PACKET, PACKET_VERSION, int{TPACKET_V3}, "select TPACKET_V3"));
  TRAFMAT_TRY(set_option(ring.socket_, SOL_PACKET, PACKET_VNET_HDR, 1, "request offload headers"));
  const sockaddr_ll address{AF_PACKET, htons(ETH_P_ALL), interface_index};
  if (bind(ring.socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error(errno, "cannot bind");
  }
  if (interface_index != 0) {
    TRAFMAT_TRY(set_option(ring.socket_, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
                           packet_mreq{interface_index, PACKET_MR_PROMISC},
                           "enter promiscuous mode"));
  }
  return ring;
}

Result<std::uint16_t> PacketRing::join_group(std::optional<std::uint16_t> group_id) {
  const std::uint32_t mode = PACKET_FANOUT_CPU | PACKET_FANOUT_FLAG_ROLLOVER |
                             (group_id ? 0 : PACKET_FANOUT_FLAG_UNIQUEID);
  std::uint32_t setting = mode << 16 | group_id.value_or(0);
  TRAFMAT_TRY(set_option(socket_, SOL_PACKET, PACKET_FANOUT, setting, "join a fanout group"));
  socklen_t size = sizeof(setting);
  if (getsockopt(socket_.get(), SOL_PACKET, PACKET_FANOUT, &setting, &size) != 0) {
    return make_system_error(errno, "cannot read the fanout group");
  }
  return static_cast<std::uint16_t>(setting);
}

Status PacketRing::allocate_blocks(std::size_t block_count) {
  const tpacket_req3 layout{.tp_block_size = kBlockBytes,
                            .tp_block_nr = static_cast<unsigned>(block_count),
                            .tp_frame_size = kBlockBytes,
                            .tp_frame_nr = static_cast<unsigned>(block_count),
                            .tp_retire_blk_tov = kBlockTimeoutMilliseconds};
  TRAFMAT_TRY(set_option(socket_, SOL_PACKET, PACKET_RX_RING, layout, "allocate a ring"));
  const std::size_t size = block_count * kBlockBytes;
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, socket_.get(), 0);
  if (memory == MAP_FAILED) {
    return make_system_error(errno, "cannot map a ring");
  }
  memory_ = {static_cast<std::uint8_t*>(memory), Unmapper{size}};
  return {};
}

Status PacketRing::set_snapshot_length(std::uint32_t snapshot_bytes) {
  const auto load_property = [](int property) {
    return sock_filter BPF_STMT(BPF_LD | BPF_W | BPF_ABS,
                                static_cast<std::uint32_t>(SKF_AD_OFF + property));
  };
  // The loopback interface shows each packet in both directions.
  auto program = std::to_array<sock_filter>({
      load_property(SKF_AD_HATYPE),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARPHRD_LOOPBACK, 0, 3),
      load_property(SKF_AD_PKTTYPE),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OUTGOING, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, snapshot_bytes),
  });
  return set_option(socket_, SOL_SOCKET, SO_ATTACH_FILTER,
                    sock_fprog{program.size(), program.data()}, "attach a filter");
}

std::optional<std::uint64_t> PacketRing::find_next_block_time() const {
  tpacket_hdr_v1& block = reinterpret_cast<tpacket_block_desc*>(get_next_block())->hdr.bh1;
  if ((std::atomic_ref(block.block_status).load(std::memory_order_acquire) & TP_STATUS_USER) == 0) {
    return std::nullopt;
  }
  // The block's own first timestamp is when it was opened, which can be long before any packet.
  const auto& first =
      *reinterpret_cast<const tpacket3_hdr*>(get_next_block() + block.offset_to_first_pkt);
  return block.num_pkts == 0 || !is_written(first)
             ? 0
             : std::uint64_t{first.tp_sec} * 1'000'000'000 + first.tp_nsec;
}

BlockSummary PacketRing::read_block(bool decapsulates, std::vector<CapturedPacket>& packets) const {
  // Another core wrote the records, and each one's address depends on the previous length.
  constexpr std::size_t kPrefetchDistanceBytes = 2048;
  const tpacket_hdr_v1& block =
      reinterpret_cast<const tpacket_block_desc*>(get_next_block())->hdr.bh1;
  const std::uint8_t* record = get_next_block() + block.offset_to_first_pkt;
  BlockSummary summary;
  for (std::uint32_t remaining = block.num_pkts; remaining > 0; --remaining) {
    for (const std::size_t offset : {0, 64, 128}) {
      __builtin_prefetch(record + kPrefetchDistanceBytes + offset);
    }
    const auto& header = *reinterpret_cast<const tpacket3_hdr*>(record);
    if (!is_written(header)) [[unlikely]] {
      record += header.tp_next_offset;
      continue;
    }
    const auto& link =
        *reinterpret_cast<const sockaddr_ll*>(record + TPACKET_ALIGN(sizeof(header)));
    if (link.sll_protocol != htons(ETH_P_IP)) [[unlikely]] {
      summary.unhandled_count +=
          link.sll_protocol != htons(ETH_P_IPV6) || !has_ipv6_handler_ ? 1 : 0;
    }
    const std::uint8_t* bytes = record + header.tp_mac;
    CapturedPacket& packet = packets.emplace_back();
    packet.wire_bytes = header.tp_len;
    packet.bytes = {bytes, header.tp_snaplen};
    if (link.sll_hatype != ARPHRD_ETHER && link.sll_hatype != ARPHRD_LOOPBACK) [[unlikely]] {
      packet = remove_link_header(packet, header.tp_net - header.tp_mac, ntohs(link.sll_protocol));
    }
    packet.interface = static_cast<InterfaceId>(link.sll_ifindex << 1 |
                                                (link.sll_pkttype == PACKET_OUTGOING ? 1 : 0));
    const auto offload = load_unaligned<OffloadHeader>(bytes - sizeof(OffloadHeader));
    if (offload.segmentation_type != 0) [[unlikely]] {
      append_segments(offload, {LinkLayer::kOther, {bytes, header.tp_snaplen}, header.tp_len},
                      decapsulates, packets, summary);
    }
    record += header.tp_next_offset;
  }
  return summary;
}

void PacketRing::release_block() {
  std::atomic_ref(reinterpret_cast<tpacket_block_desc*>(get_next_block())->hdr.bh1.block_status)
      .store(TP_STATUS_KERNEL, std::memory_order_release);
  block_offset_ = (block_offset_ + kBlockBytes) % memory_.get_deleter().size;
}

std::uint64_t PacketRing::take_drop_count() {
  tpacket_stats_v3 counters{};
  socklen_t size = sizeof(counters);
  getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &counters, &size);
  return counters.tp_drops;
}

}  // namespace trafmat
