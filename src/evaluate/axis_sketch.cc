#include "evaluate/axis_sketch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "matrix/address_histogram.h"
#include "matrix/duplicate_finder.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kMaxSketchTopCount = 1024;
constexpr std::size_t kLinksPerSample = 64;
constexpr std::size_t kMinSamplesPerRank = 128;
constexpr std::size_t kMaxSampleSize = std::size_t{1} << 17;
// A smaller sample can lack repeats even if the distribution is skewed.
constexpr std::size_t kMinConclusiveSampleSize = 8192;
constexpr std::size_t kSlotsPerRank = 32;
// The degree of the last ranked address should be this many times that of an average bucket.
constexpr std::size_t kBucketMargin = 6;

// The sizes of tables and reports are proportional to this, which adds slack to small rankings.
std::size_t pad_top_count(std::uint32_t top_count) { return std::max(top_count + 16, 48U); }

// Returns the addresses that occur more than once in `sample`, with their frequencies as degrees.
std::vector<KeyedTotals> find_repeated_addresses(std::span<const LinkKey> sample,
                                                 AddressProjection projection) {
  std::vector<std::uint64_t> hashes(sample.size());
  std::ranges::transform(sample, hashes.begin(),
                         [projection](LinkKey key) { return projection.project_key(key); });
  std::vector<std::uint32_t> frequencies(sample.size(), 1);
  DuplicateFinder().combine_values(hashes, frequencies.data());
  std::size_t repeated_count = 0;
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    const std::uint32_t frequency = frequencies[index];
    hashes[repeated_count] = hashes[index];
    frequencies[repeated_count] = frequency;
    repeated_count += frequency > 1 ? 1 : 0;
  }
  std::vector<KeyedTotals> addresses(repeated_count);
  for (std::size_t index = 0; index < repeated_count; ++index) {
    addresses[index] = {static_cast<AddressHash>(hashes[index]), {.degree = frequencies[index]}};
  }
  return addresses;
}

// Returns the `count` largest entries by packets and by degree, and zeroes them in `entries`.
std::vector<KeyedTotals> extract_largest_entries(std::span<KeyedTotals> entries,
                                                 std::size_t count) {
  TopSelector by_packets(count);
  TopSelector by_degree(count);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    by_packets.offer_entry({index, entries[index].totals.packets});
    by_degree.offer_entry({index, entries[index].totals.degree});
  }
  std::vector<KeyedTotals> largest;
  for (const TopSelector* selector : {&by_packets, &by_degree}) {
    for (const RankedKey ranked : selector->get_entries()) {
      if (KeyedTotals& entry = entries[ranked.key]; entry.totals.degree > 0) {
        largest.push_back({entry.key, std::exchange(entry.totals, {})});
      }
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

void AxisSketch::Accumulator::flush_counters() {
  const std::lock_guard lock(sketch_.mutex_);
  for (std::size_t index = 0; index < counters_.size(); ++index) {
    sketch_.counters_[index] += unpack_totals(std::exchange(counters_[index], 0));
  }
  link_count_ = 0;
}

std::size_t AxisSketch::choose_sample_size(std::size_t link_count, std::uint32_t top_count) {
  if (top_count > kMaxSketchTopCount) {
    return 0;
  }
  const std::size_t min_size = kMinSamplesPerRank * pad_top_count(top_count);
  return std::min(std::max(link_count / kLinksPerSample, min_size), kMaxSampleSize);
}

std::unique_ptr<AxisSketch> AxisSketch::from_sample(std::span<const LinkKey> sample,
                                                    std::size_t missing_count,
                                                    AddressProjection projection,
                                                    std::uint32_t top_count) {
  const std::vector<KeyedTotals> repeated = find_repeated_addresses(sample, projection);

  TopSelector most_frequent(top_count);
  std::size_t singleton_count = sample.size();
  for (const KeyedTotals& address : repeated) {
    most_frequent.offer_entry({address.key, address.totals.degree});
    singleton_count -= address.totals.degree;
  }
  const bool is_ranking_sampled = repeated.size() >= top_count;
  if (!is_ranking_sampled && singleton_count >= kMinConclusiveSampleSize) {
    return nullptr;
  }
  std::size_t unranked_count = sample.size() + missing_count;
  std::size_t last_frequency = is_ranking_sampled ? sample.size() : 2;
  for (const RankedKey address : most_frequent.get_entries()) {
    unranked_count -= address.value;
    last_frequency = std::min(last_frequency, address.value);
  }
  // Subtracts 1 because the ranking favors addresses that were sampled more often than expected.
  const std::size_t bucket_count = kBucketMargin * unranked_count / (last_frequency - 1);
  const std::uint32_t bucket_bits = std::clamp<std::uint32_t>(
      std::bit_width(std::max(bucket_count, kSlotsPerRank * pad_top_count(top_count))),
      kMinBucketBits, kMaxBucketBits);
  return std::make_unique<AxisSketch>(projection, top_count, bucket_bits, repeated);
}

AxisSketch::AxisSketch(AddressProjection projection, std::uint32_t top_count,
                       std::uint32_t bucket_bits, std::span<const KeyedTotals> sampled_addresses)
    : projection_(projection),
      top_count_(top_count),
      slot_bits_(std::bit_width(kSlotsPerRank * pad_top_count(top_count))),
      bucket_bits_(bucket_bits),
      candidates_(std::size_t{1} << slot_bits_),
      counters_(candidates_.size() + (std::size_t{1} << bucket_bits)) {
  std::vector<std::uint32_t> frequencies(candidates_.size());
  for (const auto& [hash, totals] : sampled_addresses) {
    if (const std::uint32_t slot = get_slot(hash); totals.degree > frequencies[slot]) {
      frequencies[slot] = totals.degree;
      candidates_[slot] = hash;
    }
  }
}

AxisBounds AxisSketch::compute_bounds(std::span<const RankedKey> heavy_links) const {
  std::vector<KeyedTotals> addresses = find_candidates(AddressRangeSet({AddressRange{}}));
  std::vector<KeyedTotals> buckets(std::size_t{1} << bucket_bits_);
  for (std::uint32_t bucket = 0; bucket < buckets.size(); ++bucket) {
    buckets[bucket] = {bucket, counters_[candidates_.size() + bucket]};
  }
  absl::flat_hash_map<AddressHash, AddressTotals> heavy_link_totals;
  for (const auto [key, packets] : heavy_links) {
    if (const AddressHash hash = projection_.project_key(key);
        candidates_[get_slot(hash)] != hash) {
      heavy_link_totals[hash] += {packets, 1};
    }
  }
  for (const auto& [hash, totals] : heavy_link_totals) {
    addresses.push_back({hash, totals});
    buckets[get_bucket(hash)].totals -= totals;
  }

  AxisBounds bounds{.bucket_bits = bucket_bits_};
  bounds.known_addresses = extract_largest_entries(addresses, 3 * pad_top_count(top_count_));
  for (const auto& [hash, unreported_totals] : addresses) {
    buckets[get_bucket(hash)].totals += unreported_totals;
  }
  bounds.heavy_buckets = extract_largest_entries(buckets, pad_top_count(top_count_));
  for (const KeyedTotals& bucket : buckets) {
    bounds.residual_bound = {std::max(bounds.residual_bound.packets, bucket.totals.packets),
                             std::max(bounds.residual_bound.degree, bucket.totals.degree)};
  }
  return bounds;
}

void AxisSketch::release_buckets() {
  counters_.resize(candidates_.size());
  counters_.shrink_to_fit();
}

std::vector<KeyedTotals> AxisSketch::find_candidates(const AddressRangeSet& hashes) const {
  std::vector<KeyedTotals> found;
  for (const AddressRange range : hashes.get_ranges()) {
    for (std::uint32_t slot = get_slot(range.first); slot <= get_slot(range.last); ++slot) {
      const AddressHash hash = candidates_[slot];
      if (counters_[slot].degree > 0 && range.first <= hash && hash <= range.last) {
        found.push_back({hash, counters_[slot]});
      }
    }
  }
  return found;
}

}  // namespace trafmat
