#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/merged_packet.h"
#include "common/file.h"
#include "common/packet_loss.h"

namespace trafmat {

// What PacketRing::read_block() finds besides the packets.
struct BlockSummary {
  // Frames of protocols that the host may have no handler for. See DropCounts.
  std::size_t unhandled_count = 0;
  // The packets that offload merged:
  std::vector<std::pair<std::size_t, Segments>> segmented;  // With the index of the first segment.
  std::size_t unsegmented_count = 0;                        // These count once each.
  PacketLoss loss;                                          // Their other segments.
};

// A packet socket whose packets the kernel writes to shared memory, in blocks (TPACKET_V3).
class PacketRing {
 public:
  static constexpr std::size_t kBlockBytes = std::size_t{256} << 10;
  // The kernel delivers a partly filled block after one or two such periods.
  static constexpr int kBlockTimeoutMilliseconds = 20;

  // Binds to the interface with `interface_index`, or to all if that is 0. Needs CAP_NET_RAW.
  // join_group() and allocate_blocks() must follow, and no packet enters before
  // set_snapshot_length().
  static Result<PacketRing> open_socket(int interface_index);

  // Makes the rings of a group share the packets: each CPU writes to one, and to the others once
  // that is full. Without `group_id`, creates a group. Returns the id.
  Result<std::uint16_t> join_group(std::optional<std::uint16_t> group_id);

  // Takes an RCU grace period, which join_group() omits. So afterward no packet is still being
  // delivered to a socket that had joined before, except through the group.
  Status allocate_blocks(std::size_t block_count);

  // Each packet is cut to `snapshot_bytes`. With 0, no more packets enter the ring.
  Status set_snapshot_length(std::uint32_t snapshot_bytes);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  // Returns when the next block was begun, in nanoseconds, or nullopt if the kernel still owns it.
  [[nodiscard]] std::optional<std::uint64_t> find_next_block_time() const;

  // Appends the packets of the next block, which must be ready. They are valid until
  // release_block(). A packet that offload merged is appended once for each of its segments,
  // unless their number is unknown, or `decapsulates` is set and each has its own inner packet.
  // CapturedPacket::interface is twice the interface's index, plus 1 for an outgoing packet.
  BlockSummary read_block(bool decapsulates, std::vector<CapturedPacket>& packets) const;
  void release_block();

  // Returns the number of packets that found the ring full since the previous call.
  [[nodiscard]] std::uint64_t take_drop_count();

 private:
  struct Unmapper {
    void operator()(std::uint8_t* memory) const { munmap(memory, size); }
    std::size_t size;
  };

  PacketRing() = default;

  [[nodiscard]] std::uint8_t* get_next_block() const { return memory_.get() + block_offset_; }

  FileDescriptor socket_;
  std::unique_ptr<std::uint8_t, Unmapper> memory_;
  std::size_t block_offset_ = 0;
  bool has_ipv6_handler_ = false;
};

}  // namespace trafmat
