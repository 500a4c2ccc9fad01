#include "query/volume/marginal.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "common/check.h"

namespace trafmat {
namespace {

using Entry = Marginal::Entry;

constexpr int kHashShift = 128 - kServiceKeyBits;
constexpr std::uint64_t kKeyMask = (std::uint64_t{1} << kServiceKeyBits) - 1;
constexpr Entry kTotalsMask = (Entry{1} << kHashShift) - 1;
constexpr std::uint64_t kMultiplier = 0x9E3779B97F;
constexpr std::uint64_t kInverseMultiplier = [] {
  std::uint64_t inverse = 1;
  for (int bit_count = 1; bit_count < kServiceKeyBits; bit_count *= 2) {
    inverse *= 2 - (kMultiplier * inverse);
  }
  return inverse;
}();

constexpr std::uint64_t hash_key(std::uint64_t key) { return key * kMultiplier & kKeyMask; }
std::uint64_t get_hash(Entry entry) { return entry >> kHashShift; }

KeyedVolume unpack_entry(Entry entry) {
  return {
      get_hash(entry) * kInverseMultiplier & kKeyMask,
      {static_cast<std::uint32_t>(entry), static_cast<std::uint64_t>((entry & kTotalsMask) >> 32)}};
}

// Adds the repetitions of recent keys in a direct-mapped table, which shortens the sort.
class MarginalBuilder {
 public:
  MarginalBuilder(KeyProjection projection, std::size_t max_entry_count) : projection_(projection) {
    entries_.reserve(max_entry_count);
  }

  void add_entries(std::span<const VolumeEntry> entries) {
    std::array<Entry, kMaxVolumeBlockSize> evicted;
    std::size_t evicted_count = 0;
    const KeyProjection projection = projection_;
    Entry* const slots = slots_.data();
    for (const VolumeEntry& entry : entries) {
      const std::uint64_t hash = hash_key(projection.get_key(entry));
      Entry& slot = slots[hash >> (kServiceKeyBits - kSlotBits)];
      const bool is_miss = get_hash(slot) != hash;
      evicted[evicted_count] = slot;
      evicted_count += static_cast<std::size_t>(is_miss) &
                       static_cast<std::size_t>(static_cast<std::uint32_t>(slot) != 0);
      const auto mask = static_cast<Entry>(static_cast<std::int64_t>(is_miss) - 1);
      slot = ((slot & mask) | Entry{hash} << kHashShift) +
             (Entry{entry.byte_count} << 32 | entry.packet_count);
    }
    entries_.insert(entries_.end(), evicted.data(), evicted.data() + evicted_count);
  }

  MarginalPtr finish_marginal(Weight weight) && {
    std::ranges::copy_if(slots_, std::back_inserter(entries_), std::identity());
    return std::make_shared<const Marginal>(std::move(entries_), weight);
  }

 private:
  static constexpr int kSlotBits = 12;

  KeyProjection projection_;
  std::vector<Entry> slots_ = std::vector<Entry>(std::size_t{1} << kSlotBits);
  std::vector<Entry> entries_;
};

}  // namespace

Marginal::Marginal(std::vector<Entry> entries, Weight weight)
    : entries_(std::move(entries)), weight_(weight) {
  static_assert(sizeof(Entry) == sizeof(hwy::uint128_t));
  hwy::Sorter()(reinterpret_cast<hwy::uint128_t*>(entries_.data()), entries_.size(),
                hwy::SortAscending());
  std::size_t last_index = 0;
  Entry sum = entries_.empty() ? 0 : entries_.front() & ~kTotalsMask;
  for (const Entry entry : entries_) {
    const bool is_new = get_hash(sum) != get_hash(entry);
    last_index += static_cast<std::size_t>(is_new);
    sum = (sum & kTotalsMask & static_cast<Entry>(static_cast<std::int64_t>(is_new) - 1)) + entry;
    entries_[last_index] = sum;
    byte_count_ += unpack_entry(entry).totals.byte_count;
  }
  entries_.resize(std::min(entries_.size(), last_index + 1));
  entries_.shrink_to_fit();
  candidates_ = find_candidates(kCachedCandidateCount);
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
    return std::bit_cast<std::uint32_t>(static_cast<float>(static_cast<std::int64_t>(value))) >> 19;
  };
  std::array<std::uint32_t, 1U << 12> class_sizes{};
  for (const Entry entry : entries_) {
    ++class_sizes[get_class(get_value(entry))];
  }
  std::size_t min_class = class_sizes.size();
  for (; min_class > 0 && class_sizes[min_class - 1] <= count; --min_class) {
    count -= class_sizes[min_class - 1];
  }
  Candidates candidates;
  for (const Entry entry : entries_) {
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
  return sizeof(*this) + (entries_.capacity() * sizeof(Entry)) +
         (candidates_->keys.capacity() * sizeof(RankedKey));
}

void Marginal::add_totals(std::span<KeyedVolume> sums) const {
  for (KeyedVolume& sum : sums) {
    const auto entry = std::ranges::lower_bound(entries_, hash_key(sum.key), {}, get_hash);
    if (entry != entries_.end() && get_hash(*entry) == hash_key(sum.key)) {
      sum.totals += unpack_entry(*entry).totals;
    }
  }
}

std::vector<KeyedVolume> Marginal::read_page(std::uint64_t page_index,
                                             std::uint64_t page_count) const {
  const auto find_page = [&](std::uint64_t index) {
    const auto hash = static_cast<std::uint64_t>((Entry{index} << kServiceKeyBits) / page_count);
    return std::ranges::lower_bound(entries_, hash, {}, get_hash);
  };
  const std::span entries(find_page(page_index), find_page(page_index + 1));
  std::vector<KeyedVolume> page(entries.size());
  std::ranges::transform(entries, page.begin(), unpack_entry);
  return page;
}

std::size_t estimate_marginal_bytes(std::size_t entry_count, std::size_t dimension_count) {
  constexpr std::size_t kFixedBytes = std::size_t{384} << 10;
  // One marginal at a time is copied to its final size.
  return kFixedBytes +
         (dimension_count == 0 ? 0 : entry_count * (dimension_count + 1) * sizeof(Entry));
}

Result<std::vector<MarginalPtr>> compute_marginals(const VolumePtr& volume,
                                                   const QueryOptions& options,
                                                   std::span<const Dimension> dimensions,
                                                   VolumeCoverage* coverage) {
  const VolumeSelection selection(options);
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
      TRAFMAT_CHECK(packet_count != 0, "packet_count={} of one entry", entries[0].packet_count);
      finish_marginals();
      start_marginals();
    }
  };
  start_marginals();
  TRAFMAT_TRY(selection.visit_entries(volume, coverage, add_entries));
  finish_marginals();
  return marginals;
}

}  // namespace trafmat
