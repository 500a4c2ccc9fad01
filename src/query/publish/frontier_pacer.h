#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "query/publish/frontier.h"
#include "query/publish/tail_tracker.h"
#include "query/query_config.h"

namespace trafmat {

enum class FrontierKind : std::uint8_t { kSealed, kOpen };

// The cuts of a candidate frontier that should be evaluated before it is published. A round
// makes its predecessor obsolete.
struct EvaluationRound {
  FrontierKind kind = FrontierKind::kSealed;
  std::uint64_t id = 0;
  std::vector<Cut> cuts;
  std::vector<Cut> awaited_cuts;  // Those of `cuts` that queries for `now` or `latest` will need.
  Duration background_time{};     // After it, the awaited cuts run as queries.
};

// Decides when one of the two frontiers advances, and tracks its lag per feed. A candidate is
// evaluated, becomes ready, is written to a record and takes effect; then the next one can start.
// Performs no I/O.
class FrontierPacer {
 public:
  FrontierPacer(FrontierKind kind, const PublisherConfig& config);

  // Call whenever `published` or `tails` has changed. A frontier without demand does not advance,
  // and is stale as soon as it lags at all.
  void update_lag(const Frontier& published, const ObservedTails& tails, bool has_demand);

  // Queries are waiting for a first window of the levels in `level_mask`. While the next
  // update_lag finds one that is sealed but not published, candidates wait for nothing.
  void report_blocked_levels(std::uint32_t level_mask) { blocked_levels_ |= level_mask; }

  // Makes the next candidate due at once, even without lag.
  void request_candidate() { is_candidate_requested_ = true; }

  // If rounds are so costly that they run only once per LagLimits::evaluation, the next one starts
  // before `time` only because of that lag.
  void defer_costly_round(TimePoint time);

  // Starts a candidate at `tails` if one is due. Returns its round, unless it needs no evaluation.
  [[nodiscard]] std::optional<EvaluationRound> start_candidate(const Frontier& published,
                                                               const ObservedTails& tails,
                                                               SelectorDemand demand,
                                                               TimePoint now);

  // `summaries` holds the evaluations of the round that succeeded.
  // Returns the duration of the round.
  Duration complete_round(std::uint64_t id, std::vector<CutSummaryPtr> summaries, TimePoint now);

  // If the candidate is ready, adds its offsets to `next` and the summaries to store to `stored`.
  // Also stores the summaries of a round that ended after its candidate was published. Returns
  // whether it changed `next`.
  bool write_candidate(TimePoint now, Frontier& next, std::vector<CutSummaryPtr>& stored);

  // Call when a record takes effect. Returns the tails that it has published, if any.
  ObservedTails finish_written_candidate();
  // Call when the other frontier's candidate has advanced this one to `tails`.
  void record_published_tails(const ObservedTails& tails);

  // Records that `earlier` included everything that was committed at `time`.
  void inherit_lag(const Frontier& published, const Frontier& earlier, TimePoint time);

  // No candidate starts before `time`, unless the lag or a waiting query requires one.
  void postpone_candidates(TimePoint time) { next_start_time_ = time; }

  // Call after a rollback of `feed`.
  void remove_candidate_tail(FeedId feed);

  [[nodiscard]] bool is_lagging() const { return lag_begin_ != TimePoint::max(); }
  [[nodiscard]] Duration get_max_lag(TimePoint now) const;
  [[nodiscard]] std::vector<FeedId> get_stale_feeds(TimePoint now) const;

 private:
  struct Candidate {
    std::uint64_t round_id = 0;
    ObservedTails tails;
    bool is_written = false;
  };

  struct RunningRound {
    TimePoint start_time;
    Duration max_charge;
  };

  // Requires is_lagging().
  [[nodiscard]] TimePoint compute_due_time() const;
  [[nodiscard]] bool is_behind(const FeedFrontier& published, const FeedPrefix& tail) const;
  void advance_offsets(const ObservedTails& tails, Frontier& frontier) const;
  [[nodiscard]] std::vector<Cut> list_cuts(const Frontier& frontier, SelectorDemand demand) const;
  bool store_now_summaries(Frontier& next, std::vector<CutSummaryPtr>& stored);

  FrontierKind kind_;
  PublisherConfig config_;
  LagLimits limits_;
  // Per feed, the last time at which the published offset is known to have been the committed one.
  std::map<FeedId, TimePoint> current_times_;
  TimePoint lag_begin_ = TimePoint::max();  // The minimum over the feeds that are behind.
  TimePoint next_start_time_ = TimePoint::min();
  bool is_round_costly_ = false;
  Duration last_round_duration_{};
  std::optional<Candidate> candidate_;
  bool is_candidate_requested_ = false;
  std::vector<CutSummaryPtr> round_summaries_;
  std::uint32_t blocked_levels_ = 0;
  std::uint64_t last_round_id_ = 0;
  std::map<std::uint64_t, RunningRound> running_rounds_;
  std::vector<Cut> last_round_cuts_;
  std::array<Cut, kStoredLevelCount> stored_now_cuts_;
};

}  // namespace trafmat
