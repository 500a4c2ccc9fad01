#include "collector/admission/repeated_tail.h"

#include <algorithm>

#include "collector/admission/earlier_inputs.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxTailCount = 32;
// A repetition of the tail lies within this many keys, even if its path reorders or adds packets.
constexpr std::size_t kWindowKeyCount = 2 * kMaxTailCount;

// Returns the hashes of the last keys from the time `begin`. Returns none if most of them recur
// among `keys`, as those of a flow with a constant IP id do, because finding them proves nothing.
std::set<std::uint32_t> select_tail_hashes(std::span<const RecordKey> keys, CaptureTime begin) {
  std::set<std::uint32_t> hashes;
  std::size_t tail_count = 0;
  std::size_t unique_count = 0;
  for (auto key = keys.rbegin();
       key != keys.rend() && key->time >= begin && tail_count < kMaxTailCount; ++key) {
    ++tail_count;
    hashes.insert(key->hash);
    unique_count += std::ranges::count(keys, key->hash, &RecordKey::hash) == 1 ? 1 : 0;
  }
  return 4 * unique_count >= tail_count ? hashes : std::set<std::uint32_t>();
}

}  // namespace

std::optional<RepeatedTail> RepeatedTail::find_stopped_pipe(const InputLedger& ledger,
                                                            const InputDescription& description,
                                                            const RecordKey& first_key) {
  if (!description.origin || description.has_receive_times) {
    return std::nullopt;
  }
  std::optional<RepeatedTail> tail;
  for (const auto& [id, entry] : ledger.get_entries()) {
    if (entry->observation_point.id != description.origin->observation_point.id) {
      continue;
    }
    const auto [begin, end] = entry->get_period();
    const auto keys = ledger.find_boundary_keys(id);
    const bool may_repeat = begins_before_end(first_key, *entry) ||
                            (entry->totals.is_interrupted && first_key.time <= end + kMaxPathDelay);
    // A copy of that pipe is recognized by its chain.
    if (keys && !keys->keys.empty() && may_repeat && first_key.time > begin &&
        (!tail || end >= tail->margin_.begin)) {
      tail.emplace();
      tail->entry_ = entry;
      tail->margin_ = {end, end + kMaxPathDelay};
      tail->hashes_ =
          select_tail_hashes(keys->keys, first_key.time - std::min(first_key.time, kMaxPathDelay));
      tail->last_hash_ = keys->keys.back().hash;
    }
  }
  return tail;
}

std::optional<std::size_t> RepeatedTail::count_repeated_keys(std::span<const RecordKey> keys,
                                                             bool is_final) {
  is_complete_ |= hashes_.empty();
  for (; !is_complete_ && scanned_count_ < keys.size() && keys[scanned_count_].time <= margin_.end;
       ++scanned_count_) {
    const std::uint32_t hash = keys[scanned_count_].hash;
    if (!hashes_.contains(hash)) {
      continue;
    }
    const std::size_t end = scanned_count_ + 1;
    std::set<std::uint32_t> found_hashes;
    for (const RecordKey& key : keys.first(end).last(std::min(end, kWindowKeyCount))) {
      if (hashes_.contains(key.hash)) {
        found_hashes.insert(key.hash);
      }
    }
    // The input can begin within the tail.
    if (4 * found_hashes.size() >= 3 * std::min(hashes_.size(), end) &&
        (end > 1 || hash == last_hash_)) {
      repeated_count_ = end;
      is_complete_ = found_hashes.size() == hashes_.size() && hash == last_hash_;
    }
  }
  const bool is_decided = is_complete_ || is_final || scanned_count_ < keys.size();
  return is_decided ? std::optional(repeated_count_) : std::nullopt;
}

}  // namespace trafmat
