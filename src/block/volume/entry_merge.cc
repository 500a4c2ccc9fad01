#include "block/volume/entry_merge.h"

#include <algorithm>
#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/volume/entry_merge.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using Entries = std::span<const VolumeEntry>;
using EntryVector [[gnu::vector_size(sizeof(VolumeEntry)), gnu::may_alias]] = std::uint64_t;

// Each step waits for the loads and the comparison of the previous one, so the merges of this many
// key ranges are interleaved.
constexpr std::size_t kStreamCount = 3;
constexpr std::size_t kMinInterleavedSize = 32;
// At this ratio of sizes, copying the entries between those of the smaller list is faster.
constexpr std::size_t kMinInsertionRatio = 16;

struct MergeStream {
  [[nodiscard]] HWY_INLINE std::size_t count_safe_steps() const {
    return std::min(left_end - left, right_end - right);
  }

  HWY_INLINE void merge_next_entry() {
    static constexpr EntryVector kTotalsMask = {0, 0, UINT64_MAX, UINT64_MAX};
    // Indexed by the bits `takes_left` and `takes_right`: the masks of both entries.
    static constexpr EntryVector kAll = {UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX};
    static constexpr EntryVector kLeftMasks[] = {kAll, {}};
    static constexpr EntryVector kRightMasks[] = {kTotalsMask, kAll, {}};
    const std::size_t skips_left = right->get_key() < left->get_key() ? 1 : 0;
    const std::size_t skips_right = left->get_key() < right->get_key() ? 1 : 0;
    *reinterpret_cast<EntryVector*>(output++) =
        (*reinterpret_cast<const EntryVector*>(left) & kLeftMasks[skips_left]) +
        (*reinterpret_cast<const EntryVector*>(right) & kRightMasks[skips_left + 2 * skips_right]);
    left += 1 - skips_left;
    right += 1 - skips_right;
  }

  HWY_INLINE void finish_merge() {
    while (left != left_end && right != right_end) {
      merge_next_entry();
    }
    output = std::copy(right, right_end, std::copy(left, left_end, output));
  }

  const VolumeEntry* left;
  const VolumeEntry* left_end;
  const VolumeEntry* right;
  const VolumeEntry* right_end;
  VolumeEntry* output;
};

std::size_t count_smaller_entries(Entries entries, const VolumeEntry& limit) {
  return std::ranges::lower_bound(entries, limit.get_key(), {}, &VolumeEntry::get_key) -
         entries.begin();
}

VolumeEntry* insert_entries(Entries larger, Entries smaller, VolumeEntry* output) {
  const VolumeEntry* next = larger.data();
  const VolumeEntry* const end = next + larger.size();
  for (const VolumeEntry& entry : smaller) {
    while (next != end && next->get_key() < entry.get_key()) {
      *output++ = *next++;
    }
    *output = entry;
    if (next != end && next->get_key() == entry.get_key()) {
      output->packet_count += next->packet_count;
      output->byte_count += next++->byte_count;
    }
    ++output;
  }
  return std::copy(next, end, output);
}

// `left` is at least as long as `right`. Returns the end of the output.
VolumeEntry* merge_entries_kernel(Entries left, Entries right, VolumeEntry* output) {
  if (right.size() < kMinInterleavedSize || left.size() / right.size() >= kMinInsertionRatio) {
    return insert_entries(left, right, output);
  }
  std::array<MergeStream, kStreamCount> streams;
  std::array<VolumeEntry*, kStreamCount> outputs;
  std::size_t left_begin = 0;
  std::size_t right_begin = 0;
  HWY_UNROLL(3)
  for (std::size_t index = 0; index < kStreamCount; ++index) {
    const std::size_t left_end = left.size() * (index + 1) / kStreamCount;
    const std::size_t right_end =
        left_end == left.size() ? right.size() : count_smaller_entries(right, left[left_end]);
    outputs[index] = output + left_begin + right_begin;
    streams[index] = {left.data() + left_begin, left.data() + left_end, right.data() + right_begin,
                      right.data() + right_end, outputs[index]};
    left_begin = left_end;
    right_begin = right_end;
  }
  auto [first, second, third] = streams;
  while (std::size_t step_count = std::min(
             {first.count_safe_steps(), second.count_safe_steps(), third.count_safe_steps()})) {
    HWY_UNROLL(1)
    for (; step_count > 0; --step_count) {
      first.merge_next_entry();
      second.merge_next_entry();
      third.merge_next_entry();
    }
  }
  first.finish_merge();
  second.finish_merge();
  third.finish_merge();
  const auto move_entries = [](VolumeEntry* begin, VolumeEntry* end, VolumeEntry* destination) {
    return begin == destination ? end : std::copy(begin, end, destination);
  };
  return move_entries(outputs[2], third.output,
                      move_entries(outputs[1], second.output, first.output));
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(merge_entries_kernel);

std::span<const VolumeEntry> merge_entries(std::span<const VolumeEntry> left,
                                           std::span<const VolumeEntry> right,
                                           VolumeEntry* output) {
  if (left.size() < right.size()) {
    std::swap(left, right);
  }
  return {output, HWY_DYNAMIC_DISPATCH(merge_entries_kernel)(left, right, output)};
}

}  // namespace trafmat
#endif
