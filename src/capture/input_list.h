#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "capture/input.h"

namespace trafmat {

// Resolves `names` in order. A directory stands for its regular files, except hidden ones, in the
// order of their first timestamps. Files without one come first, in the natural order of names.
Result<std::vector<Input>> resolve_inputs(std::span<const std::string> names,
                                          const InputSettings& settings);

// Follows a directory in which one program writes and rotates captures.
class DirectoryFollower {
 public:
  DirectoryFollower(std::string directory, InputSettings settings)
      : directory_(std::move(directory)), settings_(std::move(settings)) {}

  // Waits for a file that is new, or has changed since it was returned, and returns nullopt after a
  // stop request. The input grows with its file, until that is idle and another one is waiting. It
  // must be read before the next call, and can have been deleted since it was listed.
  Result<std::optional<Input>> wait_for_input(const StopFlag& stop);

  // Call it if the file of the last input is gone. Returns whether the directory has it under
  // another name, or compressed. That file then precedes the later ones.
  [[nodiscard]] bool find_successor(const std::string& path);

 private:
  // The inode, the size and the modification time.
  using FileVersion = std::tuple<ino_t, off_t, time_t, std::int64_t>;

  static FileVersion get_version(const struct stat& status);
  // Returns their paths and inodes.
  Result<std::vector<std::pair<std::string, ino_t>>> list_changed_files();
  bool check_growth(const std::string& path, ino_t inode);

  std::string directory_;
  InputSettings settings_;
  std::map<std::string, FileVersion> read_versions_;  // By path.
  std::map<std::string, ino_t> queued_inodes_;        // By path.
  std::vector<Input> queue_;                          // The next one is last.
};

}  // namespace trafmat
