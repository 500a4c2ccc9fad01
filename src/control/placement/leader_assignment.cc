#include "control/placement/leader_assignment.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <tuple>

#include "control/placement/role_candidates.h"

namespace trafmat {
namespace {

// A move interrupts a feed's acknowledgements. It must leave the receiver below this share of the
// donor's load, and a feed below this weight is not worth one.
constexpr double kMaxLoadRatio = 0.85;
constexpr std::uint32_t kMinMovedWeight = kDefaultFeedWeight / 4;

bool is_heavier(const FeedInfo* left, const FeedInfo* right) {
  return std::pair(left->weight, right->id) > std::pair(right->weight, left->id);
}

struct Leader {
  NodeId id = 0;
  std::uint64_t capacity = 1;
  std::uint32_t load_percent = 100;
  std::uint64_t feed_weight = 0;
  // It never moves for balance: the load that it causes would lower the next node's capacity too.
  const FeedInfo* heaviest_feed = nullptr;

  [[nodiscard]] double get_load() const {
    return static_cast<double>(feed_weight) / static_cast<double>(capacity);
  }

  // A node that is busier than the mean is slower than its capacity says. A feed would lower that
  // capacity and then move on.
  [[nodiscard]] double predict_load(std::uint32_t added_weight) const {
    return static_cast<double>((feed_weight + added_weight) * std::max(load_percent, 100U)) /
           static_cast<double>(100 * capacity);
  }

  void add_feed(FeedInfo& feed) {
    feed.leader = id;
    feed_weight += feed.weight;
    if (heaviest_feed == nullptr || is_heavier(&feed, heaviest_feed)) {
      heaviest_feed = &feed;
    }
  }
};

using Feeds = std::vector<FeedInfo*>;

std::vector<Leader> select_leaders(const Placement& placement) {
  return select_candidates<Leader>(placement, [](const NodeInfo& node) {
    return std::tuple(node.reaches_etcd, !node.is_draining, !node.is_overloaded, !is_lagging(node));
  });
}

template <typename Leaders>
Leader& find_least_loaded(Leaders&& leaders, std::uint32_t added_weight) {
  return *std::ranges::min_element(leaders, {}, [&](const Leader& leader) {
    return std::pair(leader.predict_load(added_weight), leader.load_percent);
  });
}

// Moves one of `feeds` from the most loaded leader that a move relieves, if there is one.
bool try_move_feed(const Feeds& feeds, std::vector<Leader>& leaders) {
  FeedInfo* chosen = nullptr;
  double max_load = 0;
  for (FeedInfo* feed : feeds) {
    const Leader& donor = *find_candidate(leaders, feed->leader);
    const double load = donor.get_load();
    if (load > max_load && feed->weight >= kMinMovedWeight && feed != donor.heaviest_feed &&
        !feed->is_pinned &&
        find_least_loaded(leaders, feed->weight).predict_load(feed->weight) <
            kMaxLoadRatio * load) {
      chosen = feed;
      max_load = load;
    }
  }
  if (chosen != nullptr) {
    Leader& donor = *find_candidate(leaders, chosen->leader);
    find_least_loaded(leaders, chosen->weight).add_feed(*chosen);
    donor.feed_weight -= chosen->weight;
  }
  return chosen != nullptr;
}

// Returns `leaders` with the weight of the `feeds` that they now lead.
std::vector<Leader> assign_feeds(const Feeds& feeds, std::vector<Leader> leaders) {
  Feeds unassigned;
  for (FeedInfo* feed : feeds) {
    if (Leader* leader = find_candidate(leaders, feed->leader)) {
      leader->add_feed(*feed);
    } else {
      feed->is_pinned = false;
      unassigned.push_back(feed);
    }
  }
  std::ranges::sort(unassigned, is_heavier);
  for (FeedInfo* feed : unassigned) {
    find_least_loaded(leaders, feed->weight).add_feed(*feed);
  }
  while (try_move_feed(feeds, leaders)) {
  }
  return leaders;
}

}  // namespace

void assign_leaders(Placement& placement) {
  Feeds active_feeds;
  Feeds retired_feeds;
  const bool has_down_node = !std::ranges::all_of(placement.nodes, &NodeInfo::is_up);
  for (FeedInfo& feed : placement.feeds) {
    feed.is_pinned = feed.is_pinned && has_down_node;
    (feed.is_retired ? retired_feeds : active_feeds).push_back(&feed);
  }
  assign_feeds(retired_feeds, select_leaders(placement));
  std::vector<Leader> leaders = assign_feeds(active_feeds, select_leaders(placement));
  if (find_candidate(leaders, placement.publisher) == nullptr) {
    // Ties go to the highest id, because the next feed goes to the lowest.
    placement.publisher = find_least_loaded(std::views::reverse(leaders), kDefaultFeedWeight).id;
  }
}

std::vector<NodeId> list_leader_candidates(Placement placement) {
  for (NodeInfo& node : placement.nodes) {
    node.is_overloaded = false;
    clear_lag(node);
  }
  std::vector<NodeId> nodes;
  std::ranges::transform(select_leaders(placement), std::back_inserter(nodes), &Leader::id);
  return nodes;
}

void apply_log_handover(Placement& placement, LogId log, NodeId receiver) {
  if (NodeInfo* node = placement.find_node(receiver)) {
    node->is_overloaded = false;
    clear_lag(*node);
  }
  if (!is_feed_log(log)) {
    placement.publisher = receiver;
    return;
  }
  FeedInfo& feed = *placement.find_feed(log);
  feed.leader = receiver;
  feed.is_pinned = true;
}

}  // namespace trafmat
