#pragma once

#include <functional>
#include <optional>

#include "common/future.h"
#include "control/cluster_view.h"
#include "query/publish/frontier.h"
#include "query/publish/publisher_log_reader.h"

namespace trafmat {

// Gets the current frontier from the publisher. Calls that arrive while a request is in flight
// share the next one. Use it from `executor`.
class FrontierClient {
 public:
  using Listener = std::function<void(FrontierPtr previous, FrontierPtr current)>;

  // Calls `on_new_frontier` whenever the version of the last view changes.
  FrontierClient(Executor executor, ClusterView& cluster, PublisherLogReader& publisher_log,
                 Listener on_new_frontier)
      : executor_(std::move(executor)),
        cluster_(cluster),
        publisher_log_(publisher_log),
        on_new_frontier_(std::move(on_new_frontier)) {}

  // The result is at least as new as every frontier that any node used before this call. Returns
  // kUnavailable if the request fails or `deadline` passes.
  Task<Result<FrontierView>> confirm_frontier(SelectorDemand demand, TimePoint deadline);

  // Returns once the publisher's frontier may differ from `version`, and by `deadline`. It can also
  // return without a change. All callers share one request.
  Task<> wait_for_publication(std::uint64_t version, TimePoint deadline);

  // The last confirmed view, however old. Initially and after a rollback, its frontier has no
  // feeds.
  [[nodiscard]] const FrontierView& get_last_view() const {
    return stamp_.is_current() ? last_.view : initial_view_;
  }
  [[nodiscard]] const DatedView& get_last_dated_view() const { return last_; }

 private:
  struct Batch {
    SelectorDemand demand;
    Future<Status> outcome;
  };

  Task<> send_batches();
  Task<Status> request_publication(std::uint64_t version);
  Task<Status> refresh_view(SelectorDemand demand);

  Executor executor_;
  ClusterView& cluster_;
  PublisherLogReader& publisher_log_;
  Listener on_new_frontier_;
  const FrontierView initial_view_ = DatedView().view;
  DatedView last_;
  CacheStamp stamp_;  // Of last_.
  std::optional<Batch> next_batch_;
  std::optional<Future<Status>> publication_;
  bool is_sending_ = false;
};

}  // namespace trafmat
