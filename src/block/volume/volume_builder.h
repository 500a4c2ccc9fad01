#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "block/extraction/block_links.h"
#include "block/volume/volume_codec.h"
#include "block/volume/volume_counter.h"
#include "common/cut.h"
#include "matrix/tile_split.h"

namespace trafmat {

// Counts the packets and bytes of one frame by link, service and slice. Retains at most 16 bytes
// per header. Not thread-safe.
class VolumeBuilder {
 public:
  // `valid_begin` is that of the frame. `expected_header_count` only sizes allocations.
  VolumeBuilder(std::uint64_t valid_begin, std::size_t expected_header_count);

  // The valid `headers` begin at `valid_offset`, after all earlier ones, and are in one window of
  // kMinLevel. Adds all of them to `status_counts`.
  void add_packets(std::span<const PacketHeader> headers, DetailSpan details,
                   std::uint64_t valid_offset, StatusCounts& status_counts);

  // Between the numbers of distinct keys and of packets.
  [[nodiscard]] std::size_t count_partial_sums();

  // Receives the links of all added packets of one part and fragment, with or without details.
  using LinkSink =
      std::function<void(std::size_t part, OffsetRange fragment, const BlockLinks& links)>;

  // Returns the table of each fragment up to `valid_end`, for each part of `splitter`, or for one
  // part if that is null. Addresses stay unchanged if `crypto_pan` is null.
  [[nodiscard]] std::vector<std::vector<SharedBytes>> finish_tables(
      std::uint64_t valid_end, const CryptoPan* crypto_pan, const TileSplitter* splitter,
      const LinkSink& add_links = nullptr) &&;

 private:
  void flush_counter();

  std::uint64_t valid_begin_;
  std::size_t expected_header_count_;
  VolumeCounter counter_;  // Holds sums of the last fragment, unless is_flushed_.
  bool is_flushed_ = true;
  std::vector<ChunkedBuckets> fragments_;
};

// Returns the volume of the valid `headers`, of which there are at most 2^kBlockLevel.
[[nodiscard]] VolumePtr aggregate_volume(std::span<const PacketHeader> headers, DetailSpan details,
                                         const CryptoPan* crypto_pan);

}  // namespace trafmat
