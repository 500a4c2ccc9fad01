#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "capture/decoding/ip_packet.h"

namespace trafmat {

// The maximum segment sizes (RFC 9293, section 3.7.1) that the handshakes of a capture announce,
// as far as they are smaller than the link allows. Keeps the last 2^18 to 2^19 that were used.
class SegmentSizes {
 public:
  // `earlier_filter` is empty, or the get_pair_filter() of an earlier command.
  SegmentSizes(std::uint32_t link_mtu, std::string_view earlier_filter);

  // A Bloom filter of the address pairs whose handshakes have had such a size, also in earlier
  // commands. It is empty if there is none.
  [[nodiscard]] const std::string& get_pair_filter() const { return pair_filter_; }

  // Returns false if record_packet() has no effect and no result for a TCP packet with these bytes
  // from its plain IPv4 header on.
  [[nodiscard]] bool needs_packet(ByteSpan packet) const {
    constexpr std::size_t kFlagsOffset = kMinIpv4HeaderBytes + 13;
    return packet[9] == kTcpProtocol && packet.size() > kFlagsOffset &&
           ((packet[kFlagsOffset] & kSynFlag) != 0 ||
            boost::endian::load_big_u16(&packet[2]) > min_mtu_);
  }

  struct ConnectionMtu {
    std::uint32_t bytes = 0;      // The IP length of a full segment.
    bool is_upper_bound = false;  // Whether the packet may have more segments than that gives.
    bool has_earlier_handshake = false;  // Whether the cause of that is `earlier_filter`.
  };

  // Records a SYN. Has a result for a merged TCP packet of a known connection.
  std::optional<ConnectionMtu> record_packet(const NetworkPacket& packet);

  // Returns whether record_packet() would now give a result with has_earlier_handshake.
  [[nodiscard]] bool depends_on_earlier_handshake(const IpPayload& payload) const;

 private:
  static constexpr std::uint8_t kSynFlag = 2;

  // One direction of a connection.
  struct Sender {
    std::uint32_t mtu = 0;  // The size that its SYN announced, plus the fixed headers.
    // Whether one of its merged packets was a multiple of only its own size, or the receiver's.
    bool fits_own_size = false;
    bool fits_receiver_size = false;
  };

  // A sender's own announced size may limit its segments or not. Decides that by the sizes of its
  // merged packets, most of which have only full segments.
  static ConnectionMtu select_mtu(const IpPayload& payload, Sender& sender,
                                  std::uint32_t receiver_mtu);
  // The result is null or valid until the next call.
  Sender* find_sender(std::uint64_t key);
  Sender& insert_sender(std::uint64_t key, Sender sender);

  std::uint32_t link_mtu_;
  std::string earlier_filter_;
  std::string pair_filter_;
  std::uint32_t min_mtu_;
  // By the addresses and ports of the SYN.
  boost::unordered_flat_map<std::uint64_t, Sender> current_;
  boost::unordered_flat_map<std::uint64_t, Sender> previous_;
};

}  // namespace trafmat
