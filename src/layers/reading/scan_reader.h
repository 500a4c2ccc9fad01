#pragma once

#include <list>
#include <memory>
#include <utility>
#include <vector>

#include "common/notifier.h"
#include "layers/delivery/run_assembler.h"
#include "storage/log/log_service.h"
#include "storage/parts/manifest.h"

namespace trafmat {

// The records of a range, up to `valid_end`.
struct ScanInput {
  std::vector<FrameRun> runs;
  std::vector<std::shared_ptr<const Manifest>> manifests;
  std::uint64_t valid_end = 0;
};

// Reads the frames of scans. A frame that spans the boundary of two registered ranges is read once,
// even if it is too large to stay in the log's cache. Confined to one executor.
class ScanReader {
 public:
  // An input ends once its parsed manifests take this much, which is over ten times their records.
  static constexpr std::size_t kMaxManifestBytes = std::size_t{8} << 20;

  // Each read of the log returns about `read_bytes`, which any frame of it keeps in memory.
  // Queued scans together hold at most `max_boundary_bytes` of frames.
  explicit ScanReader(LogService& log, std::size_t read_bytes = kDefaultReadBytes,
                      std::size_t max_manifest_bytes = kMaxManifestBytes,
                      std::size_t max_boundary_bytes = SIZE_MAX)
      : log_(log),
        read_bytes_(read_bytes),
        max_manifest_bytes_(max_manifest_bytes),
        max_boundary_bytes_(max_boundary_bytes) {}

  // Registers `range` while `scan`, which reads it, is queued or running.
  template <typename T>
  Task<T> run_scan(FeedRange range, Task<T> scan) {
    const auto entry = scans_.insert(scans_.end(), {range});
    T result = co_await std::move(scan);
    scans_.erase(entry);
    co_return result;
  }

  // Returns the records of a non-empty prefix of `range`, with a bounded number of frames.
  Task<Result<ScanInput>> read_input(FeedId feed, OffsetRange range);
  // As read_input, but not at the same time as such a read of an adjacent range.
  Task<Result<ScanInput>> read_input_exclusively(FeedId feed, OffsetRange range);

 private:
  struct Scan {
    FeedRange range;
    std::vector<LogRecord> boundary_records;  // Read by its neighbors.
    bool has_started = false;
  };

  [[nodiscard]] std::vector<LogRecord> take_boundary_records(const FeedRange& range);
  void share_record(FeedId feed, const LogRecord& record);

  LogService& log_;
  std::size_t read_bytes_;
  std::size_t max_manifest_bytes_;
  std::size_t max_boundary_bytes_;
  std::list<Scan> scans_;
  std::list<FeedRange> running_reads_;
  Notifier read_finished_;
};

}  // namespace trafmat
