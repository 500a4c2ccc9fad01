#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "common/summary.h"
#include "matrix/key_range.h"
#include "matrix/link_selector.h"
#include "query/execute/axis_sketch.h"
#include "query/execute/counted_addresses.h"
#include "query/execute/scan_cache.h"
#include "query/execute/shard_base.h"

namespace trafmat {

// How long a scan or a round waits for memory before it fails with kOverloaded.
inline constexpr Duration kEvaluationMemoryTimeout = std::chrono::seconds(5);

// A round of up to this size does not wait: finishing it releases the layers, which is the fastest
// way to free memory.
inline constexpr std::size_t kMaxImmediateRoundBytes = std::size_t{2} << 20;

// Returns the bytes to reserve while a shard of `packet_count` packets is loaded and scanned. Those
// steps cannot wait for memory once they have started.
[[nodiscard]] std::size_t estimate_scan_bytes(const MemoryBudget& memory,
                                              std::uint64_t packet_count);

// One process's part of a matrix under evaluation. No link occurs in two shards of a matrix. Each
// pass streams the sum of the layers by key range, in parallel, and keeps none of it.
class Shard final : public ShardBase {
 public:
  // `options` must be valid. If `cache` is set, the scan may start from a state in it, and adds
  // one. `cut` only selects the contenders that it remembers.
  Shard(std::vector<LayerPtr> layers, const QueryOptions& options, JobContext context,
        Deferral* deferral = nullptr, ScanCache* cache = nullptr, const Cut& cut = {});

  Task<Result<ShardReport>> scan_links() override;

 private:
  // The input of one job in every pass.
  struct Piece {
    KeyRange key_range;
    bool is_selected = true;  // False if no link passes the filters.
    // The slices of the layers in memory. They share the layers' storage and spare later searches.
    std::vector<LayerPtr> shared_slices;
    bool has_duplicates = true;  // False only if no link is in several layers.
  };
  // Steps that run on workers.
  struct Pass {
    std::function<bool()> prepare_pass;  // Returns whether the pieces must be visited.
    std::function<Status(Piece& piece)> visit_piece;
    std::function<void()> finish_pass;  // Runs in either case.
  };

  [[nodiscard]] AddressProjection get_projection(Axis axis) const { return {axis, prefix_mask_}; }
  [[nodiscard]] bool keeps_state() const {
    return cache_ != nullptr && stored_link_count_ >= cache_->get_min_link_count();
  }
  // Returns the recent contenders of similar evaluations.
  [[nodiscard]] std::vector<AddressHash> get_contenders(Axis axis) const;
  // Applies the destination filter only if it rejects most addresses. Otherwise a copy would cost
  // more than filtering the streamed sum, which the caller must therefore do.
  [[nodiscard]] std::vector<LayerPtr> preselect_links(const Piece& piece,
                                                      const std::vector<LayerPtr>& slices) const;
  Task<Status> encode_totals(const ExchangeRound& round, MessageSink add_messages) override;
  // These two set `report`. The first does not if a full scan is needed.
  Task<Status> update_cached_scan(std::optional<ShardReport>& report);
  Task<Status> scan_all_links(std::optional<ShardReport>& report);
  [[nodiscard]] ShardReport finish_scan(ScanState state);
  // Makes the largest addresses that `round` selects candidates of later scans.
  void remember_contenders(const ExchangeRound& round, const PerAxis<CountedAddresses>& counted);
  // Returns the links whose sources have `hashes`, unless a pass over the pieces is cheaper.
  [[nodiscard]] std::optional<Piece> search_rows(const AddressRangeSet& hashes) const;
  [[nodiscard]] std::size_t get_job_bytes_per_link() const;
  // `relative_cost` is that of a link, where a full scan has 1.
  void create_pieces(double relative_cost = 1);
  [[nodiscard]] PerAxis<std::shared_ptr<AxisSketch>> create_sketches();
  Result<std::vector<LayerPtr>> load_slices(Piece& piece) const;
  Task<Status> run_pass(Pass pass);

  std::vector<LayerPtr> layers_;  // The flat ones follow the others, and the spilled ones are last.
  QueryOptions options_;
  std::uint32_t prefix_mask_;
  std::size_t stored_link_count_;
  PerAxis<LinkSelector> filters_;
  ScanCache* cache_;  // Null if this scan uses neither its states nor its contenders.
  ContenderHistory::Key history_key_;

  // Set by scan_links().
  std::vector<Piece> pieces_;
  PerAxis<std::unique_ptr<AxisSketch>> sketches_;  // Null where bounds cannot help.
  PerAxis<double> dominant_shares_ = {};
  MemoryReservation sketch_reservation_;
  std::weak_ptr<const ScanState> base_state_;
  std::weak_ptr<const ScanState> cached_state_;
};

}  // namespace trafmat
