#include "client/input_aliases.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxh_x86dispatch.h>

#include <cerrno>
#include <filesystem>
#include <random>

namespace trafmat {
namespace {

std::uint64_t hash_alias(const Input& input, std::string_view text) {
  return XXH3_64bits_withSeed(text.data(), text.size(), static_cast<XXH64_hash_t>(input.format));
}

Result<std::vector<std::uint64_t>> compute_file_aliases(const Input& input) {
  struct statx status{};
  if (statx(AT_FDCWD, input.name.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    return make_system_error(errno, input.name);
  }
  // An open file that was deleted has no path, and gets the alias of the empty path.
  std::error_code ignored;
  const std::string path = std::filesystem::canonical(input.name, ignored);
  // File systems give a deleted file's inode number to the next new file.
  const statx_timestamp birth_time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  const std::string inode =
      fmt::format("{}:{}:{}:{}.{}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                  birth_time.tv_sec, birth_time.tv_nsec);
  return std::vector{hash_alias(input, remove_compression_suffix(path)), hash_alias(input, inode)};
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

Status set_input_aliases(const Input& input, CaptureTime first_timestamp,
                         const InputStatistics& statistics, FeedWriterConfig& config) {
  if (first_timestamp != 0) {
    // The leader replaces the position of the previous input if all aliases are equal.
    std::random_device entropy;
    config.input_aliases = {hash_alias(input, "capture"),
                            hash_alias(input, fmt::format("capture from {}", first_timestamp)),
                            std::uniform_int_distribution<std::uint64_t>()(entropy)};
    config.lookup_aliases =
        compute_version_1_aliases(input, first_timestamp, statistics.first_timestamp);
  } else if (input.kind == InputKind::kFile) {
    TRAFMAT_ASSIGN(config.input_aliases, compute_file_aliases(input));
  }
  // Only these can be an earlier file of a reused alias. Another would match it by chance.
  config.includes_replaced_inputs = statistics.is_compressed || first_timestamp != 0;
  return {};
}

std::vector<std::uint64_t> compute_failure_aliases(const Input& input,
                                                   const InputStatistics& statistics,
                                                   const Error& error) {
  const Result<std::vector<std::uint64_t>> aliases = compute_file_aliases(input);
  if (!aliases.ok()) {
    return {};
  }
  // A ring of files reuses inodes, but not timestamps.
  return {hash_alias(input, fmt::format("failure of {} from {}: {}", aliases->back(),
                                        statistics.first_timestamp, error.message))};
}

}  // namespace trafmat
