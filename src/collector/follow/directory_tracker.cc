#include "collector/follow/directory_tracker.h"

#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <ranges>
#include <tuple>
#include <utility>

#include "capture/files/decompressor.h"
#include "collector/overwritten_file.h"

namespace trafmat {
namespace {

using Kind = FileHead::Kind;

// A file without changes for this long is read even if its writer may continue it, and an emptied
// one is not being uploaded again.
constexpr Duration kIdleTimeout = std::chrono::seconds(1);
// gzip creates its output without read permission.
constexpr Duration kPermissionTimeout = std::chrono::seconds(5);
// Later files wait this long for an incomplete upload.
constexpr Duration kUploadTimeout = std::chrono::seconds(20);
// After this, an incomplete upload is abandoned even if its writer may have it open.
constexpr Duration kOpenUploadTimeout = std::chrono::hours(1);
// A removed file still identifies its copies for this long.
constexpr Duration kRemovedFileLifetime = std::chrono::minutes(1);
// File times lag the clock by up to a timer tick.
constexpr std::chrono::nanoseconds kFileTimeResolution = std::chrono::milliseconds(20);

bool continues_content(const FileHead& earlier, const FileHead& later) {
  return earlier.kind != Kind::kRecords ||
         (later.kind == Kind::kRecords && later.fingerprint.starts_with(earlier.fingerprint));
}

// Whether the records follow a hole: after `copytruncate`, or in an upload of parallel ranges.
bool has_hole(const FileHead& head) {
  return head.kind == Kind::kRecords && head.begins_with_zeros;
}

// Whether such an upload has written an earlier range.
bool fills_hole(const ListingEntry& earlier, const ListingEntry& later) {
  return has_hole(earlier.head) && later.head.kind == Kind::kRecords &&
         later.status.size >= earlier.status.size &&
         later.head.first_key.time < earlier.head.first_key.time;
}

// Whether the file can be an upload such as `F.hdr.part`, whose format its final name decides.
bool has_temporary_hdr_name(const ListingEntry& entry) {
  const std::string_view name = std::string_view(entry.path).substr(entry.path.rfind('/') + 1);
  return entry.head.kind == Kind::kInvalid && !entry.head.is_hdr &&
         name.find(".hdr") != std::string_view::npos;
}

// Whether a capture program has stopped before the new capture `entry`, or may have while the
// follower was paused. A rotation opens the next file at once, and often for a packet that it has.
bool follows_stopped_writer(const ListingEntry& entry, const DirectoryListing& listing) {
  constexpr CaptureTime kMaxRotationTime = kMicrosecondsPerSecond / 200;
  constexpr CaptureTime kMinPause = kMicrosecondsPerSecond / 5;
  const CaptureRange& close_times = entry.activity.preceding_close_times;
  if (close_times.is_empty() || entry.head.kind != Kind::kRecords || entry.head.is_hdr ||
      entry.head.first_key.time < close_times.begin) {
    return false;
  }
  const std::int64_t birth_time = entry.status.id.get_birth_time();
  const CaptureTime open_time =
      std::max(entry.activity.open_times.begin, static_cast<CaptureTime>(birth_time / 1000));
  if (!entry.head.is_compressed && entry.head.first_key.time > close_times.end &&
      open_time >= close_times.end + kMaxRotationTime) {
    return true;
  }
  if (close_times.end - close_times.begin < kMinPause) {
    return false;
  }
  // Only a last write at about the first packet's time shows that the capture has continued. A
  // compressor that does not copy the modification time hides that.
  return std::ranges::none_of(listing.entries, [&](const ListingEntry& other) {
    const FileStatus& status = other.status;
    return other.head.kind == Kind::kRecords &&
           other.head.first_key.time < entry.head.first_key.time &&
           (!other.head.is_compressed || status.modification_time < status.id.get_birth_time()) &&
           std::cmp_greater_equal((status.modification_time + kFileTimeResolution.count()) / 1000,
                                  entry.head.first_key.time);
  });
}

std::uint64_t hash_fingerprint(const FileHead& head, std::uint64_t seed) {
  return XXH3_64bits_withSeed(head.fingerprint.data(), head.fingerprint.size(), seed);
}

// Whether `entry` was opened for its first packet, and before `later_time`. A late upload is opened
// after its successor's first packet, so this is a capture after a backward clock step.
bool is_local_capture_before(const ListingEntry& entry, bool has_known_inode,
                             CaptureTime later_time) {
  constexpr CaptureTime kMaxCaptureDelay = 2 * kMicrosecondsPerSecond;  // tcpdump buffers for 1 s.
  const auto birth_time = static_cast<CaptureTime>(entry.status.id.get_birth_time() / 1000);
  const auto change_time =
      static_cast<CaptureTime>((entry.status.change_time + kFileTimeResolution.count()) / 1000);
  const CaptureTime first_time = entry.head.first_key.time;
  // An overwritten file has the birth time of its earlier content.
  const bool may_be_overwritten = has_known_inode || birth_time + kMaxCaptureDelay < first_time;
  return birth_time != 0 && birth_time <= first_time + kMaxCaptureDelay &&
         first_time <= change_time && (may_be_overwritten ? change_time : birth_time) < later_time;
}

bool has_inode(const InputLedger& ledger, const FileId& id) {
  return std::ranges::any_of(ledger.get_entries() | std::views::values, [&](const auto& entry) {
    return std::ranges::any_of(entry->files,
                               [&](const FileIdentity& file) { return file.status.id == id; });
  });
}

// Returns whether the feed had later packets of a follower before it had any of the file.
// The ledger records that, because the file's end can be missing in a later run too.
bool record_late_upload(const ListingEntry& entry, InputLedger& ledger) {
  if (entry.head.kind != Kind::kRecords || entry.head.is_hdr ||
      ledger.is_within_horizon(entry.head.first_key.time)) {
    return false;
  }
  const std::uint64_t mark = hash_fingerprint(entry.head, /*seed=*/UINT64_MAX);
  const bool has_known_inode = has_inode(ledger, entry.status.id);
  if (!ledger.has_first_key(entry.head.first_key) &&
      ledger.find_unchanged_file(entry.status) == nullptr &&
      std::ranges::any_of(ledger.get_entries() | std::views::values, [&](const auto& other) {
        return !other->is_hdr && other->first_key.time > entry.head.first_key.time &&
               other->observation_point.id != 0 && !other->clock_offset &&
               !is_local_capture_before(entry, has_known_inode, other->first_key.time);
      })) {
    std::ignore = ledger.record_refusal(mark);
  }
  return ledger.has_refusal(mark);
}

}  // namespace

bool DirectoryTracker::File::is_unread() const {
  if (!read_status) {
    return true;
  }
  const FileStatus& listed = entry.status;
  const bool is_listing_older = std::tie(listed.change_time, listed.size) <
                                std::tie(read_status->change_time, read_status->size);
  return is_interrupted || !(listed.has_same_version(*read_status) || is_listing_older);
}

bool DirectoryTracker::File::is_pending() const {
  return entry.head.kind != Kind::kEmpty && (is_unread() || failure);
}

bool DirectoryTracker::File::is_refused() const {
  return failure && failure->code == ErrorCode::kConflict;
}

bool DirectoryTracker::File::is_partly_overwritten() const {
  return failure && failure->code == kPartlyOverwrittenCode;
}

bool DirectoryTracker::File::has_definite_failure() const {
  return is_refused() || (failure && !entry.head.is_compressed && !is_partly_overwritten() &&
                          !has_temporary_hdr_name(entry));
}

bool DirectoryTracker::File::is_shredded() const {
  // `shred` fills the file's last block. A file of any other size has a writer that continues it.
  constexpr std::uint64_t kBlockBytes = 4096;
  const std::uint64_t size = overwritten_size.value_or(0);
  return entry.head.kind == Kind::kInvalid && overwrites_capture &&
         (entry.status.size == size ||
          entry.status.size == (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
}

bool DirectoryTracker::File::has_usable_copy() const {
  return std::ranges::any_of(capture->listed_files, [&](const File* other) {
    return other != this && other->entry.head.kind == Kind::kRecords &&
           (other->is_unread() || !other->failure);
  });
}

void DirectoryTracker::apply_listing(const DirectoryListing& listing, TimePoint now) {
  ++listing_count_;
  listing_time_ = listing.begin_time;
  directory_key_ = listing.directory_key;
  is_listing_incomplete_ = listing.is_incomplete;
  bool has_gap = listing.has_missed_events;
  std::vector<FilePtr> new_files;
  for (const ListingEntry& entry : listing.entries) {
    const auto earlier = files_.find(entry.status.id);
    const bool had_writer = earlier != files_.end() &&
                            earlier->second->entry.activity.writer == FileWriterState::kOpen &&
                            earlier->second->entry.head.kind == Kind::kRecords;
    if (FilePtr file = update_file(entry, listing, now)) {
      has_gap |= entry.activity.was_reopened || had_writer;
      new_files.push_back(std::move(file));
    }
  }
  std::erase_if(files_, [&](const auto& item) {
    if (item.second->last_listing != listing_count_) {
      remove_file(item.second, now);
    }
    return item.second->is_removed;
  });
  for (const UnlistedRemoval& removal : listing.removals) {
    has_gap |= apply_removal(removal);
  }

  if (initial_capture_ && std::ranges::any_of(initial_capture_->listed_files, [](const File* file) {
        return file->first_listing == 1 && file->entry.activity.was_written &&
               !file->entry.head.is_compressed;
      })) {
    has_initial_gap_ = false;
  }
  const bool has_earlier_gap = has_gap_before_next_capture_ || has_initial_gap_;
  std::string_view previous_path;
  bool has_new_capture = false;
  for (const FilePtr& file : new_files) {
    // In the first listing, a search for each file's other versions would take quadratic time.
    const bool follows_original = remove_compression_suffix(file->entry.path) == previous_path;
    previous_path = file->entry.path;
    assign_capture(*file,
                   has_gap || has_earlier_gap || follows_stopped_writer(file->entry, listing),
                   listing_count_ > 1 || follows_original);
    has_new_capture |= file->entry.head.kind == Kind::kRecords && !file->entry.head.is_compressed &&
                       !file->capture->is_collected;
    if (listing_count_ == 1 && file->entry.head.kind == Kind::kRecords &&
        (!initial_capture_ || file->capture->first_time >= initial_capture_->first_time)) {
      initial_capture_ = file->capture;
    }
  }
  has_gap_before_next_capture_ |= has_gap;
  detect_stopped_writer(listing, has_new_capture);
  if (listing_count_ == 1) {
    find_leading_zeros(listing);
  }
  update_pending_files(now);
}

DirectoryTracker::FilePtr DirectoryTracker::update_file(const ListingEntry& entry,
                                                        const DirectoryListing& listing,
                                                        TimePoint now) {
  FilePtr& file = files_[entry.status.id];
  if (file && file->last_listing == listing_count_) {
    return nullptr;  // A hard link.
  }
  if (file && file->entry.head.kind == Kind::kRecords && entry.head.kind == Kind::kUnreadable) {
    file->last_listing = listing_count_;
    return nullptr;
  }
  const bool is_replaced = file && !continues_content(file->entry.head, entry.head);
  const bool is_filled = is_replaced && fills_hole(file->entry, entry);
  if (is_replaced) {
    if (is_filled) {
      file->read_status = file->entry.status;  // The new content includes its records.
    }
    file->is_overwritten = entry.head.kind != Kind::kInvalid;
    remove_file(file, now);
  }
  const bool is_new = !file || is_replaced;
  if (is_new) {
    const auto overwritten_size =
        file && !is_filled ? std::optional(file->entry.status.size) : std::nullopt;
    file = std::make_shared<File>(
        File{.first_listing = listing_count_,
             .change_time = now,
             .read_time = now,
             .is_unannounced = listing_count_ == 1 || !entry.activity.was_written,
             .overwrites_capture = is_replaced && !is_filled,
             .overwritten_size = overwritten_size});
    if (listing_count_ == 1) {
      file->change_time -= std::chrono::nanoseconds(
          std::clamp<std::int64_t>(listing.begin_time - entry.status.modification_time, 0,
                                   std::chrono::nanoseconds(kOpenUploadTimeout).count()));
    }
  } else if (!file->entry.status.has_same_version(entry.status)) {
    file->change_time = now;
    file->has_changed = true;
  }
  if (listing_count_ > 1 && file != current_ && entry.head.kind == Kind::kRecords &&
      entry.status.change_time != file->entry.status.change_time) {
    changed_files_.emplace_back(entry.status.change_time, entry.head.first_key.time);
  }
  const FileHead earlier_head = std::exchange(file->entry, entry).head;
  file->last_listing = listing_count_;
  file->is_compressor_output |=
      entry.activity.is_compressor_output && file->capture && file->capture->is_collected;
  const bool is_new_content = is_new || earlier_head.kind != entry.head.kind;
  // An upload is rarely open for so long, and a rename can look like a write to one listing.
  if (entry.activity.writer != FileWriterState::kClosed) {
    file->unclosed_listing_count += entry.head.kind == Kind::kRecords ? 1 : 0;
  } else if (std::exchange(file->unclosed_listing_count, 0) >= 2 && !entry.head.is_compressed) {
    writer_close_listing_ = listing_count_;
  }
  // Only the close of a mapped file announces the writes to its last page.
  const bool is_padded =
      entry.head.kind == Kind::kRecords && !entry.head.is_compressed && !entry.head.content_size;
  file->is_interrupted |=
      is_padded && entry.activity.was_written && file->read_status && file != current_;
  if (is_new_content) {
    file->max_content_size.reset();
    // A new name can give the same bytes another format.
    if (entry.head.kind == Kind::kRecords && file != current_) {
      file->read_status.reset();
      file->failure.reset();
      file->has_stated_failure = false;
    }
  } else if (entry.head.kind == Kind::kRecords &&
             earlier_head.fingerprint != entry.head.fingerprint) {
    captures_.erase(earlier_head.fingerprint);
    captures_[entry.head.fingerprint] = file->capture;
  }
  // The size in an unfinished compressed file is arbitrary.
  file->max_content_size = entry.head.is_compressed
                               ? entry.head.content_size
                               : std::max(file->max_content_size, entry.head.content_size);
  return is_new_content || (entry.head.kind == Kind::kEmpty && entry.activity.was_reopened)
             ? file
             : nullptr;
}

void DirectoryTracker::remove_file(const FilePtr& file, TimePoint now) {
  file->is_removed = true;
  file->last_listing = listing_count_;
  file->change_time = now;
  std::erase(file->capture->listed_files, file.get());
  removed_files_.push_back(file);
}

void DirectoryTracker::assign_capture(File& file, bool has_gap, bool may_have_versions) {
  const FileHead& head = file.entry.head;
  if (file.capture) {
    std::erase(file.capture->listed_files, &file);
    file.capture = nullptr;
  }
  if (head.kind == Kind::kRecords) {
    file.capture = captures_[head.fingerprint].lock();
  }
  // A short .hdr file and an unfinished compressed one are identified by their names or inodes too,
  // and a compressed file can be the copy of any that was removed unread.
  const std::string_view stem = remove_compression_suffix(file.entry.path);
  const auto adopt_capture = [&](const FilePtr& other) {
    const FileHead& other_head = other->entry.head;
    if (other->capture && other_head.kind == Kind::kRecords &&
        (remove_compression_suffix(other->entry.path) == stem ||
         other->entry.status.id == file.entry.status.id ||
         (head.is_compressed && other->is_removed && other->is_pending())) &&
        (head.kind == Kind::kRecords ? head.fingerprint.starts_with(other_head.fingerprint) ||
                                           other_head.fingerprint.starts_with(head.fingerprint)
                                     : other->entry.path == stem && !other->is_removed)) {
      file.capture = other->capture;
    }
  };
  if (!file.capture &&
      (head.kind == Kind::kRecords ? head.is_hdr && may_have_versions
                                   : head.kind != Kind::kEmpty && stem != file.entry.path)) {
    std::ranges::for_each(removed_files_, adopt_capture);
    std::ranges::for_each(files_ | std::views::values, adopt_capture);
  }
  if (!file.capture) {
    file.capture = std::make_shared<Capture>(Capture{.serial = ++capture_count_});
    if (head.kind == Kind::kRecords) {
      file.capture->first_time = head.is_hdr ? 0 : head.first_key.time;
      file.capture->follows_unobserved_time = has_gap || file.is_unannounced;
      captures_[head.fingerprint] = file.capture;
      has_gap_before_next_capture_ = false;
      has_initial_gap_ &= listing_count_ == 1;
    }
  }
  file.capture->listed_files.push_back(&file);
  file.is_compressor_output =
      file.entry.activity.is_compressor_output && file.capture->is_collected;
}

bool DirectoryTracker::apply_removal(const UnlistedRemoval& removal) {
  const std::string_view stem = remove_compression_suffix(removal.path);
  bool has_related_name = removal.may_have_link;
  bool has_earlier_original = false;
  File* listed_file = nullptr;
  const auto inspect_file = [&](const FilePtr& file) {
    const bool has_records = file->entry.head.kind == Kind::kRecords;
    if (file->entry.status.id == removal.listed_id && file->entry.head.kind != Kind::kEmpty) {
      listed_file = file.get();
    }
    has_related_name |= has_records && remove_compression_suffix(file->entry.path) == stem;
    const bool is_original = file->entry.status.id == removal.original_id ||
                             (file->entry.path == stem && stem != removal.path);
    has_earlier_original |= has_records && is_original && file->first_listing != listing_count_;
  };
  std::ranges::for_each(removed_files_, inspect_file);
  std::ranges::for_each(files_ | std::views::values, inspect_file);

  if (removal.has_writer && listed_file != nullptr && !listed_file->was_read_after_removal) {
    listed_file->has_unlinked_writer = listed_file->entry.head.kind == Kind::kRecords;
    listed_file->may_be_truncation = removal.may_be_truncation;
  }
  // The reader of a file has its descriptor, and so gets all of it.
  if (listed_file != nullptr &&
      (listed_file == current_.get() || listed_file->was_read_after_removal)) {
    return false;
  }
  // A name alone is no proof of a copy, so any other file with a related one leaves a gap.
  if (has_earlier_original && !removal.replaces_original) {
    ++step_.loss.unobserved_microseconds;
    if (removal.is_compressor_output) {
      if (listed_file != nullptr) {
        listed_file->is_compressor_output = listed_file->capture->is_collected;
      }
      return false;
    }
  } else if (listed_file == nullptr &&
             (!has_related_name ||
              (removal.has_writer && !removal.may_be_truncation && !removal.may_have_link))) {
    add_unknown_loss(fmt::format("{}: the file was removed before it could be read", removal.path));
  }
  return true;
}

void DirectoryTracker::detect_stopped_writer(const DirectoryListing& listing,
                                             bool has_new_capture) {
  if (writer_close_listing_ == 0) {
    return;
  }
  // A rotation opens the next file at once, so at least the next listing has it.
  const bool has_writer = std::ranges::any_of(listing.entries, [](const ListingEntry& entry) {
    return entry.activity.writer == FileWriterState::kOpen && !entry.head.is_compressed &&
           entry.head.kind != Kind::kInvalid;
  });
  if (has_writer || has_new_capture) {
    writer_close_listing_ = 0;
  } else if (listing_count_ > writer_close_listing_) {
    writer_close_listing_ = 0;
    has_gap_before_next_capture_ = true;
  }
}

void DirectoryTracker::update_pending_files(TimePoint now) {
  const std::size_t expired_count = std::erase_if(removed_files_, [&](const FilePtr& file) {
    return file != current_ && !file->is_pending() &&
           now - file->change_time >= kRemovedFileLifetime;
  });
  if (expired_count != 0) {
    std::erase_if(captures_, [](const auto& item) { return item.second.expired(); });
  }
  for (const FilePtr& file : removed_files_) {
    if (file == current_ || !std::exchange(file->has_unlinked_writer, false)) {
      continue;
    }
    has_gap_before_next_capture_ = true;
    if (!file->may_be_truncation && !std::exchange(file->capture->is_lost, true)) {
      add_unknown_loss(
          fmt::format("{}: the file was removed while it was being written", file->entry.path));
    }
  }
  pending_files_.clear();
  const auto add_file = [&](const FilePtr& file) {
    if (file->is_pending() || file == current_) {
      pending_files_.push_back(file);
    }
  };
  std::ranges::for_each(files_ | std::views::values, add_file);
  std::ranges::for_each(removed_files_, add_file);
  std::ranges::sort(pending_files_, {}, [](const FilePtr& file) {
    return std::tuple(file->capture->first_time, file->capture->serial, file->is_removed,
                      file->entry.head.is_compressed, file->entry.status.id);
  });
}

FollowStep DirectoryTracker::take_step(InputLedger& ledger, TimePoint now, bool is_stopping) {
  if (is_stopping) {
    for (const FilePtr& file : pending_files_) {
      // The next run would take a truncated file for a collected one.
      if (file->has_definite_failure() || (file->failure && file->capture->is_truncated) ||
          (file->is_removed && file->is_pending() && !file->has_usable_copy())) {
        resolve_file(*file, ledger);
      }
    }
    // No capture follows that could measure the gap, and the next run may not follow the directory.
    step_.loss.unobserved_microseconds += has_gap_before_next_read_ ? 1 : 0;
    return std::exchange(step_, {});
  }
  if (!std::exchange(has_taken_step_, true)) {
    find_overwritten_files(ledger);
    // In any other feed, unobserved time covers the period of that file.
    if (leading_zeros_path_ && ledger.get_max_capture_time() == 0) {
      add_unknown_loss(*leading_zeros_path_ + ": the file has zeros instead of a capture");
    }
  }
  Selection selection = select_file(now);
  for (; selection.action == Action::kResolve; selection = select_file(now)) {
    resolve_file(*selection.file, ledger);
    std::erase(pending_files_, selection.file);
  }
  if (selection.action == Action::kFail) {
    step_.error = Error{ErrorCode::kInvalidArgument, selection.file->entry.head.fingerprint};
  } else if (selection.action == Action::kRead) {
    current_ = selection.file;
    current_->read_time = now;
    step_.file = current_->entry;
    step_.overwritten_size = current_->overwritten_size;
    const bool follows_removed_file = std::any_of(
        pending_files_.begin(), std::ranges::find(pending_files_, current_),
        [](const FilePtr& file) { return file->is_removed && !file->has_usable_copy(); });
    Capture& capture = *current_->capture;
    step_.is_late_upload = capture.is_late_upload = record_late_upload(current_->entry, ledger);
    const bool follows_truncated_file =
        last_capture_ && last_capture_->is_truncated && last_capture_ != current_->capture;
    step_.follows_unobserved_time = has_gap_before_next_read_ || follows_removed_file ||
                                    follows_truncated_file || capture.follows_unobserved_time;
    step_.is_running_capture = !current_->entry.head.is_hdr && capture.refused_size &&
                               !current_->entry.head.is_compressed &&
                               current_->entry.status.size > capture.refused_size &&
                               capture.first_time >= max_collected_time_;
  }
  return std::exchange(step_, {});
}

void DirectoryTracker::find_leading_zeros(const DirectoryListing& listing) {
  const auto capture = std::ranges::find(listing.entries, Kind::kRecords,
                                         [](const ListingEntry& entry) { return entry.head.kind; });
  if (capture == listing.entries.end()) {
    return;
  }
  for (const ListingEntry& entry : std::ranges::subrange(listing.entries.begin(), capture)) {
    if (entry.head.kind == Kind::kEmpty && entry.head.begins_with_zeros &&
        entry.status.modification_time <= capture->status.modification_time) {
      leading_zeros_path_ = entry.path;
    }
  }
}

void DirectoryTracker::find_overwritten_files(const InputLedger& ledger) {
  for (const auto& entry : ledger.get_entries() | std::views::values) {
    for (const FileIdentity& earlier : entry->files) {
      const auto file = files_.find(earlier.status.id);
      if (file != files_.end() && !entry->is_hdr && !file->second->overwritten_size &&
          !file->second->entry.head.first_key.matches(entry->first_key)) {
        file->second->overwritten_size = earlier.status.size;
      }
    }
  }
}

bool DirectoryTracker::may_grow(const FileStatus& status, TimePoint now) {
  // No listing shows the changes of a removed file.
  if (current_->is_removed && std::exchange(current_->unlinked_size, status.size) != status.size) {
    current_->change_time = now;
  }
  const bool is_idle = current_->entry.activity.writer == FileWriterState::kClosed ||
                       now - current_->change_time >= kIdleTimeout;
  // Only its end decides the records that a late upload shares with its successor.
  const bool is_late_upload =
      (current_->capture->is_late_upload || current_->capture->first_time < max_collected_time_) &&
      current_->entry.activity.writer != FileWriterState::kOpen;
  if (!is_idle) {
    return true;
  }
  const Selection selection = select_file(now);
  return awaits_writer(selection) || (!is_late_upload && !step_.needs_flush &&
                                      !has_evicted_change_ && selection.action == Action::kWait);
}

bool DirectoryTracker::awaits_writer(const Selection& selection) const {
  // A file without a name cannot be opened again, and a compressor removes the file that it copies.
  const bool is_being_copied = current_->entry.activity.writer == FileWriterState::kOpen &&
                               !current_->is_removed && selection.file &&
                               selection.file->capture == current_->capture &&
                               selection.file->entry.head.is_compressed;
  const std::uint64_t size = std::max(current_->entry.status.size, current_->unlinked_size);
  const auto has_new_packets = [&](const FilePtr& other) {
    if (other == current_ || other->is_removed || other->entry.head.kind != Kind::kRecords) {
      return false;
    }
    return other->capture == current_->capture
               ? other->max_content_size > size &&
                     other->entry.activity.writer != FileWriterState::kOpen
               : !other->capture->is_collected;
  };
  return (current_->has_unlinked_writer || is_being_copied) &&
         std::ranges::none_of(pending_files_, has_new_packets);
}

void DirectoryTracker::finish_file(const InputOutcome& outcome, const FileStatus& status) {
  const FilePtr file = std::exchange(current_, nullptr);
  Capture& capture = *file->capture;
  const bool is_rewritten = outcome.error && outcome.error->code == ErrorCode::kNotFound;
  const bool has_reached_end = outcome.is_complete || outcome.is_shorter_version;
  file->read_status = status;
  file->read_bytes = std::max(outcome.statistics.content_byte_count,
                              has_reached_end && !file->entry.head.is_compressed ? status.size : 0);
  file->read_time = std::max(file->read_time, file->change_time);
  // A refused read counts the records of its whole last batch, which grows with the file.
  file->has_repeated_failure = file->is_refused()
                                   ? outcome.sent_record_count == 0
                                   : file->failure && file->record_count == outcome.record_count;
  file->has_stated_failure = false;
  file->decoded_bytes = outcome.statistics.content_byte_count;
  file->record_count = outcome.record_count;
  file->failure = is_rewritten || has_reached_end ? std::nullopt : outcome.error;
  file->is_interrupted = !has_reached_end && !file->failure;
  file->was_read_after_removal = has_reached_end && (file->is_removed || status.is_deleted);
  file->has_unlinked_writer &= !file->was_read_after_removal;
  if (file->is_refused()) {
    capture.refused_size = capture.refused_size.value_or(status.size);
  }
  if (outcome.sent_record_count != 0 && capture.first_time >= max_collected_time_) {
    last_capture_ = file->capture;
  }

  if (!capture.is_collected) {
    repeated_serials_.clear();
  } else if (outcome.sent_record_count == 0 && !file->is_refused()) {
    repeated_serials_.insert(capture.serial);
  }
  const bool is_new_capture =
      outcome.sent_record_count != 0 && outcome.sent_record_count == outcome.record_count;
  if (is_new_capture && capture.first_time >= max_first_time_) {
    max_first_time_ = capture.first_time;
    has_gap_before_next_read_ = false;
  }
  if (has_reached_end || outcome.sent_record_count != 0) {
    capture.is_collected = true;
    capture.follows_unobserved_time = false;
    max_collected_time_ = std::max(max_collected_time_, capture.first_time);
  }
  if (has_reached_end) {
    ++capture.read_count;
    capture.has_compressed_read |= file->entry.head.is_compressed;
    if (file->read_bytes >= capture.read_bytes) {
      capture.is_truncated = outcome.statistics.is_truncated;
    }
    // The gap after a late upload precedes packets that the feed has, so it cannot be measured.
    if (capture.is_truncated && (capture.is_late_upload || (outcome.sent_record_count != 0 &&
                                                            last_capture_ != file->capture))) {
      // The failure is not definite, because an interrupted upload can be resumed.
      file->failure =
          make_error(kPartlyOverwrittenCode, "{}: the file ends within a record", file->entry.path);
    }
    capture.read_bytes = std::max(capture.read_bytes, file->read_bytes);
    // It was truncated before its earlier end had been read.
    has_gap_before_next_read_ |= !file->entry.head.is_compressed && !file->is_unread() &&
                                 file->max_content_size > capture.read_bytes;
  }
  file->capture_read_count = capture.read_count;
  if (!file->is_pending()) {
    std::erase(pending_files_, file);
  }
}

void DirectoryTracker::advance_watermark(InputLedger& ledger) {
  std::int64_t watermark = listing_time_ - kFileTimeResolution.count();
  for (const FilePtr& file : pending_files_) {
    watermark = std::min(watermark, file->entry.status.change_time - 1);
  }
  if (watermark > ledger.get_watermark(directory_key_)) {
    ledger.set_watermark(directory_key_, watermark);
  }
  // A restart would refuse an evicted file above the watermark, so that needs a frame of its own.
  std::erase_if(changed_files_,
                [&](const auto& item) { return !ledger.is_within_horizon(item.second); });
  if (std::erase_if(changed_files_, [&](const auto& item) { return item.first <= watermark; }) !=
      0) {
    ++step_.loss.unobserved_microseconds;
    step_.needs_flush = true;
  }
  has_evicted_change_ = !changed_files_.empty();
}

DirectoryTracker::Selection DirectoryTracker::select_file(TimePoint now) const {
  for (const bool is_repeated : {false, true}) {
    for (const FilePtr& file : pending_files_) {
      if (file == current_ || repeated_serials_.contains(file->capture->serial) != is_repeated) {
        continue;
      }
      if (const Action action = choose_action(*file, now); action != Action::kSkip) {
        return {file, action};
      }
    }
  }
  return {};
}

DirectoryTracker::Action DirectoryTracker::choose_action(const File& file, TimePoint now) const {
  const Duration idle_duration = now - file.change_time;
  const FileHead& head = file.entry.head;
  const FileWriterState writer = file.entry.activity.writer;
  if (file.is_removed) {
    if (std::ranges::any_of(file.capture->listed_files, &File::is_pending)) {
      return Action::kSkip;
    }
    if (is_listing_incomplete_ && file.last_listing == listing_count_) {
      return Action::kWait;
    }
    // No later file waits for a repeated upload, because a ring would overwrite that one meanwhile.
    const auto successor = files_.find(file.entry.status.id);
    const bool may_be_rewritten = successor != files_.end() &&
                                  successor->second->entry.head.kind == Kind::kEmpty &&
                                  idle_duration < kIdleTimeout;
    return may_be_rewritten ? Action::kSkip : Action::kResolve;
  }
  if (head.kind == Kind::kUnreadable) {
    if (file.has_usable_copy()) {
      return Action::kSkip;
    }
    return idle_duration >= kPermissionTimeout ? Action::kFail : Action::kWait;
  }
  // Later files wait for the only version of a new capture, because they must follow it.
  const bool is_awaited = (head.is_compressed || file.is_partly_overwritten()) &&
                          !file.capture->is_collected && !file.has_usable_copy();
  const bool is_idle = writer == FileWriterState::kClosed || idle_duration >= kIdleTimeout;
  const bool is_overdue = now - file.read_time >= kIdleTimeout;
  // No restart can tell that packets are missing before a later file, so the loss must precede it.
  if (file.has_definite_failure()) {
    if (is_idle) {
      return file.is_unread() ? Action::kRead : Action::kResolve;
    }
    if (file.has_repeated_failure) {
      return Action::kResolve;
    }
    // The second read fails too, unless the writer has corrected those bytes.
    return is_overdue ? Action::kRead : Action::kWait;
  }
  if (file.has_stated_failure && !is_idle) {
    return Action::kSkip;
  }
  if (file.is_unread()) {
    if (file.overwritten_size == file.entry.status.size && writer != FileWriterState::kClosed &&
        idle_duration < (writer == FileWriterState::kOpen ? kUploadTimeout : kIdleTimeout)) {
      return Action::kWait;
    }
    // The hole of a new file is more likely an upload's than that of a truncation.
    if (has_hole(head) && !file.overwrites_capture && !file.read_status && file.first_listing > 1 &&
        (writer == FileWriterState::kOpen || !is_idle) && now - file.read_time < kUploadTimeout) {
      return Action::kWait;
    }
    // Only an uncompressed file can be read while it is written.
    if (is_idle || (!head.is_compressed && (head.kind == Kind::kRecords || is_overdue))) {
      return Action::kRead;
    }
    // Its further packets would otherwise lie in the unobserved time before the next capture.
    const bool may_be_longer_version = head.is_compressed && writer == FileWriterState::kUnknown &&
                                       !file.has_changed &&
                                       file.max_content_size != file.capture->read_bytes;
    return is_awaited || may_be_longer_version ? Action::kWait : Action::kSkip;
  }
  // A compressed or partly overwritten file has failed, and may yet be completed.
  const bool has_ended = writer == FileWriterState::kClosed ||
                         (writer == FileWriterState::kUnknown && file.capture->is_truncated);
  const bool is_abandoned = idle_duration >= (has_ended ? kUploadTimeout : kOpenUploadTimeout) ||
                            (is_awaited && writer != FileWriterState::kOpen &&
                             idle_duration >= kIdleTimeout && has_later_capture(file));
  if (is_abandoned) {
    return Action::kResolve;
  }
  return is_awaited && idle_duration < kUploadTimeout ? Action::kWait : Action::kSkip;
}

bool DirectoryTracker::has_later_capture(const File& file) const {
  return std::ranges::any_of(pending_files_, [&](const FilePtr& other) {
    return other != current_ && other->entry.head.kind == Kind::kRecords &&
           !other->capture->is_collected && other->first_listing > file.first_listing &&
           std::tie(other->capture->first_time, other->capture->serial) >
               std::tie(file.capture->first_time, file.capture->serial);
  });
}

void DirectoryTracker::resolve_file(File& file, InputLedger& ledger) {
  file.has_stated_failure = file.has_definite_failure();
  if (file.is_unread() && !file.has_stated_failure) {
    resolve_removal(file, ledger);
  } else {
    resolve_failure(file, ledger);
  }
  file.read_status = file.entry.status;
  file.failure.reset();
  file.is_interrupted = false;
}

bool DirectoryTracker::is_failed_copy(const File& file, const InputLedger& ledger) const {
  const Capture& capture = *file.capture;
  const FileHead& head = file.entry.head;
  if (file.is_refused()) {
    // A refused copy of a collected capture has outlived its entry in the ledger.
    return capture.read_count != 0 && !head.is_hdr &&
           !(head.kind == Kind::kRecords && ledger.has_first_key(head.first_key));
  }
  if (head.is_compressed && file.is_removed && file.capture == last_capture_ &&
      file.record_count == 0) {
    return true;
  }
  if (file.decoded_bytes > capture.read_bytes && head.is_compressed) {
    return false;
  }
  // An equal first packet does not show that the rest is equal. A compressor that fails keeps its
  // input, and no version is longer than a compressed one.
  const bool has_known_size = capture.has_compressed_read || file.is_compressor_output ||
                              file.has_usable_copy() || file.max_content_size == capture.read_bytes;
  return (file.read_status && file.is_superseded()) ||
         (head.is_compressed && file.record_count == 0 && capture.is_collected && has_known_size);
}

void DirectoryTracker::resolve_failure(File& file, InputLedger& ledger) {
  if (is_failed_copy(file, ledger)) {
    resolve_unread_copy(file);
    return;
  }
  const FileHead& head = file.entry.head;
  bool is_first_failure = !ledger.is_refused_file(file.entry.status);
  ledger.record_refused_file(file.entry.status);
  if (head.kind == Kind::kInvalid) {
    // Equal first bytes, such as zeros, identify no file. Its inode or its end must be equal too.
    const std::string id = file.entry.status.id.format_text();
    const bool is_new_file =
        ledger.record_refusal(hash_fingerprint(head, XXH3_64bits(id.data(), id.size())));
    is_first_failure &=
        is_new_file && ledger.record_refusal(hash_fingerprint(head, head.tail_digest));
  } else {
    is_first_failure &=
        ledger.record_refusal(hash_fingerprint(head, file.is_refused() ? 0 : file.record_count));
  }
  if (file.is_shredded()) {
    file.was_shredded |= is_first_failure;
  } else if (is_first_failure || std::exchange(file.was_shredded, false)) {
    add_unknown_loss(file.failure->message);
  } else {
    step_.warnings.push_back(file.failure->message + "; the feed has that loss");
  }
  file.capture->is_lost = true;
  has_gap_before_next_read_ |= file.capture->follows_unobserved_time || !is_first_failure ||
                               head.kind == Kind::kRecords || file.overwrites_capture;
}

void DirectoryTracker::resolve_removal(File& file, InputLedger& ledger) {
  Capture& capture = *file.capture;
  const FileHead& head = file.entry.head;
  const FileStatus& status = file.entry.status;
  if (ledger.find_unchanged_file(status) != nullptr ||
      (ledger.is_evicted_file(status) && !ledger.is_refused_file(status))) {
    capture.is_collected = true;
    capture.read_bytes = std::max(capture.read_bytes, file.max_content_size.value_or(0));
    return;
  }
  // The first headers of different .hdr files can be equal, so only a restart relies on the ledger.
  const bool is_collected = capture.is_collected || (head.kind == Kind::kRecords &&
                                                     (!head.is_hdr || file.first_listing == 1) &&
                                                     ledger.has_first_key(head.first_key));
  const bool has_unread_end =
      file.read_status && !file.failure && !file.is_superseded() && !head.is_compressed &&
      (file.max_content_size > file.read_bytes || (file.is_interrupted && file.is_overwritten));
  if (file.is_shredded()) {
    has_gap_before_next_read_ = true;
  } else if (!is_collected || has_unread_end) {
    if (!std::exchange(capture.is_lost, true)) {
      add_unknown_loss(fmt::format("{}: the file was {} before {} read", file.entry.path,
                                   file.is_overwritten ? "overwritten" : "removed",
                                   is_collected ? "its end was" : "it was"));
    }
    has_gap_before_next_read_ = true;
  } else {
    resolve_unread_copy(file);
    has_gap_before_next_read_ |= file.is_interrupted && !file.is_superseded();
  }
}

void DirectoryTracker::resolve_unread_copy(const File& file) {
  const bool is_compressed = file.entry.head.is_compressed;
  const bool is_unfinished = is_compressed && file.entry.activity.writer == FileWriterState::kOpen;
  if (file.decoded_bytes > file.capture->read_bytes ||
      (file.max_content_size > file.capture->read_bytes && !is_unfinished)) {
    has_gap_before_next_read_ = true;
  } else if (is_compressed ? !file.is_removed || file.max_content_size != file.capture->read_bytes
                           : !file.max_content_size && !file.is_superseded()) {
    // Its size is unknown. Compressing a collected file must not raise an alert on a quiet link.
    has_gap_before_next_read_ |= !file.is_compressor_output;
    ++step_.loss.unobserved_microseconds;
  }
}

void DirectoryTracker::add_unknown_loss(const std::string& warning) {
  ++step_.loss.unknown_loss_count;
  step_.needs_flush = true;
  step_.warnings.push_back(warning + "; recording a loss of unknown size");
}

}  // namespace trafmat
