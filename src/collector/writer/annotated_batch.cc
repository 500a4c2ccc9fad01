#include "collector/writer/annotated_batch.h"

#include <algorithm>

#include "feed_protocol/methods.h"
#include "protocol/checkpoint_totals.h"

namespace trafmat {
namespace {

void merge_extent(const wire::StreamExtent& later, wire::StreamExtent& extent) {
  const std::uint64_t source_end = std::max(extent.source_end(), later.source_end());
  if (extent.entry_id() == 0 || (later.entry_id() != 0 && later.entry_id() != extent.entry_id())) {
    extent = later;
  } else if (later.entry_id() != 0) {
    extent.set_entry_end(later.entry_end());
    if (later.max_time() != 0) {
      extent.set_min_time(extent.max_time() == 0 ? later.min_time()
                                                 : std::min(extent.min_time(), later.min_time()));
      extent.set_max_time(std::max(extent.max_time(), later.max_time()));
    }
  }
  extent.set_source_end(source_end);
}

}  // namespace

bool BatchMetadata::can_merge(const BatchMetadata& later, bool has_later_headers) const {
  const auto is_continued = [&](std::uint64_t stream) {
    return later.open_streams.contains(stream) || later.closed_streams.contains(stream);
  };
  // A spooled frame is compared with one entry of the ledger.
  const bool has_one_entry = extent.stream_id() == 0 || extent.entry_id() == 0 ||
                             later.extent.entry_id() == 0 ||
                             extent.entry_id() == later.extent.entry_id();
  return extent.stream_id() == later.extent.stream_id() && has_one_entry &&
         (!has_later_headers || std::ranges::all_of(open_streams, is_continued));
}

void BatchMetadata::merge(const BatchMetadata& later, bool has_later_headers) {
  for (const auto& [key, value] : later.ledger_updates) {
    ledger_updates[key] = value;
  }
  if (has_later_headers) {
    open_streams.clear();
  }
  for (const std::uint64_t stream : later.open_streams) {
    open_streams.insert(stream);
    closed_streams.erase(stream);
  }
  for (const std::uint64_t stream : later.closed_streams) {
    closed_streams.insert(stream);
    open_streams.erase(stream);
  }
  merge_extent(later.extent, extent);
}

std::size_t BatchMetadata::get_ledger_byte_count() const {
  std::size_t byte_count = 0;
  for (const auto& [key, value] : ledger_updates) {
    byte_count += kLedgerKeyBytes + value.size();
  }
  return byte_count;
}

void append_loss(std::uint64_t valid_offset, PacketLoss loss, wire::FrameAnnotations& annotations) {
  if (loss.is_empty()) {
    return;
  }
  auto& events = *annotations.mutable_losses();
  if (events.empty() || events.rbegin()->valid_offset() != valid_offset) {
    events.Add()->set_valid_offset(valid_offset);
  }
  add_event_loss(loss, *events.rbegin());
}

}  // namespace trafmat
