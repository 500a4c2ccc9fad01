#include "capture/directory_follower.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <cstring>
#include <filesystem>
#include <functional>
#include <ranges>

#include "capture/files/hdr_plausibility.h"
#include "capture/input_list.h"
#include "common/process.h"

namespace trafmat {
namespace {

// A file that has not changed for this long is not being written.
constexpr std::chrono::seconds kIdleTime(1);
constexpr std::chrono::milliseconds kPollInterval(kStopPollMilliseconds);
// The pause between two listings is at least this many times their duration.
constexpr int kListingPauseRatio = 4;
// A new file can be private until it is complete, and a lack of descriptors can be transient.
constexpr std::chrono::seconds kOpenRetryTimeout(5);
// How long an unreadable compressed file may go without a write before it counts as damaged.
constexpr std::chrono::seconds kUploadTimeout(20);
constexpr std::chrono::seconds kOpenUploadTimeout(3600);  // While its writer has it open.
constexpr std::uint64_t kMaxDeflateRatio = 1032;
constexpr std::size_t kMaxDescriptorCount = 16384;
constexpr std::size_t kMaxScanCount = 4;
// Of the deleted files that are copied to memory, so that their disk space is freed at once.
constexpr std::uint64_t kMaxCopiedBytes = std::uint64_t{32} << 20;
// Of the other deleted files that stay open. A cleanup by free space deletes as many bytes more.
constexpr std::uint64_t kMaxRetainedBytes = std::uint64_t{16} << 20;
// A file can change just before a cursor's listing time and still be unread, so this many of the
// last changed files are not skipped.
constexpr std::size_t kRecheckedFileCount = 64;
// The first headers of a few busy flows can recur at the start of another file.
constexpr int kMinUniqueLinkCount = 8;

bool is_idle(const FileStatus& status, std::chrono::seconds min_idle_time = kIdleTime) {
  std::chrono::nanoseconds write_time(status.modification_time);
  if (write_time < std::chrono::seconds(1)) {  // As `rsync --partial` sets it.
    write_time = std::chrono::nanoseconds(status.change_time);
  }
  const auto age = std::chrono::system_clock::now().time_since_epoch() - write_time;
  return std::chrono::abs(age) >= min_idle_time;
}

// Whether `output` got the modification time of `input` in whole seconds, as bzip2 and lz4 copy it,
// after the last change of `input`.
bool has_truncated_modification_time(const FileStatus& output, const FileStatus& input) {
  const std::chrono::nanoseconds input_time(input.modification_time);
  const std::chrono::nanoseconds output_time(output.modification_time);
  return output_time == std::chrono::floor<std::chrono::seconds>(input_time) &&
         output.change_time >= input.change_time;
}

bool is_compressed(const std::string& path) { return find_compression_by_suffix(path) != nullptr; }

// Whether the open file of `input` is empty, or has neither a known signature nor a packet.
// Any bytes parse as .hdr records, so only those of `shred` are in no format there.
bool has_no_input_format(const Input& input) {
  const ByteSpan head = as_byte_span(input.listed_file->head);
  const bool is_plain_hdr = input.format == InputFormat::kHdr && !is_compressed(input.name);
  return head.empty() || (is_plain_hdr && is_shredded_content(head)) ||
         (!has_foreign_signature(head) && read_input_prefix(input).first_headers.empty());
}

// Returns a file in memory with the first `size` bytes of `descriptor`, or null after an error.
std::shared_ptr<const FileDescriptor> copy_to_memory(int descriptor, std::uint64_t size) {
  FileDescriptor copy(memfd_create("deleted capture", MFD_CLOEXEC));
  off_t offset = 0;
  return copy.get() >= 0 && std::cmp_equal(sendfile(copy.get(), descriptor, &offset, size), size)
             ? std::make_shared<const FileDescriptor>(std::move(copy))
             : nullptr;
}

// Releases `lock` briefly, so that the listing thread can run.
void wait_for_listing(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  std::this_thread::sleep_for(kPollInterval / 4);
  lock.lock();
}

}  // namespace

bool DirectoryFollower::File::has_compressed_content() const {
  return has_compression_signature || is_compressed(path);
}

bool DirectoryFollower::File::has_head(std::string_view head) const {
  return head.size() >= head_size &&
         std::hash<std::string_view>()(head.substr(0, head_size)) == head_hash;
}

bool DirectoryFollower::File::has_other_headers(const File& other) const {
  const auto [own, others] = std::ranges::mismatch(first_headers, other.first_headers);
  return own != first_headers.end() && others != other.first_headers.end();
}

bool DirectoryFollower::File::has_same_start(const File& other) const {
  // Without timestamps, the packets of a single link identify no file.
  const auto has_several_links = [](const std::vector<PacketHeader>& headers) {
    return std::ranges::adjacent_find(headers, std::not_equal_to()) != headers.end();
  };
  return first_timestamp == other.first_timestamp && !has_other_headers(other) &&
         (first_timestamp.value_or(0) != 0 ||
          (has_several_links(first_headers) && has_several_links(other.first_headers)));
}

bool DirectoryFollower::File::has_unique_start() const {
  int link_count = 0;
  for (auto header = first_headers.begin(); is_hdr && header != first_headers.end(); ++header) {
    link_count += std::find(first_headers.begin(), header, *header) == header ? 1 : 0;
  }
  return first_timestamp.value_or(0) != 0 || link_count >= kMinUniqueLinkCount;
}

bool DirectoryFollower::File::may_be_replaced_by_mirror() const {
  // A mirror renames its file or sets its modification time, unlike a compressor that has failed.
  return read_original && read_original->is_gone && status.change_time > status.modification_time &&
         std::chrono::steady_clock::now() < read_original->gone_time + kUploadTimeout;
}

bool DirectoryFollower::File::may_exceed(const File& other) const {
  if (complete_copy_serial == other.initial_serial) {
    return false;
  }
  if (has_compressed_content() && !other.has_compressed_content()) {
    if (content_size) {
      return *content_size > other.status.size;
    }
    if (had_writer || first_headers.empty()) {
      return false;
    }
    // A compressor gives its output the modification time of its input.
    return gzip_content_size
               ? *gzip_content_size != static_cast<std::uint32_t>(other.status.size) &&
                     *gzip_content_size <= kMaxDeflateRatio * status.size
               : status.modification_time > other.status.modification_time &&
                     !has_truncated_modification_time(other.status, status);
  }
  if (other.has_compressed_content() && path != other.path) {
    return false;  // If `other` is incomplete, reading it fails.
  }
  return !is_padded && (status.size > other.status.size || other.is_padded);
}

bool DirectoryFollower::File::is_version_of(const File& earlier) const {
  return path == earlier.path && has_same_start(earlier) &&
         (first_timestamp != 0 || status.size >= earlier.status.size) && !earlier.may_exceed(*this);
}

void DirectoryFollower::start_listing() {
  const std::lock_guard lock(mutex_);
  if (!listing_thread_.joinable()) {
    listing_status_ = update_listing();
    initial_serial_end_ = next_serial_;
    listing_thread_ =
        std::jthread([this](const std::stop_token& token) { run_listing_loop(token); });
  }
}

Result<std::optional<Input>> DirectoryFollower::wait_for_input(const StopFlag& stop) {
  start_listing();
  std::unique_lock lock(mutex_);
  if (std::optional<Input> input = stop ? std::nullopt : reopen_removed_input()) {
    return input;
  }
  current_.reset();
  current_input_.reset();
  // Only now is the final size of a removed input known.
  std::erase_if(lost_files_, [](const FilePtr& file) { return file->has_read_original(); });
  if (collected_range_ && !std::exchange(has_skipped_files_, true)) {
    skip_collected_files(lock, stop);
  }
  while (!stop) {
    TRAFMAT_TRY(listing_status_);
    // A compressed file cannot be verified while it grows.
    if (const FilePtr file = find_next_file();
        file && (file->is_gone ? !is_replacement_pending(*file)
                               : !file->has_compressed_content() ||
                                     (file->is_unread() && has_stable_content(*file)))) {
      if (std::optional<Input> input = open_input(file)) {
        return input;
      }
    }
    wait_for_listing(lock);
  }
  return std::optional<Input>();
}

void DirectoryFollower::skip_collected_files(std::unique_lock<std::mutex>& lock,
                                             const StopFlag& stop) {
  std::multimap<std::int64_t, FilePtr, std::greater<>> files;  // By change time.
  for (const FilePtr& file : files_ | std::views::values) {
    if (file->is_unread() && file->first_timestamp.value_or(0) != 0 &&
        file->first_timestamp < collected_range_->timestamp_end &&
        file->status.change_time <= collected_range_->max_change_time) {
      files.emplace(file->status.change_time, file);
    }
  }
  const auto is_intact = [&stop](const std::string& path) {
    const auto file = open_listed_file(path);
    const CompressionFormat* format =
        file.ok() ? find_compression_by_signature(as_byte_span((*file)->head)) : nullptr;
    return format != nullptr && decompress_file(**file, *format, [&stop](ByteSpan) {
                                  return !stop;
                                }) == DecompressionResult::kComplete;
  };
  for (const auto& [change_time, file] : files | std::views::drop(kRecheckedFileCount)) {
    // The earlier run can have deferred an incomplete copy.
    bool is_collected = !file->has_compressed_content();
    if (!is_collected && !stop) {
      const std::string path = file->path;
      lock.unlock();
      is_collected = is_intact(path);
      lock.lock();
    }
    if (is_collected && !file->is_gone && file->status.change_time == change_time) {
      file->read_status = file->status;
    }
  }
}

std::vector<Input> DirectoryFollower::take_lost_inputs(bool is_interrupted) {
  std::unique_lock lock(mutex_);
  if (!listing_thread_.joinable()) {
    return {};
  }
  static_cast<void>(update_listing());  // After an error, the previous listing applies.
  const auto is_pending = [this](const FilePtr& file) { return is_replacement_pending(*file); };
  const auto deadline = std::chrono::steady_clock::now() + kIdleTime;
  while ((!scans_.empty() || std::ranges::any_of(lost_files_, is_pending)) &&
         std::chrono::steady_clock::now() < deadline) {
    wait_for_listing(lock);
  }
  if (!scans_.empty()) {
    for (const FilePtr& file : files_ | std::views::values) {
      file->is_scanned = true;
    }
    static_cast<void>(update_listing());
  }
  std::erase_if(lost_files_, [](const FilePtr& file) { return file->has_read_original(); });
  if (is_interrupted && current_ && current_->is_gone && !current_->has_read_original()) {
    if (const FilePtr copy = find_copy(*current_, current_->successor_serial);
        !copy || current_->may_exceed(*copy)) {
      lost_files_.push_back(current_);
    }
  }
  if (is_interrupted && current_) {
    current_->read_status.reset();
  }
  std::vector<Input> inputs;
  for (const FilePtr& file : std::exchange(lost_files_, {})) {
    if (std::optional<Input> input = open_input(file)) {
      inputs.push_back(std::move(*input));
    }
  }
  return inputs;
}

std::optional<Input> DirectoryFollower::reopen_removed_input() {
  if (!current_input_) {
    return std::nullopt;
  }
  const int descriptor = current_input_->listed_file->descriptor.get();
  const Result<FileStatus> status = read_file_status(descriptor);
  if (!status.ok() || (!current_->is_gone && !status->is_deleted)) {
    return std::nullopt;
  }
  const FileStatus read_status = current_->read_status.value_or(current_->status);
  const Result<std::string> head = read_file_head(descriptor);
  if (!head.ok() || !current_->has_head(*head) ||
      (status->size < current_->status.size && !current_->was_padded)) {
    if (current_->is_gone && current_->status.size > read_status.size &&
        !find_copy(*current_, next_serial_)) {
      lost_files_.push_back(current_);
    }
    return std::nullopt;
  }
  current_->read_status = current_->status = *status;
  const bool has_grown = current_->was_padded ? !status->has_same_version(read_status)
                                              : status->size > read_status.size;
  return has_grown ? current_input_ : std::nullopt;
}

void DirectoryFollower::advance_current_listing() {
  if (!current_ || current_->first_timestamp.value_or(0) == 0) {
    return;
  }
  const std::int64_t change_time = compute_listing_change_time([this](const File& file) {
    return !file.has_read_original() && file.first_timestamp &&
           file.first_timestamp <= current_->first_timestamp;
  });
  const auto ids = std::views::keys(files_);
  const std::lock_guard lock(listing_mutex_);
  current_listing_ = {change_time, std::make_shared<std::vector<FileId>>(ids.begin(), ids.end())};
}

std::int64_t DirectoryFollower::compute_listing_change_time(
    const std::function<bool(const File&)>& precedes) const {
  std::int64_t change_time = listing_change_time_;
  const auto exclude_file = [&](const FilePtr& file) {
    // An unlisted file has no change time.
    if (file != current_ && (file->is_unread() || file->is_incomplete) &&
        file->status.change_time != 0 && precedes(*file)) {
      change_time = std::min(change_time, file->status.change_time - 1);
    }
  };
  std::ranges::for_each(files_ | std::views::values, exclude_file);
  std::ranges::for_each(lost_files_, exclude_file);
  return change_time;
}

void DirectoryFollower::update_compressed_contents() {
  std::map<std::string, CompressedContent> contents;
  for (const FilePtr& file : files_ | std::views::values) {
    if (!file->has_compressed_content()) {
      continue;
    }
    if (find_compressed_content(*file) == nullptr && !file->had_writer &&
        watcher_.is_complete(std::filesystem::path(file->path).filename())) {
      contents[file->path] = {file->status.size, file->head_hash, std::chrono::steady_clock::now()};
    } else if (const auto entry = compressed_contents_.find(file->path);
               entry != compressed_contents_.end()) {
      contents.insert(*entry);
    }
  }
  compressed_contents_ = std::move(contents);
}

const DirectoryFollower::CompressedContent* DirectoryFollower::find_compressed_content(
    const File& file) const {
  const auto entry = compressed_contents_.find(file.path);
  return entry != compressed_contents_.end() && !file.had_writer && !file.is_padded &&
                 entry->second.size == file.status.size && entry->second.head_hash == file.head_hash
             ? &entry->second
             : nullptr;
}

bool DirectoryFollower::has_stable_content(const File& file) const {
  const CompressedContent* content = find_compressed_content(file);
  return is_idle(file.status) ||
         (content != nullptr &&
          std::chrono::steady_clock::now() >= content->first_listing_time + kIdleTime);
}

bool DirectoryFollower::defer_input(const Error& error) {
  std::unique_lock lock(mutex_);
  // The source's descriptor is a duplicate, which shares the offset.
  const bool was_read_whole =
      current_input_ &&
      std::cmp_greater_equal(lseek(current_input_->listed_file->descriptor.get(), 0, SEEK_CUR),
                             current_->status.size);
  current_input_.reset();
  // The feed's cursor confirms the packets that were read before the padding.
  if (current_ && error.message.ends_with(kPaddingChangeMessage)) {
    current_->was_padded = true;
    current_->read_status.reset();
    return update_listing().ok() && (!current_->is_gone || find_copy(*current_, current_->serial));
  }
  // A rewritten file leaves the listing while it is current_, so that it is not reported again.
  if (!current_ || !update_listing().ok()) {
    return false;
  }
  const auto is_rewritten = [this] {
    const FilePtr replacement = find_replacement(*current_);
    return replacement && replacement->has_unique_start() && replacement->has_same_start(*current_);
  };
  // As for a file that is rewritten before its turn, the feed's cursors show whether it is a loss.
  const auto defer_as_lost = [&] {
    if (!current_->is_gone || !current_->precedes_other_file ||
        error.code != ErrorCode::kNotFound) {
      return false;
    }
    lost_files_.push_back(current_);
    return true;
  };
  if (!current_->has_compressed_content()) {
    if (!was_read_whole || !current_->is_gone || error.code != ErrorCode::kNotFound) {
      return defer_as_lost();
    }
    while (!is_rewritten() && is_replacement_pending(*current_)) {
      wait_for_listing(lock);
    }
    // If that version stays shorter, the feed's cursor shows it.
    return is_rewritten() || defer_as_lost();
  }
  if (current_->is_gone && is_rewritten()) {
    if (!has_new_version(*current_) && !current_->has_read_original()) {
      current_->read_status.reset();
      lost_files_.push_back(current_);  // Until its replacement is as long.
    }
    return true;
  }
  current_->is_deferred_to_original = has_original(*current_);
  current_->is_incomplete = !current_->is_deferred_to_original && !current_->is_gone &&
                            error.code == ErrorCode::kInvalidArgument &&
                            may_be_continued(*current_);
  return current_->is_deferred_to_original || current_->is_incomplete ||
         (current_->is_unread() && !current_->is_gone) || defer_as_lost();
}

Status DirectoryFollower::update_listing() {
  static_cast<void>(start_watching());  // The first call has reported an error.
  TRAFMAT_ASSIGN(const FileStatus directory, read_file_status(directory_));
  TRAFMAT_ASSIGN(const std::vector<std::string> paths, list_regular_files(directory_));
  const std::uint64_t first_new_serial = ++next_serial_;
  std::map<FileId, FilePtr> files;
  bool is_complete = true;
  Status open_status;
  for (const std::string& path : paths) {
    if (const Result<FilePtr> file = list_file(path); file.ok()) {
      files.emplace((*file)->status.id, *file);
    } else if (file.error().code == ErrorCode::kNotFound) {
      is_complete = false;
    } else if (!is_compressed(path) ||
               std::ranges::find(paths, remove_compression_suffix(path)) == paths.end()) {
      // A compressor makes its output readable before it deletes the original.
      is_complete = false;
      open_status = file.error();
    }
  }
  add_unlisted_files(files, first_new_serial - 1);
  if (const auto now = std::chrono::steady_clock::now(); open_status.ok()) {
    open_failure_time_.reset();
  } else if (!open_failure_time_) {
    open_failure_time_ = now;
  } else if (now - *open_failure_time_ >= kOpenRetryTimeout) {
    return open_status;
  }
  // A listing can miss a file that is renamed meanwhile, and the next one has its new name.
  TRAFMAT_ASSIGN(const FileStatus later_directory, read_file_status(directory_));
  is_complete &= later_directory.change_time == directory.change_time;
  if (is_complete) {
    for (const FilePtr& file : files | std::views::values) {
      listing_change_time_ = std::max(listing_change_time_, file->status.change_time);
    }
  }

  for (const FilePtr& file : files | std::views::values) {
    file->successor_serial = next_serial_;
  }
  std::swap(files, files_);
  if (is_complete) {
    scan_removed_files(files);
  }
  for (const auto& [id, file] : files) {
    const auto [entry, is_missing] = files_.emplace(id, file);
    if (is_missing ? !is_complete : entry->second == file) {
      continue;
    }
    if (is_missing) {
      files_.erase(entry);
    }
    file->is_gone = true;
    file->gone_time = std::chrono::steady_clock::now();
    file->has_unlisted_write = is_missing && *file->writer_count != 0 &&
                               !file->has_compressed_content() && !was_erased_before_removal(*file);
    // An earlier run can have sent a file of the first listing, which only its content shows.
    if (!is_missing || file->initial_serial >= initial_serial_end_) {
      file->descriptor.reset();  // Frees its disk space.
    }
    const FilePtr copy = find_copy(*file, file->successor_serial);
    if (copy) {
      copy->serial = std::min(copy->serial, file->serial);
      record_read_original(*copy, file);
    }
    if ((!copy || file->may_exceed(*copy)) && file != current_ &&
        may_have_unread_packets(*file, files)) {
      lost_files_.push_back(file);
    } else if (copy || file != current_) {
      file->descriptor.reset();
    }
  }
  update_descriptors();
  update_compressed_contents();
  std::erase_if(lost_files_, [this](const FilePtr& file) { return has_new_version(*file); });
  for (const FilePtr& file : files_ | std::views::values) {
    if ((file->is_deferred_to_original && !has_original(*file)) ||
        (file->is_incomplete && !may_be_continued(*file))) {
      file->is_deferred_to_original = file->is_incomplete = false;
      file->read_status.reset();
    }
  }
  if (is_complete) {
    advance_current_listing();
  }
  return {};
}

void DirectoryFollower::scan_removed_files(const std::map<FileId, FilePtr>& previous_files) {
  // A file that was moved out can return.
  std::erase_if(scans_, [this](const auto& scan) {
    return scan.first->is_gone || files_.contains(scan.first->status.id);
  });
  std::map<FileId, FilePtr> pending_files;
  for (const auto& [id, file] : previous_files) {
    if (!files_.contains(id) && !file->is_scanned && advance_scan(file, previous_files)) {
      pending_files.emplace(id, file);
    }
  }
  files_.merge(pending_files);
}

bool DirectoryFollower::advance_scan(const FilePtr& file,
                                     const std::map<FileId, FilePtr>& previous_files) {
  if (const auto scan = scans_.find(file); scan != scans_.end()) {
    const std::optional<RemovedFileScanner::Outcome> outcome = scan->second.scanner->take_outcome();
    if (outcome) {
      file->content_size = outcome->content_size;
      if (outcome->is_copy_complete) {
        file->complete_copy_serial = scan->second.copy_serial;
      }
      scans_.erase(scan);
    }
    return !outcome;
  }
  if (file == current_ || file->is_collected() || !file->descriptor) {
    return false;
  }
  const bool is_archive = file->has_compressed_content();
  const auto is_comparable = [&](const FilePtr& other) {
    return other->has_same_start(*file) && !(is_archive && other->has_compressed_content());
  };
  FilePtr copy;  // The newest one.
  for (const FilePtr& other : files_ | std::views::values | std::views::filter(is_comparable)) {
    copy = !copy || other->initial_serial > copy->initial_serial ? other : copy;
  }
  // The packets of a capture of samples do not show whether a copy has all samples.
  const bool needs_scan =
      is_archive ? copy || file->read_original ||
                       std::ranges::any_of(previous_files | std::views::values, is_comparable)
                 : copy && !copy->has_compressed_content() &&
                       settings_.format.value_or(InputFormat::kPcap) == InputFormat::kPcap &&
                       !file->is_hdr;
  if (!needs_scan || scans_.size() >= kMaxScanCount) {
    return needs_scan;
  }
  std::optional<Input> removed = reopen_descriptor(*file);
  if (!removed || !file->has_head(removed->listed_file->head)) {
    return false;
  }
  if (const Result<FileStatus> status = removed->read_status();
      !status.ok() || status->size < file->status.size) {
    return false;
  }
  std::optional<Input> copy_input;
  if (!is_archive) {
    const auto copy_file = open_listed_file(copy->path);
    if (!copy_file.ok() || !copy->has_head((*copy_file)->head)) {
      return false;
    }
    copy_input = Input{.name = copy->path, .options = settings_.options, .listed_file = *copy_file};
  }
  scans_[file] = {std::make_unique<RemovedFileScanner>(std::move(*removed), std::move(copy_input)),
                  copy ? copy->initial_serial : 0};
  return true;
}

void DirectoryFollower::update_descriptors() {
  const std::size_t max_count = std::min(kMaxDescriptorCount, get_descriptor_limit() / 4);
  std::size_t count = 0;
  for (const bool is_collected : {false, true}) {
    for (const auto& [id, file] : files_) {
      if (file->is_collected() != is_collected || file->status.size == 0) {
        continue;
      }
      if (++count > max_count) {
        file->descriptor.reset();
      } else if (!file->descriptor) {
        Result<FileDescriptor> descriptor = open_file(file->path, O_RDONLY | O_NONBLOCK);
        const Result<FileStatus> status =
            descriptor.ok() ? read_file_status(descriptor->get()) : descriptor.error();
        if (status.ok() && status->id == id) {
          file->descriptor = std::make_shared<const FileDescriptor>(std::move(*descriptor));
        }
      }
    }
  }
  if (lost_files_.empty()) {
    return;
  }
  std::error_code error;
  const std::uint64_t free_bytes = std::filesystem::space(directory_, error).available;
  std::uint64_t retained_bytes = 0;
  for (const FilePtr& file : lost_files_ | std::views::reverse) {
    if (file->descriptor && ++count > max_count) {
      file->descriptor.reset();
    }
    if (!file->descriptor || file->is_in_memory) {
      continue;
    }
    const std::uint64_t size = file->status.size;
    if (auto copy = copied_bytes_ + size <= kMaxCopiedBytes && reopen_lost_file(*file)
                        ? copy_to_memory(file->descriptor->get(), size)
                        : nullptr) {
      file->descriptor = std::move(copy);
      file->is_in_memory = true;
      copied_bytes_ += size;
    } else if (error || retained_bytes + size >= std::min(free_bytes, kMaxRetainedBytes)) {
      file->descriptor.reset();
    } else {
      retained_bytes += size;
    }
  }
}

std::optional<Input> DirectoryFollower::reopen_descriptor(const File& file) const {
  if (!file.descriptor) {
    return std::nullopt;
  }
  FileDescriptor descriptor(fcntl(file.descriptor->get(), F_DUPFD_CLOEXEC, 0));
  Result<std::string> head = read_file_head(descriptor.get());
  if (!head.ok()) {
    return std::nullopt;
  }
  return Input{
      .name = file.path,
      .format = file.is_hdr ? InputFormat::kHdr : InputFormat::kPcap,
      .options = settings_.options,
      .listed_file = std::make_shared<const ListedFile>(std::move(descriptor), std::move(*head))};
}

std::shared_ptr<const Input> DirectoryFollower::reopen_lost_file(const File& file) const {
  std::optional<Input> input = reopen_descriptor(file);
  if (!input || !file.has_head(input->listed_file->head)) {
    return nullptr;
  }
  input->format = resolve_input(file.path).format;
  const Result<FileStatus> status = input->read_status();
  return file.is_in_memory || (status.ok() && status->has_same_version(file.status))
             ? std::make_shared<const Input>(std::move(*input))
             : nullptr;
}

CaptureTime DirectoryFollower::find_next_file_timestamp() const {
  CaptureTime next_time = 0;
  for (const FilePtr& file : files_ | std::views::values) {
    const CaptureTime time = file->first_timestamp.value_or(0);
    if (time != 0 && (next_time == 0 || time < next_time) && !file->is_collected() &&
        !file->has_read_original()) {
      next_time = time;
    }
  }
  return next_time;
}

bool DirectoryFollower::was_erased_before_removal(const File& file) const {
  if (!file.is_collected() || *file.writer_count != 1) {
    return false;
  }
  const std::optional<Input> input = reopen_descriptor(file);
  return input && has_no_input_format(*input);
}

void DirectoryFollower::add_unlisted_files(const std::map<FileId, FilePtr>& files,
                                           std::uint64_t serial) {
  for (const std::string& name : watcher_.end_listing()) {
    File file{.path = std::filesystem::path(directory_) / name, .serial = serial, .is_gone = true};
    FilePtr replaced;
    for (const FilePtr& other : files_ | std::views::values) {
      file.first_timestamp = std::max(file.first_timestamp, other->first_timestamp);
      replaced = other->path == file.path ? other : replaced;
    }
    // A version between two others of the same capture, as rsync makes them, is a part of the last.
    const auto continues_replaced_file = [&](const FilePtr& other) {
      return other != replaced && other->is_version_of(*replaced);
    };
    if (!replaced || std::ranges::none_of(files | std::views::values, continues_replaced_file)) {
      lost_files_.push_back(std::make_shared<File>(std::move(file)));
    }
  }
}

bool DirectoryFollower::is_overwrite_pending(const File& file, const FileStatus& status,
                                             const ListedFile& listed_file) const {
  if (&file == current_.get() || !file.is_collected() || file.is_erased || file.was_padded ||
      file.is_blank() || status.size < file.status.size || !file.has_head(listed_file.head)) {
    return false;
  }
  // A write sets the modification time, then changes the content, and then causes its event.
  if (status.size == file.status.size && *file.writer_count == 0 && !is_idle(status)) {
    return true;
  }
  const Result<std::string> head = read_file_head(listed_file.descriptor.get());
  return head.ok() && !file.has_head(*head);
}

Result<DirectoryFollower::FilePtr> DirectoryFollower::inspect_file(const std::string& path) {
  const auto find_file = [&](const FileId& id) {
    const auto entry = files_.find(id);
    return entry == files_.end() ? nullptr : entry->second;
  };
  TRAFMAT_ASSIGN(FileStatus status, read_file_status(path));
  FilePtr file = find_file(status.id);
  if (!file || !file->status.has_same_version(status)) {
    Input input = resolve_input(path);
    TRAFMAT_ASSIGN(input.listed_file, open_listed_file(path));
    TRAFMAT_ASSIGN(status, input.read_status());
    const std::string& head = input.listed_file->head;
    file = find_file(status.id);
    if (file && is_overwrite_pending(*file, status, *input.listed_file)) {
      file->path = path;
      return file;
    }
    if (!file || (status.size < file->status.size && !file->was_padded) || !file->has_head(head)) {
      // Unlike `shred`, a program that reuses a file truncates it first.
      const bool is_erased =
          file && (file->is_erased || (!file->is_blank() && status.size >= file->status.size));
      file = std::make_shared<File>(File{.serial = next_serial_++,
                                         .descriptor = is_erased ? file->descriptor : nullptr,
                                         .is_erased = is_erased});
      file->initial_serial = file->serial;
    }
    file->is_erased = file->is_erased && has_no_input_format(input);
    file->is_padded = has_padding(input.listed_file->descriptor.get(), status.size);
    file->was_padded |= file->is_padded;
    file->gzip_content_size = read_gzip_content_size(*input.listed_file, status.size);
    file->is_hdr = input.format == InputFormat::kHdr;
    file->has_compression_signature =
        !file->is_hdr && find_compression_by_signature(as_byte_span(head)) != nullptr;
    file->head_size = head.size();
    file->head_hash = std::hash<std::string_view>()(head);
    if (file->first_timestamp.value_or(0) == 0 && !(file->was_padded && head.empty())) {
      InputPrefix prefix = read_input_prefix(input);
      if (file->was_padded && !prefix.first_headers.empty()) {
        prefix.first_headers.pop_back();  // It may be partly written.
      }
      file->first_timestamp = prefix.first_timestamp;
      file->first_headers = std::move(prefix.first_headers);
    }
  }
  file->path = path;
  file->status = status;
  return file;
}

Result<DirectoryFollower::FilePtr> DirectoryFollower::list_file(const std::string& path) {
  const std::uint64_t first_new_serial = next_serial_;
  TRAFMAT_ASSIGN(FilePtr file, inspect_file(path));
  const std::string name = std::filesystem::path(path).filename();
  file->writer_count = watcher_.track_next_write(name);
  file->had_writer = watcher_.has_writer(name);
  const bool is_new = file->initial_serial >= first_new_serial;
  file->is_closed = !is_new && watcher_.is_complete(name);
  // The event of the truncation of an erased file can follow this listing.
  if (file->status.size == 0 && !file->is_erased) {
    watcher_.apply_events();
    if (const Result<FileStatus> status = read_file_status(path);
        status.ok() && status->id == file->status.id && status->size == 0) {
      watcher_.record_empty_file(name);
    }
  } else if (file->is_blank()) {
    watcher_.record_blank_file(name);
  } else if (is_new || watcher_.needs_listing(name)) {
    // If `path` has the same content before and after apply_events(), the events end with that one.
    watcher_.apply_events();
    TRAFMAT_ASSIGN(const auto reopened, open_listed_file(path));
    TRAFMAT_ASSIGN(const FileStatus status, read_file_status(reopened->descriptor.get()));
    if (status.id != file->status.id || !file->has_head(reopened->head)) {
      return make_error(ErrorCode::kNotFound, "{} was replaced while it was listed", path);
    }
    watcher_.record_listed_file(name);
    file->had_writer |= watcher_.has_writer(name);
  }
  return file;
}

DirectoryFollower::FilePtr DirectoryFollower::find_copy(const File& file,
                                                        std::uint64_t first_new_serial) const {
  FilePtr shorter_copy;
  for (const FilePtr& other : files_ | std::views::values) {
    if (file.complete_copy_serial == other->initial_serial) {
      return other;
    }
    if (other->has_other_headers(file) ||
        (other->is_blank() && !is_compressed(other->path) && !file.first_headers.empty())) {
      continue;
    }
    const bool has_same_time = file.first_timestamp == other->first_timestamp;
    const bool has_same_stem = other->path != file.path && remove_compression_suffix(other->path) ==
                                                               remove_compression_suffix(file.path);
    // Files with coarse timestamps, or none, can have the same first one without being copies.
    const bool is_new = other->initial_serial >= first_new_serial;
    const bool is_compressed_copy = is_compressed(other->path) && !is_compressed(file.path);
    if ((is_new && other->is_version_of(file)) ||
        (has_same_stem &&
         (has_same_time || file.first_timestamp.value_or(0) == 0 ||
          (other->first_timestamp.value_or(0) == 0 && is_compressed(other->path)))) ||
        (has_same_time && (file.first_timestamp.value_or(0) != 0 ? is_new || is_compressed_copy
                                                                 : is_new && is_compressed_copy))) {
      if (!file.may_exceed(*other)) {
        return other;
      }
      shorter_copy = other;
    }
  }
  return shorter_copy;
}

DirectoryFollower::FilePtr DirectoryFollower::find_replacement(const File& file) const {
  // No listing had a file without a size, so its first_timestamp is not its own.
  if (file.status.size == 0 || !file.has_unique_start()) {
    return nullptr;
  }
  const auto entry = std::ranges::find_if(files_, [&](const auto& other) {
    return other.second->initial_serial >= file.successor_serial && other.second->path == file.path;
  });
  return entry != files_.end() ? entry->second : nullptr;
}

bool DirectoryFollower::has_new_version(const File& file) const {
  const FilePtr replacement = find_replacement(file);
  return replacement && replacement->is_version_of(file);
}

bool DirectoryFollower::is_replacement_pending(const File& file) const {
  const FilePtr replacement = find_replacement(file);
  if (!replacement) {
    return false;
  }
  const auto elapsed_time = std::chrono::steady_clock::now() - file.gone_time;
  if (!replacement->has_unique_start()) {
    return elapsed_time < kIdleTime;
  }
  const bool is_open = replacement->had_writer;
  return replacement->has_same_start(file) &&
         !is_idle(replacement->status, is_open ? kUploadTimeout : kIdleTime) &&
         elapsed_time < (is_open ? kOpenUploadTimeout : kUploadTimeout);
}

bool DirectoryFollower::has_original(const File& file) const {
  return is_compressed(file.path) &&
         std::ranges::any_of(files_ | std::views::values, [&](const FilePtr& other) {
           return !is_compressed(other->path) && !other->has_other_headers(file) &&
                  (other->path == remove_compression_suffix(file.path) ||
                   (file.first_timestamp.value_or(0) != 0 &&
                    other->first_timestamp == file.first_timestamp));
         });
}

bool DirectoryFollower::may_be_continued(const File& file) const {
  if (has_writer(file)) {
    return !is_idle(file.status, kOpenUploadTimeout);
  }
  if (file.may_be_replaced_by_mirror()) {
    return true;
  }
  // The writer can be on another host, or open the file again, unless it has begun the next one.
  const bool may_be_open =
      watcher_.may_have_earlier_writer(std::filesystem::path(file.path).filename());
  return !is_idle(file.status, may_be_open ? kOpenUploadTimeout : kUploadTimeout) &&
         std::ranges::none_of(files_ | std::views::values, [&](const FilePtr& other) {
           return other->serial > file.serial && other->first_timestamp &&
                  other->first_timestamp >= file.first_timestamp;
         });
}

bool DirectoryFollower::has_writer(const File& file) const {
  return watcher_.has_writer(std::filesystem::path(file.path).filename());
}

bool DirectoryFollower::may_have_unread_packets(const File& file,
                                                const std::map<FileId, FilePtr>& listing) {
  // An original that disappears together with its copy stands for both.
  const auto is_original = [&](const FilePtr& other) {
    return is_compressed(file.path) && other->path == remove_compression_suffix(file.path) &&
           !other->has_other_headers(file) && (file.first_headers.empty() || !other->is_blank()) &&
           (file.first_timestamp.value_or(0) == 0 ||
            file.first_timestamp == other->first_timestamp) &&
           !file.may_exceed(*other);
  };
  if (file.has_unlisted_write) {
    return !file.is_blank() || file.is_erased;  // watcher_ reports the other blank ones.
  }
  const bool is_deferred =
      file.is_incomplete || (file.is_deferred_to_original && file.content_size);
  return (file.is_unread() || is_deferred) && !file.is_blank() && !file.is_erased &&
         !file.has_read_original() &&
         (file.first_timestamp ||
          ((!file.is_closed || *file.writer_count != 0) && !is_idle(file.status))) &&
         std::ranges::none_of(listing | std::views::values, is_original);
}

void DirectoryFollower::record_read_original(File& copy, const FilePtr& original) const {
  if (!is_compressed(copy.path) || !copy.has_same_start(*original) ||
      remove_compression_suffix(copy.path) != remove_compression_suffix(original->path)) {
    return;
  }
  if (!is_compressed(original->path) && (original == current_ || !original->is_unread())) {
    copy.read_original = original;
  } else if (!copy.read_original || copy.read_original == original) {  // It can have grown since.
    copy.read_original = original->read_original;
  }
}

DirectoryFollower::FilePtr DirectoryFollower::find_next_file() const {
  FilePtr next;
  const auto precedes_next = [&](const FilePtr& file) {
    return !next || std::pair(file->first_timestamp.value_or(0), file->serial) <
                        std::pair(next->first_timestamp.value_or(0), next->serial);
  };
  const auto consider_file = [&](const FilePtr& file) {
    if (precedes_next(file)) {
      next = file;
    }
  };
  std::ranges::for_each(lost_files_, consider_file);
  for (const FilePtr& file : files_ | std::views::values) {
    if (!precedes_next(file)) {
      continue;
    }
    const bool is_awaited = file->is_incomplete && (!is_idle(file->status, kUploadTimeout) ||
                                                    file->may_be_replaced_by_mirror());
    if (file == current_ || (!file->is_unread() && !is_awaited) || file->is_blank() ||
        (file->is_erased && (file->had_writer || !is_idle(file->status)))) {
      continue;
    }
    // Later files do not wait for the same content again.
    if (const CompressedContent* content = find_compressed_content(*file);
        content != nullptr && content->was_read && !file->is_incomplete && !is_idle(file->status)) {
      continue;
    }
    // The order of a file is unknown until its first packet is written. Later files wait for a
    // compressed one only if it is complete, and so may exceed its original, or has none.
    if (is_idle(file->status) ||
        (file->has_compressed_content()
             ? !has_original(*file) ||
                   watcher_.is_complete(std::filesystem::path(file->path).filename())
             : file->first_timestamp.has_value())) {
      consider_file(file);
    }
  }
  // Zeros that a later file follows are damage, or else their writer has not begun.
  for (const FilePtr& file : files_ | std::views::values) {
    if (next && file != current_ && file->is_unread() && file->is_blank() && !file->is_erased &&
        file->status.size != 0 && file->serial < next->serial) {
      next = file;
    }
  }
  return next;
}

bool DirectoryFollower::has_pending_file() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(files_ | std::views::values, [&](const FilePtr& file) {
    return file != current_ && !file->is_collected() && !file->is_blank();
  });
}

bool DirectoryFollower::has_waiting_successor() const {
  // A writer that preallocates can prepare its next file before it completes the current one.
  const auto has_unread_packets = [&](const FilePtr& file) {
    return file != current_ && file->is_unread() && file->first_timestamp.has_value();
  };
  return find_next_file() && (!current_->was_padded || !lost_files_.empty() ||
                              std::ranges::any_of(files_ | std::views::values, has_unread_packets));
}

std::optional<Input> DirectoryFollower::open_input(const FilePtr& file) {
  const CaptureTime first_timestamp = file->first_timestamp.value_or(0);
  if (file->is_gone) {
    std::erase(lost_files_, file);
    max_followed_timestamp_ = std::max(max_followed_timestamp_, first_timestamp);
    Input input{
        .name = file->path,
        .format = settings_.format.value_or(file->is_hdr ? InputFormat::kHdr : InputFormat::kPcap),
        .open_error = make_error(ErrorCode::kNotFound,
                                 "the file was deleted or rewritten before it was read"),
        .next_file_timestamp = find_next_file_timestamp()};
    // An unlisted file has no status.
    if ((first_timestamp != 0 || file->is_hdr) && file->status.size != 0 &&
        !file->has_unlisted_write) {
      input.lost_capture = {file->status, first_timestamp, reopen_lost_file(*file),
                            remaining_stop_time_};
    }
    file->descriptor.reset();
    return input;
  }
  const auto listed_file = open_listed_file(file->path);
  const Result<FileStatus> status =
      listed_file.ok() ? read_file_status((*listed_file)->descriptor.get()) : listed_file.error();
  if (!status.ok() || status->id != file->status.id || !file->has_head((*listed_file)->head) ||
      (first_timestamp == 0 && is_idle(file->status) && !status->has_same_version(file->status))) {
    if (!status.ok() && status.error().code != ErrorCode::kNotFound) {
      listing_status_ = status.error();
    }
    return std::nullopt;
  }
  current_ = file;
  file->precedes_other_file =
      std::ranges::any_of(files_ | std::views::values, [&](const FilePtr& other) {
        return other != file && other->first_timestamp >= first_timestamp;
      });
  file->is_incomplete = false;
  file->read_status = file->status = *status;
  if (find_compressed_content(*file) != nullptr) {
    compressed_contents_[file->path].was_read = true;
  }
  Input input = resolve_input(file->path);
  input.listed_file = *listed_file;
  if (!file->has_compressed_content() && (file->first_timestamp || !find_next_file())) {
    input.may_grow = [this, descriptor = input.listed_file->descriptor.get()] {
      return check_growth(descriptor);
    };
  }
  input.has_successor = true;
  input.is_erased = file->is_erased;
  input.next_file_timestamp = first_timestamp;
  input.max_followed_timestamp = max_followed_timestamp_;
  max_followed_timestamp_ = std::max(max_followed_timestamp_, first_timestamp);
  input.listing_change_time = compute_listing_change_time([&](const File& other) {
    return other.first_timestamp == file->first_timestamp
               ? strverscmp(other.path.c_str(), file->path.c_str()) < 0
               : other.is_incomplete && other.first_timestamp < file->first_timestamp;
  });
  const auto ids = std::views::keys(files_);
  input.listed_ids = std::make_shared<std::vector<FileId>>(ids.begin(), ids.end());
  if (is_compressed(file->path)) {
    for (const FilePtr& other : files_ | std::views::values) {
      record_read_original(*file, other);
    }
  }
  input.has_read_original = file->has_read_original() && first_timestamp != 0;
  input.report_collected_range = [this](const CollectedRange& range) {
    const std::lock_guard lock(mutex_);
    collected_range_ = range;
  };
  input.get_listing = [this] {
    const std::lock_guard lock(listing_mutex_);
    return current_listing_;
  };
  if (!file->has_compressed_content()) {
    current_input_ = input;
  }
  const std::lock_guard lock(listing_mutex_);
  current_listing_ = {input.listing_change_time, input.listed_ids};
  return input;
}

Input DirectoryFollower::resolve_input(const std::string& path) const {
  // If the file is unsupported, reading it says so.
  const Result<Input> input = Input::resolve(path, settings_, InputKind::kFile);
  const bool has_capture_format = settings_.format && settings_.format != InputFormat::kHdr;
  return input.ok() ? *input
                    : Input{.name = path,
                            .format = has_capture_format ? *settings_.format : InputFormat::kPcap,
                            .has_explicit_format = has_capture_format,
                            .options = settings_.options};
}

// The source is at the end of the file, and reads once more after a result of false.
bool DirectoryFollower::check_growth(int descriptor) {
  const std::lock_guard lock(mutex_);
  const Result<FileStatus> status = read_file_status(descriptor);
  if (!status.ok() || !listing_status_.ok()) {
    return false;
  }
  current_->read_status = *status;
  return !is_idle(*status) || (!status->is_deleted && !has_waiting_successor());
}

void DirectoryFollower::run_listing_loop(const std::stop_token& stop) {
  std::condition_variable_any timer;
  std::unique_lock lock(mutex_);
  std::chrono::nanoseconds pause = kPollInterval;
  while (!timer.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); }) &&
         listing_status_.ok()) {
    const auto start_time = std::chrono::steady_clock::now();
    listing_status_ = update_listing();
    pause = std::max<std::chrono::nanoseconds>(
        kPollInterval, kListingPauseRatio * (std::chrono::steady_clock::now() - start_time));
  }
}

}  // namespace trafmat
