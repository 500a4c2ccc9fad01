#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "capture/input.h"
#include "collector/admission/input_description.h"
#include "collector/ledger/input_ledger.h"
#include "collector/legacy/cursor_verifier.h"
#include "collector/legacy/start_alias.h"

namespace trafmat {

// A growing file ends at its current size. `stop` must outlive the result.
[[nodiscard]] RereadableInput make_rereadable_input(Input input, const StopFlag& stop);

// Recognizes the inputs of a ledger's legacy entries. Admission converts such an entry once its
// file has been verified. Not thread-safe.
class LegacyEntries {
 public:
  // `ledger` must outlive this object, and must get no further legacy entry.
  LegacyEntries(InputLedger& ledger, std::string_view cursor_key);

  [[nodiscard]] bool has_entries() const { return !cursors_.empty(); }

  // Returns the first records of `file` that earlier releases sent, if any. Returns kConflict,
  // unless `policy` is kAppend, if it may have packets of an entry that has no capture times by
  // which Admission could refuse it. Other errors are the input's. The feed's latest capture of
  // samples replaces the exporter snapshot.
  Result<std::optional<VerifiedPrefix>> verify_file(RereadableInput input, const FileIdentity& file,
                                                    OverlapPolicy policy);

  // An entry of release 0.1.0 is untimed until its file has been verified. Returns any of them.
  [[nodiscard]] std::optional<UntimedEntry> find_untimed_entry() const;

  // Likewise, with the greatest time at which `file` may repeat an untimed entry. If necessary, it
  // first verifies the other files of that directory, once. Call it after verify_file().
  [[nodiscard]] std::optional<UntimedEntry> find_untimed_entry(const Input& input,
                                                               const FileIdentity& file,
                                                               const StopFlag& stop);

  // Like verify_file(), returns kConflict for a stream that begins like a capture of 0.1.0.
  Status check_stream(InputFormat format, CaptureTime first_time, const InputStatistics& statistics,
                      OverlapPolicy policy) const;

  // Raises the watermark of a directory to the one that its follower of release 0.3.0 had reached.
  void restore_watermark(const std::string& directory, InputFormat format);

 private:
  struct FileComparison;

  // Compares a file with the cursors that may be its own, and records what that proves.
  Result<FileComparison> compare_file(const RereadableInput& input, const FileIdentity& file,
                                      bool compares_only_untimed);
  void verify_directory(const Input& input, const FileIdentity& file, const StopFlag& stop);
  // Records in the untimed entries that `file` is the last one that the feed collected.
  void record_continuation(const FileIdentity& file, const EncodedTime& first_time);
  // Whether the file of an untimed entry may begin between the feed's known times and `first_time`,
  // so that a file which begins then can be an excerpt. `untimed_cursor` has the continuation.
  [[nodiscard]] bool may_follow_untimed_start(InputFormat format, CaptureTime first_time,
                                              const wire::LegacyCursor& untimed_cursor) const;
  [[nodiscard]] bool is_untimed(EntryId id) const;
  [[nodiscard]] std::vector<std::uint64_t> get_untimed_aliases() const;

  InputLedger& ledger_;
  AnonymizationKey cursor_key_{};
  std::map<EntryId, wire::LegacyCursor> cursors_;
  std::map<InputFormat, std::string> decoder_states_;  // After the last verified capture.
  std::set<std::string> restored_directories_;
  std::set<std::string> verified_directories_;
};

// Fails the first read of a stream that LegacyEntries::check_stream() refuses.
class LegacyStreamGuard final : public RecordSource {
 public:
  // The references must outlive this object.
  LegacyStreamGuard(RecordSource& source, const LegacyEntries& entries, InputFormat format,
                    OverlapPolicy policy)
      : source_(source), entries_(entries), format_(format), policy_(policy) {}

  Result<RecordBatch> read_records() override;
  InputStatistics get_statistics() override { return source_.get_statistics(); }

 private:
  RecordSource& source_;
  const LegacyEntries& entries_;
  InputFormat format_;
  OverlapPolicy policy_;
  bool is_checked_ = false;
};

}  // namespace trafmat
