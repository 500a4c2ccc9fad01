#include "control/placement/rebalancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "common/future.h"
#include "control/placement/leader_assignment.h"
#include "control/placement/placement_changes.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

// The interval grows with the cluster, so the publisher sends at most 200 requests per second.
constexpr Duration kSampleIntervalPerNode = 5ms;
constexpr Duration kCallTimeout = 500ms;
// A node that takes longer counts as fully utilized, with the age of its poll as its delay. The
// next sample waits for the same poll, so a slow node does not slow the sampling.
constexpr Duration kMaxPollWait = 250ms;
constexpr Duration kPollTimeout = 5s;
// A starved process delays every message, although its workers' queues can be empty. It is stalled
// while a timer of this duration takes more than twice as long.
constexpr Duration kStallCheckInterval = 100ms;
// The queries of an overloaded cluster all queue on its slowest node, however little slower that
// is. Their delay counts only up to less than what OverloadDetector tolerates in a busy cluster.
constexpr Duration kMaxQueryDelay = 2s;
constexpr int kSamplesPerBalanceInterval = 4;
constexpr Duration kPreparationCheckInterval = 50ms;
// Tiles then move although their receivers are unprepared.
constexpr Duration kPreparationTimeout = 30s;
// A move would add work to a running rebuild, so it waits up to this much longer for its end.
constexpr Duration kRecoveryTimeout = 3min;
// A move to nodes without tiles, such as those that return from a partition, adds their processors
// and layers to the rebuild. It waits only for a rebuild that ends this soon after the plan.
constexpr Duration kShortRecoveryTimeout = 10s;

// Returns the time from which the planned moves no longer wait for a rebuild.
TimePoint get_recovery_deadline(const Placement& placement, TimePoint preparation_deadline) {
  const std::set<NodeId> owners(placement.tile_owners.begin(), placement.tile_owners.end());
  const bool has_busy_receiver = std::ranges::any_of(
      placement.planned_tiles, [&](const auto& move) { return owners.contains(move.second); });
  return has_busy_receiver ? preparation_deadline + kRecoveryTimeout
                           : preparation_deadline - kPreparationTimeout + kShortRecoveryTimeout;
}

// Returns the seconds by which `total` exceeds `previous`, which it then replaces.
double take_increase(Duration& previous, Duration total) {
  return to_seconds(total - std::exchange(previous, total));
}

void log_adjustments(const Placement& before, const Placement& after) {
  for (const NodeInfo& node : after.nodes) {
    const NodeInfo& previous = *before.find_node(node.id);
    if (previous.capacity_percent != node.capacity_percent ||
        previous.is_overloaded != node.is_overloaded) {
      spdlog::info("node={} goes from capacity_percent={} to {}, with is_overloaded={}", node.id,
                   previous.capacity_percent, node.capacity_percent, node.is_overloaded);
    }
    if (is_lagging(previous) != is_lagging(node)) {
      spdlog::info("node={} goes to is_lagging={}", node.id, is_lagging(node));
    }
  }
  if (before.active_row_count != after.active_row_count ||
      before.first_active_row != after.first_active_row) {
    spdlog::info("the holders are in active_row_count={} rows from first_active_row={}",
                 after.active_row_count, after.first_active_row);
  }
  for (const FeedInfo& feed : after.feeds) {
    if (feed != *before.find_feed(feed.id)) {
      spdlog::info("feed={} gets leader={} and weight={}", feed.id, feed.leader, feed.weight);
    }
  }
}

}  // namespace

Rebalancer::Rebalancer(const MemberContext& context, PlacementReplicator& replicator,
                       const PeerMonitor& monitor, WorkerPool& workers)
    : context_(context),
      replicator_(replicator),
      monitor_(monitor),
      workers_(workers),
      utilization_(context.metrics.get_gauge(
          "worker_utilization",
          "The share of the last load sample for which the workers had jobs.")) {
  context_.server.register_handler(kNodeLoadMethod, context_.executor, [this](const auto& request) {
    return measure_load(request.message.is_for_publisher_check());
  });
  context_.server.register_handler(kPreparedTilesMethod,
                                   [this](const auto&) { return get_prepared_tiles(); });
}

void Rebalancer::start() {
  spawn_task(context_.executor, measure_stalls());
  spawn_task(context_.executor, run_coordinator());
}

void Rebalancer::record_feed_bytes(FeedId feed, std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  feed_bytes_[feed] += byte_count;
}

void Rebalancer::record_delivery_start(NodeId owner) {
  const std::lock_guard lock(mutex_);
  deliveries_[owner].start_times.push_back(Clock::now());
}

void Rebalancer::record_delivery_end(NodeId owner) {
  const std::lock_guard lock(mutex_);
  Deliveries& deliveries = deliveries_[owner];
  if (!deliveries.start_times.empty()) {
    deliveries.total_time += Clock::now() - deliveries.start_times.front();
    deliveries.start_times.erase(deliveries.start_times.begin());
    ++deliveries.count;
  }
}

void Rebalancer::record_part_delay(NodeId owner, double seconds) {
  // A collector supplies both values.
  if (seconds >= 0 && context_.placements.get_placement()->is_node_up(owner)) {
    const std::lock_guard lock(mutex_);
    Deliveries& deliveries = deliveries_[owner];
    deliveries.part_delay_seconds += seconds;
    ++deliveries.frame_count;
  }
}

void Rebalancer::set_prepared_tiles(const TileSet& tiles) {
  const std::lock_guard lock(mutex_);
  prepared_tiles_ = tiles;
}

wire::NodeLoadResponse Rebalancer::measure_workers(WorkerTimes& previous) {
  const TimePoint now = Clock::now();
  const double seconds =
      to_seconds(std::max<Duration>(now - std::exchange(previous.time, now), 1ms));
  const double busy_seconds = take_increase(previous.busy_time, workers_.get_busy_time());
  const double cpu_seconds =
      take_increase(previous.cpu_time, workers_.get_cpu_time(Priority::kIngest) +
                                           workers_.get_cpu_time(Priority::kMerge) +
                                           workers_.get_cpu_time(Priority::kQuery));
  // Queries also wait behind an analyst's costly request, so their delay counts only as far as the
  // workers lacked processors.
  const double thread_seconds = busy_seconds * static_cast<double>(workers_.get_thread_count());
  const double starved_share =
      thread_seconds > cpu_seconds ? 1 - (cpu_seconds / thread_seconds) : 0;
  wire::NodeLoadResponse response;
  response.set_utilization(busy_seconds / seconds);
  response.set_worker_cpu_rate(cpu_seconds / seconds);
  response.set_stall_seconds(to_seconds(stall_time_));
  response.set_queueing_seconds(std::max(
      to_seconds(std::max(
          {workers_.get_queueing_delay(Priority::kMerge), disk_delay_.load(), stall_time_})),
      starved_share *
          to_seconds(std::min(workers_.get_queueing_delay(Priority::kQuery), kMaxQueryDelay))));
  return response;
}

Task<RpcResult<wire::NodeLoadResponse>> Rebalancer::measure_load(bool is_for_publisher_check) {
  if (is_for_publisher_check) {
    co_return measure_workers(publisher_check_times_);
  }
  const TimePoint now = Clock::now();
  const double seconds = to_seconds(std::max<Duration>(now - sample_times_.time, 1ms));
  wire::NodeLoadResponse response = measure_workers(sample_times_);
  response.set_is_recovering(is_recovering_);
  response.set_has_failed_spill(has_failed_spill_.exchange(false));
  response.set_frame_byte_rate(static_cast<double>(frame_bytes_.exchange(0)) / seconds);
  response.set_has_writable_disk(has_writable_disk_);
  utilization_.Set(response.utilization());
  for (const auto& [peer, delay] : monitor_.get_heartbeat_delays()) {
    (*response.mutable_heartbeat_delay_seconds())[peer] = delay;
  }
  const std::lock_guard lock(mutex_);
  for (const auto& [feed, byte_count] : std::exchange(feed_bytes_, {})) {
    (*response.mutable_feed_byte_rates())[feed] = static_cast<double>(byte_count) / seconds;
  }
  for (auto& [owner, deliveries] : deliveries_) {
    const std::vector<TimePoint>& start_times = deliveries.start_times;
    if (deliveries.count > 0 || !start_times.empty()) {
      (*response.mutable_delivery_seconds())[owner] =
          to_seconds(std::max(deliveries.total_time / std::max<std::int64_t>(deliveries.count, 1),
                              start_times.empty() ? Duration() : now - start_times.front()));
    }
    if (deliveries.frame_count > 0) {
      double& delay = (*response.mutable_delivery_seconds())[owner];
      delay = std::max(delay,
                       deliveries.part_delay_seconds / static_cast<double>(deliveries.frame_count));
    }
    deliveries = {.start_times = start_times};
  }
  co_return response;
}

Task<RpcResult<wire::PreparedTilesResponse>> Rebalancer::get_prepared_tiles() {
  wire::PreparedTilesResponse response;
  const std::lock_guard lock(mutex_);
  response.set_tiles(encode_tile_set(prepared_tiles_));
  co_return response;
}

Task<> Rebalancer::measure_stalls() {
  while (true) {
    const TimePoint start_time = Clock::now();
    co_await sleep_for(kStallCheckInterval);
    const Duration elapsed = Clock::now() - start_time;
    stall_time_ = elapsed > 2 * kStallCheckInterval ? stall_time_ + elapsed : Duration::zero();
  }
}

Task<> Rebalancer::run_coordinator() {
  TimePoint preparation_deadline = TimePoint::max();
  while (true) {
    const PlacementPtr placement = context_.placements.get_placement();
    const bool is_coordinator =
        placement->publisher == context_.config.node_id && context_.is_listed_up(*placement);
    const bool has_moves = is_coordinator && !placement->planned_tiles.empty();
    preparation_deadline = has_moves
                               ? std::min(preparation_deadline, Clock::now() + kPreparationTimeout)
                               : TimePoint::max();
    const bool follows_load = context_.config.balance_interval > Duration::zero();
    const std::vector<NodeId> check_nodes = list_publisher_check_nodes(*placement);
    Status status;
    if (has_moves || (is_coordinator && follows_load)) {
      status = co_await run_interval(placement, preparation_deadline);
    } else if (follows_load && placement->feature_version >= 5 && !check_nodes.empty() &&
               check_nodes[1] == context_.config.node_id && context_.is_listed_up(*placement)) {
      status = co_await check_publisher(placement, check_nodes);
    } else {
      co_await context_.placements.wait_for_placement(placement->version, TimePoint::max());
    }
    if (!status.ok()) {
      spdlog::debug("cannot rebalance: {}", status.error().message);
      co_await sleep_for(
          std::max<Duration>(500ms, kSampleIntervalPerNode * std::ssize(placement->nodes)));
    }
  }
}

Task<Status> Rebalancer::run_interval(PlacementPtr placement, TimePoint preparation_deadline) {
  const bool follows_load = context_.config.balance_interval > Duration::zero();
  const TimePoint end_time =
      Clock::now() + std::max(follows_load
                                  ? context_.config.balance_interval / kSamplesPerBalanceInterval
                                  : kCallTimeout,
                              kSampleIntervalPerNode * std::ssize(placement->nodes));
  bool is_move_due = Clock::now() >= preparation_deadline;
  if (placement->planned_tiles.empty()) {
    co_await context_.placements.wait_for_placement(placement->version, end_time);
  } else if (!is_move_due) {
    is_move_due = co_await wait_for_receivers(placement, end_time);
  }
  if (context_.placements.get_placement() != placement) {
    co_return Status{};
  }
  TRAFMAT_CO_ASSIGN(LoadSample sample, co_await collect_sample(placement, placement->get_up_nodes(),
                                                               /*is_for_publisher_check=*/false));
  Placement edited = *placement;
  if (is_move_due && (!has_blocking_rebuild(*placement) || are_failures_local(*placement) ||
                      Clock::now() >= get_recovery_deadline(*placement, preparation_deadline))) {
    spdlog::info("moving tile_count={}", placement->planned_tiles.size());
    apply_planned_moves(edited);
  } else if (follows_load) {
    follow_load(std::move(sample), edited);
    log_adjustments(*placement, edited);
  }
  if (edited == *placement) {
    co_await context_.placements.wait_for_placement(placement->version, end_time);
    co_return Status{};
  }
  co_return co_await commit_placement(std::move(edited));
}

Task<Status> Rebalancer::check_publisher(PlacementPtr placement, std::vector<NodeId> nodes) {
  const TimePoint end_time =
      Clock::now() + (context_.config.balance_interval / kSamplesPerBalanceInterval);
  TRAFMAT_CO_ASSIGN(const LoadSample sample,
                    co_await collect_sample(placement, std::move(nodes),
                                            /*is_for_publisher_check=*/true));
  Placement edited = *placement;
  overloads_.check_publisher(sample, Clock::now(), edited);
  if (edited == *placement) {
    co_await context_.placements.wait_for_placement(placement->version, end_time);
    co_return Status{};
  }
  log_adjustments(*placement, edited);
  co_return co_await commit_placement(std::move(edited));
}

// A move never waits for the rebuild of a node that it relieves, which would prolong that rebuild.
bool Rebalancer::has_blocking_rebuild(const Placement& placement) const {
  std::set<NodeId> donors;
  for (const auto& [tile, receiver] : placement.planned_tiles) {
    donors.insert(placement.tile_owners[tile]);
  }
  return std::ranges::any_of(latest_loads_, [&](const auto& entry) {
    const NodeInfo* const node = placement.find_node(entry.first);
    const bool is_relieved = donors.contains(entry.first) && node->capacity_percent < 100;
    return entry.second.is_recovering() && !is_relieved;
  });
}

void Rebalancer::follow_load(LoadSample sample, Placement& placement) {
  overloads_.update_placement(sample, Clock::now(), placement);
  rows_.adjust_placement(sample.frame_byte_rate, sample.is_recovering, Clock::now(), placement);
  sample.is_recovering = sample.is_recovering && !are_failures_local(placement);
  samples_.push_back(std::move(sample));
  if (samples_.size() == kSamplesPerBalanceInterval ||
      kSampleIntervalPerNode * std::ssize(placement.nodes) * std::ssize(samples_) >=
          context_.config.balance_interval) {
    controller_.adjust_placement(average_samples(std::exchange(samples_, {})), placement);
  }
}

Task<bool> Rebalancer::wait_for_receivers(PlacementPtr placement, TimePoint deadline) {
  std::set<NodeId> receivers;
  for (const auto& [tile, receiver] : placement->planned_tiles) {
    receivers.insert(receiver);
  }
  for (const NodeId receiver : receivers) {
    while (!co_await check_prepared(receiver, placement->get_planned_tiles(receiver))) {
      const PlacementPtr latest = co_await context_.placements.wait_for_placement(
          placement->version, Clock::now() + kPreparationCheckInterval);
      if (latest != placement || Clock::now() >= deadline) {
        co_return false;
      }
    }
  }
  co_return true;
}

Task<bool> Rebalancer::check_prepared(NodeId receiver, TileSet tiles) {
  const auto response = co_await context_.peers.call(receiver, kPreparedTilesMethod,
                                                     wire::PreparedTilesRequest(), kCallTimeout);
  if (!response.ok()) {
    co_return false;
  }
  const Result<TileSet> prepared_tiles = decode_tile_set(response->message.tiles());
  co_return prepared_tiles.ok() && (tiles & ~*prepared_tiles).none();
}

Task<Result<LoadSample>> Rebalancer::collect_sample(PlacementPtr placement,
                                                    std::vector<NodeId> nodes,
                                                    bool is_for_publisher_check) {
  wire::NodeLoadRequest request;
  request.set_is_for_publisher_check(is_for_publisher_check);
  const TimePoint start_time = Clock::now();
  std::erase_if(polls_, [&](const auto& entry) {
    return start_time - entry.second.start_time > kPollTimeout ||
           !placement->is_node_up(entry.first);
  });
  for (const NodeId node : nodes) {
    if (!polls_.contains(node)) {
      polls_[node] = {start_time,
                      start_task(context_.executor, context_.peers.call(node, kNodeLoadMethod,
                                                                        request, kPollTimeout))};
    }
  }
  LoadSample sample;
  DeliveryTimes delivery_times;
  std::map<NodeId, double> late_poll_seconds;
  for (const NodeId node : nodes) {
    const Poll poll = polls_.at(node);
    if (!co_await poll.response.wait_until(start_time + kMaxPollWait)) {
      late_poll_seconds[node] = to_seconds(Clock::now() - poll.start_time);
      continue;
    }
    polls_.erase(node);
    TRAFMAT_CO_ASSIGN(const auto response, std::move(poll.response.get_value()));
    latest_loads_[node] = response.message;
    sample.is_recovering = sample.is_recovering || response.message.is_recovering();
    if (response.message.has_failed_spill()) {
      sample.failed_spill_nodes.insert(node);
    }
    sample.delays[node] = response.message.queueing_seconds();
    sample.utilizations[node] = response.message.utilization();
    if (response.message.has_worker_cpu_rate()) {
      sample.worker_loads[node] = {response.message.utilization(),
                                   response.message.worker_cpu_rate()};
    }
    for (const auto& [feed, byte_rate] : response.message.feed_byte_rates()) {
      sample.feed_byte_rates[feed] += byte_rate;
    }
    for (const auto& [owner, seconds] : response.message.delivery_seconds()) {
      delivery_times[{node, owner}] = latest_delivery_times_[{node, owner}] = seconds;
    }
  }
  std::erase_if(latest_delivery_times_, [&](const auto& entry) {
    return !placement->is_node_up(entry.first.first) || !placement->is_node_up(entry.first.second);
  });
  std::erase_if(latest_loads_,
                [&](const auto& entry) { return !placement->is_node_up(entry.first); });
  for (const auto& [node, load] : latest_loads_) {
    sample.frame_byte_rate += load.frame_byte_rate();
    if (load.has_writable_disk()) {
      sample.writable_nodes.insert(node);
    }
    sample.stall_times[node] = load.stall_seconds();
    if (load.is_recovering()) {
      sample.recovering_nodes.insert(node);
    }
  }
  sample.link_delays = compute_link_delays(get_heartbeat_delays());
  for (const auto& [node, seconds] : late_poll_seconds) {
    if (has_worse_link(sample, context_.config.node_id, node)) {
      sample.utilizations[node] = latest_loads_[node].utilization();
    } else {
      sample.utilizations[node] = 1;
      sample.delays[node] = seconds;
    }
  }
  add_delivery_times(delivery_times, latest_delivery_times_, sample);
  co_return sample;
}

DeliveryTimes Rebalancer::get_heartbeat_delays() const {
  DeliveryTimes delays;
  for (const auto& [node, load] : latest_loads_) {
    for (const auto& [peer, seconds] : load.heartbeat_delay_seconds()) {
      delays[{node, peer}] = seconds;
    }
  }
  return delays;
}

Task<Status> Rebalancer::commit_placement(Placement edited) {
  co_return co_await replicator_.commit_change([&edited](Placement& next) {
    if (next.version == edited.version) {
      next = edited;
    }
    return Status{};
  });
}

}  // namespace trafmat
