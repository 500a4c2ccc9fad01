#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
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

 private:
  struct Event {
    std::uint32_t mask = 0;
    std::uint32_t cookie = 0;
    std::string name;
  };

  struct EventQueue {
    Status watch_directory(const std::string& directory, std::uint32_t mask);
    [[nodiscard]] std::vector<Event> read_events() const;

    FileDescriptor descriptor;
    int watch = -1;
  };

  struct File {
    bool is_written = false;
    bool was_visible = false;
    bool is_listed = false;
  };
  using MovedFiles = std::map<std::uint32_t, std::pair<std::string, File>>;  // By cookie.

  // A file that gets one of `listed_names` counts as listed.
  void apply_events(const std::set<std::string>& listed_names);
  void record_removal(const std::string& name, const File& file);

  // Writes can overflow their queue, which must not discard the changes of names.
  EventQueue name_events_;
  EventQueue write_events_;
  std::map<std::string, File> files_;
  // Of the last apply_events(), which can have read one event of a pair.
  MovedFiles moved_files_;
  std::set<std::string> written_names_;
  std::vector<std::string> lost_names_;
};

}  // namespace trafmat
