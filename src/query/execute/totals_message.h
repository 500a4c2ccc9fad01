#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "query/execute/totals_partition.h"

// Writes and reads the messages of query/execute/totals_format.h.
namespace trafmat {

// Builds the messages for one reducer. Not thread-safe.
class TotalsMessageWriter {
 public:
  // Messages grow to about `max_message_bytes`.
  explicit TotalsMessageWriter(std::size_t max_message_bytes)
      : max_message_bytes_(max_message_bytes) {}

  // Each span has at most kMaxBlockEntryCount entries. kLinkPadding more of `narrow` are read.
  void add_block(std::uint32_t partition, std::span<const NarrowEntry::Word> narrow,
                 std::span<const WideEntry::Word> wide);

  [[nodiscard]] TotalsMessages finish_messages() &&;

 private:
  [[nodiscard]] std::size_t get_message_bytes() const;
  void finish_message();

  std::size_t max_message_bytes_;
  ByteBuffer buffer_;
  std::size_t payload_bytes_ = 0;
  std::vector<TotalsBlockHeader> headers_;
  TotalsMessages messages_;
};

// The blocks that a reducer received, by partition. The messages must outlive it.
class TotalsIndex {
 public:
  // Storage for one partition.
  struct Buffer {
    ByteBuffer narrow;
    std::vector<WideEntry::Word> wide;
  };

  // Returns kInvalidArgument if `message` is malformed.
  Status add_message(ByteSpan message);

  [[nodiscard]] std::size_t get_entry_count(std::uint32_t partition) const {
    return partitions_[partition].narrow_count + partitions_[partition].wide_count;
  }

  // Decodes the entries into `buffer`. Thread-safe.
  [[nodiscard]] TotalsPartition load_partition(std::uint32_t partition, Buffer& buffer) const;

 private:
  struct Block {
    const std::uint8_t* payload;
    TotalsBlockHeader header;
  };
  struct Partition {
    std::vector<Block> blocks;
    std::size_t narrow_count = 0;  // Includes the unit entries.
    std::size_t wide_count = 0;
  };

  std::vector<Partition> partitions_ = std::vector<Partition>(kTotalsPartitionCount);
};

}  // namespace trafmat
