#include "tile/scan_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kMaxBufferedPartCount = 16;

}  // namespace

Task<Result<std::vector<WindowPart>>> ScanReader::read_parts_exclusively(FeedId feed,
                                                                         OffsetRange range) {
  const auto is_adjacent = [&](const FeedRange& read) {
    return read.feed == feed && read.range.begin <= range.end && range.begin <= read.range.end;
  };
  while (std::ranges::any_of(running_reads_, is_adjacent)) {
    co_await read_finished_.wait_until(TimePoint::max());
  }
  const auto read = running_reads_.insert(running_reads_.end(), {feed, range});
  Result<std::vector<WindowPart>> parts = co_await read_parts(feed, range);
  running_reads_.erase(read);
  read_finished_.notify_all();
  co_return parts;
}

Task<Result<std::vector<WindowPart>>> ScanReader::read_parts(FeedId feed, OffsetRange range) {
  std::vector<WindowPart> parts;
  WindowAssembler assembler(range.begin);
  const std::vector<LogRecord> boundary_records = take_boundary_records({feed, range});
  while (assembler.get_valid_end() < range.end && parts.size() < kMaxBufferedPartCount) {
    OffsetRange unread{assembler.get_valid_end(), range.end};
    std::vector<LogRecord> records;
    for (const LogRecord& record : boundary_records) {
      if (const OffsetRange valid = record.metadata.valid; valid.contains(unread.begin)) {
        records = {record};
      } else if (unread.contains(valid.begin)) {
        unread.end = valid.begin;
      }
    }
    if (records.empty()) {
      TRAFMAT_CO_ASSIGN(records,
                        co_await log_.read_by_valid_offset(feed, unread, kDefaultReadBytes));
    }
    for (const LogRecord& record : records) {
      const OffsetRange valid = record.metadata.valid;
      if (!range.contains(valid)) {
        share_record(feed, record);
      }
      if (valid.contains(assembler.get_valid_end())) {
        std::ranges::move(
            assembler.add_frame(record.payload, valid, std::min(valid.end, range.end)),
            std::back_inserter(parts));
      }
    }
  }
  if (WindowPart last = assembler.take_part(); !last.range.empty()) {
    parts.push_back(std::move(last));
  }
  co_return parts;
}

std::vector<LogRecord> ScanReader::take_boundary_records(const FeedRange& range) {
  for (Scan& scan : scans_) {
    if (scan.range == range && !std::exchange(scan.has_started, true)) {
      return std::exchange(scan.boundary_records, {});
    }
  }
  return {};
}

void ScanReader::share_record(FeedId feed, const LogRecord& record) {
  for (Scan& scan : scans_) {
    if (scan.range.feed == feed && !scan.has_started && scan.boundary_records.size() < 2 &&
        !intersect_ranges(scan.range.range, record.metadata.valid).empty()) {
      scan.boundary_records.push_back(record);
    }
  }
}

}  // namespace trafmat
