#include "capture/directory_watcher.h"

#include <poll.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <filesystem>
#include <ranges>

namespace trafmat {
namespace {

// With the default max_queued_events of 16,384, this suffices for 3 million writes per second.
constexpr std::chrono::milliseconds kReadInterval(5);

}  // namespace

Status DirectoryWatcher::watch_directory(const std::string& directory) {
  constexpr std::uint32_t kMask =
      IN_CREATE | IN_MOVE | IN_DELETE | IN_MODIFY | IN_CLOSE_WRITE | IN_EXCL_UNLINK;
  const std::lock_guard lock(mutex_);
  if (descriptor_.get() < 0) {
    descriptor_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  }
  const int watch =
      descriptor_.get() < 0 ? -1 : inotify_add_watch(descriptor_.get(), directory.c_str(), kMask);
  if (watch < 0) {
    return make_system_error(errno, "inotify on " + directory);
  }
  if (watch_ >= 0 && watch_ != watch) {  // The directory was replaced.
    inotify_rm_watch(descriptor_.get(), watch_);
    files_.clear();
  }
  watch_ = watch;
  directory_ = directory;
  read_events();
  return {};
}

void DirectoryWatcher::read_events() {
  const auto read_change_time = [this] {
    const Result<FileStatus> status = read_file_status(directory_);
    return status.ok() ? status->change_time : 0;
  };
  const std::int64_t earlier_change_time =
      std::exchange(directory_change_time_, read_change_time());
  alignas(inotify_event) std::array<char, 16384> buffer{};
  // A read that leaves room for the largest event has emptied the queue.
  for (ssize_t size = std::ssize(buffer); size > std::ssize(buffer) / 2;) {
    size = read(descriptor_.get(), buffer.data(), buffer.size());
    for (std::size_t offset = 0; std::cmp_less(offset, size);) {
      const auto& event = *reinterpret_cast<const inotify_event*>(&buffer[offset]);
      offset += sizeof(event) + event.len;
      if (event.mask == IN_Q_OVERFLOW) {
        // If no name has changed, only events of writes were discarded.
        const bool has_same_names = read_change_time() == earlier_change_time;
        events_.push_back({.mask = IN_Q_OVERFLOW | (has_same_names ? IN_MODIFY : 0U)});
      } else if (event.wd == watch_ && event.len != 0 && (event.mask & IN_ISDIR) == 0 &&
                 (event.mask != IN_MODIFY || written_names_.insert(event.name).second)) {
        events_.push_back({event.mask, event.cookie, event.name});
      }
      if (event.mask != IN_MODIFY) {
        written_names_.clear();
      }
    }
  }
}

void DirectoryWatcher::run_read_loop(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    pollfd request{.fd = descriptor_.get(), .events = POLLIN};
    if (poll(&request, 1, kStopPollMilliseconds) > 0) {
      const std::lock_guard lock(mutex_);
      read_events();
    }
    std::this_thread::sleep_for(kReadInterval);
  }
}

Status DirectoryWatcher::begin_listing(const std::string& directory) {
  expire_moved_files();
  TRAFMAT_TRY(watch_directory(directory));
  if (!read_thread_.joinable()) {
    read_thread_ = std::jthread([this](const std::stop_token& stop) { run_read_loop(stop); });
  }
  return {};
}

bool DirectoryWatcher::needs_listing(const std::string& name) const {
  const auto file = files_.find(name);
  return watch_ >= 0 && (file == files_.end() || !file->second.is_listed ||
                         !file->second.presumed_original.empty());
}

void DirectoryWatcher::record_listed_file(const std::string& name) {
  if (watch_ >= 0) {
    File& file = files_[name];
    file.is_listed = true;
    file.was_reopened = false;
    file.presumed_original.clear();
  }
}

void DirectoryWatcher::record_blank_file(const std::string& name) {
  if (watch_ >= 0) {
    File& file = files_[name];
    file.was_visible = true;
    file.is_written = file.was_reopened = false;
  }
}

void DirectoryWatcher::record_empty_file(const std::string& name) {
  if (const auto file = files_.find(name); file != files_.end()) {
    if (file->second.was_reopened && find_uncompressed_file(name) == nullptr) {
      lost_names_.push_back(name);
    }
    file->second.is_listed = false;
  }
  record_blank_file(name);
}

std::shared_ptr<const int> DirectoryWatcher::track_next_write(const std::string& name) {
  auto writer_count = std::make_shared<int>(0);
  if (const auto file = files_.find(name); file != files_.end()) {
    file->second.writer_count = writer_count;
  }
  return writer_count;
}

std::vector<std::string> DirectoryWatcher::end_listing() {
  expire_moved_files();
  return std::exchange(lost_names_, {});
}

bool DirectoryWatcher::has_writer(const std::string& name) const {
  const auto file = files_.find(name);
  return file != files_.end() && file->second.has_writer;
}

bool DirectoryWatcher::is_complete(const std::string& name) const {
  const auto file = files_.find(name);
  return file != files_.end() && file->second.is_written && !file->second.has_writer;
}

bool DirectoryWatcher::may_have_earlier_writer(const std::string& name) const {
  const auto file = files_.find(name);
  return file != files_.end() && file->second.serial == 0 && !file->second.was_closed;
}

void DirectoryWatcher::apply_events() {
  if (watch_ < 0) {
    return;
  }
  std::unique_lock lock(mutex_);
  read_events();
  const std::vector<Event> events = std::exchange(events_, {});
  written_names_.clear();
  lock.unlock();
  for (const auto& [mask, cookie, name] : events) {
    if (mask == (IN_Q_OVERFLOW | IN_MODIFY)) {
      for (File& file : files_ | std::views::values) {
        file.is_written = true;
        file.has_writer = false;
      }
      continue;
    }
    if (mask == IN_Q_OVERFLOW) {
      files_.clear();
      moved_files_.clear();
      lost_names_.emplace_back("*");
      continue;
    }
    if (mask == IN_MODIFY || mask == IN_CLOSE_WRITE) {
      if (const auto file = files_.find(name); file != files_.end()) {
        record_write(name, file->second, mask == IN_CLOSE_WRITE);
      }
      continue;
    }
    const auto previous = files_.extract(name);
    if (mask == IN_MOVED_FROM) {
      File file = previous ? previous.mapped() : File{.is_written = true};
      // The original may be removed before expire_moved_files() looks for it.
      file.has_listed_original |= is_copy_of_listed_file(name, file);
      file.move_serial = last_serial_;
      moved_files_[cookie] = {name, std::move(file)};
    } else if (previous && mask != IN_CREATE) {
      record_removal(name, previous.mapped());
    }
    if (mask == IN_CREATE || mask == IN_MOVED_TO) {
      const auto moved = moved_files_.extract(cookie);
      File file = moved ? moved.mapped().second
                        : File{.is_written = mask == IN_MOVED_TO,
                               .serial = ++last_serial_,
                               .may_be_link = mask == IN_CREATE};
      file.was_visible |= !name.starts_with('.');
      files_[name] = file;
      // A compressor replaces the previous content of a reused name, so nothing was decompressed.
      if (File* original = find_uncompressed_file(name); original && !original->may_be_link) {
        reject_presumed_original(*original);
      }
    }
  }
}

void DirectoryWatcher::expire_moved_files() {
  const MovedFiles earlier_moved_files = moved_files_;
  apply_events();
  for (const std::uint32_t cookie : earlier_moved_files | std::views::keys) {
    if (const auto moved = moved_files_.extract(cookie)) {  // It has left the directory.
      record_removal(moved.mapped().first, moved.mapped().second);
    }
  }
}

void DirectoryWatcher::record_write(const std::string& name, File& file, bool is_closed) {
  if (std::exchange(file.may_be_link, false)) {
    reject_presumed_original(file);
  }
  // `gzip -c` overwrites the previous content of a reused name.
  if (const File* original = find_uncompressed_file(name);
      !is_closed && !file.has_writer && original != nullptr && original->serial > file.serial) {
    if (file.is_unlisted()) {
      lost_names_.push_back(name);
    }
    file = {.was_visible = !name.starts_with('.'), .serial = ++last_serial_};
  }
  if (!is_closed && file.writer_count && (*file.writer_count == 0 || !file.has_writer)) {
    ++*file.writer_count;
  }
  file.was_reopened |= !is_closed && !file.has_writer && file.is_unlisted();
  file.is_written |= !is_closed;
  file.has_writer = !is_closed;
  file.was_closed |= is_closed;
}

void DirectoryWatcher::record_removal(const std::string& name, const File& file) {
  if (!transfer_to_copy(name, file) && file.is_unlisted() && !transfer_to_link(name, file)) {
    lost_names_.push_back(name);
  }
}

bool DirectoryWatcher::transfer_to_copy(const std::string& name, const File& file) {
  const bool is_listed = file.is_listed || file.has_listed_original;
  // A newer uncompressed file was decompressed from `file`, or reuses its name.
  if (File* other = find_uncompressed_file(name); other && other->serial > file.serial) {
    if (!other->is_written || other->has_writer) {
      return false;
    }
    other->has_listed_original = is_listed;
    if (file.is_unlisted()) {
      other->presumed_original = name;
    }
    return true;
  }
  const std::string stem(remove_compression_suffix(name));
  for (auto other = files_.lower_bound(stem);
       other != files_.end() && other->first.starts_with(stem); ++other) {
    if (other->first != name && remove_compression_suffix(other->first) == stem) {
      other->second.is_listed |= is_listed;
      return true;
    }
  }
  return false;
}

bool DirectoryWatcher::is_copy_of_listed_file(const std::string& name, const File& file) const {
  const std::string stem(remove_compression_suffix(name));
  const auto is_listed_original = [&](const auto& entry) {
    return entry.first == stem && entry.second.is_listed && entry.second.serial < file.serial;
  };
  if (stem == name) {
    return false;
  }
  const auto original = files_.find(stem);
  return original != files_.end()
             ? is_listed_original(*original)
             : std::ranges::any_of(moved_files_ | std::views::values, [&](const auto& entry) {
                 return is_listed_original(entry) && entry.second.move_serial >= file.serial;
               });
}

bool DirectoryWatcher::transfer_to_link(const std::string& name, const File& file) {
  for (auto& [other_name, other] : files_) {
    if (!other.may_be_link || other.serial <= file.serial || !other.was_visible ||
        !other.presumed_original.empty()) {
      continue;
    }
    // If it has been written or removed since, a later event shows that.
    const std::filesystem::path path = std::filesystem::path(directory_) / other_name;
    if (std::error_code ignored; !std::filesystem::is_symlink(path, ignored) &&
                                 std::filesystem::file_size(path, ignored) != 0) {
      other.presumed_original = name;
      return true;
    }
  }
  return false;
}

void DirectoryWatcher::reject_presumed_original(File& file) {
  if (!file.presumed_original.empty()) {
    lost_names_.push_back(std::exchange(file.presumed_original, {}));
  }
  file.has_listed_original = false;
}

DirectoryWatcher::File* DirectoryWatcher::find_uncompressed_file(const std::string& name) {
  const auto file = files_.find(std::string(remove_compression_suffix(name)));
  return file == files_.end() || file->first == name ? nullptr : &file->second;
}

}  // namespace trafmat
