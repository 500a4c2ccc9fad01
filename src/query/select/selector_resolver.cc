#include "query/select/selector_resolver.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/retry.h"
#include "control/unknown_feed.h"
#include "query/query_wire.h"
#include "query/select/frame_boundary.h"

namespace trafmat {
namespace {

using Kind = Selector::Kind;

// A query for a time this far in the future waits for it, since clocks differ.
constexpr UnixMicros kMaxClockSkewMicros = 2'000'000;
// A forced takeover or a recovery follows an outage of the feed that is far longer than this.
constexpr Duration kMaxViewAge = std::chrono::seconds(1);

SelectorDemand get_demand(const Selector& selector) {
  // An open cut changes with every frontier, so the cost of its level must pace the frontier.
  const bool is_paced = !selector.feeds || selector.kind == Kind::kOpen;
  const std::uint32_t bit = is_paced ? std::uint32_t{1} << selector.level : 1;
  return {.now_levels = selector.kind == Kind::kNow ? bit : 0,
          .latest_levels = selector.kind == Kind::kLatest ? bit : 0,
          .open_levels = selector.kind == Kind::kOpen ? bit : 0};
}

Status check_freshness(const Selector& selector, const FrontierView& view) {
  std::vector<FeedId> feeds = get_selected_feeds(selector, *view.frontier);
  if (selector.kind == Kind::kLatest && !selector.feeds) {
    for (const FeedFrontier& entry : view.frontier->feeds) {
      if (entry.is_retired && entry.is_undecided()) {
        feeds.push_back(entry.feed);
      }
    }
  }
  const std::vector<FeedId>& stale_feeds =
      selector.kind == Kind::kOpen ? view.stale_open_feeds : view.stale_sealed_feeds;
  std::erase_if(feeds, [&](FeedId feed) {
    return view.frontier->find_feed(feed) != nullptr &&
           !std::ranges::binary_search(stale_feeds, feed);
  });
  if (!feeds.empty()) {
    return make_error(ErrorCode::kUnavailable, "cannot confirm the newest windows of feeds={}",
                      fmt::join(feeds, ","));
  }
  return {};
}

std::vector<LogId> list_feeds(const Cut& cut) {
  std::vector<LogId> feeds(cut.size());
  std::ranges::transform(cut, feeds.begin(), &FeedRange::feed);
  return feeds;
}

Error make_membership_error() {
  return make_error(ErrorCode::kUnavailable, "a feed is being added or retired");
}

Error make_future_time_error(UnixMicros time, const FrontierView& view) {
  const bool is_imminent = time - kMaxClockSkewMicros <= view.time;
  return make_error(is_imminent ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
                    "time={} is in the future; the cluster's time is {}", format_time(time),
                    format_time(view.time));
}

// Fails unless the feeds of the merged window that ends at `window_end` are known.
Status check_membership_known(const Frontier& frontier, std::uint64_t window_end) {
  for (const FeedFrontier& entry : frontier.feeds) {
    if (entry.unknown_membership_end == kUndecidedOffset) {
      return make_membership_error();
    }
    if (window_end <= entry.unknown_membership_end) {
      return make_error(ErrorCode::kExpired,
                        "the publisher's records of whether feeds=all includes feed={} in this "
                        "window are lost; name the feeds, or select a later window",
                        entry.feed);
    }
  }
  return {};
}

}  // namespace

Error make_tail_error(FeedId feed, const Error& cause) {
  return make_error(ErrorCode::kUnavailable, "cannot confirm the tail of feed={}: {}", feed,
                    cause.message);
}

Task<Result<Selection>> SelectorResolver::resolve_selector(Selector selector) {
  TRAFMAT_CO_ASSIGN(Selection selection, co_await resolve_undisclosed(std::move(selector)));
  TRAFMAT_CO_TRY(co_await disclose_selection(selection, Clock::now()));
  co_return selection;
}

Task<Status> SelectorResolver::disclose_selection(const Selection& selection, TimePoint deadline) {
  if (selection.selector.kind != Kind::kIndex || !selection.is_ahead_of_publisher) {
    co_return Status{};
  }
  co_return co_await retry_attempt(
      timeout_, [&](TimePoint) { return disclose_cut(selection.cut, deadline); });
}

Task<Result<Selection>> SelectorResolver::resolve_undisclosed(Selector selector) {
  TRAFMAT_CO_TRY(co_await check_feeds_exist(selector));
  if (selector.kind == Kind::kTime) {
    co_return co_await resolve_past(selector);
  }
  co_return co_await retry_attempt(timeout_, [&](TimePoint deadline) {
    if (selector.kind != Kind::kIndex) {
      return resolve_live(selector, deadline);
    }
    return !selector.feeds && selector.indexes.size() == 1
               ? resolve_merged_index(selector, deadline)
               : resolve_feed_indexes(selector, deadline);
  });
}

Task<Result<FrontierPtr>> SelectorResolver::resolve_time(UnixMicros time) {
  TRAFMAT_CO_ASSIGN(const FrontierView view, co_await settle_time(time));
  TRAFMAT_CO_ASSIGN(const FrontierPtr frontier, co_await find_stored_frontier(time, view));
  if (frontier->time < time && view.frontier->was_truncated_after(frontier->version)) {
    co_return make_error(ErrorCode::kExpired,
                         "a forced takeover or a recovery may have discarded the publisher's "
                         "records of time={}; select windows by index, or another time",
                         format_time(time));
  }
  co_return frontier;
}

Task<Result<FrontierPtr>> SelectorResolver::find_stored_frontier(UnixMicros time,
                                                                 const FrontierView& view) {
  if (view.frontier->time <= time || view.frontier->version == 0) {
    co_return view.frontier;
  }
  co_return co_await retry_attempt(timeout_, [&](TimePoint) {
    return publisher_log_.find_frontier(time, view.frontier->version);
  });
}

Task<Result<FrontierPtr>> SelectorResolver::resolve_time_bound(UnixMicros time,
                                                               const FrontierView& view,
                                                               bool needs_settling) {
  if (time >= view.frontier->time && (time > view.time || !needs_settling)) {
    co_return view.frontier;
  }
  co_return co_await resolve_time(time);
}

Task<Result<FrontierView>> SelectorResolver::settle_time(UnixMicros time) {
  if (time <= frontiers_.get_last_view().frontier->time) {
    co_return frontiers_.get_last_view();
  }
  co_return co_await retry_attempt(timeout_, [&](TimePoint deadline) -> Task<Result<FrontierView>> {
    TRAFMAT_CO_ASSIGN(const FrontierView view,
                      co_await frontiers_.confirm_frontier({.record_time = time}, deadline));
    if (time <= view.frontier->time) {
      co_return view;
    }
    co_return time > view.time
        ? make_future_time_error(time, view)
        : make_error(ErrorCode::kUnavailable,
                     "the publisher has not committed a record for time={}", format_time(time));
  });
}

Task<Result<FrontierView>> SelectorResolver::confirm_view(Selector selector) {
  const std::vector<FeedId> feeds = selector.feeds.value_or(std::vector<FeedId>());
  co_return co_await retry_attempt(timeout_, [&](TimePoint deadline) -> Task<Result<FrontierView>> {
    TRAFMAT_CO_ASSIGN(const FrontierView view, co_await frontiers_.confirm_frontier({}, deadline));
    for (const FeedId feed : feeds) {
      if (view.frontier->find_feed(feed) == nullptr) {
        co_return make_error(ErrorCode::kUnavailable, "feed={} is being added", feed);
      }
    }
    co_return view;
  });
}

Task<Result<FeedFrontier>> SelectorResolver::wait_for_feed_change(FeedId feed,
                                                                  bool needs_decision) {
  co_return co_await retry_attempt(timeout_, [&](TimePoint deadline) -> Task<Result<FeedFrontier>> {
    TRAFMAT_CO_ASSIGN(const FrontierView view, co_await frontiers_.confirm_frontier({}, deadline));
    const PlacementPtr placement = cluster_.get_placement();
    const FeedInfo* info = placement->find_feed(feed);
    const bool is_retired = info != nullptr && info->is_retired;
    const FeedFrontier* entry = view.frontier->find_feed(feed);
    if (entry == nullptr || (is_retired && !entry->is_retired)) {
      co_return make_error(ErrorCode::kUnavailable, "the change of feed={} is not yet published",
                           feed);
    }
    if (needs_decision && is_retired && entry->final_offset == kUndecidedOffset) {
      co_return make_error(ErrorCode::kUnavailable,
                           "feed={} is retired, but the end of its log is not yet confirmed", feed);
    }
    if (needs_decision && !is_retired && entry->is_undecided()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "feed={} is added, but the tail of some feed is not yet confirmed",
                           feed);
    }
    co_return *entry;
  });
}

Task<Status> SelectorResolver::check_feeds_exist(const Selector& selector) const {
  if (!selector.feeds) {
    co_return Status{};
  }
  const PlacementPtr placement = cluster_.get_placement();
  for (const FeedId feed : *selector.feeds) {
    if (placement->find_feed(feed) == nullptr &&
        frontiers_.get_last_view().frontier->find_feed(feed) == nullptr) {
      const Error error = co_await explain_unknown_feed(cluster_, feed);
      co_return error.code != ErrorCode::kNotFound
          ? error
          : make_error(ErrorCode::kInvalidArgument, "feeds names feed={}, which does not exist",
                       feed);
    }
  }
  co_return Status{};
}

Task<Result<Selection>> SelectorResolver::resolve_live(const Selector& selector,
                                                       TimePoint deadline) {
  TRAFMAT_CO_ASSIGN(const FrontierView view,
                    co_await frontiers_.confirm_frontier(get_demand(selector), deadline));
  TRAFMAT_CO_TRY(check_freshness(selector, view));
  if (selector.kind == Kind::kOpen) {
    co_return co_await resolve_open(selector, view.frontier);
  }
  Cut cut = select_cut(selector, *view.frontier);
  if (cut.empty()) {
    co_return co_await explain_missing_window(selector, view.frontier, deadline);
  }
  if (selector.kind == Kind::kLatest && !selector.feeds) {
    TRAFMAT_CO_TRY(check_membership_known(*view.frontier, cut.front().range.end));
  }
  co_return Selection{selector, std::move(cut), view.frontier};
}

// An explicit index, a time range or a list of windows reads the tails, which can be ahead of the
// frontier. The feeds' leaders remember them, so that no later open answer is behind.
Task<Result<Selection>> SelectorResolver::resolve_open(const Selector& selector,
                                                       FrontierPtr published) {
  const std::vector<FeedId> feeds = get_selected_feeds(selector, *published);
  const std::vector<Result<LogTail>> tails =
      co_await logs_.get_tails(feeds, Consistency::kLastDisclosed);
  const auto frontier = std::make_shared<Frontier>(*published);
  for (std::size_t index = 0; index < feeds.size(); ++index) {
    if (!tails[index]) {
      co_return make_tail_error(feeds[index], tails[index].error());
    }
    if (FeedPrefix& prefix = frontier->find_feed(feeds[index])->open;
        tails[index]->sequence_end > prefix.sequence_end) {
      prefix = make_feed_prefix(*tails[index]);
    }
  }
  co_return Selection{selector, select_cut(selector, *frontier), frontier, *frontier != *published};
}

// The frontier lags the logs, so only their tails can prove that no window has sealed.
Task<Error> SelectorResolver::explain_missing_window(const Selector& selector, FrontierPtr frontier,
                                                     TimePoint deadline) {
  const std::vector<FeedId> feeds = get_selected_feeds(selector, *frontier);
  const std::vector<Result<LogTail>> tails =
      co_await logs_.get_tails(feeds, Consistency::kConfirmed);
  Frontier committed = *frontier;
  std::vector<FeedId> behind_feeds;
  for (std::size_t index = 0; index < feeds.size(); ++index) {
    if (!tails[index]) {
      co_return make_tail_error(feeds[index], tails[index].error());
    }
    committed.find_feed(feeds[index])->advance_sealed_end(tails[index]->valid_end);
    if (tails[index]->valid_end < get_window_size(selector.level)) {
      behind_feeds.push_back(feeds[index]);
    }
  }
  if (selector.kind == Kind::kLatest && !selector.feeds && committed.has_undecided_feed()) {
    co_return make_membership_error();
  }
  if (!select_cut(selector, committed).empty()) {
    const SelectorDemand demand{.blocked_levels = std::uint32_t{1} << selector.level};
    std::ignore = co_await frontiers_.confirm_frontier(demand, deadline);
    co_return make_error(ErrorCode::kUnavailable,
                         "the first window of level={} is sealed but not yet published",
                         selector.level);
  }
  co_return make_error(ErrorCode::kNotSealed, "no window of level={} is sealed in feeds={}",
                       selector.level, fmt::join(behind_feeds, ","));
}

Task<Result<Selection>> SelectorResolver::resolve_past(const Selector& selector) {
  TRAFMAT_CO_ASSIGN(FrontierPtr frontier, co_await resolve_time(selector.time));
  Cut cut = select_cut(selector, *frontier);
  if (cut.empty()) {
    co_return make_error(ErrorCode::kNotSealed,
                         "no selected feed had published a window of level={} at={}",
                         selector.level, format_time(selector.time));
  }
  if (!co_await is_cut_intact(cut, *frontier)) {
    co_return make_error(ErrorCode::kExpired,
                         "a forced takeover or a recovery has discarded windows that were the "
                         "newest at={}",
                         format_time(selector.time));
  }
  co_return Selection{selector, std::move(cut), std::move(frontier)};
}

// A view lacks the rollbacks after its time and those of its stale feeds, but their tails have
// them. A feed that does not answer has no later packets that a node could read instead.
Task<bool> SelectorResolver::is_cut_intact(const Cut& cut, const Frontier& past) {
  const DatedView& last = frontiers_.get_last_dated_view();
  if (!last.view.frontier->is_cut_intact(cut, past.version)) {
    co_return false;
  }
  Cut unconfirmed = cut;
  if (Clock::now() < last.time + kMaxViewAge) {
    std::erase_if(unconfirmed, [&](const FeedRange& entry) {
      return !std::ranges::binary_search(last.view.stale_sealed_feeds, entry.feed);
    });
  }
  if (unconfirmed.empty()) {
    co_return true;
  }
  const std::vector<Result<LogTail>> tails =
      co_await logs_.get_tails(list_feeds(unconfirmed), Consistency::kCommitted);
  for (std::size_t index = 0; index < tails.size(); ++index) {
    const Epoch epoch = past.find_feed(unconfirmed[index].feed)->watermark.epoch;
    const auto discards_window = [&](const LogTruncation& truncation) {
      return truncation.epoch > epoch && truncation.valid_end < unconfirmed[index].range.end;
    };
    if (tails[index] && std::ranges::any_of(tails[index]->truncations, discards_window)) {
      co_return false;
    }
  }
  co_return true;
}

Task<Result<Selection>> SelectorResolver::resolve_merged_index(const Selector& selector,
                                                               TimePoint deadline) {
  const std::uint64_t index = selector.indexes[0];
  FrontierView view = frontiers_.get_last_view();
  Cut cut = view.frontier->get_merged_cut(selector.level, index);
  const auto is_published = [&] {
    return index < view.frontier->get_merged_end() >> selector.level;
  };
  const bool is_membership_undecided = std::ranges::any_of(
      view.frontier->feeds,
      [](const FeedFrontier& entry) { return entry.unknown_membership_end == kUndecidedOffset; });
  if (!is_published() || is_membership_undecided) {
    // The last view may only be old, and one call to the publisher costs less than one per feed.
    TRAFMAT_CO_ASSIGN(view, co_await frontiers_.confirm_frontier({}, deadline));
    cut = view.frontier->get_merged_cut(selector.level, index);
  }
  if (!is_published()) {
    // The tails are read before the frontier is confirmed. A feed change that this frontier does
    // not announce is thus decided from later tails, and leaves the feeds of a sealed window as is.
    Status sealed = co_await check_sealed(selector.level, cut);
    TRAFMAT_CO_ASSIGN(view, co_await frontiers_.confirm_frontier({}, deadline));
    const Cut checked_cut =
        std::exchange(cut, view.frontier->get_merged_cut(selector.level, index));
    if (!is_published()) {
      if (view.frontier->has_undecided_feed() || cut != checked_cut) {
        co_return make_membership_error();
      }
      TRAFMAT_CO_TRY(std::move(sealed));
    }
  }
  TRAFMAT_CO_TRY(
      check_membership_known(*view.frontier, get_window_range(selector.level, index).end));
  if (cut.empty()) {
    co_return make_error(ErrorCode::kNotSealed, "every feed was retired before level={} index={}",
                         selector.level, index);
  }
  co_return Selection{selector, std::move(cut), view.frontier, !is_published()};
}

Task<Result<Selection>> SelectorResolver::resolve_feed_indexes(const Selector& selector,
                                                               TimePoint deadline) {
  FrontierView view = frontiers_.get_last_view();
  if (!selector.feeds) {
    TRAFMAT_CO_ASSIGN(view, co_await frontiers_.confirm_frontier({}, deadline));
  }
  TRAFMAT_CO_ASSIGN(Cut cut, select_indexed_cut(selector, *view.frontier));
  TRAFMAT_CO_TRY(co_await check_sealed(selector.level, cut));
  co_return Selection{selector, std::move(cut), view.frontier, true};
}

Task<Status> SelectorResolver::check_sealed(int level, Cut cut) {
  cut = list_undisclosed_ranges(std::move(cut));
  if (cut.empty()) {
    co_return Status{};
  }
  const std::vector<Result<LogTail>> tails =
      co_await logs_.get_tails(list_feeds(cut), Consistency::kConfirmed);
  Status status;
  std::vector<FeedId> behind_feeds;
  for (std::size_t index = 0; index < cut.size(); ++index) {
    if (!tails[index]) {
      status = make_tail_error(cut[index].feed, tails[index].error());
    } else if (tails[index]->valid_end < cut[index].range.end) {
      behind_feeds.push_back(cut[index].feed);
    }
  }
  if (!behind_feeds.empty()) {
    co_return make_error(ErrorCode::kNotSealed,
                         "the requested window of level={} is not sealed in feeds={}", level,
                         fmt::join(behind_feeds, ","));
  }
  co_return status;
}

// A disclosure moves the cut of `index=open`, so only feeds whose last one is too short get one.
Task<Status> SelectorResolver::disclose_cut(Cut cut, TimePoint deadline) {
  cut = list_undisclosed_ranges(std::move(cut));
  for (const Consistency consistency : {Consistency::kLastDisclosed, Consistency::kDisclosed}) {
    if (cut.empty()) {
      break;
    }
    if (consistency == Consistency::kDisclosed) {
      co_await wait_for_disclosure(deadline);
    }
    const std::vector<Result<LogTail>> tails =
        co_await logs_.get_tails(list_feeds(cut), consistency);
    for (std::size_t index = 0; index < cut.size(); ++index) {
      if (!tails[index]) {
        co_return make_tail_error(cut[index].feed, tails[index].error());
      }
      std::uint64_t& disclosed_end = disclosed_ends_[cut[index].feed];
      disclosed_end = std::max(disclosed_end, tails[index]->valid_end);
    }
    cut = list_undisclosed_ranges(std::move(cut));
  }
  if (!cut.empty()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the log of feed={} was cut back during the query", cut.front().feed);
  }
  co_return Status{};
}

Task<> SelectorResolver::wait_for_disclosure(TimePoint deadline) {
  constexpr Duration kResponseTimeout = std::chrono::milliseconds(100);
  const PlacementPtr placement = cluster_.get_placement();
  const Duration timeout = deadline - Clock::now();
  if (disclosure_interval_ > Duration::zero()) {
    const Duration now = std::chrono::microseconds(cluster_.get_cluster_time());
    co_await sleep_for(disclosure_interval_ - now % disclosure_interval_);
  } else if (timeout > Duration::zero() && placement->feature_version >= kLiveBatchFeatureVersion) {
    wire::WaitForDisclosureRequest request;
    request.set_timeout_ms(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
    std::ignore = co_await cluster_.call(placement->publisher, kWaitForDisclosureMethod, request,
                                         {.timeout = timeout + kResponseTimeout});
  }
}

Cut SelectorResolver::list_undisclosed_ranges(Cut cut) {
  if (disclosed_ends_stamp_.renew()) {
    disclosed_ends_.clear();
  }
  std::erase_if(cut, [&](const FeedRange& entry) {
    const FeedFrontier* published = frontiers_.get_last_view().frontier->find_feed(entry.feed);
    return entry.range.end <= disclosed_ends_[entry.feed] ||
           (published != nullptr && entry.range.end <= published->sealed_end);
  });
  return cut;
}

}  // namespace trafmat
