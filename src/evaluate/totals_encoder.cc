#include "evaluate/totals_encoder.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "evaluate/totals_encoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Discards totals that are zero or too large, and returns whether any is too large. The compiler
// vectorizes the loop for each target.
bool encode_narrow_entries(const AddressHash* hashes, const PackedTotals* totals, std::size_t size,
                           std::uint32_t* HWY_RESTRICT entries,
                           std::uint32_t* HWY_RESTRICT blocks) {
  PackedTotals used_bits = 0;
  for (std::size_t index = 0; index < size; ++index) {
    const PackedTotals packed = totals[index];
    const AddressHash hash = hashes[index];
    entries[index] = NarrowEntry::encode_entry(hash, unpack_totals(packed));
    blocks[index] = packed != 0 && NarrowEntry::can_encode(packed) ? hash >> kHashRemainderBits
                                                                   : TotalsEncoder::kDiscardedBlock;
    used_bits |= packed;
  }
  return !NarrowEntry::can_encode(used_bits);
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(encode_narrow_entries);

constexpr int kCacheBits = 12;
// After a batch in which the cache absorbs less than this share, some batches skip the cache.
constexpr std::size_t kMinAbsorbedPercent = 10;
constexpr std::size_t kBypassBatchCount = 15;
// The unfinished messages for all reducers together have about this capacity.
constexpr std::size_t kOpenMessageBytes = std::size_t{1} << 19;
constexpr std::size_t kMinMessageBytes = std::size_t{1} << 14;

// Hashes again, because the top bits of the hashes in one round can be nearly constant.
std::size_t get_cache_slot(AddressHash hash) { return hash_address(hash) >> (32 - kCacheBits); }

}  // namespace

TotalsEncoder::TotalsEncoder(Axis axis, std::span<const std::uint32_t> partition_boundaries)
    : axis_(axis),
      partition_boundaries_(partition_boundaries),
      cached_hashes_(std::size_t{1} << kCacheBits),
      cached_totals_(cached_hashes_.size()),
      open_messages_(partition_boundaries.size() - 1),
      messages_(open_messages_.size()) {}

void TotalsEncoder::add_batch(const AddressBatch& batch) {
  if (bypass_batch_count_ > 0) {
    --bypass_batch_count_;
    append_entries({batch.hashes.data(), batch.size}, batch.totals);
  } else if (add_through_cache(batch) < batch.size * kMinAbsorbedPercent / 100) {
    bypass_batch_count_ = kBypassBatchCount;
  }
}

void TotalsEncoder::add_totals(AddressHash hash, AddressTotals totals) {
  const std::uint32_t block = hash >> kHashRemainderBits;
  while (totals != AddressTotals{}) {
    const AddressTotals part = {std::min(totals.packets, WideEntry::kMaxTotals.packets),
                                std::min(totals.degree, WideEntry::kMaxTotals.degree)};
    totals -= part;
    wide_blocks_.append_entries(std::array{WideEntry::encode_entry(hash, part)}, &block,
                                [this](std::uint32_t full) { finish_block(wide_blocks_, full); });
  }
}

std::vector<TotalsMessages> TotalsEncoder::finish_messages() && {
  flush_cache();
  for (std::uint32_t block = 0; block < kAxisPartitionCount; ++block) {
    finish_block(narrow_blocks_, block);
    finish_block(wide_blocks_, block);
  }
  for (std::size_t reducer = 0; reducer < messages_.size(); ++reducer) {
    if (!open_messages_[reducer].empty()) {
      // Copying drops the spare capacity of the string.
      messages_[reducer].push_back(SharedBytes::copy_from(as_byte_span(open_messages_[reducer])));
    }
  }
  return std::move(messages_);
}

std::size_t TotalsEncoder::add_through_cache(const AddressBatch& batch) {
  if (cached_link_count_ + batch.link_count > kMaxPackedTotals.degree) {
    flush_cache();
  }
  cached_link_count_ += batch.link_count;
  AddressHash* const cached_hashes = cached_hashes_.data();
  PackedTotals* const cached_totals = cached_totals_.data();
  const std::size_t size = batch.size;
  std::size_t absorbed_count = 0;
  for (std::size_t index = 0; index < size; ++index) {
    const AddressHash hash = batch.hashes[index];
    const std::size_t slot = get_cache_slot(hash);
    const AddressHash old_hash = std::exchange(cached_hashes[slot], hash);
    const PackedTotals old_totals = cached_totals[slot];
    const std::uint64_t is_hit = old_hash == hash ? 1 : 0;
    const PackedTotals evicted_totals = old_totals & (is_hit - 1);
    cached_totals[slot] = old_totals - evicted_totals + batch.totals[index];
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
  std::array<std::uint32_t, AddressBatch::kMaxSize> entries;
  std::array<std::uint32_t, AddressBatch::kMaxSize> blocks;
  for (std::size_t begin = 0; begin < hashes.size(); begin += entries.size()) {
    const std::size_t size = std::min(entries.size(), hashes.size() - begin);
    const bool has_wide_totals = HWY_DYNAMIC_DISPATCH(encode_narrow_entries)(
        &hashes[begin], &totals[begin], size, entries.data(), blocks.data());
    narrow_blocks_.append_entries(
        {entries.data(), size}, blocks.data(),
        [this](std::uint32_t full) { finish_block(narrow_blocks_, full); });
    for (std::size_t index = begin; has_wide_totals && index < begin + size; ++index) {
      if (!NarrowEntry::can_encode(totals[index])) [[unlikely]] {
        add_totals(hashes[index], unpack_totals(totals[index]));
      }
    }
  }
}

template <typename Blocks>
void TotalsEncoder::finish_block(Blocks& blocks, std::uint32_t index) {
  const auto entries = blocks.take_entries(index);
  const TotalsBlockHeader header{
      .entry_bytes = sizeof(entries[0]),
      .partition = static_cast<std::uint16_t>(get_totals_partition(axis_, 0) + index),
      .entry_count = static_cast<std::uint32_t>(entries.size())};
  if (entries.empty() || index == kDiscardedBlock) {
    return;
  }
  const auto boundary = std::ranges::upper_bound(partition_boundaries_, header.partition);
  TRAFMAT_CHECK(boundary != partition_boundaries_.begin() &&
                boundary != partition_boundaries_.end());
  const std::size_t reducer = boundary - partition_boundaries_.begin() - 1;
  std::string& message = open_messages_[reducer];
  // A large message is finished instead of reallocated, so its entries are written only once.
  const std::size_t required_bytes = message.size() + sizeof(header) + header.get_payload_bytes();
  if (required_bytes > std::max(message.capacity(), kMinMessageBytes)) {
    messages_[reducer].push_back(SharedBytes::from_string(std::exchange(message, {})));
    // The null terminator fills the allocation.
    message.reserve(
        std::max(std::bit_floor(kOpenMessageBytes / messages_.size()), kMinMessageBytes) - 1);
  }
  message.append(reinterpret_cast<const char*>(&header), sizeof(header));
  message.append(reinterpret_cast<const char*>(entries.data()), header.get_payload_bytes());
}

}  // namespace trafmat
#endif
