#include "query/volume/marginal.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <numeric>
#include <utility>

#include "common/cut.h"

namespace trafmat {
namespace {

using Entry = Marginal::Entry;

constexpr int kHashShift = 128 - kServiceKeyBits;
constexpr std::uint64_t kKeyMask = (std::uint64_t{1} << kServiceKeyBits) - 1;
constexpr Entry kTotalsMask = (Entry{1} << kHashShift) - 1;
constexpr std::size_t kEntriesPerBucket = 2;
constexpr std::size_t kBytesPerBucket = sizeof(std::uint32_t) + sizeof(std::uint16_t);
// Part of the protocol, because it defines the pages.
constexpr std::uint64_t kMultiplier = 0x9E3779B97F;
constexpr std::uint64_t kInverseMultiplier = [] {
  std::uint64_t inverse = 1;
  for (int bit_count = 1; bit_count < kServiceKeyBits; bit_count *= 2) {
    inverse *= 2 - (kMultiplier * inverse);
  }
  return inverse;
}();

constexpr std::uint64_t hash_key(std::uint64_t key) { return key * kMultiplier & kKeyMask; }
constexpr std::uint64_t restore_key(std::uint64_t hash) {
  return hash * kInverseMultiplier & kKeyMask;
}
// Uses bits below those of the bucket index.
constexpr std::uint16_t get_filter_bit(std::uint64_t hash) { return 1U << (hash >> 14) % 16; }
std::uint64_t get_hash(Entry entry) { return entry >> kHashShift; }

VolumeTotals get_totals(Entry entry) {
  return {static_cast<std::uint32_t>(entry),
          static_cast<std::uint64_t>((entry & kTotalsMask) >> 32)};
}

// Adds most repetitions of a key, without a branch on the data.
class MarginalBuilder {
 public:
  MarginalBuilder(Dimension dimension, std::uint32_t prefix_length, std::size_t max_entry_count)
      : dimension_(dimension),
        prefix_mask_(get_prefix_mask(prefix_length)),
        entries_(std::make_unique_for_overwrite<Entry[]>(max_entry_count + 1)),
        slots_(dimension == Dimension::kSource
                   ? 0
                   : std::bit_ceil(std::clamp<std::size_t>(max_entry_count, 2, kMaxSlotCount))) {}

  void add_entries(std::span<const VolumeEntry> entries) {
    const std::uint32_t mask = prefix_mask_;
    if (dimension_ == Dimension::kSource) {
      add_sources(entries);
    } else if (dimension_ == Dimension::kDestination) {
      add_keys(entries, [mask](const VolumeEntry& entry) { return entry.link & mask; });
    } else {
      add_keys(entries, [](const VolumeEntry& entry) { return entry.get_service(); });
    }
  }

  MarginalPtr finish_marginal(Weight weight) && {
    append_used_slots(slots_);
    const std::unique_ptr<Entry[]> entries = std::move(entries_);
    return std::make_shared<const Marginal>(std::span(entries.get(), size_), weight);
  }

 private:
  static constexpr std::size_t kMaxSlotCount = std::size_t{1} << 12;

  // The entries of a source are consecutive, so its totals are a difference of prefix sums.
  void add_sources(std::span<const VolumeEntry> entries) {
    if (entries.empty()) {
      return;
    }
    const std::uint32_t mask = prefix_mask_;
    std::array<KeyedVolume, kMaxVolumeBlockSize> sums;
    KeyedVolume* last = sums.data();
    KeyedVolume sum{get_source(entries.front().link) & mask, {}};
    for (const VolumeEntry& entry : entries) {
      const std::uint64_t key = get_source(entry.link) & mask;
      last += key != std::exchange(sum.key, key) ? 1 : 0;
      sum.totals += {entry.packet_count, entry.byte_count};
      *last = sum;
    }
    VolumeTotals previous;
    Entry* output = &entries_[size_];
    for (const auto& [key, totals] : std::span(sums.data(), last + 1)) {
      *output++ = Entry{hash_key(key)} << kHashShift |
                  Entry{totals.byte_count - previous.byte_count} << 32 |
                  (totals.packet_count - previous.packet_count);
      previous = totals;
    }
    size_ = output - entries_.get();
  }

  // Uses a direct-mapped table, and keeps what that evicts.
  template <typename Projection>
  void add_keys(std::span<const VolumeEntry> entries, Projection get_key) {
    constexpr int kHashOffset = 64 - kServiceKeyBits;
    const int shift = 64 - std::countr_zero(slots_.size());
    Entry* const slots = slots_.data();
    // The previous contents of each slot, without packets unless they were evicted. A store address
    // that depended on a loaded slot would make each load wait for the previous one.
    std::array<Entry, kMaxVolumeBlockSize> evicted;
    for (Entry* next = evicted.data(); const VolumeEntry& entry : entries) {
      const std::uint64_t high_hash = get_key(entry) * (kMultiplier << kHashOffset);
      Entry& slot = slots[high_hash >> shift];
      const auto low = static_cast<std::uint64_t>(slot);
      const auto high = static_cast<std::uint64_t>(slot >> 64);
      const std::uint64_t hit_mask =
          -static_cast<std::uint64_t>((high ^ high_hash) >> kHashOffset == 0);
      *next++ = Entry{high} << 64 | (low & ~hit_mask);
      slot = (Entry{(high & hit_mask) | high_hash} << 64 | (low & hit_mask)) +
             (Entry{entry.byte_count} << 32 | entry.packet_count);
    }
    append_used_slots(std::span(evicted).first(entries.size()));
  }

  void append_used_slots(std::span<const Entry> slots) {
    Entry* output = &entries_[size_];
    for (const Entry& slot : slots) {
      const std::size_t is_used = static_cast<std::uint32_t>(slot) != 0 ? 1 : 0;
      std::memcpy(output, &slot, sizeof(slot));
      output += is_used;
    }
    size_ = output - entries_.get();
  }

  Dimension dimension_;
  std::uint32_t prefix_mask_;
  std::unique_ptr<Entry[]> entries_;
  std::size_t size_ = 0;
  std::vector<Entry> slots_;  // A slot without packets is free.
};

// A value's class is its exponent and the next four bits.
std::uint32_t get_value_class(std::uint64_t value) {
  const auto number =
      static_cast<float>(static_cast<std::int64_t>(std::min(value, std::uint64_t{1} << 62) + 1));
  return (std::bit_cast<std::uint32_t>(number) - std::bit_cast<std::uint32_t>(1.0F)) >> 19;
}
constexpr std::size_t kValueClassCount = 64 << 4;

// Appends the keys of `entries` whose values exceed `bound`. `total` is the sum of all values.
void append_large_keys(std::span<const Entry> entries, std::uint64_t total, std::uint64_t bound,
                       Weight weight, std::vector<RankedKey>& keys) {
  // Usually a bucket has one large key, and the others together are within the bound.
  Entry largest = 0;
  for (const Entry entry : entries) {
    largest = std::max(largest, Entry{get_totals(entry).get_value(weight)} << 64 | get_hash(entry));
  }
  const auto hash = static_cast<std::uint64_t>(largest);
  std::uint64_t value = 0;
  for (const Entry entry : entries) {
    value +=
        get_totals(entry).get_value(weight) & -static_cast<std::uint64_t>(get_hash(entry) == hash);
  }
  if (total - value <= bound) {
    if (value > bound) {
      keys.push_back({restore_key(hash), value});
    }
    return;
  }
  std::vector<Entry> sorted(entries.begin(), entries.end());
  std::ranges::sort(sorted);
  value = 0;
  for (std::size_t index = 0; index < sorted.size(); ++index) {
    value += get_totals(sorted[index]).get_value(weight);
    if (index + 1 == sorted.size() || get_hash(sorted[index + 1]) != get_hash(sorted[index])) {
      if (value > bound) {
        keys.push_back({restore_key(get_hash(sorted[index])), value});
      }
      value = 0;
    }
  }
}

}  // namespace

// A counting sort.
Marginal::Marginal(std::span<const Entry> entries, Weight weight)
    : entries_(std::make_unique_for_overwrite<Entry[]>(entries.size())),
      bucket_begins_((entries.size() / kEntriesPerBucket) + 2),
      bucket_filters_(bucket_begins_.size() - 1),
      weight_(weight) {
  std::vector<std::uint64_t> bucket_values(bucket_begins_.size() - 1);
  std::uint32_t* const begins = bucket_begins_.data();
  std::uint16_t* const filters = bucket_filters_.data();
  std::uint64_t byte_count = 0;
  for (const Entry entry : entries) {
    const std::size_t bucket = find_bucket(get_hash(entry));
    ++begins[bucket];
    filters[bucket] |= get_filter_bit(get_hash(entry));
    bucket_values[bucket] += get_totals(entry).get_value(weight);
    byte_count += get_totals(entry).byte_count;
  }
  byte_count_ = byte_count;
  std::partial_sum(bucket_begins_.begin(), bucket_begins_.end(), bucket_begins_.begin());
  Entry* const output = entries_.get();
  // Finding the positions first lets the cache misses of a step overlap.
  std::array<std::uint32_t, 256> positions;
  for (std::size_t begin = 0; begin < entries.size(); begin += positions.size()) {
    const std::span step =
        entries.subspan(begin, std::min(positions.size(), entries.size() - begin));
    for (std::size_t index = 0; index < step.size(); ++index) {
      positions[index] = --begins[find_bucket(get_hash(step[index]))];
      __builtin_prefetch(output + positions[index], /*rw=*/1);
    }
    for (std::size_t index = 0; index < step.size(); ++index) {
      output[positions[index]] = step[index];
    }
  }
  candidates_ =
      std::make_shared<const Candidates>(select_candidates(bucket_values, kCachedCandidateCount));
}

std::size_t Marginal::find_bucket(std::uint64_t hash) const {
  return (hash >> (kServiceKeyBits - 32)) * (bucket_begins_.size() - 1) >> 32;
}

std::shared_ptr<const Marginal::Candidates> Marginal::find_candidates(std::size_t count) const {
  if (count <= kCachedCandidateCount || candidates_->bound == 0) {
    return candidates_;
  }
  std::vector<std::uint64_t> bucket_values(bucket_begins_.size() - 1);
  for (const Entry entry : std::span(entries_.get(), get_key_count())) {
    bucket_values[find_bucket(get_hash(entry))] += get_totals(entry).get_value(weight_);
  }
  return std::make_shared<const Candidates>(select_candidates(bucket_values, count));
}

// The value of a bucket bounds those of its keys, so only the largest buckets are read.
Marginal::Candidates Marginal::select_candidates(std::span<const std::uint64_t> bucket_values,
                                                 std::size_t count) const {
  Candidates candidates;
  std::vector<RankedKey>& keys = candidates.keys;
  if (get_key_count() <= std::max(count, kMaxFullyListedCount)) {
    keys.resize(get_key_count());
    std::ranges::transform(std::span(entries_.get(), keys.size()), keys.begin(), [&](Entry entry) {
      return RankedKey{restore_key(get_hash(entry)), get_totals(entry).get_value(weight_)};
    });
    return candidates;
  }
  std::array<std::uint32_t, kValueClassCount> class_sizes{};
  for (const std::uint64_t value : bucket_values) {
    ++class_sizes[get_value_class(value)];
  }
  std::uint32_t min_class = kValueClassCount;
  std::size_t bucket_count = 0;
  for (; min_class > 1 && bucket_count + class_sizes[min_class - 1] <= count; --min_class) {
    bucket_count += class_sizes[min_class - 1];
  }
  std::vector<std::uint32_t> buckets(bucket_count + 1);
  std::uint32_t* buckets_end = buckets.data();
  std::uint64_t bound = 0;
  for (std::uint32_t bucket = 0; bucket < bucket_values.size(); ++bucket) {
    const std::uint64_t is_large = get_value_class(bucket_values[bucket]) >= min_class ? 1 : 0;
    *buckets_end = bucket;
    buckets_end += is_large;
    bound = std::max(bound, bucket_values[bucket] & (is_large - 1));
  }
  keys.reserve(bucket_count);
  for (const std::uint32_t bucket : std::span(buckets).first(bucket_count)) {
    append_large_keys(
        {entries_.get() + bucket_begins_[bucket], entries_.get() + bucket_begins_[bucket + 1]},
        bucket_values[bucket], bound, weight_, keys);
  }
  if (keys.size() > count) {
    const auto first_omitted = keys.begin() + static_cast<std::ptrdiff_t>(count);
    std::ranges::nth_element(keys, first_omitted, std::greater(), &RankedKey::value);
    bound = first_omitted->value;
    std::erase_if(keys, [bound](RankedKey key) { return key.value <= bound; });
  }
  candidates.bound = bound;
  return candidates;
}

bool Marginal::is_flat() const {
  constexpr std::ptrdiff_t kMinLargeKeyCount = kDefaultTopCount;
  constexpr std::uint64_t kLargeValueFactor = 4;
  return candidates_->bound != 0 && std::ranges::count_if(candidates_->keys, [&](RankedKey key) {
                                      return key.value > kLargeValueFactor * candidates_->bound;
                                    }) < kMinLargeKeyCount;
}

std::size_t Marginal::get_memory_bytes() const {
  return sizeof(*this) + (get_key_count() * sizeof(Entry)) +
         (bucket_begins_.size() * kBytesPerBucket) +
         (candidates_->keys.capacity() * sizeof(RankedKey));
}

void Marginal::add_totals(std::span<KeyedVolume> sums) const {
  // The cache misses of each loop overlap.
  constexpr std::size_t kStepSize = 256;
  std::array<std::uint32_t, kStepSize> matches;
  std::array<std::span<const Entry>, kStepSize> buckets;
  for (; !sums.empty(); sums = sums.subspan(std::min(kStepSize, sums.size()))) {
    std::size_t match_count = 0;
    for (std::size_t index = 0; index < std::min(kStepSize, sums.size()); ++index) {
      const std::uint64_t hash = hash_key(sums[index].key);
      matches[match_count] = index;
      match_count += (bucket_filters_[find_bucket(hash)] & get_filter_bit(hash)) != 0 ? 1 : 0;
    }
    for (std::size_t match = 0; match < match_count; ++match) {
      const std::uint32_t* const bounds =
          &bucket_begins_[find_bucket(hash_key(sums[matches[match]].key))];
      buckets[match] = {entries_.get() + bounds[0], entries_.get() + bounds[1]};
      __builtin_prefetch(buckets[match].data());
    }
    for (std::size_t match = 0; match < match_count; ++match) {
      KeyedVolume& sum = sums[matches[match]];
      const std::uint64_t hash = hash_key(sum.key);
      VolumeTotals totals;
      for (const Entry entry : buckets[match]) {
        totals += get_totals(
            entry & static_cast<Entry>(-static_cast<std::int64_t>(get_hash(entry) == hash)));
      }
      sum.totals += totals;
    }
  }
}

std::vector<KeyedVolume> Marginal::read_page(std::uint64_t page_index,
                                             std::uint64_t page_count) const {
  const auto get_first_hash = [&](std::uint64_t index) {
    return static_cast<std::uint64_t>((Entry{index} << kServiceKeyBits) / page_count);
  };
  const OffsetRange hashes{get_first_hash(page_index), get_first_hash(page_index + 1)};
  std::vector<KeyedVolume> page;
  for (const Entry entry :
       std::span(entries_.get() + bucket_begins_[find_bucket(hashes.begin)],
                 entries_.get() + bucket_begins_[find_bucket(hashes.end - 1) + 1])) {
    if (hashes.contains(get_hash(entry))) {
      page.push_back({restore_key(get_hash(entry)), get_totals(entry)});
    }
  }
  return page;
}

std::size_t estimate_marginal_bytes(std::size_t entry_count, std::size_t dimension_count) {
  constexpr std::size_t kFixedBytes = std::size_t{384} << 10;
  constexpr std::size_t kBytesPerKey = sizeof(Entry) + (kBytesPerBucket / kEntriesPerBucket);
  // One builder at a time is copied to its marginal, with the value of each bucket.
  constexpr std::size_t kCopyBytesPerKey =
      sizeof(Entry) + (sizeof(std::uint64_t) / kEntriesPerBucket);
  return kFixedBytes + (dimension_count == 0
                            ? 0
                            : entry_count * ((dimension_count * kBytesPerKey) + kCopyBytesPerKey));
}

Result<std::vector<MarginalPtr>> compute_marginals(const VolumePtr& volume,
                                                   const QueryOptions& options,
                                                   std::span<const Dimension> dimensions,
                                                   VolumeCoverage* coverage) {
  const VolumeSelection selection(options, dimensions);
  std::size_t remaining_entry_count =
      measure_volume(selection.restrict_sources(volume)).entry_count;
  std::vector<MarginalPtr> marginals;
  std::vector<MarginalBuilder> builders;
  std::uint64_t packet_count = 0;  // In the builders.
  const auto start_marginals = [&] {
    for (const Dimension dimension : dimensions) {
      builders.emplace_back(dimension, options.group_prefix_length, remaining_entry_count);
    }
    packet_count = 0;
  };
  const auto finish_marginals = [&] {
    for (MarginalBuilder& builder : std::exchange(builders, {})) {
      marginals.push_back(std::move(builder).finish_marginal(options.weight));
    }
  };
  const auto add_entries = [&](std::span<const VolumeEntry> entries) {
    while (true) {
      std::size_t count = 0;
      for (; count < entries.size() && packet_count + entries[count].packet_count <= UINT32_MAX;
           ++count) {
        packet_count += entries[count].packet_count;
      }
      for (MarginalBuilder& builder : builders) {
        builder.add_entries(entries.first(count));
      }
      remaining_entry_count -= count;
      entries = entries.subspan(count);
      if (entries.empty()) {
        return;
      }
      finish_marginals();
      start_marginals();
    }
  };
  // Divides the entries that fit no marginal, as the sum of a link's services may.
  const auto divide_entries = [&](std::span<const VolumeEntry> entries) {
    const auto is_too_large = [](const VolumeEntry& entry) {
      return entry.packet_count > UINT32_MAX;
    };
    for (auto large = std::ranges::find_if(entries, is_too_large); large != entries.end();
         large = std::ranges::find_if(entries, is_too_large)) {
      add_entries({entries.begin(), large});
      for (VolumeEntry remainder = *large; remainder.packet_count != 0;) {
        VolumeEntry part = remainder;
        part.packet_count = std::min<std::uint64_t>(part.packet_count, UINT32_MAX);
        remainder.packet_count -= part.packet_count;
        part.byte_count = std::min(part.byte_count - remainder.packet_count,
                                   part.packet_count * kMaxPacketLength);
        remainder.byte_count -= part.byte_count;
        add_entries({&part, 1});
      }
      entries = {large + 1, entries.end()};
    }
    add_entries(entries);
  };
  start_marginals();
  TRAFMAT_TRY(selection.visit_entries(volume, coverage, divide_entries));
  finish_marginals();
  return marginals;
}

}  // namespace trafmat
