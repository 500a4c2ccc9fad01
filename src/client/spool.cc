#include "client/spool.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <numeric>
#include <optional>
#include <ranges>
#include <string>

#include "client/spool_cursor.h"
#include "common/clock.h"
#include "common/random_id.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kSpoolVersion = 2;
constexpr std::string_view kStateFileName = "state";
constexpr std::string_view kGroupExtension = ".group";
constexpr std::string_view kMarkerExtension = ".running";
constexpr std::uint64_t kMarkerIndex = UINT64_MAX;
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

std::string format_group_name(const wire::GroupDescriptor& descriptor) {
  return fmt::format("{:016x}-{:016x}{}", descriptor.run(), descriptor.index(),
                     descriptor.index() == kMarkerIndex ? kMarkerExtension : kGroupExtension);
}

// Returns a descriptor with only the run and the index, if `name` begins with a group's name.
std::optional<wire::GroupDescriptor> parse_group_name(std::string_view name) {
  const auto parse_number = [&](std::size_t offset) {
    const std::string_view digits = name.substr(std::min(offset, name.size()), kNumberDigitCount);
    std::uint64_t number = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), number, 16);
    return number;
  };
  wire::GroupDescriptor descriptor;
  descriptor.set_run(parse_number(0));
  descriptor.set_index(parse_number(kNumberDigitCount + 1));
  return name.starts_with(format_group_name(descriptor)) ? std::optional(descriptor) : std::nullopt;
}

// Returns nullopt if the file is damaged.
Result<std::optional<wire::GroupDescriptor>> read_descriptor(const std::filesystem::path& path) {
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path, O_RDONLY));
  const auto read_exactly = [&](void* destination, std::size_t size, off_t offset) {
    return pread(file.get(), destination, size, offset) == static_cast<ssize_t>(size);
  };
  const auto file_size = static_cast<std::uint64_t>(lseek(file.get(), 0, SEEK_END));
  std::optional<wire::GroupDescriptor> descriptor;
  GroupFileHeader header;
  if (!read_exactly(&header, sizeof(header), 0) || header.descriptor_size > file_size) {
    return descriptor;
  }
  std::string bytes(header.descriptor_size, '\0');
  if (!read_exactly(bytes.data(), bytes.size(), sizeof(header)) ||
      compute_checksum(bytes) != header.descriptor_checksum ||
      !descriptor.emplace().ParseFromString(bytes) ||
      file_size != sizeof(header) + bytes.size() + sum_attachment_sizes(*descriptor)) {
    descriptor.reset();
  }
  return descriptor;
}

// Returns 0 unless `path` is a run marker that names its capture.
std::uint64_t read_marker_capture(const std::filesystem::path& path) {
  std::uint64_t capture = 0;
  if (path.extension() == kMarkerExtension) {
    if (const Result<std::string> text = read_file(path); text.ok()) {
      std::from_chars(text->data(), text->data() + text->size(), capture, 16);
    }
  }
  return capture;
}

}  // namespace

void remove_run_markers(const std::filesystem::path& directory, std::uint64_t capture) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (read_marker_capture(entry->path()) == capture) {
      unlink(entry->path().c_str());
      static_cast<void>(sync_directory(directory));
    }
  }
}

std::uint64_t sum_attachment_sizes(const wire::GroupDescriptor& descriptor) {
  return std::reduce(descriptor.attachment_sizes().begin(), descriptor.attachment_sizes().end());
}

Result<std::unique_ptr<Spool>> Spool::open(const std::filesystem::path& directory,
                                           std::optional<FeedId> feed,
                                           KeyFingerprint key_fingerprint) {
  std::unique_ptr<Spool> spool(new Spool(directory, key_fingerprint));
  if (const Status status = spool->lock_directory(); status) {
    TRAFMAT_TRY(spool->list_groups());
  } else if (status.error().code != ErrorCode::kDiskFull) {  // Each write tries again.
    return status.error();
  }
  TRAFMAT_TRY(spool->begin_run());
  if (feed) {
    TRAFMAT_TRY(spool->check_groups(spool->recovered_groups_, *feed));
  }
  return spool;
}

Status Spool::lock_directory() {
  if (lock_.get() >= 0) {
    return {};
  }
  TRAFMAT_TRY(make_directories(directory_));
  TRAFMAT_ASSIGN(FileDescriptor lock, open_file(directory_, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kConflict, "another collector uses the spool directory {}",
                      directory_.string());
  }
  lock_ = std::move(lock);
  return {};
}

Status Spool::begin_run() {
  const std::filesystem::path path = directory_ / kStateFileName;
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
  for (wire::GroupDescriptor& group : recovered_groups_) {
    last_run = std::max(last_run, group.run());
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

Status Spool::store_sampling_rate(std::uint32_t sampling_rate) const {
  wire::SpoolState state = state_;
  state.set_sampling_rate(sampling_rate);
  return write_file_atomically(directory_ / kStateFileName, state.SerializeAsString());
}

bool Spool::is_foreign(const wire::GroupDescriptor& descriptor, FeedId feed) const {
  return descriptor.form() != wire::GroupDescriptor::UNREADABLE &&
         (descriptor.key_fingerprint() != key_fingerprint_ ||
          (descriptor.feed_name().empty() && descriptor.feed() != feed));
}

Status Spool::check_groups(std::span<const wire::GroupDescriptor> groups, FeedId feed) const {
  auto readable = groups | std::views::filter([](const wire::GroupDescriptor& group) {
                    return group.form() != wire::GroupDescriptor::UNREADABLE;
                  });
  if (!readable.empty() &&
      std::ranges::all_of(readable, [&](const auto& group) { return is_foreign(group, feed); })) {
    return make_error(ErrorCode::kConflict,
                      "the spool directory {} has frames of another feed or key; deliver them "
                      "first, or use another directory",
                      directory_.string());
  }
  return {};
}

Status Spool::list_groups() {
  std::vector<wire::GroupDescriptor>& groups = recovered_groups_;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    std::optional<wire::GroupDescriptor> named =
        parse_group_name(entry->path().filename().string());
    if (!named) {
      continue;
    }
    if (entry->path().filename() != format_group_name(*named)) {
      unlink(entry->path().c_str());  // The temporary file of an interrupted write.
      continue;
    }
    named->set_form(wire::GroupDescriptor::UNREADABLE);
    named->mutable_annotations()->set_running_capture(read_marker_capture(entry->path()));
    TRAFMAT_ASSIGN(const auto stored, read_descriptor(entry->path()));
    groups.push_back(stored.value_or(*named));
  }
  if (error) {
    return make_system_error(error.value(), "cannot list " + directory_.string());
  }
  std::ranges::sort(groups, {}, [](const wire::GroupDescriptor& descriptor) {
    return std::pair(descriptor.run(), descriptor.index());
  });
  return {};
}

Status Spool::write_group(wire::GroupDescriptor descriptor, const Attachments& attachments) {
  TRAFMAT_CHECK(descriptor.form() != wire::GroupDescriptor::RAW);
  TRAFMAT_TRY(lock_directory());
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
  return write_file_atomically(get_path(descriptor), contents);
}

Result<Attachments> Spool::read_group(const wire::GroupDescriptor& descriptor) const {
  const std::filesystem::path path = get_path(descriptor);
  TRAFMAT_ASSIGN(const auto stored, read_descriptor(path));
  TRAFMAT_ASSIGN(std::string contents, read_file(path, SIZE_MAX));
  const SharedBytes bytes = SharedBytes::from_string(std::move(contents));
  std::size_t offset = stored ? bytes.size() - sum_attachment_sizes(*stored) : 0;
  if (!stored || offset > bytes.size() ||
      compute_checksum(as_string_view(bytes.span().subspan(offset))) !=
          stored->attachment_checksum()) {
    TRAFMAT_TRY(open_file(path, O_WRONLY | O_TRUNC));  // Needs no free space.
    return make_error(ErrorCode::kCorrupt,
                      "{} is damaged; after a restart, its packets are counted as lost",
                      path.string());
  }
  Attachments attachments;
  for (const std::uint64_t size : stored->attachment_sizes()) {
    attachments.push_back(bytes.slice(offset, size));
    offset += size;
  }
  return attachments;
}

void Spool::remove_group(const wire::GroupDescriptor& descriptor) const {
  unlink(get_path(descriptor).c_str());
}

Status Spool::create_run_marker(std::uint64_t capture) {
  TRAFMAT_TRY(lock_directory());
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(get_marker_path(), O_WRONLY | O_CREAT));
  // Without this content, as on a full disk, a copy of the capture does not remove the marker.
  const std::string text = fmt::format("{:016x}", capture);
  [[maybe_unused]] const ssize_t size = write(file.get(), text.data(), text.size());
  return sync_directory(directory_);
}

Status Spool::remove_run_marker() const {
  unlink(get_marker_path().c_str());
  return sync_directory(directory_);
}

std::filesystem::path Spool::get_marker_path() const {
  wire::GroupDescriptor marker;
  marker.set_run(get_run());
  marker.set_index(kMarkerIndex);
  return get_path(marker);
}

std::filesystem::path Spool::get_path(const wire::GroupDescriptor& descriptor) const {
  return directory_ / format_group_name(descriptor);
}

}  // namespace trafmat
