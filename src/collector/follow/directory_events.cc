#include "collector/follow/directory_events.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "capture/files/decompressor.h"

namespace trafmat {
namespace {

// A capture program keeps its file open for longer, and an upload rarely does.
constexpr CaptureTime kMinCaptureDuration = kMicrosecondsPerSecond / 5;

bool is_visible(std::string_view path) {
  return !path.substr(path.rfind('/') + 1).starts_with('.');
}

}  // namespace

void DirectoryEvents::apply_event(const DirectoryEvent& event) {
  ++serial_;
  switch (event.kind) {
    case DirectoryEvent::Kind::kCreate:
      insert_file(event.path, {.event_serial = serial_,
                               .writer = FileWriterState::kOpen,
                               .may_be_link = true,
                               .was_created = true});
      record_open(get_file(event.path), event);
      break;
    case DirectoryEvent::Kind::kModify: {
      File& file = get_file(event.path);
      if (file.writer != FileWriterState::kOpen && file.has_unlisted_write()) {
        file.reopen_serial = serial_;
      }
      if (file.writer != FileWriterState::kOpen) {
        record_open(file, event);
      }
      file.write_serial = file.event_serial = serial_;
      file.has_single_write = file.writer != FileWriterState::kOpen;
      file.writer = FileWriterState::kOpen;
      exclude_link(file);
      file.may_be_link = false;
      break;
    }
    case DirectoryEvent::Kind::kCloseWrite: {
      File& file = get_file(event.path);
      file.event_serial = serial_;
      record_close(file, event);
      file.writer = FileWriterState::kClosed;
      exclude_link(file);
      file.may_be_link = false;
      break;
    }
    case DirectoryEvent::Kind::kDelete:
      if (File* copy = find_compressed_copy(event.path, get_file(event.path))) {
        copy->is_compressor_output = copy->was_created && copy->writer == FileWriterState::kClosed;
      }
      remove_file(event.path);
      break;
    case DirectoryEvent::Kind::kMoveFrom: {
      File file = get_file(event.path);
      file.name_serial = serial_;
      file.was_created = false;
      files_.erase(event.path);
      record_former_path(event.path, file);
      moved_files_[event.cookie] = {event.path, file};
      break;
    }
    case DirectoryEvent::Kind::kMoveTo: {
      const auto moved = moved_files_.extract(event.cookie);
      insert_file(event.path, moved ? moved.mapped().file
                                    : File{.write_serial = serial_,
                                           .event_serial = serial_,
                                           .writer = FileWriterState::kClosed});
      break;
    }
    case DirectoryEvent::Kind::kOverflow:
      files_.clear();
      moved_files_.clear();
      writer_close_times_ = {};
      has_missed_events_ = true;
      break;
  }
}

void DirectoryEvents::begin_listing() {
  begin_serial_ = serial_;
  former_paths_.clear();
}

void DirectoryEvents::end_listing(DirectoryListing& listing) {
  // The kMoveTo of a rename within the directory directly follows its kMoveFrom.
  std::erase_if(moved_files_, [&](const auto& item) {
    const auto& [path, file] = item.second;
    if (file.name_serial <= begin_serial_) {
      record_removal(path, file);
    }
    return file.name_serial <= begin_serial_;
  });

  std::set<std::string_view> listed_paths;
  for (ListingEntry& entry : listing.entries) {
    listed_paths.insert(entry.path);
    File& file = get_file(entry.path);
    entry.activity.was_written =
        file.event_serial > file.listing_serial || former_paths_.contains(entry.path);
    entry.activity.was_reopened = file.reopen_serial > file.listing_serial;
    entry.activity.open_times = file.open_times;
    entry.activity.preceding_close_times = file.preceding_close_times;
    // Otherwise the entry can be that of the file that had the name before.
    const bool has_stable_name = file.name_serial <= begin_serial_;
    if (has_stable_name) {
      file.listing_serial = begin_serial_;
      file.listed_id = entry.status.id;
      file.may_be_link &= entry.head.kind == FileHead::Kind::kEmpty;
      file.replaces_original = false;
      entry.activity.is_compressor_output = std::exchange(file.is_compressor_output, false);
      if (entry.status.size == 0) {
        exclude_link(file);
      }
    }
    entry.activity.writer =
        has_stable_name && !file.has_unlisted_write() ? file.writer : FileWriterState::kOpen;
  }
  // Another host of a network file system removes files without an event.
  std::erase_if(files_, [&](const auto& item) {
    const auto& [path, file] = item;
    return is_visible(path) && !listed_paths.contains(path) &&
           std::max(file.name_serial, file.event_serial) <= previous_begin_serial_;
  });
  previous_begin_serial_ = begin_serial_;
  listing.is_incomplete =
      !moved_files_.empty() || std::ranges::any_of(files_, [&](const auto& item) {
        const auto& [path, file] = item;
        return file.name_serial > begin_serial_ && is_visible(path);
      });
  // A file that was replaced after the names were read is reported with its replacement.
  for (Removal& removal : std::exchange(removals_, {})) {
    const std::string& path = removal.report.path;
    const auto successor = files_.find(path);
    const bool has_unlisted_successor = successor != files_.end() &&
                                        successor->second.name_serial > begin_serial_ &&
                                        is_visible(path) && !listed_paths.contains(path);
    // Likewise, only the next listing shows whether such a new name is a link.
    if (has_unlisted_successor ||
        removal.link_serials.upper_bound(begin_serial_) != removal.link_serials.end()) {
      removals_.push_back(std::move(removal));
    } else {
      removal.report.may_have_link = !removal.link_serials.empty();
      listing.removals.push_back(std::move(removal.report));
    }
  }
  listing.has_missed_events = std::exchange(has_missed_events_, false);
}

DirectoryEvents::File& DirectoryEvents::get_file(const std::string& path) {
  File& file = files_[path];
  file.was_visible |= is_visible(path);
  return file;
}

void DirectoryEvents::record_open(File& file, const DirectoryEvent& event) const {
  file.open_serial = serial_;
  file.open_times = event.times;
  file.preceding_close_times = writer_close_times_;
}

void DirectoryEvents::record_close(const File& file, const DirectoryEvent& event) {
  // All files of one read, as after a pause, follow its first close.
  if (remove_compression_suffix(event.path) != event.path ||
      writer_close_times_.intersects(event.times)) {
    return;
  }
  const bool is_last_capture = file.writer == FileWriterState::kOpen &&
                               event.times.end >= file.open_times.widen(kMinCaptureDuration).end &&
                               std::ranges::none_of(files_, [&](const auto& item) {
                                 const auto& [path, other] = item;
                                 return other.writer == FileWriterState::kOpen &&
                                        other.open_serial > file.open_serial &&
                                        remove_compression_suffix(path) == path;
                               });
  writer_close_times_ = is_last_capture ? event.times : CaptureRange{};
}

void DirectoryEvents::insert_file(const std::string& path, File file) {
  remove_file(path);
  file.name_serial = serial_;
  file.was_visible |= is_visible(path);
  if (const auto original = files_.find(std::string(remove_compression_suffix(path)));
      original != files_.end()) {
    file.original_id = original->second.listed_id;
  }
  files_.emplace(path, file);
}

void DirectoryEvents::remove_file(const std::string& path) {
  if (const auto node = files_.extract(path)) {
    record_former_path(path, node.mapped());
    record_removal(path, node.mapped());
  }
}

void DirectoryEvents::record_former_path(const std::string& path, const File& file) {
  if (file.event_serial > file.listing_serial) {
    former_paths_.insert(path);
  }
}

void DirectoryEvents::record_removal(const std::string& path, const File& file) {
  const bool is_unlisted_link = file.may_be_link && !file.listed_id;
  const bool has_writer = file.writer == FileWriterState::kOpen && file.write_serial != 0 &&
                          remove_compression_suffix(path) == path;
  if (!file.was_visible ||
      !(file.has_unlisted_write() || is_unlisted_link || has_writer || file.is_compressor_output)) {
    return;
  }
  if (File* copy = find_compressed_copy(path, file);
      copy != nullptr && (!has_writer || file.has_single_write)) {
    copy->replaces_original = true;
    return;
  }
  Removal removal{{.path = path,
                   .listed_id = file.listed_id,
                   .original_id = file.original_id,
                   .replaces_original = file.replaces_original,
                   .has_writer = has_writer,
                   .may_be_truncation = file.has_single_write,
                   .is_compressor_output = file.is_compressor_output}};
  for (const auto& [other_path, other] : files_) {
    if (other.may_be_link && other.name_serial > file.write_serial) {
      removal.link_serials.insert(other.name_serial);
    }
  }
  removals_.push_back(std::move(removal));
}

void DirectoryEvents::exclude_link(const File& file) {
  if (file.may_be_link) {
    for (Removal& removal : removals_) {
      removal.link_serials.erase(file.name_serial);
    }
  }
}

DirectoryEvents::File* DirectoryEvents::find_compressed_copy(const std::string& path,
                                                             const File& original) {
  for (auto item = files_.upper_bound(path); item != files_.end() && item->first.starts_with(path);
       ++item) {
    if (remove_compression_suffix(item->first) == path &&
        item->second.write_serial > original.write_serial) {
      return &item->second;
    }
  }
  return nullptr;
}

}  // namespace trafmat
