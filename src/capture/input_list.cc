#include "capture/input_list.h"

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <thread>

namespace trafmat {
namespace {

// A file that has not changed for this long is not being written.
constexpr std::chrono::seconds kIdleTime(1);

Result<std::vector<std::string>> list_files(const std::string& directory) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::error_code ignored;
        entry->is_regular_file(ignored) && !entry->path().filename().string().starts_with('.')) {
      paths.push_back(entry->path());
    }
  }
  if (error) {
    return make_system_error(error.value(), directory);
  }
  std::ranges::sort(paths, [](const std::string& left, const std::string& right) {
    return strverscmp(left.c_str(), right.c_str()) < 0;
  });
  return paths;
}

// Returns 0 if there is none. Reading the input reports any error.
CaptureTime read_first_timestamp(const Input& input) {
  const StopFlag stop = false;
  const auto source = input.open_source(stop, ChecksumOrder::kAfterHeaders);
  if (!source.ok() || !(*source)->read_headers().ok()) {
    return 0;
  }
  const std::span<const CaptureTime> timestamps = (*source)->get_timestamps();
  return timestamps.empty() ? 0 : timestamps.front();
}

// A ring of files reuses its names, so only timestamps give its order.
std::vector<Input> sort_by_first_timestamp(std::vector<Input> inputs) {
  std::multimap<CaptureTime, Input> by_time;
  for (Input& input : inputs) {
    const CaptureTime time = read_first_timestamp(input);
    by_time.emplace(time, std::move(input));
  }
  std::ranges::transform(by_time, inputs.begin(),
                         [](auto& entry) { return std::move(entry.second); });
  return inputs;
}

bool is_idle(const struct stat& status) {
  const auto age = std::chrono::system_clock::now().time_since_epoch() -
                   std::chrono::seconds(status.st_mtim.tv_sec) -
                   std::chrono::nanoseconds(status.st_mtim.tv_nsec);
  return std::chrono::abs(age) >= kIdleTime;
}

// A compressed file cannot be verified while it grows.
bool is_being_compressed(const std::string& path) {
  struct stat status{};
  return find_compression_by_suffix(path) != nullptr && stat(path.c_str(), &status) == 0 &&
         !is_idle(status);
}

}  // namespace

Result<std::vector<Input>> resolve_inputs(std::span<const std::string> names,
                                          const InputSettings& settings) {
  std::vector<Input> inputs;
  for (const std::string& name : names) {
    if (std::error_code ignored; !std::filesystem::is_directory(name, ignored)) {
      TRAFMAT_ASSIGN(inputs.emplace_back(), Input::resolve(name, settings));
      continue;
    }
    TRAFMAT_ASSIGN(const std::vector<std::string> paths, list_files(name));
    if (paths.empty()) {
      return make_error(ErrorCode::kNotFound, "{}: the directory has no files", name);
    }
    TRAFMAT_ASSIGN(std::vector<Input> files, resolve_inputs(paths, settings));
    std::ranges::move(sort_by_first_timestamp(std::move(files)), std::back_inserter(inputs));
  }
  return inputs;
}

Result<std::optional<Input>> DirectoryFollower::wait_for_input(const StopFlag& stop) {
  while (!stop) {
    if (queue_.empty()) {
      TRAFMAT_ASSIGN(const auto files, list_changed_files());
      queued_inodes_ = {files.begin(), files.end()};
      for (const auto& [path, inode] : files) {
        // If it is gone or unsupported, reading it says so.
        const Result<Input> input = Input::resolve(path, settings_);
        queue_.push_back(input.ok() ? *input : Input{.name = path});
      }
      queue_ = sort_by_first_timestamp(std::move(queue_));
      std::ranges::reverse(queue_);
    }
    if (queue_.empty() || is_being_compressed(queue_.back().name)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(kStopPollMilliseconds));
      continue;
    }
    Input input = std::move(queue_.back());
    queue_.pop_back();
    if (struct stat status{}; stat(input.name.c_str(), &status) == 0) {
      read_versions_[input.name] = get_version(status);
      if (find_compression_by_suffix(input.name) == nullptr) {
        input.may_grow = [this, path = input.name, inode = status.st_ino] {
          return check_growth(path, inode);
        };
      }
    }
    return std::optional(std::move(input));
  }
  return std::optional<Input>();
}

bool DirectoryFollower::find_successor(const std::string& path) {
  queue_.clear();
  const Result<std::vector<std::string>> paths = list_files(directory_);
  return paths.ok() && std::ranges::any_of(*paths, [&](const std::string& other) {
           struct stat status{};
           return other != path &&
                  (remove_compression_suffix(other) == path ||
                   (stat(other.c_str(), &status) == 0 && status.st_ino == queued_inodes_.at(path)));
         });
}

DirectoryFollower::FileVersion DirectoryFollower::get_version(const struct stat& status) {
  return {status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

Result<std::vector<std::pair<std::string, ino_t>>> DirectoryFollower::list_changed_files() {
  TRAFMAT_ASSIGN(const std::vector<std::string> paths, list_files(directory_));
  std::vector<std::pair<std::string, ino_t>> changed_files;
  std::map<std::string, FileVersion> remaining_versions;
  bool is_listing_current = true;
  for (const std::string& path : paths) {
    struct stat status{};
    if (stat(path.c_str(), &status) != 0) {
      if (errno != ENOENT) {
        return make_system_error(errno, path);
      }
      is_listing_current = false;
      continue;
    }
    const auto entry = remaining_versions.insert(read_versions_.extract(path)).position;
    // Later files wait for a compressed one only if they cannot follow its original instead.
    const bool is_ready =
        status.st_size != 0 && !(is_being_compressed(path) &&
                                 std::ranges::count(paths, remove_compression_suffix(path)) > 0);
    if (is_ready && (entry == remaining_versions.end() || entry->second != get_version(status))) {
      changed_files.emplace_back(path, status.st_ino);
    }
  }
  read_versions_ = std::move(remaining_versions);
  // The next listing has the new name of a file that was renamed meanwhile.
  return is_listing_current ? changed_files : decltype(changed_files)();
}

// The source is at the end of the file, and reads once more after a result of false.
bool DirectoryFollower::check_growth(const std::string& path, ino_t inode) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || status.st_ino != inode ||
      status.st_size < std::get<1>(read_versions_[path])) {
    return false;
  }
  read_versions_[path] = get_version(status);
  if (!is_idle(status)) {
    return true;
  }
  if (!queue_.empty()) {
    return false;
  }
  const auto others = list_changed_files();
  return others.ok() && others->empty();
}

}  // namespace trafmat
