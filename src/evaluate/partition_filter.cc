#include "evaluate/partition_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

// An entry's score is its share, rounded up, of the totals that an address needs to be ranked. The
// first pass adds the scores in one-byte hash buckets. The second keeps the entries of the buckets
// that reach kFullScore.
namespace trafmat {
namespace {

constexpr std::uint32_t kFullScore = UINT8_MAX;
constexpr int kScoreFractionBits = 16;
constexpr int kBucketsPerEntryBits = 2;
constexpr int kCacheSizeBits = 18;
// If only addresses below this one can win a tie, keeping them is cheaper than keeping all ties.
constexpr std::uint32_t kMaxTieAddress = 1U << 28;

class BucketScores {
 public:
  BucketScores(const TotalsPartition& partition, const AxisRanker& ranker)
      : first_hash_(partition.first_hash),
        packet_score_(apply_threshold(ranker.by_packets.get_threshold())),
        link_score_(apply_threshold(ranker.by_degree.get_threshold())),
        shift_(kHashRemainderBits - choose_bucket_bits(partition.get_entry_count())),
        scores_(std::size_t{1} << (kHashRemainderBits - shift_)) {
    std::array<std::uint8_t, 1U << NarrowEntry::kTotalsBits> narrow_scores;
    for (std::uint32_t entry = 0; entry < narrow_scores.size(); ++entry) {
      narrow_scores[entry] = compute_score(NarrowEntry::get_totals(entry));
    }
    add_scores(partition.narrow,
               [&](std::uint32_t entry) { return narrow_scores[entry % narrow_scores.size()]; });
    add_scores(partition.wide,
               [this](std::uint64_t entry) { return compute_score(WideEntry::get_totals(entry)); });
  }

  // `output` must have space for all of `blocks`.
  template <typename Format>
  EntryBlocks<Format> copy_contenders(const EntryBlocks<Format>& blocks,
                                      std::uint8_t* output) const {
    std::size_t size = 0;
    // The captures are copies because a store through `output` could alias the members.
    blocks.visit_entries([&size, output, scores = scores_.data(), shift = shift_,
                          first_hash = first_hash_, tie_end = tie_address_end_](auto entry) {
      const std::uint32_t remainder = Format::get_remainder(entry);
      if (scores[remainder >> shift] == kFullScore ||
          invert_address_hash(first_hash | remainder) < tie_end) [[unlikely]] {
        store_unaligned(output + size, entry);
        size += sizeof(entry);
      }
    });
    EntryBlocks<Format> contenders;
    contenders.add_payload({output, size});
    return contenders;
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

  template <typename Format, typename ScoreFunction>
  void add_scores(const EntryBlocks<Format>& blocks, ScoreFunction get_score) {
    blocks.visit_entries([get_score, scores = scores_.data(), shift = shift_](auto entry) {
      std::uint8_t& score = scores[Format::get_remainder(entry) >> shift];
      score = std::min<std::uint32_t>(score + get_score(entry), kFullScore);
    });
  }

  AddressHash first_hash_;
  std::uint32_t tie_address_end_ = 0;  // Lower addresses are kept whatever their scores.
  std::uint32_t packet_score_;
  std::uint32_t link_score_;
  int shift_;  // From a hash remainder to its bucket.
  std::vector<std::uint8_t> scores_;
};

}  // namespace

TotalsPartition filter_partition(const TotalsPartition& partition, const AxisRanker& ranker,
                                 ByteBuffer& storage) {
  const std::size_t narrow_bytes = partition.narrow.entry_count * sizeof(NarrowEntry::Word);
  storage = ByteBuffer(narrow_bytes + partition.wide.entry_count * sizeof(WideEntry::Word));
  const BucketScores scores(partition, ranker);
  return {partition.first_hash, scores.copy_contenders(partition.narrow, storage.data()),
          scores.copy_contenders(partition.wide, storage.data() + narrow_bytes)};
}

}  // namespace trafmat
