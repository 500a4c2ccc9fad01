#include "collector/writer/spool.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <numeric>
#include <optional>
#include <ranges>
#include <set>
#include <string>

#include "common/random_id.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kSpoolVersion = 3;
constexpr std::string_view kStateFileName = "state";
constexpr std::string_view kFrameExtension = ".group";
constexpr std::string_view kChunkExtension = ".records";
constexpr std::string_view kLastFrameExtension = ".last";
constexpr std::string_view kReadErrorExtension = ".unreadable";
constexpr std::string_view kRunMarkerExtension = ".running";
constexpr std::string_view kOpenStreamExtension = ".open";
constexpr std::string_view kClosedStreamExtension = ".closed";
// Approximates a group's bookkeeping in memory, and the unused part of its file's last block.
constexpr std::uint64_t kGroupOverheadBytes = 2048;
constexpr std::size_t kNumberDigitCount = 16;
constexpr std::uint64_t kMaxRunIncrement = std::uint64_t{1} << 24;

// The start of a group's file. The descriptor and the attachments follow.
struct GroupFileHeader {
  std::uint64_t descriptor_size = 0;
  std::uint64_t descriptor_checksum = 0;
};

std::uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::uint64_t sum_attachment_sizes(const wire::GroupDescriptor& descriptor) {
  return std::reduce(descriptor.attachment_sizes().begin(), descriptor.attachment_sizes().end());
}

std::string format_group_name(const wire::GroupDescriptor& descriptor) {
  std::string_view extension = kFrameExtension;
  if (descriptor.form() == wire::GroupDescriptor::RECORDS) {
    extension = kChunkExtension;
  } else if (descriptor.index() == kRunMarkerIndex) {
    extension = kRunMarkerExtension;
  }
  return fmt::format("{:016x}-{:016x}{}", descriptor.run(), descriptor.index(), extension);
}

// Returns 0 unless `text` has hexadecimal digits at `offset`.
std::uint64_t parse_number(std::string_view text, std::size_t offset = 0) {
  const std::string_view digits = text.substr(std::min(offset, text.size()), kNumberDigitCount);
  std::uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number, 16);
  return number;
}

// Returns the descriptor of a damaged file, if `name` begins with a group's name.
std::optional<wire::GroupDescriptor> parse_group_name(std::string_view name) {
  wire::GroupDescriptor descriptor;
  descriptor.set_run(parse_number(name));
  descriptor.set_index(parse_number(name, kNumberDigitCount + 1));
  for (const auto form : {wire::GroupDescriptor::UNREADABLE, wire::GroupDescriptor::RECORDS}) {
    descriptor.set_form(form);
    if (name.starts_with(format_group_name(descriptor))) {
      return descriptor;
    }
  }
  return std::nullopt;
}

bool is_readable(const wire::GroupDescriptor& descriptor) {
  return descriptor.attachment_sizes_size() != 0;
}

// An empty file that exists from a read error of `path` until it has been read or removed.
std::filesystem::path get_read_error_path(std::filesystem::path path) {
  return path.replace_extension(kReadErrorExtension);
}

bool has_read_error(const std::filesystem::path& path) {
  return access(get_read_error_path(path).c_str(), F_OK) == 0;
}

// A read error can pass, so the first one fails, and only the next one makes the file damaged.
Result<std::optional<wire::GroupDescriptor>> record_read_error(const std::filesystem::path& path,
                                                               int error_number) {
  if (has_read_error(path)) {
    return std::optional<wire::GroupDescriptor>();
  }
  const bool is_recorded = open_file(get_read_error_path(path), O_WRONLY | O_CREAT).ok();
  return make_error(ErrorCode::kIoError, "{}; {}",
                    make_system_error(error_number, "cannot read " + path.string()).message,
                    is_recorded
                        ? "if that persists after a restart, its packets are counted as lost"
                        : "make the spool writable, and start again");
}

// Returns nullopt if the file is missing, corrupt, or unreadable again. Reads and verifies the
// attachments only if `attachments` is set.
Result<std::optional<wire::GroupDescriptor>> read_group_file(const std::filesystem::path& path,
                                                             Attachments* attachments) {
  std::optional<wire::GroupDescriptor> damaged;  // Stays empty.
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) {
    if (errno == ENOENT) {
      return damaged;
    }
    // File systems report a corrupt inode as one of the last two.
    if (errno == EIO || errno == EUCLEAN || errno == EBADMSG) {
      return record_read_error(path, errno);
    }
    return make_system_error(errno, "cannot open " + path.string());
  }
  int error_number = 0;
  // A read that reaches a bad sector is short, and only the next one fails.
  const auto read_exactly = [&](void* destination, std::size_t size, std::uint64_t offset) {
    for (std::size_t done = 0; done < size;) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pread(file.get(), static_cast<char*>(destination) + done, size - done,
                                   static_cast<off_t>(offset + done)));
      if (count <= 0) {
        error_number = count < 0 ? errno : 0;
        return false;
      }
      done += count;
    }
    return true;
  };
  const auto report_damage = [&]() -> Result<std::optional<wire::GroupDescriptor>> {
    return error_number == 0 ? Result<std::optional<wire::GroupDescriptor>>(damaged)
                             : record_read_error(path, error_number);
  };
  const auto file_size = static_cast<std::uint64_t>(lseek(file.get(), 0, SEEK_END));
  GroupFileHeader header;
  if (!read_exactly(&header, sizeof(header), 0) || header.descriptor_size > file_size) {
    return report_damage();
  }
  std::string bytes(header.descriptor_size, '\0');
  const std::uint64_t attachment_offset = sizeof(header) + bytes.size();
  wire::GroupDescriptor descriptor;
  if (!read_exactly(bytes.data(), bytes.size(), sizeof(header)) ||
      compute_checksum(bytes) != header.descriptor_checksum || !descriptor.ParseFromString(bytes) ||
      file_size != attachment_offset + sum_attachment_sizes(descriptor)) {
    return report_damage();
  }
  if (attachments != nullptr) {
    bytes.resize(file_size - attachment_offset);
    if (!read_exactly(bytes.data(), bytes.size(), attachment_offset) ||
        compute_checksum(bytes) != descriptor.attachment_checksum()) {
      return report_damage();
    }
    const SharedBytes contents = SharedBytes::from_string(std::move(bytes));
    std::size_t offset = 0;
    for (const std::uint64_t size : descriptor.attachment_sizes()) {
      attachments->push_back(contents.slice(offset, size));
      offset += size;
    }
    unlink(get_read_error_path(path).c_str());
  }
  return std::optional(std::move(descriptor));
}

}  // namespace

std::uint64_t compute_group_bytes(const wire::GroupDescriptor& descriptor) {
  std::uint64_t byte_count = kGroupOverheadBytes + sum_attachment_sizes(descriptor);
  for (const wire::LedgerUpdate& update : descriptor.ledger_updates()) {
    byte_count += update.value().size();
  }
  return byte_count;
}

Spool::Spool(SpoolConfig config)
    : key_fingerprint_(compute_key_fingerprint(config.key)), config_(std::move(config)) {}

Result<std::unique_ptr<Spool>> Spool::open(SpoolConfig config) {
  std::unique_ptr<Spool> spool(new Spool(std::move(config)));
  if (const Status status = spool->lock_directory(); status) {
    TRAFMAT_TRY(spool->list_files());
  } else if (status.error().code != ErrorCode::kDiskFull) {  // Each write tries again.
    return status.error();
  }
  TRAFMAT_TRY(spool->begin_run());
  // Names can be resolved only later.
  const auto has_name = [](const auto& group) { return !group.feed_name().empty(); };
  if (spool->config_.feed_name.empty() &&
      std::ranges::none_of(spool->recovered_.frames, has_name) &&
      std::ranges::none_of(spool->recovered_.chunks, has_name)) {
    TRAFMAT_TRY(spool->select_feed(spool->config_.feed, {}));
  }
  return spool;
}

AesKey Spool::derive_chunk_key(std::uint64_t stream_id) const {
  return derive_key(config_.key, fmt::format("spooled records of stream {}", stream_id));
}

std::uint64_t Spool::get_byte_count() const {
  const std::lock_guard lock(mutex_);
  return byte_count_;
}

SpoolContents Spool::get_recovered_contents() const {
  const std::lock_guard lock(mutex_);
  return recovered_;
}

Status Spool::lock_directory() {
  const std::lock_guard guard(mutex_);
  if (lock_.get() >= 0) {
    return {};
  }
  TRAFMAT_TRY(make_directories(config_.directory));
  TRAFMAT_ASSIGN(FileDescriptor lock, open_file(config_.directory, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kConflict, "another collector uses the spool directory {}",
                      config_.directory.string());
  }
  lock_ = std::move(lock);
  return {};
}

Status Spool::begin_run() {
  const std::filesystem::path path = config_.directory / kStateFileName;
  if (const Result<std::string> bytes = read_file(path);
      !bytes || !state_.ParseFromString(*bytes)) {
    state_.Clear();
  }
  if (state_.version() > kSpoolVersion) {
    return make_error(ErrorCode::kCorrupt, "{} has version={}, which exceeds {}", path.string(),
                      state_.version(), kSpoolVersion);
  }
  std::uint64_t id = state_.id();
  std::uint64_t last_run = std::max(state_.run_count(), kMaxVersion1Run);
  for (const auto& [stream_id, is_closed] : recovered_.streams) {
    last_run = std::max(last_run, stream_id);
  }
  for (wire::GroupDescriptor& group : recovered_.frames) {
    last_run = std::max({last_run, group.run(), group.extent().stream_id()});
    if (group.spool_id() != 0) {
      id = group.spool_id();
    } else if (group.form() != wire::GroupDescriptor::UNREADABLE) {
      if (state_.key_fingerprint() == 0) {
        return make_error(ErrorCode::kCorrupt,
                          "{} is damaged, and only it has the feed of the version 1 file {}; "
                          "restore it, or empty the .group files to state them as lost",
                          path.string(), get_path(group).string());
      }
      group.set_feed(state_.feed());
      group.set_key_fingerprint(state_.key_fingerprint());
    }
  }
  state_.set_version(kSpoolVersion);
  state_.set_id(id != 0 ? id : generate_random_id());
  // Two copies of a directory must not begin the same run, even after the clock was set back.
  const auto now = static_cast<std::uint64_t>(get_unix_micros());
  state_.set_run_count(now > last_run ? now
                                      : last_run + 1 + (generate_random_id() % kMaxRunIncrement));
  // Each group repeats the id and the run, so a failure loses nothing.
  static_cast<void>(write_file_atomically(path, state_.SerializeAsString()));
  return {};
}

Status Spool::select_feed(FeedId feed, const std::map<std::string, FeedId>& feeds_by_name) {
  const std::lock_guard lock(mutex_);
  config_.feed = feed;
  config_.feed_name.clear();
  std::set<std::uint64_t> excluded_ids;
  bool has_own_group = false;
  bool has_foreign_group = false;
  for (const auto* groups : {&recovered_.frames, &recovered_.chunks}) {
    for (const wire::GroupDescriptor& group : *groups) {
      if (!is_readable(group)) {
        continue;
      }
      const bool has_name = !group.feed_name().empty();
      if (!has_name || feeds_by_name.contains(group.feed_name())) {
        if (group.key_fingerprint() == key_fingerprint_ &&
            (has_name ? feeds_by_name.at(group.feed_name()) : group.feed()) == feed) {
          has_own_group = true;
          continue;
        }
        has_foreign_group = true;
      }
      excluded_ids.insert({group.run(), group.extent().stream_id()});
    }
  }
  if (has_foreign_group && !has_own_group) {
    return make_error(ErrorCode::kConflict,
                      "the spool directory {} has frames of another feed or key; deliver them "
                      "first, or use another directory",
                      config_.directory.string());
  }
  for (auto* groups : {&recovered_.frames, &recovered_.chunks}) {
    std::erase_if(*groups, [&](const wire::GroupDescriptor& group) {
      const bool is_excluded = excluded_ids.contains(group.run());
      byte_count_ -= is_excluded ? std::exchange(file_bytes_[get_path(group)], 0) : 0;
      return is_excluded;
    });
  }
  std::erase_if(recovered_.streams,
                [&](const auto& stream) { return excluded_ids.contains(stream.first); });
  return {};
}

Status Spool::list_files() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(config_.directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    const std::string name = path.filename().string();
    for (const bool is_closed : {false, true}) {
      if (const std::uint64_t id = parse_number(name); path == get_marker_path(id, is_closed)) {
        recovered_.streams[id] |= is_closed;
      }
    }
    if (path.extension() == kLastFrameExtension) {
      const auto frame_path = std::filesystem::path(path).replace_extension(kFrameExtension);
      if (const auto frame = parse_group_name(frame_path.filename().string());
          frame && access(frame_path.c_str(), F_OK) != 0) {
        recovered_.frames.push_back(*frame);
      }
      continue;
    }
    std::optional<wire::GroupDescriptor> named = parse_group_name(name);
    if (!named) {
      continue;
    }
    if (name != format_group_name(*named)) {
      unlink(path.c_str());  // The temporary file of an interrupted write.
      continue;
    }
    if (named->index() == kRunMarkerIndex) {
      const Result<std::string> capture = read_file(path);
      named->mutable_annotations()->set_running_capture(capture ? parse_number(*capture) : 0);
    }
    // read_group() truncates a damaged file, but not after one read error or on a read-only disk.
    const bool may_be_damaged = has_read_error(path) || access(path.c_str(), W_OK) != 0;
    Attachments attachments;
    TRAFMAT_ASSIGN(const auto stored,
                   read_group_file(path, may_be_damaged ? &attachments : nullptr));
    const wire::GroupDescriptor& group = stored && get_path(*stored) == path ? *stored : *named;
    const bool is_chunk = group.form() == wire::GroupDescriptor::RECORDS;
    (is_chunk ? recovered_.chunks : recovered_.frames).push_back(group);
    if (is_chunk) {
      recovered_.streams.try_emplace(group.run(), false);
    }
    byte_count_ += file_bytes_[path] = compute_group_bytes(group);
  }
  if (error) {
    return make_system_error(error.value(), "cannot list " + config_.directory.string());
  }
  for (auto* groups : {&recovered_.frames, &recovered_.chunks}) {
    std::ranges::sort(*groups, {}, [](const wire::GroupDescriptor& descriptor) {
      return std::pair(descriptor.run(), descriptor.index());
    });
  }
  return {};
}

Status Spool::write_group(wire::GroupDescriptor descriptor, const Attachments& attachments) {
  TRAFMAT_CHECK(descriptor.form() != wire::GroupDescriptor::RAW);
  TRAFMAT_TRY(lock_directory());
  const std::uint64_t byte_count = compute_group_bytes(descriptor);
  {
    const std::lock_guard lock(mutex_);
    if (byte_count_ + byte_count > config_.max_bytes) {
      return make_error(ErrorCode::kDiskFull, "the spool has reached its limit of {} bytes",
                        config_.max_bytes);
    }
    byte_count_ += file_bytes_[get_path(descriptor)] = byte_count;
    descriptor.set_feed(config_.feed);
    descriptor.set_feed_name(config_.feed_name);
  }
  descriptor.set_spool_id(get_id());
  descriptor.set_key_fingerprint(key_fingerprint_);
  std::string contents;
  for (const SharedBytes& attachment : attachments) {
    contents += as_string_view(attachment.span());
  }
  descriptor.set_attachment_checksum(compute_checksum(contents));
  const std::string serialized = descriptor.SerializeAsString();
  std::string header(sizeof(GroupFileHeader), '\0');
  store_unaligned(header.data(), GroupFileHeader{serialized.size(), compute_checksum(serialized)});
  contents.insert(0, header + serialized);
  Status status = write_file_atomically(get_path(descriptor), contents);
  if (!status) {
    remove_group(descriptor);
  }
  return status;
}

Result<Attachments> Spool::read_group(const wire::GroupDescriptor& descriptor) const {
  const std::filesystem::path path = get_path(descriptor);
  Attachments attachments;
  TRAFMAT_ASSIGN(const auto stored, read_group_file(path, &attachments));
  if (!stored) {
    // Needs no free space. A missing file becomes an empty one, so that its loss is stated.
    static_cast<void>(open_file(path, O_WRONLY | O_CREAT | O_TRUNC));
    return make_error(ErrorCode::kCorrupt,
                      "{} is damaged; after a restart, its packets are counted as lost",
                      path.string());
  }
  return attachments;
}

UnixMicros Spool::read_write_time(const wire::GroupDescriptor& descriptor) const {
  struct stat status{};
  return stat(get_path(descriptor).c_str(), &status) == 0
             ? (status.st_mtim.tv_sec * 1'000'000) + (status.st_mtim.tv_nsec / 1000)
             : 0;
}

void Spool::remove_group(const wire::GroupDescriptor& descriptor) {
  const std::filesystem::path path = get_path(descriptor);
  {
    const std::lock_guard lock(mutex_);
    if (const auto node = file_bytes_.extract(path)) {
      byte_count_ -= node.mapped();
    }
  }
  if (path.extension() == kFrameExtension) {
    unlink(std::filesystem::path(path).replace_extension(kLastFrameExtension).c_str());
  }
  // A file with a corrupt inode cannot be removed, and must not fail every start.
  if (unlink(path.c_str()) == 0) {
    unlink(get_read_error_path(path).c_str());
  }
}

std::uint64_t Spool::allocate_stream_id() {
  const std::lock_guard lock(mutex_);
  return get_run() + ++stream_count_;
}

Status Spool::mark_stream_open(std::uint64_t stream_id) {
  TRAFMAT_TRY(lock_directory());
  TRAFMAT_TRY(open_file(get_marker_path(stream_id, /*is_closed=*/false), O_WRONLY | O_CREAT));
  return sync_directory(config_.directory);
}

Status Spool::mark_last_frame() {
  const std::lock_guard lock(mutex_);
  for (const auto& [path, byte_count] : file_bytes_ | std::views::reverse) {
    if (path.extension() == kFrameExtension &&
        parse_number(path.filename().string()) == get_run()) {
      TRAFMAT_TRY(open_file(std::filesystem::path(path).replace_extension(kLastFrameExtension),
                            O_WRONLY | O_CREAT));
      break;
    }
  }
  return {};
}

Status Spool::mark_stream_closed(std::uint64_t stream_id) {
  TRAFMAT_TRY(lock_directory());
  TRAFMAT_TRY(mark_last_frame());
  TRAFMAT_TRY(open_file(get_marker_path(stream_id, /*is_closed=*/true), O_WRONLY | O_CREAT));
  unlink(get_marker_path(stream_id, /*is_closed=*/false).c_str());
  return sync_directory(config_.directory);
}

Status Spool::remove_stream_marker(std::uint64_t stream_id) {
  for (const bool is_closed : {false, true}) {
    unlink(get_marker_path(stream_id, is_closed).c_str());
  }
  return sync_directory(config_.directory);
}

std::filesystem::path Spool::get_marker_path(std::uint64_t stream_id, bool is_closed) const {
  return config_.directory / fmt::format("{:016x}{}", stream_id,
                                         is_closed ? kClosedStreamExtension : kOpenStreamExtension);
}

std::filesystem::path Spool::get_path(const wire::GroupDescriptor& descriptor) const {
  return config_.directory / format_group_name(descriptor);
}

}  // namespace trafmat
