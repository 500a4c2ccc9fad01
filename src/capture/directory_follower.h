#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "capture/directory_watcher.h"
#include "capture/input.h"
#include "capture/removed_file_scanner.h"

namespace trafmat {

// Follows a directory in which one program writes and rotates captures. A thread lists it also
// while the caller reads or waits, so that a file whose content disappears unread is reported.
class DirectoryFollower {
 public:
  DirectoryFollower(std::string directory, InputSettings settings)
      : directory_(std::move(directory)), settings_(std::move(settings)) {
    settings_.options.allows_padding = true;
  }

  // Call it first. After an error, files that exist only between two listings are not reported.
  Status start_watching() { return watcher_.begin_listing(directory_); }

  // Completes the first listing and starts the listing thread, unless that has been done.
  // wait_for_input() returns the listing's error.
  void start_listing();

  // Waits for a file that is new, or has changed since it was returned, and returns nullopt after a
  // stop request. The input grows with its file, until that is idle and another one is waiting. It
  // must be read before the next call. If its content is gone, it has an open_error.
  Result<std::optional<Input>> wait_for_input(const StopFlag& stop);

  // Call it if the last input has failed with `error`. Returns whether that is a compressed file
  // whose original exists, or which may be incomplete. It is returned again once it has changed, or
  // neither holds. Also returns true, and the file again, if only padding that was read has
  // changed, or the same capture is being written again. A rewritten file that was not the newest
  // is returned again with an open_error.
  [[nodiscard]] bool defer_input(const Error& error);

  // Call it after a stop request. Returns an input with an open_error for each file whose packets
  // no later run can read. `is_interrupted` is whether the last input was not read to its end.
  [[nodiscard]] std::vector<Input> take_lost_inputs(bool is_interrupted);

  // Returns whether a file other than the last input has content that is still to be read.
  [[nodiscard]] bool has_pending_file();

 private:
  // One content of a file, from its creation or truncation to its deletion or truncation.
  struct File {
    std::string path;
    FileStatus status;
    std::size_t head_size = 0;
    std::size_t head_hash = 0;
    std::optional<CaptureTime> first_timestamp;  // As in InputPrefix.
    std::vector<PacketHeader> first_headers;     // Likewise.
    std::uint64_t serial = 0;                    // Orders files with equal first timestamps.
    std::optional<FileStatus> read_status;       // Of the version that was read.
    std::uint64_t initial_serial = 0;            // `serial` can be lowered to that of an original.
    std::uint64_t successor_serial = 0;          // next_serial_ after its last listing.
    std::chrono::steady_clock::time_point gone_time;  // When is_gone was set.
    // Why defer_input() has deferred it.
    bool is_deferred_to_original = false;
    bool is_incomplete = false;
    bool is_gone = false;
    bool precedes_other_file = false;  // By first_timestamp, when it was opened.
    bool is_hdr = false;
    bool is_closed = false;  // Whether its writer had finished before `status` was read.
    bool has_compression_signature = false;
    bool was_padded = false;  // Its writer may truncate it to the written size.
    bool is_padded = false;
    bool had_writer = false;                  // While `status` was read.
    bool has_unlisted_write = false;          // It was written and removed after its last listing.
    std::shared_ptr<const int> writer_count;  // Those that have written it since its last listing.
    std::optional<std::uint32_t> gzip_content_size;  // Of read_gzip_content_size().
    // An earlier input of which this is a compressed copy, or a compressed longer version.
    std::shared_ptr<const File> read_original;
    // Shows the last content after a deletion. Null if there are too many files.
    std::shared_ptr<const FileDescriptor> descriptor;
    bool is_erased = false;  // It has overwritten another content, and is in no input format.
    // These are set after its removal.
    bool is_scanned = false;
    bool is_in_memory = false;                          // Whether `descriptor` is that of a copy.
    std::optional<std::uint64_t> content_size;          // As in RemovedFileScanner::Outcome.
    std::optional<std::uint64_t> complete_copy_serial;  // The initial_serial of a verified copy.

    [[nodiscard]] bool is_unread() const {
      return !read_status || !read_status->has_same_version(status);
    }
    // Whether it was read without a deferred error, or is erased.
    [[nodiscard]] bool is_collected() const {
      return is_erased || (!is_unread() && !is_incomplete && !is_deferred_to_original);
    }
    // Whether it is empty, or preallocated and not yet written.
    [[nodiscard]] bool is_blank() const {
      return status.size == 0 || (was_padded && head_size == 0);
    }
    // A temporary name can lack the compression suffix.
    [[nodiscard]] bool has_compressed_content() const;
    [[nodiscard]] bool has_head(std::string_view head) const;
    // Whether the two differ in one of first_headers that both have.
    [[nodiscard]] bool has_other_headers(const File& other) const;
    // Whether the two begin with the same packets, and those can identify a file.
    [[nodiscard]] bool has_same_start(const File& other) const;
    // Whether another file that has_same_start() is a version of this one, even if it is shorter.
    [[nodiscard]] bool has_unique_start() const;
    // Whether it is a mirrored copy whose original was just deleted, so a complete one may follow.
    [[nodiscard]] bool may_be_replaced_by_mirror() const;
    // Whether this may continue after the end of `other`, which has the same start.
    [[nodiscard]] bool may_exceed(const File& other) const;
    // As in Input.
    [[nodiscard]] bool has_read_original() const {
      return read_original && !may_exceed(*read_original);
    }
    // Whether this has the path and the start of `earlier` and is no shorter, as a repeated upload.
    [[nodiscard]] bool is_version_of(const File& earlier) const;
  };
  using FilePtr = std::shared_ptr<File>;

  // The content of a closed compressed file. A mirror can rewrite it so often that it is never
  // idle.
  struct CompressedContent {
    std::uint64_t size = 0;
    std::size_t head_hash = 0;
    std::chrono::steady_clock::time_point first_listing_time;
    bool was_read = false;
  };

  struct Scan {
    std::unique_ptr<RemovedFileScanner> scanner;
    std::uint64_t copy_serial = 0;  // File::initial_serial
  };

  // These require mutex_.
  Status update_listing();
  // Marks the files of collected_range_ as read. Releases `lock` while it verifies compressed ones.
  void skip_collected_files(std::unique_lock<std::mutex>& lock, const StopFlag& stop);
  // Keeps each removed file of `previous_files` in files_ until its scan has ended.
  void scan_removed_files(const std::map<FileId, FilePtr>& previous_files);
  // Starts or polls the scan of the removed `file`. Returns false if none is needed any more.
  bool advance_scan(const FilePtr& file, const std::map<FileId, FilePtr>& previous_files);
  // Opens or closes File::descriptor of each listed file. Unread files have priority. lost_files_
  // keep theirs within the remaining limit, and while their size on disk is less than both
  // kMaxRetainedBytes and the free space.
  void update_descriptors();
  // Returns an input that reads through File::descriptor, if that is set.
  [[nodiscard]] std::optional<Input> reopen_descriptor(const File& file) const;
  // Likewise for LostCapture::content. Returns null if `file` has changed since its last listing.
  [[nodiscard]] std::shared_ptr<const Input> reopen_lost_file(const File& file) const;
  // As Input::next_file_timestamp of an input with an open_error.
  [[nodiscard]] CaptureTime find_next_file_timestamp() const;
  // Returns whether `file` was collected, and one writer has emptied or erased it before its
  // removal.
  [[nodiscard]] bool was_erased_before_removal(const File& file) const;
  // Adds the files that no listing had to lost_files_, after those of files_.
  // `files` is the new listing.
  void add_unlisted_files(const std::map<FileId, FilePtr>& files, std::uint64_t serial);
  // Returns the last input again if its file has grown since it was read, and has left the
  // directory. If that content is gone too, adds it to lost_files_.
  std::optional<Input> reopen_removed_input();
  // Advances current_listing_ past the changes of the files that precede current_ and were read.
  void advance_current_listing();
  // Returns listing_change_time_, or less to exclude each unread or lost file that `precedes`.
  [[nodiscard]] std::int64_t compute_listing_change_time(
      const std::function<bool(const File&)>& precedes) const;
  void update_compressed_contents();
  // Returns the entry of compressed_contents_ that `file` matches, or null.
  [[nodiscard]] const CompressedContent* find_compressed_content(const File& file) const;
  // Returns whether the compressed `file` is idle, or is only rewritten with the same content.
  [[nodiscard]] bool has_stable_content(const File& file) const;
  // Returns whether the changed `status` of the collected `file` may be that of a write which
  // listed_file.head does not show yet.
  [[nodiscard]] bool is_overwrite_pending(const File& file, const FileStatus& status,
                                          const ListedFile& listed_file) const;
  // Returns the file at `path`, which is a new object unless it continues a listed content.
  Result<FilePtr> inspect_file(const std::string& path);
  // As inspect_file(), and records the file in watcher_. Fails with kNotFound if it is replaced
  // meanwhile.
  Result<FilePtr> list_file(const std::string& path);
  // Returns a listed file that has the content of `file`, or else one that has its start, or null.
  [[nodiscard]] FilePtr find_copy(const File& file, std::uint64_t first_new_serial) const;
  // Returns the listed file that has the path of the gone `file`, or null.
  [[nodiscard]] FilePtr find_replacement(const File& file) const;
  [[nodiscard]] bool has_new_version(const File& file) const;
  // Returns whether has_new_version() depends on packets that may soon be written.
  [[nodiscard]] bool is_replacement_pending(const File& file) const;
  [[nodiscard]] bool has_original(const File& file) const;
  // Returns whether the writer of the compressed `file` may only have paused.
  [[nodiscard]] bool may_be_continued(const File& file) const;
  [[nodiscard]] bool has_writer(const File& file) const;
  // `listing` is the last one that had `file`.
  [[nodiscard]] static bool may_have_unread_packets(const File& file,
                                                    const std::map<FileId, FilePtr>& listing);
  // Sets read_original if the compressed `copy` begins as `original`, which is or was an input.
  void record_read_original(File& copy, const FilePtr& original) const;
  // Returns the first unread file, except current_, that can be read or must be waited for.
  [[nodiscard]] FilePtr find_next_file() const;
  // Returns whether a file that ends the growth of current_ is waiting.
  [[nodiscard]] bool has_waiting_successor() const;
  // Returns nullopt if the path of `file` has another content.
  std::optional<Input> open_input(const FilePtr& file);
  [[nodiscard]] Input resolve_input(const std::string& path) const;

  bool check_growth(int descriptor);
  void run_listing_loop(const std::stop_token& stop);

  std::string directory_;
  InputSettings settings_;

  std::mutex mutex_;  // Guards the next members, and the files.
  Status listing_status_;
  DirectoryWatcher watcher_;
  std::map<FileId, FilePtr> files_;
  std::vector<FilePtr> lost_files_;                               // Gone, and not yet returned.
  std::map<std::string, CompressedContent> compressed_contents_;  // By path.
  std::map<FilePtr, Scan> scans_;
  FilePtr current_;
  std::optional<Input> current_input_;  // Of current_, unless it is compressed or has failed.
  std::uint64_t next_serial_ = 0;
  std::uint64_t initial_serial_end_ = 0;  // next_serial_ after the first listing.
  std::uint64_t copied_bytes_ = 0;        // Of all files that have had File::is_in_memory.
  // As in LostCapture.
  std::shared_ptr<std::chrono::nanoseconds> remaining_stop_time_ =
      std::make_shared<std::chrono::nanoseconds>(std::chrono::seconds(1));
  std::int64_t listing_change_time_ = 0;
  CaptureTime max_followed_timestamp_ = 0;
  std::optional<CollectedRange> collected_range_;
  bool has_skipped_files_ = false;
  // Since then, every listing has had a file that could not be opened.
  std::optional<std::chrono::steady_clock::time_point> open_failure_time_;

  // A listing can hold mutex_ for too long to take it for each batch.
  std::mutex listing_mutex_;
  DirectoryListing current_listing_;  // Guarded by listing_mutex_.

  std::jthread listing_thread_;
};

}  // namespace trafmat
