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
#include <string>

#include "common/random_id.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kSpoolVersion = 1;
constexpr std::string_view kStateFileName = "state";
constexpr std::string_view kGroupExtension = ".group";
constexpr std::size_t kNumberDigitCount = 16;

// The start of a group's file. The descriptor and the attachments follow.
struct GroupFileHeader {
  std::uint64_t descriptor_size = 0;
  std::uint64_t descriptor_checksum = 0;
};

std::uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::string format_group_name(const wire::GroupDescriptor& descriptor) {
  return fmt::format("{:016x}-{:016x}{}", descriptor.run(), descriptor.index(), kGroupExtension);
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

}  // namespace

std::uint64_t sum_attachment_sizes(const wire::GroupDescriptor& descriptor) {
  return std::reduce(descriptor.attachment_sizes().begin(), descriptor.attachment_sizes().end());
}

Result<std::unique_ptr<Spool>> Spool::open(const std::filesystem::path& directory, FeedId feed,
                                           KeyFingerprint key_fingerprint) {
  TRAFMAT_TRY(make_directories(directory));
  TRAFMAT_ASSIGN(FileDescriptor lock, open_file(directory, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kConflict, "another collector uses the spool directory {}",
                      directory.string());
  }
  std::unique_ptr<Spool> spool(new Spool(directory, std::move(lock)));
  TRAFMAT_TRY(spool->begin_run(feed, key_fingerprint));
  return spool;
}

Status Spool::begin_run(FeedId feed, KeyFingerprint key_fingerprint) {
  const std::filesystem::path path = directory_ / kStateFileName;
  if (std::error_code ignored; std::filesystem::exists(path, ignored)) {
    TRAFMAT_ASSIGN(const std::string bytes, read_file(path));
    if (!state_.ParseFromString(bytes) || state_.version() != kSpoolVersion) {
      return make_error(ErrorCode::kCorrupt, "{} is not a spool's state of version {}",
                        path.string(), kSpoolVersion);
    }
  }
  if (state_.id() == 0 || state_.feed() != feed || state_.key_fingerprint() != key_fingerprint) {
    TRAFMAT_ASSIGN(const std::vector<wire::GroupDescriptor> groups, list_groups());
    if (!groups.empty()) {
      return make_error(ErrorCode::kConflict,
                        "the spool directory {} has frames of another feed or key; deliver them "
                        "first, or use another directory",
                        directory_.string());
    }
    state_.set_version(kSpoolVersion);
    state_.set_id(generate_random_id());
    state_.set_feed(feed);
    state_.set_key_fingerprint(key_fingerprint);
  }
  state_.set_run_count(state_.run_count() + 1);
  return write_file_atomically(path, state_.SerializeAsString());
}

Result<std::vector<wire::GroupDescriptor>> Spool::list_groups() const {
  std::vector<wire::GroupDescriptor> groups;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    std::optional<wire::GroupDescriptor> named =
        parse_group_name(entry->path().filename().string());
    if (!named) {
      continue;
    }
    if (entry->path().extension() != kGroupExtension) {
      unlink(entry->path().c_str());  // The temporary file of an interrupted write.
      continue;
    }
    named->set_form(wire::GroupDescriptor::UNREADABLE);
    TRAFMAT_ASSIGN(const auto stored, read_descriptor(entry->path()));
    groups.push_back(stored.value_or(*named));
  }
  if (error) {
    return make_system_error(error.value(), "cannot list " + directory_.string());
  }
  std::ranges::sort(groups, {}, [](const wire::GroupDescriptor& descriptor) {
    return std::pair(descriptor.run(), descriptor.index());
  });
  return groups;
}

Status Spool::write_group(wire::GroupDescriptor descriptor, const Attachments& attachments) const {
  TRAFMAT_CHECK(descriptor.form() != wire::GroupDescriptor::RAW);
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
    TRAFMAT_TRY(write_file_atomically(path, {}));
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

std::filesystem::path Spool::get_path(const wire::GroupDescriptor& descriptor) const {
  return directory_ / format_group_name(descriptor);
}

}  // namespace trafmat
