#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "simulation/scenario.h"
#include "storage/log/replica/replica.h"

namespace trafmat::simulation {

struct SimulatedFile {
  SegmentHeader header;
  std::vector<LogRecord> records;
  std::size_t synced_count = 0;      // A crash keeps any prefix of the other records.
  std::size_t last_write_index = 0;  // Of the first record of the last write.
  std::set<std::size_t> corrupt_indexes;
  bool is_closed = false;
  bool is_damaged = false;  // As in SegmentInfo.

  // The end of the leading records that are durable and intact, or 0.
  [[nodiscard]] std::uint64_t get_intact_end() const;
  [[nodiscard]] CopyState describe_copy(SegmentId id) const;
};

using SimulatedFiles = std::map<SegmentId, SimulatedFile>;

// Models the contract of SegmentStore and the loading rules of docs/design/segment-format.md.
class SimulatedDisk final : public ReplicaDisk {
 public:
  // `deliver` runs a completion in the node's process.
  SimulatedDisk(Simulator& simulator, const Scenario& scenario,
                std::function<void(std::function<void()>)> deliver)
      : simulator_(simulator), scenario_(scenario), deliver_(std::move(deliver)) {}

  [[nodiscard]] bool is_full() const override { return simulator_.get_time() < full_until_; }
  [[nodiscard]] DiskSpace get_space() const override;
  void create_segment(SegmentId id, SegmentHeader header, Callback done) override;
  void append_records(SegmentId id, std::vector<LogRecord> records, bool use_reserve,
                      Callback done) override;
  void replace_segment(SegmentId id, SegmentHeader header, OffsetRange sequences,
                       std::vector<LogRecord> records, bool closes_file, bool use_reserve,
                       Callback done) override;
  void close_segment(SegmentId id, Callback done) override;
  void remove_segment(SegmentId id, Callback done) override;
  void read_records(SegmentId id, SegmentReadRequest query, ReadCallback done) override;

  // Each operation in progress takes effect fully, partly or not at all, and never completes.
  void interrupt_operations();
  // Returns what a starting process finds.
  std::vector<CopyState> load_copies();

  void fill_for(Duration duration) { full_until_ = simulator_.get_time() + duration; }
  void stall_for(Duration duration) { stalled_until_ = simulator_.get_time() + duration; }
  // The next fsync of the running process fails, and calls `exit_process`.
  void fail_syncs(std::function<void()> exit_process) { exit_process_ = std::move(exit_process); }
  void fail_reads_for(Duration duration) { unreadable_until_ = simulator_.get_time() + duration; }
  void corrupt_random_record();
  void corrupt_record(SegmentId id, std::size_t index) {
    files_.at(id).corrupt_indexes.insert(index);
  }
  void replace_files(SimulatedFiles files) { files_ = std::move(files); }

  [[nodiscard]] bool is_failing() const { return exit_process_ != nullptr; }
  [[nodiscard]] bool have_read_errors_passed() const {
    return unreadable_until_ && simulator_.get_time() >= *unreadable_until_;
  }
  [[nodiscard]] const SimulatedFiles& get_files() const { return files_; }
  [[nodiscard]] const SimulatedFile* find_file(SegmentId id) const;

 private:
  void schedule_completion(std::function<void()> action);
  void change_atomically(std::function<void()> change, Callback done);
  void complete_write(Callback done, const Status& status);

  Simulator& simulator_;
  const Scenario& scenario_;
  std::function<void(std::function<void()>)> deliver_;
  SimulatedFiles files_;
  std::map<SegmentId, std::vector<LogRecord>> replacements_;
  std::map<std::uint64_t, std::function<void()>> unsynced_changes_;
  std::uint64_t change_count_ = 0;
  std::uint64_t crash_count_ = 0;
  TimePoint full_until_;
  TimePoint stalled_until_;
  std::optional<TimePoint> unreadable_until_;
  std::function<void()> exit_process_;
};

}  // namespace trafmat::simulation
