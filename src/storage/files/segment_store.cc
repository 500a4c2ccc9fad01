#include "storage/files/segment_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <atomic>
#include <cerrno>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "common/file.h"
#include "storage/files/file_catalog.h"
#include "storage/files/local_segment.h"
#include "storage/files/segment_format.h"
#include "storage/files/segment_reader.h"

namespace trafmat {
namespace {

using Kind = SegmentOperation::Kind;

constexpr std::size_t kLoadThreadCount = 16;
constexpr std::size_t kCatalogBatchSize = 256;
// A file's next change must give it another modification time, whose resolution can be 1 s.
constexpr std::int64_t kMinCatalogedAgeNanoseconds = 2'000'000'000;

struct CatalogedCopy {
  std::uint64_t salt = 0;
  FileVersion version;
};

Error add_path(const std::filesystem::path& path, const Error& error) {
  return make_error(error.code, "{}: {}", path.string(), error.message);
}

// Creates `directory` durably and locks it until the descriptor is closed.
Result<FileDescriptor> lock_directory(const std::filesystem::path& directory) {
  TRAFMAT_TRY(make_directories(directory));
  TRAFMAT_ASSIGN(FileDescriptor descriptor, open_file(directory, O_RDONLY | O_DIRECTORY));
  if (::flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK ? make_error(ErrorCode::kConflict,
                                             "{} is in use by another process", directory.string())
                                : add_path(directory, make_system_error(errno, "flock"));
  }
  TRAFMAT_TRY(sync_directory(directory));
  TRAFMAT_TRY(sync_directory(directory / ".."));
  return descriptor;
}

// Also deletes the files of unfinished replacements.
Result<std::vector<SegmentId>> list_segment_files(const SegmentStoreConfig& config) {
  const std::filesystem::path& directory = config.directory;
  std::vector<SegmentId> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (const auto id = parse_segment_name(entry->path().filename().string())) {
      ids.push_back(*id);
    } else if (entry->path().extension() == kReplacementExtension &&
               !config.keeps_temporary_files) {
      ::unlink(entry->path().c_str());
    }
  }
  if (error) {
    return add_path(directory, make_system_error(error.value(), "readdir"));
  }
  return ids;
}

// Removes from `cataloged` the entries that it has not used.
std::vector<Result<LoadedSegment>> load_segment_files(
    const SegmentStoreConfig& config, const std::vector<SegmentId>& ids,
    std::map<SegmentId, CatalogedFile>& cataloged) {
  std::vector<Result<LoadedSegment>> segments(ids.size());
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(kLoadThreadCount, ids.size())) {
    threads.emplace_back([&] {
      for (std::size_t index = next_index++; index < ids.size(); index = next_index++) {
        const std::filesystem::path path = config.directory / format_segment_name(ids[index]);
        if (const auto entry = cataloged.find(ids[index]);
            entry != cataloged.end() && entry->second.version == read_file_version(path)) {
          segments[index] = std::move(entry->second.segment);
          entry->second.is_used = true;
          continue;
        }
        segments[index] = load_segment_file(path, ids[index],
                                            /*repeats_last_write=*/!config.keeps_temporary_files);
        if (segments[index] && ids[index].log == kPartLog &&
            segments[index]->index.info.is_closed) {
          segments[index]->index.release_entries();
        }
      }
    });
  }
  threads.clear();
  std::erase_if(cataloged, [](const auto& entry) { return !entry.second.is_used; });
  return segments;
}

// Adopts the identity of `segment` if expected.cluster_id is 0.
Status check_identity(const LoadedSegment& segment, StoreIdentity& expected) {
  if (!segment.identity) {
    return {};
  }
  if (expected.cluster_id == 0) {
    expected.cluster_id = segment.identity->cluster_id;
  }
  if (segment.identity->key_fingerprint != expected.key_fingerprint) {
    return make_error(ErrorCode::kConflict,
                      "written with another anonymization key: key_fingerprint={:016x}, expected "
                      "{:016x}",
                      segment.identity->key_fingerprint, expected.key_fingerprint);
  }
  if (segment.identity->cluster_id != expected.cluster_id) {
    return make_error(ErrorCode::kConflict,
                      "written by another cluster: cluster_id={:016x}, expected {:016x}; if etcd "
                      "lost its data, run `trafmat recover`",
                      segment.identity->cluster_id, expected.cluster_id);
  }
  return {};
}

}  // namespace

class SegmentStore::State {
 public:
  State(const SegmentStoreConfig& config, FileDescriptor lock, FileCatalog file_catalog)
      : directory(config, std::move(lock)),
        catalog(std::move(file_catalog)),
        write_threads(config.write_thread_count, "disk-write"),
        read_threads(config.read_thread_count, "disk-read") {}

  std::shared_ptr<LocalSegment> find_segment(SegmentId id) {
    const std::lock_guard lock(mutex);
    const auto entry = segments.find(id);
    return entry == segments.end() ? nullptr : entry->second;
  }

  std::vector<SegmentInfo> list_files(bool selects_part_files) {
    const std::lock_guard lock(mutex);
    std::vector<SegmentInfo> infos;
    for (const auto& [id, segment] : segments) {
      if (auto info =
              (id.log == kPartLog) == selects_part_files ? segment->get_info() : std::nullopt) {
        infos.push_back(std::move(*info));
      }
    }
    return infos;
  }

  // Queues `operation`, and afterwards forgets `segment` if it has no file.
  Future<Status> submit_operation(SegmentId id, LocalSegment& segment, SegmentOperation operation) {
    Future<Status> result;
    operation.callback = [this, id, &segment, result](Status status) {
      if (!segment.get_info() && find_segment(id).get() == &segment) {
        const std::lock_guard lock(mutex);
        segments.erase(id);
      }
      result.set_value(std::move(status));
    };
    segment.submit_operation(std::move(operation), write_threads);
    return result;
  }

  // Succeeds at once if `id` does not exist.
  Future<Status> submit_if_present(SegmentId id, Kind kind) {
    if (const auto segment = find_segment(id)) {
      return submit_operation(id, *segment, {.kind = kind});
    }
    Future<Status> result;
    result.set_value({});
    return result;
  }

  void run_maintenance(const std::stop_token& stop_token) {
    const SegmentStoreConfig& config = directory.get_config();
    std::mutex wait_mutex;
    std::unique_lock wait_lock(wait_mutex);
    for (std::condition_variable_any timer; !stop_token.stop_requested();) {
      timer.wait_for(wait_lock, stop_token, config.catalog_interval, [] { return false; });
      const std::map<SegmentId, std::uint64_t> salts = list_closed_files();
      if (stop_token.stop_requested() || salts.size() < config.min_cataloged_file_count) {
        continue;
      }
      for (const auto& [id, salt] : salts) {
        // The PartStore releases the indexes of part files.
        if (const auto segment = id.log == kPartLog ? nullptr : find_segment(id)) {
          segment->release_unused_index();
        }
      }
      if (const Status status =
              directory.get_status().is_full ? Status() : update_catalog(salts, stop_token);
          !status) {
        spdlog::warn("cannot update the catalog of files: {}", status.error().message);
      }
    }
  }

  // Returns their salts. Holds the mutex only briefly, because every append needs it.
  std::map<SegmentId, std::uint64_t> list_closed_files() {
    std::map<SegmentId, std::uint64_t> salts;
    for (SegmentId previous;;) {
      const std::lock_guard lock(mutex);
      const auto entry = segments.upper_bound(previous);
      if (entry == segments.end()) {
        return salts;
      }
      previous = entry->first;
      if (const std::optional<std::uint64_t> salt = entry->second->get_closed_salt()) {
        salts.emplace_hint(salts.end(), previous, *salt);
      }
    }
  }

  Status update_catalog(const std::map<SegmentId, std::uint64_t>& salts,
                        const std::stop_token& stop_token) {
    std::erase_if(cataloged_files, [&](const auto& entry) {
      const auto current = salts.find(entry.first);
      return current == salts.end() || current->second != entry.second.salt;
    });
    const auto is_current = [this](SegmentId id, FileVersion version) {
      const auto entry = cataloged_files.find(id);
      return entry != cataloged_files.end() && entry->second.version == version;
    };
    TRAFMAT_TRY(catalog.drop_obsolete_entries(cataloged_files.size(), is_current));
    const std::int64_t max_time = (get_unix_micros() * 1000) - kMinCatalogedAgeNanoseconds;
    for (auto entry = salts.begin(); entry != salts.end() && !stop_token.stop_requested();) {
      std::vector<CatalogedFile> batch;
      for (; entry != salts.end() && batch.size() < kCatalogBatchSize; ++entry) {
        const SegmentId id = entry->first;
        std::optional<CatalogedFile> file =
            stop_token.stop_requested() || cataloged_files.contains(id)
                ? std::nullopt
                : describe_closed_file(directory.get_path(id), id);
        if (file && file->version.modification_nanoseconds < max_time) {
          batch.push_back(std::move(*file));
        }
      }
      TRAFMAT_TRY(batch.empty() ? Status() : catalog.append_entries(batch));
      for (const CatalogedFile& file : batch) {
        cataloged_files[file.segment.index.info.id] = {file.segment.index.salt, file.version};
      }
    }
    return {};
  }

  StoreDirectory directory;
  FileCatalog catalog;  // This and cataloged_files are confined to maintenance_thread.
  std::map<SegmentId, CatalogedCopy> cataloged_files;
  std::map<SegmentId, std::vector<PartExtent>> cataloged_extents;
  StallMonitor read_monitor;
  std::mutex mutex;
  std::map<SegmentId, std::shared_ptr<LocalSegment>> segments;
  WorkerPool write_threads;  // Declared last, so that they stop first.
  WorkerPool read_threads;
  std::jthread maintenance_thread;
};

Result<std::unique_ptr<SegmentStore>> SegmentStore::open(SegmentStoreConfig config) {
  TRAFMAT_ASSIGN(FileDescriptor lock, lock_directory(config.directory));
  TRAFMAT_ASSIGN(const std::vector<SegmentId> ids, list_segment_files(config));
  FileCatalog catalog(config.directory);
  std::map<SegmentId, CatalogedFile> cataloged;
  if (!config.keeps_temporary_files) {
    cataloged = catalog.load_entries();
  }
  std::vector<Result<LoadedSegment>> loaded = load_segment_files(config, ids, cataloged);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const Status status =
        loaded[index] ? check_identity(*loaded[index], config.identity) : loaded[index].error();
    if (!status) {
      return add_path(config.directory / format_segment_name(ids[index]), status.error());
    }
  }
  auto state = std::make_unique<State>(config, std::move(lock), std::move(catalog));
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (auto entry = cataloged.extract(ids[index])) {
      state->cataloged_files[ids[index]] = {loaded[index]->index.salt, entry.mapped().version};
      if (ids[index].log == kPartLog) {
        state->cataloged_extents[ids[index]] = std::move(entry.mapped().part_extents);
      }
    }
    state->segments[ids[index]] = std::make_shared<LocalSegment>(
        state->directory, ids[index], std::move(loaded[index]->index), loaded[index]->file_bytes);
  }
  if (!config.keeps_temporary_files) {
    state->maintenance_thread = std::jthread(std::bind_front(&State::run_maintenance, state.get()));
  }
  return std::unique_ptr<SegmentStore>(new SegmentStore(std::move(state)));
}

SegmentStore::SegmentStore(std::unique_ptr<State> state) : state_(std::move(state)) {}

SegmentStore::~SegmentStore() { stop(); }

void SegmentStore::stop() {
  state_->maintenance_thread = {};
  state_->write_threads.stop();
  state_->read_threads.stop();
}

Future<Status> SegmentStore::create_segment(SegmentId id, std::string header,
                                            std::uint64_t expected_bytes,
                                            bool writes_sync_markers) {
  const std::lock_guard lock(state_->mutex);
  std::shared_ptr<LocalSegment>& segment = state_->segments[id];
  if (segment) {
    Future<Status> result;
    result.set_value(make_error(ErrorCode::kConflict, "{} exists", format_segment_name(id)));
    return result;
  }
  segment = std::make_shared<LocalSegment>(state_->directory, id, std::nullopt, 0);
  return state_->submit_operation(id, *segment,
                                  {.kind = Kind::kCreate,
                                   .header = std::move(header),
                                   .expected_bytes = expected_bytes,
                                   .writes_sync_markers = writes_sync_markers});
}

void SegmentStore::append_records(SegmentId id, std::vector<LogRecord> records, bool use_reserve,
                                  AppendCallback callback) {
  if (const auto segment = state_->find_segment(id)) {
    segment->submit_operation({.kind = Kind::kAppend,
                               .records = std::move(records),
                               .use_reserve = use_reserve,
                               .callback = std::move(callback)},
                              state_->write_threads);
  } else {
    callback(make_unknown_segment_error(id));
  }
}

Future<Status> SegmentStore::close_segment(SegmentId id) {
  if (const auto segment = state_->find_segment(id)) {
    return state_->submit_operation(id, *segment, {.kind = Kind::kClose});
  }
  Future<Status> result;
  result.set_value(make_unknown_segment_error(id));
  return result;
}

Future<Status> SegmentStore::replace_segment(SegmentId id, std::string header,
                                             OffsetRange sequences, std::vector<LogRecord> records,
                                             bool closes_file, bool use_reserve) {
  if (const auto segment = state_->find_segment(id)) {
    return state_->submit_operation(id, *segment,
                                    {.kind = Kind::kReplace,
                                     .header = std::move(header),
                                     .records = std::move(records),
                                     .use_reserve = use_reserve,
                                     .sequences = sequences,
                                     .closes_file = closes_file});
  }
  Future<Status> result;
  result.set_value(make_unknown_segment_error(id));
  return result;
}

Future<Status> SegmentStore::remove_segment(SegmentId id) {
  return state_->submit_if_present(id, Kind::kRemove);
}

Future<Status> SegmentStore::reload_segment(SegmentId id) {
  return state_->submit_if_present(id, Kind::kReload);
}

Task<Result<std::vector<LogRecord>>> SegmentStore::read_records(SegmentId id,
                                                                SegmentReadRequest request) {
  const auto segment = state_->find_segment(id);
  if (segment && id.log != kPartLog && segment->record_read()) {
    co_await restore_index(id);
  }
  const auto location = segment ? segment->locate_records(request) : std::nullopt;
  if (!location) {
    co_return make_unknown_segment_error(id);
  }
  // The job owns copies of its inputs because shutdown can destroy this coroutine first.
  const Future<Result<std::vector<LogRecord>>> result;
  state_->read_threads.post(
      request.is_urgent() ? Priority::kIngest : Priority::kMerge,
      [=, this, path = state_->directory.get_path(id)] {
        auto records = state_->read_monitor.run_operation(
            [&] { return read_segment_file(path, *location, request); });
        if (!records && !segment->get_info()) {
          records =
              make_unknown_segment_error(id);  // Another segment may have overwritten the file.
        }
        result.set_value(records ? std::move(records) : add_path(path, records.error()));
      });
  co_await result.wait_until(TimePoint::max());
  co_return std::move(result.get_value());
}

std::size_t SegmentStore::estimate_record_bytes(LogId log, OffsetRange valid) const {
  const std::lock_guard lock(state_->mutex);
  std::size_t byte_count = 0;
  // Newest first, because most reads are recent.
  for (auto entry = std::reverse_iterator(state_->segments.lower_bound({.log = log + 1}));
       entry != state_->segments.rend() && entry->first.log == log && valid.begin < valid.end;
       ++entry) {
    const std::optional<SegmentInfo> info = entry->second->get_info();
    if (!info || info->valid.empty() || info->valid.begin >= valid.end) {
      continue;
    }
    const SegmentReadRequest request{.key = SegmentReadRequest::Key::kValidOffset, .range = valid};
    byte_count += info->valid.end > valid.begin ? entry->second->estimate_record_bytes(request) : 0;
    valid.end = info->valid.begin;
  }
  return byte_count;
}

std::size_t SegmentStore::estimate_record_bytes(SegmentId id,
                                                const SegmentReadRequest& request) const {
  const auto segment = state_->find_segment(id);
  return segment ? segment->estimate_record_bytes(request) : 0;
}

std::map<SegmentId, std::vector<PartExtent>> SegmentStore::take_cataloged_extents() {
  return std::exchange(state_->cataloged_extents, {});
}

void SegmentStore::release_index(SegmentId id) {
  if (const auto segment = state_->find_segment(id)) {
    segment->release_index();
  }
}

Task<> SegmentStore::restore_index(SegmentId id) {
  const auto segment = state_->find_segment(id);
  if (!segment) {
    co_return;
  }
  const Future<bool> completion;
  state_->read_threads.post(Priority::kMerge, [=, this, path = state_->directory.get_path(id)] {
    // After an error the index stays released, and reads report the errors of their own records.
    if (Result<LoadedSegment> loaded =
            state_->read_monitor.run_operation([&] { return load_segment_file(path, id); })) {
      segment->restore_index(std::move(loaded->index));
    }
    completion.set_value(true);
  });
  co_await completion.wait();
}

std::vector<SegmentInfo> SegmentStore::list_segments() const { return state_->list_files(false); }

std::vector<SegmentInfo> SegmentStore::list_part_files() const { return state_->list_files(true); }

std::optional<SegmentInfo> SegmentStore::find_segment(SegmentId id) const {
  const auto segment = state_->find_segment(id);
  return segment ? segment->get_info() : std::nullopt;
}

StoreIdentity SegmentStore::get_identity() const { return state_->directory.get_config().identity; }

const SegmentStoreConfig& SegmentStore::get_config() const {
  return state_->directory.get_config();
}

bool SegmentStore::is_nearly_full() const { return state_->directory.is_nearly_full(); }

Status SegmentStore::check_readable() const { return state_->directory.check_readable(); }

Task<> SegmentStore::probe_disk() {
  if (check_readable()) {
    co_return;
  }
  const Future<bool> completion;
  state_->write_threads.post(Priority::kMerge, [this, completion] {
    state_->directory.probe_disk();
    completion.set_value(true);
  });
  co_await completion.wait();
}

Duration SegmentStore::get_read_stall_duration() const {
  return state_->read_monitor.get_stall_duration();
}

Duration SegmentStore::get_stall_duration() const {
  return std::max(get_read_stall_duration(),
                  state_->directory.get_write_monitor().get_stall_duration());
}

Status SegmentStore::check_progress() const {
  if (const Duration duration = get_stall_duration(); duration >= get_config().stall_timeout) {
    return make_error(ErrorCode::kUnavailable,
                      "the disk is stalled: an operation has been running for {:.0f} s",
                      to_seconds(duration));
  }
  return {};
}

bool SegmentStore::is_full() const { return state_->directory.get_status().is_full; }

SegmentStoreStatus SegmentStore::get_status() const {
  SegmentStoreStatus status = state_->directory.get_status();
  const std::lock_guard lock(state_->mutex);
  status.segment_count = state_->segments.size();
  return status;
}

}  // namespace trafmat
