#pragma once

#include <atomic>
#include <cstddef>
#include <utility>
#include <vector>

#include "common/async.h"
#include "common/identifiers.h"

namespace trafmat {

// The event loops of one node's tile service. The *main loop* has its connections, transfers and
// maintenance. The feeds form groups, each of which assembles, merges and rebuilds its windows on a
// *group loop*. Queries that need more than stored layers use the group loops in turn. Thread-safe.
class TileLoops {
 public:
  // Without `group_executors`, the main loop is the only group loop.
  explicit TileLoops(Executor main_executor, std::vector<Executor> group_executors = {})
      : main_executor_(std::move(main_executor)),
        group_executors_(group_executors.empty() ? std::vector{main_executor_}
                                                 : std::move(group_executors)) {}

  [[nodiscard]] const Executor& get_main_executor() const { return main_executor_; }

  [[nodiscard]] std::size_t get_group_count() const { return group_executors_.size(); }
  [[nodiscard]] std::size_t get_group(FeedId feed) const { return feed % get_group_count(); }
  [[nodiscard]] const Executor& get_group_executor(std::size_t group) const {
    return group_executors_[group];
  }

  // Returns the group loops in rotation.
  [[nodiscard]] const Executor& get_next_executor() const {
    return group_executors_[next_group_++ % get_group_count()];
  }

 private:
  const Executor main_executor_;
  const std::vector<Executor> group_executors_;
  mutable std::atomic<std::size_t> next_group_ = 0;
};

}  // namespace trafmat
