#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "common/memory_budget.h"
#include "common/rollback_count.h"
#include "storage/log/record_query.h"

namespace trafmat {

// Recently committed or read records, evicted in insertion order. It stands in for the page cache,
// which direct I/O bypasses. Two kinds of records share a separate queue of an eighth of
// `max_bytes`: those that were read, and large ones of several bytes per packet, because a second
// copy of a scan would double its memory. A rollback of a log empties it. Thread-safe.
class RecordCache {
 public:
  // Registers a reclaimer with `memory`.
  RecordCache(MemoryBudget& memory, std::size_t max_bytes);

  enum class Source : std::uint8_t { kCommit, kRead };

  // `record` must be committed.
  void insert_record(LogId log, const LogRecord& record, Source source = Source::kCommit);

  // Returns the cached prefix, possibly empty, of the records that a range query selects.
  [[nodiscard]] std::vector<LogRecord> find_records(LogId log, SegmentReadRequest query) const;

  [[nodiscard]] std::size_t get_byte_count() const;

 private:
  struct Entry {
    LogId log;
    LogRecord record;
    MemoryReservation reservation;
  };

  struct Lookup {
    LogId log;
    const SegmentReadRequest& query;
  };

  // Sequence numbers and valid offsets order the records of a log alike.
  struct EntryOrder {
    using is_transparent = void;

    bool operator()(const Entry& left, const Entry& right) const {
      return std::pair(left.log, left.record.metadata.sequences.end) <
             std::pair(right.log, right.record.metadata.sequences.end);
    }
    bool operator()(const Lookup& left, const Entry& right) const {
      return std::pair(left.log, left.query.range.begin) <
             std::pair(right.log, select_range(left.query, right.record.metadata).end);
    }
  };

  using Entries = std::set<Entry, EntryOrder>;

  struct Queue {
    std::deque<Entries::iterator> entries;  // In insertion order.
    std::size_t byte_count = 0;
  };

  void erase_records();
  // Requires mutex_.
  void shrink_queue(Queue& queue, std::size_t byte_count);

  MemoryBudget& memory_;
  const std::size_t max_bytes_;
  mutable std::mutex mutex_;
  Entries entries_;
  Queue main_queue_;
  Queue small_queue_;
  const std::shared_ptr<void> rollback_subscription_ =
      subscribe_to_rollbacks([this] { erase_records(); });
};

}  // namespace trafmat
