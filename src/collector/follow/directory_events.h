#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "collector/follow/directory_listing.h"

namespace trafmat {

// A change notification for a file of a directory, as inotify reports it.
struct DirectoryEvent {
  enum class Kind : std::uint8_t {
    kCreate,
    kModify,
    kCloseWrite,
    kDelete,
    kMoveFrom,
    kMoveTo,
    kOverflow,  // Events were discarded.
  };

  Kind kind = Kind::kOverflow;
  std::string path;
  std::uint32_t cookie = 0;  // Pairs kMoveFrom with kMoveTo.
  CaptureRange times;        // From the last read that lacked it to the one that had it.
};

// Adds to each listing what happened since the previous one. Performs no I/O.
class DirectoryEvents {
 public:
  void apply_event(const DirectoryEvent& event);

  // Call it after all pending events, and before the directory is read.
  void begin_listing();
  // Call it after the events that occurred while listing.entries were read. Sets their activity,
  // and the listing's removals and has_missed_events.
  void end_listing(DirectoryListing& listing);

 private:
  // Each serial is that of the newest such event, or 0.
  struct File {
    [[nodiscard]] bool has_unlisted_write() const { return write_serial > listing_serial; }

    std::uint64_t name_serial = 0;  // It was created or moved.
    std::uint64_t write_serial = 0;
    std::uint64_t reopen_serial = 0;
    std::uint64_t event_serial = 0;    // Of any kind but a rename.
    std::uint64_t listing_serial = 0;  // Its last listing reflects all events up to this one.
    std::optional<FileId> listed_id;
    std::optional<FileId> original_id;  // As in UnlistedRemoval.
    FileWriterState writer = FileWriterState::kUnknown;
    bool was_visible = false;
    bool may_be_link = false;  // It was created, and neither modified nor closed.
    bool replaces_original = false;
    bool was_created = false;            // Under its current name.
    bool has_single_write = false;       // Whether one kModify is all that shows its open writer.
    bool is_compressor_output = false;   // As in FileActivity.
    CaptureRange open_times;             // Likewise.
    CaptureRange preceding_close_times;  // Likewise.
    std::uint64_t open_serial = 0;
  };

  struct MovedFile {
    std::string path;
    File file;
  };

  struct Removal {
    UnlistedRemoval report;
    std::set<std::uint64_t> link_serials;  // The name_serial of each file that may be its link.
  };

  File& get_file(const std::string& path);
  void record_open(File& file, const DirectoryEvent& event) const;
  void record_close(const File& file, const DirectoryEvent& event);
  // Removes any other file that has `path`.
  void insert_file(const std::string& path, File file);
  void remove_file(const std::string& path);
  void record_former_path(const std::string& path, const File& file);
  void record_removal(const std::string& path, const File& file);
  // A file that is written or is empty is no hard link of a removed one.
  void exclude_link(const File& file);
  // Returns the compressed file with the stem `path` that was written after `original`, or null.
  File* find_compressed_copy(const std::string& path, const File& original);

  std::map<std::string, File> files_;
  std::map<std::uint32_t, MovedFile> moved_files_;  // By cookie, until kMoveTo.
  std::vector<Removal> removals_;
  // Of the files that were written, and have been deleted or renamed since begin_listing().
  std::set<std::string> former_paths_;
  std::uint64_t serial_ = 0;
  std::uint64_t begin_serial_ = 0;
  std::uint64_t previous_begin_serial_ = 0;
  bool has_missed_events_ = false;
  CaptureRange writer_close_times_;  // FileActivity::preceding_close_times of the next file.
};

}  // namespace trafmat
