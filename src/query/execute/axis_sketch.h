#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "matrix/address_ranges.h"
#include "matrix/address_totals.h"
#include "matrix/candidate_table.h"
#include "matrix/link_changes.h"
#include "matrix/top_selector.h"
#include "query/execute/shard_report.h"

namespace trafmat {

// Every `stride`th link of some layers.
struct LinkSample {
  std::vector<LinkKey> keys;
  std::size_t stride = 1;
};

// A fixed-size summary of the rows or the columns of one shard. Candidates, the addresses that were
// contenders recently or are frequent in a sample, are counted exactly. All other addresses are
// summed into hash buckets, which bound their totals. The choice affects only the bounds.
class AxisSketch {
 public:
  // Counts for one job, without synchronization.
  class Accumulator {
   public:
    explicit Accumulator(AxisSketch& sketch);

    // Use only one of the next two functions.
    void add_batch(const AddressBatch& batch);
    void add_changes(const LinkChanges& changes);
    // Moves the counts to the sketch. Call it after the last batch.
    void flush_counters();

   private:
    AxisSketch& sketch_;
    std::vector<PackedTotals> counters_;
    std::size_t link_count_ = 0;                 // Since the last flush.
    std::unique_ptr<AddressBatch> differences_;  // Set by add_changes().
  };

  static constexpr std::uint32_t kMaxTopCount = 1024;

  [[nodiscard]] static std::size_t choose_sample_stride(std::size_t link_count,
                                                        std::uint32_t top_count);

  // How many contenders a sketch can count without collisions.
  [[nodiscard]] static std::size_t get_max_contender_count(std::uint32_t top_count);

  // The result of from_samples().
  struct Choice {
    // Null if the distribution is too flat to bound its top addresses.
    std::unique_ptr<AxisSketch> sketch;
    // If so, the share of the links that its few frequent addresses have.
    double dominant_share = 0;
  };
  // `contenders` must be distinct.
  [[nodiscard]] static Choice from_samples(std::span<const LinkSample> samples,
                                           std::span<const AddressHash> contenders,
                                           AddressProjection projection, std::uint32_t top_count);

  AxisSketch(AddressProjection projection, std::uint32_t top_count, std::uint32_t bucket_bits,
             std::span<const AddressHash> contenders,
             std::span<const KeyedTotals> frequent_addresses);
  // Every Accumulator of `other` must have been flushed.
  AxisSketch(const AxisSketch& other);

  [[nodiscard]] std::uint32_t get_top_count() const { return top_count_; }
  [[nodiscard]] bool can_rank(std::uint32_t top_count, std::uint32_t prefix_mask) const {
    return top_count <= top_count_ && prefix_mask == projection_.prefix_mask;
  }

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return candidates_.get_hashes().size_bytes() + std::span(counters_).size_bytes();
  }

  [[nodiscard]] bool has_candidates(std::span<const AddressHash> hashes) const {
    return std::ranges::all_of(hashes,
                               [this](AddressHash hash) { return candidates_.contains(hash); });
  }

  // The remaining functions require that every Accumulator has been flushed.

  // `heavy_links` are distinct counted links with their packets. They give lower bounds for
  // addresses with many packets but too few links to be sampled. The first `contenders`, which must
  // be distinct, are listed however small they are in this shard, if they are candidates.
  [[nodiscard]] AxisBounds compute_bounds(std::span<const RankedKey> heavy_links,
                                          std::span<const AddressHash> contenders) const;

  // Returns a sketch of the same links in which those of `contenders` that are candidates or in
  // `counted` are candidates. `counted` has the exact totals of distinct addresses.
  [[nodiscard]] std::unique_ptr<AxisSketch> promote_addresses(
      std::span<const AddressHash> contenders, std::span<const KeyedTotals> counted) const;

  // Returns a sketch that can only find candidates, without the memory of the buckets.
  [[nodiscard]] std::unique_ptr<AxisSketch> copy_candidates() const;

  // Returns the exact totals of the candidates in `hashes`.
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
