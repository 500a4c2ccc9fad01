#include "block/codec/column_plan.h"

#include <algorithm>
#include <bit>

#include "block/codec/scalar_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/codec/column_plan.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr std::size_t kMaxSampleCount = 128;
constexpr std::size_t kMaxUnaryTierCount = 3;
// An additional tier must save this much, to pay for its header and for its processing time.
constexpr std::size_t kTierCostBits = 256;

struct Sample {
  alignas(64) std::array<std::uint32_t, kMaxSampleCount> values;
  std::size_t stored_count = 0;
  // The unary tiers end the values below this, and subtract it from the others.
  std::uint32_t min_value = 0;
  std::size_t size = 0;       // Of those others.
  std::size_t tier_cost = 0;  // kTierCostBits, scaled from the column to the sample.
};

std::size_t count_equal_values(const Sample& sample, std::uint32_t value) {
  const WordTag d;
  std::size_t count = 0;
  visit_vectors(sample.stored_count, [&](std::size_t i, WordMask in_range) HWY_ATTR {
    const WordMask is_equal = hn::Eq(hn::Load(d, &sample.values[i]), hn::Set(d, value));
    count += hn::CountTrue(d, hn::And(in_range, is_equal));
  });
  return count;
}

// Returns the bit length of each lane, but at least 1.
HWY_INLINE Words get_bit_lengths(Words values) {
  const WordTag d;
  const hn::RebindToSigned<WordTag> signed_tag;
  // The conversion must neither round up nor see a sign bit.
  const Words halves = hn::ShiftRight<1>(hn::AndNot(hn::ShiftRight<8>(values), values));
  const auto floats = hn::ConvertTo(hn::RebindToFloat<WordTag>(), hn::BitCast(signed_tag, halves));
  return hn::Max(hn::ShiftRight<23>(hn::BitCast(d, floats)), hn::Set(d, 126)) - hn::Set(d, 125);
}

// Counts the remaining values by bit length, and returns the longest. Zeros have a first digit too,
// unless there are no other values.
int count_bit_lengths(const Sample& sample, std::array<std::uint32_t, 33>& length_counts) {
  const WordTag d;
  const hn::Rebind<std::uint8_t, WordTag> narrow_tag;
  alignas(64) std::array<std::uint8_t, kMaxSampleCount> lengths{};
  Words max_values = hn::Zero(d);
  visit_vectors(sample.stored_count, [&](std::size_t i, WordMask in_range) HWY_ATTR {
    const Words stored = hn::Load(d, &sample.values[i]);
    const Words min_value = hn::Set(d, sample.min_value);
    const WordMask remains = hn::AndNot(hn::Lt(stored, min_value), in_range);
    const Words values = hn::IfThenElseZero(remains, stored - min_value);
    max_values = hn::Max(max_values, values);
    hn::StoreU(hn::TruncateTo(narrow_tag, hn::IfThenElseZero(remains, get_bit_lengths(values))),
               narrow_tag, &lengths[i]);
  });
  const int max_length = std::bit_width(hn::GetLane(hn::MaxOfLanes(d, max_values)));
  const hn::CappedTag<std::uint8_t, 64> byte_tag;
  for (int length = 1; length <= max_length; ++length) {
    for (std::size_t i = 0; i < lengths.size(); i += hn::Lanes(byte_tag)) {
      length_counts[length] += hn::CountTrue(
          byte_tag, hn::Eq(hn::Load(byte_tag, &lengths[i]), hn::Set(byte_tag, length)));
    }
  }
  return max_length;
}

// A tier of width 0 spends one bit on each value, ends the zeros and decrements the others. It is
// optimal while zeros are frequent or outnumber the values above 1, which the bit lengths alone do
// not show.
void add_unary_tiers(Sample& sample, ColumnPlan& plan) {
  while (plan.width_count < kMaxUnaryTierCount && sample.size > sample.tier_cost) {
    const std::size_t zero_count = count_equal_values(sample, sample.min_value);
    if (5 * zero_count < 2 * sample.size &&
        2 * zero_count + count_equal_values(sample, sample.min_value + 1) <= sample.size) {
      return;
    }
    plan.widths[plan.width_count++] = 0;
    ++sample.min_value;
    sample.size -= zero_count;
  }
}

// Finds the cheapest digit boundaries for the sample's bit lengths, by dynamic programming. The
// last boundary is the longest sampled length, so that unsampled outliers get a tier of their own.
void add_binary_tiers(const Sample& sample, ColumnPlan& plan) {
  std::array<std::uint32_t, 33> length_counts{};
  const int max_length = count_bit_lengths(sample, length_counts);

  // costs[b] is the size of bits b and above, including the continuation bits of their tiers. As
  // `begin` decreases, more values pay for each digit bit, so the best end cannot increase.
  std::array<std::uint32_t, 33> costs{};
  std::array<int, 33> next_boundaries{};
  std::uint32_t value_count = 0;
  int best_end = max_length;
  for (int begin = max_length - 1; begin >= 0; --begin) {
    value_count += length_counts[begin + 1];
    const int min_end = length_counts[begin + 1] == 0 ? best_end : begin + 1;
    std::uint32_t best = UINT32_MAX;  // The low 6 bits carry the end through the minimum.
#pragma clang loop vectorize(disable) unroll(disable)
    for (int end = min_end; end <= best_end; ++end) {
      const std::uint32_t upper_cost =
          end == max_length ? 0 : value_count + sample.tier_cost + costs[end];
      best = std::min(best, (value_count * (end - begin) + upper_cost) << 6 | end);
    }
    costs[begin] = best >> 6;
    next_boundaries[begin] = best_end = best & 63;
  }
  for (int begin = 0; begin < max_length && plan.width_count < plan.widths.size();
       begin = next_boundaries[begin]) {
    plan.widths[plan.width_count++] = next_boundaries[begin] - begin;
  }
}

ColumnPlan plan_tiers(std::span<const std::uint32_t> values) {
  Sample sample;
  sample.size = sample.stored_count = std::min(values.size(), kMaxSampleCount);
  sample.tier_cost = kTierCostBits * sample.size / values.size();
  const std::size_t stride = (values.size() << 16) / sample.size;  // Fixed point.
  visit_indexes(sample.size,
                [&](std::size_t i) { sample.values[i] = values[(i * stride + stride / 2) >> 16]; });
  ColumnPlan plan;
  add_unary_tiers(sample, plan);
  add_binary_tiers(sample, plan);
  return plan;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(plan_tiers);

ColumnPlan plan_column(std::span<const std::uint32_t> values) {
  constexpr std::size_t kMinPlannedSize = 16;
  return values.size() < kMinPlannedSize ? ColumnPlan{} : HWY_DYNAMIC_DISPATCH(plan_tiers)(values);
}

}  // namespace trafmat
#endif
