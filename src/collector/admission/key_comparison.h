#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "collector/admission/ambiguity.h"
#include "collector/admission/earlier_inputs.h"

namespace trafmat {

// A capture is taken to have left a period after this many consecutive records outside it, or one
// that is this far from it.
inline constexpr std::size_t kMaxReorderedRecordCount = 1024;
inline constexpr CaptureTime kMaxReorderedTime = kMicrosecondsPerSecond;

// The most equal keys that a rotation between identical packets leaves in both of its files.
[[nodiscard]] constexpr std::uint64_t get_max_chance_count(std::uint64_t cut_width) {
  return (2 * cut_width) + 1;
}

// What a record is proven to be. It is absent if neither member is set.
struct Verdict {
  bool is_present = false;
  std::optional<Ambiguity> ambiguity;
};

// Ignores the matching inputs of `lookup`. `times` are those of the records that were looked up.
[[nodiscard]] Verdict get_unmatched_verdict(const KeyLookup& lookup, const CaptureRange& times);

// Compares consecutive records with earlier inputs: from one whose key such an input has, until the
// capture has left the periods of all inputs that have one of its keys.
class KeyComparison {
 public:
  // Looks up and adds the next record. Returns the input whose file must be read first, or null.
  // `may_end` is false for a record that an interrupted comparison continued after.
  [[nodiscard]] EarlierInput* add_key(const RecordKey& key, EarlierInputs& inputs,
                                      bool may_end = true);

  [[nodiscard]] std::size_t get_record_count() const { return keys_.size(); }
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  // Whether the last record lies outside those periods.
  [[nodiscard]] bool is_outside_period() const { return outside_count_ > 0; }
  // Whether the verdict on the record at `index` depends on the other records.
  [[nodiscard]] bool has_matching_key(std::size_t index) const { return has_matching_key_[index]; }

  // Decides what the matching keys mean. Returns the input whose file must be read first, or null.
  // `shorter_ids` are the entries that the whole input may be the beginning of.
  // `has_lagging_records` is that of the input, up to the last record that was added.
  [[nodiscard]] EarlierInput* evaluate_matches(const std::optional<FileIdentity>& file,
                                               std::uint64_t ledger_cut_width,
                                               const std::set<EntryId>& shorter_ids,
                                               bool has_lagging_records);

  // Requires evaluate_matches() if has_matching_key(index).
  [[nodiscard]] Verdict get_verdict(std::size_t index, EarlierInputs& inputs) const;

 private:
  std::vector<RecordKey> keys_;
  std::vector<bool> has_matching_key_;
  std::map<EarlierInput*, Verdict> verdicts_;  // On the records whose key each input has.
  // Their keys of the common period that no record has.
  std::map<EarlierInput*, std::vector<RecordKey>> unshared_keys_;
  CaptureRange period_;  // Of the inputs of verdicts_.
  std::size_t outside_count_ = 0;
  bool has_ended_ = false;
};

}  // namespace trafmat
