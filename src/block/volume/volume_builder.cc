#include "block/volume/volume_builder.h"

#include <algorithm>
#include <utility>

#include "block/codec/slice.h"
#include "block/volume/volume_merge.h"
#include "block/volume/volume_sorter.h"

namespace trafmat {

VolumeBuilder::VolumeBuilder(std::uint64_t valid_begin, std::size_t expected_header_count)
    : valid_begin_(valid_begin),
      expected_header_count_(expected_header_count),
      counter_(expected_header_count) {}

std::size_t VolumeBuilder::add_packets(std::span<const PacketHeader> headers, DetailSpan details,
                                       std::uint64_t valid_offset) {
  while (fragments_.size() < get_fragment_count({valid_begin_, valid_offset + 1})) {
    if (!fragments_.empty()) {
      counter_.flush_slots(fragments_.back());
    }
    fragments_.emplace_back(expected_header_count_ * sizeof(PartialSum), PartialSum::kBucketCount);
  }
  const std::size_t slice = get_slice_index(
      {std::max(valid_begin_, align_to_window(valid_offset, kBlockLevel))}, valid_offset);
  return counter_.add_packets(headers, details, slice, fragments_.back());
}

std::vector<std::vector<SharedBytes>> VolumeBuilder::finish_tables(
    std::uint64_t valid_end, const CryptoPan* crypto_pan, const TileSplitter* splitter) && {
  if (!fragments_.empty()) {
    counter_.flush_slots(fragments_.back());
  }
  std::vector<std::vector<SharedBytes>> tables(splitter != nullptr ? splitter->get_part_count()
                                                                   : 1);
  // The last element of fragments_ has no sums if it has only invalid headers.
  const std::size_t fragment_count =
      valid_end > valid_begin_ ? get_fragment_count({valid_begin_, valid_end}) : 0;
  for (std::size_t index = 0; index < fragment_count; ++index) {
    std::vector<VolumeEncoder> encoders(tables.size());
    const auto encode_entries = [&](std::span<const VolumeEntry> entries) {
      if (splitter != nullptr) {
        split_entries(entries, *splitter, encoders);
      } else {
        encoders.front().append_entries(entries);
      }
    };
    if (index < fragments_.size()) {
      visit_sorted_sums(ChunkedBuckets(std::move(fragments_[index])), crypto_pan, encode_entries);
    }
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
