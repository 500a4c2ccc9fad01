#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "matrix/link_selector.h"
#include "query/execute/axis_sketch.h"
#include "query/execute/marginal_cache.h"

namespace trafmat {

// Derives the rows and columns of a sum of layers from the layers' marginals. Their sum counts a
// link once per layer, so a pass over the links only has to find the repeats: each occurrence of a
// link but one. The layers must hold fewer than 2^32 packets.
//
// Call create_sketches(), then scan_piece() for each piece, and then the remaining functions.
class MarginalScan {
 public:
  // Longer rankings end among the light entries, which give no lower bounds.
  static constexpr std::uint32_t kMaxTopCount = 128;

  // The sum consists of the computed `segments` and of `other_layers`, which are in memory.
  MarginalScan(std::vector<LayerMarginalCache::SegmentPtr> segments,
               std::span<const LayerPtr> other_layers, MemoryBudget& memory);

  // Returns false if the marginals cannot be used: with too many packets, or too few buckets.
  [[nodiscard]] bool create_sketches(std::uint32_t top_count, std::size_t piece_count);

  // `slices` are those of all layers in one range of a partition of the key space. Returns the
  // totals of their sum. Thread-safe.
  LinkTotals scan_piece(std::size_t piece_index, std::span<const LayerPtr> slices);
  // Replaces the calls of scan_piece() if the sum has a single layer, which has marginals.
  [[nodiscard]] LinkTotals get_layer_totals() const;

  [[nodiscard]] AxisBounds compute_bounds(Axis axis) const {
    return sketches_[axis]->compute_bounds({});
  }

  // Finds the exact totals of some addresses of one axis.
  class Lookup {
   public:
    Lookup(const MarginalScan& scan, Axis axis, const AddressRangeSet& hashes);

    // Call it once for each piece. Thread-safe.
    void search_piece(std::size_t piece_index);
    // Returns one entry per address that occurs in the sum.
    [[nodiscard]] AddressEntries finish_entries() &&;

   private:
    const MarginalScan& scan_;
    Axis axis_;
    std::optional<LinkSelector> non_candidates_;
    std::mutex mutex_;
    AddressEntries entries_;
  };

 private:
  struct Piece {
    // Chunks of the layers without marginals. They are unrelated to the piece's key range.
    std::vector<LayerPtr> other_chunks;
    // The addresses of the repeats, in batches. Each is followed by kLinkPadding zeros.
    PerAxis<std::vector<std::vector<std::uint32_t>>> repeats;
    MemoryReservation reservation;
  };

  [[nodiscard]] std::unique_ptr<AxisSketch> create_sketch(Axis axis, std::uint32_t top_count);

  std::vector<LayerMarginalCache::SegmentPtr> segments_;
  std::vector<LayerPtr> other_layers_;
  MemoryBudget& memory_;
  PerAxis<AddressEntries> heavy_entries_;  // Of all segments, combined.
  // A candidate's counter lacks its light entries, which are in its bucket.
  PerAxis<std::unique_ptr<AxisSketch>> sketches_;
  MemoryReservation reservation_;
  std::vector<Piece> pieces_;
};

}  // namespace trafmat
