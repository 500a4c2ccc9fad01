#include "matrix/large_values.h"

#include <algorithm>
#include <bit>
#include <memory>

#include "common/bytes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/large_values.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The compiler vectorizes the plain loops for each target.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Divides each power of two into 2^kMantissaBits classes. Only 0 has the magnitude 0.
using Magnitude = std::int16_t;
constexpr int kMantissaBits = 3;
constexpr int kMagnitudeBits = 6 + kMantissaBits;

constexpr std::size_t kMaxLaneCount = 32;
constexpr hn::CappedTag<Magnitude, kMaxLaneCount> kTag;

// Requires value < 2^52.
HWY_INLINE Magnitude get_magnitude(std::uint64_t value) {
  // AVX2 cannot convert 64-bit integers, so the value becomes the mantissa of 2^52.
  const double successor =
      std::bit_cast<double>(value | std::bit_cast<std::uint64_t>(0x1p52)) - (0x1p52 - 1);
  const std::uint64_t bits =
      std::bit_cast<std::uint64_t>(successor) - std::bit_cast<std::uint64_t>(1.0);
  return static_cast<Magnitude>((bits >> (52 - kMantissaBits)) % (1 << kMagnitudeBits));
}

class MagnitudeArray {
 public:
  explicit MagnitudeArray(std::size_t size)
      : size_(round_up(size, kMaxLaneCount)),
        values_(std::make_unique_for_overwrite<Magnitude[]>(size_)) {
    std::fill(values_.get() + size, values_.get() + size_, 0);
  }

  [[nodiscard]] Magnitude* data() const { return values_.get(); }

  void append_large_indexes(std::size_t count, std::vector<std::uint32_t>& indexes) const {
    // Finds the largest magnitude that `count` values reach, by bisection.
    Magnitude last_magnitude = 0;
    std::size_t larger_count = 0;
    for (int step = 1 << (kMagnitudeBits - 1); step > 0; step /= 2) {
      if (const std::size_t reached_count = count_above(last_magnitude + step - 1);
          reached_count >= count) {
        last_magnitude += step;
      } else {
        larger_count = reached_count;
      }
    }
    std::size_t tie_count = last_magnitude == 0 ? 0 : count - larger_count;
    for (std::size_t begin = 0; begin < size_; begin += hn::Lanes(kTag)) {
      const auto limit = hn::Set(kTag, last_magnitude - (tie_count > 0 ? 1 : 0));
      std::uint64_t bits = 0;
      hn::StoreMaskBits(kTag, hn::Gt(hn::LoadU(kTag, &values_[begin]), limit),
                        reinterpret_cast<std::uint8_t*>(&bits));
      for (; bits != 0; bits &= bits - 1) {
        const std::size_t index = begin + std::countr_zero(bits);
        if (const bool is_tie = values_[index] == last_magnitude; !is_tie || tie_count > 0) {
          indexes.push_back(index);
          tie_count -= is_tie ? 1 : 0;
        }
      }
    }
  }

 private:
  [[nodiscard]] std::size_t count_above(Magnitude limit) const {
    std::size_t count = 0;
    for (std::size_t index = 0; index < size_; index += hn::Lanes(kTag)) {
      count += hn::CountTrue(kTag, hn::Gt(hn::LoadU(kTag, &values_[index]), hn::Set(kTag, limit)));
    }
    return count;
  }

  std::size_t size_;
  std::unique_ptr<Magnitude[]> values_;
};

std::vector<std::uint32_t> select_values(std::span<const std::uint32_t> values, std::size_t count) {
  const MagnitudeArray magnitudes(values.size());
  std::ranges::transform(values, magnitudes.data(), get_magnitude);
  std::vector<std::uint32_t> indexes;
  indexes.reserve(count);
  magnitudes.append_large_indexes(count, indexes);
  return indexes;
}

std::vector<std::uint32_t> select_totals(std::span<const AddressTotals> entries,
                                         std::size_t count) {
  const MagnitudeArray packets(entries.size());
  const MagnitudeArray degrees(entries.size());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    packets.data()[index] = get_magnitude(entries[index].packets);
    degrees.data()[index] = get_magnitude(entries[index].degree);
  }
  std::vector<std::uint32_t> indexes;
  indexes.reserve(2 * count);
  packets.append_large_indexes(count, indexes);
  degrees.append_large_indexes(count, indexes);
  return indexes;
}

AddressTotals compute_max_totals(std::span<const AddressTotals> entries) {
  std::uint64_t packets = 0;
  std::uint64_t degree = 0;
  for (const AddressTotals& entry : entries) {
    packets = std::max(packets, entry.packets);
    degree = std::max(degree, entry.degree);
  }
  return {packets, degree};
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(select_values);
HWY_EXPORT(select_totals);
HWY_EXPORT(compute_max_totals);

std::vector<std::uint32_t> find_large_values(std::span<const std::uint32_t> values,
                                             std::size_t count) {
  return HWY_DYNAMIC_DISPATCH(select_values)(values, count);
}

std::vector<std::uint32_t> find_large_totals(std::span<const AddressTotals> entries,
                                             std::size_t count) {
  return HWY_DYNAMIC_DISPATCH(select_totals)(entries, count);
}

AddressTotals find_max_totals(std::span<const AddressTotals> entries) {
  return HWY_DYNAMIC_DISPATCH(compute_max_totals)(entries);
}

}  // namespace trafmat
#endif
