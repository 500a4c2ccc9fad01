#include "collector/admission/tail_sample.h"

#include <algorithm>
#include <bitset>
#include <cstdlib>
#include <ranges>
#include <set>
#include <utility>

namespace trafmat {
namespace {

// The newest sparse keys have the first interval, and the others the second.
constexpr std::size_t kRecentKeyCount = 16;
constexpr CaptureTime kRecentKeyInterval = kMicrosecondsPerSecond / 20;
constexpr CaptureTime kOldKeyInterval = 3 * kRecentKeyInterval;
constexpr std::size_t kMaxSparseKeyCount = kRecentKeyCount + (kMaxMeasuredDelay / kOldKeyInterval);

// This many consecutive records are examined for a hash that does not recur.
constexpr std::size_t kMaxAttemptCount = 256;
constexpr std::size_t kMinDistinctHashCount = 8;

constexpr std::size_t kMaxOccurrenceCount = 64;

// A mirror port delivers a packet several times within this time, also across a rotation.
constexpr std::int64_t kMaxDuplicateDelay = kMicrosecondsPerSecond / 1000;
constexpr std::size_t kMaxDuplicateCount = 3;

// Where hashes recur, fewer unique ones can match by chance.
constexpr std::size_t kMinVoteCount = 4;
// The ratio of a whole search of 750 ms to half the jitter.
constexpr std::int64_t kTolerancesPerPeriod = 30;

constexpr double kMaxCoincidenceProbability = 1e-6;
constexpr std::size_t kMaxSampledHashCount = 4096;

// A path that reorders packets has the consecutive keys within this many.
constexpr std::size_t kUnorderedKeyCount = 24;
constexpr std::size_t kMinUnorderedHashCount = 10;

std::int64_t subtract_times(CaptureTime left, CaptureTime right) {
  constexpr __int128 kLimit = INT64_MAX / 4;
  return static_cast<std::int64_t>(std::clamp(__int128{left} - right, -kLimit, kLimit));
}

bool may_be_duplicate(CaptureTime left, CaptureTime right) {
  return std::abs(subtract_times(left, right)) <= kMaxDuplicateDelay;
}

}  // namespace

RecordKey make_link_key(std::span<const PacketHeader> headers, std::size_t index,
                        const CaptureRange& period) {
  constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const CaptureTime duration = period.end - std::min(period.end, period.begin);
  return {.time = period.end - (duration * (headers.size() - 1 - index) / headers.size()),
          .hash = static_cast<std::uint32_t>(
              ((make_header_key(headers[index]).time + 1) * kGoldenRatio) >> 32)};
}

TailSampler::TailSampler(std::span<const RecordKey> sample) {
  const auto last_keys = sample.last(std::min(sample.size(), kConsecutiveKeyCount));
  last_keys_.assign(last_keys.begin(), last_keys.end());
  for (const RecordKey& key : sample) {
    add_sparse_key(key, record_count_++);
  }
}

void TailSampler::add_keys(std::span<const RecordKey> keys) {
  add_records(keys.size(), [&](std::size_t index) { return keys[index]; });
}

void TailSampler::add_headers(std::span<const PacketHeader> headers, const CaptureRange& period) {
  add_records(headers.size(),
              [&](std::size_t index) { return make_link_key(headers, index, period); });
}

template <typename KeyGetter>
void TailSampler::add_records(std::size_t record_count, KeyGetter get_key) {
  // After a backward step of the clock, or a corrupt timestamp.
  if (record_count > 0 && subtract_times(next_time_, get_key(record_count - 1).time) >
                              std::int64_t{kMaxMeasuredDelay}) {
    next_time_ = 0;
  }
  for (std::size_t index = 0; index < record_count; ++index) {
    if (get_key(index).time < next_time_) {
      const auto indexes = std::views::iota(index, record_count);
      index += std::ranges::partition_point(
                   indexes, [&](std::size_t other) { return get_key(other).time < next_time_; }) -
               indexes.begin();
      if (index == record_count) {
        break;
      }
    }
    const RecordKey key = get_key(index);
    std::uint32_t& known_hash = candidate_hashes_[key.hash % candidate_hashes_.size()];
    if (std::exchange(known_hash, key.hash) != key.hash) {
      add_sparse_key(key, record_count_ + index);
    } else if (++attempt_count_ == kMaxAttemptCount) {
      attempt_count_ = 0;
      next_time_ = key.time + kRecentKeyInterval;
    }
  }
  record_count_ += record_count;
  for (std::size_t index = record_count - std::min(record_count, kMaxAttemptCount);
       index < record_count; ++index) {
    last_keys_.push_back(get_key(index));
  }
  if (last_keys_.size() >= 2 * kMaxAttemptCount) {
    last_keys_.erase(last_keys_.begin(), last_keys_.end() - kMaxAttemptCount);
  }
}

void TailSampler::add_sparse_key(const RecordKey& key, std::uint64_t offset) {
  sparse_keys_.push_back({key, offset});
  attempt_count_ = 0;
  next_time_ = key.time + kRecentKeyInterval;
  if (sparse_keys_.size() >= kRecentKeyCount + 2) {
    if (const auto old_key = sparse_keys_.end() - kRecentKeyCount - 1;
        old_key->key.time - old_key[-1].key.time < kOldKeyInterval) {
      sparse_keys_.erase(old_key);
    }
  }
  if (sparse_keys_.size() > kMaxSparseKeyCount) {
    sparse_keys_.pop_front();
  }
}

std::vector<RecordKey> TailSampler::get_sample() const {
  const std::size_t consecutive_count = std::min(last_keys_.size(), kConsecutiveKeyCount);
  std::vector<RecordKey> sample;  // In reverse order.
  std::size_t scanned_count = 0;
  std::size_t distinct_count = 0;
  for (const RecordKey& key : last_keys_ | std::views::reverse) {
    if (scanned_count >= consecutive_count && distinct_count >= kMinDistinctHashCount) {
      break;
    }
    const bool is_distinct = std::ranges::find(sample, key.hash, &RecordKey::hash) == sample.end();
    distinct_count += is_distinct ? 1 : 0;
    if (scanned_count++ < consecutive_count || is_distinct) {
      sample.push_back({key.time, key.hash});
    }
  }
  // The previous occurrence of each of those hashes shows that it recurs, and after what time.
  std::vector<RecordKey> unique_keys = sample;
  std::bitset<1024> filter;
  std::ranges::for_each(sample,
                        [&](const RecordKey& key) { filter.set(key.hash % filter.size()); });
  for (const RecordKey& key : last_keys_ | std::views::reverse | std::views::drop(scanned_count)) {
    if (filter[key.hash % filter.size()] && std::erase_if(unique_keys, [&](const RecordKey& other) {
                                              return other.hash == key.hash &&
                                                     !may_be_duplicate(other.time, key.time);
                                            }) != 0) {
      sample.push_back({key.time, key.hash});
    }
  }
  for (const auto& [key, offset] : sparse_keys_ | std::views::reverse) {
    if (offset + scanned_count < record_count_ &&
        std::abs(subtract_times(sample.front().time, key.time)) <=
            std::int64_t{kMaxMeasuredDelay}) {
      sample.push_back({key.time, key.hash});
    }
  }
  std::ranges::reverse(sample);
  return sample;
}

TailSearch::TailSearch(std::vector<RecordKey> sample)
    : sample_(std::move(sample)),
      consecutive_count_(std::min(sample_.size(), TailSampler::kConsecutiveKeyCount)) {
  for (auto key = sample_.begin(); key != sample_.end(); ++key) {
    Occurrences& occurrences = occurrences_[key->hash];
    if (std::none_of(sample_.begin(), key, [&](const RecordKey& other) {
          return other.hash == key->hash && may_be_duplicate(other.time, key->time);
        })) {
      has_recurring_hash_ |= ++occurrences.sample_count > 1;
    }
    hash_filter_[key->hash % hash_filter_.size()] = true;
    if (std::cmp_less_equal(sample_.end() - key, consecutive_count_) &&
        std::ranges::count(last_occurrences_, &occurrences) == 0) {
      last_occurrences_.push_back(&occurrences);
    }
  }
}

void TailSearch::add_key(const RecordKey& key) {
  last_hashes_[key_count_++ % last_hashes_.size()] = key.hash;
  period_.extend_to({key.time, key.time});
  if (key_count_ <= kMaxAttemptCount) {
    has_recurring_hash_ |=
        !may_be_duplicate(first_times_.try_emplace(key.hash, key.time).first->second, key.time);
  }
  if ((key.hash & sampling_mask_) == 0) {
    sample_hash(key);
  }
  if (!hash_filter_[key.hash % hash_filter_.size()]) {
    return;
  }
  const auto item = occurrences_.find(key.hash);
  if (item == occurrences_.end()) {
    return;
  }
  Occurrences& found = item->second;
  ++found.key_count;
  found.last_end = key_count_;
  if ((found.times.empty() || !may_be_duplicate(found.times.back(), key.time)) &&
      ++found.count <= kMaxOccurrenceCount) {
    found.times.push_back(key.time);
  }
  match_last_keys(key);
}

void TailSearch::sample_hash(const RecordKey& key) {
  if (SampledHash& entry = sampled_hashes_[key.hash];
      entry.count == 0 || !may_be_duplicate(entry.time, key.time)) {
    entry = {entry.count + 1, key.time};
  }
  if (sampled_hashes_.size() > kMaxSampledHashCount) {
    sampling_mask_ = (2 * sampling_mask_) + 1;
    std::erase_if(sampled_hashes_,
                  [&](const auto& entry) { return (entry.first & sampling_mask_) != 0; });
  }
}

void TailSearch::match_last_keys(const RecordKey& key) {
  const std::int64_t delay = subtract_times(key.time, sample_.back().time);
  const auto is_recent = [&](std::size_t end) {
    return end != 0 && end + kUnorderedKeyCount > key_count_;
  };
  if (sequence_matches_.size() < kMaxOccurrenceCount &&
      last_occurrences_.size() >= kMinUnorderedHashCount && !is_recent(unordered_match_end_) &&
      std::ranges::all_of(last_occurrences_, is_recent, &Occurrences::last_end)) {
    unordered_match_end_ = key_count_;
    sequence_matches_.push_back({consecutive_count_, delay, false});
  }
  // The input can begin within the consecutive keys.
  const std::size_t count = std::min(key_count_, consecutive_count_);
  const auto is_equal = [&](std::size_t distance) {
    return sample_[sample_.size() - distance].hash ==
           last_hashes_[(key_count_ - distance) % last_hashes_.size()];
  };
  if (sequence_matches_.size() < kMaxOccurrenceCount &&
      std::ranges::all_of(std::views::iota(std::size_t{1}, count + 1), is_equal)) {
    sequence_matches_.push_back({count, delay});
  }
}

std::optional<CaptureTime> TailSearch::measure_delay(CaptureTime max_delay) const {
  std::optional<std::int64_t> best_delay;
  std::size_t max_vote_count = 0;
  const auto propose_delay = [&](std::int64_t delay, std::size_t vote_count) {
    if (vote_count > max_vote_count && std::cmp_less_equal(delay, max_delay) &&
        (vote_count > kMaxDuplicateCount || std::abs(delay) > kMaxDuplicateDelay)) {
      best_delay = delay;
      max_vote_count = vote_count;
    }
  };
  for (const RecordKey& key : sample_) {
    if (const Occurrences& found = occurrences_.at(key.hash); found.count == 1) {
      const std::int64_t delay = subtract_times(found.times.front(), key.time);
      propose_delay(delay, count_votes(delay));
    }
  }
  // If every hash recurs, only their order is evidence, unless that is periodic.
  for (const bool is_ordered : {true, false}) {
    std::vector<SequenceMatch> matches = sequence_matches_;
    std::erase_if(matches, [&](const SequenceMatch& match) {
      return match.is_ordered != is_ordered || !is_significant(match);
    });
    if (!best_delay && matches.size() == 1 && !is_periodic(matches.front().delay)) {
      propose_delay(matches.front().delay, matches.front().key_count);
    }
  }
  return best_delay ? std::optional<CaptureTime>(std::max<std::int64_t>(*best_delay, 0))
                    : std::nullopt;
}

bool TailSearch::is_periodic(std::int64_t delay) const {
  const auto recurs = [&](const RecordKey& key) {
    return std::ranges::any_of(sample_, [&](const RecordKey& other) {
      return other.hash == key.hash && other.time < key.time &&
             std::abs(subtract_times(key.time, other.time) - delay) < delay / 8;
    });
  };
  return std::cmp_greater(
      2 * std::ranges::count_if(std::span(sample_).last(consecutive_count_), recurs),
      consecutive_count_);
}

std::size_t TailSearch::count_votes(std::int64_t delay) const {
  Votes votes = tally_votes(delay, kMaxDelayJitter / 2);
  // Where hashes recur, a short input has many of them by chance, and all within the jitter.
  const std::int64_t tolerance = subtract_times(period_.end, period_.begin) / kTolerancesPerPeriod;
  if (votes.has_recurring_hash && std::cmp_less(tolerance, kMaxDelayJitter / 2) &&
      (is_instantaneous() || may_be_coincidence(votes.unique_count))) {
    votes = tally_votes(delay, tolerance);
  }
  return votes.unique_count > votes.missing_count &&
                 (votes.unique_count >= kMinVoteCount || !votes.has_recurring_hash)
             ? votes.unique_count
             : 0;
}

bool TailSearch::is_instantaneous() const {
  return subtract_times(period_.end, period_.begin) <= 2 * kMaxDuplicateDelay;
}

TailSearch::Votes TailSearch::tally_votes(std::int64_t delay, std::int64_t tolerance) const {
  std::set<std::uint32_t> unique_hashes;
  Votes votes{.has_recurring_hash = has_recurring_hash_ || is_instantaneous()};
  for (const RecordKey& key : sample_) {
    const Occurrences& found = occurrences_.at(key.hash);
    const bool has_delay = std::ranges::any_of(found.times, [&](CaptureTime time) {
      return std::abs(subtract_times(time, key.time) - delay) <= tolerance;
    });
    votes.has_recurring_hash |= found.count > (has_delay ? 1 : 0);
    if (has_delay) {
      if (found.count == 1 && found.sample_count == 1 &&
          (!is_instantaneous() || found.key_count <= kMaxDuplicateCount)) {
        unique_hashes.insert(key.hash);
      }
    } else if (found.count <= kMaxOccurrenceCount &&
               subtract_times(period_.begin, key.time) <= delay &&
               delay <= subtract_times(period_.end, key.time)) {
      ++votes.missing_count;
    }
  }
  votes.unique_count = unique_hashes.size();
  return votes;
}

bool TailSearch::may_be_coincidence(std::size_t vote_count) const {
  // A packet of the same traffic occurs once in the input about as often as one of its own does in
  // the rest of it (Good-Turing).
  const auto pair_count = static_cast<double>(std::ranges::count(
      sampled_hashes_ | std::views::values, std::size_t{2}, &SampledHash::count));
  const double share =
      2 * (pair_count + 1) * (sampling_mask_ + 1.0) / static_cast<double>(key_count_);
  double probability = 1;
  for (std::size_t index = 0; index < vote_count; ++index) {
    probability *=
        share * static_cast<double>(occurrences_.size() - index) / static_cast<double>(index + 1);
  }
  return probability >= kMaxCoincidenceProbability;
}

bool TailSearch::is_significant(const SequenceMatch& match) const {
  const auto key_count = static_cast<double>(key_count_);
  double probability = match.key_count == consecutive_count_ ? key_count : 1;
  if (!match.is_ordered) {
    for (const Occurrences* found : last_occurrences_) {
      probability *=
          std::min(1.0, static_cast<double>(found->key_count * kUnorderedKeyCount) / key_count);
    }
    return probability < kMaxCoincidenceProbability;
  }
  const auto keys = std::span(sample_).last(match.key_count);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    // The packets of a train are not independent.
    if (index == 0 || keys[index].hash != keys[index - 1].hash) {
      probability *= static_cast<double>(occurrences_.at(keys[index].hash).key_count) / key_count;
    }
  }
  return probability < kMaxCoincidenceProbability;
}

}  // namespace trafmat
