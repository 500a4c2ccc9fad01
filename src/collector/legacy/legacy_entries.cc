#include "collector/legacy/legacy_entries.h"

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <utility>
#include <vector>

#include "capture/files/decompressor.h"
#include "capture/input_list.h"
#include "collector/input_files.h"

namespace trafmat {
namespace {

// So many equal first headers of two .hdr inputs are no coincidence.
constexpr std::uint64_t kMinRepeatedHeaderCount = 4096;

// A capture program creates a file this long before its first packet at most, or this long after.
constexpr CaptureTime kMaxIdleTime = 60 * kMicrosecondsPerSecond;
constexpr CaptureTime kMaxBufferTime = 2 * kMicrosecondsPerSecond;

// The start of a file, and the aliases that earlier releases gave it.
struct FileAliases {
  CaptureTime first_time = 0;
  std::uint64_t first_timestamp_bits = 0;
  std::uint64_t capture = 0;            // Of all captures of its format, since release 0.2.0.
  std::vector<std::uint64_t> file;      // Of a file without timestamps.
  std::vector<std::uint64_t> start;     // Of its first timestamp in release 0.1.0.
  std::vector<std::uint64_t> original;  // Of that timestamp with its path and with its inode.
};

Result<std::uint64_t> compute_directory_alias(const std::string& directory, InputFormat format) {
  TRAFMAT_ASSIGN(const FileStatus status, read_file_status(directory + "/."));
  return hash_alias(format, status.id.format_text());
}

Result<std::uint64_t> compute_parent_alias(const FileIdentity& file) {
  if (file.path.empty()) {
    return make_error(ErrorCode::kNotFound, "standard input has no directory");
  }
  return compute_directory_alias(std::filesystem::path(file.path).parent_path(),
                                 InputFormat::kPcap);
}

// Whether the file was created with its first packet and no later than `max_time`, so that it is
// not derived from a file that had been collected by then.
bool is_original_capture(const FileStatus& status, CaptureTime first_time, CaptureTime max_time) {
  const auto birth_time = static_cast<CaptureTime>(status.id.get_birth_time() / 1000);
  return birth_time <= std::min(max_time, first_time + kMaxBufferTime) &&
         first_time <= birth_time + kMaxIdleTime && birth_time != 0;
}

Result<FileAliases> compute_aliases(const RereadableInput& input, const FileIdentity& file) {
  TRAFMAT_ASSIGN(const std::unique_ptr<RecordSource> source, input.open_source());
  const Result<RecordBatch> batch = source->read_records();
  if (!batch) {
    // The file has no record, and its sender reports the damage.
    return batch.error().code == ErrorCode::kInvalidArgument ? Result<FileAliases>(FileAliases{})
                                                             : batch.error();
  }
  if (batch->get_record_count() == 0) {
    return FileAliases{};
  }
  const InputStatistics statistics = source->get_statistics();
  const CaptureTime time = batch->packets.empty() ? 0 : batch->packets.front().timestamp;
  FileAliases aliases{
      .first_time = time,
      .first_timestamp_bits = statistics.first_timestamp,
      .capture = hash_alias(input.format, "capture"),
      .start = compute_start_aliases(input.format, time, statistics.first_timestamp)};
  std::error_code ignored;
  const std::string path = std::filesystem::weakly_canonical(file.path, ignored);
  const std::string prefix = time == 0 ? "" : fmt::format("{}@", statistics.first_timestamp);
  (time == 0 ? aliases.file : aliases.original) = {
      hash_alias(input.format, prefix + std::string(remove_compression_suffix(path))),
      hash_alias(input.format, prefix + file.status.id.format_text())};
  if (time == 0) {
    // The original of a compressed file may have been renamed first.
    const Result<std::uint64_t> directory =
        compute_directory_alias(std::filesystem::path(file.path).parent_path(), input.format);
    if (statistics.is_compressed && directory) {
      aliases.file.push_back(*directory);
    }
  }
  std::ranges::sort(aliases.file);
  std::ranges::sort(aliases.original);
  return aliases;
}

// `aliases` is sorted.
bool has_any_alias(const wire::LegacyCursor& cursor, std::span<const std::uint64_t> aliases) {
  return std::ranges::any_of(cursor.aliases(), [&](std::uint64_t alias) {
    return std::ranges::binary_search(aliases, alias);
  });
}

// Returns the first_time of the cursors that may be of this file. A capture of samples can begin
// with records that have no header.
CaptureTime find_first_header_time(const std::map<EntryId, wire::LegacyCursor>& cursors,
                                   InputFormat format, const FileAliases& aliases) {
  if (format == InputFormat::kPcap) {
    return aliases.first_time;
  }
  CaptureTime time = UINT64_MAX;
  for (const wire::LegacyCursor& cursor : cursors | std::views::values) {
    if (cursor.has_first_time() && cursor.first_time() >= aliases.first_time) {
      time = std::min(time, cursor.first_time());
    }
  }
  return time;
}

Error make_refusal(const wire::LegacyCursor& cursor, std::string_view cause) {
  return make_error(ErrorCode::kConflict,
                    "it begins like a file of which an earlier release sent {} packets, but {}; if "
                    "its packets are new, pass --overlap append",
                    cursor.header_count(), cause);
}

// Whether a file may have packets of `match` beyond its first `verified_header_count`.
bool is_ambiguous(const CursorMatch& match, const FileAliases& aliases,
                  std::uint64_t verified_header_count) {
  const wire::LegacyCursor& cursor = *match.cursor;
  // Admission compares capture times.
  if (cursor.has_first_time() || cursor.header_count() <= verified_header_count) {
    return false;
  }
  const bool has_same_start = has_any_alias(cursor, aliases.start);
  const bool is_same_file = has_any_alias(cursor, aliases.file);
  if (verified_header_count != 0 && (has_same_start || is_same_file)) {
    return match.equal_header_count != 0;
  }
  return has_same_start || match.record_count || (is_same_file && match.is_shorter) ||
         match.equal_header_count >= kMinRepeatedHeaderCount;
}

}  // namespace

RereadableInput make_rereadable_input(Input input, const StopFlag& stop) {
  input.may_grow = nullptr;
  return {.format = input.format, .options = input.options, .open_source = [input, &stop] {
            return input.open_records(stop, ChecksumOrder::kAfterRecords);
          }};
}

LegacyEntries::LegacyEntries(InputLedger& ledger, std::string_view cursor_key) : ledger_(ledger) {
  std::ranges::copy(as_byte_span(cursor_key.substr(0, cursor_key_.bytes.size())),
                    cursor_key_.bytes.begin());
  for (const auto& [id, entry] : ledger.get_entries()) {
    if (!entry->legacy_cursor.empty()) {
      // The ledger has authenticated it.
      TRAFMAT_CHECK(cursors_[id].ParseFromString(entry->legacy_cursor));
    }
  }
}

struct LegacyEntries::FileComparison {
  FileAliases aliases;
  std::vector<CursorMatch> matches;
  std::vector<EntryId> ids;  // Of `matches`.
  // The indexes of the file's own verified cursors, by record count.
  std::multimap<std::uint64_t, std::size_t, std::greater<>> verified;
};

bool LegacyEntries::is_untimed(EntryId id) const {
  const LedgerEntry* entry = ledger_.find_entry(id);
  return entry != nullptr && !entry->legacy_cursor.empty() && !entry->is_hdr &&
         entry->ranges.empty() && cursors_.at(id).version() == 1;
}

Result<LegacyEntries::FileComparison> LegacyEntries::compare_file(const RereadableInput& input,
                                                                  const FileIdentity& file,
                                                                  bool compares_only_untimed) {
  FileComparison comparison;
  TRAFMAT_ASSIGN(comparison.aliases, compute_aliases(input, file));
  const FileAliases& aliases = comparison.aliases;
  const CaptureTime header_time = find_first_header_time(cursors_, input.format, aliases);
  const auto is_own_cursor = [&](const wire::LegacyCursor& cursor) {
    if (!cursor.has_first_time()) {
      return has_any_alias(cursor, aliases.start) || has_any_alias(cursor, aliases.file);
    }
    return cursor.aliases(0) == aliases.capture &&
           (cursor.first_time() == header_time ||
            (cursor.record_count() != 0 && cursor.first_record_time() == aliases.first_time));
  };
  for (const auto& [id, cursor] : cursors_) {
    if ((!compares_only_untimed || is_untimed(id)) &&
        (is_own_cursor(cursor) ||
         (input.format == InputFormat::kHdr && ledger_.find_entry(id)->is_hdr))) {
      comparison.matches.push_back({.cursor = &cursor});
      comparison.ids.push_back(id);
    }
  }
  TRAFMAT_TRY(verify_cursors(cursor_key_, input, comparison.matches));

  for (std::size_t index = 0; index < comparison.matches.size(); ++index) {
    const CursorMatch& match = comparison.matches[index];
    if (!match.record_count || !is_own_cursor(*match.cursor)) {
      continue;
    }
    comparison.verified.emplace(*match.record_count, index);
    if (is_untimed(comparison.ids[index])) {
      LedgerEntry entry = *ledger_.find_entry(comparison.ids[index]);
      // A corrupt timestamp must not extend the period into the future.
      const auto [begin, end] = match.period;
      entry.ranges[kUnnamedInterface].add_range({begin, std::clamp(entry.legacy_time, begin, end)});
      ledger_.put_entry(std::move(entry));
    }
    if (match.cursor->is_newest() && aliases.first_time != 0 &&
        (match.cursor->has_first_time() || has_any_alias(*match.cursor, aliases.original))) {
      record_continuation(file, {aliases.first_time, aliases.first_timestamp_bits});
    }
  }
  return comparison;
}

void LegacyEntries::record_continuation(const FileIdentity& file, const EncodedTime& first_time) {
  const Result<std::uint64_t> directory = compute_parent_alias(file);
  for (auto& [id, cursor] : cursors_) {
    if (directory && cursor.continued_time() == 0 && is_untimed(id)) {
      cursor.set_continued_directory(*directory);
      cursor.set_continued_time(first_time.time);
      cursor.set_continued_timestamp_bits(first_time.bits);
      LedgerEntry entry = *ledger_.find_entry(id);
      entry.legacy_cursor = cursor.SerializeAsString();
      ledger_.put_entry(std::move(entry));
    }
  }
}

void LegacyEntries::verify_directory(const Input& input, const FileIdentity& file,
                                     const StopFlag& stop) {
  const std::string directory = std::filesystem::path(file.path).parent_path();
  if (directory.empty() || !verified_directories_.insert(directory).second) {
    return;
  }
  const Result<std::vector<std::string>> paths = list_regular_files(directory);
  for (const std::string& path : paths ? *paths : std::vector<std::string>()) {
    const Result<FileStatus> status = read_file_status(path);
    if (stop || path == file.path || !status) {
      continue;
    }
    const Input other{.name = path, .format = input.format, .options = input.options};
    // The entry of an unreadable file stays untimed.
    std::ignore = compare_file(make_rereadable_input(other, stop), {path, *status},
                               /*compares_only_untimed=*/true);
  }
}

std::optional<UntimedEntry> LegacyEntries::find_untimed_entry() const {
  // All untimed entries have the same legacy_time and continuation.
  for (const EntryId id : cursors_ | std::views::keys) {
    if (is_untimed(id)) {
      return UntimedEntry{id, ledger_.find_entry(id)->legacy_time};
    }
  }
  return std::nullopt;
}

std::optional<UntimedEntry> LegacyEntries::find_untimed_entry(const Input& input,
                                                              const FileIdentity& file,
                                                              const StopFlag& stop) {
  std::optional<UntimedEntry> entry = find_untimed_entry();
  if (!entry || input.format == InputFormat::kHdr) {
    return std::nullopt;
  }
  const CaptureTime first_time = read_first_timestamp(input).value_or(0);
  if (first_time <= entry->max_time) {
    verify_directory(input, file, stop);
    entry = find_untimed_entry();
  }
  if (!entry || is_original_capture(file.status, first_time, entry->max_time)) {
    return std::nullopt;
  }
  const wire::LegacyCursor& cursor = cursors_.at(entry->id);
  const Result<std::uint64_t> directory = compute_parent_alias(file);
  if (directory && cursor.continued_time() != 0 && cursor.continued_directory() == *directory &&
      (first_time > entry->max_time ||
       !may_follow_untimed_start(input.format, first_time, cursor))) {
    entry->max_later_time = entry->max_time;
    entry->max_time = std::min(entry->max_time, cursor.continued_time() - 1);
    entry->is_start_time = make_start_time_predicate(
        input.format, {cursor.continued_time(), cursor.continued_timestamp_bits()},
        get_untimed_aliases());
  }
  return entry;
}

std::vector<std::uint64_t> LegacyEntries::get_untimed_aliases() const {
  std::vector<std::uint64_t> aliases;
  for (const auto& [id, cursor] : cursors_) {
    if (is_untimed(id)) {
      aliases.insert(aliases.end(), cursor.aliases().begin(), cursor.aliases().end());
    }
  }
  return aliases;
}

bool LegacyEntries::may_follow_untimed_start(InputFormat format, CaptureTime first_time,
                                             const wire::LegacyCursor& untimed_cursor) const {
  return may_start_within(
      format, {untimed_cursor.continued_time(), untimed_cursor.continued_timestamp_bits()},
      {ledger_.get_max_capture_time(first_time), first_time}, get_untimed_aliases());
}

Result<std::optional<VerifiedPrefix>> LegacyEntries::verify_file(RereadableInput input,
                                                                 const FileIdentity& file,
                                                                 OverlapPolicy policy) {
  std::erase_if(cursors_, [&](const auto& cursor) {
    const LedgerEntry* entry = ledger_.find_entry(cursor.first);
    return entry == nullptr || entry->legacy_cursor.empty();
  });
  if (cursors_.empty() || policy == OverlapPolicy::kReplay) {
    return std::optional<VerifiedPrefix>();
  }
  input.decoder_state = decoder_states_[input.format];
  TRAFMAT_ASSIGN(const FileComparison comparison,
                 compare_file(input, file, /*compares_only_untimed=*/false));
  const auto& [aliases, matches, ids, verified] = comparison;
  const std::uint64_t verified_header_count =
      verified.empty() ? 0 : matches[verified.begin()->second].cursor->header_count();
  for (const CursorMatch& match : matches) {
    if (policy != OverlapPolicy::kAppend && is_ambiguous(match, aliases, verified_header_count)) {
      return make_refusal(*match.cursor, "it is a copy, shorter or different");
    }
  }
  if (verified.empty()) {
    return std::optional<VerifiedPrefix>();
  }

  const auto [record_count, longest_index] = *verified.begin();
  LedgerEntry entry = *ledger_.find_entry(ids[longest_index]);
  TRAFMAT_ASSIGN(entry.totals.recorded_loss, read_stated_loss(input, matches[longest_index]));
  if (has_samples(input.format)) {
    TRAFMAT_ASSIGN(decoder_states_[input.format], read_decoder_state(input, record_count));
    // After any other capture, the next one would appear to skip sequence numbers.
    if (entry.get_period().end >= ledger_.get_max_capture_time()) {
      ledger_.set_exporter_snapshot(input.format, decoder_states_[input.format]);
    }
  }
  ledger_.put_entry(std::move(entry));
  // They would match again once the longest has been converted, and hide its further records.
  for (const std::size_t index : verified | std::views::values | std::views::drop(1)) {
    ledger_.remove_entry(ids[index]);
  }
  return std::optional(VerifiedPrefix{record_count, {ids[longest_index]}});
}

Status LegacyEntries::check_stream(InputFormat format, CaptureTime first_time,
                                   const InputStatistics& statistics, OverlapPolicy policy) const {
  if (policy == OverlapPolicy::kAppend || policy == OverlapPolicy::kReplay) {
    return {};
  }
  const std::vector<std::uint64_t> aliases =
      compute_start_aliases(format, first_time, statistics.first_timestamp);
  for (const auto& [id, cursor] : cursors_) {
    const LedgerEntry* entry = ledger_.find_entry(id);
    if (entry != nullptr && !entry->legacy_cursor.empty() && has_any_alias(cursor, aliases)) {
      return make_refusal(cursor, "only a file can be compared with it");
    }
  }
  return {};
}

void LegacyEntries::restore_watermark(const std::string& directory, InputFormat format) {
  if (cursors_.empty() || !restored_directories_.insert(directory).second) {
    return;
  }
  const Result<std::uint64_t> alias = compute_directory_alias(directory, format);
  if (!alias) {
    return;
  }
  const wire::LegacyCursor* newest = nullptr;
  for (const wire::LegacyCursor& cursor : cursors_ | std::views::values) {
    if (cursor.has_first_time() && cursor.directory_id() == static_cast<std::uint32_t>(*alias) &&
        (newest == nullptr || cursor.first_time() > newest->first_time())) {
      newest = &cursor;
    }
  }
  const std::string key = make_watermark_key(directory);
  // The follower had resolved only the listed files that begin before that one.
  if (newest != nullptr && newest->listing_change_time() > ledger_.get_watermark(key) &&
      !ledger_.get_horizon().intersects({newest->first_time(), UINT64_MAX})) {
    ledger_.set_watermark(key, newest->listing_change_time());
  }
}

Result<RecordBatch> LegacyStreamGuard::read_records() {
  Result<RecordBatch> batch = source_.read_records();
  if (batch && !batch->packets.empty() && !std::exchange(is_checked_, true)) {
    TRAFMAT_TRY(entries_.check_stream(format_, batch->packets.front().timestamp, get_statistics(),
                                      policy_));
  }
  return batch;
}

}  // namespace trafmat
