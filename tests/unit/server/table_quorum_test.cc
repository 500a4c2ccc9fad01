#include "server/table_quorum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <random>

#include "control/placement/placement_changes.h"
#include "server/table_header.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNodeCount = 7;
constexpr std::uint64_t kGenerationId = 1;
constexpr Duration kLeaseDuration = 10s;
constexpr Duration kFaultDuration = 300s;

// Each breaks one assumption of the protocol, to show that the simulation depends on it.
enum class Defect : std::uint8_t {
  kNone,
  kReplacesVotersAtOnce,
  kDropsSetsAfterAnotherAppend,
  kRemovalConfirmsStop,
  kStaleEtcdReads,
  kClockStopsInSuspend,
  kRespondsBeforeReadingEtcd,
};

// Runs the protocol of TableStore with delayed and lost messages, partitions, suspended hosts,
// crashes, lost and rolled back disks, and additions, drains and removals of nodes.
class TableSimulation {
 public:
  TableSimulation(std::uint64_t seed, Defect defect) : random_(seed), defect_(defect) {
    placement_ = create_initial_placement(3 + seed % 3, 0);
    commit_change([](TableHeader&) {});
    for (const NodeInfo& node : placement_.nodes) {
      start_node(node.id);
    }
  }

  void run_with_faults() {
    while (now_ < kFaultDuration) {
      inject_event();
      advance_time(draw_delay(2s));
    }
  }

  // Returns whether a change then completes, and one set of voters is left.
  bool heal_faults() {
    for (NodeId id = 0; id < kNodeCount; ++id) {
      nodes_[id].side = 0;
      nodes_[id].is_suspended = false;
      if (placement_.find_node(id) == nullptr) {
        confirm_node_stopped(id);
      } else if (!nodes_[id].is_running) {
        start_node(id);
      }
    }
    has_message_loss_ = false;
    const NodeId writer = placement_.nodes.front().id;
    write_table(writer);
    const std::uint32_t revision = get_stored_table().revision;
    advance_time(kLeaseDuration);
    return completion_times_.contains(revision) && get_stored_table().voters.sets.size() == 1;
  }

  // Counts the times at which a node trusted a table that lacked a change which had been complete
  // for a lease's duration.
  int violation_count = 0;
  int peer_confirmation_count = 0;

 private:
  struct Node {
    bool is_running = false;
    bool is_suspended = false;
    int side = 0;  // Of the partition. etcd is on side 0.
    int start_count = 0;
    Duration clock_offset{};
    TableHeader table;
    BootTime confirmation_time{};
  };

  std::uint64_t draw_below(std::uint64_t count) { return random_() % count; }
  Duration draw_delay(Duration maximum) { return Duration(draw_below(maximum.count())); }
  bool is_active(NodeId id) { return nodes_[id].is_running && !nodes_[id].is_suspended; }
  bool reaches_etcd(NodeId id) { return is_active(id) && nodes_[id].side == 0; }
  BootTime get_node_time(NodeId id) { return now_ + nodes_[id].clock_offset; }
  const TableHeader& get_stored_table() { return etcd_history_.back(); }

  void adopt_table(NodeId id, const TableHeader& table) {
    if (table.revision > nodes_[id].table.revision) {
      nodes_[id].table = table;
    }
  }

  void record_confirmation(NodeId id, BootTime time) {
    nodes_[id].confirmation_time = std::max(nodes_[id].confirmation_time, time);
  }

  void commit_change(const std::function<void(TableHeader&)>& change) {
    TableHeader table = get_stored_table();
    table.voters.follow_placement(kGenerationId, placement_);
    if (defect_ == Defect::kReplacesVotersAtOnce) {
      table.voters.sets = {table.voters.sets.back()};
    }
    change(table);
    ++table.revision;
    etcd_history_.push_back(table);
  }

  // The disk is empty or has any earlier revision.
  void start_node(NodeId id) {
    Node& node = nodes_[id];
    node = {.is_running = true,
            .start_count = node.start_count + 1,
            .clock_offset = draw_delay(1h),
            .table = etcd_history_[draw_below(etcd_history_.size())],
            .confirmation_time = -24h};
    if (defect_ != Defect::kRespondsBeforeReadingEtcd) {
      adopt_table(id, get_stored_table());
      record_confirmation(id, get_node_time(id));
    }
  }

  void confirm_node_stopped(NodeId id) {
    nodes_[id].is_running = false;
    commit_change([&](TableHeader& table) { table.voters.remove_stopped_node(id); });
  }

  // A message is lost if `receiver` has restarted, because its connection has ended.
  void send_message(NodeId sender, NodeId receiver, int start_count,
                    const std::function<void()>& handler) {
    if (nodes_[sender].side != nodes_[receiver].side || (has_message_loss_ && draw_below(8) == 0)) {
      return;
    }
    const Duration delay = draw_delay(has_message_loss_ && draw_below(8) == 0 ? 15s : 100ms);
    events_.emplace(now_ + delay, [=, this] {
      if (is_active(receiver) && nodes_[receiver].start_count == start_count) {
        handler();
      }
    });
  }

  // `handler` runs on `peer`, and returns what `caller` does with the response.
  void call_node(NodeId caller, NodeId peer,
                 const std::function<std::function<void()>()>& handler) {
    const int caller_start_count = nodes_[caller].start_count;
    send_message(caller, peer, nodes_[peer].start_count,
                 [=, this] { send_message(peer, caller, caller_start_count, handler()); });
  }

  void write_table(NodeId writer) {
    commit_change([](TableHeader&) {});
    const TableHeader table = get_stored_table();
    const auto saved_nodes = std::make_shared<VoterSet>();
    for (const NodeInfo& node : placement_.nodes) {
      call_node(writer, node.id, [=, this, peer = node.id] {
        adopt_table(peer, table);
        return [=, this] { record_save(writer, table, *saved_nodes, peer); };
      });
    }
  }

  void record_save(NodeId writer, const TableHeader& table, VoterSet& saved_nodes, NodeId peer) {
    saved_nodes.insert(peer);
    if (table.voters.find_set_without_majority(saved_nodes) == nullptr) {
      completion_times_.emplace(table.revision, now_);
    }
    if (reaches_etcd(writer) && get_stored_table().voters.sets.size() > 1) {
      commit_change([&](TableHeader& next) {
        next.voters.drop_old_sets(
            defect_ == Defect::kDropsSetsAfterAnotherAppend ? next.voters : table.voters,
            saved_nodes);
      });
    }
  }

  void poll_for_changes(NodeId id) {
    if (reaches_etcd(id)) {
      const bool is_stale = defect_ == Defect::kStaleEtcdReads && draw_below(2) == 0;
      adopt_table(id, is_stale ? nodes_[id].table : get_stored_table());
      record_confirmation(id, get_node_time(id));
      return;
    }
    const auto round = std::make_shared<ConfirmationRound>(get_node_time(id));
    for (NodeId peer = 0; peer < kNodeCount; ++peer) {
      call_node(id, peer, [=, this] {
        const Duration age = get_node_time(peer) - nodes_[peer].confirmation_time;
        return [=, this, table = nodes_[peer].table] {
          adopt_table(id, table);
          const BootTime time = round->add_response(peer, age, nodes_[id].table.voters);
          peer_confirmation_count += time > nodes_[id].confirmation_time ? 1 : 0;
          record_confirmation(id, time);
        };
      });
    }
  }

  void check_leases() {
    for (NodeId id = 0; id < kNodeCount; ++id) {
      if (is_active(id) && get_node_time(id) - nodes_[id].confirmation_time <= kLeaseDuration) {
        violation_count += static_cast<int>(std::count_if(
            completion_times_.upper_bound(nodes_[id].table.revision), completion_times_.end(),
            [&](const auto& entry) { return entry.second + kLeaseDuration < now_; }));
      }
    }
  }

  void advance_time(Duration duration) {
    constexpr Duration kStep = 250ms;
    for (const Duration end = now_ + duration; now_ < end;) {
      const Duration step_end = now_ + kStep;
      while (!events_.empty() && events_.begin()->first < step_end) {
        const auto event = events_.extract(events_.begin());
        now_ = event.key();
        event.mapped()();
      }
      now_ = step_end;
      for (Node& node : nodes_) {
        if (node.is_suspended && defect_ == Defect::kClockStopsInSuspend) {
          node.clock_offset -= kStep;
        }
      }
      check_leases();
      for (NodeId id = 0; id < kNodeCount; ++id) {
        if (is_active(id) && draw_below(4) == 0) {
          poll_for_changes(id);
        }
      }
    }
  }

  void change_membership(NodeId id) {
    NodeInfo* listed = placement_.find_node(id);
    if (listed == nullptr) {
      apply_node_join(placement_, {.id = id});
      start_node(id);
    } else if (!listed->is_draining || draw_below(2) == 0) {
      std::ignore = apply_node_draining(placement_, id, !listed->is_draining);
    } else {  // The node may be running and cut off.
      listed->is_up = false;
      ASSERT_TRUE(apply_node_removal(placement_, id));
      if (draw_below(2) == 0) {
        confirm_node_stopped(id);
      } else if (defect_ == Defect::kRemovalConfirmsStop) {
        commit_change([&](TableHeader& table) { table.voters.remove_stopped_node(id); });
      }
    }
    ++placement_.version;
  }

  void inject_event() {
    const auto id = static_cast<NodeId>(draw_below(kNodeCount));
    Node& node = nodes_[id];
    if (const std::uint64_t kind = draw_below(32); kind == 0) {
      for (Node& other : nodes_) {
        other.side = static_cast<int>(draw_below(2));
      }
    } else if (kind == 1) {
      node.side = static_cast<int>(draw_below(3));
    } else if (kind == 2) {
      node.is_suspended = true;
      events_.emplace(now_ + draw_delay(40s), [&node] { node.is_suspended = false; });
    } else if (kind == 3) {
      node.is_running = false;
    } else if (kind < 8 && placement_.find_node(id) != nullptr) {
      start_node(id);
      node.side = static_cast<int>(draw_below(2));
    } else if (kind < 16) {
      change_membership(id);
    } else if (reaches_etcd(id)) {
      write_table(id);
    }
  }

  std::mt19937_64 random_;
  Defect defect_;
  Duration now_{};
  bool has_message_loss_ = true;
  Placement placement_;
  std::vector<TableHeader> etcd_history_ = {TableHeader()};
  std::vector<Node> nodes_ = std::vector<Node>(kNodeCount);
  std::multimap<Duration, std::function<void()>> events_;
  std::map<std::uint32_t, Duration> completion_times_;  // By revision.
};

constexpr std::uint64_t kSeedCount = 2000;

TEST(TableQuorumTest, NoLeaseOutlastsACompleteChangeAndTheVotersConverge) {
  std::uint64_t peer_confirmation_count = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    TableSimulation simulation(seed, Defect::kNone);
    simulation.run_with_faults();
    ASSERT_TRUE(simulation.heal_faults()) << "seed=" << seed;
    ASSERT_EQ(simulation.violation_count, 0) << "seed=" << seed;
    peer_confirmation_count += simulation.peer_confirmation_count;
  }
  EXPECT_GT(peer_confirmation_count, kSeedCount);
}

class TableQuorumDefectTest : public testing::TestWithParam<Defect> {};

TEST_P(TableQuorumDefectTest, SimulationFindsAViolation) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    TableSimulation simulation(seed, GetParam());
    simulation.run_with_faults();
    if (simulation.violation_count > 0) {
      RecordProperty("first_seed", static_cast<int>(seed));
      return;
    }
  }
  FAIL() << "no violation in seed_count=" << kSeedCount;
}

INSTANTIATE_TEST_SUITE_P(Defects, TableQuorumDefectTest,
                         testing::Values(Defect::kReplacesVotersAtOnce,
                                         Defect::kRemovalConfirmsStop, Defect::kStaleEtcdReads,
                                         Defect::kClockStopsInSuspend,
                                         Defect::kRespondsBeforeReadingEtcd,
                                         Defect::kDropsSetsAfterAnotherAppend));

TEST(TableQuorumTest, OutdatedPlacementAppendsNoSetAndAnotherGenerationDiscardsAll) {
  Placement placement = create_initial_placement(4, 0);
  const Placement outdated = placement;
  VoterConfiguration voters;
  voters.follow_placement(kGenerationId, placement);
  ASSERT_TRUE(apply_node_draining(placement, 3, true));
  ++placement.version;

  voters.follow_placement(kGenerationId, placement);
  voters.follow_placement(kGenerationId, outdated);
  EXPECT_EQ(voters.sets, (std::vector<VoterSet>{{0, 1, 2, 3}, {0, 1, 2}}));

  voters.follow_placement(kGenerationId + 1, outdated);
  EXPECT_EQ(voters.sets, (std::vector<VoterSet>{{0, 1, 2, 3}}));
}

TEST(TableQuorumTest, SetIsNotDroppedByARevisionThatEndsInIt) {
  const VoterConfiguration saved{kGenerationId, 1, {{0, 1, 2}}};
  VoterConfiguration voters{kGenerationId, 2, {{0, 1, 2}, {2, 3, 4}}};
  voters.drop_old_sets(saved, {0, 1, 2});
  EXPECT_EQ(voters.sets.size(), 2U);
}

}  // namespace
}  // namespace trafmat
