#pragma once

#include <cstdint>
#include <map>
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

  // `listed_names` are those of the listing's non-empty files. Returns the names of the removed
  // files that were written and not hidden, and of which no listing had the original or a copy.
  std::vector<std::string> end_listing(const std::set<std::string>& listed_names);

  // Returns whether the file `name` was written and not closed since, as of the last listing.
  [[nodiscard]] bool has_writer(const std::string& name) const;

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
  };
  using MovedFiles = std::map<std::uint32_t, std::pair<std::string, File>>;  // By cookie.

  Status watch_directory(const std::string& directory);
  // Moves the kernel's events to events_. Requires mutex_.
  void read_events();
  // Each write has an event, so the kernel's queue can overflow within one listing interval.
  void run_read_loop(const std::stop_token& stop);
  // A file that gets one of `listed_names` counts as listed.
  void apply_events(const std::set<std::string>& listed_names);
  void record_removal(const std::string& name, const File& file);

  // Only one, because fs.inotify.max_user_instances is 128 by default and a host can have 64 feeds.
  FileDescriptor descriptor_;

  std::mutex mutex_;  // Guards the next members.
  int watch_ = -1;
  std::string directory_;
  std::int64_t directory_change_time_ = 0;  // Before the last read_events().
  std::vector<Event> events_;
  std::set<std::string> written_names_;  // Of the IN_MODIFY events at the end of events_.

  std::map<std::string, File> files_;
  // Of the last apply_events(), which can have read one event of a pair.
  MovedFiles moved_files_;
  std::vector<std::string> lost_names_;

  std::jthread read_thread_;
};

}  // namespace trafmat
