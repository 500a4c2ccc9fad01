#include "storage/log/leader/record_cache.h"

#include <algorithm>
#include <optional>

namespace trafmat {

namespace {

// The tree node, the queue slot and the payload's control block.
constexpr std::size_t kEntryOverheadBytes = 160;

bool is_dense(const LogRecord& record) {
  constexpr std::size_t kMinPayloadBytes = std::size_t{1} << 20;
  constexpr std::size_t kMinBytesPerPacket = 3;
  return record.payload.size() >
         std::max<std::size_t>(kMinPayloadBytes, kMinBytesPerPacket * record.metadata.valid.size());
}

}  // namespace

RecordCache::RecordCache(MemoryBudget& memory, std::size_t max_bytes)
    : memory_(memory), max_bytes_(max_bytes) {
  memory.add_reclaimer([this](std::size_t byte_count) {
    const std::lock_guard lock(mutex_);
    for (Queue* queue : {&small_queue_, &main_queue_}) {
      const std::size_t released_bytes = std::min(queue->byte_count, byte_count);
      shrink_queue(*queue, queue->byte_count - released_bytes);
      byte_count -= released_bytes;
    }
  });
}

void RecordCache::insert_record(LogId log, const LogRecord& record, Source source) {
  const std::size_t size = SegmentExtent::estimate_record_bytes(record) + kEntryOverheadBytes;
  std::optional<MemoryReservation> reservation =
      size <= max_bytes_ ? memory_.try_borrow(size, MemoryPool::kCaches) : std::nullopt;
  if (!reservation) {
    return;
  }
  const std::lock_guard lock(mutex_);
  const auto [position, is_new] = entries_.insert({log, record, std::move(*reservation)});
  if (is_new) {
    const bool uses_small_queue = source == Source::kRead || is_dense(record);
    Queue& queue = uses_small_queue ? small_queue_ : main_queue_;
    queue.entries.push_back(position);
    queue.byte_count += size;
    shrink_queue(small_queue_, max_bytes_ / 8);
    shrink_queue(main_queue_, max_bytes_ - small_queue_.byte_count);
  }
}

std::vector<LogRecord> RecordCache::find_records(LogId log, SegmentReadRequest query) const {
  std::vector<LogRecord> records;
  std::size_t byte_count = 0;
  const std::lock_guard lock(mutex_);
  while (query.range.begin < query.range.end && (records.empty() || byte_count < query.max_bytes)) {
    const auto entry = entries_.upper_bound(Lookup{log, query});
    if (entry == entries_.end() || entry->log != log ||
        !select_range(query, entry->record.metadata).contains(query.range.begin)) {
      break;
    }
    records.push_back(entry->record);
    byte_count += SegmentExtent::estimate_record_bytes(entry->record);
    query.range.begin = select_range(query, entry->record.metadata).end;
  }
  return records;
}

std::size_t RecordCache::get_byte_count() const {
  const std::lock_guard lock(mutex_);
  return main_queue_.byte_count + small_queue_.byte_count;
}

void RecordCache::erase_records() {
  const std::lock_guard lock(mutex_);
  shrink_queue(main_queue_, 0);
  shrink_queue(small_queue_, 0);
}

void RecordCache::shrink_queue(Queue& queue, std::size_t byte_count) {
  while (queue.byte_count > byte_count) {
    queue.byte_count -= queue.entries.front()->reservation.size();
    entries_.erase(queue.entries.front());
    queue.entries.pop_front();
  }
}

}  // namespace trafmat
