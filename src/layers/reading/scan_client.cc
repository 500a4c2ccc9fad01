#include "layers/reading/scan_client.h"

#include <algorithm>
#include <span>

#include "control/hedged_call.h"
#include "control/placement/cells.h"
#include "control/placement/leader_assignment.h"
#include "layers/reading/scan_response.h"
#include "layers/tile_config.h"
#include "layers/tile_protocol.h"
#include "matrix/tile_split.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// One node scans a whole window of this level. Two nodes read each frame that spans a boundary.
constexpr int kStripeLevel = 25;

// After a failure, all standbys wait for the same scanners, and each check may send a ping.
constexpr Duration kScannerCheckInterval = 4 * kPeerCheckInterval;

constexpr std::size_t kAttemptCount = 3;

// Returns the holders of the cell of key.tiles, or nothing unless those are a part of one cell.
std::vector<NodeId> list_cell_holders(const PlacementPtr& placement, const LayerKey& key,
                                      PartRows::Row row) {
  if (!placement->has_cells() || !row) {
    return {};
  }
  const Cells cells(placement);
  const std::size_t cell = cells.get_cell(placement->tile_owners[list_tiles(key.tiles).front()]);
  return is_subset(key.tiles, cells.list_cell_tiles()[cell])
             ? cells.list_holders(cell, *row, key.feed, kAttemptCount)
             : std::vector<NodeId>();
}

}  // namespace

std::vector<NodeId> choose_part_scanners(const Placement& placement, const LayerKey& key) {
  const auto stripe = static_cast<std::uint32_t>(key.range.begin >> kStripeLevel);
  std::vector<NodeId> nodes;
  std::vector<NodeId> lagging_nodes;
  for (std::uint32_t attempt = 0;
       attempt < 4 * kAttemptCount && nodes.size() < kAttemptCount && placement.is_formed();
       ++attempt) {
    const LinkKey hash_input = make_link_key(stripe, (attempt * kMaxFeedCount) + key.feed);
    const NodeId node = placement.tile_owners[get_tile(hash_input)];
    if (std::vector<NodeId>& list = is_node_lagging(placement, node) ? lagging_nodes : nodes;
        std::ranges::count(list, node) == 0) {
      list.push_back(node);
    }
  }
  nodes.insert(nodes.end(), lagging_nodes.begin(), lagging_nodes.end());
  nodes.resize(std::min(nodes.size(), kAttemptCount));
  return nodes;
}

Task<Result<LayerPtr>> ScanClient::fetch_layer(LayerKey key, Priority priority) {
  const LayerKey shared_key = get_shared_key(key);
  std::vector<NodeId> nodes;
  if (parts_.is_split(key.feed, key.range)) {
    const PlacementPtr placement = cluster_.get_placement();
    nodes = list_cell_holders(placement, key, parts_.get_rows().find_row(key.feed, key.range));
    // A holder that lacks the parts needs those of another layout, which other cells share.
    if (nodes.empty() || placement->spans_cell(key.tiles, cluster_.get_node_id())) {
      nodes = choose_part_scanners(*placement, key);
    }
  } else {
    TRAFMAT_CO_ASSIGN(nodes, co_await find_scanners(key, is_rebuild(key, shared_key.tiles)));
  }
  std::erase_if(nodes, [&](NodeId node) { return !cluster_.get_placement()->is_node_up(node); });
  if (nodes.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "no node with frames of feed={} is up", key.feed);
  }
  co_return co_await call_with_hedges<LayerPtr>(
      cluster_, PeerService::kTileScan, std::move(nodes),
      [this, key, shared_tiles = shared_key.tiles, priority](NodeId node) {
        return request_scan(node, key, shared_tiles, priority);
      },
      is_retryable, {.check_interval = kScannerCheckInterval, .trusts_suspected_nodes = true});
}

LayerKey ScanClient::get_shared_key(const LayerKey& key) const {
  // Every owner scans the parts of split windows, but only new owners lack whole ones.
  if (get_whole_windows(key.range) != key.range) {
    return {key.feed, key.range, get_all_tiles()};
  }
  return {key.feed, key.range, catalog_.find_missing_tiles(cluster_.get_node_id(), key)};
}

// All owners must get the same result for a large scan, although their shared tiles may differ.
bool ScanClient::is_rebuild(const LayerKey& key, const TileSet& shared_tiles) const {
  return is_small_scan(key.range) ? !shared_tiles.all() : store_.is_required(key);
}

Task<Result<std::vector<NodeId>>> ScanClient::find_scanners(const LayerKey& key,
                                                            bool prefers_leader) {
  const auto& [feed, range, tiles, stamp] = key;
  std::vector<NodeId> nodes;
  // A part of a split window is usually recent, so the leader has its frames in memory.
  if (range.size() >= get_window_size(kSplitLevel)) {
    TRAFMAT_CO_ASSIGN(const std::vector<RangeLocation> locations,
                      co_await log_.locate_range(feed, range));
    nodes = std::ranges::max_element(locations, {}, [](const RangeLocation& location) {
              return location.valid.size();
            })->nodes;
  }
  const PlacementPtr placement = cluster_.get_placement();
  const NodeId leader = placement->get_log_leader(feed);
  const bool can_leader_scan = std::erase(nodes, leader) > 0;
  // The leader comes last, because it already sends every frame of the feed three times. A rebuild
  // is the exception: its responses are small, leaders are spread evenly, and they cache frames.
  nodes.insert(can_leader_scan && prefers_leader ? nodes.begin() : nodes.end(), leader);
  // The scans of a large window use the disks and processors of all its replicas.
  if (nodes.front() != leader && !is_small_scan(range)) {
    const std::span replicas = std::span(nodes).first(nodes.size() - (can_leader_scan ? 0 : 1));
    const std::uint64_t stripe = range.begin >> kStripeLevel;
    std::ranges::rotate(replicas, replicas.subspan(stripe % replicas.size()).begin());
  }
  std::ranges::rotate(nodes, std::ranges::find_if_not(nodes, [&](NodeId node) {
                        return placement->is_node_overloaded(node);
                      }));
  co_return nodes;
}

Task<Result<LayerPtr>> ScanClient::request_scan(NodeId node, LayerKey key, TileSet shared_tiles,
                                                Priority priority) {
  wire::TileScanRequest request;
  request.set_feed(key.feed);
  *request.mutable_range() = to_wire(key.range);
  request.set_tiles(encode_tile_set(key.tiles));
  request.set_is_background(priority == Priority::kBackgroundQuery);
  if (!shared_tiles.all()) {
    request.set_shared_tiles(encode_tile_set(shared_tiles));
  }
  const CallOptions options{.timeout = config_.scanner_silence_timeout,
                            .connection_index = kScanConnectionIndex};
  TRAFMAT_CO_ASSIGN(auto response, co_await cluster_.call_while_responsive(node, kTileScanMethod,
                                                                           request, options));
  co_return co_await decode_scan_response(workers_, memory_, priority,
                                          std::move(response.attachments));
}

}  // namespace trafmat
