#include "collector/admission/repeated_tail.h"

#include <algorithm>
#include <map>

namespace trafmat {
namespace {

constexpr std::size_t kMaxTailCount = 32;
// Fewer hashes can be equal by chance, unless they are those of the input's first keys.
constexpr std::size_t kMinMatchCount = 4;

// The packets of some flows have equal hashes, which prove nothing.
std::set<std::uint32_t> select_unique_hashes(std::span<const RecordKey> keys, CaptureTime begin) {
  std::map<std::uint32_t, std::size_t> counts;
  for (const RecordKey& key : keys) {
    ++counts[key.hash];
  }
  std::set<std::uint32_t> hashes;
  for (auto key = keys.rbegin();
       key != keys.rend() && key->time >= begin && hashes.size() < kMaxTailCount; ++key) {
    if (counts[key->hash] == 1) {
      hashes.insert(key->hash);
    }
  }
  return hashes;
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
    if (!entry->totals.is_interrupted ||
        entry->observation_point.id != description.origin->observation_point.id) {
      continue;
    }
    const CaptureTime end = entry->get_period().end;
    const auto keys = ledger.find_boundary_keys(id);
    if (keys && first_key.time > end && first_key.time - end <= kMaxPathDelay &&
        (!tail || end >= tail->margin_.begin)) {
      tail.emplace();
      tail->entry_ = entry;
      tail->margin_ = {end, end + kMaxPathDelay};
      tail->hashes_ = select_unique_hashes(
          keys->keys, first_key.time - std::min(first_key.time, kMaxPathDelay));
    }
  }
  return tail;
}

std::optional<std::size_t> RepeatedTail::count_repeated_keys(std::span<const RecordKey> keys,
                                                             bool is_final) {
  for (; scanned_count_ < keys.size() && keys[scanned_count_].time <= margin_.end;
       ++scanned_count_) {
    if (hashes_.erase(keys[scanned_count_].hash) != 0) {
      ++match_count_;
      repeated_count_ = scanned_count_ + 1;
    }
  }
  if (scanned_count_ == keys.size() && !hashes_.empty() && !is_final) {
    return std::nullopt;
  }
  return match_count_ >= std::min(kMinMatchCount, repeated_count_) ? repeated_count_ : 0;
}

}  // namespace trafmat
