#include "block/aggregation/pseudonym_cache.h"

#include <algorithm>
#include <array>
#include <bit>

#include "block/codec/scalar_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/pseudonym_cache.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

template <typename T>
struct alignas(64) StepArray : std::array<T, 2 * PseudonymCache::kMaxLinkCount + kLinkPadding> {};

// The addresses of one call that are not in the cache.
struct Misses {
  StepArray<std::uint32_t> addresses;
  StepArray<std::uint32_t> slot_indexes;
  StepArray<std::uint32_t> pseudonyms;
};

HWY_INLINE Words load_addresses(const LinkKey* keys, std::size_t address_index) {
  Words addresses;
  hwy::CopyBytes<sizeof(Words)>(reinterpret_cast<const std::uint32_t*>(keys) + address_index,
                                &addresses);
  return addresses;
}

// Returns the number of misses.
std::size_t anonymize_keys(std::span<LinkKey> keys, const CryptoPan& crypto_pan,
                           std::span<std::uint64_t> slots) {
  const WordTag d;
  const std::size_t address_count = 2 * keys.size();
  StepArray<std::uint32_t> slot_indexes;
  const int shift = 32 - std::countr_zero(slots.size());
  for (std::size_t i = 0; i < address_count; i += hn::Lanes(d)) {
    const Words hashes = load_addresses(keys.data(), i) * hn::Set(d, 0x9E3779B1);
    hn::Store(hn::ShiftRightSame(hashes, shift), d, &slot_indexes[i]);
  }
  StepArray<std::uint64_t> found;
  visit_indexes(address_count, [&](std::size_t i) { found[i] = slots[slot_indexes[i]]; });

  Misses misses;
  std::uint32_t* addresses_end = misses.addresses.data();
  std::uint32_t* slot_indexes_end = misses.slot_indexes.data();
  visit_vectors(address_count, [&](std::size_t i, WordMask in_range) HWY_ATTR {
    Words pseudonyms;
    Words cached_addresses;
    load_halves(&found[i], pseudonyms, cached_addresses);
    const Words addresses = load_addresses(keys.data(), i);
    const WordMask is_miss = hn::AndNot(hn::Eq(addresses, cached_addresses), in_range);
    append_selected(addresses, is_miss, addresses_end);
    append_selected(hn::Load(d, &slot_indexes[i]), is_miss, slot_indexes_end);
  });
  const std::size_t miss_count = addresses_end - misses.addresses.data();
  std::copy_n(misses.addresses.data(), miss_count, misses.pseudonyms.data());
  crypto_pan.anonymize_addresses({misses.pseudonyms.data(), miss_count});
  StepArray<std::uint64_t> new_slots;
  for (std::size_t i = 0; i < miss_count; i += hn::Lanes(d)) {
    std::uint32_t halves[2 * hn::MaxLanes(d)];
    hn::StoreInterleaved2(hn::Load(d, &misses.pseudonyms[i]), hn::Load(d, &misses.addresses[i]), d,
                          halves);
    hwy::CopyBytes<sizeof(halves)>(halves, &new_slots[i]);
  }
  visit_indexes(miss_count, [&](std::size_t i) { slots[misses.slot_indexes[i]] = new_slots[i]; });

  const std::uint32_t* next_pseudonym = misses.pseudonyms.data();
  for (std::size_t i = 0; i < address_count; i += hn::Lanes(d)) {
    Words pseudonyms;
    Words cached_addresses;
    load_halves(&found[i], pseudonyms, cached_addresses);
    const WordMask is_miss = hn::Ne(load_addresses(keys.data(), i), cached_addresses);
    pseudonyms = hn::IfThenElse(is_miss, expand_selected(is_miss, next_pseudonym), pseudonyms);
    hwy::CopyBytes<sizeof(Words)>(&pseudonyms, reinterpret_cast<std::uint32_t*>(keys.data()) + i);
  }
  return miss_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(anonymize_keys);

// Above this ratio the lookups cost more than they save. After each second consecutive call above
// it, a growing number of calls bypass the cache.
constexpr double kMaxMissRatio = 0.8;
constexpr std::size_t kMaxBypassCount = 32;

constexpr std::size_t kMaxSlotCount = std::size_t{1} << 13;

}  // namespace

PseudonymCache::PseudonymCache(const CryptoPan& crypto_pan, std::size_t max_link_count)
    : crypto_pan_(crypto_pan),
      slots_(std::clamp<std::size_t>(std::bit_floor(max_link_count), 2, kMaxSlotCount),
             crypto_pan.anonymize_address(0)) {}

void PseudonymCache::anonymize_links(std::span<LinkKey> keys) {
  if (bypass_count_ > 0) {
    --bypass_count_;
    crypto_pan_.anonymize_links(keys);
    return;
  }
  const std::size_t miss_count = HWY_DYNAMIC_DISPATCH(anonymize_keys)(keys, crypto_pan_, slots_);
  slow_call_count_ = miss_count > kMaxMissRatio * 2 * keys.size() ? slow_call_count_ + 1 : 0;
  bypass_count_ = slow_call_count_ % 2 == 0 ? std::min(slow_call_count_, kMaxBypassCount) : 0;
}

}  // namespace trafmat
#endif
