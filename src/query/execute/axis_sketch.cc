#include "query/execute/axis_sketch.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <iterator>
#include <utility>

#include "matrix/address_histogram.h"
#include "matrix/duplicate_finder.h"
#include "matrix/large_values.h"
#include "matrix/packed_links.h"

namespace trafmat {
namespace {

constexpr std::size_t kLinksPerSample = 256;
// The last ranked address then has about ten samples.
constexpr std::size_t kMinSamplesPerRank = 112;
constexpr std::size_t kMaxSampleSize = std::size_t{1} << 17;
// A smaller sample can lack repeats even if the distribution is skewed.
constexpr std::size_t kMinConclusiveSampleSize = 2048;
constexpr std::size_t kMinSampleSize = 5 * kMinConclusiveSampleSize / 4;
constexpr std::size_t kSlotsPerRank = 32;

// Returns how many times the degree of the last ranked address should exceed that of an average
// bucket. Small buckets vary more.
double get_bucket_margin(double last_degree) { return 4 + 16 / std::sqrt(last_degree); }

// The sizes of tables and reports are proportional to this, which adds slack to small rankings.
std::size_t pad_top_count(std::uint32_t top_count) { return std::max(top_count + 16, 48U); }

struct SampleSummary {
  // The addresses that were sampled more than once. A degree is a low estimate of the stored links.
  std::vector<KeyedTotals> repeated;
  std::size_t singleton_count = 0;
  std::uint64_t link_count = 0;  // That the samples represent.
};

SampleSummary summarize_samples(std::span<const LinkSample> samples, AddressProjection projection) {
  SampleSummary summary;
  std::vector<AddressHash> hashes;
  std::vector<PackedTotals> weights;  // The represented links as packets, the samples as degree.
  for (const auto& [keys, stride] : samples) {
    weights.insert(weights.end(), keys.size(), pack_totals({stride, 1}));
    hashes.resize(weights.size() + kLinkPadding);
    std::ranges::transform(keys, &hashes[weights.size() - keys.size()],
                           [projection](LinkKey key) { return projection.project_key(key); });
    summary.link_count += keys.size() * stride;
  }
  const std::size_t distinct_count = DuplicateFinder().combine_values(
      {hashes.data(), hashes.data(), weights.size()}, weights.data());
  std::size_t repeated_count = 0;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const PackedTotals weight = weights[index];
    hashes[repeated_count] = hashes[index];
    weights[repeated_count] = weight;
    repeated_count += unpack_totals(weight).degree > 1 ? 1 : 0;
  }
  summary.singleton_count = distinct_count - repeated_count;
  summary.repeated.resize(repeated_count);
  for (std::size_t index = 0; index < repeated_count; ++index) {
    // Omits one sample, because a ranking favors the addresses that were sampled too often.
    const auto [link_count, sample_count] = unpack_totals(weights[index]);
    summary.repeated[index] = {hashes[index], {.degree = link_count - link_count / sample_count}};
  }
  return summary;
}

// Returns about the `count` largest entries by packets and by degree, keyed by their indexes, and
// zeroes them in `entries`. The selection affects only how tight the bounds are.
std::vector<KeyedTotals> extract_large_entries(std::span<AddressTotals> entries,
                                               std::size_t count) {
  std::vector<KeyedTotals> largest;
  for (const std::uint32_t index : find_large_totals(entries, count)) {
    if (entries[index].degree > 0) {
      largest.push_back({index, std::exchange(entries[index], {})});
    }
  }
  return largest;
}

}  // namespace

AxisSketch::Accumulator::Accumulator(AxisSketch& sketch)
    : sketch_(sketch), counters_(sketch.counters_.size()) {}

void AxisSketch::Accumulator::add_batch(const AddressBatch& batch) {
  if (link_count_ + batch.link_count > kMaxPackedTotals.degree) {
    flush_counters();
  }
  link_count_ += batch.link_count;
  add_to_histogram(batch, sketch_.candidates_, counters_);
}

void AxisSketch::Accumulator::add_changes(const LinkChanges& changes) {
  // A batch changes a counter by less than 2^32 packets.
  constexpr std::size_t kMaxBatchCount = kMaxPackedTotals.packets / 2 >> 32;
  if (!differences_) {
    differences_ = std::make_unique<AddressBatch>();
  }
  for (std::size_t offset = 0; offset < changes.links.size; offset += AddressBatch::kMaxSize) {
    if (link_count_ >= kMaxBatchCount * AddressBatch::kMaxSize) {
      flush_counters();
    }
    link_count_ += AddressBatch::kMaxSize;
    const std::size_t size = std::min(AddressBatch::kMaxSize, changes.links.size - offset);
    reduce_changes(changes.subspan(offset, size), sketch_.projection_, *differences_);
    add_to_histogram(*differences_, sketch_.candidates_, counters_);
  }
}

void AxisSketch::Accumulator::flush_counters() {
  const std::lock_guard lock(sketch_.mutex_);
  (differences_ ? move_signed_counters : move_counters)(counters_, sketch_.counters_);
  link_count_ = 0;
}

std::size_t AxisSketch::choose_sample_stride(std::size_t link_count, std::uint32_t top_count) {
  const std::size_t min_size = std::max(kMinSamplesPerRank * top_count, kMinSampleSize);
  const std::size_t stride =
      link_count / std::min(std::max(link_count / kLinksPerSample, min_size), kMaxSampleSize) + 1;
  // The index of a packed layer has the first key of each block. Any other key is a cache miss.
  constexpr std::size_t kIndexStride = PackedLinks::kBlockLinkCount;
  return 3 * stride >= 2 * kIndexStride ? std::max(stride, kIndexStride) : stride;
}

std::size_t AxisSketch::get_max_contender_count(std::uint32_t top_count) {
  return kSlotsPerRank * pad_top_count(top_count) / 5;
}

AxisSketch::Choice AxisSketch::from_samples(std::span<const LinkSample> samples,
                                            std::span<const AddressHash> contenders,
                                            AddressProjection projection, std::uint32_t top_count) {
  const SampleSummary summary = summarize_samples(samples, projection);
  const bool is_ranking_sampled = summary.repeated.size() >= top_count;
  if (!is_ranking_sampled && summary.singleton_count >= kMinConclusiveSampleSize) {
    std::uint64_t dominant_count = 0;
    for (const KeyedTotals& address : summary.repeated) {
      dominant_count += address.totals.degree;
    }
    return {.dominant_share =
                static_cast<double>(dominant_count) / static_cast<double>(summary.link_count)};
  }
  TopSelector most_frequent(top_count);
  for (const KeyedTotals& address : summary.repeated) {
    most_frequent.offer_entry({address.key, address.totals.degree});
  }
  std::uint64_t unranked_count = summary.link_count;
  std::uint64_t last_degree = is_ranking_sampled ? summary.link_count : 1;
  for (const RankedKey address : most_frequent.get_entries()) {
    unranked_count -= address.value;
    last_degree = std::min(last_degree, address.value);
  }
  const std::size_t bucket_count = get_bucket_margin(last_degree) * unranked_count / last_degree;
  const std::uint32_t bucket_bits = std::clamp<std::uint32_t>(
      std::bit_width(std::max(bucket_count, kSlotsPerRank * pad_top_count(top_count))),
      kMinBucketBits, kMaxBucketBits);
  return {std::make_unique<AxisSketch>(projection, top_count, bucket_bits, contenders,
                                       summary.repeated)};
}

AxisSketch::AxisSketch(AddressProjection projection, std::uint32_t top_count,
                       std::uint32_t bucket_bits, std::span<const AddressHash> contenders,
                       std::span<const KeyedTotals> frequent_addresses)
    : projection_(projection),
      top_count_(top_count),
      bucket_bits_(bucket_bits),
      candidates_(std::bit_width(kSlotsPerRank * pad_top_count(top_count)), contenders),
      counters_(candidates_.size() + (std::size_t{1} << bucket_bits)) {
  std::vector<std::uint64_t> frequencies(candidates_.size());
  for (const AddressHash hash : contenders) {
    frequencies[candidates_.get_slot(hash)] = UINT64_MAX;
  }
  for (const auto& [hash, totals] : frequent_addresses) {
    if (const std::uint32_t slot = candidates_.get_slot(hash); totals.degree > frequencies[slot]) {
      frequencies[slot] = totals.degree;
      candidates_.insert_hash(hash);
    }
  }
}

AxisSketch::AxisSketch(const AxisSketch& other) : AxisSketch(other, other.counters_.size()) {}

AxisSketch::AxisSketch(const AxisSketch& other, std::size_t counter_count)
    : projection_(other.projection_),
      top_count_(other.top_count_),
      bucket_bits_(other.bucket_bits_),
      candidates_(other.candidates_),
      counters_(other.counters_.data(), other.counters_.data() + counter_count) {}

std::unique_ptr<AxisSketch> AxisSketch::promote_addresses(
    std::span<const AddressHash> contenders, std::span<const KeyedTotals> counted) const {
  std::vector<KeyedTotals> known = find_candidates(AddressRangeSet({AddressRange{}}));
  const std::size_t candidate_count = known.size();
  absl::flat_hash_set<AddressHash> counted_hashes;
  for (const KeyedTotals& address : counted) {
    if (!candidates_.contains(address.key)) {
      known.push_back(address);
      counted_hashes.insert(address.key);
    }
  }
  std::vector<AddressHash> known_contenders;
  std::ranges::copy_if(contenders, std::back_inserter(known_contenders), [&](AddressHash hash) {
    return candidates_.contains(hash) || counted_hashes.contains(hash);
  });
  auto sketch =
      std::make_unique<AxisSketch>(projection_, top_count_, bucket_bits_, known_contenders, known);
  const std::span buckets = std::span(sketch->counters_).subspan(candidates_.size());
  std::ranges::copy(std::span(counters_).subspan(candidates_.size()), buckets.begin());
  for (const auto& [hash, totals] : std::span(known).subspan(candidate_count)) {
    buckets[get_bucket(hash)] -= totals;
  }
  for (const auto& [hash, totals] : known) {
    const CandidateTable& table = sketch->candidates_;
    (table.contains(hash) ? sketch->counters_[table.get_slot(hash)] : buckets[get_bucket(hash)]) +=
        totals;
  }
  return sketch;
}

std::unique_ptr<AxisSketch> AxisSketch::copy_candidates() const {
  return std::unique_ptr<AxisSketch>(new AxisSketch(*this, candidates_.size()));
}

AxisBounds AxisSketch::compute_bounds(std::span<const RankedKey> heavy_links,
                                      std::span<const AddressHash> contenders) const {
  std::vector<AddressHash> hashes(candidates_.get_hashes().begin(), candidates_.get_hashes().end());
  const auto first_bucket = counters_.begin() + static_cast<std::ptrdiff_t>(candidates_.size());
  std::vector<AddressTotals> addresses(counters_.begin(), first_bucket);
  std::vector<AddressTotals> buckets(first_bucket, counters_.end());
  absl::flat_hash_map<AddressHash, std::size_t> address_indexes;
  for (const auto [key, packets] : heavy_links) {
    if (const AddressHash hash = projection_.project_key(key); !candidates_.contains(hash)) {
      const auto [entry, is_new] = address_indexes.try_emplace(hash, hashes.size());
      if (is_new) {
        hashes.push_back(hash);
        addresses.emplace_back();
      }
      addresses[entry->second] += {packets, 1};
    }
  }
  for (std::size_t index = candidates_.size(); index < hashes.size(); ++index) {
    buckets[get_bucket(hashes[index])] -= addresses[index];
  }

  AxisBounds bounds{.bucket_bits = bucket_bits_};
  const std::size_t listed_count = 3 * pad_top_count(top_count_);
  std::vector<KeyedTotals>& known = bounds.known_addresses;
  known = extract_large_entries(addresses, listed_count);
  for (const AddressHash hash : contenders.first(std::min(contenders.size(), listed_count))) {
    if (!candidates_.contains(hash)) {
      continue;
    }
    if (const std::uint32_t slot = candidates_.get_slot(hash); counters_[slot].degree == 0) {
      bounds.absent_addresses.push_back(hash);
    } else if (addresses[slot].degree > 0) {
      known.push_back({slot, std::exchange(addresses[slot], {})});
    }
  }
  const auto is_candidate = [&](const KeyedTotals& entry) {
    return entry.key < candidates_.size();
  };
  bounds.exact_count = std::ranges::partition(known, is_candidate).begin() - known.begin();
  for (KeyedTotals& address : known) {
    address.key = hashes[address.key];
  }
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    buckets[get_bucket(hashes[index])] += addresses[index];
  }
  bounds.heavy_buckets = extract_large_entries(buckets, pad_top_count(top_count_));
  bounds.residual_bound = find_max_totals(buckets);
  return bounds;
}

std::vector<KeyedTotals> AxisSketch::find_candidates(const AddressRangeSet& hashes) const {
  std::vector<KeyedTotals> found;
  for (const AddressRange range : hashes.get_ranges()) {
    for (const std::uint32_t slot : candidates_.find_slots(range.first, range.last)) {
      found.push_back({candidates_.get_hashes()[slot], counters_[slot]});
    }
  }
  return found;
}

}  // namespace trafmat
