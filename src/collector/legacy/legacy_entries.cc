#include "collector/legacy/legacy_entries.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <utility>
#include <vector>

#include "capture/files/decompressor.h"
#include "collector/input_files.h"

namespace trafmat {
namespace {

// So many equal first headers of two .hdr inputs are no coincidence.
constexpr std::uint64_t kMinRepeatedHeaderCount = 4096;

// The start of a file, and the aliases that earlier releases gave it.
struct FileAliases {
  CaptureTime first_time = 0;
  std::uint64_t capture = 0;         // Of all captures of its format, since release 0.2.0.
  std::vector<std::uint64_t> file;   // Of a file without timestamps.
  std::vector<std::uint64_t> start;  // Of its first timestamp in release 0.1.0.
};

std::uint64_t hash_alias(InputFormat format, std::string_view text) {
  return XXH3_64bits_withSeed(text.data(), text.size(), static_cast<XXH64_hash_t>(format));
}

Result<std::uint64_t> compute_directory_alias(const std::string& directory, InputFormat format) {
  TRAFMAT_ASSIGN(const FileStatus status, read_file_status(directory + "/."));
  return hash_alias(format, status.id.format_text());
}

// Release 0.1.0 hashed the timestamp's bits, which depend on the file's format. These are the
// input's own, and those of pcap and pcapng with microseconds and with nanoseconds.
std::vector<std::uint64_t> compute_start_aliases(InputFormat format, CaptureTime time,
                                                 const InputStatistics& statistics) {
  const std::uint64_t pcap_seconds = time / kMicrosecondsPerSecond << 32;
  const std::uint64_t microseconds = time % kMicrosecondsPerSecond;
  std::vector<std::uint64_t> aliases;
  for (const std::uint64_t bits : {statistics.first_timestamp, pcap_seconds | microseconds,
                                   pcap_seconds | microseconds * 1000, time, time * 1000}) {
    aliases.push_back(hash_alias(format, fmt::format("{}@*", bits)));
  }
  return aliases;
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
  FileAliases aliases{.first_time = time,
                      .capture = hash_alias(input.format, "capture"),
                      .start = compute_start_aliases(input.format, time, statistics)};
  if (time == 0) {
    std::error_code ignored;
    const std::string path = std::filesystem::weakly_canonical(file.path, ignored);
    aliases.file = {hash_alias(input.format, remove_compression_suffix(path)),
                    hash_alias(input.format, file.status.id.format_text())};
    // The original of a compressed file may have been renamed first.
    const Result<std::uint64_t> directory =
        compute_directory_alias(std::filesystem::path(file.path).parent_path(), input.format);
    if (statistics.is_compressed && directory) {
      aliases.file.push_back(*directory);
    }
  }
  return aliases;
}

bool has_any_alias(const wire::LegacyCursor& cursor, std::span<const std::uint64_t> aliases) {
  return std::ranges::find_first_of(cursor.aliases(), aliases) != cursor.aliases().end();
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
  TRAFMAT_ASSIGN(const FileAliases aliases, compute_aliases(input, file));
  const CaptureTime header_time = find_first_header_time(cursors_, input.format, aliases);
  const auto is_own_cursor = [&](const wire::LegacyCursor& cursor) {
    if (!cursor.has_first_time()) {
      return has_any_alias(cursor, aliases.start) || has_any_alias(cursor, aliases.file);
    }
    return cursor.aliases(0) == aliases.capture &&
           (cursor.first_time() == header_time ||
            (cursor.record_count() != 0 && cursor.first_record_time() == aliases.first_time));
  };
  std::vector<CursorMatch> matches;
  std::vector<EntryId> ids;
  for (const auto& [id, cursor] : cursors_) {
    if (is_own_cursor(cursor) ||
        (input.format == InputFormat::kHdr && ledger_.find_entry(id)->is_hdr)) {
      matches.push_back({.cursor = &cursor});
      ids.push_back(id);
    }
  }
  input.decoder_state = decoder_states_[input.format];
  TRAFMAT_TRY(verify_cursors(cursor_key_, input, matches));

  std::multimap<std::uint64_t, std::size_t, std::greater<>> verified;  // Indexes by record count.
  for (std::size_t index = 0; index < matches.size(); ++index) {
    if (matches[index].record_count && is_own_cursor(*matches[index].cursor)) {
      verified.emplace(*matches[index].record_count, index);
    }
  }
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
  const std::vector<std::uint64_t> aliases = compute_start_aliases(format, first_time, statistics);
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
