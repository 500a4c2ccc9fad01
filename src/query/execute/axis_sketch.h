#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "matrix/address_ranges.h"
#include "matrix/address_totals.h"
#include "matrix/candidate_table.h"
#include "matrix/marginals.h"
#include "matrix/top_selector.h"
#include "query/execute/shard_report.h"

namespace trafmat {

// Every `stride`th link of some layers.
struct LinkSample {
  std::vector<LinkKey> keys;
  std::size_t stride = 1;
};

// A fixed-size summary of the rows or the columns of one shard. Candidates, the addresses that are
// expected to be large, have their own counters. All other addresses are summed into hash buckets,
// which bound their totals. The choice affects only the bounds.
class AxisSketch {
 public:
  enum class Sign : std::uint8_t { kPositive, kNegative };

  // Counts for one job, without synchronization.
  class Accumulator {
   public:
    explicit Accumulator(AxisSketch& sketch, Sign sign = Sign::kPositive);

    void add_batch(const AddressBatch& batch);
    // Moves the counts to the sketch. Call it after the last batch.
    void flush_counters();

   private:
    AxisSketch& sketch_;
    Sign sign_;
    std::vector<PackedTotals> counters_;
    std::size_t link_count_ = 0;  // Since the last flush.
  };

  static constexpr std::uint32_t kMaxTopCount = 1024;

  [[nodiscard]] static std::size_t choose_sample_stride(std::size_t link_count,
                                                        std::uint32_t top_count);

  // The result of from_samples().
  struct Choice {
    // Null if the distribution is too flat to bound its top addresses.
    std::unique_ptr<AxisSketch> sketch;
    // If so, the share of the links that its few frequent addresses have.
    double dominant_share = 0;
  };
  [[nodiscard]] static Choice from_samples(std::span<const LinkSample> samples,
                                           AddressProjection projection, std::uint32_t top_count);
  // Returns a sketch that has counted `entries`, which are distinct. The largest are candidates.
  [[nodiscard]] static std::unique_ptr<AxisSketch> from_entries(const AddressEntries& entries,
                                                                Axis axis, std::uint32_t top_count,
                                                                std::uint32_t bucket_bits);

  AxisSketch(AddressProjection projection, std::uint32_t top_count, std::uint32_t bucket_bits,
             CandidateTable candidates);

  [[nodiscard]] std::span<AddressTotals> get_buckets() {
    return std::span(counters_).subspan(candidates_.size());
  }

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return candidates_.get_hashes().size_bytes() + std::span(counters_).size_bytes();
  }

  // The remaining functions require that every Accumulator has been flushed.

  // `heavy_links` are distinct counted links with their packets. They give lower bounds for
  // addresses with many packets but too few links to be sampled.
  [[nodiscard]] AxisBounds compute_bounds(std::span<const RankedKey> heavy_links) const;

  // Returns a sketch that can only find candidates, without the memory of the buckets.
  [[nodiscard]] std::unique_ptr<AxisSketch> copy_candidates() const;

  // Returns the counters of the candidates in `hashes`.
  [[nodiscard]] std::vector<KeyedTotals> find_candidates(const AddressRangeSet& hashes) const;

 private:
  AxisSketch(const AxisSketch& other, std::size_t counter_count);

  [[nodiscard]] std::uint32_t get_bucket(AddressHash hash) const {
    return hash >> (32 - bucket_bits_);
  }

  AddressProjection projection_;
  std::uint32_t top_count_;
  std::uint32_t bucket_bits_;
  CandidateTable candidates_;
  std::mutex mutex_;
  std::vector<AddressTotals> counters_;  // One per slot, then one per bucket.
};

}  // namespace trafmat
