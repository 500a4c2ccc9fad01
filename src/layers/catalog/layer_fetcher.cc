#include "layers/catalog/layer_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "layers/reading/log_scanner.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// Long, because a busy cluster would take far longer to scan the log instead.
constexpr Duration kFetchTimeout = std::chrono::seconds(30);
// Each check of a holder may send a ping.
constexpr Duration kSlowCheckInterval = std::chrono::milliseconds(250);
constexpr std::uint64_t kMaxRequestPacketCount = std::uint64_t{1} << 23;
constexpr std::size_t kMaxRequestRangeCount = 64;
// A node has about this many full requests in flight.
constexpr std::uint64_t kConcurrentRequestCount = 4;
// A response and its decoded layers, relative to the response.
constexpr std::size_t kResponseMemoryFactor = 4;

// A former owner usually has a queue of queries, which the move is to relieve. Behind them, each
// request for its layers would take seconds.
Priority get_fetch_priority(FetchPurpose purpose) {
  return purpose == FetchPurpose::kStandby ? Priority::kBackgroundQuery : Priority::kMerge;
}

// A query asks for the owner's tiles on another node only if the owner is late. A standby seldom
// has a layer below `top_level`, and the owner reads such a range from its own parts.
bool is_worth_asking(HolderRole role, const LayerKey& gap, FetchPurpose purpose, int top_level) {
  if (purpose == FetchPurpose::kRelief) {
    return role == HolderRole::kStandby;
  }
  return purpose != FetchPurpose::kQuery || role == HolderRole::kFormerOwner ||
         (role == HolderRole::kStandby && gap.range.size() >= get_window_size(top_level));
}

}  // namespace

struct LayerFetcher::Fetch {
  FetchPurpose purpose = FetchPurpose::kQuery;
  KeyPredicate is_needed;
  FetchOutcome outcome;
  std::map<std::pair<NodeId, FeedId>, TileSet> asked_tiles;
  std::set<NodeId> excluded_nodes;
};

LayerFetcher::LayerFetcher(ServiceContext& context, const TileConfig& config,
                           const Executor& executor, ClusterView& cluster,
                           const LayerCatalog& catalog, LayerStore& store, LayerTransfer& transfer,
                           std::function<bool()> is_rebuilding)
    : memory_(context.memory),
      config_(config),
      cluster_(cluster),
      catalog_(catalog),
      store_(store),
      transfer_(transfer),
      is_rebuilding_(std::move(is_rebuilding)),
      requested_packets_(kConcurrentRequestCount * kMaxRequestPacketCount),
      served_links_(get_scan_capacity(config, context.memory) / 2),
      copied_links_(context.metrics.get_counter(
          "tile_copied_links_total", "Links that this node fetched from other holders of tiles.")) {
  cluster.get_rpc_server().register_handler(kLayerFetchMethod, executor, [this](auto request) {
    return handle_fetch(std::move(request.message));
  });
}

Task<FetchOutcome> LayerFetcher::fetch_layers(std::vector<LayerKey> keys, FetchPurpose purpose,
                                              KeyPredicate is_needed) {
  Fetch fetch{purpose, std::move(is_needed), {}, {}, {cluster_.get_node_id()}};
  query_fetch_count_ += purpose == FetchPurpose::kQuery ? 1 : 0;
  while (check_not_cancelled()) {
    std::vector<Task<Status>> tasks;
    for (Request& request : plan_requests(store_.find_gaps(keys), fetch)) {
      const std::uint64_t max_packet_count = get_max_request_packet_count();
      const std::uint64_t weight = std::min(request.packet_count, max_packet_count) *
                                   kMaxRequestPacketCount / max_packet_count;
      tasks.push_back(requested_packets_.run_task(weight, run_request(std::move(request), fetch),
                                                  get_fetch_priority(purpose)));
    }
    if (tasks.empty()) {
      break;
    }
    fetch.outcome.has_asked = true;
    co_await gather_results(std::move(tasks));
  }
  query_fetch_count_ -= purpose == FetchPurpose::kQuery ? 1 : 0;
  co_return fetch.outcome;
}

std::uint64_t LayerFetcher::get_max_request_packet_count() const {
  return std::clamp<std::uint64_t>(
      get_cluster_scan_capacity(config_, memory_) / kConcurrentRequestCount, 1,
      kMaxRequestPacketCount);
}

std::vector<LayerFetcher::Request> LayerFetcher::plan_requests(const std::vector<LayerKey>& gaps,
                                                               Fetch& fetch) const {
  // No layer spans the boundary of such a window.
  const int top_level = config_.cascade_levels.back();
  struct Unit {
    NodeId holder = kNoNode;
    LayerKey key;
  };
  std::vector<Unit> units;
  for (LayerKey gap : gaps) {
    for (const auto& [node, role, held_tiles] : catalog_.find_holders(gap)) {
      if (fetch.excluded_nodes.contains(node) ||
          !is_worth_asking(role, gap, fetch.purpose, top_level)) {
        continue;
      }
      const TileSet tiles = held_tiles & gap.tiles & ~fetch.asked_tiles[{node, gap.feed}];
      gap.tiles &= ~tiles;
      for (std::uint64_t index = gap.range.begin >> top_level;
           tiles.any() && index <= (gap.range.end - 1) >> top_level; ++index) {
        units.push_back(
            {node,
             {gap.feed, intersect_ranges(gap.range, get_window_range(top_level, index)), tiles}});
      }
    }
  }
  std::vector<Request> requests;
  for (const auto& [holder, key] : units) {
    fetch.asked_tiles[{holder, key.feed}] |= key.tiles;
    auto request = std::ranges::find_if(
        requests.rbegin(), requests.rend(),
        [&](const Request& other) { return other.holder == holder && other.tiles == key.tiles; });
    if (request == requests.rend() || request->ranges.size() == kMaxRequestRangeCount ||
        request->packet_count + estimate_packet_count(key) > get_max_request_packet_count()) {
      requests.push_back({holder, key.tiles});
      request = requests.rbegin();
    }
    request->ranges.push_back({key.feed, key.range});
    request->packet_count += estimate_packet_count(key);
  }
  return requests;
}

Task<Status> LayerFetcher::run_request(Request request, Fetch& fetch) {
  while (!request.ranges.empty() && !fetch.excluded_nodes.contains(request.holder)) {
    // Every evaluation that waits for moved tiles plans its own requests.
    TRAFMAT_CO_TRY(co_await wait_for_overlapping_requests(request, fetch.purpose));
    for (const auto& [feed, range] : std::exchange(request.ranges, {})) {
      for (const LayerKey& gap : store_.find_cover({feed, range, request.tiles}).gaps) {
        if (fetch.is_needed(gap)) {
          request.ranges.push_back({feed, gap.range});
        }
      }
    }
    if (request.ranges.empty()) {
      break;
    }
    const auto running =
        running_requests_.insert(running_requests_.end(), {&request, fetch.purpose});
    Result<Cut> result = co_await call_holder(request, fetch);
    const Future<bool> end = running->end;
    running_requests_.erase(running);
    end.set_value(true);
    if (!result.ok()) {
      spdlog::debug("cannot fetch layers from node={}: {}", request.holder, result.error().message);
      fetch.excluded_nodes.insert(request.holder);
      fetch.outcome.is_temporary = true;
    } else if (count_packets(*result) < count_packets(request.ranges)) {
      request.ranges = std::move(*result);
    } else {
      break;
    }
  }
  co_return Status{};
}

Task<Status> LayerFetcher::wait_for_overlapping_requests(const Request& request,
                                                         FetchPurpose purpose) {
  const auto is_overlapping = [&](const RunningRequest& running) {
    const auto intersects = [](const FeedRange& left, const FeedRange& right) {
      return left.feed == right.feed && !intersect_ranges(left.range, right.range).empty();
    };
    // Nothing else waits for background work.
    return (running.purpose != FetchPurpose::kStandby || purpose == FetchPurpose::kStandby) &&
           (running.request->tiles & request.tiles).any() &&
           std::ranges::find_first_of(request.ranges, running.request->ranges, intersects) !=
               request.ranges.end();
  };
  for (auto running = std::ranges::find_if(running_requests_, is_overlapping);
       running != running_requests_.end() && check_not_cancelled();
       running = std::ranges::find_if(running_requests_, is_overlapping)) {
    co_await running->end.wait_unless_cancelled();
  }
  co_return check_not_cancelled();
}

Task<Result<Cut>> LayerFetcher::call_holder(const Request& request, Fetch& fetch) {
  wire::LayerFetchRequest message;
  message.set_tiles(encode_tile_set(request.tiles));
  *message.mutable_ranges() = to_wire(request.ranges);
  // Twice the mean, so that a window whose packets fit a request is not refused for uneven tiles.
  message.set_max_link_count(2 * get_max_request_packet_count());
  message.set_is_background(fetch.purpose == FetchPurpose::kStandby);
  message.set_accepts_larger_layers(fetch.purpose != FetchPurpose::kQuery);
  const TimePoint start_time = Clock::now();
  // The layers stay useful after their query is cancelled, but not after the log has replaced them.
  const WorkAttributes work = get_work_attributes();
  const WorkContextPtr context = WorkContext::create({work.priority, work.principal});
  const auto call = start_task(bind_work_context(co_await asio::this_coro::executor, context),
                               send_request(request.holder, std::move(message)));
  while (
      !co_await call.wait_for(query_fetch_count_ > 0 ? kPeerCheckInterval : kSlowCheckInterval)) {
    // An overloaded holder must not prevent its own relief.
    const bool is_urgent =
        query_fetch_count_ > 0 || cluster_.get_placement()->is_node_overloaded(request.holder);
    if (cluster_.check_peer(request.holder, PeerService::kTileScan) == PeerState::kFailed ||
        (is_urgent && Clock::now() >= std::max(start_time, response_times_[request.holder]) +
                                          config_.urgent_fetch_timeout)) {
      context->cancel();
      co_return make_error(ErrorCode::kTimeout, "node={} is silent or late", request.holder);
    }
  }
  TRAFMAT_CO_ASSIGN(auto response, std::move(call.get_value()));
  fetch.outcome.is_temporary |= response.message.is_rebuilding();
  LayerBatch batch{response.message.batch(), std::move(response.attachments)};
  const MemoryReservation reservation =
      co_await memory_.reserve_for_job(kResponseMemoryFactor * batch.count_bytes());
  TRAFMAT_CO_ASSIGN(
      const std::uint64_t link_count,
      co_await transfer_.store_batch(std::move(batch), get_fetch_priority(fetch.purpose)));
  copied_links_.Increment(static_cast<double>(link_count));
  co_return from_wire(response.message.remaining_ranges());
}

Task<RpcResult<wire::LayerFetchResponse>> LayerFetcher::send_request(
    NodeId holder, wire::LayerFetchRequest message) {
  auto response =
      co_await cluster_.call(holder, kLayerFetchMethod, message,
                             {.timeout = kFetchTimeout, .connection_index = kScanConnectionIndex});
  if (response.ok() && !response->attachments.empty()) {
    response_times_[holder] = Clock::now();
  }
  co_return response;
}

Task<RpcResult<wire::LayerFetchResponse>> LayerFetcher::handle_fetch(
    wire::LayerFetchRequest request) {
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.tiles()));
  const Priority priority =
      get_fetch_priority(request.is_background() ? FetchPurpose::kStandby : FetchPurpose::kOwner);
  RpcResponse<wire::LayerFetchResponse> response;
  response.message.set_is_rebuilding(is_rebuilding_());
  std::vector<Task<Result<std::vector<LayerBatch>>>> tasks;
  // The caller may not know this node's budget.
  const std::uint64_t max_link_count =
      std::min(request.max_link_count(), get_scan_capacity(config_, memory_) / 2);
  std::uint64_t link_count = 0;
  Cut remaining_ranges;
  for (const FeedRange& entry : from_wire(request.ranges())) {
    TRAFMAT_CO_TRY(check_whole_windows(entry));
    for (LayerPiece& piece :
         transfer_.list_pieces({entry.feed, entry.range, tiles}, request.accepts_larger_layers())) {
      const std::uint64_t piece_link_count = piece.link_count;
      if (piece_link_count > max_link_count && !is_small_scan(piece.key.range)) {
        continue;
      }
      if (link_count > 0 && link_count + piece_link_count > max_link_count) {
        if (const FeedRange remainder{entry.feed, intersect_ranges(piece.key.range, entry.range)};
            std::ranges::count(remaining_ranges, remainder) == 0) {
          remaining_ranges.push_back(remainder);
        }
        continue;
      }
      link_count += piece_link_count;
      tasks.push_back(served_links_.run_task(
          piece_link_count, transfer_.encode_piece(std::move(piece), {tiles}, priority), priority));
    }
  }
  LayerBatch batch;
  for (Result<std::vector<LayerBatch>>& encoded : co_await gather_results(std::move(tasks))) {
    if (encoded.ok()) {
      batch.append_batch(std::move(encoded->front()));
    }
  }
  // The caller would take the omitted layers for ones that this node lacks.
  TRAFMAT_CO_TRY(check_not_cancelled());
  *response.message.mutable_batch() = std::move(batch.message);
  *response.message.mutable_remaining_ranges() = to_wire(remaining_ranges);
  response.attachments = std::move(batch.attachments);
  co_return response;
}

}  // namespace trafmat
