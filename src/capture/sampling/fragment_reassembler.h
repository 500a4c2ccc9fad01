#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "capture/decoding/ip_packet.h"

namespace trafmat {

// Reassembles the fragmented IPv4 and IPv6 packets of a capture, in any order. Performs no I/O.
class FragmentReassembler {
 public:
  // Returns the packet that `fragment` completes, or the leading bytes of the oldest incomplete one
  // if too many are pending. The result is valid until the next call.
  std::optional<IpPayload> add_fragment(const IpPayload& fragment);

  // Removes the oldest incomplete packet and returns its leading bytes, which may be none. Returns
  // nullopt if there is no such packet. The result is valid until the next call.
  std::optional<IpPayload> take_incomplete_packet();

 private:
  struct Packet {
    // Returns the number of bytes from the start that have arrived.
    [[nodiscard]] std::size_t count_leading_bytes() const;

    std::string addresses;
    std::uint8_t protocol = 0;
    std::uint32_t id = 0;
    std::uint64_t first_fragment_index = 0;
    std::vector<std::uint8_t> bytes;
    std::vector<std::pair<std::size_t, std::size_t>> ranges;  // Sorted.
    std::optional<std::size_t> total_bytes;
  };

  IpPayload take_packet(const std::deque<Packet>::iterator& packet);

  std::deque<Packet> pending_;  // Oldest first.
  Packet result_;
  std::uint64_t fragment_count_ = 0;
};

}  // namespace trafmat
