#include "query/rollup/address_counter.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <ranges>
#include <utility>

#include "block/volume/volume_codec.h"
#include "matrix/column_sum.h"
#include "matrix/large_values.h"
#include "matrix/top_selector.h"
#include "query/rollup/prefix_filter.h"

namespace trafmat {
namespace {

// An address in bits 63..32, and a part of its total in bits 31..0.
using Entry = std::uint64_t;

constexpr std::size_t kMinFilteredLinkCount = std::size_t{1} << 15;
constexpr std::size_t kSelectedPrefixCount = 512;
constexpr int kByteUnitBits = 5;
constexpr int kListedShareBits = 12;
constexpr std::size_t kMinListedCount = 128;
constexpr int kCacheBits = 12;  // 32 KiB, which fits the first-level cache.
constexpr std::size_t kCacheSize = std::size_t{1} << kCacheBits;

constexpr std::uint32_t get_address(Entry entry) { return static_cast<std::uint32_t>(entry >> 32); }
constexpr std::uint32_t get_count(Entry entry) { return static_cast<std::uint32_t>(entry); }

// Links whose counts are of one weight. A link can repeat.
struct WeightedLinks {
  Weight weight = Weight::kPackets;
  std::size_t size = 0;
  // Passes batches whose counts sum to less than 2^32. It can be called again.
  std::function<void(const ColumnConsumer&)> stream_batches;

  // Passes parts that fit an AddressBatch.
  template <typename Consumer>
  void stream_parts(Consumer consume) const {
    stream_batches([&](const LinkColumns& links) {
      for (std::size_t offset = 0; offset < links.size; offset += AddressBatch::kMaxSize) {
        consume(links.subspan(offset, std::min(AddressBatch::kMaxSize, links.size - offset)));
      }
    });
  }
};

// The links of volumes, with their bytes as counts.
class ByteColumns {
 public:
  explicit ByteColumns(std::size_t entry_count) { std::ignore = links_.reserve_links(entry_count); }

  void add_entries(std::span<const VolumeEntry> entries) {
    std::uint64_t remainder = 0;
    for (const VolumeEntry& entry : entries) {
      packet_count_ += entry.packet_count;
      remainder += entry.byte_count;
      if (&entry != &entries.back() && (&entry + 1)->link == entry.link) {
        continue;
      }
      while (remainder != 0) {
        if (batch_capacity_ == 0) {
          batch_begins_.push_back(links_.size());
          batch_capacity_ = UINT32_MAX;
        }
        const std::uint64_t count = std::min(remainder, batch_capacity_);
        const MutableLinkColumns output = links_.reserve_links(1);
        *output.sources = get_source(entry.link);
        *output.destinations = get_destination(entry.link);
        *output.counts = static_cast<std::uint32_t>(count);
        links_.set_size(links_.size() + 1);
        remainder -= count;
        batch_capacity_ -= count;
      }
    }
  }

  [[nodiscard]] std::uint64_t get_packet_count() const { return packet_count_; }

  [[nodiscard]] WeightedLinks get_links() const {
    return {Weight::kBytes, links_.size(), [this](const ColumnConsumer& consume) {
              std::size_t end = links_.size();
              for (const std::size_t begin : batch_begins_ | std::views::reverse) {
                consume(links_.get_links().subspan(begin, end - begin));
                end = begin;
              }
            }};
  }

 private:
  ColumnBuffer links_;
  std::vector<std::size_t> batch_begins_;
  std::uint64_t batch_capacity_ = 0;  // The bytes that still fit the last batch.
  std::uint64_t packet_count_ = 0;
};

// The /16 prefixes whose addresses are counted.
struct PrefixSelection {
  PrefixFilter filter;
  std::uint64_t max_rejected_value = 0;
};

// Selects the prefixes with the largest totals. That of a rejected one bounds all within it.
PerAxis<PrefixSelection> select_prefixes(const WeightedLinks& input) {
  // Bytes are rounded up to a larger unit, so that their sums fit 32 bits.
  const int unit_bits = input.weight == Weight::kBytes ? kByteUnitBits : 0;
  const auto convert_to_units = [unit_bits](std::uint64_t value) {
    return (value + (1U << unit_bits) - 1) >> unit_bits;
  };
  PerAxis<PrefixSelection> selections;
  PerAxis<std::vector<std::uint32_t>> histograms;
  std::uint64_t max_unit_count = UINT64_MAX;
  if (input.size >= kMinFilteredLinkCount) {
    max_unit_count = input.size;
    histograms.fill(std::vector<std::uint32_t>(PrefixFilter::kPrefixCount));
    const auto rows = std::make_unique<AddressBatch>();
    input.stream_parts([&](const LinkColumns links) {
      reduce_links(links, {kSourceAxis, UINT32_MAX << PrefixFilter::kHostBits, 1}, *rows);
      for (std::size_t index = 0; index < rows->size; ++index) {
        const std::uint64_t units = convert_to_units(unpack_totals(rows->totals[index]).packets);
        histograms[kSourceAxis][rows->hashes[index] >> PrefixFilter::kHostBits] += units;
        max_unit_count += units;
      }
      std::uint32_t* const columns = histograms[kDestinationAxis].data();
      for (std::size_t index = 0; index < links.size; ++index) {
        columns[links.destinations[index] >> PrefixFilter::kHostBits] +=
            convert_to_units(links.counts[index]);
      }
    });
  }
  for (const Axis axis : kAxes) {
    auto& [filter, max_rejected_value] = selections[axis];
    if (max_unit_count > UINT32_MAX) {  // There is no histogram, or it may have overflowed.
      filter.insert_all();
      continue;
    }
    for (const std::uint32_t prefix : find_large_values(histograms[axis], kSelectedPrefixCount)) {
      filter.insert_address(prefix << PrefixFilter::kHostBits);
      histograms[axis][prefix] = 0;
    }
    max_rejected_value = std::uint64_t{std::reduce(histograms[axis].begin(), histograms[axis].end(),
                                                   0U, std::ranges::max)}
                         << unit_bits;
  }
  return selections;
}

// Reduces the selected links to fewer entries, without a data-dependent branch.
class EntryCollector {
 public:
  explicit EntryCollector(std::size_t link_count)
      : entries_{std::make_unique_for_overwrite<Entry[]>(link_count + 1),
                 std::make_unique_for_overwrite<Entry[]>(link_count + 1)} {}

  // `links` has at most AddressBatch::kMaxSize links.
  void add_links(const LinkColumns& links, const PerAxis<PrefixSelection>& selections) {
    const std::uint32_t total = std::reduce(links.counts, links.counts + links.size);
    if (cached_total_ + total > UINT32_MAX) {
      flush_cache();
    }
    cached_total_ += total;
    total_ += total;
    const auto select_links = [&](Axis axis) {
      return selections[axis].filter.select_links(links, axis, addresses_.data(), counts_.data());
    };
    add_sources(select_links(kSourceAxis));
    add_destinations(select_links(kDestinationAxis));
  }

  void flush_cache() {
    for (Entry& entry : cache_) {
      entries_[kDestinationAxis][sizes_[kDestinationAxis]] = entry;
      sizes_[kDestinationAxis] += std::exchange(entry, 0) != 0 ? 1 : 0;
    }
    cached_total_ = 0;
  }

  [[nodiscard]] std::uint64_t get_total() const { return total_; }
  [[nodiscard]] std::span<Entry> get_entries(Axis axis) {
    return {entries_[axis].get(), sizes_[axis]};
  }

 private:
  // Equal sources are adjacent.
  void add_sources(std::size_t link_count) {
    if (link_count == 0) {
      return;
    }
    reduce_links({addresses_.data(), addresses_.data(), counts_.data(), link_count},
                 {.multiplier = 1}, rows_);
    Entry* const output = entries_[kSourceAxis].get() + sizes_[kSourceAxis];
    for (std::size_t index = 0, size = rows_.size; index < size; ++index) {
      output[index] =
          make_link_key(rows_.hashes[index], unpack_totals(rows_.totals[index]).packets);
    }
    sizes_[kSourceAxis] += rows_.size;
  }

  // A direct-mapped cache adds the links of frequent destinations, and evicts on a collision. The
  // evicted entries are compacted separately, so that no store's address depends on the cache.
  void add_destinations(std::size_t link_count) {
    for (std::size_t index = 0; index < link_count; ++index) {
      const std::uint32_t address = addresses_[index];
      Entry& slot = cache_[hash_address(address) >> (32 - kCacheBits)];
      const Entry cached = slot;
      const Entry kept = cached & -Entry{get_address(cached) == address};
      evicted_[index] = cached ^ kept;
      slot = make_link_key(address, get_count(kept) + counts_[index]);
    }
    Entry* output = entries_[kDestinationAxis].get() + sizes_[kDestinationAxis];
    for (const Entry entry : std::span(evicted_).first(link_count)) {
      *output = entry;
      output += entry != 0 ? 1 : 0;
    }
    sizes_[kDestinationAxis] = output - entries_[kDestinationAxis].get();
  }

  PerAxis<std::unique_ptr<Entry[]>> entries_;
  PerAxis<std::size_t> sizes_ = {};
  std::array<std::uint32_t, AddressBatch::kCapacity> addresses_ = {};
  std::array<std::uint32_t, AddressBatch::kCapacity> counts_ = {};
  std::array<Entry, AddressBatch::kMaxSize> evicted_ = {};
  AddressBatch rows_;
  std::array<Entry, kCacheSize> cache_ = {};
  std::uint64_t cached_total_ = 0;
  std::uint64_t total_ = 0;
};

// Sorts by address into `output`, and overwrites `entries`.
void sort_entries(std::span<Entry> entries, Entry* output) {
  constexpr int kDigitBits = 11;
  constexpr std::size_t kDigitCount = std::size_t{1} << kDigitBits;
  constexpr int kPassCount = 3;
  if (entries.size() < kDigitCount / 8) {
    std::ranges::sort(entries);
    std::ranges::copy(entries, output);
    return;
  }
  const auto get_digit = [](Entry entry, int pass) {
    return (entry >> (32 + (pass * kDigitBits))) % kDigitCount;
  };
  std::array<std::array<std::uint32_t, kDigitCount>, kPassCount> offsets = {};
  for (const Entry entry : entries) {
    for (int pass = 0; pass < kPassCount; ++pass) {
      ++offsets[pass][get_digit(entry, pass)];
    }
  }
  Entry* input = entries.data();
  for (int pass = 0; pass < kPassCount; ++pass) {
    std::exclusive_scan(offsets[pass].begin(), offsets[pass].end(), offsets[pass].begin(), 0U);
    for (const Entry entry : std::span(input, entries.size())) {
      output[offsets[pass][get_digit(entry, pass)]++] = entry;
    }
    std::swap(input, output);
  }
}

// Distinct, increasing addresses. sums[i] is the total of the first i of them.
struct CumulativeTotals {
  std::uint32_t* addresses = nullptr;
  std::uint64_t* sums = nullptr;
  std::size_t size = 0;

  [[nodiscard]] std::uint64_t get_total(std::size_t index) const {
    return sums[index + 1] - sums[index];
  }

  // `entries` must be sorted by address and not empty.
  void assign_entries(std::span<const Entry> entries) {
    std::size_t count = 0;
    std::uint64_t sum = sums[0] = 0;
    std::uint32_t previous = get_address(entries.front());
    for (const Entry entry : entries) {
      count += std::exchange(previous, get_address(entry)) != get_address(entry) ? 1 : 0;
      addresses[count] = previous;
      sums[count + 1] = sum += get_count(entry);
    }
    size = count + 1;
  }

  void group_addresses(std::uint32_t prefix_length) {
    const std::uint32_t mask = UINT32_MAX << (32 - prefix_length);
    std::size_t count = 0;
    std::uint32_t previous = addresses[0] & mask;
    for (std::size_t index = 0, end = size; index < end; ++index) {
      const std::uint32_t prefix = addresses[index] & mask;
      count += std::exchange(previous, prefix) != prefix ? 1 : 0;
      addresses[count] = prefix;
      sums[count + 1] = sums[index + 1];
    }
    size = count + 1;
  }
};

// Lists the totals above `threshold`.
BoundedRanking list_large_totals(const CumulativeTotals totals, std::uint64_t threshold) {
  BoundedRanking ranking;
  std::uint64_t max_unlisted_value = 0;
  for (std::size_t index = 0; index < totals.size; ++index) {
    if (const std::uint64_t total = totals.get_total(index); total > threshold) [[unlikely]] {
      ranking.entries.push_back({totals.addresses[index], total});
    } else {
      max_unlisted_value = std::max(max_unlisted_value, total);
    }
  }
  ranking.max_unlisted_value = max_unlisted_value;
  return ranking;
}

BoundedRanking rank_totals(const CumulativeTotals totals) {
  BoundedRanking ranking = list_large_totals(totals, totals.sums[totals.size] >> kListedShareBits);
  if (ranking.entries.size() >= std::min(kMinListedCount, totals.size)) {
    return ranking;
  }
  TopSelector selector(kMinListedCount + 1);
  for (std::size_t index = 0; index < totals.size; ++index) {
    selector.offer_entry({totals.addresses[index], totals.get_total(index)});
  }
  ranking = {};
  for (const auto [address, total] : selector.get_entries()) {
    ranking.entries.push_back({static_cast<std::uint32_t>(address), total});
  }
  std::ranges::sort(ranking.entries, {}, &BoundedValue::address);
  ranking.truncate_entries(kMinListedCount);
  return ranking;
}

std::vector<std::uint64_t> find_totals(const CumulativeTotals totals,
                                       std::span<const std::uint32_t> addresses,
                                       std::uint32_t sampling_rate) {
  std::vector<std::uint64_t> values(addresses.size());
  for (std::size_t index = 0; index < addresses.size() && totals.size != 0; ++index) {
    std::size_t position = 0;
    for (std::size_t length = totals.size; length > 1; length -= length / 2) {
      position += totals.addresses[position + (length / 2)] <= addresses[index] ? length / 2 : 0;
    }
    if (totals.addresses[position] == addresses[index]) {
      values[index] = totals.get_total(position) * sampling_rate;
    }
  }
  return values;
}

// Sets the rankings and watched values of input.weight, and returns the sum of the counts.
std::uint64_t count_weight(const WeightedLinks& input, std::uint32_t sampling_rate,
                           std::span<const WatchList* const> watch_lists, AddressCounts& counts) {
  PerAxis<PrefixSelection> selections = select_prefixes(input);
  for (const WatchList* watched : watch_lists) {
    for (std::size_t index = 0; index < kRankingCount; ++index) {
      if (get_ranking_weight(index) != input.weight) {
        continue;
      }
      for (const std::uint32_t address : (*watched)[index]) {
        selections[get_ranking_axis(index)].filter.insert_address(address);
      }
    }
  }
  const auto collector = std::make_unique<EntryCollector>(input.size);
  input.stream_parts([&](const LinkColumns& links) { collector->add_links(links, selections); });
  collector->flush_cache();
  const std::size_t max_size = std::max(collector->get_entries(kSourceAxis).size(),
                                        collector->get_entries(kDestinationAxis).size());
  const auto sorted = std::make_unique_for_overwrite<Entry[]>(max_size);
  const auto addresses = std::make_unique_for_overwrite<std::uint32_t[]>(max_size);
  for (const Axis axis : kAxes) {
    const std::span<Entry> entries = collector->get_entries(axis);
    sort_entries(entries, sorted.get());
    CumulativeTotals totals{addresses.get(), entries.data()};
    for (const std::uint32_t prefix_length : kRollupPrefixLengths) {
      const std::size_t index = get_ranking_index(axis, prefix_length, input.weight);
      BoundedRanking& ranking = counts.rankings[index];
      if (!entries.empty()) {
        prefix_length == 32 ? totals.assign_entries({sorted.get(), entries.size()})
                            : totals.group_addresses(prefix_length);
        ranking = rank_totals(totals);
      }
      ranking.max_unlisted_value =
          sampling_rate * std::max(ranking.max_unlisted_value, selections[axis].max_rejected_value);
      for (BoundedValue& entry : ranking.entries) {
        entry.value *= sampling_rate;
      }
      for (std::size_t list = 0; list < watch_lists.size(); ++list) {
        counts.watched_values[list][index] =
            find_totals(totals, (*watch_lists[list])[index], sampling_rate);
      }
    }
  }
  return collector->get_total();
}

}  // namespace

std::size_t estimate_counter_bytes(std::span<const LayerPtr> layers) {
  return std::max(count_stored_links(layers), measure_volumes(layers).entry_count) *
         kCounterBytesPerLink;
}

Result<AddressCounts> count_addresses(std::span<const LayerPtr> layers, std::uint32_t sampling_rate,
                                      std::span<const WatchList* const> watch_lists) {
  AddressCounts counts{.watched_values = std::vector<WatchedValues>(watch_lists.size())};
  const WeightedLinks packets{Weight::kPackets, count_stored_links(layers),
                              [&](const auto& consume) { stream_each_layer(layers, consume); }};
  counts.packet_count = count_weight(packets, sampling_rate, watch_lists, counts);
  ByteColumns bytes(measure_volumes(layers).entry_count);
  if (const VolumePtr volume = sum_volumes(layers)) {
    for (const VolumeRun& run : volume->get_runs()) {
      TRAFMAT_TRY(visit_volume_entries(run, {.keeps_services = false},
                                       [&](auto entries) { bytes.add_entries(entries); }));
    }
  }
  counts.length_packet_count = bytes.get_packet_count();
  counts.byte_count = count_weight(bytes.get_links(), sampling_rate, watch_lists, counts);
  return counts;
}

}  // namespace trafmat
