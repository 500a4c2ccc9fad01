#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "collector/admission/input_description.h"
#include "collector/admission/input_summary.h"
#include "collector/admission/tail_sample.h"
#include "collector/ledger/input_ledger.h"

namespace trafmat {

// Records an input's progress in a ledger. The input continues the entry that it begins with, if
// that was interrupted or is the same file. Otherwise it gets an entry once it has a record that no
// other one describes; until then it is at most noted as a copy.
class EntryWriter {
 public:
  // The references must outlive this object.
  EntryWriter(InputLedger& ledger, const InputDescription& description)
      : ledger_(ledger), description_(description) {}

  // The input has all records of `entry`. With `is_prefix`, they are its first.
  void add_contained_entry(const LedgerEntry& entry, bool is_prefix);
  // The next update writes the input's own entry, as do all later ones.
  void require_entry() { requires_entry_ = true; }

  // See InputStatistics::record_digests.
  void set_record_digests(std::span<const std::uint32_t> digests) {
    record_digests_.assign(digests.begin(), digests.end());
  }
  [[nodiscard]] std::span<const std::uint32_t> get_record_digests() const {
    return record_digests_;
  }

  void update_entry(const InputSummary& summary, const TailSampler& sampler,
                    const InputTotals& totals, std::uint64_t comparison_record_count);
  void close_entry(const InputSummary& summary, const std::optional<FileIdentity>& file,
                   std::uint64_t comparison_record_count);

  // Returns 0 while the input has no entry to continue.
  [[nodiscard]] EntryId get_entry_id() const { return entry_id_; }

 private:
  // Returns the entry that has exactly the records of `summary`, or null.
  [[nodiscard]] const LedgerEntry* find_current_entry(const InputSummary& summary) const;

  InputLedger& ledger_;
  const InputDescription& description_;
  bool requires_entry_ = false;
  EntryId entry_id_ = 0;
  EntryId prefix_id_ = 0;
  std::vector<std::uint64_t> stream_ids_;  // Of the contained entries.
  std::vector<ContainedEntry> contained_entries_;
  std::vector<std::uint32_t> record_digests_;
};

}  // namespace trafmat
