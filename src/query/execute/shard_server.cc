#include "query/execute/shard_server.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "block/codec/layer_codec.h"
#include "common/phase_trace.h"
#include "layers/cascade/parallel_layers.h"
#include "matrix/column_sum.h"
#include "matrix/layer_reader.h"
#include "matrix/layer_sum.h"
#include "protocol/conversions.h"
#include "query/execute/call_group.h"
#include "query/execute/cut_cost.h"
#include "query/execute/deferral.h"
#include "query/execute/exchange_admission.h"
#include "query/execute/scan_relay.h"
#include "query/execute/shard.h"
#include "query/execute/shard_group.h"
#include "query/execute/totals_outbox.h"
#include "query/execute/totals_reducer.h"
#include "query/execute/wire_format.h"
#include "query/volume/exchange_shard.h"

namespace trafmat {
namespace {

// Keeps a fetch response within the RPC limit even if one reducer gets only wide entries.
constexpr std::uint64_t kMaxResponseEntryCount = kMaxRpcMessageBytes / 10;

using FutureOutbox = Future<Result<TotalsOutbox>>;

bool is_drained(const FutureOutbox& outbox) {
  return outbox.is_ready() && outbox.get_value().ok() &&
         outbox.get_value()->messages_by_reducer.empty();
}

// Returns one encoded layer, unless the sum has more packets than a layer can hold.
Attachments encode_sum(const std::vector<LayerPtr>& layers) {
  if (count_layer_packets(layers) <= UINT32_MAX) {
    return {encode_layer(*sum_layers(layers))};
  }
  Attachments terms;
  for (const LayerPtr& layer : layers) {
    terms.push_back(encode_layer(*unpack_layer(layer)));
  }
  return terms;
}

Error make_session_error(std::uint64_t evaluation_id) {
  return make_error(ErrorCode::kUnavailable, "evaluation_id={:x} has no session", evaluation_id);
}

}  // namespace

std::shared_ptr<void> track_seal_latency(LayerSource& layers, const Cut& cut,
                                         const QueryOptions& options) {
  return layers.track_evaluation(cut, needs_full_exchange(options));
}

struct ShardServer::Round {
  std::uint32_t index = 0;
  ExchangeRound plan;
  Weight weight = Weight::kPackets;
  Future<Result<MemoryReservation>> reducer_memory;  // For what the reducer on this node receives.
  FutureOutbox shard_outbox;
  std::optional<FutureOutbox> relay_outbox;
  std::shared_ptr<void> latency_tracking;  // The last reduction outlasts the session.
};

struct ShardServer::Session {
  std::pair<std::int64_t, std::uint64_t> start_order;  // The start time and the evaluation id.
  Deferral deferral;
  std::unique_ptr<ShardBase> shard;  // Set once the layers are acquired.
  bool is_scanned = false;
  LargeExchange exchange;        // Its round_bytes is 0 until a round is large.
  std::shared_ptr<Round> round;  // The latest.
  Future<bool> closure;
  std::shared_ptr<void> latency_tracking;
};

ShardServer::ShardServer(ServiceContext& context, const EvaluatorConfig& config,
                         ClusterView& cluster, LayerSource& layers)
    : context_(context),
      config_(config),
      cluster_(cluster),
      layers_(layers),
      executor_(context.runtime.get_next_executor()),
      scan_cache_(context),
      admission_(context, executor_),
      session_gauge_(context.metrics.get_gauge("evaluation_sessions",
                                               "Shards held for distributed evaluations.")) {
  RpcServer& server = cluster.get_rpc_server();
  server.register_handler(kScanShardMethod, executor_, [this](auto request) {
    return handle_scan(std::move(request.message), std::move(request.attachments));
  });
  server.register_handler(kFetchTotalsMethod, executor_, [this](auto request) {
    return handle_fetch(std::move(request.message));
  });
  server.register_handler(kReduceTotalsMethod, executor_, [this](auto request) {
    return handle_reduce(std::move(request.message));
  });
  server.register_handler(kReleaseShardsMethod, executor_, [this](const auto& request) {
    return handle_release(request.message.evaluation_id());
  });
}

JobContext ShardServer::make_job_context(std::uint32_t wire_priority) const {
  return {context_.workers, context_.memory, decode_evaluation_priority(wire_priority),
          layers_.get_evaluation_spills()};
}

Task<RpcResult<wire::EvaluationScanResults>> ShardServer::handle_scan(
    wire::EvaluationScanRequest request, Attachments encoded_layers) {
  const std::uint64_t evaluation_id = request.evaluation_id();
  PhaseTrace trace("shard", evaluation_id, kQuerySamplePeriod);
  const JobContext job_context = make_job_context(request.priority());
  TRAFMAT_CO_ASSIGN(const QueryOptions options, decode_query_options(request.options()));
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.tiles()));
  TRAFMAT_CO_ASSIGN(const auto dimensions, decode_dimensions(request.volume_dimensions()));
  const ShardId shard_id = make_shard_id(cluster_.get_node_id(), tiles);
  const SessionKey key(evaluation_id, shard_id.first_tile);
  const Cut cut = from_wire(request.cut());
  TRAFMAT_CO_ASSIGN(auto permit, co_await admission_.admit_shard({cut, options, tiles.count(),
                                                                  job_context.priority,
                                                                  request.start_unix_micros()}));
  trace.end_phase("turn");
  const auto session = std::make_shared<Session>();
  session->start_order = {request.start_unix_micros(), evaluation_id};
  session->exchange.is_for_analyst = job_context.priority == Priority::kQuery;
  if (job_context.priority == Priority::kBackgroundQuery) {
    // The priority of the current work rises when an analyst joins the evaluation.
    session->deferral.set_condition([this, closure = session->closure] {
      return !closure.is_ready() && get_work_attributes().priority == Priority::kBackgroundQuery &&
             layers_.should_defer_background_work();
    });
  }
  if (!sessions_.emplace(key, session).second) {
    co_return make_error(ErrorCode::kUnavailable, "evaluation_id={:x} is in use", evaluation_id);
  }
  session_gauge_.Increment();
  spawn_task(co_await asio::this_coro::executor,
             monitor_coordinator(key, request.parent(), request.coordinator(), session->closure));

  session->latency_tracking = track_seal_latency(layers_, cut, options);
  const std::size_t scan_bytes =
      estimate_scan_bytes(context_.memory, count_packets(cut) / kTileCount * tiles.count());
  // Only a gate: shards that wait for a rebuild must not hold the memory that it needs.
  TRAFMAT_CO_TRY(co_await reserve_memory(*session, scan_bytes));
  trace.add_value("tiles", tiles.count());
  trace.end_phase("memory");
  std::optional<ScanRelay> relay;
  if (!request.members().empty()) {
    relay.emplace(cluster_, config_, job_context);
  }
  TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                    co_await (relay ? relay->start_scans(layers_, request)
                                    : layers_.acquire_layers_until(cut, tiles, job_context.priority,
                                                                   session->closure)));
  TRAFMAT_CO_TRY(co_await append_decoded_layers(std::move(encoded_layers), job_context, layers));
  permit->mark_layers_acquired();
  trace.end_phase("layers");
  co_await session->deferral.wait_while_required();
  trace.end_phase("deferral");
  if (!sessions_.contains(key)) {
    co_return make_session_error(evaluation_id);
  }
  if (dimensions.empty() && count_stored_links(layers) < request.returned_link_limit()) {
    close_session(key);
    TRAFMAT_CO_ASSIGN(const std::vector<Attachments> sums_by_range,
                      co_await map_key_ranges<Attachments>(context_.workers, job_context.priority,
                                                           omit_volumes(layers), encode_sum));
    trace.end_phase("compute");
    Attachments sums;
    for (const Attachments& range_sums : sums_by_range) {
      sums.insert(sums.end(), range_sums.begin(), range_sums.end());
    }
    co_return RpcResponse<wire::EvaluationScanResults>({}, std::move(sums));
  }
  TRAFMAT_CO_ASSIGN(const MemoryReservation reservation,
                    co_await reserve_memory(*session, scan_bytes));
  trace.end_phase("memory");
  if (dimensions.empty()) {
    session->shard = std::make_unique<Shard>(std::move(layers), options, job_context,
                                             &session->deferral, &scan_cache_, cut);
  } else {
    session->shard = std::make_unique<VolumeExchangeShard>(std::move(layers), options, dimensions,
                                                           job_context, &session->deferral);
  }
  TRAFMAT_CO_ASSIGN(ShardReport report, co_await session->shard->scan_links());
  trace.add_value("links", report.links.link_count);
  trace.end_phase("compute");
  permit.reset();
  session->is_scanned = true;
  if (cluster_.get_placement()->feature_version < kExactReportFeatureVersion) {
    for (AxisBounds& bounds : report.bounds) {
      bounds.exact_count = 0;
      bounds.absent_addresses.clear();
    }
  }
  // A large round has a reducer on every shard, and the largest shard determines the round count.
  const std::size_t shard_count = kTileCount / std::max<std::size_t>(tiles.count(), 1);
  report.max_round_entry_count =
      std::min(report.max_round_entry_count, kMaxResponseEntryCount * shard_count);
  if (relay) {
    TRAFMAT_CO_ASSIGN(wire::EvaluationScanResults results,
                      co_await relay->finish_scans(shard_id, std::move(report)));
    trace.end_phase("members");
    co_return results;
  }
  co_return encode_scan_results({{shard_id}, {std::move(report)}});
}

Task<RpcResult<wire::EvaluationFetchResponse>> ShardServer::handle_fetch(
    wire::EvaluationFetchRequest request) {
  TRAFMAT_CO_ASSIGN(const std::shared_ptr<Round> round, join_round(request));
  const bool is_relayed = !request.route().shards().empty();
  if (is_relayed && !round->relay_outbox) {
    round->relay_outbox = start_task(co_await asio::this_coro::executor,
                                     fetch_relayed_totals(cluster_, context_.memory, request));
  }
  const FutureOutbox outbox = is_relayed ? *round->relay_outbox : round->shard_outbox;
  co_await outbox.wait_until(TimePoint::max());
  if (!outbox.get_value().ok()) {
    co_return outbox.get_value().error();
  }
  RpcResult<wire::EvaluationFetchResponse> response = outbox.get_value()->take_messages(request);
  if (request.is_last_round() && is_drained(round->shard_outbox) &&
      (!round->relay_outbox || is_drained(*round->relay_outbox))) {
    close_session({request.evaluation_id(), request.first_tile()});
  }
  co_return response;
}

Task<RpcResult<wire::EvaluationReduceResponse>> ShardServer::handle_reduce(
    wire::EvaluationReduceRequest request) {
  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(request.fetch().timeout_ms());
  const QueryOptions options{.top_count = request.top_count(),
                             .count_unique_addresses = request.count_unique_addresses()};
  TRAFMAT_CO_TRY(validate_query_options(options));
  const JobContext job_context = make_job_context(request.priority());
  if (request.routes_size() != request.shards_size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "route_count={} must equal shard_count={}",
                         request.routes_size(), request.shards_size());
  }
  TRAFMAT_CO_ASSIGN(const std::shared_ptr<Round> round, join_round(request.fetch()));
  co_await round->reducer_memory.wait_until(TimePoint::max());
  TRAFMAT_CO_ASSIGN(MemoryReservation reservation, std::move(round->reducer_memory.get_value()));
  request.mutable_fetch()->set_page_bytes(config_.fetch_page_bytes);
  TRAFMAT_CO_ASSIGN(FetchedTotals totals,
                    co_await fetch_reducer_totals(cluster_, request, deadline));
  reservation = context_.memory.force_reserve(totals.received_bytes);
  TRAFMAT_CO_ASSIGN(
      const Rankers rankers,
      co_await reduce_totals(std::move(totals.messages), options, job_context, round->weight));
  co_return co_await run_on_rankings(job_context, options.top_count,
                                     [&] { return encode_rankers(rankers); });
}

Task<RpcResult<wire::EvaluationProbeResponse>> ShardServer::handle_release(
    std::uint64_t evaluation_id) {
  for (auto entry = sessions_.lower_bound({evaluation_id, 0});
       entry != sessions_.end() && entry->first.first == evaluation_id;) {
    if (const auto [key, session] = *entry++; session->is_scanned) {
      close_session(key);
    }
  }
  co_return wire::EvaluationProbeResponse();
}

Result<std::shared_ptr<ShardServer::Round>> ShardServer::join_round(
    const wire::EvaluationFetchRequest& request) {
  const auto entry = sessions_.find({request.evaluation_id(), request.first_tile()});
  if (entry == sessions_.end() || !entry->second->is_scanned) {
    return make_session_error(request.evaluation_id());
  }
  const std::shared_ptr<Session> session = entry->second;
  std::shared_ptr<Round> latest = session->round;
  if (latest && latest->index == request.round_index()) {
    return latest;
  }
  if (latest && (request.round_index() < latest->index || !latest->shard_outbox.is_ready())) {
    return make_error(ErrorCode::kInvalidArgument, "round_index={} arrived during round {}",
                      request.round_index(), latest->index);
  }
  auto round = std::make_shared<Round>();
  round->index = request.round_index();
  round->weight = session->shard->get_weight();
  round->latency_tracking = session->latency_tracking;
  TRAFMAT_ASSIGN(round->plan, decode_exchange_round(request.round()));
  session->round = round;
  spawn_task(bind_work_context(executor_, get_work_context()), collect_round(session, round));
  return round;
}

// A reducer receives about as much as a shard sends. One wait covers both, so that reducers cannot
// take the memory that their own shards need.
Task<> ShardServer::collect_round(std::shared_ptr<Session> session, std::shared_ptr<Round> round) {
  const std::size_t round_bytes = session->shard->estimate_round_bytes(round->plan);
  co_await session->deferral.wait_while_required();
  if (round_bytes >= kMinLargeRoundBytes) {
    session->exchange.round_bytes = std::max(session->exchange.round_bytes, round_bytes);
    co_await wait_for_older_exchanges(*session);
  }
  Result<MemoryReservation> reservation = MemoryReservation();
  if (round_bytes > kMaxImmediateRoundBytes) {
    reservation = co_await reserve_memory(*session, 2 * round_bytes);
  }
  if (!reservation.ok()) {
    round->shard_outbox.set_value(reservation.error());
    round->reducer_memory.set_value(reservation.error());
    co_return;
  }
  reservation->shrink_to(round_bytes);
  round->reducer_memory.set_value(std::move(reservation));
  Result<std::vector<TotalsMessages>> messages = co_await session->shard->collect_totals(
      round->plan, context_.memory.force_reserve(round_bytes));
  if (!messages.ok()) {
    round->shard_outbox.set_value(messages.error());
    co_return;
  }
  TotalsOutbox outbox;
  for (std::uint32_t reducer = 0; reducer < messages->size(); ++reducer) {
    outbox.messages_by_reducer[reducer] = std::move((*messages)[reducer]);
  }
  round->shard_outbox.set_value(std::move(outbox));
}

Task<> ShardServer::wait_for_older_exchanges(const Session& session) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  const auto list_older_exchanges = [&] {
    std::vector<LargeExchange> exchanges;
    for (const auto& [id, other] : sessions_) {
      if (other->exchange.round_bytes > 0 && other->start_order < session.start_order &&
          !other->deferral.is_waiting()) {
        exchanges.push_back(other->exchange);
      }
    }
    return exchanges;
  };
  while (!can_start_round(session.exchange, list_older_exchanges()) && check_not_cancelled()) {
    co_await sleep_for(kPollInterval);
  }
}

Task<Result<MemoryReservation>> ShardServer::reserve_memory(const Session& session,
                                                            std::size_t byte_count) {
  constexpr Duration kReclaimTimeout = std::chrono::milliseconds(100);
  const auto is_older = [&](const auto& entry) {
    // A deferred session frees no memory, so it is awaited only close to memory_limit.
    return entry.second->start_order < session.start_order &&
           (!entry.second->deferral.is_waiting() || context_.memory.is_critical(byte_count));
  };
  const TimePoint deadline = Clock::now() + kEvaluationMemoryTimeout;
  while (true) {
    Result<MemoryReservation> reservation =
        co_await context_.memory.reserve(byte_count, kReclaimTimeout);
    if (reservation.ok() || Clock::now() >= deadline || !check_not_cancelled()) {
      co_return reservation;
    }
    if (std::ranges::none_of(sessions_, is_older)) {
      co_return co_await context_.memory.reserve_for_job(byte_count, JobKind::kBuffer);
    }
  }
}

Task<> ShardServer::monitor_coordinator(SessionKey key, NodeId parent, NodeId coordinator,
                                        Future<bool> closure) {
  // The members of a cell are many, and hold little each.
  constexpr int kMemberDelayFactor = 4;
  const int factor = parent == coordinator ? 1 : kMemberDelayFactor;
  const TimePoint start_time = Clock::now();
  while (!co_await closure.wait_unless_cancelled(
      Clock::now() + factor * get_probe_delay(Clock::now() - start_time))) {
    Result<bool> is_active = false;
    if (check_not_cancelled()) {
      is_active = co_await probe_evaluation(cluster_, parent, coordinator, key.first);
    }
    if (!is_active.ok() || !*is_active) {
      close_session(key);
      co_return;
    }
  }
}

void ShardServer::close_session(SessionKey key) {
  if (const auto entry = sessions_.extract(key)) {
    session_gauge_.Decrement();
    entry.mapped()->latency_tracking.reset();
    entry.mapped()->closure.set_value(true);
    if (entry.mapped()->shard) {
      entry.mapped()->shard->cancel_passes();
    }
  }
}

}  // namespace trafmat
