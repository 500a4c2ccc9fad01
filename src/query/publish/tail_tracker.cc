#include "query/publish/tail_tracker.h"

#include <algorithm>

#include "common/check.h"

namespace trafmat {

void TailTracker::add_feed(const FeedFrontier& published, TimePoint now) {
  tails_.try_emplace(published.feed,
                     ObservedTail{.prefix = published.open,
                                  .growth_time = published.is_silent ? TimePoint::min() : now,
                                  .watermark = published.watermark,
                                  .lost = published.lost});
}

std::optional<TailPoll> TailTracker::start_poll(TimePoint now, std::uint64_t frontier_version) {
  if (now < get_next_poll_time(now)) {
    return std::nullopt;
  }
  last_poll_time_ = now;
  TailPoll poll;
  for (const auto& [feed, tail] : tails_) {
    if (!pending_polls_.contains(feed)) {
      poll.feeds.push_back(feed);
      if (tail.confirmed_time + config_.confirmation_interval <= now) {
        poll.consistency = Consistency::kConfirmed;
      }
    }
  }
  for (const FeedId feed : poll.feeds) {
    pending_polls_[feed] = {now, frontier_version, poll.consistency};
  }
  return poll.feeds.empty() ? std::nullopt : std::optional(poll);
}

void TailTracker::complete_poll(FeedId feed, const std::optional<PolledTail>& polled,
                                TimePoint now) {
  const auto poll = pending_polls_.extract(feed);
  TRAFMAT_CHECK(!poll.empty(), "feed={} has no pending poll", feed);
  if (!polled) {
    return;
  }
  const FeedPrefix& prefix = polled->prefix;
  ObservedTail& tail = tails_.at(feed);
  if (polled->rollback_end) {
    tail = {};
  }
  tail.lost = polled->lost;
  if (prefix.valid_end > tail.prefix.valid_end) {
    tail.growth_time = now;
  }
  if (prefix.sequence_end > tail.prefix.sequence_end) {
    tail.prefix = prefix;
  }
  if (prefix.sequence_end >= tail.watermark.sequence_end) {
    tail.watermark = {prefix.valid_end, prefix.sequence_end, prefix.time, polled->epoch};
  }
  if (poll.mapped().consistency == Consistency::kConfirmed) {
    tail.confirmed_time = poll.mapped().start_time;
    tail.confirmed_version = poll.mapped().frontier_version;
    tail.is_closed |= polled->is_closed;
  }
}

bool TailTracker::is_silent(FeedId feed, TimePoint now) const {
  return tails_.at(feed).growth_time + config_.silence_threshold <= now;
}

bool TailTracker::is_awaiting_replies(TimePoint now) const {
  return !pending_polls_.empty() && now < get_reply_deadline();
}

TimePoint TailTracker::get_wakeup_time(TimePoint now) const {
  return is_awaiting_replies(now) ? get_reply_deadline() : get_next_poll_time(now);
}

TimePoint TailTracker::get_next_poll_time(TimePoint now) const {
  const bool is_idle =
      std::ranges::all_of(tails_, [&](const auto& entry) { return is_silent(entry.first, now); });
  return last_poll_time_ + (is_idle ? config_.idle_poll_interval : config_.poll_interval);
}

TimePoint TailTracker::get_reply_deadline() const {
  return last_poll_time_ + config_.poll_interval / 2;
}

void advance_sealed_ends(const ObservedTails& tails, Frontier& frontier) {
  for (const auto& [feed, tail] : tails) {
    if (FeedFrontier* entry = frontier.find_feed(feed)) {
      entry->advance_sealed_end(tail.prefix.valid_end);
      entry->lost = tail.lost;
    }
  }
}

void advance_open_prefixes(const ObservedTails& tails, Frontier& frontier) {
  for (const auto& [feed, tail] : tails) {
    FeedFrontier* entry = frontier.find_feed(feed);
    if (entry != nullptr && tail.prefix.sequence_end > entry->open.sequence_end) {
      entry->open = tail.prefix;
    }
  }
}

}  // namespace trafmat
