#include "query/volume/marginal.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <random>
#include <utility>

namespace trafmat {
namespace {

using Entry = Marginal::Entry;

constexpr int kKeyShift = 128 - kServiceKeyBits;
constexpr Entry kTotalsMask = (Entry{1} << kKeyShift) - 1;
constexpr std::size_t kEntriesPerBucket = 2;
constexpr std::size_t kPrefetchDistance = 16;

// Traffic must not be able to choose colliding keys.
const std::uint64_t kHashFactor = std::mt19937_64(std::random_device()())() | 1;

std::uint32_t hash_key(std::uint64_t key) {
  const std::uint64_t product = key * kHashFactor;
  return (product ^ product >> 32) * 0x9E3779B97F4A7C15 >> 32;
}

std::uint64_t get_key(Entry entry) { return entry >> kKeyShift; }

KeyedVolume unpack_entry(Entry entry) {
  return {
      get_key(entry),
      {static_cast<std::uint32_t>(entry), static_cast<std::uint64_t>((entry & kTotalsMask) >> 32)}};
}

// Adds entries by key, in a hash table of indexes with linear probing.
class MarginalBuilder {
 public:
  static constexpr std::size_t kMinSlotsPerKey = 2;

  MarginalBuilder(KeyProjection projection, std::size_t max_entry_count)
      : projection_(projection),
        entries_(std::make_unique_for_overwrite<Entry[]>(max_entry_count + 1)),
        max_slot_count_(std::bit_ceil(kMinSlotsPerKey * (max_entry_count + 1))) {}

  // There are at most kMaxVolumeBlockSize `entries`.
  void add_entries(std::span<const VolumeEntry> entries) {
    if (entries.empty()) {
      return;
    }
    // Consecutive entries often have the same key.
    std::array<Entry, kMaxVolumeBlockSize> sums;
    const KeyProjection projection = projection_;
    std::size_t last_index = 0;
    std::uint64_t previous_key = projection.get_key(entries.front());
    VolumeTotals totals;
    for (const VolumeEntry& entry : entries) {
      const std::uint64_t key = projection.get_key(entry);
      const std::uint64_t is_new = key != std::exchange(previous_key, key) ? 1 : 0;
      last_index += is_new;
      totals = {(totals.packet_count & (is_new - 1)) + entry.packet_count,
                (totals.byte_count & (is_new - 1)) + entry.byte_count};
      sums[last_index] =
          Entry{key} << kKeyShift | Entry{totals.byte_count} << 32 | totals.packet_count;
    }
    add_sums(std::span(sums).first(last_index + 1));
  }

  MarginalPtr finish_marginal(Weight weight) && {
    slots_ = decltype(slots_)();
    return std::make_shared<const Marginal>(std::span(entries_.get(), key_count_), weight);
  }

 private:
  static constexpr std::uint32_t kFreeSlot = UINT32_MAX;

  void add_sums(std::span<const Entry> sums) {
    if (kMinSlotsPerKey * (key_count_ + sums.size()) > slots_.size()) {
      grow_slots(kMinSlotsPerKey * (key_count_ + sums.size()));
    }
    const std::size_t mask = slots_.size() - 1;
    std::uint32_t* const slots = slots_.data();
    Entry* const entries = entries_.get();
    std::array<std::uint32_t, kMaxVolumeBlockSize + kPrefetchDistance> first_slots;
    std::fill_n(std::ranges::transform(sums, first_slots.begin(),
                                       [mask](Entry sum) { return hash_key(get_key(sum)) & mask; })
                    .out,
                kPrefetchDistance, 0);
    std::uint32_t key_count = key_count_;
    for (std::size_t position = 0; position < sums.size(); ++position) {
      __builtin_prefetch(slots + first_slots[position + kPrefetchDistance]);
      const Entry sum = sums[position];
      // A free slot refers to this candidate, so that only a collision takes a branch.
      entries[key_count] = sum & ~kTotalsMask;
      std::size_t slot = first_slots[position];
      std::uint32_t index = std::min(slots[slot], key_count);
      while (get_key(entries[index]) != get_key(sum)) [[unlikely]] {
        slot = (slot + 1) & mask;
        index = std::min(slots[slot], key_count);
      }
      slots[slot] = index;
      entries[index] += sum & kTotalsMask;
      key_count += index == key_count ? 1 : 0;
    }
    key_count_ = key_count;
  }

  void grow_slots(std::size_t min_slot_count) {
    constexpr std::size_t kGrowthFactor = 8;
    slots_ = decltype(slots_)();
    slots_.assign(std::min(kGrowthFactor * std::bit_ceil(min_slot_count), max_slot_count_),
                  kFreeSlot);
    const std::size_t mask = slots_.size() - 1;
    for (std::uint32_t index = 0; index < key_count_; ++index) {
      std::size_t slot = hash_key(get_key(entries_[index])) & mask;
      while (slots_[slot] != kFreeSlot) {
        slot = (slot + 1) & mask;
      }
      slots_[slot] = index;
    }
  }

  KeyProjection projection_;
  std::unique_ptr<Entry[]> entries_;  // In the order of their first occurrence.
  std::uint32_t key_count_ = 0;
  std::size_t max_slot_count_;
  std::vector<std::uint32_t> slots_;
};

}  // namespace

// A counting sort.
Marginal::Marginal(std::span<const Entry> entries, Weight weight)
    : entries_(std::make_unique_for_overwrite<Entry[]>(entries.size())),
      bucket_begins_((entries.size() / kEntriesPerBucket) + 2),
      weight_(weight) {
  for (const Entry entry : entries) {
    ++bucket_begins_[find_bucket(get_key(entry))];
    byte_count_ += unpack_entry(entry).totals.byte_count;
  }
  std::partial_sum(bucket_begins_.begin(), bucket_begins_.end(), bucket_begins_.begin());
  for (const Entry entry : entries) {
    entries_[--bucket_begins_[find_bucket(get_key(entry))]] = entry;
  }
  candidates_ = find_candidates(kCachedCandidateCount);
}

std::size_t Marginal::find_bucket(std::uint64_t key) const {
  return hash_key(key) * (bucket_begins_.size() - 1) >> 32;
}

std::shared_ptr<const Marginal::Candidates> Marginal::find_candidates(std::size_t count) const {
  if (candidates_ && count <= kCachedCandidateCount) {
    return candidates_;
  }
  // A value's class is its exponent and the next four bits.
  const auto get_value = [this](Entry entry) {
    return unpack_entry(entry).totals.get_value(weight_);
  };
  const auto get_class = [](std::uint64_t value) {
    const auto number =
        static_cast<float>(static_cast<std::int64_t>(std::max<std::uint64_t>(value, 1)));
    return (std::bit_cast<std::uint32_t>(number) - std::bit_cast<std::uint32_t>(1.0F)) >> 19;
  };
  std::array<std::uint32_t, 64 << 4> class_sizes{};
  for (const Entry entry : get_entries()) {
    ++class_sizes[get_class(get_value(entry))];
  }
  std::size_t min_class = class_sizes.size();
  for (; min_class > 0 && class_sizes[min_class - 1] <= count; --min_class) {
    count -= class_sizes[min_class - 1];
  }
  Candidates candidates;
  for (const Entry entry : get_entries()) {
    if (const std::uint64_t value = get_value(entry); get_class(value) >= min_class) {
      candidates.keys.push_back({unpack_entry(entry).key, value});
    } else {
      candidates.bound = std::max(candidates.bound, value);
    }
  }
  return std::make_shared<const Candidates>(std::move(candidates));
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
         (bucket_begins_.size() * sizeof(std::uint32_t)) +
         (candidates_->keys.capacity() * sizeof(RankedKey));
}

void Marginal::add_totals(std::span<KeyedVolume> sums) const {
  // The cache misses of a step overlap.
  constexpr std::size_t kStepSize = 64;
  std::array<std::span<const Entry>, kStepSize> buckets;
  for (; !sums.empty(); sums = sums.subspan(std::min(kStepSize, sums.size()))) {
    const std::size_t size = std::min(kStepSize, sums.size());
    for (std::size_t index = 0; index < size; ++index) {
      const std::uint32_t* const bounds = &bucket_begins_[find_bucket(sums[index].key)];
      buckets[index] = {entries_.get() + bounds[0], entries_.get() + bounds[1]};
      __builtin_prefetch(buckets[index].data());
    }
    for (std::size_t index = 0; index < size; ++index) {
      for (const Entry entry : buckets[index]) {
        sums[index].totals += unpack_entry(get_key(entry) == sums[index].key ? entry : 0).totals;
      }
    }
  }
}

std::vector<KeyedVolume> Marginal::read_page(std::uint64_t page_index,
                                             std::uint64_t page_count) const {
  // Part of the protocol, unlike hash_key().
  constexpr std::uint64_t kPageHashFactor = 0x9E3779B97F;
  const auto get_first_hash = [&](std::uint64_t index) {
    return static_cast<std::uint64_t>((Entry{index} << kServiceKeyBits) / page_count);
  };
  const std::uint64_t first_hash = get_first_hash(page_index);
  const std::uint64_t hash_count = get_first_hash(page_index + 1) - first_hash;
  std::vector<KeyedVolume> page;
  for (const Entry entry : get_entries()) {
    const std::uint64_t hash =
        get_key(entry) * kPageHashFactor % (std::uint64_t{1} << kServiceKeyBits);
    if (hash - first_hash < hash_count) {
      page.push_back(unpack_entry(entry));
    }
  }
  return page;
}

std::size_t estimate_marginal_bytes(std::size_t entry_count, std::size_t dimension_count) {
  constexpr std::size_t kFixedBytes = std::size_t{384} << 10;
  // A builder's slots take at most as much as its entries. The marginal replaces them.
  constexpr std::size_t kBytesPerKey =
      2 * sizeof(Entry) + sizeof(std::uint32_t) / kEntriesPerBucket;
  return kFixedBytes + (entry_count * dimension_count * kBytesPerKey);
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
      builders.emplace_back(KeyProjection(dimension, options.group_prefix_length),
                            remaining_entry_count);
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
