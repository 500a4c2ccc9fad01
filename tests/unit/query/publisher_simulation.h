#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "query/publish/publisher_state.h"

namespace trafmat {

// Runs a PublisherState against simulated feeds, evaluations and a log, in virtual time. At every
// step it checks the guarantees that queries derive from the publisher's view.
class PublisherSimulation {
 public:
  // May be changed between calls to run_for. Delays are uniform between 1/2 and 1 times the value.
  struct Conditions {
    Duration poll_delay = std::chrono::milliseconds(2);
    Duration commit_delay = std::chrono::milliseconds(5);
    Duration evaluation_delay = std::chrono::milliseconds(1);
    double failure_probability = 0;  // Of each poll and each evaluation.
    std::optional<FeedId> unreachable_feed;
    SelectorDemand demand = {~0u, ~0u, ~0u};
    bool has_cuts_ahead = false;  // Whether open queries need cuts beyond the frontier.
    bool inherits_view = true;    // Whether the node of a new publisher has served queries.
  };

  // What queries saw during one call to run_for.
  struct Observations {
    Duration max_sealed_lag{};  // Of the feeds that were not reported as stale.
    Duration max_open_lag{};
    std::size_t step_count = 0;
    std::size_t blocked_count = 0;  // Steps without a view.
    std::size_t stale_count = 0;    // Steps with a stale feed.
    std::size_t record_count = 0;
    std::size_t round_count = 0;
    std::size_t max_round_cut_count = 0;
  };

  explicit PublisherSimulation(std::uint64_t seed) : random_(seed) { replace_publisher(); }

  // Feeds are numbered from 0.
  void add_feed(double packets_per_second);
  void set_rate(FeedId feed, double packets_per_second) {
    feeds_.at(feed).rate = packets_per_second;
  }
  // The feed keeps its rate for `closing_delay`, like one with frames in flight or whose leader has
  // not heard of its retirement.
  void retire_feed(FeedId feed, Duration closing_delay);
  [[nodiscard]] std::size_t get_feed_count() const { return feeds_.size(); }

  // Starts a new epoch, whose clock is off by `clock_offset`. An uncommitted record may survive.
  void replace_publisher(Duration clock_offset = {});

  Observations run_for(Duration duration);

  // Checks that each time at which a view was served finds that view's frontier in the log.
  void check_past_times() const;

  [[nodiscard]] const std::vector<PublisherRecord>& get_log() const { return log_; }
  [[nodiscard]] const FrontierView& get_last_view() const { return last_view_; }

  Conditions conditions;

 private:
  struct Feed {
    double rate = 0;
    std::vector<std::pair<TimePoint, FeedPrefix>> commits = {{}};
    TimePoint closing_time = TimePoint::max();
    std::optional<UnixMicros> start_time;  // An added feed commits nothing until it is known.
  };

  void commit_packets();
  void run_publisher_until(TimePoint end_time);
  void start_actions(PublisherActions actions);
  void start_poll(FeedId feed, Consistency consistency);
  void schedule_event(Duration max_delay, std::function<void()> event);
  [[nodiscard]] bool draw_failure();
  [[nodiscard]] PublisherTime get_time() const;
  void check_view(const FrontierView& view);
  void check_feed(const FeedFrontier& entry, const FrontierView& view);
  void check_merged_windows(const Frontier& frontier);
  void check_time_ranges(const FrontierView& view);

  std::mt19937_64 random_;
  TimePoint now_{std::chrono::hours(1)};
  Duration clock_offset_{};
  bool has_clock_skew_ = false;
  std::vector<Feed> feeds_;
  std::vector<FeedInfo> configured_feeds_;
  std::optional<PublisherState> publisher_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::vector<PublisherRecord> log_;
  std::optional<PublisherRecord> uncommitted_record_;

  Observations observations_;
  FrontierView last_view_{.frontier = std::make_shared<const Frontier>()};
  TimePoint last_view_time_;
  std::vector<std::pair<UnixMicros, std::uint64_t>> served_versions_;
  std::map<std::uint64_t, Cut> merged_cuts_;  // Answered at kMinLevel, by index.
  std::vector<std::pair<UnixMicros, std::vector<FeedId>>> active_feeds_by_time_;
};

}  // namespace trafmat
