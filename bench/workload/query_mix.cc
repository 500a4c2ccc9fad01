#include "workload/query_mix.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace trafmat {
namespace {

constexpr UnixMicros kLookbackMicros = 20'000'000;
constexpr std::array<double, kAnalystClassCount> kClassPercentages = {55, 20, 14, 10, 1};
constexpr double kLongRankingProbability = 0.2;
constexpr double kByteRankingProbability = 1.0 / 3;
constexpr double kServiceDrillDownProbability = 0.01;
constexpr std::array<std::uint32_t, 3> kPrefixLengths = {32, 24, 16};

bool is_investigator_class(QueryClass query_class) {
  return static_cast<std::size_t>(query_class) >= kAnalystClassCount;
}

}  // namespace

void QueryMix::observe_sealed_ends(UnixMicros now, const std::vector<std::uint64_t>& sealed_ends) {
  if (history_.empty() ? std::ranges::max(sealed_ends) != 0
                       : history_.back().sealed_ends != sealed_ends) {
    history_.push_back({now, sealed_ends});
  }
}

void QueryMix::observe_rankings(const Summary& summary) {
  top_sources_ = summary.top_sources;
  top_destinations_ = summary.top_destinations;
}

QueryClass QueryMix::draw_investigator_class() {
  return static_cast<QueryClass>(draw_integer(kAnalystClassCount, kQueryClassNames.size() - 1));
}

QueryClass QueryMix::draw_class() {
  if (detail_level_ == DetailLevel::kServices &&
      std::bernoulli_distribution(kServiceDrillDownProbability)(random_)) {
    return QueryClass::kDrillDown;
  }
  return static_cast<QueryClass>(
      std::discrete_distribution<>(kClassPercentages.begin(), kClassPercentages.end())(random_));
}

std::optional<SimulatedQuery> QueryMix::draw_query(QueryClass query_class, UnixMicros now,
                                                   std::optional<int> level) {
  const bool needs_prefix =
      query_class == QueryClass::kFilter || query_class == QueryClass::kDrillDown;
  if (history_.empty() || (needs_prefix && top_sources_.empty())) {
    return std::nullopt;
  }
  const int min_level = level.value_or(kMinLevel);
  SimulatedQuery query{.query_class = query_class, .selector = draw_selector(query_class)};
  if (detail_level_ != DetailLevel::kPackets &&
      std::bernoulli_distribution(kByteRankingProbability)(random_)) {
    query.weight = Weight::kBytes;
  }
  query.needs_services =
      detail_level_ == DetailLevel::kServices && query_class == QueryClass::kDrillDown;
  if (query_class == QueryClass::kSingleFeed || query_class == QueryClass::kOldSingleFeed) {
    query.feeds = draw_feeds(1, min_level);
  } else if (query_class == QueryClass::kFeedSubset || query_class == QueryClass::kOldFeedSubset) {
    query.feeds = draw_feeds(draw_integer(2, 8), min_level);
  } else if (needs_prefix) {
    draw_prefix(query);
  }
  const int max_level =
      std::min(static_cast<int>(std::bit_width(get_sealed_end(history_.back(), query))) - 1,
               level.value_or(kMaxLevel));
  if (max_level < min_level) {
    return std::nullopt;
  }
  query.level = static_cast<int>(draw_integer(min_level, max_level));
  if (query.selector == SimulatedSelector::kIndex) {
    query.index = draw_index(query, now);
  } else if (query.selector == SimulatedSelector::kTime) {
    query.time = draw_time(query, now);
  }
  if (std::bernoulli_distribution(kLongRankingProbability)(random_)) {
    query.top_count = kStoredTopCount;
  }
  return query;
}

std::uint64_t QueryMix::get_sealed_end(const Observation& observation,
                                       const SimulatedQuery& query) const {
  const std::vector<std::uint64_t>& ends = observation.sealed_ends;
  if (query.feeds.empty()) {
    return has_uneven_rates_ ? std::ranges::max(ends) : std::ranges::min(ends);
  }
  return ends[std::ranges::max(query.feeds, {}, [&](FeedId feed) { return ends[feed]; })];
}

std::uint64_t QueryMix::draw_integer(std::uint64_t minimum, std::uint64_t maximum) {
  return std::uniform_int_distribution(minimum, maximum)(random_);
}

SimulatedSelector QueryMix::draw_selector(QueryClass query_class) {
  const bool selects_by_time = has_uneven_rates_ || draw_integer(0, 1) == 1;
  switch (query_class) {
    case QueryClass::kNewestMerged:
      return selects_by_time ? SimulatedSelector::kNow : SimulatedSelector::kLatest;
    case QueryClass::kEarlierMerged:
      return selects_by_time ? SimulatedSelector::kTime : SimulatedSelector::kIndex;
    case QueryClass::kSingleFeed:
      return SimulatedSelector::kIndex;
    case QueryClass::kOpenMerged:
      return SimulatedSelector::kOpen;
    case QueryClass::kFeedSubset:
      return SimulatedSelector::kNow;
    default:
      return SimulatedSelector::kTime;
  }
}

void QueryMix::draw_prefix(SimulatedQuery& query) {
  query.filter_parameter =
      static_cast<FilterParameter>(draw_integer(0, kFilterParameterNames.size() - 1));
  const bool is_source = query.filter_parameter == FilterParameter::kSources ||
                         query.filter_parameter == FilterParameter::kExcludeSources;
  const Ranking& ranking = is_source ? top_sources_ : top_destinations_;
  query.prefix = {ranking[draw_integer(0, ranking.size() - 1)].address,
                  kPrefixLengths[draw_integer(0, kPrefixLengths.size() - 1)]};
}

// At least one of the feeds has sealed `min_level`, if any feed has.
std::vector<FeedId> QueryMix::draw_feeds(std::size_t count, int min_level) {
  const std::vector<std::uint64_t>& ends = history_.back().sealed_ends;
  std::vector<FeedId> feeds(ends.size());
  std::iota(feeds.begin(), feeds.end(), 0);
  std::ranges::shuffle(feeds, random_);
  std::ranges::rotate(feeds, std::ranges::find_if(
                                 feeds, [&](FeedId feed) { return ends[feed] >> min_level != 0; }));
  feeds.resize(std::min(count, feeds.size()));
  std::ranges::sort(feeds);
  return feeds;
}

// Draws a window that sealed in the last 20 s, or the newest one if there is none. A merged query
// takes the newest one only if there is no other.
std::uint64_t QueryMix::draw_index(const SimulatedQuery& query, UnixMicros now) {
  const auto first_recent = std::ranges::upper_bound(history_.begin() + 1, history_.end(),
                                                     now - kLookbackMicros, {}, &Observation::time);
  const std::uint64_t newest = (get_sealed_end(history_.back(), query) >> query.level) - 1;
  const std::uint64_t oldest =
      std::min(newest, get_sealed_end(*std::prev(first_recent), query) >> query.level);
  return draw_integer(oldest, query.feeds.empty() && oldest < newest ? newest - 1 : newest);
}

UnixMicros QueryMix::draw_time(const SimulatedQuery& query, UnixMicros now) {
  const auto first_sealed =
      std::ranges::partition_point(history_, [&](const Observation& observation) {
        return get_sealed_end(observation, query) >> query.level == 0;
      });
  const UnixMicros min_time =
      is_investigator_class(query.query_class) && !query.needs_services ? 0 : now - kLookbackMicros;
  return std::uniform_int_distribution(std::max(first_sealed->time, min_time), now)(random_);
}

}  // namespace trafmat
