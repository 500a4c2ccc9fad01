#include "collector/admission/entry_writer.h"

#include <algorithm>
#include <utility>

#include "collector/admission/file_relations.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxFileCount = 3;

// Keeps the last 16 different ids. Earlier entries share no period with the records that follow.
template <typename Id>
void add_id(const Id& id, std::vector<Id>& ids) {
  constexpr std::size_t kMaxIdCount = 16;
  if (id != Id{} && std::ranges::count(ids, id) == 0) {
    ids.push_back(id);
  }
  if (ids.size() > kMaxIdCount) {
    ids.erase(ids.begin());
  }
}

}  // namespace

void EntryWriter::add_contained_entry(const LedgerEntry& entry, bool is_prefix) {
  std::ranges::for_each(entry.contained_entries,
                        [&](const ContainedEntry& other) { add_id(other, contained_entries_); });
  std::ranges::for_each(entry.stream_ids, [&](std::uint64_t id) { add_id(id, stream_ids_); });
  prefix_id_ = is_prefix ? entry.id : prefix_id_;
  if (is_prefix &&
      (!entry.is_closed || !entry.legacy_cursor.empty() ||
       entry.id == description_.continued_entry_id || is_same_file(description_.file, entry))) {
    entry_id_ = entry.id;
  } else {
    add_id({entry.id, entry.chain.record_count}, contained_entries_);
  }
}

void EntryWriter::update_entry(const InputSummary& summary, const TailSampler& sampler,
                               const InputTotals& totals, std::uint64_t comparison_record_count) {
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
    entry_id_ = ledger_.choose_entry_id(summary.get_first_key(),
                                        has_unique_keys ? 0 : description_.stream_id);
  }
  if (const LedgerEntry* shorter = ledger_.find_entry(entry_id_);
      shorter != nullptr && shorter->is_closed && description_.file) {
    for (const FileIdentity& file : shorter->files) {
      if (file.path != description_.file->path && file.status.id != description_.file->status.id &&
          file.status.size != UINT64_MAX) {
        ledger_.record_contained_file(file.status);
      }
    }
  }
  LedgerEntry entry{
      .id = entry_id_,
      .is_hdr = description_.is_hdr,
      .first_key = summary.get_first_key(),
      .chain = summary.get_chain(),
      .tail_digest = summary.get_tail_digest(),
      .has_lagging_records = summary.has_lagging_records(),
      .record_digests = RecordDigests::select_digests(record_digests_, summary.get_record_count()),
      .ranges = summary.get_ranges(),
      .stream_ids = stream_ids_,
      .clock_offset = description_.clock_offset,
      .is_unfollowed_file = description_.file && description_.followed_point_id == 0,
      .tail_sample = sampler.get_sample(),
      .totals = totals,
      .contained_entries = contained_entries_,
      .comparison_record_count = comparison_record_count};
  add_id(description_.stream_id, entry.stream_ids);
  entry.observation_point = description_.origin ? description_.origin->observation_point
                                                : ObservationPoint{description_.followed_point_id};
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
