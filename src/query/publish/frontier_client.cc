#include "query/publish/frontier_client.h"

#include "query/query_wire.h"

namespace trafmat {
namespace {

constexpr Duration kRequestTimeout = std::chrono::milliseconds(1500);
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

}  // namespace

Task<Result<FrontierView>> FrontierClient::confirm_frontier(SelectorDemand demand,
                                                            TimePoint deadline) {
  if (!next_batch_) {
    next_batch_ = Batch{};
  }
  next_batch_->demand |= demand;
  const Future<Status> outcome = next_batch_->outcome;
  if (!std::exchange(is_sending_, true)) {
    spawn_task(executor_, send_batches());
  }
  const bool is_answered = co_await outcome.wait_until(deadline);
  if (is_answered && outcome.get_value()) {
    co_return last_.view;
  }
  co_return make_error(
      ErrorCode::kUnavailable, "cannot confirm the newest windows: {}",
      is_answered ? outcome.get_value().error().message : "the publisher did not respond");
}

Task<> FrontierClient::wait_for_publication(std::uint64_t version, TimePoint deadline) {
  if (last_.view.frontier->version != version) {
    co_return;
  }
  if (!publication_ || publication_->is_ready()) {
    publication_ = start_task(executor_, request_publication(version));
  }
  co_await publication_->wait_unless_cancelled(deadline);
}

Task<Status> FrontierClient::request_publication(std::uint64_t version) {
  wire::WaitForPublicationRequest request;
  request.set_known_version(version);
  const auto response =
      co_await cluster_.call(cluster_.get_placement()->publisher, kWaitForPublicationMethod,
                             request, {.timeout = kPublicationWaitTimeout + kRequestTimeout});
  if (!response) {
    co_await sleep_for(kRetryDelay);
    co_return response.error();
  }
  co_return Status{};
}

Task<> FrontierClient::send_batches() {
  while (const std::optional<Batch> batch = std::exchange(next_batch_, std::nullopt)) {
    batch->outcome.set_value(co_await refresh_view(batch->demand));
  }
  is_sending_ = false;
}

Task<Status> FrontierClient::refresh_view(SelectorDemand demand) {
  const NodeId publisher = cluster_.get_placement()->publisher;
  if (publisher == kNoNode) {
    co_return make_error(ErrorCode::kUnavailable, "the cluster has not formed");
  }
  const TimePoint start_time = Clock::now();
  wire::ConfirmFrontierRequest request;
  const CacheStamp stamp;
  const FrontierPtr previous = get_last_view().frontier;
  request.set_known_version(previous->version);
  request.set_now_levels(demand.now_levels);
  request.set_latest_levels(demand.latest_levels);
  request.set_open_levels(demand.open_levels);
  request.set_blocked_levels(demand.blocked_levels);
  request.set_record_time(demand.record_time);
  TRAFMAT_CO_ASSIGN(const auto response,
                    co_await cluster_.call(publisher, kConfirmFrontierMethod, request,
                                           {.timeout = kRequestTimeout}));
  const wire::ConfirmFrontierResponse& message = response.message;
  // The publisher's log may use the known version again.
  if (!stamp.is_current()) {
    co_return co_await refresh_view(demand);
  }
  stamp_ = stamp;
  last_.view = {
      .frontier = message.has_frontier() ? from_wire(message.frontier()) : previous,
      .time = message.time(),
      .stale_sealed_feeds = {message.stale_sealed_feeds().begin(),
                             message.stale_sealed_feeds().end()},
      .stale_open_feeds = {message.stale_open_feeds().begin(), message.stale_open_feeds().end()},
      .overdue_interval_count = message.overdue_interval_count(),
      .sealed_lag = std::chrono::milliseconds(message.sealed_lag_ms()),
      .open_lag = std::chrono::milliseconds(message.open_lag_ms()),
      .demand = {message.now_levels(), message.latest_levels(), message.open_levels()}};
  last_.time = start_time;
  publisher_log_.cache_frontier(last_.view.frontier);
  if (message.has_frontier()) {
    on_new_frontier_(previous, last_.view.frontier);
  }
  co_return Status{};
}

}  // namespace trafmat
