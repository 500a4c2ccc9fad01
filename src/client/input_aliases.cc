#include "client/input_aliases.h"

#include <xxh_x86dispatch.h>

#include <filesystem>
#include <random>
#include <span>

#include "capture/files/file_status.h"

namespace trafmat {
namespace {

std::uint64_t hash_alias(const Input& input, std::string_view text) {
  return XXH3_64bits_withSeed(text.data(), text.size(), static_cast<XXH64_hash_t>(input.format));
}

struct FileAliases {
  std::uint64_t path = 0;
  std::uint64_t inode = 0;
  std::uint64_t directory = 0;
  std::uint64_t directory_path = 0;
};

std::string get_directory(const std::string& path) {
  return std::filesystem::path(path).remove_filename() / ".";
}

std::uint64_t hash_path(const Input& input, const std::string& path) {
  std::error_code ignored;
  return hash_alias(
      input, remove_compression_suffix(std::filesystem::weakly_canonical(path, ignored).string()));
}

Result<FileAliases> compute_file_aliases(const Input& input) {
  TRAFMAT_ASSIGN(const FileStatus file, input.read_status());
  TRAFMAT_ASSIGN(const FileStatus directory, read_file_status(get_directory(input.name)));
  return FileAliases{hash_path(input, input.name), hash_alias(input, file.id.format_text()),
                     hash_alias(input, directory.id.format_text()),
                     hash_path(input, get_directory(input.name))};
}

// Release 0.1.0 hashed the timestamp's bits, which depend on the file's format. These are the
// input's own, and those of pcap and pcapng with microseconds and with nanoseconds.
std::vector<std::uint64_t> compute_version_1_aliases(const Input& input, CaptureTime time,
                                                     std::uint64_t own_bits) {
  const std::uint64_t pcap_seconds = time / kMicrosecondsPerSecond << 32;
  const std::uint64_t microseconds = time % kMicrosecondsPerSecond;
  std::vector<std::uint64_t> aliases;
  for (const std::uint64_t bits : {own_bits, pcap_seconds | microseconds,
                                   pcap_seconds | microseconds * 1000, time, time * 1000}) {
    aliases.push_back(hash_alias(input, fmt::format("{}@*", bits)));
  }
  return aliases;
}

}  // namespace

Result<InputOrigin> set_input_aliases(const Input& input,
                                      std::optional<CaptureTime> first_timestamp,
                                      const InputStatistics& statistics, FeedWriterConfig& config) {
  FileAliases file;
  if (input.kind == InputKind::kFile) {
    TRAFMAT_ASSIGN(file, compute_file_aliases(input));
    config.input_aliases = {file.path, file.inode, file.directory};
    if (!first_timestamp) {
      TRAFMAT_ASSIGN(const FileStatus status, input.read_status());
      // A modification time can be set to the future.
      config.input_file_time =
          std::max<std::int64_t>(std::min(status.modification_time, status.change_time), 1);
    }
  }
  if (first_timestamp) {
    // A file whose first timestamp is 0 can have been recorded as one without timestamps.
    config.lookup_aliases =
        *first_timestamp == 0
            ? std::vector{file.path, file.inode}
            : compute_version_1_aliases(input, *first_timestamp, statistics.first_timestamp);
    // The leader replaces the position of the previous input if all aliases are equal.
    std::random_device entropy;
    config.input_aliases = {hash_alias(input, "capture"),
                            hash_alias(input, fmt::format("capture from {}", *first_timestamp)),
                            std::uniform_int_distribution<std::uint64_t>()(entropy)};
  }
  // Only these can be an earlier file of a reused alias. Another would match it by chance.
  config.includes_replaced_inputs = statistics.is_compressed || first_timestamp;
  return InputOrigin{.path_id = static_cast<std::uint32_t>(file.path),
                     .inode_id = static_cast<std::uint32_t>(file.inode),
                     .directory_id = static_cast<std::uint32_t>(file.directory),
                     .is_compressed = statistics.is_compressed ? 1U : 0U,
                     .directory_path_id = static_cast<std::uint32_t>(file.directory_path) >> 1,
                     .listing_change_time = input.listing_change_time,
                     .listing_digest = compute_listing_digest(input, input.listing_change_time)};
}

std::uint64_t compute_listing_digest(const Input& input, std::int64_t change_time) {
  std::uint64_t digest = 0;
  for (const FileId& id :
       input.listed_ids ? std::span(*input.listed_ids) : std::span<const FileId>()) {
    if (const std::int64_t birth_time = id.get_birth_time(); birth_time <= change_time) {
      digest +=
          XXH3_64bits_withSeed(&id.inode, sizeof(id.inode), static_cast<XXH64_hash_t>(birth_time));
    }
  }
  return digest;
}

std::vector<std::uint64_t> make_socket_aliases(const Input& input) {
  std::random_device entropy;
  // No file is a copy of a socket, so it has 0 at kCaptureAliasIndex.
  return {hash_alias(input, "capture"), 0, std::uniform_int_distribution<std::uint64_t>()(entropy)};
}

std::optional<std::string> find_origin_file(const Input& input, const InputOrigin& origin,
                                            bool matches_path) {
  const Result<std::vector<std::string>> paths = list_regular_files(get_directory(input.name));
  if (!paths.ok()) {
    return std::nullopt;
  }
  for (const std::string& path : *paths) {
    const Result<FileStatus> status = read_file_status(path);
    if ((status.ok() && static_cast<std::uint32_t>(hash_alias(input, status->id.format_text())) ==
                            origin.inode_id) ||
        (matches_path && static_cast<std::uint32_t>(hash_path(input, path)) == origin.path_id)) {
      return path;
    }
  }
  return std::nullopt;
}

std::uint64_t make_deletion_alias(const Input& input) {
  return hash_alias(input,
                    fmt::format("deletion in {}", hash_path(input, get_directory(input.name))));
}

std::string make_deletion_cursor(std::uint64_t valid_offset, CaptureTime next_file_timestamp) {
  return fmt::format("deletion at {} before {}", valid_offset, next_file_timestamp);
}

void set_failure_aliases(const Input& input, const InputStatistics& statistics, const Error& error,
                         FeedWriterConfig& config) {
  const Result<FileAliases> file = compute_file_aliases(input);
  if (!file.ok() || error.code == ErrorCode::kNotFound) {
    return;
  }
  // A ring of files reuses inodes and paths, but not timestamps.
  const auto hash_failure = [&](std::uint64_t file_alias, std::string_view message) {
    return hash_alias(input, fmt::format("failure of {} from {}: {}", file_alias,
                                         statistics.first_timestamp, message));
  };
  const std::string_view cause = std::string_view(error.message).substr(input.name.size());
  config.input_aliases = {hash_failure(statistics.first_timestamp != 0 ? 0 : file->inode, cause)};
  config.lookup_aliases = {hash_failure(file->inode, error.message)};  // As of release 0.2.0.
  (find_compression_by_suffix(input.name) != nullptr ? config.lookup_aliases : config.input_aliases)
      .push_back(hash_failure(file->path, cause));
}

}  // namespace trafmat
