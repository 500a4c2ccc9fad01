#include "collector/admission/file_relations.h"

#include <algorithm>
#include <filesystem>
#include <functional>
#include <map>
#include <utility>

#include "capture/files/decompressor.h"

namespace trafmat {
namespace {

std::filesystem::path get_plain_path(const FileIdentity& file) {
  return remove_compression_suffix(file.path);
}

bool is_compressed(const FileIdentity& file) {
  return find_compression_by_suffix(file.path) != nullptr;
}

template <typename Projection>
bool has_equal_part(const std::optional<FileIdentity>& file, const LedgerEntry& entry,
                    Projection get_part) {
  return file && !file->path.empty() &&
         std::ranges::any_of(entry.files, [&](const FileIdentity& other) {
           return get_part(get_plain_path(*file)) == get_part(get_plain_path(other));
         });
}

bool has_same_inode(const std::optional<FileIdentity>& file, const LedgerEntry& entry) {
  return file && std::ranges::any_of(entry.files, [&](const FileIdentity& other) {
           return other.status.id == file->status.id;
         });
}

// Returns the entry whose file was the last one at the path of `file`, or null.
const LedgerEntry* find_last_entry_at_path(const FileIdentity& file, const InputLedger& ledger) {
  const LedgerEntry* last_entry = nullptr;
  std::pair<std::int64_t, std::uint64_t> last_change;
  for (const auto& [id, entry] : ledger.get_entries()) {
    for (const FileIdentity& other : entry->files) {
      const std::pair change(other.status.change_time, entry->revision);
      if (!file.path.empty() &&
          remove_compression_suffix(other.path) == remove_compression_suffix(file.path) &&
          change > last_change) {
        last_entry = entry.get();
        last_change = change;
      }
    }
  }
  return last_entry;
}

}  // namespace

bool is_same_file(const std::optional<FileIdentity>& file, const LedgerEntry& entry) {
  return has_same_inode(file, entry) || has_equal_part(file, entry, std::identity());
}

bool has_same_name(const std::optional<FileIdentity>& file, const LedgerEntry& entry) {
  return has_equal_part(file, entry, [](const auto& path) { return path.filename(); });
}

bool is_in_same_directory(const std::optional<FileIdentity>& file, const LedgerEntry& entry) {
  return has_equal_part(file, entry, [](const auto& path) { return path.parent_path(); });
}

bool is_same_hdr_file(const std::optional<FileIdentity>& file, const LedgerEntry& entry,
                      const InputLedger& ledger) {
  return file && (has_same_inode(file, entry) ||
                  (is_in_same_directory(file, entry) && is_compressed(*file) &&
                   !is_compressed(entry.files.front())) ||
                  (is_same_file(file, entry) && find_last_entry_at_path(*file, ledger) == &entry));
}

bool may_be_evicted_hdr_file(const std::optional<FileIdentity>& file, const InputLedger& ledger) {
  const std::int64_t horizon = ledger.get_undigested_hdr_horizon();
  if (!file || horizon == 0) {
    return false;
  }
  const std::int64_t birth_time = file->status.id.get_birth_time();
  // A ring reuses its inodes. The entry of an inode's last content is evicted after the others.
  return file->status.modification_time <= horizon ||
         (birth_time != 0 && birth_time <= horizon &&
          std::ranges::none_of(ledger.get_entries(), [&](const auto& item) {
            return has_same_inode(file, *item.second);
          }));
}

bool is_interrupted_pipe(const LedgerEntry& entry) {
  return entry.files.empty() && !entry.stream_ids.empty() &&
         (entry.totals.is_interrupted || (entry.is_hdr && !entry.is_closed));
}

CaptureTime measure_uncovered_time(const std::optional<FileIdentity>& file, CaptureTime end_time,
                                   const InputLedger& ledger) {
  std::multimap<CaptureTime, CaptureTime> periods{{end_time, end_time}};  // Ends by beginnings.
  CaptureTime covered_end = 0;
  std::map<std::uint64_t, const LedgerEntry*> entries;  // By their revisions.
  for (const auto& [id, entry] : ledger.get_entries()) {
    entries.emplace(entry->revision, entry.get());
  }
  bool has_unstated_gap = false;  // After a capture. A .hdr pipe does not state that one.
  const LedgerEntry* last_entry = nullptr;
  for (const auto& [revision, entry] : entries) {
    const LedgerEntry* predecessor = std::exchange(last_entry, entry);
    const auto period = entry->get_period();
    if (period.is_empty() || period.begin > end_time) {
      continue;
    }
    // The period of a .hdr file is only when it was read.
    if (entry->is_hdr && is_interrupted_pipe(*entry)) {
      // Its successor states the gap in any case.
      if (std::exchange(has_unstated_gap, false)) {
        periods.emplace(period.begin, period.end);
      } else {
        covered_end = std::max(covered_end, period.end);
      }
    } else if (entry->clock_offset || entry->observation_point.id != 0 ||
               entry->totals.is_interrupted || is_in_same_directory(file, *entry)) {
      covered_end = std::max(covered_end, period.end);
      has_unstated_gap = !is_interrupted_pipe(*entry);
    } else if (!entry->is_hdr) {
      periods.emplace(period.begin, period.end);
    } else if (entry->files.empty() && !entry->stream_ids.empty()) {
      periods.emplace(period.begin, period.end);
      if (predecessor != nullptr && is_interrupted_pipe(*predecessor) &&
          predecessor->get_period().end <= period.begin) {
        covered_end = std::max(covered_end, period.begin);  // It has stated the gap before it.
      }
    }
  }
  if (covered_end == 0) {
    return 0;
  }
  for (const auto& range : ledger.get_horizon().get_ranges()) {
    periods.emplace(std::min(range.begin, end_time), range.end);
  }
  CaptureTime duration = 0;
  for (const auto& [begin, end] : periods) {
    duration += begin - std::min(begin, covered_end);
    covered_end = std::max(covered_end, end);
  }
  return duration;
}

}  // namespace trafmat
