#include "storage/files/part_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/rollback_count.h"
#include "storage/files/compaction_policy.h"
#include "storage/files/scrub_order.h"
#include "storage/files/segment_format.h"

namespace trafmat {
namespace {

constexpr Duration kMaxIngestWriteInterval = std::chrono::milliseconds(16);
// Compaction and repair wait for each batch, so this interval bounds their throughput.
constexpr Duration kMaxBackgroundWriteInterval = std::chrono::milliseconds(4);
constexpr std::uint64_t kMaxRunBytes = std::uint64_t{2} << 20;
constexpr std::size_t kLoadBatchSize = 8;
constexpr Duration kReclaimInterval = std::chrono::seconds(1);
// Dead files that appear within this time share one floor file.
constexpr Duration kReclaimDelay = std::chrono::milliseconds(100);
// Listing the files holds the mutex, which every write needs, for under 1% of this.
constexpr Duration kReclaimDelayPerFile = std::chrono::microseconds(50);
constexpr Duration kMinVerificationInterval = std::chrono::seconds(1);
constexpr Duration kMaxVerificationInterval = std::chrono::seconds(32);

// kNotFound means that another program deleted the file.
bool is_damage(const Error& error) {
  return error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kNotFound;
}

// An incomplete copy frees nothing, and keeps the reserve from takeovers and the publisher.
std::uint64_t get_max_copy_bytes(const SegmentStore& segments) {
  return segments.get_status().available_bytes / 8 * 7;
}

DiskPressure get_disk_pressure(const SegmentStore& segments) {
  if (segments.is_full()) {
    return DiskPressure::kFull;
  }
  return segments.is_nearly_full() ? DiskPressure::kNearlyFull : DiskPressure::kNone;
}

std::uint64_t count_run_bytes(std::span<const LocatedPart> run) {
  std::uint64_t byte_count = 0;
  for (const LocatedPart& part : run) {
    byte_count += part.info.byte_count;
  }
  return byte_count;
}

}  // namespace

std::string format_part_id(const PartId& id) {
  return fmt::format("{}/{}/{:016x}/{}", id.feed, id.valid_begin, id.attempt, id.index);
}

PartStore::PartStore(SegmentStore& segments, Executor executor, PartStoreLimits limits)
    : segments_(segments),
      executor_(std::move(executor)),
      limits_(limits),
      ingest_appender_(segments, executor_, next_file_,
                       /*use_reserve=*/false, kMaxIngestWriteInterval),
      background_appender_(segments, executor_, next_file_,
                           /*use_reserve=*/true, kMaxBackgroundWriteInterval),
      saved_floors_(read_part_floors(segments)),
      loader_(segments, executor_, mutex_, index_, limits.max_entry_bytes,
              std::bind_front(&PartStore::handle_load, this)),
      // The parts of discarded frames stay until the log has passed their offsets again.
      rollback_subscription_(subscribe_to_rollbacks([this] {
        const std::lock_guard lock(mutex_);
        index_.clear_commit_flags();
      })) {}

Task<Result<std::unique_ptr<PartStore>>> PartStore::open(SegmentStore& segments, Executor executor,
                                                         PartStoreLimits limits) {
  std::unique_ptr<PartStore> store(new PartStore(segments, executor, limits));
  TRAFMAT_CO_TRY(co_await store->load_files());
  spawn_task(executor, store->reclaim_space_continuously());
  spawn_task(executor, store->verify_quarantine_continuously());
  co_return store;
}

Task<Status> PartStore::load_files() {
  for (const auto& [feed, floor] : saved_floors_) {
    index_.raise_floor(feed, floor);
  }
  std::vector<SegmentInfo> files;
  std::map<SegmentId, std::vector<PartExtent>> cataloged = segments_.take_cataloged_extents();
  for (SegmentInfo& file : segments_.list_part_files()) {
    const auto number = static_cast<PartFileNumber>(file.id.index);
    next_file_ = std::max(next_file_.load(), number + 1);
    if (file.id == make_floor_file_id(number)) {
      floor_files_.push_back(file.id);
      has_damaged_floor_file_ = has_damaged_floor_file_ || file.is_damaged;
    } else if (auto entry = cataloged.extract(file.id)) {
      index_.add_unloaded_file(number, std::move(entry.mapped()));
    } else {
      index_.add_file(number, 0);
      files.push_back(std::move(file));
    }
  }
  for (std::size_t begin = 0; begin < files.size(); begin += kLoadBatchSize) {
    std::vector<Task<Result<PartFileContents>>> loads;
    for (std::size_t index = begin; index < std::min(files.size(), begin + kLoadBatchSize);
         ++index) {
      loads.push_back(load_part_file(segments_, files[index]));
    }
    std::size_t index = begin;
    for (const auto& contents : co_await gather_results(std::move(loads))) {
      TRAFMAT_CO_TRY(contents.ok() ? Status{} : contents.error());
      const auto file = static_cast<PartFileNumber>(files[index++].id.index);
      for (const LocatedPart& part : contents->parts) {
        if (const std::optional<LocatedPart> duplicate = index_.restore_part(part)) {
          quarantine_.add_duplicate(*duplicate);
        }
      }
      if (contents->is_damaged) {
        mark_file_damaged(file, "some of its bytes are unreadable");
        quarantine_.add_incomplete_file(file, contents->parts, Clock::now());
      }
    }
    loader_.unload_excess();
  }
  co_return Status{};
}

void PartStore::handle_load(PartFileNumber file, const PartFileLoad& load, bool is_damaged) {
  for (const LocatedPart& duplicate : load.duplicates) {
    quarantine_.add_duplicate(duplicate);
  }
  for (const FeedId feed : load.damaged_feeds) {
    ++summaries_[feed].corrupt_count;
  }
  if (!load.missing_records.empty()) {
    quarantine_.add_unreadable_file(file, load.missing_records, Clock::now());
  }
  if (is_damaged || !load.missing_records.empty()) {
    mark_file_damaged(file, "some of its bytes are unreadable");
  }
}

void PartStore::mark_file_damaged(PartFileNumber file, std::string_view reason) {
  if (damaged_files_.insert(file).second) {
    spdlog::warn("the part file {} is corrupt: {}", format_segment_name(make_part_file_id(file)),
                 reason);
  }
}

Status PartStore::check_writable(const PartInfo& info, const SharedBytes& bytes) const {
  if (!PartIndex::is_representable(info) || info.byte_count != bytes.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "part {} with valid_end={} and byte_count={} is malformed",
                      format_part_id(info.id), info.valid_end, bytes.size());
  }
  if (info.is_relocated && segments_.is_full()) {
    return make_error(ErrorCode::kDiskFull, "the disk is full");
  }
  return {};
}

Future<Status> PartStore::write_part(const PartInfo& info, SharedBytes bytes,
                                     Future<Status> result) {
  if (Status status = check_writable(info, bytes); !status) {
    result.set_value(std::move(status));
    return result;
  }
  const std::uint64_t usable_bytes = segments_.get_status().usable_bytes;
  std::unique_lock lock(mutex_);
  if (pending_writes_.contains(info.id) || index_.find_part(info.id) ||
      !index_.list_unloaded_files(get_frame_start(info.id)).empty()) {
    lock.unlock();
    spawn_task(executor_, [this, info, bytes = std::move(bytes), result]() -> Task<> {
      result.set_value(co_await repeat_write(info, bytes));
    });
  } else if (Status status =
                 start_write(info, std::move(bytes), usable_bytes, result, std::move(lock));
             !status) {
    result.set_value(std::move(status));
  }
  return result;
}

// A committed manifest may name the stored part, so other bytes must never replace it.
Task<Status> PartStore::repeat_write(PartInfo info, SharedBytes bytes) {
  PartSelection selection{.frames = {get_frame_start(info.id)}};
  TRAFMAT_CO_ASSIGN(const PartPin pin, co_await pin_parts(std::move(selection)));
  while (true) {
    const Result<SharedBytes> stored = co_await read_part(info.id);
    const std::uint64_t usable_bytes = segments_.get_status().usable_bytes;
    std::unique_lock lock(mutex_);
    const std::optional<LocatedPart> existing = index_.find_part(info.id);
    if (const auto pending = pending_writes_.find(info.id); pending != pending_writes_.end()) {
      const Future<Status> result = pending->second;
      lock.unlock();
      co_await result.wait_until(TimePoint::max());
    } else if (existing && !stored) {
      if (!is_damage(stored.error())) {
        co_return stored.error();
      }
    } else if (existing && (existing->info.valid_end != info.valid_end ||
                            !std::ranges::equal(stored->span(), bytes.span()))) {
      co_return make_error(ErrorCode::kConflict, "part {} exists with other contents",
                           format_part_id(info.id));
    } else if (existing && (existing->info.is_relocated || !info.is_relocated)) {
      co_return Status{};
    } else {
      const Future<Status> result;
      TRAFMAT_CO_TRY(start_write(info, std::move(bytes), usable_bytes, result, std::move(lock)));
      co_return co_await result.wait();
    }
  }
}

Status PartStore::start_write(const PartInfo& info, SharedBytes bytes, std::uint64_t usable_bytes,
                              const Future<Status>& result, std::unique_lock<std::mutex> lock) {
  if (const std::uint64_t floor = index_.get_floor(info.id.feed); info.valid_end <= floor) {
    return make_error(ErrorCode::kExpired, "part {} is below valid_floor={}",
                      format_part_id(info.id), floor);
  }
  if (is_index_full()) {
    return make_error(ErrorCode::kDiskFull,
                      "the index of parts has reached max_extent_bytes={}; raise memory_limit",
                      limits_.max_extent_bytes);
  }
  if (pending_bytes_ >= limits_.max_pending_bytes) {
    return make_error(ErrorCode::kOverloaded, "pending_bytes={} wait for the disk", pending_bytes_);
  }
  if (!info.is_relocated) {
    TRAFMAT_TRY(charge_uncommitted_part(info, usable_bytes));
  }
  pending_writes_.emplace(info.id, result);
  pending_bytes_ += info.byte_count;
  lock.unlock();
  const auto finish_write = [this, info, result](const Result<PartPosition>& position) {
    {
      const std::lock_guard guard(mutex_);
      pending_writes_.erase(info.id);
      pending_bytes_ -= info.byte_count;
      if (position) {
        index_.add_part({info, *position});
        quarantine_.remove_copies(info.id);
        std::uint64_t& oldest = summaries_[info.id.feed].oldest_written_offset;
        oldest = info.is_relocated ? oldest : std::min(oldest, info.id.valid_begin);
      }
    }
    result.set_value(position ? Status{} : position.error());
  };
  (info.is_relocated ? background_appender_ : ingest_appender_)
      .append_part({info, std::move(bytes), finish_write});
  return {};
}

Status PartStore::charge_uncommitted_part(const PartInfo& info, std::uint64_t usable_bytes) {
  std::uint64_t& byte_count = uncommitted_bytes_[info.id.feed];
  if (byte_count >= limits_.max_uncommitted_bytes) {
    return make_error(ErrorCode::kOverloaded, "feed={} has uncommitted_bytes={} of parts",
                      info.id.feed, byte_count);
  }
  if (limits_.reserves_log_space && total_uncommitted_bytes_ > usable_bytes) {
    return make_error(usable_bytes == 0 ? ErrorCode::kDiskFull : ErrorCode::kOverloaded,
                      "uncommitted_bytes={} of parts exceed the disk's usable_bytes={}",
                      total_uncommitted_bytes_, usable_bytes);
  }
  byte_count += round_up(info.byte_count, kPageSize);
  total_uncommitted_bytes_ += round_up(info.byte_count, kPageSize);
  return {};
}

Task<Result<SharedBytes>> PartStore::read_part(PartId id) {
  PartSelection selection{.frames = {get_frame_start(id)}};
  TRAFMAT_CO_ASSIGN(const PartPin pin, co_await pin_parts(std::move(selection)));
  Error error{ErrorCode::kNotFound};
  while (const std::optional<LocatedPart> part = find_part(id)) {
    const auto records = co_await read_part_records(segments_, part->position, 1);
    const std::lock_guard lock(mutex_);
    const std::optional<LocatedPart> current = index_.find_part(id);
    const bool is_current = current && current->position == part->position;
    if (records) {
      if (is_current) {
        quarantine_.remove_copies(id);
      }
      co_return records->front();
    }
    if (!is_current) {
      continue;  // It was moved or removed during the read.
    }
    if (!is_damage(records.error())) {
      co_return records.error();
    }
    error = {ErrorCode::kCorrupt, records.error().message};
    index_.remove_part(id);
    quarantine_.add_damaged_copy(*current, Clock::now());
    mark_file_damaged(part->position.file, error.message);
    ++summaries_[id.feed].corrupt_count;
  }
  if (error.message.empty()) {
    error.message = fmt::format("no part {}", format_part_id(id));
  }
  co_return co_await read_quarantined_copies(id, std::move(error));
}

Task<Result<SharedBytes>> PartStore::read_quarantined_copies(PartId id, Error error) {
  std::unique_lock lock(mutex_);
  const std::vector<LocatedPart> copies = quarantine_.list_copies(id);
  lock.unlock();
  for (const LocatedPart& copy : copies) {
    PartSelection selection{.file = copy.position.file};
    TRAFMAT_CO_ASSIGN(const PartPin pin, co_await pin_parts(std::move(selection)));
    const auto records = co_await read_part_records(segments_, copy.position, 1);
    const std::lock_guard guard(mutex_);
    const bool is_quarantined =
        std::ranges::count(quarantine_.list_copies(id), copy.position, &LocatedPart::position) > 0;
    if (records) {
      if (is_quarantined && !index_.find_part(id)) {
        LocatedPart revived = copy;
        revived.info.is_committed = false;  // A rollback may have followed the quarantine.
        index_.revive_part(revived);
        quarantine_.remove_copies(id);
        // The feed's leader then visits the frame again.
        std::uint64_t& oldest = summaries_[id.feed].oldest_written_offset;
        oldest = std::min(oldest, id.valid_begin);
      }
      co_return records->front();
    }
    if (is_quarantined && is_damage(records.error())) {
      quarantine_.add_damaged_copy(copy, Clock::now());
      mark_file_damaged(copy.position.file, records.error().message);
    }
  }
  co_return error;
}

// Chooses between duplicates, and restores the parts whose read errors have passed.
Task<> PartStore::verify_quarantine_continuously() {
  std::uint64_t version = 0;
  Duration interval = kMinVerificationInterval;
  TimePoint next_time;
  while (true) {
    co_await sleep_for(kMinVerificationInterval);
    std::unique_lock lock(mutex_);
    const bool has_changed = version != quarantine_.get_version();
    version = quarantine_.get_version();
    if (!has_changed && Clock::now() < next_time) {
      continue;
    }
    const std::vector<PartFileNumber> files = quarantine_.list_files_with_unidentified_records();
    const std::vector<PartId> ids = quarantine_.list_parts();
    lock.unlock();
    for (const PartFileNumber file : files) {
      std::ignore = co_await segments_.reload_segment(make_part_file_id(file)).wait();
      if (const std::optional<SegmentInfo> info = segments_.find_segment(make_part_file_id(file))) {
        const Result<PartFileContents> contents = co_await load_part_file(segments_, *info);
        if (const std::lock_guard guard(mutex_); contents) {
          quarantine_.identify_records(file, *contents);
        }
      }
    }
    for (const PartId& id : ids) {
      std::ignore = co_await read_part(id);
    }
    interval =
        has_changed ? kMinVerificationInterval : std::min(2 * interval, kMaxVerificationInterval);
    next_time = Clock::now() + interval;
  }
}

bool PartStore::has_damage_before(TimePoint time) const {
  const std::lock_guard lock(mutex_);
  return quarantine_.has_damage_before(time);
}

void PartStore::release_damage(TimePoint time, const std::set<FeedId>& degraded_feeds) {
  const std::lock_guard lock(mutex_);
  quarantine_.remove_damage(time, degraded_feeds);
}

bool PartStore::is_index_full() const {
  return index_.get_extent_bytes() >= limits_.max_extent_bytes;
}

std::uint64_t PartStore::estimate_covered_packets(const FeedRange& frames) const {
  const std::lock_guard lock(mutex_);
  return index_.estimate_covered_packets(frames);
}

std::optional<LocatedPart> PartStore::find_part(const PartId& id) const {
  const std::lock_guard lock(mutex_);
  return index_.find_part(id);
}

std::vector<PartInfo> PartStore::list_parts(FeedId feed, OffsetRange valid) const {
  const std::lock_guard lock(mutex_);
  return index_.list_parts(feed, valid);
}

std::vector<FeedId> PartStore::list_feeds() const {
  const std::lock_guard lock(mutex_);
  return index_.list_feeds();
}

void PartStore::mark_committed(const PartId& id, CacheStamp stamp) {
  const std::lock_guard lock(mutex_);
  if (stamp.is_current()) {
    index_.mark_committed(id);
  }
}

void PartStore::set_committed_end(FeedId feed, std::uint64_t valid_end) {
  const std::lock_guard lock(mutex_);
  std::uint64_t& byte_count = uncommitted_bytes_[feed];
  total_uncommitted_bytes_ -= std::exchange(byte_count, 0);
  for (const PartInfo& part : index_.list_parts(feed, {valid_end, UINT64_MAX})) {
    byte_count += round_up(part.byte_count, kPageSize);
  }
  total_uncommitted_bytes_ += byte_count;
}

void PartStore::remove_parts(std::span<const PartId> ids) {
  const std::lock_guard lock(mutex_);
  for (const PartId& id : ids) {
    index_.remove_part(id);
    quarantine_.remove_copies(id);
  }
}

void PartStore::set_floor(FeedId feed, std::uint64_t valid_floor) {
  std::unique_lock lock(mutex_);
  lowered_floors_.erase(feed);
  if (valid_floor == index_.get_floor(feed)) {
    return;
  }
  if (valid_floor < index_.get_floor(feed)) {
    lowered_floors_[feed] = valid_floor;
  } else {
    index_.raise_floor(feed, valid_floor);
    quarantine_.raise_floor(feed, valid_floor);
  }
  lock.unlock();
  parts_removed_.notify_all();
}

bool PartStore::has_lowered_floors() const {
  const std::lock_guard lock(mutex_);
  return !lowered_floors_.empty();
}

std::uint64_t PartStore::get_floor(FeedId feed) const {
  const std::lock_guard lock(mutex_);
  return index_.get_floor(feed);
}

InventorySummary PartStore::take_summary(FeedId feed) {
  const SegmentStoreStatus disk = segments_.get_status();
  const std::lock_guard lock(mutex_);
  InventorySummary& summary = summaries_[feed];
  return {.corrupt_count = summary.corrupt_count,
          .is_full = disk.is_full || is_index_full(),
          .oldest_offset = index_.get_oldest_offset(feed),
          .oldest_written_offset = std::exchange(summary.oldest_written_offset, UINT64_MAX)};
}

PartStoreStatus PartStore::get_status() const {
  const std::lock_guard lock(mutex_);
  PartStoreStatus status{.part_count = index_.get_part_count(),
                         .part_bytes = index_.get_live_bytes(),
                         .index_bytes = index_.get_entry_bytes() + index_.get_extent_bytes(),
                         .scrubbed_bytes = scrubbed_bytes_,
                         .compacted_bytes = compacted_bytes_};
  for (const auto& [feed, summary] : summaries_) {
    status.corrupt_part_count += summary.corrupt_count;
  }
  return status;
}

std::vector<PartFileUsage> PartStore::list_files() const {
  const std::lock_guard lock(mutex_);
  return index_.list_files();
}

std::vector<std::vector<LocatedPart>> PartStore::list_runs(PartFileNumber file) const {
  std::vector<std::vector<LocatedPart>> runs;
  std::uint64_t run_bytes = 0;
  const std::lock_guard lock(mutex_);
  for (const LocatedPart& part : index_.list_file_parts(file)) {
    if (runs.empty() || run_bytes >= kMaxRunBytes ||
        runs.back().back().position.record + 1 != part.position.record) {
      runs.emplace_back();
      run_bytes = 0;
    }
    runs.back().push_back(part);
    run_bytes += part.info.byte_count;
  }
  return runs;
}

Task<std::vector<Result<SharedBytes>>> PartStore::read_run(std::span<const LocatedPart> run) {
  const auto records = co_await read_part_records(segments_, run.front().position,
                                                  static_cast<std::uint32_t>(run.size()));
  std::vector<Result<SharedBytes>> parts;
  for (std::size_t index = 0; index < run.size(); ++index) {
    if (records) {
      parts.emplace_back((*records)[index]);
    } else {
      parts.push_back(co_await read_part(run[index].info.id));
    }
  }
  co_return parts;
}

Task<> PartStore::scrub_parts(std::function<Duration(std::uint64_t)> get_delay) {
  co_await scrub_floor_files();
  std::vector<PartFileUsage> files = list_files();
  rotate_scrub_order(files);
  for (const PartFileUsage& usage : files) {
    PartSelection selection{.file = usage.file};
    const Result<PartPin> pin = co_await pin_parts(std::move(selection));
    const Status status = co_await verify_part_file(segments_, make_part_file_id(usage.file));
    if (const std::lock_guard lock(mutex_);
        !status && is_damage(status.error()) && index_.contains_file(usage.file)) {
      mark_file_damaged(usage.file, status.error().message);
    }
    for (const std::vector<LocatedPart>& run : list_runs(usage.file)) {
      co_await read_run(run);
      scrubbed_bytes_ += count_run_bytes(run);
      co_await sleep_for(get_delay(count_run_bytes(run)));
    }
  }
}

Task<> PartStore::scrub_floor_files() {
  for (const SegmentInfo& file : segments_.list_part_files()) {
    if (file.id == make_floor_file_id(file.id.index)) {
      const Status status = co_await verify_part_file(segments_, file.id);
      if (!status && is_damage(status.error()) && segments_.find_segment(file.id)) {
        has_damaged_floor_file_ = true;
      }
    }
  }
}

Task<> PartStore::reclaim_space_continuously() {
  CompactionPolicy policy;
  while (true) {
    loader_.unload_excess();
    const std::uint64_t version = parts_removed_.get_version();
    std::vector<PartFileUsage> files = list_unquarantined_files();
    const Duration delay = std::max(kReclaimDelay, kReclaimDelayPerFile * std::ssize(files));
    std::erase_if(files, [max_bytes = get_max_copy_bytes(segments_)](const PartFileUsage& usage) {
      return usage.live_bytes > max_bytes;
    });
    const std::optional<PartFileNumber> unused =
        policy.select_file(files, get_disk_pressure(segments_), Clock::now());
    const std::optional<PartFileNumber> damaged = select_damaged_file(files);
    // Freeing space comes first, because the copies of a damaged file's parts need it.
    const std::optional<PartFileNumber> file = unused ? unused : damaged;
    if (file && co_await copy_live_parts(*file) && co_await remove_dead_files()) {
      continue;
    }
    if (has_damaged_floor_file_ || has_lowered_floors()) {
      std::ignore = co_await save_floors();
    }
    co_await parts_removed_.wait_for_change(version, Clock::now() + kReclaimInterval);
    co_await sleep_for(delay);
  }
}

std::vector<PartFileUsage> PartStore::list_unquarantined_files() const {
  const std::lock_guard lock(mutex_);
  std::vector<PartFileUsage> files = index_.list_files();
  const std::set<PartFileNumber> quarantined = quarantine_.list_files();
  std::erase_if(files,
                [&](const PartFileUsage& usage) { return quarantined.contains(usage.file); });
  return files;
}

std::optional<PartFileNumber> PartStore::select_damaged_file(std::span<const PartFileUsage> files) {
  std::unique_lock lock(mutex_);
  const std::set<PartFileNumber> damaged = damaged_files_;
  lock.unlock();
  for (const PartFileNumber file : damaged) {
    ingest_appender_.finish_file(file);
    background_appender_.finish_file(file);
  }
  const auto usage = std::ranges::find_if(
      files, [&](const PartFileUsage& candidate) { return damaged.contains(candidate.file); });
  return usage == files.end() ? std::nullopt : std::optional(usage->file);
}

Task<bool> PartStore::copy_live_parts(PartFileNumber file) {
  ingest_appender_.finish_file(file);
  background_appender_.finish_file(file);
  if (const std::lock_guard lock(mutex_); index_.get_live_bytes(file) == 0) {
    co_return true;
  }
  PartSelection selection{.file = file};
  const Result<PartPin> pin = co_await pin_parts(std::move(selection));
  if (!pin) {
    co_return false;
  }
  std::vector<Future<Status>> writes;
  std::uint64_t queued_bytes = 0;
  const auto runs = list_runs(file);
  for (const std::vector<LocatedPart>& run : runs) {
    std::vector<Result<SharedBytes>> parts = co_await read_run(run);
    for (std::size_t index = 0; index < run.size(); ++index) {
      if (parts[index]) {
        writes.push_back(copy_part(run[index], std::move(*parts[index])));
      }
    }
    queued_bytes += count_run_bytes(run);
    if (queued_bytes >= kMaxRunBytes || &run == &runs.back()) {
      for (const Future<Status>& write : std::exchange(writes, {})) {
        if (!co_await write.wait()) {
          co_return false;
        }
      }
      queued_bytes = 0;
      const std::uint64_t max_bytes = get_max_copy_bytes(segments_);
      if (const std::lock_guard lock(mutex_); index_.get_live_bytes(file) > max_bytes) {
        co_return false;
      }
    }
  }
  co_return true;
}

Future<Status> PartStore::copy_part(const LocatedPart& part, SharedBytes bytes) {
  const Future<Status> result;
  const auto finish_copy = [this, part, result](const Result<PartPosition>& position) {
    if (position) {
      const std::lock_guard lock(mutex_);
      index_.move_part({part.info, *position}, part.position);
      compacted_bytes_ += part.info.byte_count;
    }
    result.set_value(position ? Status{} : position.error());
  };
  background_appender_.append_part({part.info, std::move(bytes), finish_copy});
  return result;
}

Task<bool> PartStore::remove_dead_files() {
  std::vector<PartFileNumber> files;
  for (const auto& [file, live_bytes, dead_bytes] : list_unquarantined_files()) {
    if (live_bytes == 0 && !ingest_appender_.is_appending_to(file) &&
        !background_appender_.is_appending_to(file)) {
      // Its last write may have completed after list_files().
      const std::lock_guard lock(mutex_);
      if (!quarantine_.list_files().contains(file) && index_.try_remove_file(file)) {
        damaged_files_.erase(file);
        files.push_back(file);
      }
    }
  }
  if (files.empty()) {
    co_return false;
  }
  // A disk without space even for the floor file must still be able to free some.
  const bool is_saved = (co_await save_floors()).ok();
  for (const PartFileNumber file : files) {
    co_await segments_.remove_segment(make_part_file_id(file)).wait_until(TimePoint::max());
  }
  co_return is_saved || (co_await save_floors()).ok();
}

Task<bool> PartStore::reload_floor_files() {
  for (const SegmentId file : floor_files_) {
    std::ignore = co_await segments_.reload_segment(file).wait();
  }
  bool has_raised_floor = false;
  for (const auto& [feed, floor] : read_part_floors(segments_)) {
    if (floor > get_floor(feed)) {
      has_raised_floor = true;
      set_floor(feed, floor);
    }
  }
  co_return has_raised_floor;
}

// Rebuilding etcd needs the floors to tell expired parts from missing ones.
Task<Status> PartStore::save_floors() {
  std::unique_lock lock(mutex_);
  const PartFloors lowered_floors = lowered_floors_;
  PartFloors floors = lowered_floors;
  floors.insert(index_.get_floors().begin(), index_.get_floors().end());
  lock.unlock();
  if (floors != saved_floors_ || has_damaged_floor_file_ || floor_files_.size() > 1) {
    const SegmentId id = make_floor_file_id(next_file_++);
    TRAFMAT_CO_TRY(co_await segments_.create_segment(id, encode_part_floors(floors)).wait());
    // The new file was read back, so a read error of the whole disk has passed.
    const bool has_adopted_floors = has_damaged_floor_file_ && co_await reload_floor_files();
    floor_files_.push_back(id);
    if (has_adopted_floors) {
      co_return Status{};  // The next call writes them.
    }
    for (; floor_files_.size() > 1; floor_files_.erase(floor_files_.begin())) {
      TRAFMAT_CO_TRY(co_await segments_.remove_segment(floor_files_.front()).wait());
    }
    has_damaged_floor_file_ = false;
    saved_floors_ = std::move(floors);
  }
  lock.lock();
  for (const auto& [feed, floor] : lowered_floors) {
    if (const auto entry = lowered_floors_.find(feed);
        entry != lowered_floors_.end() && entry->second >= floor) {
      index_.lower_floor(feed, lowered_floors_.extract(entry).mapped());
    }
  }
  co_return Status{};
}

}  // namespace trafmat
