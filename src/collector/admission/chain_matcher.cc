#include "collector/admission/chain_matcher.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace trafmat {

ChainMatcher::ChainMatcher(std::vector<Candidate> candidates, InputSummary summary)
    : candidates_(std::move(candidates)), summary_(std::move(summary)) {}

void ChainMatcher::add_keys(std::span<const RecordKey> keys) {
  while (!keys.empty() && !candidates_.empty()) {
    const std::uint64_t begin = chain_.record_count;
    std::uint64_t end = std::min<std::uint64_t>(begin + keys.size(), std::bit_ceil(begin + 1));
    bool is_within_comparison = false;
    for (const Candidate& candidate : candidates_) {
      const std::uint64_t comparison_begin =
          candidate.record_count - candidate.entry->comparison_record_count;
      is_within_comparison |= comparison_begin <= begin;
      end = std::min(end, comparison_begin <= begin ? candidate.record_count : comparison_begin);
    }
    const std::span<const RecordKey> step_keys = keys.first(end - begin);
    keys = keys.subspan(step_keys.size());
    chain_.add_keys(step_keys);
    summary_.add_keys(step_keys);
    if (is_within_comparison) {
      comparison_keys_.insert(comparison_keys_.end(), step_keys.begin(), step_keys.end());
    } else {
      comparison_keys_.clear();
    }
    std::erase_if(candidates_,
                  [&](const Candidate& candidate) { return check_candidate(candidate); });
  }
}

bool ChainMatcher::check_candidate(const Candidate& candidate) {
  const std::uint64_t record_count = chain_.record_count;
  const KeyChain& expected = candidate.entry->chain;
  const bool is_whole = record_count == expected.record_count;
  if (!candidate.is_verified) {
    const std::size_t index = chain_.prefix_digests.size() - 1;
    const std::uint32_t prefix_mask =
        candidate.is_evicted ? EvictedInputs::kPrefixDigestMask : UINT32_MAX;
    const std::uint64_t digest_mask = candidate.is_evicted ? UINT32_MAX : UINT64_MAX;
    if (index >= expected.prefix_digests.size() ||
        (chain_.prefix_digests[index] & prefix_mask) != expected.prefix_digests[index] ||
        (is_whole && (chain_.digest & digest_mask) != expected.digest)) {
      return true;
    }
  }
  if ((is_whole || record_count == kSimilarRecordCount) &&
      (!similar_entry_ || expected.record_count > similar_entry_->chain.record_count)) {
    similar_entry_ = candidate.entry;
  }
  if (record_count < candidate.record_count) {
    return false;
  }
  if (candidate.can_match) {
    const auto keys = std::span(comparison_keys_).last(candidate.entry->comparison_record_count);
    match_ = {candidate.entry, record_count, summary_, {keys.begin(), keys.end()}};
    matched_entries_.push_back(candidate.entry);
  } else if (!continuing_entry_ || expected.record_count >= continuing_entry_->chain.record_count) {
    continuing_entry_ = candidate.entry;
    continuing_count_ = record_count;
  }
  return true;
}

}  // namespace trafmat
