#include "layers/reading/holder_reader.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <utility>

#include "common/tile_runs.h"
#include "control/hedged_call.h"
#include "layers/reading/log_scanner.h"
#include "layers/reading/scan_response.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// A request is expected to have at most this many packets in its tiles, and has at most UINT32_MAX
// in all, so that their sum is one layer.
constexpr std::uint64_t kMaxRequestPacketCount = get_window_size(kMaxScanLevel);
constexpr std::size_t kAskedHolderCount = 3;

bool is_within_limits(std::uint64_t packet_count, const TileSet& tiles,
                      std::uint64_t max_packet_count) {
  return packet_count <= UINT32_MAX &&
         packet_count * tiles.count() / kTileCount <= max_packet_count;
}

}  // namespace

HolderReader::HolderReader(ServiceContext& context, const TileConfig& config,
                           const Executor& executor, ClusterView& cluster, const PartRows& rows,
                           Compactor& compactor, LocalReader read_locally)
    : context_(context),
      config_(config),
      cluster_(cluster),
      rows_(rows),
      compactor_(compactor),
      read_locally_(std::move(read_locally)),
      max_request_packet_count_(
          std::min(kMaxRequestPacketCount, get_scan_capacity(config, context.memory) / 2)),
      unpinned_packets_(get_scan_capacity(config, context.memory)) {
  cluster.get_rpc_server().register_handler(
      kCellReadMethod, executor, [this](const RpcRequest<wire::CellReadRequest>& request) {
        return handle_read(request.message);
      });
}

Task<HolderReader::Layers> HolderReader::acquire_layers(Cut cut, TileSet tiles, Priority priority,
                                                        Future<bool> cancellation) {
  const PlacementPtr placement = cluster_.get_placement();
  const auto is_split = [&](const FeedRange& entry) {
    return rows_.find_row(entry.feed, entry.range).has_value();
  };
  if (!placement->spans_cell(tiles, cluster_.get_node_id()) ||
      std::ranges::none_of(cut, is_split)) {
    co_return co_await read_locally_(std::move(cut), tiles, priority, cancellation);
  }
  const Cells cells(placement);
  const std::vector<TileSet> cell_tiles = cells.list_cell_tiles();
  std::vector<Task<Layers>> reads;
  for (std::size_t cell = 0; cell < cell_tiles.size(); ++cell) {
    if (const TileSet common_tiles = tiles & cell_tiles[cell]; common_tiles.any()) {
      append_cell_reads(cells, cell, cut, common_tiles, priority, cancellation, reads);
    }
  }
  // One scan of a range of whole frames serves all cells.
  Cut whole_ranges;
  for (const auto& [feed, range] : cut) {
    for (const PartRows::Segment& segment : rows_.list_segments(feed, range)) {
      if (!segment.row) {
        whole_ranges.push_back({feed, segment.range});
      }
    }
  }
  reads.push_back(read_locally_(std::move(whole_ranges), tiles, priority, cancellation));
  std::vector<LayerPtr> layers;
  for (Layers& result : co_await gather_results(std::move(reads))) {
    TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> read_layers, std::move(result));
    std::ranges::move(read_layers, std::back_inserter(layers));
  }
  co_return layers;
}

void HolderReader::append_cell_reads(const Cells& cells, std::size_t cell, const Cut& cut,
                                     const TileSet& tiles, Priority priority,
                                     const Future<bool>& cancellation,
                                     std::vector<Task<Layers>>& reads) {
  struct Request {
    std::vector<NodeId> holders;
    Cut cut;
  };
  std::map<NodeId, std::vector<Request>> requests;
  Cut large_ranges;
  for (const auto& [feed, range] : cut) {
    for (const auto& [segment, row] : rows_.list_segments(feed, range)) {
      if (!row || segment.empty()) {
        continue;
      }
      std::vector<NodeId> holders = cells.list_holders(cell, *row, feed, kAskedHolderCount);
      if (holders.empty() || !is_within_limits(segment.size(), tiles, max_request_packet_count_)) {
        large_ranges.push_back({feed, segment});
        continue;
      }
      std::vector<Request>& queue = requests[holders.front()];
      if (queue.empty() || !is_within_limits(count_packets(queue.back().cut) + segment.size(),
                                             tiles, max_request_packet_count_)) {
        queue.push_back({std::move(holders)});
      }
      queue.back().cut.push_back({feed, segment});
    }
  }
  if (!large_ranges.empty()) {
    reads.push_back(read_locally_(std::move(large_ranges), tiles, priority, cancellation));
  }
  for (auto& [holder, queue] : requests) {
    for (Request& request : queue) {
      reads.push_back(holder == cluster_.get_node_id()
                          ? read_locally_(std::move(request.cut), tiles, priority, cancellation)
                          : read_from_holders(std::move(request.holders), std::move(request.cut),
                                              tiles, priority));
    }
  }
}

Task<HolderReader::Layers> HolderReader::read_from_holders(std::vector<NodeId> holders, Cut cut,
                                                           TileSet tiles, Priority priority) {
  const auto read_and_pin = [&]() -> Task<Result<LayerPtr>> {
    TRAFMAT_CO_TRY(check_not_cancelled());
    const auto read_layer = [this, cut, tiles, priority](NodeId holder) {
      return read_from_holder(holder, cut, tiles, priority);
    };
    TRAFMAT_CO_ASSIGN(LayerPtr layer,
                      co_await call_with_hedges<LayerPtr>(
                          cluster_, PeerService::kTileScan, std::move(holders), read_layer,
                          is_retryable, {.trusts_suspected_nodes = true}));
    co_return co_await compactor_.pin_layer(std::move(layer), priority);
  };
  TRAFMAT_CO_ASSIGN(const LayerPtr layer,
                    co_await unpinned_packets_.run_task(
                        count_packets(cut) * tiles.count() / kTileCount, read_and_pin(), priority));
  co_return std::vector<LayerPtr>(layer->empty() ? 0 : 1, layer);
}

Task<Result<LayerPtr>> HolderReader::read_from_holder(NodeId holder, Cut cut, TileSet tiles,
                                                      Priority priority) {
  wire::CellReadRequest request;
  *request.mutable_ranges() = to_wire(cut);
  request.set_tiles(encode_tile_runs(tiles));
  request.set_is_background(priority == Priority::kBackgroundQuery);
  const CallOptions options{.timeout = config_.scanner_silence_timeout,
                            .connection_index = kScanConnectionIndex};
  TRAFMAT_CO_ASSIGN(auto response, co_await cluster_.call_while_responsive(holder, kCellReadMethod,
                                                                           request, options));
  co_return co_await decode_scan_response(context_.workers, context_.memory, priority,
                                          std::move(response.attachments));
}

Task<RpcResult<wire::TileScanResponse>> HolderReader::handle_read(wire::CellReadRequest request) {
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_runs(request.tiles()));
  Cut cut = from_wire(request.ranges());
  if (!is_within_limits(count_packets(cut), tiles, kMaxRequestPacketCount)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "packet_count={} is too large for a read of tile_count={}",
                         count_packets(cut), tiles.count());
  }
  const Priority priority = request.is_background() ? Priority::kBackgroundQuery : Priority::kQuery;
  TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                    co_await read_locally_(std::move(cut), tiles, priority, {}));
  TRAFMAT_CO_ASSIGN(Attachments sums,
                    co_await encode_scan_response(context_.workers, context_.memory, priority,
                                                  std::move(layers), get_all_tiles()));
  co_return RpcResponse<wire::TileScanResponse>({}, std::move(sums));
}

}  // namespace trafmat
