#include "block/volume/volume_builder.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <utility>

#include "block/codec/slice.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxSlotCount = std::size_t{1} << 15;
constexpr std::size_t kStepSize = 128;
constexpr std::size_t kPrefetchDistance = 32;
constexpr int kPacketBits = kMinLevel + 1;
constexpr std::uint64_t kPacketMask = (std::uint64_t{1} << kPacketBits) - 1;
// A fragment has at most one slot per packet.
constexpr int kSlotIndexBits = kBlockLevel;

}  // namespace

VolumeBuilder::VolumeBuilder(std::uint64_t valid_begin, std::size_t expected_header_count)
    : valid_begin_(valid_begin),
      slice_offset_(valid_begin),
      table_(std::bit_ceil(std::clamp<std::size_t>(expected_header_count, 2, kMaxSlotCount))) {}

std::size_t VolumeBuilder::add_packets(std::span<const PacketHeader> headers, DetailSpan details,
                                       std::uint64_t valid_offset) {
  if (valid_offset >> kMinLevel != slice_offset_ >> kMinLevel) {
    flush_table();
    slice_offset_ = valid_offset;
    fragments_.resize(get_fragment_count({valid_begin_, valid_offset + 1}));
    // A fragment that has filled a slice usually fills all, and growing it would copy the slots.
    fragments_.back().reserve(get_window_size(kBlockLevel) / 2);
  }
  const std::uint64_t slice = get_slice_index(
      {std::max(valid_begin_, align_to_window(valid_offset, kBlockLevel))}, valid_offset);
  const int shift = 64 - std::countr_zero(table_.size());
  Slot* const table = table_.data();
  std::array<Slot, kStepSize> packets;
  std::array<Slot*, kStepSize> slots;
  std::array<Slot, kStepSize> evicted;
  std::size_t invalid_count = 0;
  for (std::size_t begin = 0; begin < headers.size(); begin += kStepSize) {
    // Between two batches, other work evicts the table from the cache.
    std::size_t packet_count = 0;
    for (std::size_t index = begin; index < std::min(begin + kStepSize, headers.size()); ++index) {
      const PacketHeader& header = headers[index];
      const std::uint64_t length = std::min(+details[index].length, kMaxPacketLength);
      const LinkKey link = make_link_key(header.source, header.destination);
      const std::uint64_t tag = details[index].service.get_key() << VolumeEntry::kSliceBits | slice;
      Slot* const slot =
          &table[((link + (tag * 0xD6E8FEB86659FD93)) * 0x9E3779B97F4A7C15) >> shift];
      __builtin_prefetch(slot, /*rw=*/1);
      slots[packet_count] = slot;
      packets[packet_count] = {link, tag, length << kPacketBits | 1};
      const auto is_invalid = static_cast<std::size_t>(header.status != 0);
      invalid_count += is_invalid;
      packet_count += static_cast<std::size_t>(length != 0) & ~is_invalid;
    }
    std::size_t evicted_count = 0;
    for (std::size_t index = 0; index < packet_count; ++index) {
      const auto [link, tag, totals] = packets[index];
      const Slot previous = *slots[index];
      const auto is_miss = static_cast<std::uint64_t>(
          ((previous.link ^ link) | (previous.service_and_slice ^ tag)) != 0);
      evicted[evicted_count] = previous;
      evicted_count += is_miss & static_cast<std::uint64_t>(previous.totals != 0);
      *slots[index] = {link, tag, (previous.totals & (is_miss - 1)) + totals};
    }
    fragments_.back().insert(fragments_.back().end(), evicted.data(),
                             evicted.data() + evicted_count);
  }
  return headers.size() - invalid_count;
}

void VolumeBuilder::flush_table() {
  std::size_t used_count = 0;
  for (const Slot slot : table_) {
    table_[used_count] = slot;
    used_count += slot.totals != 0 ? 1 : 0;
  }
  fragments_.back().insert(fragments_.back().end(), table_.data(), table_.data() + used_count);
  std::ranges::fill(table_, Slot{});
}

void VolumeBuilder::encode_slots(const Slots& slots, const CryptoPan* crypto_pan,
                                 const TileSplitter* splitter, std::span<VolumeEncoder> encoders) {
  if (slots.empty()) {
    return;
  }
  const auto keys = std::make_unique_for_overwrite<hwy::uint128_t[]>(slots.size());
  for (std::size_t begin = 0; begin < slots.size(); begin += kStepSize) {
    std::array<LinkKey, kStepSize> links;
    const std::size_t size = std::min(kStepSize, slots.size() - begin);
    std::ranges::transform(std::span(slots).subspan(begin, size), links.begin(), &Slot::link);
    if (crypto_pan != nullptr) {
      crypto_pan->anonymize_links({links.data(), size});
    }
    for (std::size_t index = begin; index < begin + size; ++index) {
      keys[index] = {.lo = slots[index].service_and_slice << kSlotIndexBits | index,
                     .hi = links[index - begin]};
    }
  }
  hwy::Sorter()(keys.get(), slots.size(), hwy::SortAscending());
  const auto get_slot = [&](std::size_t index) {
    return &slots[keys[index].lo % (1U << kSlotIndexBits)];
  };
  // Adds the slots of each key without a branch on the data. The last sum may continue.
  std::array<Slot, kStepSize + 1> sums;
  Slot sum{keys[0].hi, keys[0].lo >> kSlotIndexBits, 0};
  for (std::size_t begin = 0; begin < slots.size(); begin += kStepSize) {
    const std::size_t end = std::min(begin + kStepSize, slots.size());
    std::size_t sum_count = 0;
    for (std::size_t index = begin; index < end; ++index) {
      __builtin_prefetch(&get_slot(std::min(index + kPrefetchDistance, slots.size() - 1))->totals);
      const LinkKey link = keys[index].hi;
      const std::uint64_t tag = keys[index].lo >> kSlotIndexBits;
      const auto is_new =
          static_cast<std::uint64_t>(((sum.link ^ link) | (sum.service_and_slice ^ tag)) != 0);
      sums[sum_count] = sum;
      sum_count += is_new;
      sum = {link, tag, (sum.totals & (is_new - 1)) + get_slot(index)->totals};
    }
    sums[sum_count] = sum;
    for (const auto& [link, tag, totals] :
         std::span(sums).first(sum_count + (end == slots.size() ? 1 : 0))) {
      encoders[splitter != nullptr ? splitter->find_part(get_tile(link)) : 0].append_entry(
          {link, tag, totals & kPacketMask, totals >> kPacketBits});
    }
  }
}

std::vector<std::vector<SharedBytes>> VolumeBuilder::finish_tables(
    std::uint64_t valid_end, const CryptoPan* crypto_pan, const TileSplitter* splitter) && {
  flush_table();
  // The last fragment has no slot if it has only invalid headers.
  fragments_.resize(valid_end > valid_begin_ ? get_fragment_count({valid_begin_, valid_end}) : 0);
  std::vector<std::vector<SharedBytes>> tables(splitter != nullptr ? splitter->get_part_count()
                                                                   : 1);
  for (Slots& slots : fragments_) {
    std::vector<VolumeEncoder> encoders(tables.size());
    encode_slots(std::exchange(slots, {}), crypto_pan, splitter, encoders);
    for (std::size_t part = 0; part < tables.size(); ++part) {
      tables[part].push_back(std::move(encoders[part]).finish_table());
    }
  }
  return tables;
}

VolumePtr aggregate_volume(std::span<const PacketHeader> headers, DetailSpan details,
                           const CryptoPan* crypto_pan) {
  if (details.empty()) {
    return nullptr;
  }
  VolumeBuilder builder(0, headers.size());
  const std::size_t step_size = get_window_size(kMinLevel);
  for (std::size_t begin = 0; begin < headers.size(); begin += step_size) {
    const std::size_t size = std::min(step_size, headers.size() - begin);
    builder.add_packets(headers.subspan(begin, size), details.subspan(begin, size), begin);
  }
  const SharedBytes table =
      std::move(builder).finish_tables(headers.size(), crypto_pan, nullptr).front().front();
  return table.empty() ? nullptr : make_volume({*parse_volume_table(table)});
}

}  // namespace trafmat
