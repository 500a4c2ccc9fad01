#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "control/placement/placement.h"
#include "query/history/peak_writer.h"
#include "query/publish/frontier.h"
#include "query/publish/frontier_pacer.h"
#include "query/publish/summary_materializer.h"
#include "query/publish/tail_tracker.h"

namespace trafmat {

struct PublisherTime {
  TimePoint monotonic;
  UnixMicros wall = 0;
};

struct PublisherActions {
  std::optional<TailPoll> poll;
  std::vector<EvaluationRound> rounds;
  ArchiveActions archive;
  std::optional<PublisherRecord> record;  // Append it to the publisher's log.
};

// The publisher during one epoch of its log. Performs no I/O: identical constructor arguments and
// calls produce identical actions. Not thread-safe.
//
// A record takes effect when it is committed and its time has come. Its time is set ahead by about
// the commit latency, so that `at=TIME` is exactly what `at=now` was and yet queries rarely wait
// for a commit.
class PublisherState {
 public:
  // `published` is the frontier of the log's last record, or a default one for an empty log.
  // `is_migrated` says that it has fields which that record lacks. `seed` determines the frontiers'
  // ids.
  PublisherState(const PublisherConfig& config, FrontierPtr published, PublisherTime now,
                 bool is_migrated = false, std::uint64_t seed = 0);

  // Makes the next record state that its predecessor was followed by an outage.
  void report_outage() { follows_outage_ = true; }

  // Call first, with the last view that this process got from an earlier publisher. Otherwise every
  // feed is stale until it is polled, and the next frontier is published without its evaluation.
  void inherit_view(const DatedView& earlier);

  // Call before each of the other methods.
  void advance_time(PublisherTime now);

  // Feeds that `feeds` lacks, or shows as not yet retired, are unaffected.
  void set_feeds(std::vector<FeedInfo> feeds) { configured_feeds_ = std::move(feeds); }
  // Returns whether `demand` is new, so that it can cause actions.
  bool record_demand(SelectorDemand demand);
  // A query needed an open cut of `level` beyond the frontier. The sealed frontier then briefly
  // omits that level's open cut from its rounds, because it would be obsolete before publication.
  // So would a costly round of the open frontier, which is deferred.
  void report_cut_ahead(int level);

  // The outcomes of the actions. Each must be reported exactly once.
  void complete_poll(FeedId feed, const std::optional<PolledTail>& polled);
  void complete_round(FrontierKind kind, std::uint64_t id, std::vector<CutSummaryPtr> summaries);
  void complete_archive_evaluation(MergedWindowId window, const Result<CutSummaryPtr>& result);
  void confirm_commit();

  // Its inputs are stored in a coming record.
  [[nodiscard]] PeakWriter& get_peak_writer() { return peak_writer_; }

  // Call after any input, and at get_wakeup_time().
  [[nodiscard]] PublisherActions take_actions();
  [[nodiscard]] TimePoint get_wakeup_time() const;

  [[nodiscard]] const FrontierPtr& get_published_frontier() const { return published_; }

  // A tail of another epoch than this one's needs a check for a rollback before complete_poll.
  [[nodiscard]] FeedWatermark get_watermark(FeedId feed) const {
    return tracker_.get_tails().at(feed).watermark;
  }

  // Returns nullopt while the frontier in effect is uncommitted or unknown. A view may answer a
  // query only if the epoch was confirmed after the query arrived.
  [[nodiscard]] std::optional<FrontierView> get_view() const;

 private:
  struct PendingRecord {
    FrontierPtr frontier;
    TimePoint append_time;
    TimePoint activation_time;
    bool is_committed = false;
  };

  [[nodiscard]] SelectorDemand get_demand() const;
  [[nodiscard]] SelectorDemand get_sealed_demand() const;
  void activate_due_record();
  void update_lag();
  [[nodiscard]] std::optional<PublisherRecord> build_record();
  void write_rollbacks(Frontier& next);
  void decide_membership(Frontier& next) const;
  void announce_membership(Frontier& next);
  void update_silence(Frontier& next) const;

  PublisherConfig config_;
  PublisherTime now_;  // Neither clock decreases.
  std::mt19937_64 random_;
  FrontierPtr published_;
  bool needs_record_;                 // Even if nothing has changed.
  std::uint64_t first_view_version_;  // A frontier that no record has is not served.
  TimePoint first_view_time_;         // When the last record of the previous epoch takes effect.
  bool follows_outage_ = false;
  std::optional<PendingRecord> pending_;
  Duration commit_latency_{};  // A decaying maximum.

  std::vector<FeedInfo> configured_feeds_;
  bool has_announced_feeds_ = false;  // Whether this publisher has compared any with the frontier.
  std::uint64_t announcement_version_;     // No later record announced an added feed.
  std::array<SelectorDemand, 2> demands_;  // Of this period and the previous one.
  TimePoint demand_period_end_;
  TimePoint overload_end_ = TimePoint::min();  // Until then, the demand periods are short.
  std::map<int, TimePoint> cut_ahead_times_;   // By level.

  TailTracker tracker_;
  FrontierPacer sealed_pacer_;
  FrontierPacer open_pacer_;
  SummaryMaterializer materializer_;
  PeakWriter peak_writer_;
  std::vector<FeedRollback> new_rollbacks_;
};

}  // namespace trafmat
