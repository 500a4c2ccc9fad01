#include "collector/admission/entry_writer.h"

#include <algorithm>
#include <utility>

#include "collector/admission/file_relations.h"

namespace trafmat {
namespace {

// Only the last ones can share a period with the records that follow.
constexpr std::size_t kMaxContainedCount = 16;
constexpr std::size_t kMaxFileCount = 3;

}  // namespace

void EntryWriter::add_contained_entry(const LedgerEntry& entry, bool is_prefix) {
  std::ranges::copy(entry.contained_ids, std::back_inserter(contained_ids_));
  prefix_id_ = is_prefix ? entry.id : prefix_id_;
  if (is_prefix &&
      (!entry.is_closed || !entry.legacy_cursor.empty() ||
       entry.id == description_.continued_entry_id || is_same_file(description_.file, entry))) {
    entry_id_ = entry.id;
    stream_id_ = stream_id_ != 0 || entry.is_closed ? stream_id_ : entry.stream_id;
  } else {
    contained_ids_.push_back(entry.id);
  }
  if (contained_ids_.size() > kMaxContainedCount) {
    contained_ids_.erase(contained_ids_.begin(), contained_ids_.end() - kMaxContainedCount);
  }
}

void EntryWriter::update_entry(const InputSummary& summary, const InputTotals& totals,
                               std::uint64_t comparison_record_count) {
  const LedgerEntry* current = find_current_entry(summary);
  if (current != nullptr) {
    if (current->totals != totals) {
      LedgerEntry entry = *current;
      entry.totals = totals;
      ledger_.put_entry(std::move(entry));
    }
    return;
  }
  if (!requires_entry_) {
    return;
  }
  if (entry_id_ == 0) {
    // A pipe and a copy of it get one id, if their keys prove that they are equal.
    const bool has_unique_keys = !description_.is_hdr && !description_.has_receive_times;
    entry_id_ = ledger_.choose_entry_id(summary.get_first_key(), has_unique_keys ? 0 : stream_id_);
  }
  LedgerEntry entry{.id = entry_id_,
                    .is_hdr = description_.is_hdr,
                    .first_key = summary.get_first_key(),
                    .chain = summary.get_chain(),
                    .ranges = summary.get_ranges(),
                    .stream_id = stream_id_,
                    .clock_offset = description_.clock_offset,
                    .totals = totals,
                    .contained_ids = contained_ids_,
                    .comparison_record_count = comparison_record_count};
  if (description_.file) {
    entry.files.push_back(*description_.file);
  }
  ledger_.put_entry(std::move(entry));
}

void EntryWriter::close_entry(const InputSummary& summary, const std::optional<FileIdentity>& file,
                              std::uint64_t comparison_record_count) {
  const LedgerEntry* current = find_current_entry(summary);
  if (current == nullptr || (current->is_closed && !file)) {
    return;
  }
  LedgerEntry entry = *current;
  const bool was_closed = std::exchange(entry.is_closed, true);
  entry.comparison_record_count = comparison_record_count;
  if (!was_closed) {
    // Their versions are those at which they were opened, which need not have been read.
    for (FileIdentity& opened_file : entry.files) {
      opened_file.status.size = UINT64_MAX;
    }
  }
  if (file) {
    const auto previous = std::ranges::find_if(entry.files, [&](const FileIdentity& other) {
      return other.status.id == file->status.id || other.path == file->path;
    });
    if (previous != entry.files.end()) {
      *previous = *file;
    } else {
      entry.files.push_back(*file);
    }
    if (entry.files.size() > kMaxFileCount) {
      entry.files.erase(entry.files.begin() + 1);
    }
  }
  const EntryId id = entry.id;
  ledger_.put_entry(std::move(entry));
  if (!was_closed && !description_.has_receive_times) {
    if (std::optional<BoundaryKeys> keys = summary.compute_boundary_keys()) {
      ledger_.put_boundary_keys(id, *std::move(keys));
    }
  }
}

const LedgerEntry* EntryWriter::find_current_entry(const InputSummary& summary) const {
  const LedgerEntry* entry = ledger_.find_entry(entry_id_ != 0 ? entry_id_ : prefix_id_);
  const bool is_current = entry != nullptr && entry->legacy_cursor.empty() &&
                          entry->chain.record_count == summary.get_record_count();
  return is_current ? entry : nullptr;
}

}  // namespace trafmat
