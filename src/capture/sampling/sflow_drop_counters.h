#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/packet_loss.h"

namespace trafmat {

// The `drops` of one sFlow data source. Each of its samplers has its own counter and sequence, and
// a sample does not name its sampler.
class SflowDropCounters {
 public:
  struct Counter {
    std::uint32_t sequence = 0;
    std::uint32_t drop_count = 0;
    std::uint64_t absent_datagram_count = 0;  // Of the sub-agent so far.
    bool is_irregular = false;                // Its sequence has jumped without an absent datagram.
  };

  SflowDropCounters() = default;
  explicit SflowDropCounters(const Counter& first_sample) : counters_{first_sample} {}

  // Returns the increase of the counter that `sample` continues, in samples. One that continues
  // none is from a new sampler, or follows a reset.
  PacketLoss count_new_drops(Counter sample) {
    const auto counter = std::ranges::min_element(counters_, {}, [&](const Counter& other) {
      return std::pair(classify_match(other, sample), sample.drop_count - other.drop_count);
    });
    const Match match = counters_.empty() ? Match::kNone : classify_match(*counter, sample);
    if (match != Match::kNone) [[likely]] {
      sample.is_irregular =
          counter->is_irregular || (match == Match::kSameCount &&
                                    sample.absent_datagram_count == counter->absent_datagram_count);
      return {sample.drop_count - std::exchange(*counter, sample).drop_count};
    }
    if (counters_.size() < kMaxCounterCount) {
      counters_.push_back(sample);
      return {};
    }
    // So many ascending counters are one sampler with an irregular sequence.
    sample.is_irregular = std::ranges::is_sorted(counters_, {}, &Counter::drop_count);
    counters_ = {sample};
    return {.unknown_loss_count = sample.is_irregular ? 1U : 0U};
  }

 private:
  static constexpr std::size_t kMaxCounterCount = 8;

  enum class Match : std::uint8_t {
    kNextSequence,
    kSameCount,
    kHigherCount,
    kNone
  };  // Best first.

  static Match classify_match(const Counter& counter, const Counter& sample) {
    const std::uint32_t increase = sample.drop_count - counter.drop_count;
    const std::uint32_t skipped_count = sample.sequence - counter.sequence - 1;
    if (increase > INT32_MAX) {
      return Match::kNone;
    }
    if (skipped_count == 0 || increase == 0) {
      return skipped_count == 0 ? Match::kNextSequence : Match::kSameCount;
    }
    // An agent may number the samples that it drops.
    const bool is_explained = skipped_count == increase || counter.is_irregular ||
                              (skipped_count <= INT32_MAX &&
                               sample.absent_datagram_count != counter.absent_datagram_count);
    return is_explained ? Match::kHigherCount : Match::kNone;
  }

  std::vector<Counter> counters_;
};

}  // namespace trafmat
