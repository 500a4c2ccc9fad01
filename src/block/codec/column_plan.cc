#include "block/codec/column_plan.h"

#include <algorithm>
#include <bit>

namespace trafmat {
namespace {

constexpr std::size_t kMaxSampleCount = 128;
constexpr std::size_t kMinPlannedSize = 16;
constexpr std::size_t kMaxUnaryTierCount = 3;
// An additional tier must save this much, to pay for its header and for its processing time.
constexpr std::size_t kTierCostBits = 256;

struct Sample {
  std::array<std::uint32_t, kMaxSampleCount> values;
  std::size_t size = 0;
  std::size_t tier_cost = 0;  // kTierCostBits, scaled from the column to the sample.
};

// Equals std::bit_width, whose baseline x86 instruction is microcoded on AMD processors.
int get_bit_length(std::uint32_t value) {
  return static_cast<int>(std::bit_cast<std::uint64_t>(value + 0.5) >> 52) - 1022;
}

// A tier of width 0 spends one bit on each value, ends the zeros and decrements the others. It is
// optimal while zeros are frequent or outnumber the values above 1, which the bit lengths alone do
// not show.
void add_unary_tiers(Sample& sample, ColumnPlan& plan) {
  while (plan.width_count < kMaxUnaryTierCount && sample.size > sample.tier_cost) {
    const auto values = std::span(sample.values).first(sample.size);
    const std::size_t zero_count = std::ranges::count(values, 0);
    if (5 * zero_count < 2 * sample.size &&
        2 * zero_count + std::ranges::count(values, 1) <= sample.size) {
      return;
    }
    plan.widths[plan.width_count++] = 0;
    std::size_t remaining_count = 0;
    for (std::size_t i = 0; i < sample.size; ++i) {
      const std::uint32_t value = sample.values[i];
      sample.values[remaining_count] = value - 1;
      remaining_count += value != 0 ? 1 : 0;
    }
    sample.size = remaining_count;
  }
}

// Finds the cheapest digit boundaries for the sample's bit lengths, by dynamic programming. The
// last boundary is the longest sampled length, so that unsampled outliers get a tier of their own.
void add_binary_tiers(const Sample& sample, ColumnPlan& plan) {
  std::array<std::uint32_t, 33> length_counts{};
  for (std::size_t i = 0; i < sample.size; ++i) {
    ++length_counts[get_bit_length(sample.values[i])];
  }
  int max_length = 32;
  while (max_length > 0 && length_counts[max_length] == 0) {
    --max_length;
  }
  length_counts[1] += length_counts[0];  // Zeros have a first digit too.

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

}  // namespace

ColumnPlan plan_column(std::span<const std::uint32_t> values) {
  ColumnPlan plan;
  if (values.size() < kMinPlannedSize) {
    return plan;
  }
  Sample sample;
  sample.size = std::min(values.size(), kMaxSampleCount);
  sample.tier_cost = kTierCostBits * sample.size / values.size();
  const std::size_t stride = (values.size() << 16) / sample.size;  // Fixed point.
  for (std::size_t i = 0; i < sample.size; ++i) {
    sample.values[i] = values[(i * stride + stride / 2) >> 16];
  }
  add_unary_tiers(sample, plan);
  add_binary_tiers(sample, plan);
  return plan;
}

}  // namespace trafmat
