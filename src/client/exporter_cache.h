#pragma once

#include <filesystem>
#include <future>
#include <memory>

#include "anonymize/key.h"
#include "capture/sampling/sample_position.h"
#include "common/clock.h"
#include "common/worker_pool.h"

namespace trafmat {

// A file in a spool directory with the IPFIX templates and rates and the sFlow ports of the newest
// inputs, for an input that cannot get them from the feed. It holds sample cursors, so it has no
// real address. A failure to read or write it only leaves it empty. Not thread-safe.
class ExporterCache {
 public:
  // `spool_thread` performs the writes, and must run until this object is destroyed.
  ExporterCache(const std::filesystem::path& spool_directory, const AnonymizationKey& key,
                WorkerPool& spool_thread);
  ExporterCache(const ExporterCache&) = delete;
  ExporterCache& operator=(const ExporterCache&) = delete;
  // Blocks until the last position is written.
  ~ExporterCache();

  // Returns the states from before the input of `position`.
  [[nodiscard]] std::shared_ptr<const SampleIndex> load_index(const SamplePosition& position) const;

  // Call it after each read. It starts a write if the file is outdated, at a limited rate.
  void update_position(std::shared_ptr<const SamplePosition> position);
  // Starts the write of the last position, unless it has been started.
  void start_write();

 private:
  std::filesystem::path path_;
  AnonymizationKey key_;
  WorkerPool& spool_thread_;
  std::shared_ptr<const SamplePosition> position_;
  std::shared_ptr<const SamplePosition> written_position_;
  TimePoint write_time_;
  std::future<void> write_;
};

}  // namespace trafmat
