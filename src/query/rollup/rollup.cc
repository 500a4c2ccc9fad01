#include "query/rollup/rollup.h"

#include <algorithm>

#include "storage/log/metadata/metadata.h"

namespace trafmat {
namespace {

void add_series(const std::vector<SeriesPoint>& input, UnixMicros resolution,
                std::vector<SeriesPoint>& sum) {
  for (const SeriesPoint& point : input) {
    const UnixMicros time = point.time - (point.time % resolution);
    auto entry = std::ranges::lower_bound(sum, time, {}, &SeriesPoint::time);
    if (entry == sum.end() || entry->time != time) {
      entry = sum.insert(entry, {time});
    }
    entry->packets += point.packets;
    entry->bytes += point.bytes;
  }
}

void add_traffic(const RollupTraffic& input, RollupTier tier, std::size_t capacity,
                 RollupTraffic& sum) {
  add_series(input.series, tier == RollupTier::kDay ? kRatePeriodMicros : 1, sum.series);
  for (std::size_t index = 0; index < kRankingCount; ++index) {
    sum.rankings[index].accumulate_ranking(input.rankings[index], capacity);
  }
}

void truncate_ranking(BoundedRanking& ranking, RollupTier tier, std::size_t count,
                      const BoundedRanking* preferred) {
  if (tier != RollupTier::kInterval) {
    ranking.truncate_entries(count, ranking.list_tightest_addresses(count / 2));
  } else if (preferred != nullptr) {
    ranking.truncate_entries(count, preferred->list_addresses());
  } else {
    ranking.truncate_entries(count);
  }
}

// Hours and days are too few to matter for the size of the log.
std::size_t get_entry_factor(RollupTier tier) { return tier == RollupTier::kInterval ? 1 : 2; }

bool is_nearby(TimeRange left, TimeRange right) {
  return is_overlapping({left.from - kMicrosPerMinute, left.to + kMicrosPerMinute}, right);
}

void join_shift(const TimeShift& other, TimeShift& shift) {
  for (TimeRange TimeShift::* field : {&TimeShift::intervals, &TimeShift::frame_times}) {
    shift.*field = {std::min((shift.*field).from, (other.*field).from),
                    std::max((shift.*field).to, (other.*field).to)};
  }
}

}  // namespace

UnixMicros get_tier_period(RollupTier tier) {
  constexpr std::array<UnixMicros, 5> kMinutes = {0, 1, 60, 1440, 46080};
  return kMinutes.at(static_cast<std::size_t>(tier)) * kMicrosPerMinute;
}

std::optional<std::uint32_t> RollupTotals::find_sampling_rate() const {
  if (min_sampling_rate < max_sampling_rate) {
    return std::nullopt;
  }
  return std::max(max_sampling_rate, 1U);
}

RollupTotals& RollupTotals::operator+=(const RollupTotals& other) {
  valid_packets += other.valid_packets;
  represented_packets += other.represented_packets;
  ranked_packets += other.ranked_packets;
  length_packets += other.length_packets;
  valid_bytes += other.valid_bytes;
  represented_bytes += other.represented_bytes;
  loss += other.loss;
  skipped += other.skipped;
  min_sampling_rate = std::min(min_sampling_rate, other.min_sampling_rate);
  max_sampling_rate = std::max(max_sampling_rate, other.max_sampling_rate);
  return *this;
}

Peaks RollupPeaks::get_grouped_peaks(std::uint32_t prefix_length, Weight weight) const {
  Peaks grouped = peaks;
  grouped.skipped_cut_count -= std::min(grouped.skipped_cut_count, late_cut_count);
  for (std::size_t index = 0; index < kPeakMetrics.size(); ++index) {
    const PeakMetric& metric = kPeakMetrics[index];
    Peak& peak = grouped.values[index];
    if (metric.ranking != nullptr && metric.counts_packets &&
        (prefix_length != 32 || weight == Weight::kBytes)) {
      const Axis axis = metric.ranking == &Summary::top_sources ? kSourceAxis : kDestinationAxis;
      const PrefixPeak& prefix =
          prefixes.at(get_ranking_index(axis, prefix_length, weight) - kFirstPrefixRanking);
      const std::uint32_t rate = std::max(prefix.peak.sampling_rate, 1U);
      peak = prefix.peak;
      peak.max_error = (prefix.upper_bound - peak.get_represented_value() + rate - 1) / rate;
    } else if (metric.ranking != nullptr && prefix_length != 32) {
      peak = {};
    }
  }
  return grouped;
}

RollupPeaks& RollupPeaks::operator+=(const RollupPeaks& other) {
  peaks += other.peaks;
  late_cut_count += other.late_cut_count;
  lengthless_cut_count += other.lengthless_cut_count;
  for (std::size_t index = 0; index < prefixes.size(); ++index) {
    prefixes[index].peak.raise_to(other.prefixes[index].peak);
    prefixes[index].upper_bound =
        std::max(prefixes[index].upper_bound, other.prefixes[index].upper_bound);
  }
  return *this;
}

void Rollup::add_child(const Rollup& child) {
  const RollupTier tier = head.link.tier;
  const RollupLink& link = child.head.link;
  if (head.children.empty()) {
    head.link = {tier, link.time, 0, link.oldest_sequence};
  }
  head.link.time = {std::min(head.link.time.from, link.time.from),
                    std::max(head.link.time.to, link.time.to)};
  head.link.oldest_sequence = std::min(head.link.oldest_sequence, link.oldest_sequence);
  head.children.push_back({link, child.head.peaks});
  head.peaks += child.head.peaks;
  if (tier == RollupTier::kDirectory) {
    return;
  }
  for (const auto& [feed, entry] : child.head.feeds) {
    head.feeds[feed].totals += entry.totals;
  }
  add_traffic(child.head.traffic, tier, 2 * get_merged_entry_count(tier), head.traffic);
  for (const auto& [feed, traffic] : child.feed_traffic) {
    add_feed_traffic(feed, traffic);
  }
}

void Rollup::add_feed_traffic(FeedId feed, const RollupTraffic& traffic) {
  const RollupTier tier = head.link.tier;
  add_traffic(traffic, tier, 2 * get_feed_entry_count(tier, head.feeds.size()), feed_traffic[feed]);
}

void Rollup::truncate_rankings(const Rollup* preferred) {
  const RollupTier tier = head.link.tier;
  for (std::size_t index = 0; index < kRankingCount; ++index) {
    truncate_ranking(head.traffic.rankings[index], tier, get_merged_entry_count(tier),
                     preferred == nullptr ? nullptr : &preferred->head.traffic.rankings[index]);
  }
  for (const auto& [feed, traffic] : feed_traffic) {
    truncate_feed_rankings(feed, preferred);
  }
}

void Rollup::truncate_feed_rankings(FeedId feed, const Rollup* preferred) {
  const RollupTier tier = head.link.tier;
  const std::size_t feed_count = std::max(head.feeds.size(), feed_traffic.size());
  for (std::size_t index = 0; index < kRankingCount; ++index) {
    truncate_ranking(feed_traffic[feed].rankings[index], tier,
                     get_feed_entry_count(tier, feed_count, get_ranking_prefix_length(index)),
                     preferred == nullptr ? nullptr : &preferred->get_feed_rankings(feed)[index]);
  }
}

std::size_t Rollup::count_memory_bytes() const {
  std::size_t byte_count = 0;
  for (const auto& [feed, traffic] : feed_traffic) {
    byte_count += trafmat::count_memory_bytes(traffic.rankings) +
                  (traffic.series.capacity() * sizeof(SeriesPoint));
  }
  return byte_count;
}

const BoundedRankings& Rollup::get_feed_rankings(FeedId feed) const {
  static const BoundedRankings kEmpty;
  const auto traffic = feed_traffic.find(feed);
  return traffic == feed_traffic.end() ? kEmpty : traffic->second.rankings;
}

void RollupState::record_shift(TimeShift shift) {
  const auto nearby = std::ranges::find_if(shifts, [&](const TimeShift& other) {
    return is_nearby(other.intervals, shift.intervals) &&
           is_nearby(other.frame_times, shift.frame_times);
  });
  if (nearby != shifts.end()) {
    join_shift(shift, *nearby);
    return;
  }
  shifts.push_back(shift);
  if (shifts.size() > kMaxLostPeriodCount) {
    join_shift(shifts.front(), shifts[1]);
    shifts.erase(shifts.begin());
  }
}

void RollupState::record_expiry(TimeRange time) {
  if (time.to <= next_time) {
    expired_end = std::max(expired_end, time.to);
  } else {
    add_time_range(time, kMaxLostPeriodCount, lost_periods);
  }
}

std::size_t get_merged_entry_count(RollupTier tier) { return 128 * get_entry_factor(tier); }

std::size_t get_feed_entry_count(RollupTier tier, std::size_t feed_count,
                                 std::uint32_t prefix_length) {
  const std::size_t min_count = prefix_length < 24 ? 16 : 24;
  return std::clamp<std::size_t>(512 / std::max<std::size_t>(feed_count, 1), min_count, 128) *
         get_entry_factor(tier);
}

}  // namespace trafmat
