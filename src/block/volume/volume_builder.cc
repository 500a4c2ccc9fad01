#include "block/volume/volume_builder.h"

#include <algorithm>
#include <utility>

#include "block/codec/slice.h"
#include "block/volume/entry_splitter.h"
#include "block/volume/volume_sorter.h"

namespace trafmat {

VolumeBuilder::VolumeBuilder(std::uint64_t valid_begin, std::size_t expected_header_count)
    : valid_begin_(valid_begin),
      expected_header_count_(expected_header_count),
      counter_(expected_header_count) {}

void VolumeBuilder::add_packets(std::span<const PacketHeader> headers, DetailSpan details,
                                std::uint64_t valid_offset, StatusCounts& status_counts) {
  while (fragments_.size() < get_fragment_count({valid_begin_, valid_offset + 1})) {
    flush_counter();
    fragments_.emplace_back(expected_header_count_ * sizeof(PartialSum), PartialSum::kBucketCount);
  }
  const std::size_t slice = get_slice_index(
      {std::max(valid_begin_, align_to_window(valid_offset, kBlockLevel))}, valid_offset);
  counter_.add_packets(headers, details, slice, fragments_.back(), status_counts);
  is_flushed_ = false;
}

void VolumeBuilder::flush_counter() {
  if (!std::exchange(is_flushed_, true)) {
    counter_.flush_slots(fragments_.back());
  }
}

std::size_t VolumeBuilder::count_partial_sums() {
  flush_counter();
  std::size_t byte_count = 0;
  for (const ChunkedBuckets& sums : fragments_) {
    byte_count += sums.count_bytes();
  }
  return byte_count / sizeof(PartialSum);
}

std::vector<std::vector<SharedBytes>> VolumeBuilder::finish_tables(std::uint64_t valid_end,
                                                                   const CryptoPan* crypto_pan,
                                                                   const TileSplitter* splitter,
                                                                   const LinkSink& add_links) && {
  flush_counter();
  std::vector<std::vector<SharedBytes>> tables(splitter != nullptr ? splitter->get_part_count()
                                                                   : 1);
  // The last element of fragments_ has no sums if it has only invalid headers.
  const OffsetRange valid{valid_begin_, valid_end};
  for (std::size_t index = 0; index < (valid.empty() ? 0 : get_fragment_count(valid)); ++index) {
    EntrySplitter parts(
        splitter,
        {.collects_links = add_links != nullptr,
         .expected_entry_count =
             index < fragments_.size() ? fragments_[index].count_bytes() / sizeof(PartialSum) : 0,
         .omitted_service = kAbsentService});
    if (index < fragments_.size()) {
      visit_sorted_sums(ChunkedBuckets(std::move(fragments_[index])), crypto_pan,
                        [&](std::span<const VolumeEntry> entries) { parts.add_entries(entries); });
    }
    for (std::size_t part = 0; part < tables.size(); ++part) {
      tables[part].push_back(parts.finish_table(part));
      if (add_links) {
        add_links(part, get_fragment_range(valid, index), parts.finish_links(part));
      }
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
  StatusCounts status_counts{};
  const std::size_t step_size = get_window_size(kMinLevel);
  for (std::size_t begin = 0; begin < headers.size(); begin += step_size) {
    const std::size_t size = std::min(step_size, headers.size() - begin);
    builder.add_packets(headers.subspan(begin, size), details.subspan(begin, size), begin,
                        status_counts);
  }
  const SharedBytes table =
      std::move(builder).finish_tables(headers.size(), crypto_pan, nullptr).front().front();
  return table.empty() ? nullptr : make_volume({*parse_volume_table(table)});
}

}  // namespace trafmat
