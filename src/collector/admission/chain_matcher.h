#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "collector/admission/input_summary.h"
#include "collector/ledger/evicted_inputs.h"

namespace trafmat {

// Finds the longest of some entries whose records a sequence of keys begins with. A mismatch is
// found within twice the number of equal keys. Keeps no keys, but those of a comparison to resume.
class ChainMatcher {
 public:
  struct Candidate {
    std::shared_ptr<const LedgerEntry> entry;
    // The keys to verify. If they are fewer than the entry's, a power of two.
    std::uint64_t record_count = 0;
    bool can_match = true;     // If not, it can only become the similar entry.
    bool is_verified = false;  // Then its chain is not compared.
    bool is_evicted = false;   // Then it has the shortened digests of EvictedInputs.
  };

  struct Match {
    std::shared_ptr<const LedgerEntry> entry;
    std::uint64_t record_count = 0;
    InputSummary summary;                    // After the entry's records.
    std::vector<RecordKey> comparison_keys;  // See LedgerEntry::comparison_record_count.
  };

  // The number of equal first headers that makes a .hdr input similar to an entry.
  static constexpr std::uint64_t kSimilarRecordCount = EvictedInputs::kMaxRecordCount;

  // `summary` has the records that precede the sequence.
  ChainMatcher(std::vector<Candidate> candidates, InputSummary summary);

  // Stops once no candidate remains.
  void add_keys(std::span<const RecordKey> keys);

  // The keys that add_keys() has used.
  [[nodiscard]] std::uint64_t get_record_count() const { return chain_.record_count; }
  // Those that are longer, and not known to differ.
  [[nodiscard]] const std::vector<Candidate>& get_candidates() const { return candidates_; }
  [[nodiscard]] std::optional<Match>& get_match() { return match_; }
  // Whether there are candidates, and keys beyond the match.
  [[nodiscard]] bool is_within_candidate() const {
    return !candidates_.empty() && get_record_count() > (match_ ? match_->record_count : 0);
  }
  // The entries that the keys begin with, shortest first.
  [[nodiscard]] const std::vector<std::shared_ptr<const LedgerEntry>>& get_matched_entries() const {
    return matched_entries_;
  }
  // The longest entry whose first kSimilarRecordCount keys, or all, are equal. May be null.
  [[nodiscard]] const LedgerEntry* get_similar_entry() const { return similar_entry_.get(); }
  // The longest entry that cannot match, and has keys that were found equal beyond the match. May
  // be null.
  [[nodiscard]] const LedgerEntry* get_continuing_entry() const {
    return match_ && continuing_count_ > match_->record_count ? continuing_entry_.get() : nullptr;
  }

 private:
  // Returns whether the candidate is decided.
  bool check_candidate(const Candidate& candidate);

  std::vector<Candidate> candidates_;
  InputSummary summary_;
  KeyChain chain_;
  std::vector<RecordKey> comparison_keys_;  // The last keys, since a candidate's comparison began.
  std::optional<Match> match_;
  std::vector<std::shared_ptr<const LedgerEntry>> matched_entries_;
  std::shared_ptr<const LedgerEntry> similar_entry_;
  std::shared_ptr<const LedgerEntry> continuing_entry_;
  std::uint64_t continuing_count_ = 0;  // Of its keys that are equal.
};

}  // namespace trafmat
