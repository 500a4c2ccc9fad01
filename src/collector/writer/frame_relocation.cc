#include "collector/writer/frame_relocation.h"

#include <algorithm>

#include "block/frame/frame.h"
#include "block/frame/frame_part.h"
#include "block/volume/volume_merge.h"
#include "collector/writer/packed_headers.h"
#include "matrix/layer_sum.h"

namespace trafmat {
namespace {

std::uint64_t get_window_end(std::uint64_t valid_offset) {
  return align_to_window(valid_offset, kMinLevel) + get_window_size(kMinLevel);
}

// Returns the entries of the volume of `layer`, and one without bytes for each link's other
// packets.
Result<std::vector<VolumeEntry>> list_entries(const Layer& layer) {
  std::vector<VolumeEntry> entries;
  if (const VolumePtr& volume = layer.get_volume()) {
    TRAFMAT_TRY(visit_volume_sum(volume->get_runs(), {}, [&](std::span<const VolumeEntry> sums) {
      entries.insert(entries.end(), sums.begin(), sums.end());
    }));
  }
  const std::size_t volume_size = entries.size();
  std::size_t next_index = 0;
  for (const LayerChunk& chunk : layer.get_chunks()) {
    for (std::size_t index = 0; index < chunk.links.size; ++index) {
      const LinkKey link = chunk.links.keys[index];
      std::uint64_t count = chunk.links.counts[index];
      for (; next_index < volume_size && entries[next_index].link <= link; ++next_index) {
        count -= std::min(count, entries[next_index].packet_count);
      }
      if (count > 0) {
        entries.push_back({link, kUnrecordedService << VolumeEntry::kSliceBits, count, 0});
      }
    }
  }
  return entries;
}

// Appends `packet_count` packets of `layer`. Only the sum of an entry's lengths is known, so one
// with bytes is divided only if the whole ones that fit do not suffice, and then has no lengths.
Status append_packets(const Layer& layer, std::uint64_t packet_count, const CryptoPan& crypto_pan,
                      HeaderBatch& output) {
  TRAFMAT_ASSIGN(std::vector<VolumeEntry> entries, list_entries(layer));
  std::vector<LinkKey> links(entries.size());
  std::ranges::transform(entries, links.begin(), &VolumeEntry::link);
  links = reveal_links(
      {reinterpret_cast<const std::uint8_t*>(links.data()), links.size() * sizeof(LinkKey)},
      crypto_pan);
  for (const bool may_divide : {false, true}) {
    for (std::size_t index = 0; index < entries.size(); ++index) {
      VolumeEntry& entry = entries[index];
      if (entry.packet_count > packet_count && entry.byte_count != 0 && !may_divide) {
        continue;
      }
      const std::uint64_t count = std::min(entry.packet_count, packet_count);
      const bool is_divided = count < entry.packet_count;
      for (std::uint64_t packet = 0; packet < count; ++packet) {
        output.headers.push_back({get_source(links[index]), get_destination(links[index]), 0});
        output.details.push_back(
            is_divided ? PacketDetails{}
                       : PacketDetails{static_cast<std::uint32_t>((entry.byte_count + packet) /
                                                                  entry.packet_count),
                                       Service::from_key(entry.get_service())});
      }
      packet_count -= count;
      entry.packet_count -= count;
    }
  }
  return {};
}

// Returns them in the order of the frame's slices, as far as it records that.
std::vector<PacketHeader> list_invalid_headers(const FrameView& frame) {
  std::vector<SkippedCounts> slice_ends = frame.boundary_skipped_counts;
  slice_ends.push_back(SkippedCounts::from_statuses(frame.status_counts));
  std::vector<PacketHeader> headers;
  for (SkippedCounts preceding; const SkippedCounts& end : slice_ends) {
    for (std::uint8_t status = 1; const std::uint64_t count : (end - preceding).values) {
      headers.insert(headers.end(), count, {.status = status++});
    }
    preceding = end;
  }
  return headers;
}

}  // namespace

std::vector<RelocatedSlice> relocate_descriptor(std::uint64_t valid_offset,
                                                wire::GroupDescriptor& descriptor) {
  const std::uint64_t stored_begin = descriptor.position().valid_offset();
  const std::uint64_t stored_end = stored_begin + descriptor.valid_count();
  std::vector<RelocatedSlice> slices;
  for (std::uint64_t begin = stored_begin; begin < stored_end; begin = slices.back().valid.end) {
    const OffsetRange valid{begin, std::min(stored_end, get_window_end(begin))};
    slices.push_back({valid, std::min(valid.size(), get_window_end(valid_offset) - valid_offset)});
    valid_offset += slices.back().kept_count;
  }
  // Both offsets are relative to the frame.
  const auto relocate_offset = [&](std::uint64_t offset) {
    std::uint64_t kept_count = 0;
    for (const RelocatedSlice& slice : slices) {
      kept_count += std::min(slice.kept_count,
                             intersect_ranges(slice.valid, {0, stored_begin + offset}).size());
    }
    return kept_count;
  };
  auto& losses = *descriptor.mutable_annotations()->mutable_losses();
  for (wire::LossEvent& event : losses) {
    event.set_valid_offset(relocate_offset(event.valid_offset()));
  }
  for (const RelocatedSlice& slice : slices) {
    if (const std::uint64_t lost_count = slice.valid.size() - slice.kept_count; lost_count > 0) {
      // The loss belongs to the window of the slice's kept packets.
      wire::LossEvent& event = *losses.Add();
      event.set_valid_offset(relocate_offset(slice.valid.begin - stored_begin));
      event.set_packet_count(lost_count);
      descriptor.set_header_count(descriptor.header_count() - lost_count);
      descriptor.set_valid_count(descriptor.valid_count() - lost_count);
    }
  }
  std::ranges::sort(losses, {}, &wire::LossEvent::valid_offset);
  return slices;
}

Result<HeaderBatch> expand_frame(const Attachments& frame, std::span<const RelocatedSlice> slices,
                                 const CryptoPan& crypto_pan) {
  SharedBytes bytes = frame.front();
  if (frame.size() > 1) {
    TRAFMAT_ASSIGN(bytes, join_parts(frame));
  }
  TRAFMAT_ASSIGN(const FrameView view, FrameView::parse(bytes.span()));
  const std::vector<PacketHeader> invalid_headers = list_invalid_headers(view);
  HeaderBatch output;
  std::size_t invalid_count = 0;
  const auto append_invalid_headers = [&](std::size_t end) {
    for (; invalid_count < std::min(end, invalid_headers.size()); ++invalid_count) {
      output.headers.push_back(invalid_headers[invalid_count]);
      output.details.emplace_back();
    }
  };
  for (std::size_t index = 0; index < slices.size(); ++index) {
    const RelocatedSlice& slice = slices[index];
    append_invalid_headers(index < view.boundary_sequences.size()
                               ? view.boundary_sequences[index] - view.sequences.begin -
                                     (slice.valid.end - view.valid.begin)
                               : SIZE_MAX);
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> layers, decode_frame(view, slice.valid));
    TRAFMAT_TRY(append_packets(*sum_layers(layers), slice.kept_count, crypto_pan, output));
  }
  append_invalid_headers(SIZE_MAX);
  if (view.volume.empty()) {
    output.details = {};
  }
  return output;
}

}  // namespace trafmat
