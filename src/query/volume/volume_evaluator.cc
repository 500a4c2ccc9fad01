#include "query/volume/volume_evaluator.h"

#include <fmt/format.h>

#include <utility>

#include "layers/layer_source.h"
#include "query/execute/evaluator.h"
#include "query/execute/wire_format.h"
#include "query/explore/shard_messages.h"
#include "query/volume/volume_shard.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::VolumeRequest, wire::VolumeResponse> kVolumeMethod{"volume.rank",
                                                                             TrafficClass::kBulk};
constexpr std::size_t kCacheBudgetDivisor = 6;
constexpr std::size_t kHeldLayerBudgetDivisor = 64;
constexpr FeatureVersion kVolumeExchangeFeatureVersion = 5;

}  // namespace

VolumeServer::VolumeServer(ServiceContext& context, ClusterView& cluster, LayerSource& layers)
    : context_(context),
      layers_(layers),
      cache_(context.memory, context.memory.get_limit_bytes() / kCacheBudgetDivisor),
      held_layers_(context.memory.get_limit_bytes() / kHeldLayerBudgetDivisor) {
  cluster.get_rpc_server().register_handler(
      kVolumeMethod,
      [this](RpcRequest<wire::VolumeRequest> request) -> Task<RpcResult<wire::VolumeResponse>> {
        TRAFMAT_CO_ASSIGN(wire::VolumeResponse response,
                          co_await answer_request(std::move(request.message)));
        co_return response;
      });
}

Task<Result<wire::VolumeResponse>> VolumeServer::answer_request(wire::VolumeRequest request) {
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.shard().tiles()));
  const JobContext context{context_.workers, context_.memory,
                           decode_evaluation_priority(request.priority())};
  const auto answer_for_cut = [&](Cut cut) -> Task<Result<wire::VolumeResponse>> {
    const HeldLayers::Key key(request.ranking_id(), request.shard().tiles());
    std::vector<LayerPtr> layers = held_layers_.take_layers(key);
    if (layers.empty()) {
      TRAFMAT_CO_ASSIGN(layers,
                        co_await layers_.acquire_layers(std::move(cut), tiles, context.priority));
    }
    TRAFMAT_CO_ASSIGN(wire::VolumeResponse response,
                      co_await answer_volume_request(request, layers, cache_, context));
    if (request.ranking_id() != 0 && request.candidate_count() != 0 && !response.is_declined()) {
      held_layers_.hold_layers(key, layers, context_.runtime.get_next_executor());
    }
    co_return response;
  };
  const Cut cut = from_wire(request.shard().cut());
  if (request.dimensions_size() != 0) {
    co_return co_await answer_for_cut(cut);
  }
  wire::VolumeResponse coverages;
  for (const FeedRange& entry : cut) {
    TRAFMAT_CO_ASSIGN(const wire::VolumeResponse response, co_await answer_for_cut({entry}));
    coverages.MergeFrom(response);
  }
  co_return coverages;
}

Task<Result<std::vector<wire::VolumeResponse>>> VolumeEvaluator::call_shards(
    wire::VolumeRequest request) {
  std::vector<wire::VolumeResponse> messages;
  if (count_packets(cut_) != 0) {
    CutShards shards(cluster_, layers_, cut_, context_);
    TRAFMAT_CO_ASSIGN(auto responses,
                      co_await call_each_shard(shards, kVolumeMethod, std::move(request)));
    for (RpcResponse<wire::VolumeResponse>& response : responses) {
      messages.push_back(std::move(response.message));
    }
  }
  co_return messages;
}

Task<Result<VolumeAnswer>> VolumeEvaluator::rank_keys(VolumeQuery query) {
  VolumeExchange exchange;
  if (cluster_.get_placement()->feature_version >= kVolumeExchangeFeatureVersion) {
    exchange = [this](VolumeQuery part) {
      return evaluator_.exchange_volume(cut_, std::move(part.options), std::move(part.dimensions),
                                        context_.priority);
    };
  }
  return rank_volume(
      [this](wire::VolumeRequest request) { return call_shards(std::move(request)); },
      std::move(exchange), std::move(query), count_packets(cut_), context_,
      std::max<std::size_t>(cluster_.get_placement()->nodes.size(), 1));
}

Task<Status> VolumeEvaluator::require_coverage(VolumeCoverage coverage, DetailLevel level) {
  const bool needs_services = level == DetailLevel::kServices;
  if ((needs_services ? coverage.service_packet_count : coverage.length_packet_count) ==
      count_packets(cut_)) {
    co_return Status{};
  }
  wire::VolumeRequest request;
  *request.mutable_options() = encode_query_options({});
  request.set_priority(static_cast<std::uint32_t>(context_.priority));
  TRAFMAT_CO_ASSIGN(const auto responses, co_await call_shards(std::move(request)));
  std::vector<FeedId> feeds;
  for (int index = 0; index < std::ssize(cut_); ++index) {
    std::uint64_t count = 0;
    for (const wire::VolumeResponse& response : responses) {
      if (index < response.coverages_size()) {
        count += needs_services ? response.coverages(index).service_packet_count()
                                : response.coverages(index).length_packet_count();
      }
    }
    if (count < cut_[index].range.size()) {
      feeds.push_back(cut_[index].feed);
    }
  }
  if (feeds.empty()) {
    co_return make_error(ErrorCode::kInternal, "the volumes do not hold the {} packets of the cut",
                         count_packets(cut_));
  }
  co_return make_error(
      ErrorCode::kInvalidArgument,
      "feeds={} have packets without {} in this cut, as from .hdr input, "
      "`collect --detail`, or a release up to 0.3.0; select other feeds or windows",
      fmt::join(feeds, ","), needs_services ? "protocols and ports" : "lengths");
}

Task<Result<Summary>> VolumeEvaluator::summarize_bytes(QueryOptions options) {
  TRAFMAT_CO_ASSIGN(const VolumeAnswer answer, co_await rank_keys(make_byte_query(options)));
  TRAFMAT_CO_TRY(co_await require_coverage(answer.coverage, DetailLevel::kBytes));
  co_return make_byte_summary(answer);
}

Task<Result<std::uint64_t>> VolumeEvaluator::count_bytes(QueryOptions options) {
  TRAFMAT_CO_ASSIGN(const VolumeAnswer answer,
                    co_await rank_keys(make_total_query(std::move(options))));
  TRAFMAT_CO_TRY(co_await require_coverage(answer.coverage, DetailLevel::kBytes));
  co_return answer.byte_count;
}

Task<Result<Summary>> evaluate_all_metrics(Evaluator& evaluator, Cut cut, QueryOptions options,
                                           Priority priority) {
  TRAFMAT_CO_ASSIGN(Summary summary, co_await evaluator.evaluate(cut, options, priority));
  if (std::exchange(options.weight, Weight::kPackets) == Weight::kPackets) {
    co_return summary;
  }
  TRAFMAT_CO_ASSIGN(Summary packets, co_await evaluator.evaluate(cut, options, priority));
  co_return combine_summaries(std::move(packets), std::move(summary));
}

}  // namespace trafmat
