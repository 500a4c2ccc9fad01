#include "control/unknown_feed.h"

#include <chrono>

#include "common/future.h"
#include "control/metadata/cluster_record.h"

namespace trafmat {

Task<Error> explain_unknown_feed(ClusterView& cluster, FeedId feed) {
  constexpr Duration kTimeout = std::chrono::seconds(3);
  const Executor executor = co_await asio::this_coro::executor;
  const auto version = start_task(executor, read_placement_version(cluster.get_etcd()));
  const bool has_version = co_await version.wait_for(kTimeout) && version.get_value().ok();
  const PlacementPtr placement = cluster.get_placement();
  if (has_version && *version.get_value() <= placement->version &&
      placement->find_feed(feed) == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "feed={} does not exist", feed);
  }
  co_return make_error(ErrorCode::kUnavailable, "cannot confirm whether feed={} exists", feed);
}

}  // namespace trafmat
