#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

namespace trafmat {

// The `drops` of one sFlow data source. Each of its samplers has its own counter and sequence, and
// a sample does not name its sampler. A sample that continues no counter starts a provisional one,
// which continues an earlier counter after all if that one gets no further sample.
class SflowDropCounters {
 public:
  struct Sample {
    std::uint32_t sequence = 0;
    std::uint32_t drop_count = 0;
    std::uint64_t absent_datagram_count = 0;  // Of the sub-agent so far.
  };

  SflowDropCounters() = default;
  explicit SflowDropCounters(const Sample& first_sample)
      : counters_{{.last = first_sample, .first_drop_count = first_sample.drop_count}} {}

  // Returns the dropped samples that `sample` shows, or that it confirms.
  std::uint64_t count_new_drops(const Sample& sample) {
    ++sample_index_;
    const auto counter = std::ranges::min_element(counters_, {}, [&](const Counter& other) {
      return std::pair(classify_match(other, sample), sample.drop_count - other.last.drop_count);
    });
    const Match match = counters_.empty() ? Match::kNone : classify_match(*counter, sample);
    if (match == Match::kNone) [[unlikely]] {
      return add_counter(sample);
    }
    counter->is_irregular |= match == Match::kSameCount &&
                             sample.absent_datagram_count == counter->last.absent_datagram_count;
    counter->last_index = sample_index_;
    const std::uint32_t increase =
        sample.drop_count - std::exchange(counter->last, sample).drop_count;
    return increase + (has_provisional_counter() ? resolve_counters(kProvisionalSampleCount) : 0);
  }

  [[nodiscard]] bool has_provisional_counter() const {
    return !counters_.empty() && counters_.back().is_provisional;
  }

  // Decides the provisional counters that began at least `min_age` samples ago. Returns the
  // increases between them and the counters that they continue.
  std::uint64_t resolve_counters(std::uint64_t min_age = 0) {
    std::uint64_t drop_count = 0;
    for (Counter& counter : counters_) {
      if (!counter.is_provisional || sample_index_ - counter.first_index < min_age) {
        continue;
      }
      counter.is_provisional = false;
      Counter* predecessor = find_predecessor(counter);
      if (predecessor == nullptr) {
        continue;
      }
      predecessor->is_replaced = true;
      // A lower count is a reset.
      if (const std::uint32_t increase = counter.first_drop_count - predecessor->last.drop_count;
          increase <= INT32_MAX) {
        drop_count += increase;
      }
    }
    std::erase_if(counters_, [](const Counter& counter) { return counter.is_replaced; });
    return drop_count;
  }

  void visit_fields(auto& archive) { archive(counters_, sample_index_); }

 private:
  static constexpr std::size_t kMaxCounterCount = 8;
  static constexpr std::uint64_t kProvisionalSampleCount = 64;

  struct Counter {
    void visit_fields(auto& archive) {
      archive(last.sequence, last.drop_count, last.absent_datagram_count, first_drop_count,
              first_index, last_index, is_provisional, is_irregular);
    }

    Sample last;
    std::uint32_t first_drop_count = 0;
    // Values of sample_index_.
    std::uint64_t first_index = 0;
    std::uint64_t last_index = 0;
    bool is_provisional = false;
    bool is_replaced = false;
    bool is_irregular = false;  // Its sequence has jumped without an absent datagram.
  };

  enum class Match : std::uint8_t {
    kNextSequence,
    kSameCount,
    kHigherCount,
    kNone
  };  // Best first.

  static Match classify_match(const Counter& counter, const Sample& sample) {
    const std::uint32_t increase = sample.drop_count - counter.last.drop_count;
    const std::uint32_t skipped_count = sample.sequence - counter.last.sequence - 1;
    if (increase > INT32_MAX) {
      return Match::kNone;
    }
    if (skipped_count == 0 || increase == 0) {
      return skipped_count == 0 ? Match::kNextSequence : Match::kSameCount;
    }
    // An agent may number the samples that it drops.
    const bool is_explained = skipped_count == increase || counter.is_irregular ||
                              (skipped_count <= INT32_MAX &&
                               sample.absent_datagram_count != counter.last.absent_datagram_count);
    return is_explained ? Match::kHigherCount : Match::kNone;
  }

  // Returns the result of resolve_counters() if the limit of counters requires that call.
  std::uint64_t add_counter(const Sample& sample) {
    const std::uint64_t drop_count = counters_.size() == kMaxCounterCount ? resolve_counters() : 0;
    if (counters_.size() == kMaxCounterCount) {
      counters_.erase(std::ranges::min_element(counters_, {}, &Counter::last_index));
    }
    counters_.push_back({sample, sample.drop_count, sample_index_, sample_index_, true});
    return drop_count;
  }

  // Returns the counter that ended last before `successor` began, or null.
  Counter* find_predecessor(const Counter& successor) {
    Counter* predecessor = nullptr;
    for (Counter& counter : counters_) {
      if (!counter.is_replaced && counter.last_index < successor.first_index &&
          (predecessor == nullptr || counter.last_index > predecessor->last_index)) {
        predecessor = &counter;
      }
    }
    return predecessor;
  }

  std::vector<Counter> counters_;  // By first_index.
  std::uint64_t sample_index_ = 0;
};

}  // namespace trafmat
