#include "control/membership/cluster_clock.h"

#include <algorithm>
#include <cstdlib>
#include <tuple>

namespace trafmat {
namespace {

constexpr RpcMethod<wire::ReadClockRequest, wire::ReadClockResponse> kReadClockMethod{
    "cluster.read_clock", TrafficClass::kMembership};

constexpr FeatureVersion kMinFeatureVersion = 5;
constexpr std::size_t kMaxClockCount = 9;
constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr Duration kPollTimeout = std::chrono::milliseconds(250);
constexpr Duration kAgreementTimeout = std::chrono::seconds(3);
constexpr Duration kMicrosecond = std::chrono::microseconds(1);

bool has_stepped(ClockOffset earlier, ClockOffset later) {
  return std::abs(later - earlier) > ClockSamples::kTolerance;
}

// Repeats a reading that a preemption has made inexact.
ClockOffset read_own_offset() {
  while (true) {
    const BootTime begin_time = get_boot_time();
    const UnixMicros time = get_unix_micros();
    if (get_boot_time() - begin_time < std::chrono::milliseconds(1)) {
      return time - (begin_time / kMicrosecond);
    }
  }
}

}  // namespace

std::vector<NodeId> select_clock_peers(const Placement& placement, NodeId node_id) {
  if (placement.feature_version < kMinFeatureVersion) {
    return {};
  }
  // It includes the nodes that are down, so that a failure changes the peers of few nodes.
  std::vector<const NodeInfo*> ring;
  ring.reserve(placement.nodes.size());
  for (const NodeInfo& node : placement.nodes) {
    ring.push_back(&node);
  }
  std::ranges::sort(ring, {}, [](const NodeInfo* node) {
    return std::tuple(node->get_zone(), node->get_host(), node->id);
  });
  std::ranges::rotate(ring, std::ranges::find(ring, node_id, &NodeInfo::id));
  const std::size_t section_count = std::min(ring.size(), kMaxClockCount);
  std::vector<NodeId> peers;
  for (std::size_t section = 0; section < section_count; ++section) {
    const auto begin = std::next(ring.begin(), section * ring.size() / section_count);
    const auto end = std::next(ring.begin(), (section + 1) * ring.size() / section_count);
    const auto node = std::find_if(
        begin, end, [&](const NodeInfo* other) { return other->is_up || other->id == node_id; });
    if (node != end && (*node)->id != node_id) {
      peers.push_back((*node)->id);
    }
  }
  return peers;
}

ClusterClock::ClusterClock(const MemberContext& context) : context_(context) {
  context_.server.register_handler(kReadClockMethod, context_.executor,
                                   [this](const auto&) { return read_clock(); });
}

Task<RpcResult<wire::ReadClockResponse>> ClusterClock::read_clock() {
  wire::ReadClockResponse response;
  const UnixMicros time = get_time();
  response.set_unix_micros(get_unix_micros());
  response.set_max_published_micros(get_max_published_time());
  if (const std::lock_guard lock(mutex_); samples_.has_agreement()) {
    response.set_cluster_micros(time);
  }
  co_return response;
}

void ClusterClock::start() {
  spawn_task(context_.executor, schedule_polls());
  // A peer that has just joined may make the first majority.
  context_.placements.subscribe(context_.executor, [this](const PlacementPtr&) {
    if (const std::lock_guard lock(mutex_); !samples_.has_agreement()) {
      poll_requested_.notify_all();
    }
  });
}

UnixMicros ClusterClock::get_time() {
  const std::lock_guard lock(mutex_);
  const ClockOffset own_offset = observe_own_offset();
  const BootTime now = get_boot_time();
  const ClockOffset offset = samples_.select_offset(own_offset, now);
  return offset == own_offset ? get_unix_micros() : offset + (now / kMicrosecond);
}

bool ClusterClock::is_confirmed() {
  const PlacementPtr placement = context_.placements.get_placement();
  if (placement->feature_version < kMinFeatureVersion || placement->nodes.size() < 2) {
    return true;
  }
  const std::lock_guard lock(mutex_);
  const ClockOffset own_offset = observe_own_offset();
  const ClockOffset offset = samples_.select_offset(own_offset, get_boot_time());
  if (samples_.has_agreement()) {
    return offset == own_offset || !has_stepped(polled_offset_, own_offset);
  }
  agreement_deadline_ = std::min(agreement_deadline_, Clock::now() + kAgreementTimeout);
  return Clock::now() >= agreement_deadline_;
}

bool ClusterClock::has_agreement() {
  const bool is_only_node = context_.placements.get_placement()->nodes.size() < 2;
  const std::lock_guard lock(mutex_);
  return is_only_node || samples_.has_agreement();
}

UnixMicros ClusterClock::get_max_published_time() {
  const std::lock_guard lock(mutex_);
  return max_published_time_;
}

void ClusterClock::record_published_time(UnixMicros time) {
  const std::lock_guard lock(mutex_);
  max_published_time_ = std::max(max_published_time_, time);
}

ClockOffset ClusterClock::observe_own_offset() {
  const ClockOffset own_offset = read_own_offset();
  if (has_stepped(polling_offset_, own_offset)) {
    poll_requested_.notify_all();
  }
  return own_offset;
}

Task<> ClusterClock::schedule_polls() {
  while (true) {
    std::unique_lock lock(mutex_);
    const std::uint64_t version = poll_requested_.get_version();
    const ClockOffset own_offset = polling_offset_ = read_own_offset();
    samples_.select_offset(own_offset, get_boot_time());
    const Duration delay = samples_.has_agreement() ? kPollInterval : kPollTimeout;
    lock.unlock();
    spawn_task(context_.executor, poll_peers(own_offset));
    co_await poll_requested_.wait_for_change(version, Clock::now() + delay);
  }
}

Task<> ClusterClock::poll_peers(ClockOffset own_offset) {
  std::vector<Task<Status>> polls;
  const PlacementPtr placement = context_.placements.get_placement();
  {
    const std::size_t node_count =
        std::ranges::count_if(placement->nodes, [](const NodeInfo& node) {
          return node.is_up || (!node.is_draining && !node.rpc_address.empty());
        });
    const std::lock_guard lock(mutex_);
    samples_.set_clock_count(std::min(node_count, kMaxClockCount));
  }
  for (const NodeId node : select_clock_peers(*placement, context_.config.node_id)) {
    polls.push_back(poll_peer(node));
  }
  co_await gather_results(std::move(polls));
  const std::lock_guard lock(mutex_);
  if (!has_stepped(own_offset, polling_offset_)) {
    polled_offset_ = own_offset;
  }
}

Task<Status> ClusterClock::poll_peer(NodeId node) {
  const BootTime send_time = get_boot_time();
  TRAFMAT_CO_ASSIGN(const auto response,
                    co_await context_.peers.call(node, kReadClockMethod, {}, kPollTimeout));
  const std::lock_guard lock(mutex_);
  const BootTime receive_time = get_boot_time();
  samples_.add_sample(node, response.message.unix_micros(), send_time, receive_time);
  max_published_time_ = std::max(max_published_time_, response.message.max_published_micros());
  if (response.message.has_cluster_micros()) {
    samples_.inherit_offset(response.message.cluster_micros() - (receive_time / kMicrosecond));
  }
  co_return Status{};
}

}  // namespace trafmat
