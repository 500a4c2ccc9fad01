#include "query/publish/publisher_state.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr Duration kMicrosecond = std::chrono::microseconds(1);
constexpr Duration kMaxActivationDelay = std::chrono::milliseconds(400);

// The delay is limited because a predecessor's clock may have been far ahead.
TimePoint get_activation_time(UnixMicros record_time, PublisherTime now) {
  return now.monotonic + kMicrosecond * std::clamp<UnixMicros>(record_time - now.wall, 0,
                                                               kMaxActivationDelay / kMicrosecond);
}

// Whether the record of `frontier` changed the cuts of `at=now` independently of a candidate.
bool has_new_retirement_or_rollback(const Frontier& frontier) {
  return (!frontier.rollbacks.empty() && frontier.rollbacks.back().version == frontier.version) ||
         std::ranges::any_of(frontier.feeds, [&](const FeedFrontier& entry) {
           return entry.is_retired && entry.retirement_time == frontier.time;
         });
}

// Returns an offset that no join_offset of a lost record exceeds. `committed` has the feeds' tails.
std::uint64_t get_max_join_offset(const Frontier& committed) {
  std::uint64_t min_active_end = kUndecidedOffset;
  std::uint64_t max_end = committed.get_merged_end();
  for (const FeedFrontier& entry : committed.feeds) {
    max_end = std::max(max_end, entry.sealed_end);
    if (!entry.is_retired) {
      min_active_end = std::min(min_active_end, std::max(entry.join_offset, entry.sealed_end));
    }
  }
  return std::min(min_active_end, max_end);
}

}  // namespace

PublisherState::PublisherState(const PublisherConfig& config, FrontierPtr published,
                               PublisherTime now, bool is_migrated, std::uint64_t seed)
    : config_(config),
      now_(now),
      random_(seed),
      published_(std::move(published)),
      needs_record_(is_migrated || published_->version == 0 ||
                    published_->was_truncated_after(published_->version)),
      first_view_version_(needs_record_ ? published_->version + 1 : 0),
      first_view_time_(get_activation_time(published_->time, now)),
      announcement_version_(published_->version),
      demand_period_end_(now.monotonic + config.demand_timeout),
      tracker_(config),
      sealed_pacer_(FrontierKind::kSealed, config),
      open_pacer_(FrontierKind::kOpen, config),
      materializer_(*published_),
      peak_writer_(published_->gauges, now.monotonic) {
  if (has_new_retirement_or_rollback(*published_)) {
    sealed_pacer_.request_candidate();
  }
  update_lag();
}

void PublisherState::inherit_view(const DatedView& earlier) {
  const FrontierView& view = earlier.view;
  if (now_.monotonic - earlier.time >= config_.open_lag.refusal ||
      view.frontier->version > published_->version ||
      view.frontier->truncation_versions != published_->truncation_versions) {
    return;
  }
  demands_[1] = view.demand;
  sealed_pacer_.inherit_lag(*published_, *view.frontier, earlier.time - view.sealed_lag);
  open_pacer_.inherit_lag(*published_, *view.frontier, earlier.time - view.open_lag);
  // The nodes are busy with the failover, and its takeovers move the open cuts beyond any frontier.
  open_pacer_.postpone_candidates(now_.monotonic + config_.sealed_lag.evaluation);
  for (int level = kMinLevel; level <= kMaxLevel; ++level) {
    report_cut_ahead(level);
  }
}

void PublisherState::advance_time(PublisherTime now) {
  now_ = {now.monotonic, std::max(now_.wall, now.wall)};
  if (now_.monotonic >= demand_period_end_) {
    demands_ = {SelectorDemand{}, demands_[0]};
    demand_period_end_ =
        now_.monotonic +
        (now_.monotonic < overload_end_ ? config_.slow_round_threshold : config_.demand_timeout);
  }
  activate_due_record();
}

bool PublisherState::record_demand(SelectorDemand demand) {
  const std::uint32_t blocked_levels = std::exchange(demand.blocked_levels, 0);
  sealed_pacer_.report_blocked_levels(blocked_levels);
  const UnixMicros record_time = std::exchange(demand.record_time, 0);
  const UnixMicros newest_time = pending_ ? pending_->frontier->time : published_->time;
  needs_record_ |= newest_time < record_time && record_time <= now_.wall;
  const SelectorDemand previous = get_demand();
  demands_[0] |= demand;
  return needs_record_ || blocked_levels != 0 || get_demand() != previous;
}

void PublisherState::report_cut_ahead(int level) {
  cut_ahead_times_[level] = now_.monotonic;
  open_pacer_.defer_costly_round(now_.monotonic + config_.sealed_lag.evaluation);
}

void PublisherState::complete_poll(FeedId feed, const std::optional<PolledTail>& polled) {
  const FeedWatermark lost = get_watermark(feed);
  needs_record_ |= polled && lost.is_lower_bound;
  if (polled && polled->rollback_end) {
    const FeedWatermark& kept = *polled->rollback_end;
    // A frame that commits late is in the interval after its own.
    const UnixMicros time_end = lost.time + (config_.peak_interval / kMicrosecond);
    const UnixMicros time_begin = std::max(kept.time, published_->find_feed(feed)->min_frame_time);
    new_rollbacks_.push_back(
        {.feed = feed,
         .valid = {kept.valid_end, std::max(kept.valid_end, lost.valid_end)},
         .time = kept.sequence_end < lost.sequence_end || kept.valid_end < lost.valid_end
                     ? TimeRange{std::min(time_begin, lost.time), time_end}
                     : TimeRange(),
         .epoch = polled->epoch,
         .is_end_unknown = lost.is_lower_bound});
    sealed_pacer_.remove_candidate_tail(feed);
    open_pacer_.remove_candidate_tail(feed);
  }
  tracker_.complete_poll(feed, polled, now_.monotonic);
}

void PublisherState::complete_round(FrontierKind kind, std::uint64_t id,
                                    std::vector<CutSummaryPtr> summaries) {
  FrontierPacer& pacer = kind == FrontierKind::kSealed ? sealed_pacer_ : open_pacer_;
  if (pacer.complete_round(id, std::move(summaries), now_.monotonic) >
      config_.slow_round_threshold) {
    overload_end_ = now_.monotonic + config_.demand_timeout;
    demand_period_end_ =
        std::min(demand_period_end_, now_.monotonic + config_.slow_round_threshold);
  }
}

void PublisherState::complete_archive_evaluation(MergedWindowId window,
                                                 const Result<CutSummaryPtr>& result) {
  materializer_.complete_evaluation(window, result, now_.monotonic);
}

void PublisherState::confirm_commit() {
  TRAFMAT_CHECK(pending_ && !pending_->is_committed);
  pending_->is_committed = true;
  commit_latency_ = std::max(commit_latency_ * 3 / 4,
                             std::min(now_.monotonic - pending_->append_time, kMaxActivationDelay));
  activate_due_record();
}

PublisherActions PublisherState::take_actions() {
  update_lag();
  PublisherActions actions;
  if (!tracker_.is_awaiting_replies(now_.monotonic)) {
    for (FrontierPacer* pacer : {&sealed_pacer_, &open_pacer_}) {
      const SelectorDemand demand = pacer == &sealed_pacer_ ? get_sealed_demand() : get_demand();
      if (auto round =
              pacer->start_candidate(*published_, tracker_.get_tails(), demand, now_.monotonic)) {
        actions.rounds.push_back(std::move(*round));
      }
    }
    Frontier committed = *published_;
    advance_sealed_ends(tracker_.get_tails(), committed);
    actions.archive = materializer_.take_actions(committed, now_.monotonic);
  }
  if (!pending_) {
    actions.record = build_record();
  }
  actions.poll = tracker_.start_poll(now_.monotonic, published_->version);
  return actions;
}

TimePoint PublisherState::get_wakeup_time() const {
  const TimePoint poll_time = tracker_.get_wakeup_time(now_.monotonic);
  return pending_ && pending_->is_committed ? std::min(poll_time, pending_->activation_time)
                                            : poll_time;
}

std::optional<FrontierView> PublisherState::get_view() const {
  // A feed that was cut back is no longer stale, so the view must have its rollback.
  const bool has_unpublished_rollback =
      !new_rollbacks_.empty() ||
      (pending_ && pending_->frontier->rollbacks.size() != published_->rollbacks.size());
  if (published_->version < first_view_version_ || now_.monotonic < first_view_time_ ||
      has_unpublished_rollback || (pending_ && pending_->activation_time <= now_.monotonic)) {
    return std::nullopt;
  }
  return FrontierView{
      .frontier = published_,
      .time = pending_ ? std::min(now_.wall, pending_->frontier->time - 1) : now_.wall,
      .stale_sealed_feeds = sealed_pacer_.get_stale_feeds(now_.monotonic),
      .stale_open_feeds = open_pacer_.get_stale_feeds(now_.monotonic),
      .sealed_lag = sealed_pacer_.get_max_lag(now_.monotonic),
      .open_lag = open_pacer_.get_max_lag(now_.monotonic),
      .demand = get_demand()};
}

SelectorDemand PublisherState::get_demand() const {
  SelectorDemand demand = demands_[0];
  return demand |= demands_[1];
}

SelectorDemand PublisherState::get_sealed_demand() const {
  SelectorDemand demand = get_demand();
  for (const auto& [level, time] : cut_ahead_times_) {
    if (now_.monotonic < time + config_.sealed_lag.evaluation) {
      demand.open_levels &= ~(std::uint32_t{1} << level);
    }
  }
  return demand;
}

void PublisherState::activate_due_record() {
  if (pending_ && pending_->is_committed && pending_->activation_time <= now_.monotonic) {
    published_ = std::move(pending_->frontier);
    pending_.reset();
    open_pacer_.record_published_tails(sealed_pacer_.finish_written_candidate());
    open_pacer_.finish_written_candidate();
    if (has_new_retirement_or_rollback(*published_)) {
      sealed_pacer_.request_candidate();
    }
    update_lag();
  }
}

void PublisherState::update_lag() {
  for (const FeedFrontier& entry : published_->feeds) {
    tracker_.add_feed(entry, now_.monotonic);
  }
  // The sealed frontier always advances, because a later query can ask for any past time.
  sealed_pacer_.update_lag(*published_, tracker_.get_tails(), true);
  open_pacer_.update_lag(*published_, tracker_.get_tails(), get_demand().open_levels != 0);
}

std::optional<PublisherRecord> PublisherState::build_record() {
  Frontier next = *published_;
  ++next.version;
  PublisherRecord record;
  std::vector<CutSummaryPtr>& summaries = record.summaries;
  bool is_needed = std::exchange(needs_record_, false) || !new_rollbacks_.empty();
  write_rollbacks(next);
  is_needed |= sealed_pacer_.write_candidate(now_.monotonic, next, summaries);
  is_needed |= open_pacer_.write_candidate(now_.monotonic, next, summaries);
  decide_membership(next);
  // Summaries, peaks and silence share the sealed frontier's next record if there will be one.
  if (is_needed || !sealed_pacer_.is_lagging()) {
    is_needed |= materializer_.has_summaries();
    is_needed |= peak_writer_.write_peaks(now_.monotonic, next, record);
    materializer_.write_summaries(next, summaries);
    update_silence(next);
  }
  const Duration delay = std::min(2 * commit_latency_, kMaxActivationDelay);
  const UnixMicros time =
      std::max({published_->time + 1, now_.wall + 1, now_.wall + delay / kMicrosecond});
  next.time = time;
  announce_membership(next);
  if (!is_needed && next.feeds == published_->feeds) {
    return std::nullopt;
  }

  next.id = random_();
  if (std::exchange(follows_outage_, false)) {
    add_time_range({published_->time + 1, time}, kMaxOutageCount, next.outages);
  }
  for (const auto& [feed, tail] : tracker_.get_tails()) {
    next.find_feed(feed)->watermark = tail.watermark;
  }
  pending_ = PendingRecord{.frontier = std::make_shared<const Frontier>(std::move(next)),
                           .append_time = now_.monotonic,
                           .activation_time = get_activation_time(time, now_)};
  record.frontier = pending_->frontier;
  return record;
}

void PublisherState::write_rollbacks(Frontier& next) {
  for (FeedRollback& rollback : std::exchange(new_rollbacks_, {})) {
    FeedFrontier& entry = *next.find_feed(rollback.feed);
    const ObservedTail& tail = tracker_.get_tails().at(entry.feed);
    entry.sealed_end = align_to_window(tail.prefix.valid_end, kMinLevel);
    entry.open = tail.prefix;
    if (entry.final_offset != kUndecidedOffset) {
      entry.final_offset = std::min(entry.final_offset, entry.sealed_end);
    }
    rollback.version = next.version;
    next.rollbacks.push_back(rollback);
  }
}

void PublisherState::decide_membership(Frontier& next) const {
  const ObservedTails& tails = tracker_.get_tails();
  for (FeedFrontier& entry : next.feeds) {
    const ObservedTail& tail = tails.at(entry.feed);
    if (entry.is_retired && !entry.max_frame_time && tail.is_closed) {
      entry.advance_sealed_end(tail.prefix.valid_end);
      entry.open = tail.prefix;
      entry.final_offset = std::min(entry.final_offset, entry.sealed_end);
      entry.max_frame_time = tail.prefix.time;
    }
  }
  const auto has_recent_tail = [&](const FeedFrontier& entry) {
    return entry.final_offset != kUndecidedOffset ||
           tails.at(entry.feed).confirmed_version >= announcement_version_;
  };
  if (!next.has_undecided_feed() || !std::ranges::all_of(next.feeds, has_recent_tail)) {
    return;
  }
  Frontier committed = next;
  advance_sealed_ends(tails, committed);
  for (FeedFrontier& entry : next.feeds) {
    if (entry.unknown_membership_end == kUndecidedOffset) {
      entry.join_offset = get_max_join_offset(committed);
      // No answer included the feed in a window that it has not sealed.
      entry.unknown_membership_end =
          std::min(entry.join_offset, committed.find_feed(entry.feed)->sealed_end);
    } else if (entry.join_offset == kUndecidedOffset) {
      entry.join_offset = committed.get_merged_end();
    }
  }
}

void PublisherState::announce_membership(Frontier& next) {
  // A record that a forced takeover lost may have listed a feed that a new publisher finds
  // unlisted. Such a record was later than published_, and no range is sealed beyond that.
  const UnixMicros first_listing_time = has_announced_feeds_ ? next.time : published_->time + 1;
  for (const FeedInfo& feed : configured_feeds_) {
    auto entry = std::ranges::lower_bound(next.feeds, feed.id, {}, &FeedFrontier::feed);
    if (entry == next.feeds.end() || entry->feed != feed.id) {
      // Nothing was answered for all feeds before the first record.
      const std::uint64_t join_offset = next.version == 1 ? 0 : kUndecidedOffset;
      // An added feed accepts no frame before this record takes effect. See FeedStartTimeSource.
      const bool waits_for_record = !feed.is_initial && next.version != 1;
      entry =
          next.feeds.insert(entry, {.feed = feed.id,
                                    .join_offset = join_offset,
                                    .first_version = next.version,
                                    .addition_time = next.time,
                                    .min_frame_time = waits_for_record ? first_listing_time : 0});
      // Lost records may have listed the feed, also if it is added again long after their loss.
      entry->watermark.is_lower_bound = !next.truncation_versions.empty();
      if (!feed.is_initial && published_->was_truncated_after(published_->version)) {
        entry->mark_join_offset_lost();
      }
      announcement_version_ = next.version;
    }
    if (feed.is_retired && !std::exchange(entry->is_retired, true)) {
      entry->retirement_time = next.time;
    }
  }
  has_announced_feeds_ |= !configured_feeds_.empty();
}

void PublisherState::update_silence(Frontier& next) const {
  for (FeedFrontier& entry : next.feeds) {
    const bool is_silent = tracker_.is_silent(entry.feed, now_.monotonic);
    // A successor compares the feed's tail with this prefix to tell whether it is still silent.
    if (is_silent && !entry.is_silent && !open_pacer_.is_lagging()) {
      entry.open = tracker_.get_tails().at(entry.feed).prefix;
    }
    entry.is_silent = is_silent;
  }
}

}  // namespace trafmat
