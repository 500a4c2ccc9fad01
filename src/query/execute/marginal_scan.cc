#include "query/execute/marginal_scan.h"

#include <algorithm>
#include <utility>

#include "matrix/column_sum.h"

namespace trafmat {
namespace {

// The last ranked degree must exceed that of an average bucket by this factor, and should exceed it
// by the larger one.
constexpr std::uint64_t kMinBucketMargin = 2;
constexpr std::uint64_t kBucketMargin = 4;

// Returns 0 if there are fewer than `top_count` entries.
std::uint64_t find_last_degree(const AddressEntries& entries, std::uint32_t top_count) {
  TopSelector selector(top_count);
  for (std::size_t index = 0; index < entries.hashes.size(); ++index) {
    selector.offer_entry({entries.hashes[index], entries.totals[index].degree});
  }
  const std::vector<RankedKey> ranking = selector.get_sorted_entries();
  return ranking.size() == top_count ? ranking.back().value : 0;
}

// Returns the light degree of an average bucket, if none has more than `bucket_bits`.
std::uint64_t estimate_bucket_degree(std::span<const AxisMarginals* const> marginals,
                                     int bucket_bits) {
  std::uint64_t scaled_degree = 0;
  for (const AxisMarginals* const term : marginals) {
    scaled_degree += std::uint64_t{term->get_light_degree()}
                     << std::max(0, bucket_bits - term->get_bucket_bits());
  }
  return scaled_degree >> bucket_bits;
}

// A coarser bucket bounds each of the sketch's buckets that it contains.
void add_light_buckets(std::span<const AxisMarginals* const> marginals, int bucket_bits,
                       AxisSketch& sketch) {
  std::array<std::vector<BucketPrefix>, AxisMarginals::kMaxBucketBits + 1> sums_by_bits;
  for (const AxisMarginals* const term : marginals) {
    const int bits = std::min(bucket_bits, term->get_bucket_bits());
    sums_by_bits[bits].resize((std::size_t{1} << bits) + 1);
    term->add_bucket_prefixes(sums_by_bits[bits]);
  }
  const std::span<AddressTotals> buckets = sketch.get_buckets();
  for (int bits = 0; bits <= bucket_bits; ++bits) {
    const std::vector<BucketPrefix>& sums = sums_by_bits[bits];
    for (std::size_t bucket = 0; bucket < buckets.size() && !sums.empty(); ++bucket) {
      const BucketPrefix* const prefix = &sums[bucket >> (bucket_bits - bits)];
      buckets[bucket] +=
          {prefix[1].packets - prefix[0].packets, prefix[1].degree - prefix[0].degree};
    }
  }
}

std::vector<std::uint32_t> copy_with_padding(const std::uint32_t* addresses, std::size_t size) {
  std::vector<std::uint32_t> copy;
  copy.reserve(size + kLinkPadding);
  copy.assign(addresses, addresses + size);
  copy.resize(size + kLinkPadding);
  return copy;
}

PerAxis<AxisSketch::Accumulator> make_accumulators(
    const PerAxis<std::unique_ptr<AxisSketch>>& sketches, AxisSketch::Sign sign) {
  return {AxisSketch::Accumulator(*sketches[kSourceAxis], sign),
          AxisSketch::Accumulator(*sketches[kDestinationAxis], sign)};
}

}  // namespace

MarginalScan::MarginalScan(std::vector<LayerMarginalCache::SegmentPtr> segments,
                           std::span<const LayerPtr> other_layers, MemoryBudget& memory)
    : segments_(std::move(segments)),
      other_layers_(other_layers.begin(), other_layers.end()),
      memory_(memory) {}

bool MarginalScan::create_sketches(std::uint32_t top_count, std::size_t piece_count) {
  if (get_layer_totals().packet_count + count_layer_packets(other_layers_) > UINT32_MAX) {
    return false;
  }
  std::size_t byte_count = 0;
  for (const Axis axis : kAxes) {
    sketches_[axis] = create_sketch(axis, top_count);
    if (!sketches_[axis]) {
      return false;
    }
    byte_count += sketches_[axis]->get_memory_bytes() +
                  heavy_entries_[axis].hashes.capacity() * sizeof(KeyedTotals);
  }
  reservation_ = memory_.force_reserve(byte_count);
  pieces_.resize(piece_count);
  std::size_t chunk_count = 0;
  for (const LayerPtr& layer : other_layers_) {
    for (const LayerChunk& chunk : layer->get_chunks()) {
      pieces_[chunk_count++ % piece_count].other_chunks.push_back(
          std::make_shared<const Layer>(std::vector{chunk}));
    }
  }
  return true;
}

std::unique_ptr<AxisSketch> MarginalScan::create_sketch(Axis axis, std::uint32_t top_count) {
  std::vector<const AxisMarginals*> marginals;
  AddressEntries& heavy = heavy_entries_[axis];
  int max_bucket_bits = 0;
  for (const LayerMarginalCache::SegmentPtr& segment : segments_) {
    const AxisMarginals* const term =
        marginals.emplace_back(&segment->find_marginals()->axes[axis]);
    heavy.append_entries(term->get_heavy_entries());
    max_bucket_bits = std::max(max_bucket_bits, term->get_bucket_bits());
  }
  if (segments_.size() > 1) {
    heavy.combine_entries();
  }
  // Without a last degree, no number of buckets avoids a full exchange.
  const std::uint64_t last_degree = find_last_degree(heavy, top_count);
  int bucket_bits = AxisMarginals::kMinBucketBits;
  const auto lacks_margin = [&](std::uint64_t margin) {
    return last_degree > 0 && last_degree < margin * estimate_bucket_degree(marginals, bucket_bits);
  };
  while (bucket_bits < max_bucket_bits && lacks_margin(kBucketMargin)) {
    ++bucket_bits;
  }
  if (lacks_margin(kMinBucketMargin)) {
    return nullptr;
  }
  auto sketch = AxisSketch::from_entries(heavy, axis, top_count, bucket_bits);
  add_light_buckets(marginals, bucket_bits, *sketch);
  return sketch;
}

LinkTotals MarginalScan::scan_piece(std::size_t piece_index, std::span<const LayerPtr> slices) {
  Piece& piece = pieces_[piece_index];
  AddressBatch batch;
  const auto add_links = [&](const LinkColumns& links,
                             PerAxis<AxisSketch::Accumulator>& accumulators) {
    for (const Axis axis : kAxes) {
      add_reduced_links(links, {axis}, batch, accumulators[axis]);
    }
  };
  if (!piece.other_chunks.empty()) {
    auto terms = make_accumulators(sketches_, AxisSketch::Sign::kPositive);
    stream_each_layer(piece.other_chunks,
                      [&](const LinkColumns& links) { add_links(links, terms); });
    std::ranges::for_each(terms, &AxisSketch::Accumulator::flush_counters);
  }
  auto corrections = make_accumulators(sketches_, AxisSketch::Sign::kNegative);
  std::size_t byte_count = 0;
  const LinkTotals totals = stream_repeats(slices, [&](const LinkColumns& repeats) {
    add_links(repeats, corrections);
    for (const Axis axis : kAxes) {
      byte_count += std::span(piece.repeats[axis].emplace_back(copy_with_padding(
                                  AddressProjection{axis}.get_addresses(repeats), repeats.size)))
                        .size_bytes();
    }
  });
  std::ranges::for_each(corrections, &AxisSketch::Accumulator::flush_counters);
  piece.reservation = memory_.force_reserve(byte_count);
  return totals;
}

LinkTotals MarginalScan::get_layer_totals() const {
  LinkTotals totals;
  for (const LayerMarginalCache::SegmentPtr& segment : segments_) {
    totals += segment->find_marginals()->links;
  }
  return totals;
}

MarginalScan::Lookup::Lookup(const MarginalScan& scan, Axis axis, const AddressRangeSet& hashes)
    : scan_(scan), axis_(axis) {
  for (const LayerMarginalCache::SegmentPtr& segment : scan.segments_) {
    segment->find_marginals()->axes[axis].append_light_entries(hashes, entries_);
  }
  std::vector<AddressRange> candidates;
  for (const auto& [hash, totals] : scan.sketches_[axis]->find_candidates(hashes)) {
    entries_.append_entry(hash, totals);
    candidates.push_back({hash, hash});
  }
  AddressRangeSet others = hashes.get_difference(AddressRangeSet(std::move(candidates)));
  if (others.empty()) {
    return;
  }
  const LinkSelector& selector =
      non_candidates_.emplace(AddressProjection{axis}, std::move(others));
  const AddressEntries& heavy = scan.heavy_entries_[axis];
  std::vector<std::uint32_t> addresses(heavy.hashes.size() + kLinkPadding);
  std::ranges::transform(heavy.hashes, addresses.begin(), invert_address_hash);
  for (const std::uint32_t index :
       selector.find_selected_addresses({addresses.data(), heavy.hashes.size()})) {
    entries_.append_entry(heavy.hashes[index], heavy.totals[index]);
  }
}

void MarginalScan::Lookup::search_piece(std::size_t piece_index) {
  if (!non_candidates_) {
    return;
  }
  const Piece& piece = scan_.pieces_[piece_index];
  AddressEntries entries;
  AddressBatch batch;
  stream_each_layer(piece.other_chunks,
                    non_candidates_->filter_batches([&](const LinkColumns& links) {
                      add_reduced_links(links, {axis_}, batch, entries);
                    }));
  for (const std::vector<std::uint32_t>& addresses : piece.repeats[axis_]) {
    for (const std::uint32_t index : non_candidates_->find_selected_addresses(
             {addresses.data(), addresses.size() - kLinkPadding})) {
      entries.append_entry(hash_address(addresses[index]), {.degree = UINT64_MAX});
    }
  }
  entries.combine_entries();
  const std::lock_guard lock(mutex_);
  entries_.append_entries(entries);
}

AddressEntries MarginalScan::Lookup::finish_entries() && {
  entries_.combine_entries();
  return std::move(entries_);
}

}  // namespace trafmat
