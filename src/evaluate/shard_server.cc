#include "evaluate/shard_server.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "common/future.h"
#include "evaluate/call_group.h"
#include "evaluate/shard.h"
#include "evaluate/shard_group.h"
#include "evaluate/totals_reducer.h"
#include "evaluate/wire_format.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// Keeps a fetch response within the RPC limit even if one reducer gets only wide entries.
constexpr std::uint64_t kMaxResponseEntryCount = kMaxRpcMessageBytes / 10;

constexpr std::size_t kMinLargeRoundBytes = std::size_t{24} << 20;
constexpr int kMaxLargeExchangeCount = 2;

Error make_session_error(std::uint64_t evaluation_id) {
  return make_error(ErrorCode::kUnavailable, "evaluation_id={:x} has no session", evaluation_id);
}

}  // namespace

struct ShardServer::Round {
  std::uint32_t index = 0;
  ExchangeRound plan;
  Future<Result<MemoryReservation>> reducer_memory;  // For what the reducer on this node receives.
  Future<Result<std::vector<TotalsMessages>>> messages;
  std::set<std::uint32_t> served_reducers;
};

struct ShardServer::Session {
  std::pair<std::int64_t, std::uint64_t> start_order;  // The start time and the evaluation id.
  std::optional<Shard> shard;                          // Set once the layers are acquired.
  bool is_scanned = false;
  bool has_large_rounds = false;
  std::shared_ptr<Round> round;  // The latest.
};

ShardServer::ShardServer(ServiceContext& context, ClusterView& cluster, LayerSource& layers)
    : context_(context),
      cluster_(cluster),
      layers_(layers),
      executor_(context.runtime.get_next_executor()),
      session_gauge_(context.metrics.get_gauge("evaluation_sessions",
                                               "Shards held for distributed evaluations.")) {
  RpcServer& server = cluster.get_rpc_server();
  server.register_handler(kScanShardMethod, executor_,
                          [this](auto request) { return handle_scan(std::move(request.message)); });
  server.register_handler(kFetchTotalsMethod, executor_, [this](auto request) {
    return handle_fetch(std::move(request.message));
  });
  server.register_handler(kReduceTotalsMethod, executor_, [this](auto request) {
    return handle_reduce(std::move(request.message));
  });
}

JobContext ShardServer::make_job_context(std::uint32_t wire_priority) const {
  return {context_.workers, context_.memory, decode_evaluation_priority(wire_priority)};
}

Task<RpcResult<wire::EvaluationScanResponse>> ShardServer::handle_scan(
    wire::EvaluationScanRequest request) {
  const std::uint64_t evaluation_id = request.evaluation_id();
  const JobContext job_context = make_job_context(request.priority());
  TRAFMAT_CO_ASSIGN(const QueryOptions options, decode_query_options(request.options()));
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.tiles()));
  const auto session = std::make_shared<Session>();
  session->start_order = {request.start_unix_micros(), evaluation_id};
  if (!sessions_.emplace(evaluation_id, session).second) {
    co_return make_error(ErrorCode::kUnavailable, "evaluation_id={:x} is in use", evaluation_id);
  }
  session_gauge_.Increment();
  spawn_task(executor_, monitor_coordinator(evaluation_id, request.coordinator()));

  const Cut cut = from_wire(request.cut());
  const std::size_t scan_bytes =
      estimate_scan_bytes(context_.memory, count_packets(cut) / kTileCount * tiles.count());
  TRAFMAT_CO_ASSIGN(const MemoryReservation reservation,
                    co_await reserve_memory(*session, scan_bytes));
  TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                    co_await layers_.acquire_layers(cut, tiles, job_context.priority));
  if (!sessions_.contains(evaluation_id)) {
    co_return make_session_error(evaluation_id);
  }
  session->shard.emplace(std::move(layers), options, job_context);
  TRAFMAT_CO_ASSIGN(ShardReport report, co_await session->shard->scan_links());
  session->is_scanned = true;
  // A large round has a reducer on every shard, and the largest shard determines the round count.
  const std::size_t shard_count = kTileCount / std::max<std::size_t>(tiles.count(), 1);
  report.max_round_entry_count =
      std::min(report.max_round_entry_count, kMaxResponseEntryCount * shard_count);
  co_return encode_shard_report(report);
}

Task<RpcResult<wire::EvaluationFetchResponse>> ShardServer::handle_fetch(
    wire::EvaluationFetchRequest request) {
  TRAFMAT_CO_ASSIGN(const std::shared_ptr<Round> round, join_round(request));
  co_await round->messages.wait_until(TimePoint::max());
  Result<std::vector<TotalsMessages>>& messages = round->messages.get_value();
  if (!messages.ok()) {
    co_return messages.error();
  }
  const std::uint32_t reducer = request.reducer_index();
  if (reducer >= messages->size() || !round->served_reducers.insert(reducer).second) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "reducer_index={} is out of range or was already served", reducer);
  }
  if (request.is_last_round() && round->served_reducers.size() == messages->size()) {
    close_session(request.evaluation_id());
  }
  co_return RpcResponse<wire::EvaluationFetchResponse>({}, std::move((*messages)[reducer]));
}

Task<RpcResult<wire::EvaluationReduceResponse>> ShardServer::handle_reduce(
    wire::EvaluationReduceRequest request) {
  const QueryOptions options{.top_count = request.top_count(),
                             .count_unique_addresses = request.count_unique_addresses()};
  TRAFMAT_CO_TRY(validate_query_options(options));
  const JobContext job_context = make_job_context(request.priority());
  const std::vector<NodeId> nodes(request.shard_nodes().begin(), request.shard_nodes().end());
  TRAFMAT_CO_ASSIGN(const std::shared_ptr<Round> round, join_round(request.fetch()));
  co_await round->reducer_memory.wait_until(TimePoint::max());
  TRAFMAT_CO_ASSIGN(MemoryReservation reservation, std::move(round->reducer_memory.get_value()));
  TRAFMAT_CO_ASSIGN(auto responses,
                    co_await CallGroup::call_nodes(
                        cluster_, nodes, kFetchTotalsMethod,
                        [&](std::size_t) -> const auto& { return request.fetch(); },
                        Clock::now() + std::chrono::milliseconds(request.timeout_ms())));
  TotalsMessages messages;
  std::size_t received_bytes = 0;  // The messages of this node's shard are already charged.
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (SharedBytes& message : responses[index].attachments) {
      received_bytes += nodes[index] == cluster_.get_node_id() ? 0 : message.size();
      messages.push_back(std::move(message));
    }
  }
  reservation = context_.memory.force_reserve(received_bytes);
  TRAFMAT_CO_ASSIGN(const Rankers rankers,
                    co_await reduce_totals(std::move(messages), options, job_context));
  co_return co_await context_.workers.run(job_context.priority,
                                          [&] { return encode_rankers(rankers); });
}

Result<std::shared_ptr<ShardServer::Round>> ShardServer::join_round(
    const wire::EvaluationFetchRequest& request) {
  const auto entry = sessions_.find(request.evaluation_id());
  if (entry == sessions_.end() || !entry->second->is_scanned) {
    return make_session_error(request.evaluation_id());
  }
  const std::shared_ptr<Session> session = entry->second;
  std::shared_ptr<Round> latest = session->round;
  if (latest && latest->index == request.round_index()) {
    return latest;
  }
  if (latest && (request.round_index() < latest->index || !latest->messages.is_ready())) {
    return make_error(ErrorCode::kInvalidArgument, "round_index={} arrived during round {}",
                      request.round_index(), latest->index);
  }
  auto round = std::make_shared<Round>();
  round->index = request.round_index();
  TRAFMAT_ASSIGN(round->plan, decode_exchange_round(request.round()));
  session->round = round;
  spawn_task(executor_, collect_round(session, round));
  return round;
}

// A reducer receives about as much as a shard sends. One wait covers both, so that reducers cannot
// take the memory that their own shards need.
Task<> ShardServer::collect_round(std::shared_ptr<Session> session, std::shared_ptr<Round> round) {
  const std::size_t round_bytes = session->shard->estimate_round_bytes(round->plan);
  if (round_bytes >= kMinLargeRoundBytes) {
    session->has_large_rounds = true;
    co_await wait_for_older_exchanges(*session);
  }
  Result<MemoryReservation> reservation = MemoryReservation();
  if (round_bytes > kMaxImmediateRoundBytes) {
    reservation = co_await reserve_memory(*session, 2 * round_bytes);
  }
  if (!reservation.ok()) {
    round->messages.set_value(reservation.error());
    round->reducer_memory.set_value(reservation.error());
    co_return;
  }
  reservation->shrink_to(round_bytes);
  round->reducer_memory.set_value(std::move(reservation));
  round->messages.set_value(co_await session->shard->collect_totals(
      round->plan, context_.memory.force_reserve(round_bytes)));
}

Task<> ShardServer::wait_for_older_exchanges(const Session& session) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  const auto is_older_and_large = [&](const auto& entry) {
    return entry.second->has_large_rounds && entry.second->start_order < session.start_order;
  };
  while (std::ranges::count_if(sessions_, is_older_and_large) >= kMaxLargeExchangeCount) {
    co_await sleep_for(kPollInterval);
  }
}

Task<Result<MemoryReservation>> ShardServer::reserve_memory(const Session& session,
                                                            std::size_t byte_count) {
  constexpr Duration kReclaimTimeout = std::chrono::milliseconds(100);
  const auto is_older = [&](const auto& entry) {
    return entry.second->start_order < session.start_order;
  };
  const TimePoint deadline = Clock::now() + kEvaluationMemoryTimeout;
  while (true) {
    Result<MemoryReservation> reservation =
        co_await context_.memory.reserve(byte_count, kReclaimTimeout);
    if (reservation.ok() || Clock::now() >= deadline) {
      co_return reservation;
    }
    if (std::ranges::none_of(sessions_, is_older)) {
      co_return context_.memory.force_reserve(byte_count);
    }
  }
}

Task<> ShardServer::monitor_coordinator(std::uint64_t evaluation_id, NodeId coordinator) {
  while (true) {
    co_await sleep_for(kEvaluationProbeInterval);
    if (!sessions_.contains(evaluation_id)) {
      co_return;
    }
    const Result<bool> is_active = co_await probe_evaluation(cluster_, coordinator, evaluation_id);
    if (!is_active.ok() || !*is_active) {
      close_session(evaluation_id);
      co_return;
    }
  }
}

void ShardServer::close_session(std::uint64_t evaluation_id) {
  if (const auto entry = sessions_.extract(evaluation_id)) {
    session_gauge_.Decrement();
    if (entry.mapped()->shard) {
      entry.mapped()->shard->cancel_passes();
    }
  }
}

}  // namespace trafmat
