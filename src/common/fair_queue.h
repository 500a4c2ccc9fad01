#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "common/usage_history.h"

namespace trafmat {

inline constexpr std::size_t kWorkClassCount = 5;

// Returns 0 for ingest, 1 for seals, 2 for rebuilds, 3 for queries and 4 for background work.
[[nodiscard]] constexpr std::size_t get_class_index(Priority priority,
                                                    PrincipalId principal = kSharedPrincipal) {
  if (!is_read(priority)) {
    return static_cast<std::size_t>(priority);
  }
  return principal == kRebuildPrincipal ? 2 : priority == Priority::kBackgroundQuery ? 4 : 3;
}

// Returns the priority of a job that asks for `requested` within `work`.
[[nodiscard]] constexpr Priority inherit_priority(Priority requested, const WorkAttributes& work) {
  return requested == Priority::kBackgroundQuery && work.priority != requested ? Priority::kQuery
                                                                               : requested;
}

// The scheduling policy of a node's processors and links. Busy classes share the resource by fixed
// weights. Within a class, the principal with the least recent usage is served, and its items leave
// in arrival order. Not thread-safe.
template <typename Item>
class FairQueue {
 public:
  using ClassWeights = std::array<double, kWorkClassCount>;
  static constexpr ClassWeights kClassWeights = {40, 20, 3, 3, 2};

  // The class that would first finish an item of `typical_cost` is served, so urgent classes go
  // first until they exceed their share.
  explicit FairQueue(double typical_cost, const ClassWeights& weights = kClassWeights)
      : typical_cost_(typical_cost), weights_(weights) {}

  [[nodiscard]] bool empty() const { return item_count_ == 0; }

  // Whether a class up to that of `lowest_priority` has an item.
  [[nodiscard]] bool has_item(Priority lowest_priority) const {
    return std::any_of(classes_.begin(), classes_.begin() + get_class_index(lowest_priority) + 1,
                       [](const WorkClass& work_class) { return !work_class.lanes.empty(); });
  }

  void push_back(Priority priority, PrincipalId principal, Item item) {
    activate_lane(priority, principal).push_back(std::move(item));
  }
  // Puts `item` ahead of the other items of its principal and class.
  void push_front(Priority priority, PrincipalId principal, Item item) {
    activate_lane(priority, principal).push_front(std::move(item));
  }

  // Removes the next item of the classes up to that of `lowest_priority`. Takes time linear in the
  // number of principals with queued items.
  std::optional<Item> pop_item(TimePoint now,
                               Priority lowest_priority = Priority::kBackgroundQuery) {
    WorkClass* chosen = nullptr;
    double earliest_time = HUGE_VAL;
    for (std::size_t index = 0; index <= get_class_index(lowest_priority); ++index) {
      const double finish_time = classes_[index].virtual_time + typical_cost_ / weights_[index];
      if (!classes_[index].lanes.empty() && finish_time < earliest_time) {
        earliest_time = finish_time;
        chosen = &classes_[index];
      }
    }
    if (chosen == nullptr) {
      return std::nullopt;
    }
    virtual_time_ = std::max(virtual_time_, chosen->virtual_time);
    const auto lane = chosen->find_next_lane(now);
    return take_item(chosen->lanes, lane, lane->items.begin());
  }

  // Removes the first item of the lane that satisfies `predicate`.
  template <typename Predicate>
  std::optional<Item> remove_item(Priority priority, PrincipalId principal, Predicate predicate) {
    std::vector<Lane>& lanes = classes_[get_class_index(priority, principal)].lanes;
    const auto lane = std::ranges::find(lanes, principal, &Lane::principal);
    if (lane == lanes.end()) {
      return std::nullopt;
    }
    const auto position = std::ranges::find_if(lane->items, predicate);
    return position == lane->items.end() ? std::nullopt : take_item(lanes, lane, position);
  }

  // Records that an item has used `cost` of the resource.
  void charge_cost(Priority priority, PrincipalId principal, double cost, TimePoint now) {
    const std::size_t index = get_class_index(priority, principal);
    classes_[index].virtual_time += cost / weights_[index];
    classes_[index].history.add_usage(principal, cost, now);
  }

 private:
  struct Lane {
    PrincipalId principal = kSharedPrincipal;
    std::list<Item> items;
  };

  struct WorkClass {
    std::vector<Lane> lanes;  // None is empty.
    double virtual_time = 0;  // Cost divided by weight.
    UsageHistory history;

    auto find_next_lane(TimePoint now) {
      return std::ranges::min_element(
          lanes, {}, [&](const Lane& lane) { return history.get_usage(lane.principal, now); });
    }
  };

  std::optional<Item> take_item(std::vector<Lane>& lanes, std::vector<Lane>::iterator lane,
                                std::list<Item>::iterator position) {
    std::optional<Item> item = std::move(*position);
    lane->items.erase(position);
    if (lane->items.empty()) {
      lanes.erase(lane);
    }
    --item_count_;
    return item;
  }

  std::list<Item>& activate_lane(Priority priority, PrincipalId principal) {
    // What a class used while no other one waited is neither a debt nor a credit.
    if (item_count_++ == 0) {
      virtual_time_ = 0;
      for (WorkClass& work_class : classes_) {
        work_class.virtual_time = 0;
      }
    }
    WorkClass& work_class = classes_[get_class_index(priority, principal)];
    if (work_class.lanes.empty()) {
      work_class.virtual_time = std::max(work_class.virtual_time, virtual_time_);
    }
    const auto lane = std::ranges::find(work_class.lanes, principal, &Lane::principal);
    return lane == work_class.lanes.end() ? work_class.lanes.emplace_back(principal).items
                                          : lane->items;
  }

  double typical_cost_;
  ClassWeights weights_;
  std::array<WorkClass, kWorkClassCount> classes_;
  double virtual_time_ = 0;  // Of the class that was served last.
  std::size_t item_count_ = 0;
};

}  // namespace trafmat
