#include "query/explore/heat_map.h"

#include <algorithm>
#include <mutex>
#include <numeric>
#include <utility>

#include "layers/cascade/parallel_layers.h"
#include "layers/layer_source.h"
#include "matrix/column_sum.h"
#include "protocol/conversions.h"
#include "query/explore/link_transform.h"
#include "query/explore/scan_jobs.h"
#include "query/explore/shard_messages.h"

namespace trafmat {
namespace {

using Layers = std::vector<LayerPtr>;

constexpr RpcMethod<wire::HeatMapRequest, wire::HeatMapResponse> kHeatMapMethod{
    "heat_map.scan", TrafficClass::kBulk};

constexpr std::size_t kMaxJobLinkCount = std::size_t{1} << 19;

// Every link of `layers` must be within the prefixes of `query`.
HeatMap count_cells(const Layers& layers, const HeatMapQuery& query) {
  const std::uint32_t row_shift = kMaxHeatMapPrefixLength - query.source.length;
  const std::uint32_t column_shift = kMaxHeatMapPrefixLength - query.destination.length;
  HeatMap cells;
  stream_link_sum(layers, LinkOrder::kAny, [&](const LinkBatch links) {
    for (std::size_t index = 0; index < links.size; ++index) {
      const std::size_t row = (get_source(links.keys[index]) >> row_shift) % kHeatMapSize;
      const std::size_t column =
          (get_destination(links.keys[index]) >> column_shift) % kHeatMapSize;
      LinkTotals& cell = cells[row * kHeatMapSize + column];
      cell.packet_count += links.counts[index];
      ++cell.link_count;
    }
  });
  return cells;
}

Task<RpcResult<wire::HeatMapResponse>> scan_layers(const Layers& layers, const HeatMapQuery& query,
                                                   JobContext context) {
  const std::vector<KeyRange> ranges = co_await plan_scan_jobs(layers, kMaxJobLinkCount, context);
  const LinkFilter filter({{.included = {query.source}}, {.included = {query.destination}}});
  std::mutex mutex;
  HeatMap cells;
  const auto run_job = [&](std::size_t job_index) -> Result<std::uint64_t> {
    TRAFMAT_TRY(check_not_cancelled());
    TRAFMAT_ASSIGN(const Layers slices, slice_key_range(layers, ranges[job_index]));
    const MemoryReservation scratch =
        context.memory.force_reserve(count_stored_links(slices) * kScanBytesPerLink);
    const HeatMap job_cells = count_cells(filter.select_links(slices), query);
    const std::uint64_t packet_count = count_layer_packets(slices);
    const std::lock_guard lock(mutex);
    for (std::size_t index = 0; index < cells.size(); ++index) {
      cells[index] += job_cells[index];
    }
    return packet_count;
  };
  TRAFMAT_CO_ASSIGN(const std::vector<std::uint64_t> packet_counts,
                    co_await map_in_parallel<std::uint64_t>(context.workers, context.priority,
                                                            ranges.size(), run_job));
  wire::HeatMapResponse response;
  response.set_scanned_packet_count(std::reduce(packet_counts.begin(), packet_counts.end()));
  for (const LinkTotals& cell : cells) {
    *response.add_cells() = to_wire(cell);
  }
  co_return response;
}

Task<RpcResult<wire::HeatMapResponse>> scan_local_shard(wire::HeatMapRequest request,
                                                        LayerSource& source, JobContext context) {
  const HeatMapQuery query{from_wire(request.shard().cut()),
                           {request.source_address(), request.source_length()},
                           {request.destination_address(), request.destination_length()}};
  if (std::max(query.source.length, query.destination.length) > kMaxHeatMapPrefixLength) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "source_length={} or destination_length={} is out of range",
                         query.source.length, query.destination.length);
  }
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.shard().tiles()));
  TRAFMAT_CO_ASSIGN(const Layers layers,
                    co_await source.acquire_layers(query.cut, tiles, context.priority));
  co_return co_await scan_layers(layers, query, context);
}

}  // namespace

HeatMapEvaluator::HeatMapEvaluator(JobContext context, ClusterView& cluster, LayerSource& layers)
    : context_(context), cluster_(cluster), layers_(layers) {
  cluster.get_rpc_server().register_handler(kHeatMapMethod, [&layers, context](auto request) {
    return scan_local_shard(std::move(request.message), layers, adopt_work_priority(context));
  });
}

Task<Result<HeatMap>> HeatMapEvaluator::evaluate_query(HeatMapQuery query) {
  CutShards shards(cluster_, layers_, query.cut, adopt_work_priority(context_));
  wire::HeatMapRequest request;
  request.set_source_address(query.source.address);
  request.set_source_length(query.source.length);
  request.set_destination_address(query.destination.address);
  request.set_destination_length(query.destination.length);
  TRAFMAT_CO_ASSIGN(const auto responses,
                    co_await call_each_shard(shards, kHeatMapMethod, std::move(request)));
  HeatMap cells;
  std::uint64_t scanned_packet_count = 0;
  for (const auto& response : responses) {
    if (std::cmp_not_equal(response.message.cells_size(), cells.size())) {
      co_return make_error(ErrorCode::kInternal, "a HeatMapResponse has {} cells",
                           response.message.cells_size());
    }
    scanned_packet_count += response.message.scanned_packet_count();
    for (int index = 0; index < response.message.cells_size(); ++index) {
      cells[index] += from_wire(response.message.cells(index));
    }
  }
  TRAFMAT_CO_TRY(shards.check_packet_count(scanned_packet_count));
  co_return cells;
}

}  // namespace trafmat
