#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "common/clock.h"

namespace trafmat {

// Thresholds on the lag of a frontier: the time since it last included everything committed.
struct LagLimits {
  Duration evaluation;   // The next frontier's evaluation starts, whatever its cost.
  Duration publication;  // The next frontier is published, even if its evaluation is unfinished.
  Duration refusal;      // Queries that need the frontier are refused.
};

struct PublisherConfig {
  LagLimits sealed_lag = {std::chrono::milliseconds(2500), std::chrono::milliseconds(4000),
                          std::chrono::milliseconds(4900)};
  LagLimits open_lag = {std::chrono::milliseconds(6500), std::chrono::milliseconds(9000),
                        std::chrono::milliseconds(9900)};
  // Below LagLimits::evaluation, each frontier is being evaluated for at most this share of the
  // time, averaged over evaluation_share_period.
  double evaluation_share = 0.03;
  Duration evaluation_share_period = std::chrono::seconds(3);
  // The cuts of a round that analysts will ask for run as queries after this long, so that most are
  // finished when LagLimits::publication forces their frontier out. After a longer round, the next
  // one starts that way, because jobs that are already queued keep their priority.
  Duration background_round_timeout = std::chrono::milliseconds(500);
  // A selector and level is evaluated ahead of publication for this long after a query for it.
  Duration demand_timeout = std::chrono::seconds(30);
  // A round that takes longer shows that the nodes lack spare processors. For demand_timeout after
  // it, a query keeps its selector and level evaluated only for about this long.
  Duration slow_round_threshold = std::chrono::milliseconds(1500);

  Duration poll_interval = std::chrono::milliseconds(50);
  Duration idle_poll_interval = std::chrono::milliseconds(150);  // While every feed is silent.
  // Polls are confirmed by a quorum of each feed's replicas this often.
  Duration confirmation_interval = std::chrono::milliseconds(250);
  // A feed that commits no valid packet for this long is reported as silent.
  Duration silence_threshold = std::chrono::seconds(5);
  // The packets of all feeds are evaluated once per interval of this length, for their peaks.
  Duration peak_interval = std::chrono::seconds(5);
};

struct QueryConfig {
  PublisherConfig publisher;

  // A query is refused after this long. Its evaluation continues for retry_timeout, so that a retry
  // joins it or finds its result.
  Duration small_cut_timeout = std::chrono::seconds(8);
  Duration large_cut_timeout = std::chrono::seconds(30);
  Duration retry_timeout = std::chrono::seconds(60);

  // A query waits this long for a confirmed, fresh frontier.
  Duration frontier_timeout = std::chrono::seconds(3);
  // A waiting query for `now`, `latest` or `open` checks this often whether its cut is superseded.
  // The summary of a cut is no answer from recheck_threshold after it was last current, or from
  // twice that for `open`.
  Duration recheck_interval = std::chrono::seconds(1);
  Duration recheck_threshold = std::chrono::seconds(5);
  // A batch of such queries waits this long for the evaluation of a small predecessor, and
  // recheck_threshold for that of a large one.
  Duration small_batch_timeout = std::chrono::milliseconds(1200);
  // The DisclosurePacer holds an answer back at most until this long after its query arrived.
  Duration disclosure_timeout = std::chrono::milliseconds(400);
  // An answer for an index beyond the open cut waits for the next multiple of this on the wall
  // clock, so that the cut moves less often. That saves evaluations of `index=open`
  // (journal/differential-scans.md), but is off because it delays newly sealed windows. Turn it on
  // if clients poll for new indexes, others watch large open windows, and the nodes lack
  // processors.
  Duration disclosure_interval{};
  // The share of the memory limit that caches summaries.
  double cache_fraction = 1.0 / 128;
  // The share of the memory limit that one history may take.
  double response_fraction = 1.0 / 4;
};

}  // namespace trafmat
