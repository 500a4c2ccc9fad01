#include "capture/directory_watcher.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <ranges>

namespace trafmat {

Status DirectoryWatcher::EventQueue::watch_directory(const std::string& directory,
                                                     std::uint32_t mask) {
  if (descriptor.get() < 0) {
    descriptor = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  }
  const int new_watch =
      descriptor.get() < 0 ? -1 : inotify_add_watch(descriptor.get(), directory.c_str(), mask);
  if (new_watch < 0) {
    return make_system_error(errno, "inotify on " + directory);
  }
  if (watch >= 0 && watch != new_watch) {
    inotify_rm_watch(descriptor.get(), watch);
  }
  watch = new_watch;
  return {};
}

std::vector<DirectoryWatcher::Event> DirectoryWatcher::EventQueue::read_events() const {
  std::vector<Event> events;
  alignas(inotify_event) std::array<char, 16384> buffer{};
  // A read that leaves room for the largest event has emptied the queue.
  for (ssize_t size = std::ssize(buffer); size > std::ssize(buffer) / 2;) {
    size = read(descriptor.get(), buffer.data(), buffer.size());
    for (std::size_t offset = 0; std::cmp_less(offset, size);) {
      const auto& event = *reinterpret_cast<const inotify_event*>(&buffer[offset]);
      if ((event.wd == watch && event.len != 0 && (event.mask & IN_ISDIR) == 0) ||
          event.mask == IN_Q_OVERFLOW) {
        events.push_back({event.mask, event.cookie, event.len != 0 ? event.name : ""});
      }
      offset += sizeof(event) + event.len;
    }
  }
  return events;
}

Status DirectoryWatcher::begin_listing(const std::string& directory) {
  apply_events({});
  const int previous_watch = name_events_.watch;
  TRAFMAT_TRY(write_events_.watch_directory(directory, IN_MODIFY | IN_EXCL_UNLINK));
  TRAFMAT_TRY(name_events_.watch_directory(directory, IN_CREATE | IN_MOVE | IN_DELETE));
  if (name_events_.watch != previous_watch) {
    files_.clear();  // The directory was replaced.
  }
  return {};
}

std::vector<std::string> DirectoryWatcher::end_listing(const std::set<std::string>& listed_names) {
  if (name_events_.watch < 0) {
    return {};
  }
  for (const std::string& name : listed_names) {
    files_[name].is_listed = true;
  }
  apply_events(listed_names);
  return std::exchange(lost_names_, {});
}

void DirectoryWatcher::apply_events(const std::set<std::string>& listed_names) {
  const std::vector<Event> events = name_events_.read_events();
  const std::set<std::string> earlier_written_names = std::exchange(written_names_, {});
  for (Event& event : write_events_.read_events()) {
    written_names_.insert(std::move(event.name));
  }
  const auto is_written = [&](const std::string& name) {
    // The event of an overflow has no name.
    return written_names_.contains(name) || earlier_written_names.contains(name) ||
           written_names_.contains("");
  };
  for (auto& [name, file] : files_) {
    file.is_written = file.is_written || is_written(name);
  }
  const MovedFiles earlier_moved_files = moved_files_;
  for (const auto& [mask, cookie, name] : events) {
    if (mask == IN_Q_OVERFLOW) {
      files_.clear();
      moved_files_.clear();
      lost_names_.emplace_back("*");
      continue;
    }
    const auto previous = files_.extract(name);
    if (mask == IN_MOVED_FROM) {
      moved_files_[cookie] = {name, previous ? previous.mapped() : File{.is_written = true}};
    } else if (previous && mask != IN_CREATE) {
      record_removal(name, previous.mapped());
    }
    if (mask == IN_CREATE || mask == IN_MOVED_TO) {
      const auto moved = moved_files_.extract(cookie);
      File file = moved ? moved.mapped().second : File{.is_written = mask == IN_MOVED_TO};
      file.is_written |= is_written(name);
      file.was_visible |= !name.starts_with('.');
      file.is_listed |= listed_names.contains(name);
      files_[name] = file;
    }
  }
  for (const std::uint32_t cookie : earlier_moved_files | std::views::keys) {
    if (const auto moved = moved_files_.extract(cookie)) {  // It has left the directory.
      record_removal(moved.mapped().first, moved.mapped().second);
    }
  }
}

void DirectoryWatcher::record_removal(const std::string& name, const File& file) {
  const std::string stem(remove_compression_suffix(name));
  for (auto other = files_.lower_bound(stem);
       other != files_.end() && other->first.starts_with(stem); ++other) {
    if (other->first != name && remove_compression_suffix(other->first) == stem) {
      other->second.is_listed |= file.is_listed;
      return;
    }
  }
  if (file.is_written && file.was_visible && !file.is_listed) {
    lost_names_.push_back(name);
  }
}

}  // namespace trafmat
