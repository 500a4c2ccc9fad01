#include "query/execute/partition_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/execute/partition_filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

// An entry's score is its share, rounded up, of the totals that an address needs to be ranked. The
// first pass adds the scores in one-byte hash buckets. The second keeps the entries of the buckets
// that reach kFullScore.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;
constexpr std::uint32_t kFullScore = UINT8_MAX;
constexpr int kScoreFractionBits = 16;
constexpr int kBucketsPerEntryBits = 2;
constexpr int kCacheSizeBits = 18;
// If only addresses below this one can win a tie, keeping them is cheaper than keeping all ties.
constexpr std::uint32_t kMaxTieAddress = 1U << 28;

constexpr std::size_t kBatchSize = 128;
using BatchArray = std::array<std::uint32_t, kBatchSize>;

HWY_INLINE void add_score(std::uint8_t& sum, std::uint8_t score) {
  if (__builtin_add_overflow(sum, score, &sum)) [[unlikely]] {
    sum = kFullScore;
  }
}

class BucketScores {
 public:
  BucketScores(const TotalsPartition& partition, const AxisRanker& ranker)
      : first_hash_(partition.first_hash),
        packet_score_(apply_threshold(ranker.by_packets.get_threshold())),
        link_score_(apply_threshold(ranker.by_degree.get_threshold())),
        shift_(kHashRemainderBits - choose_bucket_bits(partition.get_entry_count())),
        scores_((std::size_t{1} << (kHashRemainderBits - shift_)) + sizeof(std::uint32_t)) {
    for (std::size_t begin = 0; begin < partition.narrow.size(); begin += kBatchSize) {
      add_scores(&partition.narrow[begin], std::min(kBatchSize, partition.narrow.size() - begin));
    }
    for (const std::uint64_t entry : partition.wide) {
      add_score(scores_[WideEntry::get_remainder(entry) >> shift_],
                compute_score(WideEntry::get_totals(entry)));
    }
  }

  void keep_contenders(std::span<std::uint32_t>& entries) const {
    const auto* const sums = reinterpret_cast<const std::uint32_t*>(scores_.data());
    entries = select_words(
        entries.size(), entries.data(), [&](std::size_t index, WordMask in_range) HWY_ATTR {
          const Words entry = hn::LoadU(kTag, &entries[index]);
          const Words remainder = hn::ShiftRight<NarrowEntry::kTotalsBits>(entry);
          const auto bucket =
              hn::BitCast(hn::RebindToSigned<WordTag>(), hn::ShiftRightSame(remainder, shift_));
          const Words sum = hn::And(hn::GatherOffset(kTag, sums, bucket), hn::Set(kTag, UINT8_MAX));
          const Words address = hn::Mul(hn::Or(remainder, hn::Set(kTag, first_hash_)),
                                        hn::Set(kTag, invert_address_hash(1)));
          const WordMask is_contender = hn::Or(hn::Eq(sum, hn::Set(kTag, kFullScore)),
                                               hn::Lt(address, hn::Set(kTag, tie_address_end_)));
          return MaskedWords{entry, hn::And(in_range, is_contender)};
        });
  }

  void keep_contenders(std::span<std::uint64_t>& entries) const {
    const auto removed = std::ranges::remove_if(entries, [this](std::uint64_t entry) {
      const std::uint32_t remainder = WideEntry::get_remainder(entry);
      return scores_[remainder >> shift_] != kFullScore &&
             invert_address_hash(first_hash_ | remainder) >= tie_address_end_;
    });
    entries = {entries.begin(), removed.begin()};
  }

 private:
  static int choose_bucket_bits(std::size_t entry_count) {
    const int entry_bits = std::bit_width(entry_count * 3 / 4);
    return std::min(std::clamp(kCacheSizeBits, entry_bits, entry_bits + kBucketsPerEntryBits),
                    kHashRemainderBits);
  }

  // Extends tie_address_end_ for `threshold`. Returns the fixed-point score of a unit of its value.
  std::uint32_t apply_threshold(RankedKey threshold) {
    std::uint64_t min_value = threshold.value;
    if (threshold.key < kMaxTieAddress) {
      tie_address_end_ = std::max<std::uint32_t>(tie_address_end_, threshold.key);
      ++min_value;
    }
    return (kFullScore << kScoreFractionBits) / min_value + 1;
  }

  [[nodiscard]] std::uint8_t compute_score(AddressTotals totals) const {
    const std::uint64_t score =
        std::max(totals.packets * packet_score_, totals.degree * link_score_);
    return std::min<std::uint64_t>((score >> kScoreFractionBits) + 1, kFullScore);
  }

  void add_scores(const std::uint32_t* entries, std::size_t size) {
    constexpr AddressTotals kMasks = NarrowEntry::kMaxTotals;
    HWY_ALIGN BatchArray buckets;
    HWY_ALIGN BatchArray scores;
    for (std::size_t index = 0; index < size; index += hn::Lanes(kTag)) {
      const Words entry = hn::LoadU(kTag, &entries[index]);
      const Words packets = hn::And(hn::ShiftRight<std::bit_width(kMasks.degree)>(entry),
                                    hn::Set(kTag, kMasks.packets));
      const Words degree = hn::And(entry, hn::Set(kTag, kMasks.degree));
      const Words score = hn::Max(hn::Mul(packets, hn::Set(kTag, packet_score_)),
                                  hn::Mul(degree, hn::Set(kTag, link_score_)));
      const Words rounded = hn::Add(hn::ShiftRight<kScoreFractionBits>(score), hn::Set(kTag, 1));
      hn::Store(hn::Min(rounded, hn::Set(kTag, kFullScore)), kTag, &scores[index]);
      hn::Store(hn::ShiftRightSame(entry, NarrowEntry::kTotalsBits + shift_), kTag,
                &buckets[index]);
    }
    std::uint8_t* const sums = scores_.data();
#pragma clang loop unroll_count(4)
    for (std::size_t index = 0; index < size; ++index) {
      add_score(sums[buckets[index]], scores[index]);
    }
  }

  AddressHash first_hash_;
  std::uint32_t tie_address_end_ = 0;  // Lower addresses are kept whatever their scores.
  std::uint32_t packet_score_;
  std::uint32_t link_score_;
  int shift_;  // From a hash remainder to its bucket.
  std::vector<std::uint8_t> scores_;
};

void filter_partition_kernel(TotalsPartition& partition, const AxisRanker& ranker) {
  const BucketScores scores(partition, ranker);
  scores.keep_contenders(partition.narrow);
  scores.keep_contenders(partition.wide);
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(filter_partition_kernel);

}  // namespace

void filter_partition(TotalsPartition& partition, const AxisRanker& ranker) {
  HWY_DYNAMIC_DISPATCH(filter_partition_kernel)(partition, ranker);
}

}  // namespace trafmat
#endif
