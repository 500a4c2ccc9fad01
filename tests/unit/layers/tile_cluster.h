#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "block/frame/frame_builder.h"
#include "layers/tile_service.h"
#include "storage/parts/part_layout.h"
#include "support/test_cluster.h"
#include "unit/layers/fake_log_service.h"
#include "workload/traffic_generator.h"

namespace trafmat {

// TileServices on the nodes of a TestCluster, with real frames in fake logs.
class TileCluster {
 public:
  struct Options {
    std::uint32_t node_count = 3;
    std::vector<TrafficProfile> profiles = {TrafficProfile::kBackbone};  // One per feed.
    std::size_t memory_limit_bytes = std::size_t{2} << 30;
    bool can_spill = true;
    bool caches_deliveries = true;
    std::uint32_t max_cell_count = kDefaultMaxCellCount;
    Duration scanner_silence_timeout = TileConfig().scanner_silence_timeout;
    Duration urgent_fetch_timeout = TileConfig().urgent_fetch_timeout;
    int standby_level = 0;  // By default, the log supplies all lost tiles.
    Duration max_standby_age = TileConfig().max_standby_age;
    Duration max_push_delay = TileConfig().max_push_delay;
  };

  explicit TileCluster(const Options& options);

  // Commits frames of `frame_size` valid packets up to `valid_end`, each when there is credit.
  void commit_packets(FeedId feed, std::uint64_t valid_end, std::uint64_t frame_size = 1500000);

  // Discards the records of `feed`, as a forced takeover may. Other packets follow at `valid_end`.
  void discard_feed(FeedId feed, std::uint64_t valid_end = 0);

  // Later frames are split by `layout`, or stay whole if it is null.
  void set_layout(PartLayoutPtr layout) { layout_ = std::move(layout); }
  [[nodiscard]] PartLayoutPtr get_current_layout(FeedId feed = 0) const;

  // These wait for the new placement, and start an epoch on each new leader.
  void stop_node(NodeId node);
  void start_node(NodeId node);
  // Calls `while_planned` once every node has the placement that plans the moves.
  void drain_node(NodeId node, const std::function<void()>& while_planned = [] {});
  // Calls `action` while etcd is stopped, so that no planned move can be applied.
  void run_with_fixed_placement(const std::function<void()>& action);

  void set_log_readable(bool is_readable) { logs_.is_readable = is_readable; }
  void set_log_blocked(bool is_blocked) { logs_.is_blocked = is_blocked; }
  void set_valid_floor(std::uint64_t valid_floor) { logs_.valid_floor = valid_floor; }
  void set_log_read_delay(Duration delay) { logs_.read_delay = delay; }

  Result<std::vector<LayerPtr>> acquire_layers(NodeId node, const Cut& cut, const TileSet& tiles);
  // Returns the fingerprint of the layers that all owners acquire for their own tiles.
  Result<std::uint64_t> read_from_owners(const Cut& cut);
  // Returns the fingerprint of `cut` from the raw headers.
  [[nodiscard]] std::uint64_t compute_expected(const Cut& cut,
                                               const TileSet& tiles = get_all_tiles()) const;

  [[nodiscard]] const Placement& get_placement() const { return *placement_; }
  [[nodiscard]] std::size_t get_read_record_count() const { return logs_.read_record_count; }
  [[nodiscard]] std::size_t get_blocked_read_count() const { return logs_.blocked_read_count; }
  [[nodiscard]] PrincipalId get_blocked_read_principal() const {
    return logs_.blocked_read_principal;
  }
  [[nodiscard]] LogService& get_log(NodeId node);
  [[nodiscard]] TileService& get_service(NodeId node);
  [[nodiscard]] ServiceContext& get_context(NodeId node) { return cluster_.get_node(node).context; }
  [[nodiscard]] ClusterView& get_view(NodeId node) { return cluster_.get_node(node).view; }
  [[nodiscard]] double get_counter(NodeId node, const std::string& name);
  [[nodiscard]] double sum_counters(const std::string& name);

 private:
  struct Services;
  struct Feed {
    TrafficGenerator generator;
    std::uint64_t valid_end = 0;
    Epoch epoch = 0;
    NodeId leader = kNoNode;
    Future<Error> loss;
    std::vector<LogTruncation> truncations;
  };

  TestClusterOptions make_cluster_options(const Options& options);
  // Also writes the parts of a split frame.
  [[nodiscard]] LogRecord build_record(FeedId feed, OffsetRange range);
  void update_leaders();

  const FrameBuilder builder_{AnonymizationKey{}};
  FakeLogs logs_;
  TestCluster cluster_;
  PlacementPtr placement_;
  PartLayoutPtr layout_;
  std::vector<Feed> feeds_;
};

}  // namespace trafmat
