#include "unit/query/publisher_simulation.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "query/query_wire.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 10ms;

CutSummaryPtr make_summary(const Cut& cut) {
  CutSummary value{.summary = {.valid_packets = count_packets(cut)}};
  for (const auto& [feed, range] : cut) {
    value.windows.push_back({.feed = feed, .valid = range});
  }
  return std::make_shared<const CutSummary>(std::move(value));
}

}  // namespace

void PublisherSimulation::add_feed(double packets_per_second) {
  const bool is_initial = log_.empty() && !uncommitted_record_;
  configured_feeds_.push_back({.id = static_cast<FeedId>(feeds_.size()), .is_initial = is_initial});
  feeds_.push_back({.rate = packets_per_second,
                    .start_time = is_initial ? std::optional<UnixMicros>(0) : std::nullopt});
}

void PublisherSimulation::retire_feed(FeedId feed, Duration closing_delay) {
  configured_feeds_.at(feed).is_retired = true;
  feeds_[feed].closing_time = std::min(feeds_[feed].closing_time, now_ + closing_delay);
}

void PublisherSimulation::replace_publisher(Duration clock_offset) {
  if (const auto record = std::exchange(uncommitted_record_, {}); record && random_() % 2 == 0) {
    log_.push_back(*record);
  }
  events_.clear();
  clock_offset_ = clock_offset;
  has_clock_skew_ |= clock_offset != Duration::zero();
  publisher_.emplace(PublisherConfig{},
                     log_.empty() ? std::make_shared<const Frontier>() : log_.back().frontier,
                     get_time());
  if (conditions.inherits_view) {
    publisher_->inherit_view({last_view_, last_view_time_});
  }
}

PublisherSimulation::Observations PublisherSimulation::run_for(Duration duration) {
  observations_ = {};
  for (const TimePoint end_time = now_ + duration;
       now_ < end_time && !testing::Test::HasFailure();) {
    commit_packets();
    publisher_->set_feeds(configured_feeds_);
    publisher_->record_demand(conditions.demand);
    if (conditions.has_cuts_ahead) {
      publisher_->report_cut_ahead(kMaxLevel);
    }
    run_publisher_until(now_ + kStep);
    ++observations_.step_count;
    if (const std::optional<FrontierView> view = publisher_->get_view()) {
      check_view(*view);
    } else {
      ++observations_.blocked_count;
    }
  }
  return observations_;
}

void PublisherSimulation::check_past_times() const {
  const auto get_record_time = [](const PublisherRecord& record) { return record.frontier->time; };
  for (const auto& [time, version] : served_versions_) {
    const auto next_record = std::ranges::upper_bound(log_, time, {}, get_record_time);
    ASSERT_EQ(static_cast<std::uint64_t>(next_record - log_.begin()), version) << "time=" << time;
  }
}

void PublisherSimulation::commit_packets() {
  for (Feed& feed : feeds_) {
    if (!feed.start_time || now_ >= feed.closing_time) {
      continue;
    }
    if (const auto packet_count = static_cast<std::uint64_t>(feed.rate * to_seconds(kStep))) {
      const FeedPrefix last = feed.commits.back().second;
      feed.commits.emplace_back(
          now_, FeedPrefix{last.valid_end + packet_count, last.sequence_end + packet_count + 1,
                           std::max({last.time, *feed.start_time, get_time().wall})});
    }
  }
}

void PublisherSimulation::run_publisher_until(TimePoint end_time) {
  while (now_ < end_time) {
    start_actions(publisher_->take_actions());
    const TimePoint wakeup_time = publisher_->get_wakeup_time();
    ASSERT_GT(wakeup_time, now_);
    now_ = std::min({end_time, wakeup_time, events_.empty() ? end_time : events_.begin()->first});
    publisher_->advance_time(get_time());
    while (!events_.empty() && events_.begin()->first <= now_) {
      events_.extract(events_.begin()).mapped()();
    }
  }
}

void PublisherSimulation::start_actions(PublisherActions actions) {
  for (const TailPoll poll = actions.poll.value_or(TailPoll{}); const FeedId feed : poll.feeds) {
    start_poll(feed, poll.consistency);
  }
  for (const EvaluationRound& round : actions.rounds) {
    ++observations_.round_count;
    observations_.max_round_cut_count =
        std::max(observations_.max_round_cut_count, round.cuts.size());
    schedule_event(conditions.evaluation_delay, [this, round] {
      std::vector<CutSummaryPtr> summaries;
      for (const Cut& cut : round.cuts) {
        if (!draw_failure()) {
          summaries.push_back(make_summary(cut));
        }
      }
      publisher_->complete_round(round.kind, round.id, std::move(summaries));
    });
  }
  for (const ArchiveEvaluation& evaluation : actions.archive.evaluations) {
    schedule_event(conditions.evaluation_delay, [this, evaluation] {
      publisher_->complete_archive_evaluation(
          evaluation.window, draw_failure() ? Result<CutSummaryPtr>(Error{ErrorCode::kUnavailable})
                                            : make_summary(evaluation.cut));
    });
  }
  if (actions.record) {
    ++observations_.record_count;
    EXPECT_EQ(actions.record->frontier->version, log_.size() + 1);
    EXPECT_TRUE(log_.empty() || log_.back().frontier->time < actions.record->frontier->time);
    uncommitted_record_ = *decode_publisher_record(encode_publisher_record(*actions.record), true);
    EXPECT_EQ(*uncommitted_record_->frontier, *actions.record->frontier);
    schedule_event(conditions.commit_delay, [this] {
      log_.push_back(*std::exchange(uncommitted_record_, {}));
      publisher_->confirm_commit();
    });
  }
}

void PublisherSimulation::start_poll(FeedId feed, Consistency consistency) {
  const auto& commits = feeds_[feed].commits;
  std::optional<PolledTail> tail =
      PolledTail{.prefix = commits.back().second, .is_closed = now_ >= feeds_[feed].closing_time};
  if (feed == conditions.unreachable_feed || draw_failure()) {
    tail.reset();
  } else if (consistency == Consistency::kCommitted && draw_failure()) {
    // From a leader that was replaced.
    tail->prefix = commits[random_() % commits.size()].second;
  }
  schedule_event(feed == conditions.unreachable_feed ? 3s : conditions.poll_delay,
                 [=, this] { publisher_->complete_poll(feed, tail); });
}

void PublisherSimulation::schedule_event(Duration max_delay, std::function<void()> event) {
  std::uniform_int_distribution delay(max_delay.count() / 2, max_delay.count());
  events_.emplace(now_ + Duration(delay(random_)), std::move(event));
}

bool PublisherSimulation::draw_failure() {
  return std::bernoulli_distribution(conditions.failure_probability)(random_);
}

PublisherTime PublisherSimulation::get_time() const {
  return {now_, (now_.time_since_epoch() + clock_offset_) / 1us};
}

void PublisherSimulation::check_view(const FrontierView& view) {
  const Frontier& frontier = *view.frontier;
  ASSERT_LE(frontier.version, log_.size()) << "the frontier is not durable";
  EXPECT_GE(frontier.version, last_view_.frontier->version);
  EXPECT_GE(frontier.get_merged_end(), last_view_.frontier->get_merged_end());
  for (const FeedFrontier& entry : frontier.feeds) {
    check_feed(entry, view);
  }
  check_merged_windows(frontier);
  check_time_ranges(view);
  if (!view.stale_sealed_feeds.empty() || !view.stale_open_feeds.empty()) {
    ++observations_.stale_count;
  }
  served_versions_.emplace_back(view.time, frontier.version);
  last_view_ = view;
  last_view_time_ = now_;
}

void PublisherSimulation::check_feed(const FeedFrontier& entry, const FrontierView& view) {
  if (const FeedFrontier* previous = last_view_.frontier->find_feed(entry.feed)) {
    EXPECT_GE(entry.sealed_end, previous->sealed_end);
    EXPECT_GE(entry.open.sequence_end, previous->open.sequence_end);
  }
  feeds_[entry.feed].start_time = entry.min_frame_time;
  const auto& commits = feeds_[entry.feed].commits;
  EXPECT_GE(entry.open.valid_end, entry.sealed_end);
  if (entry.final_offset != kUndecidedOffset) {
    EXPECT_EQ(entry.final_offset, align_to_window(commits.back().second.valid_end, kMinLevel));
  }
  EXPECT_LE(std::max(entry.sealed_end, entry.open.valid_end), commits.back().second.valid_end);
  const auto get_age = [&](std::uint64_t valid_end) {
    const auto commit = std::ranges::partition_point(
        commits, [&](const auto& candidate) { return candidate.second.valid_end < valid_end; });
    return commit == commits.end() ? Duration{} : now_ - commit->first;
  };
  if (!std::ranges::binary_search(view.stale_sealed_feeds, entry.feed)) {
    const Duration lag = get_age(entry.sealed_end + get_window_size(kMinLevel));
    observations_.max_sealed_lag = std::max(observations_.max_sealed_lag, lag);
    EXPECT_LE(to_seconds(lag), 5);
  }
  if (!std::ranges::binary_search(view.stale_open_feeds, entry.feed)) {
    const Duration lag = get_age(entry.open.valid_end + 1);
    observations_.max_open_lag = std::max(observations_.max_open_lag, lag);
    EXPECT_LE(to_seconds(lag), 10);
  }
}

// Answers `index=K&feeds=all` for the newest K, which is ahead of the frontier, and checks that
// the feeds of earlier answers are unchanged.
void PublisherSimulation::check_merged_windows(const Frontier& frontier) {
  if (frontier.has_undecided_feed()) {
    return;
  }
  if (last_view_.frontier->has_undecided_feed() || observations_.step_count % 500 == 0) {
    for (const auto& [index, cut] : merged_cuts_) {
      ASSERT_EQ(frontier.get_merged_cut(kMinLevel, index), cut) << "index=" << index;
    }
  }
  Frontier committed = frontier;
  for (FeedFrontier& entry : committed.feeds) {
    entry.advance_sealed_end(feeds_[entry.feed].commits.back().second.valid_end);
  }
  if (const std::uint64_t window_count = committed.get_merged_end() >> kMinLevel) {
    const Cut cut = frontier.get_merged_cut(kMinLevel, window_count - 1);
    EXPECT_FALSE(cut.empty());
    merged_cuts_.emplace(window_count - 1, cut);
  }
}

// Every frame is within its feed's bounds, and the feeds that were active at a served time never
// change, unless a publisher's clock is behind that time.
void PublisherSimulation::check_time_ranges(const FrontierView& view) {
  const auto list_active_feeds = [&](UnixMicros time) {
    std::vector<FeedId> feeds;
    for (const FeedFrontier& entry : view.frontier->feeds) {
      if (entry.is_active_at(time)) {
        feeds.push_back(entry.feed);
      }
    }
    return feeds;
  };
  for (FeedId feed = 0; feed < feeds_.size(); ++feed) {
    const auto& commits = feeds_[feed].commits;
    const FeedFrontier* entry = view.frontier->find_feed(feed);
    if (commits.size() > 1) {
      ASSERT_NE(entry, nullptr);
      for (const UnixMicros time : {commits[1].second.time, commits.back().second.time}) {
        EXPECT_TRUE(entry->may_have_frame_in({time, time + 1})) << "feed=" << feed;
      }
    }
  }
  if (has_clock_skew_) {
    return;
  }
  EXPECT_EQ(list_active_feeds(view.time), view.frontier->get_active_feeds());
  if (view.frontier->get_active_feeds() != last_view_.frontier->get_active_feeds()) {
    active_feeds_by_time_.emplace_back(last_view_.time, last_view_.frontier->get_active_feeds());
    for (const auto& [time, feeds] : active_feeds_by_time_) {
      EXPECT_EQ(list_active_feeds(time), feeds) << "time=" << time;
    }
  }
}

}  // namespace trafmat
