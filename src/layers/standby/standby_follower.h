#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>

#include "control/cluster_view.h"
#include "layers/catalog/layer_fetcher.h"
#include "layers/standby/mirror_reader.h"
#include "layers/tile_owner.h"

namespace trafmat {

// Keeps the required layers of the tiles for which this node is the standby or the planned owner.
// It stores what their owners push, and fetches the layers of new tiles and of missed pushes. It
// does not fetch a layer again that was dropped for lack of memory. Planned tiles may move once
// they have been fetched. Confined to `executor`, except is_current().
class StandbyFollower {
 public:
  StandbyFollower(ServiceContext& context, const TileConfig& config, Executor executor,
                  ClusterView& cluster, LayerStore& store, const TileOwner& owner,
                  LayerTransfer& transfer, LayerFetcher& fetcher, MirrorReader& mirrors);

  void start();
  void apply_placement(const Placement& placement);

  // Whether no layer remains to be fetched under the placement of `version`, or a later one.
  [[nodiscard]] bool is_current(std::uint64_t version) const;

 private:
  struct Progress {
    std::uint64_t generation = 0;
    std::uint64_t valid_end = 0;
  };

  // The tiles of one role.
  struct Subscription {
    TileSet tiles;
    std::map<FeedId, Progress> progress;  // A feed is absent until its layers have been fetched.
    std::uint64_t gain_count = 0;         // Of the placements that added tiles.
    TimePoint gain_time;                  // Of the last of them.
    std::atomic<bool> is_current = true;
    // Where the feeds stood at recent times, oldest first.
    std::deque<std::pair<TimePoint, Cut>> positions;

    void set_tiles(const TileSet& new_tiles);
    // Returns the end of `feed` at least `age` ago, or 0.
    [[nodiscard]] std::uint64_t find_earlier_end(FeedId feed, Duration age) const;
  };

  Task<> follow_tiles(Subscription& subscription);
  Task<FetchOutcome> fetch_standby_layers(std::vector<LayerKey> keys, KeyPredicate is_needed);
  // Fetches as background work at first. The tiles of a donor of less capacity are fetched ahead of
  // queries and first from their standbys.
  Task<FetchOutcome> fetch_planned_layers(std::vector<LayerKey> keys, KeyPredicate is_needed);
  // Returns the ranges that the owners should have pushed since they were last checked.
  [[nodiscard]] Cut list_due_ranges(Subscription& subscription);
  [[nodiscard]] std::vector<LayerKey> find_gaps(const FeedRange& due, const TileSet& tiles);
  Task<RpcResult<wire::LayerPushResponse>> handle_push(RpcRequest<wire::LayerBatch> request);

  ServiceContext& context_;
  const TileConfig& config_;
  const Executor executor_;
  ClusterView& cluster_;
  LayerStore& store_;
  const TileOwner& owner_;
  LayerTransfer& transfer_;
  LayerFetcher& fetcher_;
  MirrorReader& mirrors_;

  Subscription standby_;
  Subscription planned_;
  std::atomic<std::uint64_t> placement_version_ = 0;
  Notifier placement_applied_;
};

}  // namespace trafmat
