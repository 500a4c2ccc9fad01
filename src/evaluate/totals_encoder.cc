#include "evaluate/totals_encoder.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/check.h"
#include "evaluate/totals_format.h"

namespace trafmat {
namespace {

constexpr int kCacheBits = 12;
constexpr std::size_t kMaxStagedCount = std::size_t{1} << 16;

// Hashes again, because the top bits of the hashes in one round can be nearly constant.
std::size_t get_cache_slot(AddressHash hash) { return hash_address(hash) >> (32 - kCacheBits); }

// Entries are counting-sorted into sections: the narrow and the wide entries of each partition.
std::size_t get_section(AddressHash hash, PackedTotals totals) {
  return 2 * (hash >> kHashRemainderBits) + (NarrowEntry::can_encode(totals) ? 0 : 1);
}

}  // namespace

TotalsEncoder::TotalsEncoder(Axis axis, std::span<const std::uint32_t> partition_boundaries)
    : axis_(axis),
      partition_boundaries_(partition_boundaries),
      cached_hashes_(std::size_t{1} << kCacheBits),
      cached_totals_(cached_hashes_.size()),
      staged_(kMaxStagedCount),
      messages_(partition_boundaries.size() - 1) {}

void TotalsEncoder::add_batch(const AddressBatch& batch) {
  if (cached_link_count_ + batch.link_count > kMaxPackedTotals.degree) {
    flush_cache();
  }
  cached_link_count_ += batch.link_count;
  AddressHash* const cached_hashes = cached_hashes_.data();
  PackedTotals* const cached_totals = cached_totals_.data();
  const std::size_t size = batch.size;
  for (std::size_t index = 0; index < size; ++index) {
    const AddressHash hash = batch.hashes[index];
    const std::size_t slot = get_cache_slot(hash);
    const AddressHash old_hash = std::exchange(cached_hashes[slot], hash);
    const PackedTotals old_totals = cached_totals[slot];
    const PackedTotals evicted_totals = __builtin_unpredictable(old_hash == hash) ? 0 : old_totals;
    cached_totals[slot] = old_totals - evicted_totals + batch.totals[index];
    evicted_.hashes[index] = old_hash;
    evicted_.totals[index] = evicted_totals;
  }
  stage_entries({evicted_.hashes.data(), size}, evicted_.totals);
}

void TotalsEncoder::add_totals(AddressHash hash, AddressTotals totals) {
  while (totals != AddressTotals{}) {
    if (staged_count_ == kMaxStagedCount) {
      encode_staged_entries();
    }
    const AddressTotals part = {std::min(totals.packets, WideEntry::kMaxTotals.packets),
                                std::min(totals.degree, WideEntry::kMaxTotals.degree)};
    staged_.hashes[staged_count_] = hash;
    staged_.totals[staged_count_++] = pack_totals(part);
    totals -= part;
  }
}

std::vector<TotalsMessages> TotalsEncoder::finish_messages() && {
  flush_cache();
  encode_staged_entries();
  return std::move(messages_);
}

void TotalsEncoder::flush_cache() {
  stage_entries(cached_hashes_, cached_totals_);
  std::ranges::fill(cached_totals_, 0);
  cached_link_count_ = 0;
}

void TotalsEncoder::stage_entries(std::span<const AddressHash> hashes,
                                  std::span<const PackedTotals> totals) {
  if (staged_count_ + hashes.size() > kMaxStagedCount) {
    encode_staged_entries();
  }
  AddressHash* const staged_hashes = staged_.hashes.get();
  PackedTotals* const staged_totals = staged_.totals.get();
  std::size_t staged_count = staged_count_;
  PackedTotals used_bits = 0;
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    const PackedTotals entry_totals = totals[index];
    staged_hashes[staged_count] = hashes[index];
    staged_totals[staged_count] = entry_totals;
    staged_count += entry_totals != 0 ? 1 : 0;
    used_bits |= entry_totals;
  }
  if (WideEntry::can_encode(used_bits)) {
    staged_count_ = staged_count;
    return;
  }
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    add_totals(hashes[index], unpack_totals(totals[index]));
  }
}

void TotalsEncoder::encode_staged_entries() {
  const std::span hashes(staged_.hashes.get(), std::exchange(staged_count_, 0));
  const PackedTotals* const totals = staged_.totals.get();
  std::array<std::uint32_t, 2 * kAxisPartitionCount> sections = {};  // Counts, then byte offsets.
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    ++sections[get_section(hashes[index], totals[index])];
  }

  const std::uint32_t first_partition = get_totals_partition(axis_, 0);
  std::vector<TotalsBlockHeader> headers;
  std::size_t byte_count = 0;
  for (std::uint32_t index = 0; index < kAxisPartitionCount; ++index) {
    if (sections[2 * index] + sections[2 * index + 1] > 0) {
      headers.push_back({.partition = static_cast<std::uint16_t>(first_partition + index),
                         .narrow_count = sections[2 * index],
                         .wide_count = sections[2 * index + 1]});
      sections[2 * index] = byte_count + sizeof(TotalsBlockHeader);
      sections[2 * index + 1] = sections[2 * index] + headers.back().get_narrow_bytes();
      byte_count += headers.back().get_block_bytes();
    }
  }

  ByteBuffer buffer(byte_count);
  std::uint8_t* const bytes = buffer.data();
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    const AddressHash hash = hashes[index];
    const PackedTotals entry_totals = totals[index];
    std::uint32_t& offset = sections[get_section(hash, entry_totals)];
    std::uint8_t* const output = bytes + offset;
    if (NarrowEntry::can_encode(entry_totals)) {
      offset += 4;
      store_unaligned(output, NarrowEntry::encode_entry(hash, unpack_totals(entry_totals)));
    } else {
      offset += 8;
      store_unaligned(output, WideEntry::encode_entry(hash, unpack_totals(entry_totals)));
    }
  }
  distribute_blocks(headers, std::move(buffer));
}

void TotalsEncoder::distribute_blocks(std::span<const TotalsBlockHeader> headers,
                                      ByteBuffer buffer) {
  std::vector<std::size_t> message_sizes(messages_.size());
  std::size_t offset = 0;
  std::size_t reducer = 0;
  for (const TotalsBlockHeader& header : headers) {
    TRAFMAT_CHECK(partition_boundaries_.front() <= header.partition &&
                  header.partition < partition_boundaries_.back());
    while (header.partition >= partition_boundaries_[reducer + 1]) {
      ++reducer;
    }
    store_unaligned(buffer.data() + offset, header);
    offset += header.get_block_bytes();
    message_sizes[reducer] += header.get_block_bytes();
  }
  const SharedBytes blocks = std::move(buffer).share();
  offset = 0;
  for (reducer = 0; reducer < messages_.size(); offset += message_sizes[reducer++]) {
    if (message_sizes[reducer] > 0) {
      messages_[reducer].push_back(blocks.slice(offset, message_sizes[reducer]));
    }
  }
}

}  // namespace trafmat
