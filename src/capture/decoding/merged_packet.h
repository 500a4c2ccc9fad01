#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/ip_packet.h"

// Segmentation and receive offload show a capture one large packet for many on the wire.
namespace trafmat {

inline constexpr std::uint32_t kEthernetMtu = 1500;

// The packets on the wire that one captured packet stands for. Each has its own copy of the
// headers.
struct Segments {
  // `details` has `count` copies of those of the merged packet. Gives each its own length.
  void divide_length(std::span<PacketDetails> details) const;

  std::size_t count = 1;
  std::size_t data_bytes = 0;     // Of all segments. Unused if there is one.
  std::size_t segment_bytes = 0;  // The data of each but the last.
  bool is_lower_bound = false;    // Whether the segments may be smaller, and exceed `count`.
};

// A kernel counts a dropped packet once, however many segments it has. The drops of a capture with
// merged packets are therefore a lower bound, and the remainder is a loss of unknown size.
class MergedDrops {
 public:
  void record_drops(std::uint64_t count) { has_drops_ |= count != 0; }
  void record_merged_packet() { has_merged_packets_ = true; }
  // Returns the number of such losses since the previous call.
  [[nodiscard]] std::uint64_t take_unknown_loss_count() {
    return has_merged_packets_ && std::exchange(has_drops_, false) ? 1 : 0;
  }

 private:
  bool has_drops_ = false;
  bool has_merged_packets_ = false;
};

// Returns the packets on the wire that `packet` stands for, or nullopt if it is merged
// from an unknown number. `mtu` is the link's, or 0 if that is unknown.
[[nodiscard]] std::optional<Segments> count_wire_packets(const NetworkPacket& packet,
                                                         std::uint32_t mtu);

// Returns whether `packet` is TCP that the capturing host left to offload, rather than a copy from
// the wire. In a tunnel, its segments then share the MTU with the tunnel's headers.
[[nodiscard]] bool is_offloaded_tcp(const NetworkPacket& packet);

// Returns whether offload may have merged several datagrams of a UDP tunnel into `packet`. Each has
// its own inner packet, of which `innermost` is the first.
[[nodiscard]] bool has_merged_tunnel_datagrams(const CapturedPacket& packet,
                                               const NetworkPacket& innermost);

// Returns the segments with up to `segment_bytes` of data in a TCP or UDP packet, of
// which `captured` is a prefix of the `wire_bytes` from the transport header on. Returns nullopt if
// `captured` lacks the header's length.
[[nodiscard]] std::optional<Segments> count_segments(std::uint8_t protocol, ByteSpan captured,
                                                     std::size_t wire_bytes,
                                                     std::size_t segment_bytes);

}  // namespace trafmat
