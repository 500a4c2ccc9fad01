#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "collector/follow/directory_listing.h"
#include "collector/input_sender.h"
#include "collector/ledger/input_ledger.h"
#include "common/clock.h"
#include "common/packet_loss.h"

namespace trafmat {

// What a follower does next. At most one of `file` and `error` is set.
struct FollowStep {
  PacketLoss loss;  // To be stated first.
  std::vector<std::string> warnings;
  bool needs_flush = false;  // Whether that must not wait for the next records.
  std::optional<ListingEntry> file;
  bool follows_unobserved_time = false;           // Of `file`. See Input.
  std::optional<std::uint64_t> overwritten_size;  // Likewise.
  bool is_running_capture = false;                // Likewise.
  bool is_late_upload = false;  // Then `file` must be read to its end, even if the ledger has it.
  std::optional<Error> error;   // Ends the follower.
};

// Decides from listings in which order a directory's files are read, and what the feed states about
// those that cannot be read: an unknown loss if a capture is known to be missing, and otherwise
// unobserved time before the next capture. Admission, not this class, prevents duplicates.
// Performs no I/O. Not thread-safe.
class DirectoryTracker {
 public:
  void apply_listing(const DirectoryListing& listing, TimePoint now);

  // Requires that no file is current. A returned file is current until finish_file() or
  // abandon_file(). With `is_stopping`, it returns none, and waits for no replacement of a file.
  [[nodiscard]] FollowStep take_step(InputLedger& ledger, TimePoint now, bool is_stopping = false);

  // Returns whether to wait at the end of the current file, whose descriptor has `status`.
  [[nodiscard]] bool may_grow(const FileStatus& status, TimePoint now);

  // `status` is that of the current file before its last read.
  void finish_file(const InputOutcome& outcome, const FileStatus& status);
  // For a current file that was not read, because its path has another content now.
  void abandon_file() { current_ = nullptr; }

  // Records up to which change time every file is collected, or has its loss stated. The caller
  // must have submitted the records and losses of all earlier steps.
  void advance_watermark(InputLedger& ledger);

 private:
  struct File;

  // All versions and copies of one capture, which have the same fingerprint.
  struct Capture {
    std::uint64_t serial = 0;  // In the order of listing.
    CaptureTime first_time = 0;
    std::vector<const File*> listed_files;
    std::uint64_t read_count = 0;      // Of the reads that reached the end of a file.
    std::uint64_t read_bytes = 0;      // The most that one of them had.
    bool is_collected = false;         // Whether a read has found or put records of it in the feed.
    bool has_compressed_read = false;  // Whether one of them was of a compressed, final version.
    bool is_truncated = false;         // Whether the longest of them ended within a record.
    std::optional<std::uint64_t> refused_size;  // Of the first file that was refused.
    bool is_late_upload = false;                // Then no unobserved time can state a missing end.
    bool is_lost = false;
    bool follows_unobserved_time = false;
  };

  // One content of an inode, until that is removed or begins with other records.
  struct File {
    // Whether its listed version has been neither read nor refused.
    [[nodiscard]] bool is_unread() const;
    [[nodiscard]] bool is_pending() const;
    [[nodiscard]] bool is_refused() const;
    // Whether its last read found the end of the content that it overwrites.
    [[nodiscard]] bool is_partly_overwritten() const;
    // Whether its last read ended with an error that the rest of an upload cannot resolve.
    [[nodiscard]] bool has_definite_failure() const;
    // Whether another version of its capture has been read to its end since this one was read.
    [[nodiscard]] bool is_superseded() const { return capture->read_count > capture_read_count; }
    // Whether the file has invalid content in place of a capture of its size, as `shred` leaves it.
    [[nodiscard]] bool is_shredded() const;
    // Whether another listed file has its capture, and is unread or was read without an error.
    [[nodiscard]] bool has_usable_copy() const;

    ListingEntry entry;
    std::shared_ptr<Capture> capture;
    std::uint64_t first_listing = 0;
    std::uint64_t last_listing = 0;
    std::uint64_t unclosed_listing_count = 0;  // Of the last ones that had records, and no close.
    std::optional<std::uint64_t> max_content_size;
    TimePoint change_time;        // When a listing showed its last change, or its removal.
    TimePoint read_time;          // Of its last read, or else of its first listing.
    bool has_changed = false;     // Since its first listing.
    bool is_unannounced = false;  // No event preceded it, so its predecessor can be missing.
    bool is_removed = false;
    bool has_unlinked_writer = false;   // Whether it has lost its name while it was written.
    bool may_be_truncation = false;     // With has_unlinked_writer. See UnlistedRemoval.
    bool is_compressor_output = false;  // Of a collected capture. See FileActivity.
    std::uint64_t unlinked_size = 0;    // The last that its descriptor had since then.
    bool is_overwritten = false;        // Its inode has a new capture, or is empty.
    bool overwrites_capture = false;
    bool was_shredded = false;  // Whether its failure is in the ledger, but is no stated loss.
    // The size of that capture. While the file has it, its end can be that of the earlier content.
    std::optional<std::uint64_t> overwritten_size;

    std::optional<FileStatus> read_status;
    std::uint64_t read_bytes = 0;
    std::uint64_t decoded_bytes = 0;  // By its last read, even if that has failed.
    std::uint64_t record_count = 0;
    std::uint64_t capture_read_count = 0;  // Capture::read_count after its last read.
    std::optional<Error> failure;          // Of its last read, until it is resolved.
    bool has_repeated_failure = false;     // The read before it failed at the same record.
    bool has_stated_failure = false;       // Of has_definite_failure(), since that read.
    bool is_interrupted = false;           // That read ended early, at a stop or a rewrite.
    bool was_read_after_removal = false;
  };
  using FilePtr = std::shared_ptr<File>;

  enum class Action : std::uint8_t { kRead, kResolve, kFail, kWait, kSkip };

  struct Selection {
    FilePtr file;
    Action action = Action::kWait;
  };

  // Returns the File of `entry` if its content is new.
  FilePtr update_file(const ListingEntry& entry, const DirectoryListing& listing, TimePoint now);
  void remove_file(const FilePtr& file, TimePoint now);
  void assign_capture(File& file, bool has_gap, bool may_have_versions);
  // Returns whether files can be missing since the previous listing.
  bool apply_removal(const UnlistedRemoval& removal);
  // Marks a gap if a capture program has closed its file, and has not begun another.
  void detect_stopped_writer(const DirectoryListing& listing, bool has_new_capture);
  void update_pending_files(TimePoint now);

  void find_leading_zeros(const DirectoryListing& listing);
  // Sets File::overwritten_size for the files that an earlier run has read with other content.
  void find_overwritten_files(const InputLedger& ledger);

  // Returns the first pending file, other than the current one, that is not skipped.
  [[nodiscard]] Selection select_file(TimePoint now) const;
  [[nodiscard]] Action choose_action(const File& file, TimePoint now) const;
  // Returns whether a new capture that follows `file` has appeared after it.
  [[nodiscard]] bool has_later_capture(const File& file) const;

  // Returns whether the current file is still written, and no new capture waits for it.
  [[nodiscard]] bool awaits_writer(const Selection& selection) const;
  // Returns whether the failed `file` provably has no packet that the feed lacks, or only such as
  // the gap before the next capture will cover.
  [[nodiscard]] bool is_failed_copy(const File& file, const InputLedger& ledger) const;

  // Each states what the feed may lack of `file`.
  void resolve_file(File& file, InputLedger& ledger);
  void resolve_failure(File& file, InputLedger& ledger);
  void resolve_removal(File& file, InputLedger& ledger);
  void resolve_unread_copy(const File& file);
  void add_unknown_loss(const std::string& warning);

  std::map<FileId, FilePtr> files_;
  std::deque<FilePtr> removed_files_;   // In the order of removal: the recent and the pending ones.
  std::vector<FilePtr> pending_files_;  // In the order of reading.
  std::map<std::string, std::weak_ptr<Capture>> captures_;  // By fingerprint.
  // Captures that were read again without new records. They follow all others, so that a mirror
  // that repeats an upload delays nothing.
  std::set<std::uint64_t> repeated_serials_;
  FilePtr current_;
  FollowStep step_;  // The losses of the next step.

  std::uint64_t listing_count_ = 0;
  std::uint64_t capture_count_ = 0;
  std::uint64_t writer_close_listing_ = 0;  // Shows such a close, or is 0.
  std::int64_t listing_time_ = 0;
  std::string directory_key_;
  bool is_listing_incomplete_ = false;
  // The change time and first time of each file that has changed above the watermark.
  std::vector<std::pair<std::int64_t, CaptureTime>> changed_files_;
  bool has_evicted_change_ = false;     // If so, an idle file must not hold back the watermark.
  CaptureTime max_first_time_ = 0;      // Of the captures that were read.
  CaptureTime max_collected_time_ = 0;  // Likewise, including those that added nothing.
  // Unobserved time precedes the next capture that is read, or listed.
  bool has_gap_before_next_read_ = false;
  bool has_gap_before_next_capture_ = false;
  std::shared_ptr<Capture> last_capture_;  // The one that has sent the feed's newest packets.
  // The newest capture of the first listing. Unless its writer continues it, later ones can have
  // been deleted before that listing.
  std::shared_ptr<Capture> initial_capture_;
  bool has_initial_gap_ = true;
  bool has_taken_step_ = false;
  // A file of zeros that precedes all captures of the first listing, by name and by age.
  std::optional<std::string> leading_zeros_path_;
};

}  // namespace trafmat
