#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "common/weighted_semaphore.h"
#include "control/cluster_view.h"
#include "layers/catalog/layer_catalog.h"
#include "layers/catalog/layer_transfer.h"

namespace trafmat {

enum class FetchPurpose : std::uint8_t {
  kQuery,    // An analyst waits for exactly these ranges, so a slow holder counts as a failure.
  kOwner,    // This node owns the tiles, or is about to.
  kRelief,   // As kOwner, but only the standbys are asked.
  kStandby,  // Background work.
};

struct FetchOutcome {
  bool has_asked = false;     // Some gap had a holder.
  bool is_temporary = false;  // A holder failed or is rebuilding, so a retry may get more.
};

// Both sides of kLayerFetchMethod. Copies layers from the holders that the LayerCatalog names,
// which is cheaper than a scan of the log. Confined to `executor`.
class LayerFetcher {
 public:
  // `is_rebuilding` tells whether this node expects to hold more layers soon.
  LayerFetcher(ServiceContext& context, const TileConfig& config, const Executor& executor,
               ClusterView& cluster, const LayerCatalog& catalog, LayerStore& store,
               LayerTransfer& transfer, std::function<bool()> is_rebuilding);

  // Stores the missing parts of `keys`, which consist of split windows, as far as other nodes hold
  // them. Skips a range unless `is_needed` still holds when its turn comes. If the work is
  // cancelled, only the calls in flight finish.
  Task<FetchOutcome> fetch_layers(std::vector<LayerKey> keys, FetchPurpose purpose,
                                  KeyPredicate is_needed);

 private:
  // The subject of one call.
  struct Request {
    NodeId holder = kNoNode;
    TileSet tiles;
    Cut ranges;
    std::uint64_t packet_count = 0;
  };
  struct Fetch;
  struct RunningRequest {
    const Request* request = nullptr;
    FetchPurpose purpose = FetchPurpose::kQuery;
    Future<bool> end;
  };

  [[nodiscard]] std::uint64_t get_max_request_packet_count() const;
  // Assigns each tile of `gaps` to its best holder that `fetch` has not asked for it.
  [[nodiscard]] std::vector<Request> plan_requests(const std::vector<LayerKey>& gaps,
                                                   Fetch& fetch) const;
  Task<Status> run_request(Request request, Fetch& fetch);
  Task<Status> wait_for_overlapping_requests(const Request& request, FetchPurpose purpose);
  // Returns the ranges whose layers did not fit in the response.
  Task<Result<Cut>> call_holder(const Request& request, Fetch& fetch);
  Task<RpcResult<wire::LayerFetchResponse>> send_request(NodeId holder,
                                                         wire::LayerFetchRequest message);
  Task<RpcResult<wire::LayerFetchResponse>> handle_fetch(wire::LayerFetchRequest request);

  MemoryBudget& memory_;
  const TileConfig& config_;
  ClusterView& cluster_;
  const LayerCatalog& catalog_;
  LayerStore& store_;
  LayerTransfer& transfer_;
  const std::function<bool()> is_rebuilding_;

  WeightedSemaphore requested_packets_;  // A full request has the same weight at every budget.
  WeightedSemaphore served_links_;
  std::list<RunningRequest> running_requests_;
  std::size_t query_fetch_count_ = 0;
  std::map<NodeId, TimePoint>
      response_times_;  // Of the last response with layers from each holder.

  prometheus::Counter& copied_links_;
};

}  // namespace trafmat
