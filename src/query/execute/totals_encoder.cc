#include "query/execute/totals_encoder.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/execute/totals_encoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;

// Encodes the entries whose totals are narrow and not zero, and returns their number. Sets
// `has_wide_totals`. Accesses whole vectors.
std::size_t encode_narrow_entries(std::span<const AddressHash> hashes, const PackedTotals* totals,
                                  std::uint32_t* entries, std::uint32_t* blocks,
                                  bool& has_wide_totals) {
  constexpr std::uint32_t kNarrowBits = pack_totals(NarrowEntry::kMaxTotals);
  constexpr int kDegreeBits = std::bit_width(NarrowEntry::kMaxTotals.degree);
  std::uint32_t* entries_end = entries;
  Words excess_union = hn::Zero(kTag);
  visit_vectors(hashes.size(), [&](std::size_t index, WordMask in_range) HWY_ATTR {
    Words low;
    Words high;
    load_halves(totals + index, low, high);
    const Words hash = hn::LoadU(kTag, &hashes[index]);
    const Words excess = hn::Or(hn::AndNot(hn::Set(kTag, kNarrowBits), low), high);
    excess_union = hn::Or(excess_union, hn::IfThenElseZero(in_range, excess));
    const WordMask is_encoded =
        hn::And(in_range, hn::AndNot(hn::Eq(low, hn::Zero(kTag)), hn::Eq(excess, hn::Zero(kTag))));
    const Words narrow_totals =
        hn::And(hn::Or(hn::ShiftRight<kPackedDegreeBits - kDegreeBits>(low), low),
                hn::Set(kTag, NarrowEntry::kTotalsMask));
    append_selected(hn::Or(hn::ShiftLeft<NarrowEntry::kTotalsBits>(hash), narrow_totals),
                    is_encoded, entries_end);
    append_selected(hn::ShiftRight<kHashRemainderBits>(hash), is_encoded, blocks);
  });
  has_wide_totals = !hn::AllTrue(kTag, hn::Eq(excess_union, hn::Zero(kTag)));
  return entries_end - entries;
}

// Copies the entries of other hashes to `output`, and returns the sum of those of `hash`.
PackedTotals remove_hash(const AddressBatch& batch, AddressHash hash, AddressBatch& output) {
  const std::size_t size = batch.size;
  PackedTotals sum = 0;
  for (std::size_t index = 0; index < size; ++index) {
    sum += batch.totals[index] & -PackedTotals{batch.hashes[index] == hash};
  }
  std::uint32_t* hashes_end = output.hashes.data();
  visit_vectors(size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    Words low;
    Words high;
    load_halves(&batch.totals[index], low, high);
    const Words hashes = hn::Load(kTag, &batch.hashes[index]);
    const WordMask is_kept = hn::AndNot(hn::Eq(hashes, hn::Set(kTag, hash)), in_range);
    store_halves(compress_lanes(low, is_kept), compress_lanes(high, is_kept),
                 &output.totals[hashes_end - output.hashes.data()]);
    append_selected(hashes, is_kept, hashes_end);
  });
  output.size = hashes_end - output.hashes.data();
  return sum;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(encode_narrow_entries);
HWY_EXPORT(remove_hash);

constexpr int kCacheBits = 12;
// After a batch in which the cache absorbs less than this share, some batches skip the cache.
constexpr std::size_t kMinAbsorbedPercent = 10;
constexpr std::size_t kBypassBatchCount = 15;
constexpr std::size_t kMinDominantPercent = 15;
// The unfinished messages for all reducers together have about this capacity.
constexpr std::size_t kOpenMessageBytes = std::size_t{1} << 19;

// Hashes again, because the top bits of the hashes in one round can be nearly constant.
std::size_t get_cache_slot(AddressHash hash) { return hash_address(hash) >> (32 - kCacheBits); }

// Returns the remainder of an address that probably has most of the entries of a large block.
std::optional<std::uint32_t> find_repeated_remainder(std::span<const NarrowEntry::Word> entries) {
  constexpr std::size_t kMinEntryCount = 64;
  constexpr std::size_t kSampleCount = 4;
  for (std::size_t index = 0; entries.size() >= kMinEntryCount && index < kSampleCount; ++index) {
    const std::uint32_t remainder = NarrowEntry::get_remainder(entries[index]);
    if (remainder == NarrowEntry::get_remainder(entries[entries.size() - 1 - (2 * index)])) {
      return remainder;
    }
  }
  return std::nullopt;
}

// Adds a block in which one wide entry replaces the narrow ones that have `remainder`.
void add_combined_block(std::uint32_t partition, std::span<const NarrowEntry::Word> narrow,
                        std::span<const WideEntry::Word> wide, std::uint32_t remainder,
                        TotalsMessageWriter& writer) {
  std::array<NarrowEntry::Word, kMaxBlockEntryCount + kLinkPadding> other_entries{};
  std::size_t other_count = 0;
  AddressTotals totals;
  for (const NarrowEntry::Word entry : narrow) {
    if (NarrowEntry::get_remainder(entry) == remainder) {
      totals += NarrowEntry::get_totals(entry);
    } else {
      other_entries[other_count++] = entry;
    }
  }
  std::vector<WideEntry::Word> wide_entries(wide.begin(), wide.end());
  wide_entries.push_back(WideEntry::encode_entry(remainder, totals));
  writer.add_block(partition, std::span(other_entries).first(other_count), wide_entries);
}

}  // namespace

TotalsEncoder::TotalsEncoder(Axis axis, std::span<const std::uint32_t> partition_boundaries)
    : axis_(axis),
      partition_boundaries_(partition_boundaries),
      cached_hashes_(std::size_t{1} << kCacheBits),
      cached_totals_(cached_hashes_.size()) {
  const std::size_t reducer_count = partition_boundaries.size() - 1;
  while (writers_.size() < reducer_count) {
    writers_.emplace_back(std::bit_floor(kOpenMessageBytes / reducer_count));
  }
}

void TotalsEncoder::add_batch(const AddressBatch& input) {
  if (cached_link_count_ + input.link_count > kMaxPackedTotals.degree) {
    flush_cache();
  }
  cached_link_count_ += input.link_count;
  const AddressBatch& batch = dominant_hash_ ? add_dominant_entries(input) : input;
  const std::span hashes(batch.hashes.data(), batch.size);
  if (bypass_batch_count_ > 0) {
    --bypass_batch_count_;
    append_entries(hashes, batch.totals);
    return;
  }
  const std::size_t absorbed_count = add_through_cache(hashes, batch.totals.data());
  if (absorbed_count < batch.size * kMinAbsorbedPercent / 100) {
    bypass_batch_count_ = kBypassBatchCount;
  } else if (!dominant_hash_ && absorbed_count > batch.size * kMinDominantPercent / 100) {
    dominant_hash_ = find_dominant_hash(batch);
  }
}

void TotalsEncoder::add_totals(AddressHash hash, AddressTotals totals) {
  const std::uint32_t block = hash >> kHashRemainderBits;
  while (totals != AddressTotals{}) {
    const AddressTotals part = {std::min(totals.packets, WideEntry::kMaxTotals.packets),
                                std::min(totals.degree, WideEntry::kMaxTotals.degree)};
    totals -= part;
    wide_blocks_.append_entries(std::array{WideEntry::encode_entry(hash, part)}, &block,
                                [this](std::uint32_t full) { finish_block(full); });
  }
}

std::vector<TotalsMessages> TotalsEncoder::finish_messages() && {
  flush_cache();
  for (std::uint32_t block = 0; block < kAxisPartitionCount; ++block) {
    finish_block(block);
  }
  std::vector<TotalsMessages> messages;
  messages.reserve(writers_.size());
  for (TotalsMessageWriter& writer : writers_) {
    messages.push_back(std::move(writer).finish_messages());
  }
  return messages;
}

const AddressBatch& TotalsEncoder::add_dominant_entries(const AddressBatch& batch) {
  const AddressHash hash = dominant_hash_.value_or(0);
  const PackedTotals totals = HWY_DYNAMIC_DISPATCH(remove_hash)(batch, hash, remainder_);
  add_through_cache({&hash, 1}, &totals);
  if (batch.size - remainder_.size < batch.size * kMinDominantPercent / 100) {
    dominant_hash_.reset();
    bypass_batch_count_ = 0;
  }
  return remainder_;
}

// Returns the sampled hash that has the most links in the cache.
AddressHash TotalsEncoder::find_dominant_hash(const AddressBatch& batch) const {
  constexpr std::size_t kSampleSize = 16;
  return std::ranges::max(std::span(batch.hashes).first(std::min(kSampleSize, batch.size)), {},
                          [this](AddressHash hash) {
                            return unpack_totals(cached_totals_[get_cache_slot(hash)]).degree;
                          });
}

std::size_t TotalsEncoder::add_through_cache(std::span<const AddressHash> hashes,
                                             const PackedTotals* totals) {
  AddressHash* const cached_hashes = cached_hashes_.data();
  PackedTotals* const cached_totals = cached_totals_.data();
  const std::size_t size = hashes.size();
  std::size_t absorbed_count = 0;
  for (std::size_t index = 0; index < size; ++index) {
    const AddressHash hash = hashes[index];
    const std::size_t slot = get_cache_slot(hash);
    const AddressHash old_hash = std::exchange(cached_hashes[slot], hash);
    const PackedTotals old_totals = cached_totals[slot];
    const std::uint64_t is_hit = old_hash == hash ? 1 : 0;
    const PackedTotals evicted_totals = old_totals & (is_hit - 1);
    cached_totals[slot] = old_totals - evicted_totals + totals[index];
    evicted_.hashes[index] = old_hash;
    evicted_.totals[index] = evicted_totals;
    absorbed_count += is_hit;
  }
  append_entries({evicted_.hashes.data(), size}, evicted_.totals);
  return absorbed_count;
}

void TotalsEncoder::flush_cache() {
  if (std::exchange(cached_link_count_, 0) > 0) {
    append_entries(cached_hashes_, cached_totals_);
    std::ranges::fill(cached_totals_, 0);
  }
}

void TotalsEncoder::append_entries(std::span<const AddressHash> hashes,
                                   std::span<const PackedTotals> totals) {
  std::array<std::uint32_t, AddressBatch::kCapacity> entries;
  std::array<std::uint32_t, AddressBatch::kCapacity> blocks;
  for (std::size_t begin = 0; begin < hashes.size(); begin += AddressBatch::kMaxSize) {
    const std::size_t size = std::min(AddressBatch::kMaxSize, hashes.size() - begin);
    bool has_wide_totals = false;
    const std::size_t entry_count =
        HWY_DYNAMIC_DISPATCH(encode_narrow_entries)(hashes.subspan(begin, size), &totals[begin],
                                                    entries.data(), blocks.data(), has_wide_totals);
    narrow_blocks_.append_entries({entries.data(), entry_count}, blocks.data(),
                                  [this](std::uint32_t full) { finish_block(full); });
    if (!has_wide_totals) {
      continue;
    }
    // Most totals of bytes are wide, so this has no branch on that.
    std::array<WideEntry::Word, AddressBatch::kMaxSize> wide_entries;
    std::size_t wide_count = 0;
    for (std::size_t index = begin; index < begin + size; ++index) {
      if (!WideEntry::can_encode(totals[index])) [[unlikely]] {
        add_totals(hashes[index], unpack_totals(totals[index]));
        continue;
      }
      wide_entries[wide_count] =
          WideEntry::encode_entry(hashes[index], unpack_totals(totals[index]));
      blocks[wide_count] = hashes[index] >> kHashRemainderBits;
      wide_count += NarrowEntry::can_encode(totals[index]) ? 0 : 1;
    }
    wide_blocks_.append_entries({wide_entries.data(), wide_count}, blocks.data(),
                                [this](std::uint32_t full) { finish_block(full); });
  }
}

void TotalsEncoder::finish_block(std::uint32_t index) {
  const std::span narrow = narrow_blocks_.take_entries(index);
  const std::span wide = wide_blocks_.take_entries(index);
  if (narrow.empty() && wide.empty()) {
    return;
  }
  const std::uint32_t partition = get_totals_partition(axis_, 0) + index;
  const auto boundary = std::ranges::upper_bound(partition_boundaries_, partition);
  TRAFMAT_CHECK(boundary != partition_boundaries_.begin() &&
                boundary != partition_boundaries_.end());
  TotalsMessageWriter& writer = writers_[boundary - partition_boundaries_.begin() - 1];
  // A large row or column bypasses the cache if its batches alternate with those of a scan.
  if (const std::optional<std::uint32_t> remainder = find_repeated_remainder(narrow)) {
    add_combined_block(partition, narrow, wide, *remainder, writer);
  } else {
    writer.add_block(partition, narrow, wide);
  }
}

}  // namespace trafmat
#endif
