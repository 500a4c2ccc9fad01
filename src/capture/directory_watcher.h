#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "capture/input.h"

namespace trafmat {

// Finds the files that are written and removed between two listings of a directory, with inotify.
// Changes that another host makes on a network file system cause no events.
class DirectoryWatcher {
 public:
  // Call it before each listing. After an error, no files are found until it succeeds.
  Status begin_listing(const std::string& directory);

  // Advances the state of all names to the present. The next three functions use that state.
  void apply_events();
  // Returns whether record_listed_file() would change the state of `name`.
  [[nodiscard]] bool needs_listing(const std::string& name) const;
  // Records that a listing has the content that `name` had at the last apply_events().
  void record_listed_file(const std::string& name);
  // Records that `name` is empty or has only zeros, so that its writes so far left no content.
  void record_blank_file(const std::string& name);
  // Likewise, if `name` is empty after apply_events(). An unlisted content that was closed and then
  // truncated is lost.
  void record_empty_file(const std::string& name);
  // Returns a counter of the writers that modify the file `name` in later applied events, under any
  // name. A write after a close is that of another writer.
  std::shared_ptr<const int> track_next_write(const std::string& name);

  // Returns the names of the removed files that were written and not hidden, and of which no
  // listing had the original or a copy.
  std::vector<std::string> end_listing();

  // Returns whether the file `name` was written and not closed since, as of the last listing.
  [[nodiscard]] bool has_writer(const std::string& name) const;
  // Returns whether the file `name` was moved in, or written and closed.
  [[nodiscard]] bool is_complete(const std::string& name) const;
  // Returns whether the file `name` is older than the watch, and no writer has closed it since.
  [[nodiscard]] bool may_have_earlier_writer(const std::string& name) const;

 private:
  struct Event {
    std::uint32_t mask = 0;
    std::uint32_t cookie = 0;
    std::string name;
  };

  struct File {
    bool is_written = false;
    bool was_visible = false;
    bool is_listed = false;
    bool has_writer = false;
    bool was_closed = false;
    bool was_reopened = false;  // It was modified again after an unlisted content was closed.
    std::shared_ptr<int> writer_count;  // Of track_next_write().
    std::uint64_t serial = 0;           // The order of creation. 0 if it is older than the watch.
    bool may_be_link = false;           // It was created, and no writer has modified or closed it.
    // A removed file whose content this one is presumed to have, as its hard link or by
    // decompression: its name if no listing had it, and whether one had.
    std::string presumed_original;
    bool has_listed_original = false;
    std::uint64_t move_serial = 0;  // In moved_files_, the newest serial at the time of its move.

    // Whether its removal loses content.
    [[nodiscard]] bool is_unlisted() const {
      return (is_written || !presumed_original.empty()) && was_visible && !is_listed &&
             !has_listed_original;
    }
  };
  using MovedFiles = std::map<std::uint32_t, std::pair<std::string, File>>;  // By cookie.

  Status watch_directory(const std::string& directory);
  // Moves the kernel's events to events_. Requires mutex_.
  void read_events();
  // Each write has an event, so the kernel's queue can overflow within one listing interval.
  void run_read_loop(const std::stop_token& stop);
  // Calls apply_events(), and removes the files of moved_files_ that got no new name by it.
  void expire_moved_files();
  void record_write(const std::string& name, File& file, bool is_closed);
  void record_removal(const std::string& name, const File& file);
  // Returns whether another file with the stem of `name` has the content of the removed `file`.
  bool transfer_to_copy(const std::string& name, const File& file);
  // Likewise, for a newer name that may be a hard link.
  bool transfer_to_link(const std::string& name, const File& file);
  // Returns whether the compressed `file` is newer than a listed file with the stem of `name`,
  // which may have been moved since `file` was created.
  [[nodiscard]] bool is_copy_of_listed_file(const std::string& name, const File& file) const;
  // Records that `file` has other content than its presumed original.
  void reject_presumed_original(File& file);
  // Returns the uncompressed file that the compressed `name` belongs to, or null.
  File* find_uncompressed_file(const std::string& name);

  // Only one, because fs.inotify.max_user_instances is 128 by default and a host can have 64 feeds.
  FileDescriptor descriptor_;

  std::mutex mutex_;  // Guards the next members.
  int watch_ = -1;
  std::string directory_;
  std::int64_t directory_change_time_ = 0;  // Before the last read_events().
  std::vector<Event> events_;
  std::set<std::string> written_names_;  // Of the IN_MODIFY events at the end of events_.

  std::map<std::string, File> files_;
  std::uint64_t last_serial_ = 0;
  // apply_events() can have read only the first event of a pair.
  MovedFiles moved_files_;
  std::vector<std::string> lost_names_;

  std::jthread read_thread_;
};

}  // namespace trafmat
