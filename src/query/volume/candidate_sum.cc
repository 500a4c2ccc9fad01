#include "query/volume/candidate_sum.h"

#include <algorithm>
#include <functional>
#include <tuple>

namespace trafmat {
namespace {

// A sum of marginals drops its smaller candidates once it has twice this many.
std::size_t get_kept_count(std::size_t candidate_count) {
  return std::max<std::size_t>(candidate_count, 1 << 15);
}

}  // namespace

std::size_t CandidateSum::estimate_memory_bytes(std::size_t marginal_count,
                                                std::size_t candidate_count) {
  constexpr std::size_t kBytesPerCandidate = 80;  // In the table, and in make_message().
  return kBytesPerCandidate * std::min(marginal_count * candidate_count,
                                       (2 * get_kept_count(candidate_count)) + candidate_count);
}

void CandidateSum::add_candidate(std::uint64_t key, Bounds bounds) {
  Bounds& sum = candidates_[key];
  sum.lower_bound += bounds.lower_bound;
  sum.excess += bounds.excess;
}

void CandidateSum::add_marginal(const Marginal& marginal, std::size_t candidate_count) {
  const std::shared_ptr<const Marginal::Candidates> candidates =
      marginal.find_candidates(candidate_count);
  for (const auto [key, value] : candidates->keys) {
    add_candidate(key, {value, value - candidates->bound});
  }
  bound_ += candidates->bound;
  key_count_ += marginal.get_key_count();
  if (const std::size_t count = get_kept_count(candidate_count); candidates_.size() >= 2 * count) {
    const Message message = make_message(count);
    *this = {};
    std::ignore = add_message(message);
  }
}

Status CandidateSum::add_message(const Message& message) {
  if (message.lower_bounds_size() != message.keys_size() ||
      message.excesses_size() != message.keys_size()) {
    return make_error(ErrorCode::kInternal, "a VolumeResponse has inconsistent array sizes");
  }
  for (int index = 0; index < message.keys_size(); ++index) {
    add_candidate(message.keys(index), {message.lower_bounds(index), message.excesses(index)});
  }
  bound_ += message.bound();
  key_count_ += message.key_count();
  return {};
}

CandidateSum::Message CandidateSum::make_message(std::size_t candidate_count) const {
  std::vector<std::pair<std::uint64_t, Bounds>> listed(candidates_.begin(), candidates_.end());
  std::uint64_t omitted_excess = 0;
  if (listed.size() > candidate_count) {
    std::ranges::nth_element(listed, listed.begin() + static_cast<std::ptrdiff_t>(candidate_count),
                             std::greater(), [](const auto& entry) { return entry.second.excess; });
    omitted_excess = listed[candidate_count].second.excess;
    listed.resize(candidate_count);
  }
  Message message;
  for (const auto& [key, bounds] : listed) {
    message.add_keys(key);
    message.add_lower_bounds(bounds.lower_bound);
    message.add_excesses(bounds.excess - omitted_excess);
  }
  message.set_bound(bound_ + omitted_excess);
  message.set_key_count(key_count_);
  return message;
}

std::optional<std::vector<std::uint64_t>> CandidateSum::find_contenders(
    std::size_t top_count) const {
  TopSelector selector(top_count);
  for (const auto& [key, bounds] : candidates_) {
    selector.offer_entry({key, bounds.lower_bound});
  }
  const std::vector<RankedKey> top_keys = selector.get_sorted_entries();
  const std::uint64_t min_value = top_keys.size() == top_count ? top_keys.back().value : 1;
  if (bound_ >= min_value) {
    return std::nullopt;
  }
  std::vector<std::uint64_t> keys;
  for (const auto& [key, bounds] : candidates_) {
    if (bound_ + bounds.excess >= min_value) {
      keys.push_back(key);
    }
  }
  return keys;
}

}  // namespace trafmat
