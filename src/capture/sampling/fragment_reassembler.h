#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "capture/decoding/ip_packet.h"
#include "capture/sampling/recent_datagrams.h"

namespace trafmat {

// Reassembles the fragmented IPv4 and IPv6 packets of a capture, in any order. The leading bytes of
// a packet can be taken before the rest arrives, so that it keeps its position. Performs no I/O.
class FragmentReassembler {
 public:
  // The leading bytes of a packet. Valid until the next call.
  struct Prefix {
    IpPayload payload;
    std::size_t taken_bytes = 0;  // Those that an earlier result had.
    bool is_complete = false;
  };

  // Returns whether `fragment` belongs to the same packet as the previous one.
  [[nodiscard]] bool continues_packet(const IpPayload& fragment) const;

  // Returns whether the packet of `fragment` is complete. Ignores a copy of a recent fragment.
  bool add_fragment(const IpPayload& fragment);

  // Returns the leading bytes of the packet of the last fragment, unless none of them are new.
  std::optional<Prefix> take_prefix();

  // Omits the older packets beyond 128 KiB, and the hashes beyond `recent_count`.
  void write_to(SnapshotWriter& writer, std::size_t recent_count) const;
  // Requires a new object, which must be discarded unless `reader` is then complete.
  void read_from(SnapshotReader& reader);

 private:
  struct Packet {
    // Returns the number of bytes from the start that have arrived.
    [[nodiscard]] std::size_t count_leading_bytes() const;
    [[nodiscard]] bool is_complete() const;
    // Returns false if `fragment` has another id, or contradicts the bytes that have arrived.
    [[nodiscard]] bool matches_fragment(const IpPayload& fragment) const;
    void visit_fields(auto& archive) {
      archive(addresses, protocol, id, first_fragment_index, bytes, ranges, total_bytes,
              taken_bytes);
    }

    std::string addresses;
    std::uint8_t protocol = 0;
    std::uint32_t id = 0;
    std::uint64_t first_fragment_index = 0;
    std::vector<std::uint8_t> bytes;
    std::vector<std::pair<std::size_t, std::size_t>> ranges;  // Sorted.
    std::optional<std::size_t> total_bytes;
    std::size_t taken_bytes = 0;
  };

  std::deque<Packet> packets_;  // Oldest first, including complete ones.
  std::optional<std::size_t> current_index_;
  RecentDatagrams prefixes_;  // The taken bytes up to the end of each fragment.
  std::uint64_t fragment_count_ = 0;
};

}  // namespace trafmat
