#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "capture/files/file_status.h"
#include "collector/ledger/capture_ranges.h"

namespace trafmat {

// What the first bytes of a file show.
struct FileHead {
  enum class Kind : std::uint8_t {
    kEmpty,  // No record yet.
    kRecords,
    // No record to identify it by: it is in no input format, is compressed and too short, or has
    // only a count of drops.
    kInvalid,
    kUnreadable,  // It cannot be opened.
  };

  Kind kind = Kind::kEmpty;
  // With kRecords, it is equal in all versions and copies of a capture, and that of a short .hdr
  // file can grow by appending. Otherwise the first bytes, or the error message.
  std::string fingerprint;
  std::uint64_t tail_digest = 0;  // With kInvalid: of the file's size and its last bytes.
  RecordKey first_key{};          // Only with kRecords.
  bool is_compressed = false;
  bool is_hdr = false;
  bool begins_with_zeros = false;  // It is not empty, and read_file_head() is.
  // The size after decompression, if the file states it and has no padding.
  std::optional<std::uint64_t> content_size;
};

enum class FileWriterState : std::uint8_t { kUnknown, kOpen, kClosed };

// What change notifications show about a file.
struct FileActivity {
  FileWriterState writer = FileWriterState::kUnknown;
  bool was_written = false;  // Created, modified or closed since the previous listing.
  // Modified after an earlier writer had closed content that no listing had seen.
  bool was_reopened = false;
  // Since the previous listing, it has replaced the file of its name in the way of a compressor: it
  // was created beside that file, which was deleted once this one had been closed.
  bool is_compressor_output = false;
  // Each bounds the time of an event, and is empty without one: its writer's open, and before that
  // the close by which a capture program had left the directory without an open file.
  CaptureRange open_times;
  CaptureRange preceding_close_times;
};

struct ListingEntry {
  std::string path;
  FileStatus status;
  FileHead head;
  FileActivity activity;
};

// A file that was deleted, replaced or moved away, and was written after its last listing or may
// still be written.
struct UnlistedRemoval {
  std::string path;
  std::optional<FileId> listed_id;    // Unless no listing had it.
  std::optional<FileId> original_id;  // The listed file whose name, compressed, it was given.
  // Whether it was the only copy of such a file, which was compressed into it.
  bool replaces_original = false;
  bool may_have_link = false;         // Whether a newer name may be a hard link of it.
  bool has_writer = false;            // Whether the program that wrote it had not closed it.
  bool may_be_truncation = false;     // Whether that is only one event, as truncate() gives it too.
  bool is_compressor_output = false;  // See FileActivity.
};

// The visible regular files of a directory, and what happened since the previous listing.
struct DirectoryListing {
  std::string directory_key;          // Of make_watermark_key().
  std::vector<ListingEntry> entries;  // In the natural order of their names.
  std::vector<UnlistedRemoval> removals;
  bool has_missed_events = false;
  // A name appeared while the directory was read, so a renamed or compressed file can be absent.
  bool is_incomplete = false;
  std::int64_t begin_time = 0;  // By the clock of FileStatus.
};

}  // namespace trafmat
