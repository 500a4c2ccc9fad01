#include "query/rollup/report.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "common/packet_details.h"
#include "common/text.h"
#include "query/explore/ordered_pipeline.h"

namespace trafmat {
namespace {

constexpr std::size_t kConcurrentReadCount = 16;
constexpr std::size_t kRankingCapacity = 512;

using Links = std::vector<RollupLink>;
// Returns the children that must be visited too.
using Visitor = std::function<Task<Result<Links>>(RollupLink)>;

Task<Status> visit_rollups(Links links, Visitor visit) {
  PipelineDepth depth(kConcurrentReadCount);
  while (!links.empty()) {
    const Links level = std::exchange(links, {});
    TRAFMAT_CO_TRY(co_await run_ordered_pipeline<Links>(
        level.size(), depth, [&](std::size_t index) { return visit(level[index]); },
        [&](Links children) -> Task<Status> {
          links.insert(links.end(), children.begin(), children.end());
          co_return Status{};
        }));
  }
  co_return Status{};
}

bool has_expired(const RollupLink& link, const RollupView& view) {
  return (link.tier == RollupTier::kInterval ? link.oldest_sequence : link.sequence) <
         view.sequence_floor;
}

// Records the expired rollups in `view`. Returns the period from their end to the newest rollup's.
Task<Result<TimeRange>> find_recorded_period(const RollupReader& reader, RollupView& view) {
  RollupState& state = view.state;
  UnixMicros end_time = state.next_time;
  const auto select_partly_expired = [&](const RollupLink& link, Links& links) {
    if (has_expired(link, view)) {
      state.record_expiry(link.time);
      return;
    }
    end_time = std::max(end_time, link.time.to);
    if (link.oldest_sequence < view.sequence_floor) {
      links.push_back(link);
    }
  };
  Links roots;
  for (const RollupLink& root : state.roots) {
    select_partly_expired(root, roots);
  }
  TRAFMAT_CO_TRY(co_await visit_rollups(roots, [&](RollupLink link) -> Task<Result<Links>> {
    TRAFMAT_CO_ASSIGN(const RollupHead head, co_await reader.read_head(link.sequence));
    Links children;
    for (const RollupChild& child : head.children) {
      select_partly_expired(child.link, children);
    }
    co_return children;
  }));
  const UnixMicros begin_time = std::max(state.begin_time, state.expired_end);
  co_return TimeRange{begin_time, std::max(begin_time, end_time)};
}

TimeRange clamp_period(TimeRange period, TimeRange limits) {
  return {std::clamp(period.from, limits.from, limits.to),
          std::clamp(period.to, limits.from, limits.to)};
}

// Whether `link` can have a stored interval that overlaps `period`.
bool is_relevant(const RollupLink& link, TimeRange period, const RollupView& view) {
  return period.from < period.to && is_overlapping(link.time, period) && !has_expired(link, view);
}

// Returns the step that has `time`, or the nearest one.
std::size_t find_step(const std::vector<UnixMicros>& times, UnixMicros time) {
  return std::upper_bound(times.begin() + 1, times.end() - 1, time) - times.begin() - 1;
}

RankingMask select_requested_rankings(const ReportRequest& request) {
  RankingMask rankings;
  for (const Axis axis : kAxes) {
    rankings.set(get_ranking_index(axis, request.prefix_length, request.weight));
  }
  return rankings;
}

// What one rollup adds to a report.
struct ReportTerm {
  std::vector<SeriesPoint> series;  // In any order.
  PerAxis<BoundedRanking> rankings;
  RollupHead head;
};

class PeriodCollector {
 public:
  PeriodCollector(const RollupReader& reader, const ReportRequest& request,
                  std::vector<UnixMicros> step_times)
      : reader_(reader.select_rankings(select_requested_rankings(request))),
        request_(request),
        report_{.time = {step_times.front(), step_times.back()},
                .step_times = step_times,
                .steps = std::vector<SeriesPoint>(step_times.size() - 1)} {
    for (std::size_t index = 1; index + 1 < step_times.size(); ++index) {
      if (step_times[index] % kRatePeriodMicros != 0) {
        max_tier_ = RollupTier::kHour;
      }
    }
  }

  Task<Result<PeriodReport>> collect_period(const RollupView& view) {
    // Each rollup is either read for its children or added, and its link tells which.
    Links links = view.state.roots;
    Links terms;
    const auto sort_links = [&](Links candidates) {
      std::erase_if(candidates, [&](const RollupLink& link) {
        const bool is_term = is_relevant(link, report_.time, view) && can_add(link);
        if (is_term) {
          terms.push_back(link);
        }
        return is_term || !is_relevant(link, report_.time, view);
      });
      return candidates;
    };
    TRAFMAT_CO_TRY(
        co_await visit_rollups(sort_links(links), [&](RollupLink link) -> Task<Result<Links>> {
          TRAFMAT_CO_ASSIGN(const RollupHead head, co_await reader_.read_head(link.sequence));
          Links children(head.children.size());
          std::ranges::transform(head.children, children.begin(), &RollupChild::link);
          co_return sort_links(std::move(children));
        }));
    // The bounds depend on the order of addition, and must not vary between requests.
    std::ranges::sort(terms, {}, &RollupLink::sequence);
    PipelineDepth depth(kConcurrentReadCount);
    TRAFMAT_CO_TRY(co_await run_ordered_pipeline<std::shared_ptr<ReportTerm>>(
        terms.size(), depth, [&](std::size_t index) { return read_term(terms[index]); },
        [&](std::shared_ptr<ReportTerm> term) -> Task<Status> {
          co_await reader_.run_on_worker([&] { add_term(*term); });
          co_return Status{};
        }));
    TRAFMAT_CO_TRY(check_lengths());
    co_await reader_.run_on_worker([&] { finish_report(view.state); });
    co_return std::move(report_);
  }

 private:
  [[nodiscard]] bool can_add(const RollupLink& link) const {
    return link.tier == RollupTier::kInterval ||
           (link.tier <= max_tier_ && report_.time.from <= link.time.from &&
            link.time.to <= report_.time.to);
  }

  [[nodiscard]] bool is_selected(FeedId feed) const {
    return !request_.feeds || std::ranges::binary_search(*request_.feeds, feed);
  }

  Task<Result<std::shared_ptr<ReportTerm>>> read_term(RollupLink link) const {
    const auto term = std::make_shared<ReportTerm>();
    TRAFMAT_CO_ASSIGN(term->head, co_await reader_.read_head(link.sequence));
    const auto add_traffic = [&](FeedId, const RollupTraffic& traffic) {
      term->series.insert(term->series.end(), traffic.series.begin(), traffic.series.end());
      for (const Axis axis : kAxes) {
        term->rankings[axis].accumulate_ranking(
            traffic.rankings[get_ranking_index(axis, request_.prefix_length, request_.weight)],
            kRankingCapacity);
      }
    };
    const auto is_feed_selected = std::bind_front(&PeriodCollector::is_selected, this);
    if (std::ranges::all_of(term->head.feeds | std::views::keys, is_feed_selected)) {
      add_traffic(0, term->head.traffic);
    } else {
      TRAFMAT_CO_TRY(co_await reader_.read_feed_traffic(term->head, is_feed_selected, add_traffic));
    }
    co_return term;
  }

  void add_term(const ReportTerm& term) {
    for (const auto& [feed, entry] : term.head.feeds) {
      if (is_selected(feed)) {
        report_.feeds[feed] += entry.totals;
        report_.totals += entry.totals;
      }
    }
    report_.peaks += term.head.peaks;
    for (const Axis axis : kAxes) {
      report_.rankings[axis].accumulate_ranking(term.rankings[axis], kRankingCapacity);
    }
    for (const auto [time, packets, bytes] : term.series) {
      for (SeriesPoint* sum : {&report_.steps[find_step(report_.step_times, time)],
                               &periods_[time / kRatePeriodMicros]}) {
        sum->packets += packets;
        sum->bytes += bytes;
      }
    }
  }

  Status check_lengths() const {
    std::vector<FeedId> feeds;
    for (const auto& [feed, totals] : report_.feeds) {
      if (request_.weight == Weight::kBytes && totals.length_packets < totals.ranked_packets) {
        feeds.push_back(feed);
      }
    }
    if (feeds.empty()) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "feeds={} have packets without lengths from {} to {}, as from .hdr input or "
                      "`collect --detail`; select other feeds or another period",
                      format_id_list(feeds), format_time(report_.time.from),
                      format_time(report_.time.to));
  }

  void finish_report(const RollupState& state) {
    // The limit keeps the bounds below 2^63. No real traffic is as large.
    const std::uint64_t max_length = request_.weight == Weight::kBytes ? kMaxPacketLength : 1;
    for (BoundedRanking& ranking : report_.rankings) {
      ranking.add_unranked_value(
          std::min(report_.totals.get_unranked_packets(), (INT64_MAX / 2) / max_length) *
          max_length);
    }
    report_.p95_period_packets = find_p95_value(&SeriesPoint::packets);
    report_.p95_period_bytes = find_p95_value(&SeriesPoint::bytes);
    for (const TimeRange period : state.lost_periods) {
      if (const TimeRange part = clamp_period(period, report_.time); part.from < part.to) {
        report_.lost_periods.push_back(part);
      }
    }
    for (const auto& [feed, cursor] : state.cursors) {
      if (is_selected(feed) && cursor.pending_time.value_or(INT64_MAX) < report_.time.to) {
        report_.pending_feeds.push_back(feed);
      }
    }
  }

  [[nodiscard]] std::optional<std::uint64_t> find_p95_value(
      std::uint64_t SeriesPoint::* field) const {
    const std::int64_t first = (report_.time.from + kRatePeriodMicros - 1) / kRatePeriodMicros;
    const std::int64_t end = report_.time.to / kRatePeriodMicros;
    if (first >= end) {
      return std::nullopt;
    }
    std::vector<std::uint64_t> values;  // The other periods have no packets.
    for (const auto& [index, sum] : periods_) {
      if (first <= index && index < end) {
        values.push_back(sum.*field);
      }
    }
    const std::int64_t higher_count = (end - first) / 20;
    if (std::cmp_greater_equal(higher_count, values.size())) {
      return 0;
    }
    std::ranges::nth_element(values, values.begin() + higher_count, std::ranges::greater());
    return values[higher_count];
  }

  const RollupReader reader_;
  const ReportRequest& request_;
  RollupTier max_tier_ = RollupTier::kDay;  // Whose series resolve the steps.
  PeriodReport report_;
  absl::flat_hash_map<std::int64_t, SeriesPoint> periods_;  // By multiple of kRatePeriodMicros.
};

// Sums the peaks of the intervals that overlap `period`, by step.
Task<Result<std::vector<RollupPeaks>>> collect_peaks(const RollupReader& reader,
                                                     const RollupView& view,
                                                     const std::vector<UnixMicros>& times,
                                                     TimeRange period) {
  std::vector<RollupPeaks> steps(times.size() - 1);
  // Returns false if the children of `link` must be added instead.
  const auto try_add_peaks = [&](const RollupLink& link, const RollupPeaks& peaks) {
    const std::size_t step = find_step(times, link.time.from);
    if (!is_relevant(link, period, view)) {
      return true;
    }
    if (link.tier != RollupTier::kInterval &&
        (link.time.from < period.from || link.time.to > times[step + 1])) {
      return false;
    }
    steps[step] += peaks;
    return true;
  };
  Links roots = view.state.roots;
  std::erase_if(roots, [&](const RollupLink& root) { return !is_relevant(root, period, view); });
  TRAFMAT_CO_TRY(co_await visit_rollups(roots, [&](RollupLink link) -> Task<Result<Links>> {
    TRAFMAT_CO_ASSIGN(const RollupHead head, co_await reader.read_head(link.sequence));
    Links children;
    if (!try_add_peaks(link, head.peaks)) {
      for (const RollupChild& child : head.children) {
        if (!try_add_peaks(child.link, child.peaks)) {
          children.push_back(child.link);
        }
      }
    }
    co_return children;
  }));
  co_return steps;
}

// States the shifts of which the period `requested` has only a part, since `report` then differs
// from its time range.
void add_divided_shifts(const RollupState& state, TimeRange requested, PeriodReport& report) {
  const TimeRange period{std::min(requested.from, report.time.from),
                         std::max(requested.to, report.time.to)};
  for (const auto& [intervals, frame_times] : state.shifts) {
    if (clamp_period(intervals, period) != intervals ||
        clamp_period(frame_times, period) != frame_times) {
      for (const TimeRange time : {intervals, frame_times}) {
        add_time_range(clamp_period(time, report.time), SIZE_MAX, report.lost_periods);
      }
    }
  }
}

}  // namespace

Task<Result<RollupReport>> read_report(const RollupReader& reader, RollupView view,
                                       const ReportRequest& request, UnixMicros interval) {
  TRAFMAT_CO_ASSIGN(const TimeRange recorded, co_await find_recorded_period(reader, view));
  // After a clock was ahead, `now` includes the intervals that have later times.
  const TimeRange requested{request.time.from, request.ends_now ? INT64_MAX : request.time.to};
  const TimeRange period = clamp_period(requested, recorded);
  TRAFMAT_CO_ASSIGN(std::vector<UnixMicros> times, list_step_times(request, period, interval));
  RollupReport report;
  PeriodCollector current(reader, request, std::move(times));
  TRAFMAT_CO_ASSIGN(report.current, co_await current.collect_period(view));
  add_divided_shifts(view.state, requested, report.current);
  if (const UnixMicros offset = request.compare_offset; offset != 0) {
    const TimeRange earlier = clamp_period({period.from + offset, period.to + offset}, recorded);
    PeriodCollector previous(reader, request, {earlier.from, earlier.to});
    TRAFMAT_CO_ASSIGN(report.previous, co_await previous.collect_period(view));
    add_divided_shifts(view.state, earlier, *report.previous);
  }
  co_return report;
}

Task<Result<std::vector<TimeRange>>> list_stored_intervals(const RollupReader& reader,
                                                           const RollupView& view,
                                                           TimeRange period) {
  std::vector<TimeRange> times;
  const auto select_parents = [&](Links links) {
    std::erase_if(links, [&](const RollupLink& link) { return !is_relevant(link, period, view); });
    std::erase_if(links, [&](const RollupLink& link) {
      if (link.tier == RollupTier::kInterval) {
        times.push_back(link.time);
      }
      return link.tier == RollupTier::kInterval;
    });
    return links;
  };
  TRAFMAT_CO_TRY(co_await visit_rollups(
      select_parents(view.state.roots), [&](RollupLink link) -> Task<Result<Links>> {
        TRAFMAT_CO_ASSIGN(const RollupHead head, co_await reader.read_head(link.sequence));
        Links children(head.children.size());
        std::ranges::transform(head.children, children.begin(), &RollupChild::link);
        co_return select_parents(std::move(children));
      }));
  std::ranges::sort(times, {}, &TimeRange::from);
  co_return times;
}

Task<Status> add_stored_peaks(const RollupReader& reader, const RollupView& view,
                              RollupHead& head) {
  const std::vector<UnixMicros> times = {head.link.time.from, head.link.time.to};
  TRAFMAT_CO_ASSIGN(const std::vector<RollupPeaks> steps,
                    co_await collect_peaks(reader, view, times, head.link.time));
  const RollupPeaks& stored = steps.front();
  for (std::size_t index = 0; index < kPrefixPeakCount; ++index) {
    head.peaks.prefixes[index].upper_bound += stored.prefixes[index].upper_bound;
  }
  const auto add_total = [](const Peak& other, Peak& total) {
    if (total.value != 0 && other.value != 0 && total.sampling_rate != other.sampling_rate) {
      total = {total.get_represented_value() + other.get_represented_value(), kMixedSamplingRates,
               0, total.time};
    } else if (total.value != 0) {
      total.value += other.value;
    }
  };
  add_total(stored.peaks.values.front(), head.peaks.peaks.values.front());
  add_total(stored.peaks.valid_bytes, head.peaks.peaks.valid_bytes);
  co_return Status{};
}

Task<Result<StepPeaks>> read_prefix_peaks(const RollupReader& reader, RollupView view,
                                          std::vector<UnixMicros> times,
                                          std::uint32_t prefix_length, Weight weight) {
  TRAFMAT_CO_ASSIGN(const TimeRange recorded, co_await find_recorded_period(reader, view));
  const TimeRange period = clamp_period({times.front(), times.back()}, recorded);
  TRAFMAT_CO_ASSIGN(const std::vector<RollupPeaks> steps,
                    co_await collect_peaks(reader, view, times, period));
  StepPeaks result{.recorded = recorded};
  for (std::size_t index = 0; index < steps.size(); ++index) {
    if (weight == Weight::kBytes && steps[index].lengthless_cut_count != 0) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the step from={} has packets without lengths; a report with "
                           "weight=bytes names their feeds, and peaks=windows can omit them",
                           format_time(times[index]));
    }
    Peaks& peaks = result.steps.emplace_back(steps[index].get_grouped_peaks(prefix_length, weight));
    peaks.skipped_cut_count += std::ranges::count_if(view.state.lost_periods, [&](TimeRange lost) {
      return is_overlapping(lost, {times[index], times[index + 1]});
    });
    // The packets of a pending feed follow in intervals of their own.
    const bool is_pending = std::ranges::any_of(view.state.cursors, [&](const auto& entry) {
      return is_overlapping({entry.second.pending_time.value_or(INT64_MAX), view.state.next_time},
                            {times[index], times[index + 1]});
    });
    peaks.skipped_cut_count += is_pending ? 1 : 0;
  }
  co_return result;
}

}  // namespace trafmat
