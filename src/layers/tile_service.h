#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "common/service_context.h"
#include "control/cluster_view.h"
#include "layers/layer_source.h"
#include "layers/tile_config.h"
#include "storage/log/log_service.h"
#include "storage/parts/part_service.h"

namespace trafmat {

struct TileStatus {
  std::size_t owned_tile_count = 0;
  std::size_t layer_count = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t spilled_bytes = 0;
  std::uint64_t announced_packet_count = 0;  // The sum of the feeds' positions known to this owner.
  bool is_rebuilding = false;  // Recent windows of the owned tiles are being read from the log.
  // It has fetched the layers of the tiles for which it is the standby or the planned owner, as far
  // as they exist and fit in memory.
  bool is_standby_current = false;
  Duration delivery_lag{};  // The age of the oldest undelivered window that can withhold credit.
};

// One node's part of the hierarchy. It distributes the committed windows of the feeds that the
// node leads, cascades the tiles that it owns, and reads missing layers from the log. Thread-safe.
class TileService final : public LayerSource {
 public:
  // Registers RPC handlers, log listeners and memory reclaimers, so it must precede their start().
  TileService(ServiceContext& context, TileConfig config, ClusterView& cluster, LogService& log,
              PartService& parts);
  ~TileService() override;

  void start();

  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut cut, TileSet tiles,
                                                     Priority priority) override;
  Task<Result<std::vector<LayerPtr>>> acquire_layers_until(
      Cut cut, TileSet tiles, Priority priority, const Future<bool>& cancellation) override;
  [[nodiscard]] std::size_t count_split_ranges(const Cut& cut) const override;
  [[nodiscard]] bool is_mirrored(const Cut& cut) const override;
  [[nodiscard]] bool is_fully_mirrored(const Cut& cut) const override;
  [[nodiscard]] std::optional<std::uint32_t> find_part_row(const FeedRange& entry) const override;
  [[nodiscard]] PlacementPtr find_previous_owners(const Cut& cut) const override;
  [[nodiscard]] std::shared_ptr<void> track_evaluation(const Cut& cut, bool is_costly) override;
  [[nodiscard]] bool should_defer_background_work() const override;
  [[nodiscard]] SpillDirectory* get_evaluation_spills() override;

  // False while the leader of `feed` must admit no frames, because their distribution or the
  // evaluation of a newly sealed window lags. The parameters are those of IngestThrottle.
  [[nodiscard]] bool has_credit(FeedId feed, std::uint64_t uncommitted_packet_count = 0) const;

  // As TileStatus::delivery_lag, for one feed. Zero unless this node leads it.
  [[nodiscard]] Duration get_delivery_lag(FeedId feed) const;

  [[nodiscard]] TileStatus get_status() const;

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace trafmat
