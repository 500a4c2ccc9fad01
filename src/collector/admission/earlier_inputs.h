#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "collector/admission/handovers.h"
#include "collector/admission/input_description.h"
#include "collector/ledger/input_ledger.h"

namespace trafmat {

// Returns whether one of the ascending `keys` is at most `max_skew` from `key`, and otherwise
// matches it.
[[nodiscard]] bool has_similar_key(std::span<const RecordKey> keys, const RecordKey& key,
                                   CaptureTime max_skew);

// An entry, and what is known of its keys.
struct EarlierInput {
  // Requires `keys`. Returns those with the time and the hash of `key`.
  [[nodiscard]] std::span<const RecordKey> find_equal_keys(const RecordKey& key) const;
  // Requires `keys`, and that one is similar to `key`. Returns whether this or an earlier such key
  // has a unique hash. Unrelated packets, such as the IPv6 packets of one subnet, share the others.
  [[nodiscard]] bool confirm_second_capture(const RecordKey& key);

  std::shared_ptr<const LedgerEntry> entry;
  std::shared_ptr<const BoundaryKeys> keys;  // Without interior ranges if its file was read.
  bool may_read_file = false;                // Whether its file may still provide all keys.
  bool is_second_capture = false;
  std::vector<std::uint32_t> sorted_hashes;  // Of `keys`, once confirm_second_capture() needs them.
};

// What the earlier inputs show about one record. It is absent if no member is set.
struct KeyLookup {
  std::vector<EarlierInput*> matching_inputs;   // They have its key.
  EarlierInput* unknown_input = nullptr;        // Has its time, and its keys are unavailable.
  const LedgerEntry* covering_entry = nullptr;  // Of a predecessor, in a decided Handovers::Range.
  bool needs_handover_decision = false;         // If set, nothing is known until then.
  EarlierInput* similar_input = nullptr;        // May have it with another timestamp.
  CaptureRange horizon_range;                   // The one that has its time.
  EarlierInput* unread_input = nullptr;         // If set, nothing is known until its file is read.
};

// The entries and the horizon of a ledger, as they were at construction, indexed by time.
class EarlierInputs {
 public:
  EarlierInputs(const InputLedger& ledger, const InputDescription& description);

  // Ignores an entry and those that it contains from now on, because the input has their records at
  // other offsets.
  void exclude_entry(const LedgerEntry& entry);

  // Call it before the first lookup of a key.
  void set_first_key(const RecordKey& key) { first_key_ = key; }
  // Replaces those of the previous call.
  void set_handover_ranges(std::span<const Handovers::Range> ranges);

  // The input repeats an entry, so its times are not those of the collector's clock.
  void ignore_clock_offsets();

  // Returns the number of leading keys whose times no entry has on any interface, nor the horizon.
  [[nodiscard]] std::size_t count_uncovered_keys(std::span<const RecordKey> keys);
  [[nodiscard]] KeyLookup look_up_key(const RecordKey& key);
  // For records without keys. The result has no matching_inputs.
  [[nodiscard]] KeyLookup look_up_period(const CaptureRange& period);
  // Returns the entries whose first key matches `key`.
  [[nodiscard]] std::vector<std::shared_ptr<const LedgerEntry>> find_entries(const RecordKey& key);

  // Returns false unless `keys` are those of the entry.
  [[nodiscard]] static bool set_file_keys(EarlierInput& input, std::vector<RecordKey> keys);
  // Frees all but kMaxComparedKeyCount keys of the files whose periods lack `time`.
  void release_file_keys(CaptureTime time);

  [[nodiscard]] std::uint64_t get_cut_width() const { return cut_width_; }

 private:
  struct Range {
    CaptureRange times;
    InterfaceId interface = kUnnamedInterface;
    EarlierInput* input = nullptr;  // Null for the horizon.
    bool is_converted = false;      // To the clock of this host.
    bool is_margin = false;         // Then only a similar key makes a record ambiguous.
    bool needs_start_time = false;  // Then it applies once UntimedEntry::is_start_time has held.
    std::optional<Handovers::Range> handover;  // If set, `input` is null.
  };

  // A longest interval that every range either contains or does not intersect.
  struct Interval {
    CaptureRange times;
    std::vector<Range> ranges;  // Those that contain it.
  };

  void add_entry_ranges(EarlierInput& input, const InputDescription& description);
  // Whether `key` can be from a second capture of the traffic of `entry`, and not merely from an
  // adjoining file of its rotation.
  [[nodiscard]] bool may_be_second_capture(const LedgerEntry& entry, const RecordKey& key) const;
  const Interval& find_interval(CaptureTime time);
  [[nodiscard]] bool is_excluded(const EarlierInput* input) const {
    return input != nullptr && excluded_ids_.contains(input->entry->id);
  }

  bool is_hdr_;
  std::function<bool(CaptureTime)> is_start_time_;  // Of UntimedEntry.
  bool has_start_time_ = false;
  std::uint64_t cut_width_;
  RecordKey first_key_;  // Of the input.
  std::vector<EarlierInput> inputs_;
  std::vector<Range> ranges_;
  std::set<EntryId> excluded_ids_;
  std::map<CaptureTime, Interval> intervals_;  // A cache, by their ends.
};

}  // namespace trafmat
