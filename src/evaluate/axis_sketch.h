#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "evaluate/shard_report.h"
#include "matrix/address_ranges.h"
#include "matrix/address_totals.h"
#include "matrix/top_selector.h"

namespace trafmat {

// A fixed-size summary of the rows or the columns of one shard. Candidates, the addresses that are
// frequent in a sample, are counted exactly. All other addresses are summed into hash buckets,
// which bound their totals. The sample affects only how tight the bounds are.
class AxisSketch {
 public:
  // Counts for one job, without synchronization.
  class Accumulator {
   public:
    explicit Accumulator(AxisSketch& sketch);

    void add_batch(const AddressBatch& batch);
    // Moves the counts to the sketch. Call it after the last batch.
    void flush_counters();

   private:
    AxisSketch& sketch_;
    std::vector<PackedTotals> counters_;
    std::size_t link_count_ = 0;  // Since the last flush.
  };

  // Returns the number of links to sample from `link_count`, or 0 if `top_count` is too large for
  // a sketch.
  [[nodiscard]] static std::size_t choose_sample_size(std::size_t link_count,
                                                      std::uint32_t top_count);

  // Returns null if `sample` shows a distribution too flat to bound its top `top_count` addresses.
  // A uniform sample would have `missing_count` more keys, which are assumed to be distinct.
  [[nodiscard]] static std::unique_ptr<AxisSketch> from_sample(std::span<const LinkKey> sample,
                                                               std::size_t missing_count,
                                                               AddressProjection projection,
                                                               std::uint32_t top_count);

  AxisSketch(AddressProjection projection, std::uint32_t top_count, std::uint32_t bucket_bits,
             std::span<const KeyedTotals> sampled_addresses);

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return std::span(candidates_).size_bytes() + std::span(counters_).size_bytes();
  }

  // The next three functions require that every Accumulator has been flushed.

  // `heavy_links` are distinct counted links with their packets. They give lower bounds for
  // addresses with many packets but too few links to be sampled.
  [[nodiscard]] AxisBounds compute_bounds(std::span<const RankedKey> heavy_links) const;

  // Frees the counters that only compute_bounds() needs.
  void release_buckets();

  // Returns the exact totals of the candidates in `hashes`.
  [[nodiscard]] std::vector<KeyedTotals> find_candidates(const AddressRangeSet& hashes) const;

 private:
  [[nodiscard]] std::uint32_t get_slot(AddressHash hash) const { return hash >> (32 - slot_bits_); }
  [[nodiscard]] std::uint32_t get_bucket(AddressHash hash) const {
    return hash >> (32 - bucket_bits_);
  }

  AddressProjection projection_;
  std::uint32_t top_count_;
  std::uint32_t slot_bits_;
  std::uint32_t bucket_bits_;
  std::vector<AddressHash> candidates_;  // Direct-mapped. A slot without a candidate holds 0.
  std::mutex mutex_;
  std::vector<AddressTotals> counters_;  // One per slot, then one per bucket.
};

}  // namespace trafmat
