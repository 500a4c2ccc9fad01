#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "block/volume/volume_codec.h"
#include "common/cut.h"
#include "matrix/tile_split.h"

namespace trafmat {

// Counts the packets and bytes of one frame by link, service and slice. Retains at most 24 bytes
// per header. Not thread-safe.
class VolumeBuilder {
 public:
  // `valid_begin` is that of the frame. `expected_header_count` only sizes the hash table.
  VolumeBuilder(std::uint64_t valid_begin, std::size_t expected_header_count);

  // The valid `headers` begin at `valid_offset`, after all earlier ones, and are in one window of
  // kMinLevel. `details` has an element for each header. Returns the number of valid headers.
  std::size_t add_packets(std::span<const PacketHeader> headers, DetailSpan details,
                          std::uint64_t valid_offset);

  // Returns the table of each fragment up to `valid_end`, for each part of `splitter`, or for one
  // part if that is null. Addresses stay unchanged if `crypto_pan` is null.
  [[nodiscard]] std::vector<std::vector<SharedBytes>> finish_tables(
      std::uint64_t valid_end, const CryptoPan* crypto_pan, const TileSplitter* splitter) &&;

 private:
  // A partial sum. A slot without packets is free.
  struct Slot {
    LinkKey link;
    std::uint64_t service_and_slice;
    std::uint64_t totals;  // The bytes, above kPacketBits of packets.
  };
  using Slots = std::vector<Slot>;

  void flush_table();
  static void encode_slots(const Slots& slots, const CryptoPan* crypto_pan,
                           const TileSplitter* splitter, std::span<VolumeEncoder> encoders);

  std::uint64_t valid_begin_;
  std::uint64_t slice_offset_;  // A valid offset in the slice that table_ holds.
  // Direct-mapped. An evicted slot moves to its fragment, where a key can thus occur repeatedly.
  Slots table_;
  std::vector<Slots> fragments_{1};
};

// Returns the volume of the valid `headers`, of which there are at most 2^kBlockLevel.
[[nodiscard]] VolumePtr aggregate_volume(std::span<const PacketHeader> headers, DetailSpan details,
                                         const CryptoPan* crypto_pan);

}  // namespace trafmat
