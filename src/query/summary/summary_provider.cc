#include "query/summary/summary_provider.h"

#include <xxhash.h>

#include <array>
#include <bit>
#include <cmath>

#include "common/phase_trace.h"
#include "common/retry.h"
#include "control/hedged_call.h"
#include "control/placement/cells.h"
#include "query/execute/cut_cost.h"
#include "query/query_wire.h"
#include "query/select/window_lookup.h"
#include "query/volume/volume_ranking.h"

namespace trafmat {
namespace {

// Large cuts use every node, so at most this many nodes coordinate them. That bounds their number
// in a cluster of any size.
constexpr std::uint64_t kLargeCutCoordinatorCount = 8;
// The coordinator of a wide cut calls many feed leaders or tile owners. If any node could
// coordinate one, the number of connections would grow with the square of the node count.
constexpr std::uint64_t kWideCutCoordinatorCount = 16;
constexpr std::size_t kSlotsPerWideCoordinator = 16;
constexpr std::size_t kCoordinatorSlotCount = kWideCutCoordinatorCount * kSlotsPerWideCoordinator;
constexpr std::size_t kMaxNarrowCutFeedCount = 8;
constexpr std::uint64_t kMaxNarrowCutPackets = std::uint64_t{1} << 24;
// The largest addresses of more feeds are too many for the sample and the bounds of a top 10, which
// then needs a full exchange.
constexpr std::size_t kMaxShortRankingFeedCount = 24;
// A node that skips more versions has few analysts.
constexpr std::uint64_t kMaxPrefetchedVersionCount = 4;

// Requests share evaluations by rounding the ranking length up to a power of 10. Only an ad hoc cut
// gets fewer than kStoredTopCount: it is rarely requested twice, and costs less that way.
std::uint32_t round_top_count(const CutSummaryRequest& request) {
  if (request.requester == Requester::kPublisher) {
    return request.options.top_count;
  }
  // The publisher may be evaluating the same cut.
  const bool may_be_stored =
      (request.cut.size() > kMaxNarrowCutFeedCount || request.hint.is_merged_window) &&
      request.cut.front().range.size() >= get_window_size(kMinStoredLevel);
  std::uint32_t rounded = request.requester == Requester::kAnalyst && !may_be_stored &&
                                  request.cut.size() <= kMaxShortRankingFeedCount
                              ? kDefaultTopCount
                              : kStoredTopCount;
  while (rounded < request.options.top_count) {
    rounded *= 10;
  }
  return rounded;
}

bool is_large(const CutSummaryRequest& request) {
  return estimate_cost_packets(request.cut, request.options) >
         EvaluationAdmission::kLargeCostPackets;
}

// Returns a child of the current context. No analyst is charged for a cut that most of them await.
WorkContextPtr create_waiter_context(Requester requester) {
  WorkContextPtr context = WorkContext::create_shared(get_work_context());
  if (requester == Requester::kAllAnalysts) {
    context->merge_attributes({.priority = Priority::kQuery, .deadline = TimePoint::min()});
  }
  return context;
}

// Returns a child of the current context. Many analysts can share a credential, so its evaluations
// of each size are a principal of their own, and the small ones overtake the costly ones.
WorkContextPtr create_evaluation_context(std::uint64_t cost_packets) {
  constexpr int kBitsPerSize = 3;
  WorkAttributes attributes = get_work_attributes();
  if (attributes.principal != kSharedPrincipal && attributes.priority == Priority::kQuery) {
    attributes.principal ^= static_cast<PrincipalId>(std::bit_width(cost_packets) / kBitsPerSize);
  }
  WorkContextPtr context = WorkContext::create(attributes);
  std::ignore = context->add_waiter(get_work_context());
  return context;
}

// kExpired is final, so it is withheld while a stored summary may be unreachable or restorable.
bool hides_expiry(const Error& read_error, const Error& evaluation_error) {
  return is_retryable_or_data_loss(read_error.code) && evaluation_error.code == ErrorCode::kExpired;
}

Task<> cancel_after_timeout(WorkContextPtr context, Duration timeout) {
  co_await sleep_for(timeout);
  context->cancel();
}

template <typename T>
Task<Result<T>> cancel_on_error(WorkContextPtr context, Task<Result<T>> task) {
  Result<T> result = co_await std::move(task);
  if (!result) {
    context->cancel();
  }
  co_return result;
}

std::size_t count_entry_bytes(const QueryOptions& options, const CutSummary& value) {
  const Summary& summary = value.summary;
  const std::size_t ranked_count = summary.top_sources.size() + summary.top_destinations.size() +
                                   summary.top_fan_out.size() + summary.top_fan_in.size();
  const std::size_t prefix_count =
      options.source_filter.included.size() + options.source_filter.excluded.size() +
      options.destination_filter.included.size() + options.destination_filter.excluded.size();
  return sizeof(value) + ranked_count * sizeof(RankedAddress) +
         prefix_count * sizeof(AddressPrefix) +
         value.windows.size() * (sizeof(Window) + sizeof(FeedRange));
}

// Of each kSlotsPerWideCoordinator slots, the first is for wide cuts, whose shards from the log go
// to the nodes after it. The last ones are for single feeds and large cuts.
std::size_t choose_coordinator_slot(const Placement& placement, const Cut& cut,
                                    std::uint64_t cut_hash, bool is_large) {
  if (is_large) {
    // The open cuts of a frontier have equal ends. With one coordinator they have the same relays,
    // which read those ends from the log once. Traffic that needs several rows has split frames,
    // whose ends a relay collects for each cut, so one row of relays would be saturated.
    const bool shares_relays = is_open_cut(cut) && placement.active_row_count == 1;
    const std::size_t index = shares_relays ? 0 : cut_hash % kLargeCutCoordinatorCount;
    return (index + 1) * kCoordinatorSlotCount / kLargeCutCoordinatorCount - 1;
  }
  if (cut.size() != 1 || count_packets(cut) > kMaxNarrowCutPackets) {
    return cut_hash % kWideCutCoordinatorCount * kSlotsPerWideCoordinator;
  }
  // The coordinator keeps its connections to the feed's leader and replicas.
  const FeedId feed = cut.front().feed;
  return (feed % kWideCutCoordinatorCount + 1) * kSlotsPerWideCoordinator - 2 -
         feed / kWideCutCoordinatorCount % 3;
}

// The slots are evenly spaced among the nodes after the lowest ids, which lead the feeds. Returns
// kNoNode if no node other than `excluded_nodes` can coordinate.
NodeId find_slot_node(const Placement& placement, std::size_t slot,
                      std::span<const NodeId> excluded_nodes) {
  const std::vector<NodeInfo>& nodes = placement.nodes;
  const std::size_t begin = placement.feeds.size() < nodes.size() / 2 ? placement.feeds.size() : 0;
  const std::size_t first = begin + ((nodes.size() - begin) * slot / kCoordinatorSlotCount);
  for (std::size_t offset = 0; offset < nodes.size(); ++offset) {
    const NodeInfo& node = nodes[(first + offset) % nodes.size()];
    if (node.is_eligible() && !node.is_overloaded &&
        std::ranges::count(excluded_nodes, node.id) == 0) {
      return node.id;
    }
  }
  return kNoNode;
}

std::uint64_t combine_hash(std::uint64_t hash, std::uint64_t value) {
  const std::array<std::uint64_t, 2> input = {hash, value};
  return XXH3_64bits(input.data(), sizeof(input));
}

}  // namespace

SummaryProvider::SummaryProvider(ServiceContext& context, Executor executor,
                                 const QueryConfig& config, ClusterView& cluster, LogService& logs,
                                 Evaluator& evaluator, PublisherLogReader& publisher_log)
    : executor_(std::move(executor)),
      config_(config),
      admission_(context.evaluations),
      cluster_(cluster),
      logs_(logs),
      evaluator_(evaluator),
      publisher_log_(publisher_log),
      cache_(context.memory, context.memory.get_limit_bytes() * config.cache_fraction),
      cache_hits_(context.metrics.get_counter("query_cache_hits_total",
                                              "Summaries found in this node's cache.")),
      stored_hits_(context.metrics.get_counter("query_stored_summary_reads_total",
                                               "Summaries read from the publisher's log.")),
      evaluations_(context.metrics.get_counter("query_evaluations_total",
                                               "Evaluations that this node coordinated.")),
      evaluated_packets_(context.metrics.get_counter(
          "query_evaluated_packets_total", "Packets in the cuts that this node coordinated.")) {
  cluster.get_rpc_server().register_handler(
      kSummarizeCutMethod, executor_,
      [this](RpcRequest<wire::CutSummaryRequest> request) -> Task<RpcResult<wire::CutSummary>> {
        TRAFMAT_CO_ASSIGN(const CutSummaryRequest decoded, from_wire(request.message));
        const NodeId coordinator = request.message.coordinator();
        TRAFMAT_CO_ASSIGN(
            const CutSummaryPtr summary,
            co_await (coordinator == cluster_.get_node_id() ? coordinate_request(decoded)
                                                            : relay_request(decoded, coordinator)));
        co_return to_wire(*summary);
      });
}

Task<Result<CutSummaryPtr>> SummaryProvider::get_summary(CutSummaryRequest request) {
  TRAFMAT_CO_TRY(check_not_cancelled());
  request.options.top_count = round_top_count(request);
  const WorkContextPtr context = create_waiter_context(request.requester);
  const Outcome outcome = [&] {
    const WorkScope scope(context);
    return share_request(forwarded_requests_, request, &SummaryProvider::ask_coordinator);
  }();
  const Duration timeout =
      is_large(request) ? config_.large_cut_timeout : config_.small_cut_timeout;
  // The publisher cancels the evaluations that it no longer needs.
  if (!co_await outcome.wait_unless_cancelled(
          request.requester == Requester::kPublisher ? TimePoint::max() : Clock::now() + timeout)) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    spawn_task(executor_, cancel_after_timeout(context, config_.retry_timeout));
    co_return make_error(ErrorCode::kTimeout,
                         "the evaluation is still running after {} s; repeat the query",
                         to_seconds(timeout));
  }
  Result<CutSummaryPtr> result = outcome.get_value();
  if (!result && result.error().code == ErrorCode::kDataLoss) {
    if (const Status status =
            co_await check_accepted_losses(logs_, request.cut, /*has_failed=*/true);
        !status) {
      result = status.error();
    }
  }
  // The request that this one joined may have had no hint of the stored summary.
  if (!result && has_default_metrics(request.options)) {
    const Result<CutSummaryPtr> stored =
        co_await publisher_log_.find_summary(request.cut, request.hint);
    if (stored ? *stored != nullptr : hides_expiry(stored.error(), result.error())) {
      co_return stored;
    }
  }
  co_return result;
}

bool SummaryProvider::has_cached_summary(CutSummaryRequest request) {
  request.options.top_count = round_top_count(request);
  return find_cached_summary({std::move(request.cut), std::move(request.options)}) != nullptr;
}

Task<> SummaryProvider::prefetch_stored_summaries(FrontierPtr previous, FrontierPtr current) {
  const bool has_new_summaries =
      current->now_summary_versions != previous->now_summary_versions ||
      current->archived_window_counts != previous->archived_window_counts;
  if (!has_new_summaries || current->version > previous->version + kMaxPrefetchedVersionCount ||
      cluster_.get_placement()->has_cells()) {
    co_return;
  }
  const CacheStamp stamp;
  for (std::uint64_t version = current->version; version > previous->version; --version) {
    const Result<PublisherRecord> record = co_await publisher_log_.read_record(version, true);
    if (!record || !stamp.is_current()) {
      co_return;
    }
    publisher_log_.cache_frontier(record->frontier);
    for (const CutSummaryPtr& summary : record->summaries) {
      if (const Cut cut = make_cut(summary->windows);
          !current->overlaps_rollback(cut) &&
          co_await publisher_log_.is_summary_intact(cut, record->frontier) && stamp.is_current()) {
        cache_summary({cut, {.top_count = kStoredTopCount}}, summary);
      }
    }
  }
}

QueryStatus SummaryProvider::get_status() const {
  return {.running_evaluation_count = admission_.get_running_count(),
          .queued_evaluation_count = admission_.get_queued_count(),
          .cached_summary_bytes = cache_.get_byte_count()};
}

CutSummaryPtr SummaryProvider::find_cached_summary(Key key) {
  for (std::uint32_t& top_count = key.second.top_count; top_count <= kMaxTopCount;
       top_count *= 10) {
    if (CutSummaryPtr cached = cache_.find_value(key)) {
      return cached;
    }
  }
  return nullptr;
}

void SummaryProvider::cache_summary(const Key& key, const CutSummaryPtr& summary) {
  cache_.insert_value(key, summary, count_entry_bytes(key.second, *summary));
}

// Returns the cached result, or that of an equal request in `pending`, or else starts `produce`.
SummaryProvider::Outcome SummaryProvider::share_request(
    PendingRequests& pending, const CutSummaryRequest& request,
    Task<Result<CutSummaryPtr>> (SummaryProvider::*produce)(CutSummaryRequest)) {
  const Key key(request.cut, request.options);
  if (CutSummaryPtr cached = find_cached_summary(key)) {
    cache_hits_.Increment();
    Outcome outcome;
    outcome.set_value(std::move(cached));
    return outcome;
  }
  return pending.start_task(executor_, key, cache_result(key, (this->*produce)(request)));
}

Task<Result<CutSummaryPtr>> SummaryProvider::cache_result(Key key,
                                                          Task<Result<CutSummaryPtr>> task) {
  const CacheStamp stamp;
  TRAFMAT_CO_ASSIGN(CutSummaryPtr summary, co_await std::move(task));
  if (stamp.is_current()) {
    cache_summary(key, summary);
  }
  co_return summary;
}

Task<Result<CutSummaryPtr>> SummaryProvider::ask_coordinator(CutSummaryRequest request) {
  const NodeId self = cluster_.get_node_id();
  const auto has_failed = [&](NodeId node) {
    return cluster_.check_peer(node, PeerService::kCoordination) == PeerState::kFailed;
  };
  // If the coordinator fails, every node tries the same substitutes. After an error of those, it
  // evaluates only a small ad hoc cut by itself: any other would be evaluated by all nodes at once.
  for (std::vector<NodeId> asked_nodes;;) {
    const NodeId first = asked_nodes.emplace_back(choose_coordinator(request, asked_nodes));
    if (first == self) {
      break;
    }
    const NodeId second = asked_nodes.emplace_back(choose_coordinator(request, asked_nodes));
    Result<CutSummaryPtr> summary = co_await call_coordinators(request, {first, second});
    if (summary || summary.error().code != ErrorCode::kUnavailable || second == self) {
      co_return summary;
    }
    TRAFMAT_CO_TRY(check_not_cancelled());
    if (!has_failed(first) || !has_failed(second)) {
      if (request.requester != Requester::kAnalyst || is_large(request)) {
        co_return summary;
      }
      break;
    }
  }
  co_return co_await coordinate_request(request);
}

Task<Result<CutSummaryPtr>> SummaryProvider::call_coordinators(const CutSummaryRequest& request,
                                                               std::vector<NodeId> coordinators) {
  const NodeId self = cluster_.get_node_id();
  const PlacementPtr placement = cluster_.get_placement();
  // The substitute is called directly, because the relay may be the node that has failed.
  std::vector<NodeId> next_hops = coordinators;
  if (placement->has_cells()) {
    const NodeId relay = Cells(placement).choose_next_hop(self, coordinators.front());
    next_hops.front() = std::ranges::count(coordinators, relay) == 0 ? relay : coordinators.front();
  }
  const auto make_call = [=, this](NodeId next_hop) {
    const NodeId node = next_hop == next_hops.front() ? coordinators.front() : next_hop;
    return node == self ? coordinate_request(request) : send_request(request, next_hop, node);
  };
  return call_with_hedges<CutSummaryPtr>(
      cluster_, PeerService::kCoordination, next_hops, make_call,
      [](ErrorCode code) { return code == ErrorCode::kUnavailable; });
}

Task<Result<CutSummaryPtr>> SummaryProvider::send_request(const CutSummaryRequest& request,
                                                          NodeId next_hop, NodeId coordinator) {
  wire::CutSummaryRequest message = to_wire(request);
  message.set_coordinator(coordinator);
  TRAFMAT_CO_ASSIGN(const auto response, co_await cluster_.call_while_responsive(
                                             next_hop, kSummarizeCutMethod, message,
                                             {.timeout = config_.small_cut_timeout}));
  co_return from_wire(response.message);
}

Task<Result<CutSummaryPtr>> SummaryProvider::relay_request(const CutSummaryRequest& request,
                                                           NodeId coordinator) {
  const Key key(request.cut, request.options);
  if (CutSummaryPtr cached = find_cached_summary(key)) {
    co_return cached;
  }
  co_return co_await cache_result(key, send_request(request, coordinator, coordinator));
}

Task<Result<CutSummaryPtr>> SummaryProvider::coordinate_request(const CutSummaryRequest& request) {
  return share_request(coordinated_requests_, request, &SummaryProvider::load_or_evaluate).wait();
}

Task<Result<CutSummaryPtr>> SummaryProvider::load_or_evaluate(CutSummaryRequest request) {
  if (request.options.weight == Weight::kBytes) {
    co_return co_await evaluate_by_bytes(std::move(request));
  }
  Result<CutSummaryPtr> stored = nullptr;
  if (has_default_metrics(request.options)) {
    stored = co_await publisher_log_.find_summary(request.cut, request.hint);
  }
  if (stored && *stored) {
    stored_hits_.Increment();
    co_return stored;
  }
  Result<CutSummaryPtr> evaluated = co_await admit_and_evaluate(std::move(request));
  co_return !stored && !evaluated && hides_expiry(stored.error(), evaluated.error()) ? stored
                                                                                     : evaluated;
}

Task<Result<CutSummaryPtr>> SummaryProvider::evaluate_by_bytes(CutSummaryRequest request) {
  CutSummaryRequest packet_request = request;
  packet_request.options.weight = Weight::kPackets;
  const WorkContextPtr context = WorkContext::create_shared(get_work_context());
  const Outcome packet_outcome =
      start_task(bind_work_context(executor_, context), get_summary(std::move(packet_request)));
  TRAFMAT_CO_ASSIGN(const CutSummaryPtr bytes,
                    co_await cancel_on_error(context, admit_and_evaluate(std::move(request))));
  TRAFMAT_CO_ASSIGN(const CutSummaryPtr packets, co_await packet_outcome.wait());
  CutSummary combined = *packets;
  combined.summary = combine_summaries(std::move(combined.summary), bytes->summary);
  co_return std::make_shared<const CutSummary>(std::move(combined));
}

Task<Result<CutSummaryPtr>> SummaryProvider::admit_and_evaluate(CutSummaryRequest request) {
  PhaseTrace trace("admission", kQuerySamplePeriod);
  trace.add_value("packets", count_packets(request.cut));
  trace.add_value("feeds", request.cut.size());
  trace.add_value("open", is_open_cut(request.cut) ? 1 : 0);
  trace.add_value("top", request.options.top_count);
  trace.add_value("requester", static_cast<std::uint64_t>(request.requester));
  FairSemaphore::Permit permit;
  if (request.requester == Requester::kAnalyst) {
    // The evaluation needs this lookup too, and would hold its slot while that waits.
    if (std::ranges::any_of(request.cut, availability_.make_suspect_filter(), &FeedRange::feed)) {
      TRAFMAT_CO_TRY(availability_.record_result(co_await look_up_windows(logs_, request.cut)));
    }
    TRAFMAT_CO_ASSIGN(permit, co_await admission_.admit_evaluation(
                                  estimate_cost_packets(request.cut, request.options)));
  }
  trace.end_phase("slot");
  // The publisher's evaluation becomes more urgent if an analyst joins it.
  const Priority priority =
      request.requester == Requester::kPublisher ? Priority::kBackgroundQuery : Priority::kQuery;
  Result<CutSummaryPtr> summary = co_await evaluate_cut(request.cut, request.options, priority);
  trace.end_phase("evaluation");
  trace.add_value("links", summary ? (*summary)->summary.unique_links : 0);
  co_return summary;
}

Task<Result<CutSummaryPtr>> SummaryProvider::evaluate_cut(Cut cut, QueryOptions options,
                                                          Priority priority) {
  // The lookup detects an expired range at almost no cost, and then ends the evaluation.
  const WorkContextPtr context = create_evaluation_context(estimate_cost_packets(cut, options));
  const auto lookup = start_task(co_await asio::this_coro::executor,
                                 cancel_on_error(context, look_up_windows(logs_, cut)));
  Result<Summary> summary = Summary();
  std::erase_if(cut, [](const FeedRange& entry) { return entry.range.empty(); });
  if (!cut.empty()) {
    evaluations_.Increment();
    evaluated_packets_.Increment(static_cast<double>(count_packets(cut)));
    summary = co_await run_in_context(context, evaluator_.evaluate(cut, options, priority));
  } else if (options.weight == Weight::kBytes) {
    summary = Summary{.valid_bytes = 0};
  } else if (options.count_unique_addresses) {
    summary = Summary{.unique_sources = 0, .unique_destinations = 0};
  }
  CutSummary value;
  TRAFMAT_CO_ASSIGN(value.windows, availability_.record_result(co_await lookup.wait()));
  TRAFMAT_CO_ASSIGN(value.summary, std::move(summary));
  co_return std::make_shared<const CutSummary>(std::move(value));
}

// Rendezvous hashing: a change of placement moves only the cuts of the nodes that it affects.
NodeId SummaryProvider::choose_coordinator(const CutSummaryRequest& request,
                                           std::span<const NodeId> excluded_nodes) const {
  const PlacementPtr placement = cluster_.get_placement();
  std::uint64_t cut_hash = 0;
  for (const auto& [feed, range] : request.cut) {
    cut_hash = combine_hash(combine_hash(cut_hash + feed, range.begin), range.end);
  }
  if (placement->has_cells()) {
    const NodeId node = find_slot_node(
        *placement, choose_coordinator_slot(*placement, request.cut, cut_hash, is_large(request)),
        excluded_nodes);
    return node == kNoNode ? cluster_.get_node_id() : node;
  }
  if (is_large(request)) {
    cut_hash %= kLargeCutCoordinatorCount;
  } else if (request.cut.size() > kMaxNarrowCutFeedCount ||
             count_packets(request.cut) > kMaxNarrowCutPackets) {
    cut_hash %= kWideCutCoordinatorCount;
  }
  std::pair<double, NodeId> best = {HUGE_VAL, cluster_.get_node_id()};
  for (const NodeInfo& node : placement->nodes) {
    const double cost = node.compute_rendezvous_cost(combine_hash(cut_hash, node.id));
    if (node.is_eligible() && std::ranges::count(excluded_nodes, node.id) == 0 &&
        cost < best.first) {
      best = {cost, node.id};
    }
  }
  return best.second;
}

}  // namespace trafmat
