#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "storage/files/segment_reader.h"

namespace trafmat {

// Identifies one state of a file.
struct FileVersion {
  std::uint64_t inode = 0;
  std::uint64_t byte_count = 0;
  std::int64_t modification_nanoseconds = 0;

  bool operator==(const FileVersion&) const = default;
};

[[nodiscard]] std::optional<FileVersion> read_file_version(const std::filesystem::path& path);

struct CatalogedFile {
  FileVersion version;
  LoadedSegment segment;                 // Closed and intact, with a released index.
  std::vector<PartExtent> part_extents;  // Of a part file.
  bool is_used = false;                  // For the caller.
};

// Reads what a start needs to know about a file. Returns nullopt unless the file is closed and
// intact, and has records.
[[nodiscard]] std::optional<CatalogedFile> describe_closed_file(const std::filesystem::path& path,
                                                                SegmentId id);

// An append-only file that describes a store's closed files, so that a start need not open them.
// It is only a cache: a file without a matching entry is read instead. Blocking; not thread-safe.
class FileCatalog {
 public:
  explicit FileCatalog(const std::filesystem::path& directory) : path_(directory / "catalog") {}

  // Returns the newest entry of each file, up to the first invalid bytes. Call it first.
  [[nodiscard]] std::map<SegmentId, CatalogedFile> load_entries();

  Status append_entries(std::span<const CatalogedFile> files);

  // Rewrites the catalog with the entries whose file and version `is_current` accepts, if those are
  // `current_count` and the others are more.
  Status drop_obsolete_entries(std::size_t current_count,
                               const std::function<bool(SegmentId, FileVersion)>& is_current);

 private:
  std::filesystem::path path_;
  std::uint64_t valid_bytes_ = 0;
  std::size_t entry_count_ = 0;
};

}  // namespace trafmat
