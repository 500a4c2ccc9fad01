#include "collector/writer/frame_relocation.h"

#include <algorithm>

#include "block/frame/frame.h"
#include "block/frame/frame_part.h"
#include "collector/writer/packed_headers.h"

namespace trafmat {
namespace {

std::uint64_t get_window_end(std::uint64_t valid_offset) {
  return align_to_window(valid_offset, kMinLevel) + get_window_size(kMinLevel);
}

// Appends the first `packet_count` packets of `layers` in the order of their links.
void append_packets(std::span<const LayerPtr> layers, std::uint64_t packet_count,
                    const CryptoPan& crypto_pan, std::vector<PacketHeader>& headers) {
  for (const LayerPtr& layer : layers) {
    for (const LayerChunk& chunk : layer->get_chunks()) {
      const std::vector<std::uint64_t> links =
          reveal_links({reinterpret_cast<const std::uint8_t*>(chunk.links.keys),
                        chunk.links.size * sizeof(LinkKey)},
                       crypto_pan);
      for (std::size_t index = 0; index < links.size(); ++index) {
        const auto count = std::min<std::uint64_t>(chunk.links.counts[index], packet_count);
        headers.insert(headers.end(), count,
                       {get_source(links[index]), get_destination(links[index]), 0});
        packet_count -= count;
      }
    }
  }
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

Result<std::vector<PacketHeader>> expand_frame(const Attachments& frame,
                                               std::span<const RelocatedSlice> slices,
                                               const CryptoPan& crypto_pan) {
  SharedBytes bytes = frame.front();
  if (frame.size() > 1) {
    TRAFMAT_ASSIGN(bytes, join_parts(frame));
  }
  TRAFMAT_ASSIGN(const FrameView view, FrameView::parse(bytes.span()));
  // A frame has the totals of the statuses, and the number of invalid headers in each slice.
  std::vector<PacketHeader> invalid_headers;
  for (std::size_t status = 1; status < view.status_counts.size(); ++status) {
    invalid_headers.insert(invalid_headers.end(), view.status_counts[status],
                           {.status = static_cast<std::uint8_t>(status)});
  }
  std::vector<PacketHeader> headers;
  std::size_t invalid_count = 0;
  const auto append_invalid_headers = [&](std::size_t end) {
    for (; invalid_count < std::min(end, invalid_headers.size()); ++invalid_count) {
      headers.push_back(invalid_headers[invalid_count]);
    }
  };
  for (std::size_t index = 0; index < slices.size(); ++index) {
    const RelocatedSlice& slice = slices[index];
    append_invalid_headers(index < view.boundary_sequences.size()
                               ? view.boundary_sequences[index] - view.sequences.begin -
                                     (slice.valid.end - view.valid.begin)
                               : SIZE_MAX);
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> layers, decode_frame(view, slice.valid));
    append_packets(layers, slice.kept_count, crypto_pan, headers);
  }
  append_invalid_headers(SIZE_MAX);
  return headers;
}

}  // namespace trafmat
