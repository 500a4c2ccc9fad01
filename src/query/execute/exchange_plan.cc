#include "query/execute/exchange_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "query/execute/contenders.h"
#include "query/execute/totals_format.h"

namespace trafmat {
namespace {

// More reducers are used only while each has this much work, in total and per shard that it calls.
constexpr double kMinReducerEntryCount = 1 << 17;
constexpr double kMinMessageEntryCount = 1 << 11;

// The estimated number of entries in each partition.
using PartitionSizes = std::vector<double>;

static_assert(kMinBucketBits >= 32 - kHashRemainderBits, "a bucket must lie in one partition");

// Returns the hashes to exchange on `axis` and adds their entries to `sizes`.
AddressRangeSet select_hashes(std::span<const ShardReport> reports,
                              const std::optional<Contenders>& contenders, Axis axis,
                              PartitionSizes& sizes) {
  if (contenders) {
    std::vector<AddressRange> ranges;
    for (const auto& [hashes, estimated_entry_count] : contenders->ranges) {
      ranges.push_back(hashes);
      sizes[get_totals_partition(axis, hashes.first)] += estimated_entry_count;
    }
    return AddressRangeSet(std::move(ranges));
  }
  double entry_count = 0;
  for (const ShardReport& report : reports) {
    entry_count += report.links.link_count;
    entry_count -= report.dominant_link_counts[axis];
    for (const KeyedTotals& address : report.bounds[axis].known_addresses) {
      entry_count -= address.totals.degree - 1;
    }
  }
  std::fill_n(sizes.begin() + get_totals_partition(axis, 0), kAxisPartitionCount,
              std::max(entry_count, 0.0) / kAxisPartitionCount);
  return AddressRangeSet({AddressRange{}});
}

double count_entries(const PartitionSizes& sizes, std::uint32_t begin, std::uint32_t end) {
  return std::accumulate(sizes.begin() + begin, sizes.begin() + end, 0.0);
}

// Returns the boundaries of at most `weights.size()` parts of partitions [begin, end), with sizes
// in proportion to `weights`.
std::vector<std::uint32_t> split_partitions(const PartitionSizes& sizes, std::uint32_t begin,
                                            std::uint32_t end, const std::vector<double>& weights) {
  const double size_per_weight =
      count_entries(sizes, begin, end) / std::accumulate(weights.begin(), weights.end(), 0.0);
  std::vector<std::uint32_t> boundaries = {begin};
  double preceding_size = sizes[begin];
  double preceding_weight = weights.front();
  for (std::uint32_t partition = begin + 1; partition < end; preceding_size += sizes[partition++]) {
    if (sizes[partition] > 0 && preceding_size > 0 && boundaries.size() < weights.size() &&
        preceding_size + sizes[partition] / 2 >= size_per_weight * preceding_weight) {
      preceding_weight += weights[boundaries.size()];
      boundaries.push_back(partition);
    }
  }
  boundaries.push_back(end);
  return boundaries;
}

// If all shards reduce, each receives as much as it sends, so a slow node with few tiles gets
// little.
std::vector<double> choose_reducer_weights(std::span<const ShardReport> reports,
                                           std::size_t reducer_count) {
  std::vector<double> weights(reducer_count, 1);
  if (reducer_count == reports.size()) {
    std::ranges::transform(reports, weights.begin(),
                           [](const ShardReport& report) { return report.links.link_count + 1; });
  }
  return weights;
}

}  // namespace

ExchangePlan plan_exchange(std::span<const ShardReport> reports, const QueryOptions& options) {
  PartitionSizes sizes(kTotalsPartitionCount);
  PerAxis<AddressRangeSet> hashes;
  std::optional exact_totals = PerAxis<std::vector<KeyedTotals>>();
  for (const Axis axis : kAxes) {
    std::optional<Contenders> contenders = options.count_unique_addresses
                                               ? std::nullopt
                                               : find_contenders(reports, axis, options.top_count);
    hashes[axis] = select_hashes(reports, contenders, axis, sizes);
    if (exact_totals && contenders && contenders->exact_totals) {
      (*exact_totals)[axis] = std::move(*contenders->exact_totals);
    } else {
      exact_totals.reset();
    }
  }

  const double shard_count = reports.size();
  double link_count = 0;
  double min_capacity = HUGE_VAL;
  double max_links_per_capacity = 0;
  for (const ShardReport& report : reports) {
    const double capacity = report.max_round_entry_count;
    link_count += report.links.link_count;
    min_capacity = std::min(min_capacity, capacity);
    max_links_per_capacity = std::max(max_links_per_capacity, report.links.link_count / capacity);
  }
  link_count = std::max(link_count, 1.0);
  // A shard sends in proportion to its links, and every shard's node can act as a reducer.
  const double entry_count = count_entries(sizes, 0, kTotalsPartitionCount);
  const double round_count = std::ceil(std::max({entry_count / link_count * max_links_per_capacity,
                                                 entry_count / (shard_count * min_capacity), 1.0}));
  const double reducer_entry_count =
      std::min(std::max(kMinReducerEntryCount, kMinMessageEntryCount * shard_count), min_capacity);

  const std::vector<std::uint32_t> boundaries =
      split_partitions(sizes, 0, kTotalsPartitionCount,
                       std::vector<double>(static_cast<std::size_t>(round_count), 1));
  std::vector<ExchangeRound> rounds(boundaries.size() - 1);
  for (std::size_t index = 0; index < rounds.size(); ++index) {
    const std::uint32_t begin = boundaries[index];
    const std::uint32_t end = boundaries[index + 1];
    const double round_entry_count = count_entries(sizes, begin, end);
    const double reducer_count =
        std::clamp(std::ceil(round_entry_count / reducer_entry_count), 1.0, shard_count);
    for (const Axis axis : kAxes) {
      rounds[index].selected_hashes[axis] = restrict_to_partitions(hashes[axis], axis, begin, end);
    }
    rounds[index].partition_boundaries =
        split_partitions(sizes, begin, end,
                         choose_reducer_weights(reports, static_cast<std::size_t>(reducer_count)));
    rounds[index].entries_per_link = round_entry_count / link_count;
  }
  if (rounds.size() > kAxes.size()) {
    ExchangeRound combined{hashes, {0}};
    for (const ExchangeRound& round : rounds) {
      combined.partition_boundaries.insert(combined.partition_boundaries.end(),
                                           round.partition_boundaries.begin() + 1,
                                           round.partition_boundaries.end());
    }
    rounds.front().combined_round = std::make_shared<const ExchangeRound>(std::move(combined));
  }
  return {std::move(rounds), std::ranges::any_of(hashes, &AddressRangeSet::is_full),
          std::move(exact_totals)};
}

AddressRangeSet restrict_to_partitions(const AddressRangeSet& hashes, Axis axis,
                                       std::uint32_t begin, std::uint32_t end) {
  const std::uint32_t axis_begin = get_totals_partition(axis, 0);
  begin = std::clamp(begin, axis_begin, axis_begin + kAxisPartitionCount) - axis_begin;
  end = std::clamp(end, axis_begin, axis_begin + kAxisPartitionCount) - axis_begin;
  if (begin >= end) {
    return {};
  }
  return hashes.get_intersection({begin << kHashRemainderBits, (end << kHashRemainderBits) - 1});
}

}  // namespace trafmat
