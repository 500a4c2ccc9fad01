// Four parallel hash aggregations: packets to links within each slice of a feed; links across the
// slices of a group, and then across groups, within each link bucket; and totals across link
// buckets within each address bucket.
#include "workload/oracle.h"

#include <algorithm>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <deque>
#include <functional>
#include <mutex>
#include <numeric>
#include <thread>

#include "workload/random_hash.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kSlicePacketCount = 1 << 20;
constexpr std::size_t kSlicesPerGroup = 128;
// Each link bucket has a part in each address bucket, and tiny parts would cost a cache miss each.
constexpr std::uint64_t kPacketsPerBucketPair = 1 << 10;

enum Side : std::uint8_t { kSource = 0, kDestination = 1 };

struct [[gnu::packed]] LinkTotal {
  std::uint64_t key;  // Source in the low half, destination in the high half.
  std::uint32_t packet_count;
};

struct AddressTotal {
  std::uint32_t key;
  std::uint32_t degree;
  std::uint64_t packet_count;
};

std::uint32_t get_address(std::uint64_t link_key, Side side) {
  return static_cast<std::uint32_t>(link_key >> (32 * side));
}

std::size_t hash_to_range(std::uint64_t key, std::uint64_t salt, std::size_t range_size) {
  return (get_random_value(key, salt) >> 32) * range_size >> 32;
}

// Entries grouped by the hash of their key.
template <typename Entry>
class BucketedEntries {
 public:
  BucketedEntries() = default;

  template <typename Map, typename Converter>
  BucketedEntries(const Map& map, std::size_t bucket_count, Converter make_entry)
      : entries_(map.size()), offsets_(bucket_count + 1) {
    for (const auto& [key, value] : map) {
      ++offsets_[hash_to_range(key, 0, bucket_count)];
    }
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (const auto& [key, value] : map) {
      entries_[--offsets_[hash_to_range(key, 0, bucket_count)]] = make_entry(key, value);
    }
  }

  [[nodiscard]] std::span<const Entry> get_bucket(std::size_t bucket) const {
    return std::span(entries_).subspan(offsets_[bucket], offsets_[bucket + 1] - offsets_[bucket]);
  }

 private:
  std::vector<Entry> entries_;
  std::vector<std::uint32_t> offsets_;
};

using LinkBuckets = std::vector<std::deque<LinkTotal>>;  // One entry per link and group.
using AddressRuns = std::vector<BucketedEntries<AddressTotal>>;
using LinkCounts = boost::unordered_flat_map<std::uint64_t, std::uint64_t>;

// Keeps the links whose address on sides[0] hashes to `index`, and ranks the addresses of `sides`.
struct Pass {
  std::vector<Side> sides = {kSource, kDestination};
  std::size_t index = 0;
  std::size_t count = 1;
};

LinkTotal make_link_total(std::uint64_t key, std::uint64_t packet_count) {
  return {key, static_cast<std::uint32_t>(packet_count)};
}

void add_links(const auto& links, LinkCounts& counts) {
  for (const LinkTotal& link : links) {
    counts[std::uint64_t{link.key}] += link.packet_count;
  }
}

// Returns `options` with filters of real addresses.
QueryOptions reveal_filters(QueryOptions options, const KeyBytes& key) {
  ReferenceCryptoPan anonymizer(key);
  for (AddressFilter* filter : {&options.source_filter, &options.destination_filter}) {
    for (std::vector<AddressPrefix>* prefixes : {&filter->included, &filter->excluded}) {
      for (AddressPrefix& prefix : *prefixes) {
        prefix.address = anonymizer.reveal_address(prefix.address);
      }
    }
  }
  return options;
}

// Returns the first address of the prefix that a link counts for in the rankings of `side`.
std::uint32_t get_group(std::uint64_t link_key, Side side, const QueryOptions& options) {
  return get_address(link_key, side) & get_prefix_mask(options.group_prefix_length);
}

bool is_link_selected(std::uint64_t link_key, const QueryOptions& options, const Pass& pass) {
  return options.source_filter.accepts(get_address(link_key, kSource)) &&
         options.destination_filter.accepts(get_address(link_key, kDestination)) &&
         hash_to_range(get_group(link_key, pass.sides[0], options), 1, pass.count) == pass.index;
}

// Counts in a small direct-mapped table, so a link has one entry for each time that it was evicted.
std::vector<LinkTotal> count_slice_links(const TrafficGenerator& generator, OffsetRange range,
                                         const QueryOptions& options, const Pass& pass) {
  const bool selects_all_links =
      pass.count == 1 && options.source_filter.empty() && options.destination_filter.empty();
  constexpr std::uint64_t kStepSize = 1 << 14;
  std::vector<PacketHeader> headers;
  std::vector<std::uint64_t> keys(kStepSize);
  std::vector<LinkTotal> table(1 << 15);
  std::vector<LinkTotal> evicted(kStepSize);
  std::vector<LinkTotal> counts;
  const std::uint64_t sequence_end = generator.find_sequence_end(range.end);
  for (std::uint64_t sequence = generator.find_sequence_end(range.begin); sequence < sequence_end;
       sequence += headers.size()) {
    headers.resize(std::min(kStepSize - (sequence % kStepSize), sequence_end - sequence));
    generator.generate_headers(sequence, headers);
    std::size_t key_count = 0;
    for (const PacketHeader& header : headers) {
      const std::uint64_t key = header.source | (std::uint64_t{header.destination} << 32);
      const bool is_selected = selects_all_links || is_link_selected(key, options, pass);
      keys[key_count] = key;
      key_count += header.status == 0 && is_selected ? 1 : 0;
    }
    auto evicted_end = evicted.begin();
    for (const std::uint64_t key : std::span(keys).first(key_count)) {
      LinkTotal& slot = table[hash_to_range(key, 2, table.size())];
      const LinkTotal previous = slot;
      const auto hit_count = static_cast<std::uint32_t>(previous.key == key);
      *evicted_end = previous;
      evicted_end += std::min(std::uint32_t{previous.packet_count}, 1 - hit_count);
      slot = {key, 1 + (hit_count * previous.packet_count)};
    }
    counts.insert(counts.end(), evicted.begin(), evicted_end);
  }
  std::ranges::copy_if(table, std::back_inserter(counts),
                       [](const LinkTotal& link) { return link.packet_count > 0; });
  return counts;
}

void keep_top_entries(Ranking& ranking, std::size_t top_count) {
  std::ranges::sort(ranking, [](const RankedAddress& left, const RankedAddress& right) {
    return std::tie(right.value, left.address) < std::tie(left.value, right.address);
  });
  ranking.resize(std::min(ranking.size(), top_count));
}

// Ties are ordered by anonymized address, so every tie at the cutoff is anonymized.
Ranking rank_addresses(Ranking candidates, const QueryOptions& options, const KeyBytes& key) {
  const std::size_t top_count = options.top_count;
  if (candidates.size() > top_count && top_count > 0) {
    const auto last = candidates.begin() + static_cast<std::ptrdiff_t>(top_count - 1);
    std::ranges::nth_element(candidates, last, std::greater(), &RankedAddress::value);
    std::erase_if(candidates, [cutoff = last->value](const RankedAddress& entry) {
      return entry.value < cutoff;
    });
  }
  ReferenceCryptoPan anonymizer(key);
  for (RankedAddress& entry : candidates) {
    entry.address =
        anonymizer.anonymize_address(entry.address) & get_prefix_mask(options.group_prefix_length);
  }
  keep_top_entries(candidates, top_count);
  return candidates;
}

void run_on_threads(const Oracle& oracle, std::size_t count,
                    const std::function<void(std::size_t)>& function) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(count, oracle.thread_count)) {
    threads.emplace_back([&] {
      for (std::size_t index = next_index++; index < count; index = next_index++) {
        function(index);
      }
    });
  }
}

std::vector<FeedRange> list_slices(const Cut& cut) {
  std::vector<FeedRange> slices;
  for (const auto& [feed, range] : cut) {
    for (std::uint64_t begin = range.begin; begin < range.end; begin += kSlicePacketCount) {
      slices.push_back({feed, {begin, std::min(begin + kSlicePacketCount, range.end)}});
    }
  }
  return slices;
}

class CutSummarizer {
 public:
  CutSummarizer(const Oracle& oracle, const Cut& cut, const QueryOptions& options)
      : oracle_(oracle),
        options_(reveal_filters(options, oracle.key)),
        slices_(list_slices(cut)),
        bucket_count_(
            1 + static_cast<std::size_t>(std::sqrt(count_packets(cut) / kPacketsPerBucketPair))) {}

  Summary compute_summary() && {
    // A LinkTotal is released once it has yielded at most one AddressTotal per side.
    const std::uint64_t max_total_count = 1 + (oracle_.memory_limit_bytes / sizeof(AddressTotal));
    LinkBuckets links(bucket_count_);
    const std::uint64_t entry_count = count_links({}, links, max_total_count / 2);
    if (entry_count <= max_total_count / 2) {
      rank_links({}, links);
    } else {
      const std::size_t pass_count = 1 + (entry_count / max_total_count);
      for (const Side side : {kSource, kDestination}) {
        for (Pass pass{{side}, 0, pass_count}; pass.index < pass_count; ++pass.index) {
          links.assign(bucket_count_, {});
          count_links(pass, links, UINT64_MAX);
          rank_links(pass, links);
        }
      }
    }
    if (options_.count_unique_addresses) {
      summary_.unique_sources = address_counts_[kSource];
      summary_.unique_destinations = address_counts_[kDestination];
    }
    return std::move(summary_);
  }

 private:
  void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& function) const {
    run_on_threads(oracle_, count, function);
  }

  // Returns the number of entries added to `links`. Above `max_entry_count`, it stops early and
  // extrapolates that number to all slices.
  std::uint64_t count_links(const Pass& pass, LinkBuckets& links,
                            std::uint64_t max_entry_count) const {
    std::uint64_t entry_count = 0;
    for (std::size_t begin = 0; begin < slices_.size(); begin += kSlicesPerGroup) {
      const std::size_t end = std::min(begin + kSlicesPerGroup, slices_.size());
      entry_count += count_group_links(std::span(slices_).first(end).subspan(begin), pass, links);
      if (entry_count > max_entry_count) {
        return entry_count * slices_.size() / end;
      }
    }
    return entry_count;
  }

  std::uint64_t count_group_links(std::span<const FeedRange> slices, const Pass& pass,
                                  LinkBuckets& links) const {
    std::vector<BucketedEntries<LinkTotal>> runs(slices.size());
    run_in_parallel(slices.size(), [&](std::size_t index) {
      const auto& [feed, range] = slices[index];
      runs[index] = {count_slice_links(oracle_.generators.at(feed), range, options_, pass),
                     bucket_count_, make_link_total};
    });
    std::atomic<std::uint64_t> entry_count = 0;
    run_in_parallel(bucket_count_, [&](std::size_t bucket) {
      LinkCounts counts(runs.size() * runs.front().get_bucket(bucket).size() / 4);
      for (const auto& run : runs) {
        add_links(run.get_bucket(bucket), counts);
      }
      for (const auto& [key, packet_count] : counts) {
        links[bucket].push_back(make_link_total(key, packet_count));
      }
      entry_count += counts.size();
    });
    return entry_count;
  }

  // Empties the buckets of `links`.
  void rank_links(const Pass& pass, LinkBuckets& links) {
    const std::array<AddressRuns, 2> address_runs = sum_links(links, pass);
    for (const Side side : pass.sides) {
      run_in_parallel(bucket_count_, [&](std::size_t bucket) {
        rank_address_bucket(address_runs[side], bucket, side);
      });
    }
  }

  std::array<AddressRuns, 2> sum_links(LinkBuckets& links, const Pass& pass) {
    std::array<AddressRuns, 2> address_runs = {AddressRuns(bucket_count_),
                                               AddressRuns(bucket_count_)};
    run_in_parallel(bucket_count_, [&](std::size_t bucket) {
      LinkCounts counts(links[bucket].size());
      add_links(std::exchange(links[bucket], {}), counts);
      for (const Side side : pass.sides) {
        address_runs[side][bucket] = total_addresses(counts, side);
      }
      if (pass.sides[0] == kSource) {
        add_link_metrics(counts);
      }
    });
    return address_runs;
  }

  [[nodiscard]] BucketedEntries<AddressTotal> total_addresses(const LinkCounts& counts,
                                                              Side side) const {
    boost::unordered_flat_map<std::uint32_t, AddressTotal> totals(counts.size() / 2);
    for (const auto& [key, packet_count] : counts) {
      const std::uint32_t group = get_group(key, side, options_);
      AddressTotal& total = totals[group];
      total = {group, total.degree + 1, total.packet_count + packet_count};
    }
    return {totals, bucket_count_, [](std::uint32_t, const AddressTotal& total) { return total; }};
  }

  void add_link_metrics(const LinkCounts& counts) {
    std::uint64_t total_packets = 0;
    std::uint64_t max_packets = 0;
    for (const auto& [key, packet_count] : counts) {
      total_packets += packet_count;
      max_packets = std::max(max_packets, packet_count);
    }
    const std::lock_guard lock(mutex_);
    summary_.valid_packets += total_packets;
    summary_.unique_links += counts.size();
    summary_.max_link_packets = std::max(summary_.max_link_packets, max_packets);
  }

  void rank_address_bucket(const AddressRuns& runs, std::size_t bucket, Side side) {
    // Packet count, then degree.
    boost::unordered_flat_map<std::uint32_t, std::array<std::uint64_t, 2>> totals;
    for (const auto& run : runs) {
      for (const AddressTotal& part : run.get_bucket(bucket)) {
        auto& total = totals[part.key];
        total = {total[0] + part.packet_count, total[1] + part.degree};
      }
    }
    const auto rankings = side == kSource
                              ? std::array{&summary_.top_sources, &summary_.top_fan_out}
                              : std::array{&summary_.top_destinations, &summary_.top_fan_in};
    for (std::size_t metric = 0; metric < rankings.size(); ++metric) {
      Ranking candidates;
      const std::uint64_t min_value = get_min_ranked_value(*rankings[metric]);
      for (const auto& [address, total] : totals) {
        if (total[metric] >= min_value) {
          candidates.push_back({address, total[metric]});
        }
      }
      const Ranking top = rank_addresses(std::move(candidates), options_, oracle_.key);
      const std::lock_guard lock(mutex_);
      rankings[metric]->insert(rankings[metric]->end(), top.begin(), top.end());
      keep_top_entries(*rankings[metric], options_.top_count);
    }
    address_counts_[side] += totals.size();
  }

  std::uint64_t get_min_ranked_value(const Ranking& ranking) {
    const std::lock_guard lock(mutex_);
    return ranking.empty() || ranking.size() < options_.top_count ? 0 : ranking.back().value;
  }

  const Oracle& oracle_;
  QueryOptions options_;
  std::vector<FeedRange> slices_;
  std::size_t bucket_count_;
  std::array<std::atomic<std::uint64_t>, 2> address_counts_{};  // Indexed by Side.
  std::mutex mutex_;                                            // Guards summary_.
  Summary summary_;
};

// The packets and bytes of each key, in buckets.
using VolumeSums =
    std::vector<boost::unordered_flat_map<std::uint64_t, std::array<std::uint64_t, 2>>>;

// Adds the selected packets by `get_key(header, details)`. The filters have real addresses.
template <typename KeyFunction>
VolumeSums sum_volume(const Oracle& oracle, const Cut& cut, const QueryOptions& options,
                      KeyFunction get_key) {
  constexpr std::size_t kBucketCount = 256;
  constexpr std::uint64_t kStepSize = 1 << 13;
  const std::vector<FeedRange> slices = list_slices(cut);
  VolumeSums sums(kBucketCount);
  std::vector<std::mutex> mutexes(kBucketCount);
  run_on_threads(oracle, slices.size(), [&](std::size_t slice_index) {
    const auto& [feed, range] = slices[slice_index];
    const TrafficGenerator& generator = oracle.generators.at(feed);
    std::vector<PacketHeader> headers;
    std::vector<PacketDetails> details;
    VolumeSums::value_type slice_sums;
    const std::uint64_t end = generator.find_sequence_end(range.end);
    for (std::uint64_t begin = generator.find_sequence_end(range.begin); begin < end;
         begin += headers.size()) {
      headers.resize(std::min(kStepSize - (begin % kStepSize), end - begin));
      details.resize(headers.size());
      generator.generate_headers(begin, headers);
      generator.generate_details(begin, headers, DetailLevel::kServices, details);
      for (std::size_t index = 0; index < headers.size(); ++index) {
        const PacketHeader header = headers[index];
        if (header.status == 0 && options.source_filter.accepts(header.source) &&
            options.destination_filter.accepts(header.destination)) {
          auto& [packet_count, byte_count] = slice_sums[get_key(header, details[index])];
          ++packet_count;
          byte_count += details[index].length;
        }
      }
    }
    using Entry = std::pair<std::uint64_t, std::array<std::uint64_t, 2>>;
    const BucketedEntries<Entry> entries(slice_sums, kBucketCount,
                                         [](auto key, auto totals) { return Entry(key, totals); });
    for (std::size_t step = 0; step < kBucketCount; ++step) {
      const std::size_t bucket = (step + (slice_index * 37)) % kBucketCount;
      const std::lock_guard lock(mutexes[bucket]);
      for (const auto& [key, totals] : entries.get_bucket(bucket)) {
        auto& sum = sums[bucket][key];
        sum = {sum[0] + totals[0], sum[1] + totals[1]};
      }
    }
  });
  return sums;
}

void rank_by_bytes(const Oracle& oracle, const Cut& cut, const QueryOptions& options,
                   Summary& summary) {
  const std::uint32_t mask = get_prefix_mask(options.group_prefix_length);
  for (const Side side : {kSource, kDestination}) {
    const auto get_key = [=](PacketHeader header, PacketDetails) {
      return (side == kSource ? header.source : header.destination) & mask;
    };
    Ranking candidates;
    summary.valid_bytes = 0;
    for (const auto& bucket :
         sum_volume(oracle, cut, reveal_filters(options, oracle.key), get_key)) {
      for (const auto& [address, totals] : bucket) {
        candidates.push_back({static_cast<std::uint32_t>(address), totals[1]});
        *summary.valid_bytes += totals[1];
      }
    }
    (side == kSource ? summary.top_sources : summary.top_destinations) =
        rank_addresses(std::move(candidates), options, oracle.key);
  }
}

}  // namespace

Summary Oracle::summarize_cut(const Cut& cut, const QueryOptions& options) const {
  Summary summary = CutSummarizer(*this, cut, options).compute_summary();
  if (options.weight == Weight::kBytes) {
    rank_by_bytes(*this, cut, options, summary);
  }
  return summary;
}

std::vector<Oracle::ServiceTotals> Oracle::rank_services(const Cut& cut,
                                                         const QueryOptions& options) const {
  const auto get_key = [](PacketHeader, PacketDetails details) {
    return details.service.get_key();
  };
  std::vector<ServiceTotals> services;
  for (const auto& bucket : sum_volume(*this, cut, reveal_filters(options, key), get_key)) {
    for (const auto& [service, totals] : bucket) {
      services.push_back({service, totals[0], totals[1]});
    }
  }
  std::ranges::sort(services, {}, [&](const ServiceTotals& entry) {
    return std::pair(~(options.weight == Weight::kBytes ? entry.byte_count : entry.packet_count),
                     entry.service);
  });
  return services;
}

}  // namespace trafmat
