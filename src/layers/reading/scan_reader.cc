#include "layers/reading/scan_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kMaxBufferedRunCount = 16;

}  // namespace

Task<Result<ScanInput>> ScanReader::read_input_exclusively(FeedId feed, OffsetRange range) {
  const auto is_adjacent = [&](const FeedRange& read) {
    return read.feed == feed && read.range.begin <= range.end && range.begin <= read.range.end;
  };
  while (std::ranges::any_of(running_reads_, is_adjacent)) {
    co_await read_finished_.wait_until(TimePoint::max());
  }
  const auto read = running_reads_.insert(running_reads_.end(), {feed, range});
  Result<ScanInput> input = co_await read_input(feed, range);
  running_reads_.erase(read);
  read_finished_.notify_all();
  co_return input;
}

Task<Result<ScanInput>> ScanReader::read_input(FeedId feed, OffsetRange range) {
  ScanInput input;
  RunAssembler assembler(range.begin);
  const auto end_run = [&] {
    if (FrameRun run = assembler.take_run(); !run.range.empty()) {
      input.runs.push_back(std::move(run));
    }
  };
  const std::vector<LogRecord> boundary_records = take_boundary_records({feed, range});
  std::size_t manifest_bytes = 0;
  while (assembler.get_valid_end() < range.end && input.runs.size() < kMaxBufferedRunCount &&
         manifest_bytes < max_manifest_bytes_) {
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
      TRAFMAT_CO_ASSIGN(records, co_await log_.read_by_valid_offset(feed, unread, read_bytes_));
    }
    for (const LogRecord& record : records) {
      const OffsetRange valid = record.metadata.valid;
      if (!range.contains(valid)) {
        share_record(feed, record);
      }
      if (!valid.contains(assembler.get_valid_end()) || manifest_bytes >= max_manifest_bytes_) {
        continue;
      }
      const std::uint64_t end = std::min(valid.end, range.end);
      if (is_manifest_record(record.payload.span())) {
        TRAFMAT_CO_ASSIGN(Manifest manifest, parse_manifest_record(record.payload.span()));
        manifest_bytes += manifest.parts.size() * sizeof(ManifestEntry);
        input.manifests.push_back(std::make_shared<const Manifest>(std::move(manifest)));
        end_run();
        assembler.skip_to(end);
      } else {
        std::ranges::move(assembler.add_frame(record.payload, valid, end),
                          std::back_inserter(input.runs));
      }
    }
  }
  end_run();
  input.valid_end = assembler.get_valid_end();
  co_return input;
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
  std::size_t byte_count = record.payload.size();
  for (const Scan& scan : scans_) {
    for (const LogRecord& shared : scan.boundary_records) {
      byte_count += shared.payload.size();
    }
  }
  if (byte_count > max_boundary_bytes_) {
    return;
  }
  for (Scan& scan : scans_) {
    if (scan.range.feed == feed && !scan.has_started && scan.boundary_records.size() < 2 &&
        !intersect_ranges(scan.range.range, record.metadata.valid).empty()) {
      scan.boundary_records.push_back(record);
    }
  }
}

}  // namespace trafmat
