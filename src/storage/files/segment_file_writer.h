#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/file.h"
#include "storage/files/direct_io.h"
#include "storage/files/segment_index.h"
#include "storage/files/store_directory.h"

namespace trafmat {

// Of a file that is to replace the segment file of the same stem.
inline constexpr std::string_view kReplacementExtension = ".replacement";

// Blocking, durable writes to one segment file. After an error, the next call continues from the
// last successful one. Not thread-safe.
class SegmentFileWriter {
 public:
  // `file_bytes` is the size of the existing file, or 0.
  SegmentFileWriter(StoreDirectory& directory, SegmentId id, std::uint64_t file_bytes,
                    bool is_replacement = false);

  // Returns the index of the empty segment. Leaves no file on error.
  Result<SegmentIndex> create_file(const std::string& log_header, std::uint64_t expected_bytes,
                                   bool writes_sync_markers);

  // Writes `records` after those of `index` and returns the end offset of each.
  Result<std::vector<std::uint64_t>> append_records(const SegmentIndex& index,
                                                    std::span<const LogRecord> records,
                                                    bool use_reserve);

  // Renames the segment's file if another program has put it there, because it may be the only
  // intact copy. `index` is that of the file that the store has loaded or written, or null. Call it
  // before the file is created, replaced or removed.
  Status preserve_foreign_file(const SegmentIndex* index);

  Status close_file(const SegmentIndex& index);
  Status remove_file();

  // These two do not sync the directory.
  Status replace_file(SegmentFileWriter& replacement);
  void discard_file();

  void set_file_size(std::uint64_t file_bytes);

 private:
  [[nodiscard]] std::filesystem::path get_path() const;
  Status open_at(std::uint64_t records_end);
  Result<SegmentIndex> initialize_file(const std::string& log_header,
                                       const std::optional<SpareFile>& spare);
  Status write_sync_marker(SegmentFileKey key, std::uint64_t records_end,
                           const SharedBytes& partial_page);
  Status preallocate_space(std::uint64_t required_bytes, bool use_reserve);

  StoreDirectory& directory_;
  SegmentId id_;
  bool is_replacement_;
  std::uint64_t file_bytes_ = 0;
  std::uint64_t initialized_end_ = 0;  // The blocks below this offset have been written.
  // Failed writes may have left valid entries below this offset, which the next append overwrites.
  std::uint64_t failed_write_end_ = 0;
  bool writes_sync_markers_ = false;
  std::optional<FileDescriptor> file_;
  SharedBytes partial_page_;  // The durable bytes after the last page boundary.
};

}  // namespace trafmat
