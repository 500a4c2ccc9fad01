#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "query/publish/frontier.h"
#include "query/query_config.h"
#include "storage/log/log_types.h"

namespace trafmat {

struct TailPoll {
  std::vector<FeedId> feeds;
  Consistency consistency = Consistency::kCommitted;
};

struct PolledTail {
  FeedPrefix prefix;
  Epoch epoch = 0;
  bool is_closed = false;  // See LogTail.
  // Set if the log was cut back below the feed's watermark, or anywhere if that is a lower bound:
  // the end of what it has kept.
  std::optional<FeedWatermark> rollback_end;
  OffsetRange lost;  // See FeedFrontier.
};

// The longest committed prefix of a feed that the publisher has seen.
struct ObservedTail {
  FeedPrefix prefix;
  // `prefix` includes everything that was committed at this time, when the frontier of
  // confirmed_version was in effect.
  TimePoint confirmed_time = TimePoint::min();
  std::uint64_t confirmed_version = 0;
  TimePoint growth_time = TimePoint::min();  // When prefix.valid_end last increased.
  FeedWatermark watermark;                   // Includes what earlier publishers saw.
  bool is_closed = false;                    // `prefix` is the whole log, permanently.
  OffsetRange lost;                          // See FeedFrontier.
};

using ObservedTails = std::map<FeedId, ObservedTail>;

// Schedules the publisher's polls of the feeds' tails and keeps their results. Each feed has at
// most one poll in flight, so an unreachable feed delays no other. Performs no I/O.
class TailTracker {
 public:
  explicit TailTracker(const PublisherConfig& config) : config_(config) {}

  // Ignores a feed that is already tracked.
  void add_feed(const FeedFrontier& published, TimePoint now);

  // Returns the poll that is due, if any. Call complete_poll once for each of its feeds.
  [[nodiscard]] std::optional<TailPoll> start_poll(TimePoint now, std::uint64_t frontier_version);

  // `polled` is absent if the poll failed.
  void complete_poll(FeedId feed, const std::optional<PolledTail>& polled, TimePoint now);

  [[nodiscard]] const ObservedTails& get_tails() const { return tails_; }
  [[nodiscard]] bool is_silent(FeedId feed, TimePoint now) const;

  // Whether more replies to the last poll are expected shortly.
  [[nodiscard]] bool is_awaiting_replies(TimePoint now) const;

  // When a poll becomes due or is_awaiting_replies() times out.
  [[nodiscard]] TimePoint get_wakeup_time(TimePoint now) const;

 private:
  struct PendingPoll {
    TimePoint start_time;
    std::uint64_t frontier_version = 0;
    Consistency consistency = Consistency::kCommitted;
  };

  [[nodiscard]] TimePoint get_next_poll_time(TimePoint now) const;
  [[nodiscard]] TimePoint get_reply_deadline() const;

  PublisherConfig config_;
  ObservedTails tails_;
  std::map<FeedId, PendingPoll> pending_polls_;
  TimePoint last_poll_time_ = TimePoint::min();
};

// Raise the offsets of `frontier` for `now` and `latest`, or for `open`, to `tails`.
void advance_sealed_ends(const ObservedTails& tails, Frontier& frontier);
void advance_open_prefixes(const ObservedTails& tails, Frontier& frontier);

}  // namespace trafmat
