#include "collector/ledger/key_kernels.h"

#include <array>
#include <cstddef>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "collector/ledger/key_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// A key is four 32-bit words: both halves of the time, the hash, and the interface with padding.
static_assert(sizeof(RecordKey) == 16 && offsetof(RecordKey, hash) == 8 &&
              offsetof(RecordKey, interface) == 12);

constexpr std::uint32_t kIndexFactor = 0x9E3779B1;
constexpr std::uint32_t kMixFactor = 0x85EBCA77;

// For the word with this 1-based index in the whole sequence.
std::uint32_t compute_salt(std::uint32_t word_number) {
  std::uint32_t salt = word_number * kIndexFactor;
  salt = (salt ^ (salt >> 16)) * kMixFactor;
  return salt ^ (salt >> 15);
}

KeyBounds compute_bounds(std::span<const RecordKey> keys) {
  KeyBounds bounds;
  const InterfaceId interface = keys.empty() ? kUnnamedInterface : keys.front().interface;
#if HWY_CAP_GE256
  // The even lanes have the times, and bits 32 to 47 of the odd ones the interfaces.
  const hn::ScalableTag<std::uint64_t> tag;
  constexpr std::size_t kLaneCount = hn::MaxLanes(tag);
  auto minimums = hn::Set(tag, UINT64_MAX);
  auto maximums = hn::Zero(tag);
  auto differences = hn::Zero(tag);
  for (; keys.size() >= kLaneCount / 2; keys = keys.subspan(kLaneCount / 2)) {
    const auto words =
        hn::BitCast(tag, hn::LoadU(hn::ScalableTag<std::uint8_t>(),
                                   reinterpret_cast<const std::uint8_t*>(keys.data())));
    minimums = hn::Min(minimums, words);
    maximums = hn::Max(maximums, words);
    differences = hn::Or(differences, hn::Xor(words, hn::Set(tag, std::uint64_t{interface} << 32)));
  }
  std::array<std::array<std::uint64_t, kLaneCount>, 3> lanes{};
  hn::StoreU(minimums, tag, lanes[0].data());
  hn::StoreU(maximums, tag, lanes[1].data());
  hn::StoreU(differences, tag, lanes[2].data());
  for (std::size_t lane = 0; lane < kLaneCount; lane += 2) {
    bounds.times.extend_to({lanes[0][lane], lanes[1][lane]});
    bounds.has_one_interface &= static_cast<InterfaceId>(lanes[2][lane + 1] >> 32) == 0;
  }
#endif
  for (const RecordKey& key : keys) {
    bounds.times.extend_to({key.time, key.time});
    bounds.has_one_interface &= key.interface == interface;
  }
  return bounds;
}

std::uint64_t sum_hashes(std::span<const RecordKey> keys, std::uint64_t first_offset) {
  auto word_number = static_cast<std::uint32_t>((4 * first_offset) + 1);
  std::uint64_t sum = 0;
#if HWY_TARGET != HWY_SCALAR
  const hn::ScalableTag<std::uint32_t> tag;
  const hn::ScalableTag<std::uint64_t> wide_tag;
  constexpr std::uint32_t kLaneCount = hn::MaxLanes(tag);
  alignas(16) static constexpr std::array<std::uint32_t, 4> kMask = {UINT32_MAX, UINT32_MAX,
                                                                     UINT32_MAX, 0};
  const auto mask = hn::LoadDup128(tag, kMask.data());
  auto products = hn::Mul(hn::Iota(tag, word_number), hn::Set(tag, kIndexFactor));
  auto sums = hn::Zero(wide_tag);
  for (; keys.size() >= kLaneCount / 4; keys = keys.subspan(kLaneCount / 4)) {
    auto salts = hn::Mul(hn::Xor(products, hn::ShiftRight<16>(products)), hn::Set(tag, kMixFactor));
    salts = hn::Xor(salts, hn::ShiftRight<15>(salts));
    const auto bytes = hn::LoadU(hn::ScalableTag<std::uint8_t>(),
                                 reinterpret_cast<const std::uint8_t*>(keys.data()));
    const auto words = hn::Add(hn::And(hn::BitCast(tag, bytes), mask), salts);
    const auto odd_words = hn::BitCast(tag, hn::ShiftRight<32>(hn::BitCast(wide_tag, words)));
    sums = hn::Add(sums, hn::MulEven(words, odd_words));
    products = hn::Add(products, hn::Set(tag, kLaneCount * kIndexFactor));
    word_number += kLaneCount;
  }
  sum = hn::GetLane(hn::SumOfLanes(wide_tag, sums));
#endif
  for (const RecordKey& key : keys) {
    const auto add_salt = [&](std::uint64_t word) -> std::uint64_t {
      return static_cast<std::uint32_t>(word + compute_salt(word_number++));
    };
    const std::array words = {add_salt(key.time), add_salt(key.time >> 32), add_salt(key.hash),
                              add_salt(0)};
    sum += (words[0] * words[1]) + (words[2] * words[3]);
  }
  return sum;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(compute_bounds);
HWY_EXPORT(sum_hashes);

KeyBounds compute_key_bounds(std::span<const RecordKey> keys) {
  return HWY_DYNAMIC_DISPATCH(compute_bounds)(keys);
}

std::uint64_t sum_key_hashes(std::span<const RecordKey> keys, std::uint64_t first_offset) {
  return HWY_DYNAMIC_DISPATCH(sum_hashes)(keys, first_offset);
}

}  // namespace trafmat
#endif
