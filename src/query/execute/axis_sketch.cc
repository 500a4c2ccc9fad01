#include "query/execute/axis_sketch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "matrix/address_histogram.h"
#include "matrix/duplicate_finder.h"
#include "matrix/large_values.h"

namespace trafmat {
namespace {

constexpr std::size_t kLinksPerSample = 256;
constexpr std::size_t kMinSamplesPerRank = 128;
constexpr std::size_t kMaxSampleSize = std::size_t{1} << 17;
// A smaller sample can lack repeats even if the distribution is skewed.
constexpr std::size_t kMinConclusiveSampleSize = 2048;
constexpr std::size_t kSlotsPerRank = 32;
constexpr std::size_t kReportsPerRank = 3;  // Known addresses, for each of the two metrics.

// Returns how many times the degree of the last ranked address should exceed that of an average
// bucket. Small buckets vary more.
double get_bucket_margin(double last_degree) { return 4 + 16 / std::sqrt(last_degree); }

// The sizes of tables and reports are proportional to this, which adds slack to small rankings.
std::size_t pad_top_count(std::uint32_t top_count) { return std::max(top_count + 16, 48U); }

int choose_slot_bits(std::uint32_t top_count) {
  return std::bit_width(kSlotsPerRank * pad_top_count(top_count));
}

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

AxisSketch::Accumulator::Accumulator(AxisSketch& sketch, Sign sign)
    : sketch_(sketch), sign_(sign), counters_(sketch.counters_.size()) {}

void AxisSketch::Accumulator::add_batch(const AddressBatch& batch) {
  if (link_count_ + batch.link_count > kMaxPackedTotals.degree) {
    flush_counters();
  }
  link_count_ += batch.link_count;
  add_to_histogram(batch, sketch_.candidates_, counters_);
}

void AxisSketch::Accumulator::flush_counters() {
  const std::lock_guard lock(sketch_.mutex_);
  (sign_ == Sign::kPositive ? move_counters : subtract_counters)(counters_, sketch_.counters_);
  link_count_ = 0;
}

std::size_t AxisSketch::choose_sample_stride(std::size_t link_count, std::uint32_t top_count) {
  const std::size_t min_size = kMinSamplesPerRank * pad_top_count(top_count);
  return link_count / std::min(std::max(link_count / kLinksPerSample, min_size), kMaxSampleSize) +
         1;
}

AxisSketch::Choice AxisSketch::from_samples(std::span<const LinkSample> samples,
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
  CandidateTable candidates(choose_slot_bits(top_count), {});
  std::vector<std::uint64_t> frequencies(candidates.size());
  for (const auto& [hash, totals] : summary.repeated) {
    if (const std::uint32_t slot = candidates.get_slot(hash); totals.degree > frequencies[slot]) {
      frequencies[slot] = totals.degree;
      candidates.insert_hash(hash);
    }
  }
  return {std::make_unique<AxisSketch>(projection, top_count, bucket_bits, std::move(candidates))};
}

std::unique_ptr<AxisSketch> AxisSketch::from_entries(const AddressEntries& entries, Axis axis,
                                                     std::uint32_t top_count,
                                                     std::uint32_t bucket_bits) {
  std::vector<AddressHash> largest;
  for (const std::uint32_t index :
       find_large_totals(entries.totals, kReportsPerRank * pad_top_count(top_count))) {
    largest.push_back(entries.hashes[index]);
  }
  std::ranges::sort(largest);
  largest.erase(std::unique(largest.begin(), largest.end()), largest.end());
  auto sketch = std::make_unique<AxisSketch>(AddressProjection{axis}, top_count, bucket_bits,
                                             CandidateTable(choose_slot_bits(top_count), largest));
  const CandidateTable& candidates = sketch->candidates_;
  for (std::size_t index = 0; index < entries.hashes.size(); ++index) {
    const AddressHash hash = entries.hashes[index];
    sketch->counters_[candidates.contains(hash) ? candidates.get_slot(hash)
                                                : candidates.size() + sketch->get_bucket(hash)] +=
        entries.totals[index];
  }
  return sketch;
}

AxisSketch::AxisSketch(AddressProjection projection, std::uint32_t top_count,
                       std::uint32_t bucket_bits, CandidateTable candidates)
    : projection_(projection),
      top_count_(top_count),
      bucket_bits_(bucket_bits),
      candidates_(std::move(candidates)),
      counters_(candidates_.size() + (std::size_t{1} << bucket_bits)) {}

AxisSketch::AxisSketch(const AxisSketch& other, std::size_t counter_count)
    : projection_(other.projection_),
      top_count_(other.top_count_),
      bucket_bits_(other.bucket_bits_),
      candidates_(other.candidates_),
      counters_(other.counters_.data(), other.counters_.data() + counter_count) {}

std::unique_ptr<AxisSketch> AxisSketch::copy_candidates() const {
  return std::unique_ptr<AxisSketch>(new AxisSketch(*this, candidates_.size()));
}

AxisBounds AxisSketch::compute_bounds(std::span<const RankedKey> heavy_links) const {
  std::vector<AddressHash> hashes(candidates_.get_hashes().begin(), candidates_.get_hashes().end());
  const auto first_bucket = counters_.begin() + static_cast<std::ptrdiff_t>(candidates_.size());
  std::vector<AddressTotals> addresses(counters_.begin(), first_bucket);
  // More can have been subtracted from a candidate than added, if its bucket holds the rest.
  for (AddressTotals& address : addresses) {
    address.degree = std::max<std::int64_t>(static_cast<std::int64_t>(address.degree), 0);
  }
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
  bounds.known_addresses =
      extract_large_entries(addresses, kReportsPerRank * pad_top_count(top_count_));
  for (KeyedTotals& address : bounds.known_addresses) {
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
