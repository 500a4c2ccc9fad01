#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "block/codec/byte_stream.h"
#include "common/address_filter.h"
#include "common/packet_details.h"
#include "matrix/volume.h"

// The encoding of a VolumeTable. block/volume/volume_section.h gives the byte layout. The readers
// accept arbitrary bytes, and report malformed ones as kInvalidArgument.
namespace trafmat {

struct alignas(32) VolumeEntry {
  static constexpr int kSliceBits = 3;
  static constexpr std::uint64_t kSliceMask = (1U << kSliceBits) - 1;

  [[nodiscard]] __uint128_t get_key() const { return __uint128_t{link} << 64 | service_and_slice; }
  [[nodiscard]] VolumeKey get_volume_key() const { return make_volume_key(link, get_service()); }
  [[nodiscard]] ServiceKey get_service() const { return service_and_slice >> kSliceBits; }
  [[nodiscard]] std::size_t get_slice() const { return service_and_slice & kSliceMask; }
  bool operator==(const VolumeEntry&) const = default;

  LinkKey link;
  // The slice is the index of a window of kMinLevel in a frame's fragment, and otherwise 0.
  std::uint64_t service_and_slice;
  std::uint64_t packet_count;  // Positive. A table holds less than 2^32, but a sum can have more.
  std::uint64_t byte_count;
};

inline constexpr std::size_t kVolumeBlockSize = 2048;
// A block grows until it has all slices of its last service.
inline constexpr std::size_t kMaxVolumeBlockSize = kVolumeBlockSize + VolumeEntry::kSliceMask;

// Encodes entries that arrive in strictly increasing key order.
class VolumeEncoder {
 public:
  // `expected_entry_count` only sizes allocations.
  explicit VolumeEncoder(std::size_t expected_entry_count = 0);

  void append_entries(std::span<const VolumeEntry> entries);
  void append_entry(const VolumeEntry& entry) {
    if (size_ >= max_unchecked_size_) [[unlikely]] {
      prepare_entry(entry);
    }
    __builtin_prefetch(entries_.get() + size_ + 4, /*rw=*/1);
    entries_[size_++] = entry;
  }

  // Returns no bytes for no entries.
  [[nodiscard]] SharedBytes finish_table() &&;

 private:
  // Ends the block if it is full and `entry` has another service, or else makes room for it.
  void prepare_entry(const VolumeEntry& entry);
  void reserve_entries(std::size_t entry_count);
  void write_block();

  std::unique_ptr<VolumeEntry[]> entries_;  // Of the open block.
  std::size_t size_ = 0;
  std::size_t max_unchecked_size_ = 0;  // The capacity, unless that is kMaxVolumeBlockSize.
  ByteWriter writer_;
};

// Indexes the blocks of the non-empty `bytes`. It decodes only the services of full blocks of one
// link. `extra_byte_count` is as in VolumeTable.
Result<VolumeRun> parse_volume_table(SharedBytes bytes, std::size_t extra_byte_count = 0);

// Reads the entries of a run in key order.
class VolumeReader {
 public:
  struct Options {
    bool keeps_slices = false;                // Otherwise they are added.
    AddressPrefix destinations{.length = 0};  // Other links are omitted.
    // Otherwise the entries of a link are added, which is faster, and have the service 0. Such a
    // link can continue in the next result.
    bool keeps_services = true;
  };

  VolumeReader(VolumeRun run, Options options);
  explicit VolumeReader(VolumeRun run) : VolumeReader(std::move(run), {}) {}

  // Returns the next entries, which are valid until the next call, or none at the end. Blocks if
  // the table is in a file.
  Result<std::span<const VolumeEntry>> read_entries();

 private:
  Status decode_block(const VolumeTable::Block& block);
  Status decode_columns(const VolumeTable::Block& block, ByteReader reader);

  VolumeRun run_;
  Options options_;
  std::span<const VolumeTable::Block> blocks_;
  std::unique_ptr<VolumeEntry[]> storage_;
  std::size_t capacity_ = 0;
  std::span<VolumeEntry> entries_;
  // The last of the previous block whose services were decoded, in the last slice.
  std::optional<__uint128_t> previous_key_;
};

// Calls `visit(entries)` for consecutive entries of `run`.
template <typename Visitor>
Status visit_volume_entries(const VolumeRun& run, VolumeReader::Options options, Visitor visit) {
  for (VolumeReader reader(run, options);;) {
    TRAFMAT_ASSIGN(const std::span<const VolumeEntry> entries, reader.read_entries());
    if (entries.empty()) {
      return {};
    }
    visit(entries);
  }
}

}  // namespace trafmat
