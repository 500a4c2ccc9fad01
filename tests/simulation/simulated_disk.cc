#include "simulation/simulated_disk.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace trafmat::simulation {
namespace {

Result<std::vector<LogRecord>> read_file(const SimulatedFile* file,
                                         const SegmentReadRequest& query) {
  if (file == nullptr) {
    return Error{ErrorCode::kNotFound, "no such file"};
  }
  std::vector<LogRecord> records;
  std::size_t byte_count = 0;
  for (std::size_t index = 0;
       index < file->synced_count && (records.empty() || byte_count < query.max_bytes); ++index) {
    const LogRecord& record = file->records[index];
    if (record.metadata.sequences.end > query.sequence_limit ||
        intersect_ranges(select_range(query, record.metadata), query.range).empty()) {
      continue;
    }
    if (file->corrupt_indexes.contains(index) && query.lists_intact_records) {
      continue;
    }
    if (file->corrupt_indexes.contains(index)) {
      return Error{ErrorCode::kCorrupt, "bad checksum"};
    }
    records.push_back(record);
    byte_count += std::size_t{1} << 20;  // As for real frames, a transfer takes several reads.
  }
  return records;
}

}  // namespace

std::uint64_t SimulatedFile::get_intact_end() const {
  const std::size_t count = corrupt_indexes.empty() ? synced_count : *corrupt_indexes.begin();
  return count == 0 ? 0 : records[count - 1].metadata.sequences.end;
}

CopyState SimulatedFile::describe_copy(SegmentId id) const {
  CopyState copy{.id = id, .is_closed = is_closed, .is_corrupt = is_damaged, .header = header};
  for (std::size_t index = 0; index < synced_count; ++index) {
    copy.extent.add_record(records[index]);
  }
  if (synced_count != 0) {
    copy.last_record = records[synced_count - 1].metadata;
  }
  return copy;
}

// Any report must be safe, so it is unrelated to the files.
DiskSpace SimulatedDisk::get_space() const {
  return {.free_bytes = simulator_.draw_element<std::uint64_t>({0, 1 << 20, 1 << 20, 1 << 20}),
          .used_bytes = 1 << 20};
}

void SimulatedDisk::create_segment(SegmentId id, SegmentHeader header, Callback done) {
  simulator_.check_condition(!files_.contains(id), "file {} is created twice",
                             format_segment_id(id));
  change_atomically([this, id, header] { files_[id] = {.header = header}; }, std::move(done));
}

void SimulatedDisk::append_records(SegmentId id, std::vector<LogRecord> records, bool use_reserve,
                                   Callback done) {
  if (is_full() && !use_reserve) {
    return schedule_completion(
        [this, done] { complete_write(done, Error{ErrorCode::kDiskFull, "disk full"}); });
  }
  SimulatedFile& file = files_.at(id);
  simulator_.check_condition(!file.is_closed && !file.is_damaged, "append to a read-only file");
  file.last_write_index = file.records.size();
  for (LogRecord& record : records) {
    simulator_.check_condition(file.records.empty() || file.records.back().metadata.sequences.end ==
                                                           record.metadata.sequences.begin,
                               "sequence={} does not continue its file",
                               record.metadata.sequences.begin);
    file.records.push_back(std::move(record));
  }
  const auto sync_file = [this, id, count = file.records.size()] {
    if (const auto entry = files_.find(id); entry != files_.end()) {
      SimulatedFile& synced = entry->second;
      synced.synced_count = std::clamp(count, synced.synced_count, synced.records.size());
    }
  };
  schedule_completion([this, sync_file, done = std::move(done)] {
    if (is_failing()) {
      return std::exchange(exit_process_, nullptr)();
    }
    if (scenario_.defect == Defect::kAcknowledgementBeforeFsync) {
      schedule_completion(sync_file);
    } else {
      sync_file();
    }
    complete_write(done, {});
  });
}

void SimulatedDisk::replace_segment(SegmentId id, SegmentHeader header, OffsetRange sequences,
                                    std::vector<LogRecord> records, bool closes_file,
                                    bool use_reserve, Callback done) {
  if (is_full() && !use_reserve) {
    replacements_.erase(id);
    return schedule_completion(
        [this, done] { complete_write(done, Error{ErrorCode::kDiskFull, "disk full"}); });
  }
  std::vector<LogRecord>& written = replacements_[id];
  if (records.front().metadata.sequences.begin == sequences.begin) {
    written.clear();
  }
  for (LogRecord& record : records) {
    const std::uint64_t end =
        written.empty() ? sequences.begin : written.back().metadata.sequences.end;
    simulator_.check_condition(record.metadata.sequences.begin == end,
                               "sequence={} does not continue its replacement file",
                               record.metadata.sequences.begin);
    written.push_back(std::move(record));
  }
  const auto rename_file = [this, id, header, sequences, closes_file, records = written] {
    if (records.back().metadata.sequences.end == sequences.end && files_.contains(id)) {
      simulator_.count_situation("copy replaced in place");
      files_[id] = {.header = header,
                    .records = records,
                    .synced_count = records.size(),
                    .is_closed = closes_file};
    }
  };
  change_atomically(rename_file, std::move(done));
}

void SimulatedDisk::close_segment(SegmentId id, Callback done) {
  change_atomically([this, id] { files_.at(id).is_closed = true; }, std::move(done));
}

void SimulatedDisk::remove_segment(SegmentId id, Callback done) {
  change_atomically([this, id] { files_.erase(id); }, std::move(done));
}

void SimulatedDisk::read_records(SegmentId id, SegmentReadRequest query, ReadCallback done) {
  schedule_completion([this, id, query, done = std::move(done)] {
    Result<std::vector<LogRecord>> records = read_file(find_file(id), query);
    if (unreadable_until_ && !have_read_errors_passed()) {
      simulator_.count_situation("read error");
      records = Error{ErrorCode::kCorrupt, "read error"};
    }
    deliver_([done, records = std::move(records)] { done(records); });
  });
}

void SimulatedDisk::interrupt_operations() {
  ++crash_count_;
  exit_process_ = nullptr;
  for (const auto& [number, change] : std::exchange(unsynced_changes_, {})) {
    if (simulator_.draw_boolean(0.5)) {
      change();
    }
  }
  for (auto& [id, file] : files_) {
    if (file.synced_count < file.records.size()) {
      simulator_.count_situation("torn write");
      file.synced_count = simulator_.draw_integer(file.synced_count, file.records.size());
      file.records.resize(file.synced_count);
    }
  }
}

std::vector<CopyState> SimulatedDisk::load_copies() {
  std::vector<CopyState> copies;
  for (auto& [id, file] : files_) {
    if (!file.is_closed && !file.corrupt_indexes.empty()) {
      // Corruption in the last write looks like a torn write.
      file.synced_count = *file.corrupt_indexes.begin();
      file.is_damaged = file.synced_count < file.last_write_index;
      file.records.resize(file.synced_count);
      file.corrupt_indexes.clear();
    }
    copies.push_back(file.describe_copy(id));
  }
  return copies;
}

void SimulatedDisk::corrupt_random_record() {
  // The newest files matter most, because a takeover depends on them.
  for (auto& [id, file] : std::views::reverse(files_)) {
    if (file.synced_count != 0 && simulator_.draw_boolean(0.5)) {
      const std::size_t last_index = file.synced_count - 1;
      file.corrupt_indexes.insert(
          simulator_.draw_boolean(0.5) ? last_index : simulator_.draw_integer(0, last_index));
      return simulator_.trace_event("corrupt {}", format_segment_id(id));
    }
  }
}

const SimulatedFile* SimulatedDisk::find_file(SegmentId id) const {
  const auto entry = files_.find(id);
  return entry == files_.end() ? nullptr : &entry->second;
}

void SimulatedDisk::schedule_completion(std::function<void()> action) {
  const Duration stall = std::max(stalled_until_ - simulator_.get_time(), Duration::zero());
  simulator_.schedule_event(stall + simulator_.draw_duration(scenario_.disk_latency),
                            [this, crash_count = crash_count_, action = std::move(action)] {
                              if (crash_count == crash_count_) {
                                action();
                              }
                            });
}

void SimulatedDisk::change_atomically(std::function<void()> change, Callback done) {
  unsynced_changes_[++change_count_] = std::move(change);
  schedule_completion([this, number = change_count_, done = std::move(done)] {
    if (is_failing()) {
      return std::exchange(exit_process_, nullptr)();
    }
    unsynced_changes_.extract(number).mapped()();
    complete_write(done, {});
  });
}

void SimulatedDisk::complete_write(Callback done, const Status& status) {
  deliver_([done = std::move(done), status] { done(status); });
}

}  // namespace trafmat::simulation
