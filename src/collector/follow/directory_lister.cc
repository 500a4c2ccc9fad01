#include "collector/follow/directory_lister.h"

#include <sys/inotify.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <utility>
#include <vector>

#include "capture/files/decompressor.h"
#include "capture/files/hdr_plausibility.h"
#include "capture/input_list.h"
#include "collector/input_files.h"
#include "common/clock.h"

namespace trafmat {
namespace {

using Kind = FileHead::Kind;

// Enough to tell the .hdr files of a flood apart.
constexpr std::size_t kMaxFingerprintRecordCount = 64;

constexpr std::array<std::pair<std::uint32_t, DirectoryEvent::Kind>, 7> kEventKinds{{
    {IN_CREATE, DirectoryEvent::Kind::kCreate},
    {IN_MODIFY, DirectoryEvent::Kind::kModify},
    {IN_CLOSE_WRITE, DirectoryEvent::Kind::kCloseWrite},
    {IN_DELETE, DirectoryEvent::Kind::kDelete},
    {IN_MOVED_FROM, DirectoryEvent::Kind::kMoveFrom},
    {IN_MOVED_TO, DirectoryEvent::Kind::kMoveTo},
    {IN_Q_OVERFLOW, DirectoryEvent::Kind::kOverflow},
}};

Result<Input> open_input(const std::string& path, const InputSettings& settings) {
  // The name of an archive is no reason to refuse a followed file: its content decides.
  Result<Input> input = Input::resolve(path, settings, InputKind::kFile);
  if (!input.ok()) {
    input = Input::resolve("", settings, InputKind::kFile);
  }
  input->name = path;
  input->options.allows_padding = true;
  TRAFMAT_ASSIGN(input->listed_file, open_listed_file(path));
  return input;
}

template <typename Record>
ByteSpan get_first_bytes(std::span<const Record> records,
                         std::size_t max_size = kMaxFingerprintRecordCount * sizeof(Record)) {
  return {reinterpret_cast<const std::uint8_t*>(records.data()),
          std::min(records.size_bytes(), max_size)};
}

void read_first_records(Input input, FileHead& head) {
  if (!head.is_compressed) {
    input.may_grow = [] { return true; };  // An incomplete record is then no error.
  }
  const StopFlag stop = false;
  const auto source = input.open_records(stop, ChecksumOrder::kAfterRecords);
  Result<RecordBatch> batch = source.ok() ? (*source)->read_records() : source.error();
  bool has_drops = false;
  while (batch.ok() && batch->get_record_count() == 0 && !batch->loss.is_empty()) {
    has_drops = true;
    batch = batch->is_end ? RecordBatch{} : (*source)->read_records();
  }
  if (!batch.ok() || (has_drops && batch->get_record_count() == 0) ||
      is_shredded_content(get_first_bytes(batch->headers, kProbeBytes))) {
    head.kind = Kind::kInvalid;
    head.fingerprint = input.listed_file->head;
  } else if (!batch->packets.empty()) {
    std::vector<RecordKey> keys;
    compute_record_keys(batch->packets.first(1), input.format, keys);
    head.kind = Kind::kRecords;
    head.first_key = keys.front();
    head.fingerprint = fmt::format("{}:{:08x}", head.first_key.time, head.first_key.hash);
  } else if (!batch->headers.empty()) {
    head.kind = Kind::kRecords;
    head.first_key = make_header_key(batch->headers.front());
    // The files of a tunnel or a flood can differ only in their lengths and ports.
    const auto digests = (*source)->get_statistics().record_digests;
    head.fingerprint = as_string_view(digests ? get_first_bytes(std::span(*digests))
                                              : get_first_bytes(batch->headers));
  } else {
    head.fingerprint = input.listed_file->head;
  }
}

std::uint64_t compute_tail_digest(const ListedFile& file, std::uint64_t file_size) {
  std::array<char, 4096> bytes{};
  const ssize_t count =
      pread(file.descriptor.get(), bytes.data(), bytes.size(),
            static_cast<off_t>(file_size - std::min<std::uint64_t>(file_size, bytes.size())));
  return XXH3_64bits_withSeed(bytes.data(), static_cast<std::size_t>(std::max<ssize_t>(count, 0)),
                              file_size);
}

// A write to a mapped page that is already dirty changes no time of its file.
bool has_unannounced_write(const ListingEntry& entry) {
  if (entry.head.kind != Kind::kEmpty || entry.status.size == 0) {
    return false;
  }
  const auto file = open_listed_file(entry.path);
  return !file.ok() || (*file)->head != entry.head.fingerprint;
}

FileHead read_head(const Input& input, std::uint64_t file_size) {
  const ListedFile& file = *input.listed_file;
  FileHead head{.is_hdr = input.format == InputFormat::kHdr};
  head.is_compressed = find_compression_by_suffix(input.name) != nullptr ||
                       (!head.is_hdr && find_compression_by_signature(as_byte_span(file.head)));
  if (file_size == 0) {
    return head;
  }
  head.begins_with_zeros = file.head.empty();
  read_first_records(input, head);
  if (head.kind == Kind::kInvalid) {
    head.tail_digest = compute_tail_digest(file, file_size);
  }
  if (head.is_compressed) {
    head.content_size = read_gzip_content_size(file, file_size);
  } else if (!has_padding(file.descriptor.get(), file_size)) {
    head.content_size = file_size;
  }
  return head;
}

}  // namespace

std::optional<Input> open_listing_entry(const ListingEntry& entry, const InputSettings& settings) {
  Result<Input> input = open_input(entry.path, settings);
  const Result<FileStatus> status = input.ok() ? input->read_status() : input.error();
  if (!status.ok() || status->id != entry.status.id) {
    return std::nullopt;
  }
  if (!status->has_same_version(entry.status)) {
    const FileHead head = read_head(*input, status->size);
    if (head.kind != entry.head.kind || !head.fingerprint.starts_with(entry.head.fingerprint)) {
      return std::nullopt;
    }
  }
  return std::move(*input);
}

Status DirectoryLister::watch_directory() {
  if (inotify_.get() < 0) {
    inotify_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  }
  constexpr std::uint32_t kMask =
      IN_CREATE | IN_MODIFY | IN_CLOSE_WRITE | IN_DELETE | IN_MOVE | IN_EXCL_UNLINK;
  const int watch =
      inotify_.get() < 0 ? -1 : inotify_add_watch(inotify_.get(), directory_.c_str(), kMask);
  const int error_number = errno;
  if (const int previous = std::exchange(watch_, watch); previous >= 0 && previous != watch) {
    inotify_rm_watch(inotify_.get(), previous);
    events_.apply_event({DirectoryEvent::Kind::kOverflow});
  }
  if (watch < 0) {
    return make_system_error(error_number, "inotify for " + directory_);
  }
  return {};
}

void DirectoryLister::read_events() {
  alignas(inotify_event) std::array<char, std::size_t{64} << 10> buffer;  // NOLINT(*-member-init)
  const std::filesystem::path directory(directory_);
  // A busy writer never leaves the queue empty, but it cannot fill the buffer between two reads.
  for (bool is_full = inotify_.get() >= 0; is_full;) {
    const CaptureTime begin_time = get_capture_time();
    const ssize_t size = read(inotify_.get(), buffer.data(), buffer.size());
    const CaptureRange times{read_time_, get_capture_time()};
    is_full = size > std::ssize(buffer) / 2;
    read_time_ = is_full ? read_time_ : begin_time;
    for (ssize_t offset = 0; offset < size;) {
      const auto* event = reinterpret_cast<const inotify_event*>(buffer.data() + offset);
      offset += static_cast<ssize_t>(sizeof(inotify_event) + event->len);
      const bool is_of_file = event->wd == watch_ && event->len != 0 && !(event->mask & IN_ISDIR);
      for (const auto& [mask, kind] : kEventKinds) {
        if ((event->mask & mask) != 0 && (is_of_file || mask == IN_Q_OVERFLOW)) {
          events_.apply_event(
              {kind, is_of_file ? directory / event->name : "", event->cookie, times});
        }
      }
    }
  }
}

Result<DirectoryListing> DirectoryLister::list_files() {
  DirectoryListing listing{.directory_key = make_watermark_key(directory_),
                           .begin_time = get_unix_micros() * 1000};
  read_events();
  std::ignore = watch_directory();
  events_.begin_listing();
  TRAFMAT_ASSIGN(const std::vector<std::string> paths, list_regular_files(directory_));
  std::map<FileId, ListingEntry> entries;
  for (const std::string& path : paths) {
    if (std::optional<ListingEntry> entry = list_file(path)) {
      entries.emplace(entry->status.id, *entry);
      listing.entries.push_back(std::move(*entry));
    }
  }
  entries_ = std::move(entries);
  read_events();
  events_.end_listing(listing);
  return listing;
}

std::optional<ListingEntry> DirectoryLister::list_file(const std::string& path) {
  Result<FileStatus> status = read_file_status(path);
  if (!status.ok()) {
    return std::nullopt;
  }
  if (const auto known = entries_.find(status->id);
      known != entries_.end() && known->second.path == path &&
      known->second.status.has_same_version(*status) &&
      known->second.status.change_time == status->change_time &&
      known->second.head.kind != Kind::kUnreadable && !has_unannounced_write(known->second)) {
    return ListingEntry{path, *status, known->second.head};
  }
  const Result<Input> input = open_input(path, settings_);
  if (!input.ok()) {
    if (input.error().code == ErrorCode::kNotFound) {
      return std::nullopt;
    }
    return ListingEntry{path, *status, {Kind::kUnreadable, input.error().message}};
  }
  status = input->read_status();
  if (!status.ok()) {
    return std::nullopt;
  }
  return ListingEntry{path, *status, read_head(*input, status->size)};
}

}  // namespace trafmat
