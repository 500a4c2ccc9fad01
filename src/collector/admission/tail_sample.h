#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "collector/ledger/capture_ranges.h"

// A second capture has the packets of a first one with other timestamps, so only their hashes can
// show a repetition. Each entry of a continuous input therefore has a sample of its last keys.
namespace trafmat {

// The period of a sample, and so the greatest delay that a TailSearch can measure.
inline constexpr CaptureTime kMaxMeasuredDelay = 5 * kMicrosecondsPerSecond;
// The delays of most packets differ from the measured one by less than this.
inline constexpr CaptureTime kMaxDelayJitter = kMicrosecondsPerSecond / 20;

// Returns keys for the headers of an interface, with times that are spread over `period`. They
// match only those of another interface.
[[nodiscard]] RecordKey make_link_key(std::span<const PacketHeader> headers, std::size_t index,
                                      const CaptureRange& period);

// Selects LedgerEntry::tail_sample. Takes constant time for each call and each 50 ms of records.
class TailSampler {
 public:
  // A sample ends with this many consecutive keys, unless it has all of its input.
  static constexpr std::size_t kConsecutiveKeyCount = 16;

  // Continues the input of `sample`.
  explicit TailSampler(std::span<const RecordKey> sample = {});

  void add_keys(std::span<const RecordKey> keys);
  void add_headers(std::span<const PacketHeader> headers, const CaptureRange& period);

  [[nodiscard]] std::vector<RecordKey> get_sample() const;

 private:
  struct SparseKey {
    RecordKey key;
    std::uint64_t offset = 0;
  };

  template <typename KeyGetter>
  void add_records(std::size_t record_count, KeyGetter get_key);
  void add_sparse_key(const RecordKey& key, std::uint64_t offset);

  std::uint64_t record_count_ = 0;
  std::vector<RecordKey> last_keys_;
  std::deque<SparseKey> sparse_keys_;
  CaptureTime next_time_ = 0;      // Of the next sparse key.
  std::size_t attempt_count_ = 0;  // The candidates for it that were rejected.
  // Of recent candidates. A hash that recurs, as in a flow with a constant IP id, proves nothing.
  std::array<std::uint32_t, 256> candidate_hashes_{};
};

// Searches consecutive keys of an input for the packets of another input's sample.
class TailSearch {
 public:
  explicit TailSearch(std::vector<RecordKey> sample);
  TailSearch(TailSearch&&) = default;
  TailSearch& operator=(TailSearch&&) = default;

  void add_key(const RecordKey& key);

  // Returns by how much the input has those packets later, or nullopt unless the keys so far show
  // that it has them within `max_delay`. An input that has them earlier has the delay 0.
  [[nodiscard]] std::optional<CaptureTime> measure_delay(CaptureTime max_delay) const;

 private:
  struct Occurrences {
    // Both count the copies of a mirror port once.
    std::size_t sample_count = 0;
    std::size_t count = 0;
    std::size_t key_count = 0;
    std::size_t last_end = 0;        // The number of keys up to the last one.
    std::vector<CaptureTime> times;  // Of the first `count`.
  };

  // The last `key_count` keys of the sample, consecutive, and in order if `is_ordered`.
  struct SequenceMatch {
    std::size_t key_count = 0;
    std::int64_t delay = 0;
    bool is_ordered = true;
  };

  struct Votes {
    std::size_t unique_count = 0;   // Hashes that occur once, and have the delay.
    std::size_t missing_count = 0;  // Keys that the input should have with the delay, and lacks.
    bool has_recurring_hash = false;
  };

  struct SampledHash {
    std::size_t count = 0;  // Counts the copies of a mirror port once.
    CaptureTime time = 0;
  };

  void sample_hash(const RecordKey& key);
  void match_last_keys(const RecordKey& key);
  // Whether the sample's own traffic repeats its last keys after `delay`.
  [[nodiscard]] bool is_periodic(std::int64_t delay) const;
  // Returns the number of unique hashes that have `delay`, or 0 if they prove nothing.
  [[nodiscard]] std::size_t count_votes(std::int64_t delay) const;
  // Whether the keys are so close that a hash that recurs looks like the copies of a mirror port.
  [[nodiscard]] bool is_instantaneous() const;
  [[nodiscard]] Votes tally_votes(std::int64_t delay, std::int64_t tolerance) const;
  // Whether that many hashes of the sample can occur once in an input that repeats no packet.
  [[nodiscard]] bool may_be_coincidence(std::size_t vote_count) const;
  // Whether the frequencies of its hashes exclude that the match is a coincidence.
  [[nodiscard]] bool is_significant(const SequenceMatch& match) const;

  std::vector<RecordKey> sample_;
  std::size_t consecutive_count_;
  std::map<std::uint32_t, Occurrences> occurrences_;  // By the hashes of sample_.
  std::array<bool, 4096> hash_filter_{};              // By their low bits.
  std::array<std::uint32_t, TailSampler::kConsecutiveKeyCount> last_hashes_{};  // A ring.
  std::vector<SequenceMatch> sequence_matches_;
  std::vector<const Occurrences*> last_occurrences_;     // Of the distinct consecutive hashes.
  std::size_t unordered_match_end_ = 0;                  // As Occurrences::last_end.
  std::map<std::uint32_t, CaptureTime> first_times_;     // By the hashes of the first keys.
  bool has_recurring_hash_ = false;                      // Among those, or in the sample.
  std::map<std::uint32_t, SampledHash> sampled_hashes_;  // Those without a bit of sampling_mask_.
  std::uint32_t sampling_mask_ = 0;
  std::size_t key_count_ = 0;
  CaptureRange period_;  // Of the added keys.
};

}  // namespace trafmat
