#include "simulation/cluster/cluster_faults.h"

#include <spdlog/spdlog.h>

#include "simulation/cluster/local_sockets.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kMaxFaultInterval = 5s;
constexpr Duration kMaxFaultDuration = 6s;

}  // namespace

void ClusterFaults::inject_faults(TimePoint end_time, bool has_link_and_disk_faults) {
  using Self = ClusterFaults;
  // With all kinds in every run, the crashes would mask the others.
  std::vector<Fault> faults;
  const auto draw_kind = [&](Fault fault, double probability) {
    if (random_.draw_boolean(probability)) {
      faults.push_back(fault);
    }
  };
  while (faults.empty()) {
    for (const Fault fault : {&Self::crash_node, &Self::power_off_node, &Self::pause_node,
                              &Self::slow_down_node, &Self::drain_node}) {
      draw_kind(fault, 0.55);
    }
    draw_kind(&Self::pause_etcd, 0.2);
    if (has_link_and_disk_faults) {
      draw_kind(&Self::cut_off_node, 0.55);
      draw_kind(&Self::replace_disk, 0.2);
    }
  }
  const auto draw_uniform = [&](Duration max) {
    return Duration(random_.draw_integer(0, max.count() >> random_.draw_integer(0, 1)));
  };
  while (true) {
    std::this_thread::sleep_for(draw_uniform(kMaxFaultInterval));
    if (Clock::now() >= end_time) {
      return;
    }
    const Fault fault = faults[random_.draw_integer(0, faults.size() - 1)];
    const Duration duration = draw_uniform(kMaxFaultDuration);
    for (const NodeId node : draw_nodes()) {
      start_fault(fault, node, duration);
    }
  }
}

void ClusterFaults::inject_single_faults(TimePoint end_time) {
  using Self = ClusterFaults;
  while (Clock::now() < end_time) {
    std::this_thread::sleep_for(1s + random_.draw_duration(kMaxFaultInterval));
    if (clients_.is_cluster_healthy()) {
      const auto fault = random_.draw_element<Fault>(
          {&Self::crash_node, &Self::power_off_node, &Self::pause_node});
      const NodeId node = draw_nodes().front();
      clients_.avoid_node(node);
      (this->*fault)(node, Duration(random_.draw_integer(0, kMaxFaultDuration.count())));
    }
  }
}

void ClusterFaults::inject_crashes_and_zone_pause() {
  const ClusterShape& shape = nodes_.get_shape();
  std::this_thread::sleep_for(4300ms);
  // With cells, nodes 0 to 2 hold parts of the first feed.
  const bool has_cells = shape.node_count > shape.max_cell_count;
  start_fault(&ClusterFaults::crash_node, has_cells ? 1 : 20 % shape.node_count, 5570ms);
  start_fault(&ClusterFaults::crash_node, has_cells ? 2 : 30 % shape.node_count, 2680ms);
  std::this_thread::sleep_for(720ms);
  for (NodeId node = 0; node < shape.node_count; node += shape.zone_count) {
    start_fault(&ClusterFaults::pause_node, node, 2230ms);
  }
  // The analysts' random queries may need none of the unreadable groups.
  clients_.check_early_windows(3);
}

void ClusterFaults::inject_shortage(double mean_share, TimePoint end_time) {
  const NodeId node_count = nodes_.get_shape().node_count;
  for (; Clock::now() < end_time; std::this_thread::sleep_for(1s)) {
    for (NodeId node = 0; node < node_count; ++node) {
      nodes_.get_process(node).processor_share =
          mean_share * static_cast<double>(random_.draw_integer(75, 125)) / 100;
    }
  }
  for (NodeId node = 0; node < node_count; ++node) {
    nodes_.get_process(node).processor_share.reset();
  }
}

void ClusterFaults::inject_two_slow_nodes(TimePoint end_time) {
  constexpr double kSlowShare = 0.02;
  constexpr Duration kMaxReliefTime = 2s;
  const NodeId node_count = nodes_.get_shape().node_count;
  const auto first =
      clients_.fetch_status(0, 1s).at_pointer("/publisher/leader").to_number<NodeId>();
  const TimePoint start_time = Clock::now();
  const std::map<NodeId, TimePoint> fault_times = {{first, start_time + 4s},
                                                   {(first + 2) % node_count, start_time + 8s}};
  for (TimePoint now = start_time; now < end_time; now += 1s) {
    std::this_thread::sleep_until(now);
    for (NodeId node = 0; node < node_count; ++node) {
      const bool is_slow = fault_times.contains(node) && now >= fault_times.at(node);
      const double share = static_cast<double>(random_.draw_integer(50, 100)) / 100;
      nodes_.get_process(node).processor_share = is_slow ? kSlowShare : share;
    }
    std::this_thread::sleep_for(100ms);
    const boost::json::value status = clients_.fetch_status((first + 3) % node_count, 10s);
    for (const boost::json::value& entry : status.at("nodes").as_array()) {
      const auto node = entry.at("id").to_number<NodeId>();
      const auto* const tile_count = entry.as_object().if_contains("tiles");
      const bool has_tiles = tile_count != nullptr && *tile_count != 0;
      const auto fault = fault_times.find(node);
      simulator_.check_condition(fault == fault_times.end() || now < fault->second
                                     ? has_tiles
                                     : !has_tiles || now < fault->second + kMaxReliefTime,
                                 "node={} has_tiles={} after {} s", node, has_tiles,
                                 to_seconds(now - start_time));
    }
  }
  for (NodeId node = 0; node < node_count; ++node) {
    nodes_.get_process(node).processor_share.reset();
  }
}

// Returns one node, the publisher's node or a zone.
std::vector<NodeId> ClusterFaults::draw_nodes() {
  const ClusterShape& shape = nodes_.get_shape();
  const auto node = static_cast<NodeId>(random_.draw_integer(0, shape.node_count - 1));
  if (random_.draw_boolean(0.25)) {
    boost::system::error_code error;
    const boost::json::value status = clients_.fetch_status(node, 300ms);
    const boost::json::value* leader = status.find_pointer("/publisher/leader", error);
    return {leader != nullptr && leader->is_number() ? leader->to_number<NodeId>() : node};
  }
  if (shape.zone_count == 0 || random_.draw_boolean(0.6)) {
    return {node};
  }
  std::vector<NodeId> nodes;
  for (NodeId member = node % shape.zone_count; member < shape.node_count;
       member += shape.zone_count) {
    nodes.push_back(member);
  }
  return nodes;
}

void ClusterFaults::start_fault(Fault fault, NodeId node, Duration duration) {
  ++running_count_;
  std::thread([=, this] {
    (this->*fault)(node, duration);
    --running_count_;
  }).detach();
}

void ClusterFaults::crash_node(NodeId node, Duration duration) {
  if (stopped_nodes_.insert(node).second) {
    spdlog::warn("fault: crash node={} for {:.2f} s", node, to_seconds(duration));
    simulator_.count_situation("crash");
    crash_process(nodes_.get_process(node));
    std::this_thread::sleep_for(duration);
    nodes_.start_node(node);
    stopped_nodes_.erase(node);
  }
}

// Its peers get no reset until it starts again.
void ClusterFaults::power_off_node(NodeId node, Duration duration) {
  if (stopped_nodes_.insert(node).second) {
    spdlog::warn("fault: power off node={} for {:.2f} s", node, to_seconds(duration));
    simulator_.count_situation("power_off");
    nodes_.get_process(node).has_crashed = true;
    std::this_thread::sleep_for(duration);
    crash_process(nodes_.get_process(node));
    nodes_.start_node(node);
    stopped_nodes_.erase(node);
  }
}

// Only once, because a second empty disk could hold the last copy.
void ClusterFaults::replace_disk(NodeId node, Duration duration) {
  if (!stopped_nodes_.contains(node) && !std::exchange(has_replaced_disk_, true)) {
    spdlog::warn("fault: erase the disk of node={}", node);
    simulator_.count_situation("erased_disk");
    nodes_.erase_disk(node);
  }
  crash_node(node, duration);
}

// Blocks its links to one peer or to all, in one direction or both. Clients and etcd still reach
// it.
void ClusterFaults::cut_off_node(NodeId node, Duration duration) {
  const std::uint32_t node_count = nodes_.get_shape().node_count;
  const std::uint64_t peer_count = random_.draw_element<std::uint64_t>({1, node_count - 1});
  const std::uint64_t first_offset = random_.draw_integer(1, node_count - peer_count);
  const auto [blocks_sending, blocks_receiving] = random_.draw_element<std::pair<bool, bool>>(
      {{true, true}, {true, true}, {true, false}, {false, true}});
  spdlog::warn(
      "fault: cut off node={} from {} peers from node={} for {:.2f} s: sending={} receiving={}",
      node, peer_count, (node + first_offset) % node_count, to_seconds(duration), blocks_sending,
      blocks_receiving);
  simulator_.count_situation("partition");
  std::vector<std::jthread> threads;
  for (std::uint64_t offset = first_offset; offset < first_offset + peer_count; ++offset) {
    const auto self = std::cref(nodes_.get_process(node));
    const auto peer = std::cref(nodes_.get_process((node + offset) % node_count));
    if (blocks_sending) {
      threads.emplace_back(block_link, self, peer, duration);
    }
    if (blocks_receiving) {
      threads.emplace_back(block_link, peer, self, duration);
    }
  }
}

void ClusterFaults::pause_node(NodeId node, Duration duration) {
  spdlog::warn("fault: pause node={} for {:.2f} s", node, to_seconds(duration));
  simulator_.count_situation("pause");
  nodes_.get_process(node).paused_until = Clock::now() + duration;
  std::this_thread::sleep_for(duration);
}

void ClusterFaults::slow_down_node(NodeId node, Duration duration) {
  Process& process = nodes_.get_process(node);
  process.delay_factor = random_.draw_element({10, 50, 300});
  spdlog::warn("fault: slow down node={} by factor={} for {:.2f} s", node, process.delay_factor,
               to_seconds(duration));
  simulator_.count_situation("slowdown");
  std::this_thread::sleep_for(duration);
  process.delay_factor = 1;
}

void ClusterFaults::drain_node(NodeId node, Duration duration) {
  if (draining_nodes_.size() + 3 < nodes_.get_shape().node_count &&
      draining_nodes_.insert(node).second) {
    spdlog::warn("fault: drain node={} for {:.2f} s", node, to_seconds(duration));
    simulator_.count_situation("drain");
    set_draining(node, true);
    std::this_thread::sleep_for(duration);
    set_draining(node, false);
    draining_nodes_.erase(node);
  }
}

void ClusterFaults::set_draining(NodeId node, bool is_draining) {
  const auto client = ApiClient::create(nodes_.get_access().get_cluster_file(), "", 30s).value();
  const Result<std::string> response = client->send_admin_change(
      {.method = is_draining ? "PUT" : "DELETE", .path = fmt::format("/v1/nodes/{}/drain", node)});
  spdlog::warn("node={} is_draining={}: {}", node, is_draining,
               response ? "applied" : response.error().message);
}

void ClusterFaults::pause_etcd(NodeId /*node*/, Duration duration) {
  spdlog::warn("fault: pause etcd for {:.2f} s", to_seconds(duration));
  simulator_.count_situation("etcd_pause");
  nodes_.get_etcd_process().paused_until = Clock::now() + duration;
  std::this_thread::sleep_for(duration);
}

}  // namespace trafmat::simulation
