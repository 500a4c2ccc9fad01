#include "query/volume/candidate_sum.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <iterator>
#include <tuple>
#include <utility>

namespace trafmat {
namespace {

// A sum of marginals drops its smaller candidates once it has twice this many.
std::size_t get_kept_count(std::size_t candidate_count) {
  return std::max<std::size_t>(candidate_count, 1 << 15);
}

constexpr std::size_t kMaxPendingCount = std::size_t{1} << 17;

// Returns a value that about `rank` of `values` exceed. It examines a sample.
std::uint64_t estimate_rank_value(std::span<const std::uint64_t> values, std::size_t rank) {
  constexpr std::size_t kSampleRank = 100;
  const std::size_t divisor = std::max<std::size_t>(rank / kSampleRank, 1);
  std::vector<std::uint64_t> sample(values.data(), values.data() + (values.size() / divisor));
  const auto element = sample.begin() + static_cast<std::ptrdiff_t>(rank / divisor);
  std::ranges::nth_element(sample, element, std::greater());
  return *element;
}

}  // namespace

std::size_t CandidateSum::estimate_memory_bytes(std::size_t marginal_count,
                                                std::size_t candidate_count) {
  constexpr std::size_t kBytesPerCandidate = 80;  // In the table, and in make_message().
  constexpr std::size_t kBytesPerPendingKey = 20;
  const std::size_t list_size = std::max(candidate_count, Marginal::kMaxFullyListedCount);
  const std::size_t pending_count =
      std::min(marginal_count * list_size, kMaxPendingCount + list_size);
  // Of the pending keys, the histogram passes a few for each candidate.
  const std::size_t added_count = std::min(pending_count, 32 * candidate_count);
  return (kBytesPerPendingKey * pending_count) +
         (kBytesPerCandidate * std::min(marginal_count * candidate_count,
                                        (2 * get_kept_count(candidate_count)) + added_count));
}

void CandidateSum::add_candidate(std::uint64_t key, Bounds bounds) {
  Bounds& sum = candidates_[key];
  sum.lower_bound += bounds.lower_bound;
  sum.excess += bounds.excess;
}

void CandidateSum::add_marginal(const Marginal& marginal, std::size_t candidate_count) {
  pending_lists_.push_back(marginal.find_candidates(candidate_count));
  pending_count_ += pending_lists_.back()->keys.size();
  key_count_ += marginal.get_key_count();
  if (pending_count_ >= kMaxPendingCount) {
    add_pending_lists(candidate_count);
  }
}

// Most keys of many marginals are far from the largest of their sum. A histogram of the excesses by
// hash bounds those keys, so that only the others enter a hash table.
void CandidateSum::add_pending_lists(std::size_t candidate_count) {
  constexpr std::size_t kKeysPerCell = 4;
  const auto lists = std::exchange(pending_lists_, {});
  const std::size_t cell_count =
      std::bit_ceil((std::exchange(pending_count_, 0) / kKeysPerCell) + 2);
  const auto get_cell = [shift = 64 - std::countr_zero(cell_count)](std::uint64_t key) {
    return key * 0x9E3779B97F4A7C15 >> shift;
  };
  const std::size_t kept_cell_count = 2 * candidate_count;
  std::vector<std::uint64_t> cells(cell_count);
  for (const auto& list : lists) {
    for (const std::uint64_t bound = list->bound; const auto [key, value] : list->keys) {
      cells[get_cell(key)] += value - bound;
    }
  }
  const std::uint64_t omitted_excess =
      cell_count > 2 * kept_cell_count ? estimate_rank_value(cells, kept_cell_count) : 0;
  CandidateSum selected;
  CandidateSum& sum = omitted_excess != 0 ? selected : *this;
  for (const auto& list : lists) {
    sum.bound_ += list->bound;
    for (const auto [key, value] : list->keys) {
      if (cells[get_cell(key)] > omitted_excess) {
        sum.add_candidate(key, {value, value - list->bound});
      }
    }
  }
  if (omitted_excess != 0) {
    std::ignore = add_message(selected.list_candidates(SIZE_MAX, omitted_excess));
  }
  if (const std::size_t count = get_kept_count(candidate_count); candidates_.size() >= 2 * count) {
    const Message message = list_candidates(count, 0);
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

CandidateSum::Message CandidateSum::make_message(std::size_t candidate_count) {
  add_pending_lists(candidate_count);
  return list_candidates(candidate_count, 0);
}

CandidateSum::Message CandidateSum::list_candidates(std::size_t candidate_count,
                                                    std::uint64_t omitted_excess) const {
  std::vector<std::pair<std::uint64_t, Bounds>> listed;
  std::ranges::copy_if(candidates_, std::back_inserter(listed), [&](const auto& entry) {
    return omitted_excess == 0 || entry.second.excess > omitted_excess;
  });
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
