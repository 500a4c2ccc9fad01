#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "collector/ledger/ledger_entry.h"

namespace trafmat {

// Returns the most keys that both sides of any cut share, within the first or the last
// BoundaryKeys::kKeysPerEnd of `keys`. It is 0 unless they repeat a key.
[[nodiscard]] std::uint64_t compute_cut_width(std::span<const RecordKey> keys);

// Returns whether a time is over 1 ms before the preceding one, as where a capture program writes
// the buffer of a second interface. The queues of one interface reorder packets by less.
[[nodiscard]] bool has_backward_step(CaptureTime previous_time, std::span<const RecordKey> keys);

// The most keys that compute_tail_digest() uses.
inline constexpr std::size_t kMaxTailKeyCount = 256;

// Returns a digest of the shortest end of `keys` that has 8 different ones, which other traffic
// does not repeat by chance. Returns 0 if the last kMaxTailKeyCount have fewer.
[[nodiscard]] std::uint64_t compute_tail_digest(std::span<const RecordKey> keys);

// Accumulates what a ledger stores about the records of an input, in constant memory. The result
// does not depend on how they are divided among calls.
class InputSummary {
 public:
  // Further interfaces are recorded as unnamed.
  static constexpr std::size_t kMaxInterfaceCount = 8;

  // `has_times` is false for the keys of a .hdr input.
  explicit InputSummary(bool has_times) : has_times_(has_times) {}
  // Continues `entry`, and so has no boundary keys.
  explicit InputSummary(const LedgerEntry& entry);

  void add_keys(std::span<const RecordKey> keys);
  // Adds a time range, and records that have no keys.
  void add_period(const CaptureRange& period, std::uint64_t record_count = 0);

  [[nodiscard]] std::uint64_t get_record_count() const { return chain_.record_count; }
  [[nodiscard]] const RecordKey& get_first_key() const { return first_key_; }
  [[nodiscard]] const KeyChain& get_chain() const { return chain_; }
  [[nodiscard]] InterfaceRanges get_ranges() const;
  // Of the last call of add_keys(), or 0.
  [[nodiscard]] CaptureTime get_last_time() const { return last_time_; }
  // See the members of LedgerEntry.
  [[nodiscard]] bool has_lagging_records() const { return has_lagging_records_; }
  [[nodiscard]] std::uint64_t get_tail_digest() const { return compute_tail_digest(hdr_tail_); }
  [[nodiscard]] std::optional<BoundaryKeys> compute_boundary_keys() const;

 private:
  // Its records are blocks of BoundaryKeys::kKeysPerEnd. The first block is the head, and the tail
  // is the last complete one of the others, with the records after it.
  struct Interface {
    void add_keys(std::span<const RecordKey> keys);

    std::vector<RecordKey> head_keys;
    std::vector<RecordKey> tail_keys;
    CaptureRanges head_ranges;
    // Of the records after the head: all, those of complete blocks, and those before the tail.
    CaptureRanges body_ranges;
    CaptureRanges block_ranges;
    CaptureRanges interior_ranges;
  };

  Interface& get_interface(InterfaceId id);

  bool has_times_;
  bool is_continued_ = false;
  bool has_lagging_records_ = false;
  CaptureTime last_time_ = 0;
  RecordKey first_key_;
  KeyChain chain_;
  std::map<InterfaceId, Interface> interfaces_;
  std::vector<RecordKey> hdr_tail_;  // The last kMaxTailKeyCount keys, unless has_times_.
};

}  // namespace trafmat
