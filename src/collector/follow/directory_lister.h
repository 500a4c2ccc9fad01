#pragma once

#include <map>
#include <optional>
#include <string>

#include "capture/input.h"
#include "capture/record_source.h"
#include "collector/follow/directory_events.h"
#include "collector/follow/directory_listing.h"
#include "common/file.h"

namespace trafmat {

// Opens the file of `entry`. Returns nullopt if its path has another file or capture now.
[[nodiscard]] std::optional<Input> open_listing_entry(const ListingEntry& entry,
                                                      const InputSettings& settings);

// Lists a directory, with the changes that inotify reports between listings. Changes that another
// host makes on a network file system cause no events. Not thread-safe.
class DirectoryLister {
 public:
  DirectoryLister(std::string directory, InputSettings settings)
      : directory_(std::move(directory)), settings_(std::move(settings)) {}

  // Each listing calls it too, because the directory can be replaced. After an error, listings have
  // no activity and no removals.
  Status watch_directory();

  // Every write has an event, so call it often enough that the kernel's queue does not overflow.
  void read_events();

  Result<DirectoryListing> list_files();

 private:
  // Returns nullopt if the file has been removed.
  std::optional<ListingEntry> list_file(const std::string& path);

  std::string directory_;
  InputSettings settings_;
  FileDescriptor inotify_;
  int watch_ = -1;
  DirectoryEvents events_;
  CaptureTime read_time_ = get_capture_time();  // Precedes all events that have not been read.
  std::map<FileId, ListingEntry> entries_;      // Of the previous listing.
};

}  // namespace trafmat
