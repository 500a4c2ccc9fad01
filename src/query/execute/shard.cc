#include "query/execute/shard.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <mutex>
#include <optional>
#include <utility>

#include "matrix/column_sum.h"
#include "matrix/heavy_links.h"
#include "matrix/packed_links.h"
#include "query/execute/scan_update.h"
#include "query/execute/totals_encoder.h"

namespace trafmat {
namespace {

constexpr std::size_t kMinJobLinkCount = std::size_t{1} << 16;
// A job slices every layer and flushes its counters, which takes as long as scanning 2^16 links
// and a few hundred per layer.
constexpr std::size_t kJobLinksPerLayer = std::size_t{1} << 14;
constexpr std::size_t kDefaultJobLinkCount = std::size_t{1} << 21;
constexpr std::size_t kMaxJobLinkCount = std::size_t{1} << 22;
// Finding a row in a layer takes about as long as a second pass over this many links.
constexpr std::size_t kLinksPerRowSearch = 1024;
constexpr std::size_t kJobFixedBytes = std::size_t{2} << 20;
constexpr std::size_t kBytesPerSample = 72;

constexpr std::size_t kHeavyLinksPerRank = 4;
// With more hashes, a second pass has too many addresses to remember.
constexpr std::uint64_t kMaxCountedHashCount = std::uint64_t{1} << 24;

// Adds the links of the sum of `slices` that pass `filter` to `sketches` and `heavy_links`.
LinkTotals scan_slices(const std::vector<LayerPtr>& slices, const LinkSelector& filter,
                       const PerAxis<std::shared_ptr<AxisSketch>>& sketches,
                       std::uint32_t prefix_mask, HeavyLinks& heavy_links) {
  if (slices.empty()) {
    return {};
  }
  std::vector<std::pair<Axis, AxisSketch::Accumulator>> accumulators;
  for (const Axis axis : kAxes) {
    if (sketches[axis]) {
      accumulators.emplace_back(axis, AxisSketch::Accumulator(*sketches[axis]));
    }
  }
  LinkTotals totals;
  AddressBatch addresses;
  const auto add_links = [&](const LinkColumns& links) {
    const LinkTotals batch_totals = compute_link_totals(links);
    totals += batch_totals;
    if (!accumulators.empty() && batch_totals.max_link_packets > heavy_links.get_threshold()) {
      heavy_links.add_links(links);
    }
    for (auto& [axis, accumulator] : accumulators) {
      add_reduced_links(links, {axis, prefix_mask}, addresses, accumulator);
    }
  };
  stream_column_sum(slices, filter.filter_batches(add_links));
  for (auto& [axis, accumulator] : accumulators) {
    accumulator.flush_counters();
  }
  return totals;
}

template <typename SketchPtr>
std::size_t count_sketch_bytes(const PerAxis<SketchPtr>& sketches) {
  std::size_t byte_count = 0;
  for (const SketchPtr& sketch : sketches) {
    byte_count += sketch ? sketch->get_memory_bytes() : 0;
  }
  return byte_count;
}

// Adds the selected candidates of `sketch` to `counted`, and sends them to `add_messages`. Returns
// the hashes that remain.
AddressRangeSet encode_candidates(const AxisSketch* sketch, Axis axis, const ExchangeRound& round,
                                  CountedAddresses& counted, const MessageSink& add_messages) {
  const AddressRangeSet& selected = round.selected_hashes[axis];
  // Removing candidates from a single range would only make it slower to match.
  const std::span<const AddressRange> ranges = selected.get_ranges();
  if (sketch == nullptr || (ranges.size() == 1 && ranges[0].first != ranges[0].last)) {
    return selected;
  }
  TotalsEncoder encoder(axis, round.partition_boundaries);
  std::vector<AddressRange> encoded;
  for (const auto& [hash, totals] : sketch->find_candidates(selected)) {
    encoder.add_totals(hash, totals);
    counted.add_totals(hash, totals);
    encoded.push_back({hash, hash});
  }
  add_messages(std::move(encoder).finish_messages());
  return selected.get_difference(AddressRangeSet(std::move(encoded)));
}

// Encodes the selected totals of one axis for one job.
class SliceEncoder {
 public:
  // Also adds the totals to `counted`, if it is set.
  SliceEncoder(const LinkSelector& selector, AddressProjection projection,
               const ExchangeRound& round, CountedAddresses* counted)
      : selector_(selector), projection_(projection), round_(round), counted_(counted) {}

  // Adds links that occur in no other call.
  void add_distinct_links(const LinkColumns& links) {
    if (selector_.get_accepted().is_full()) {
      encode_links(links);
      return;
    }
    selector_.append_selected_links(links, selected_);
    LinkColumns selected = selected_.get_links();
    selected.extra_packet_count = links.extra_packet_count;
    encode_links(selected);
    selected_.set_size(0);
  }

  // Adds links that other calls may repeat. The selected ones are kept until finish_messages().
  void add_repeated_links(const LinkColumns& links) {
    selector_.append_selected_links(links, selected_);
  }

  void finish_messages(const MessageSink& add_messages) {
    DuplicateFinder finder;
    stream_distinct_links(selected_, finder,
                          [this](const LinkColumns& links) { encode_links(links); });
    if (encoder_) {
      add_messages(std::move(*encoder_).finish_messages());
    }
  }

 private:
  void encode_links(const LinkColumns& links) {
    if (links.size == 0) {
      return;
    }
    if (!encoder_) {
      encoder_.emplace(projection_.axis, round_.partition_boundaries);
    }
    add_reduced_links(links, projection_, addresses_, *encoder_);
    if (counted_ != nullptr) {
      add_reduced_links(links, projection_, addresses_, *counted_);
    }
  }

  AddressBatch addresses_;
  std::optional<TotalsEncoder> encoder_;
  const LinkSelector& selector_;
  AddressProjection projection_;
  const ExchangeRound& round_;
  CountedAddresses* counted_;
  ColumnBuffer selected_;
};

std::uint64_t count_hashes(const AddressRangeSet& hashes) {
  std::uint64_t hash_count = 0;
  for (const AddressRange range : hashes.get_ranges()) {
    hash_count += range.last - range.first;
  }
  return hash_count;
}

// Whether `selector` accepts so many hashes that summing the layers before selecting is faster.
bool is_dense(const LinkSelector& selector) {
  constexpr std::uint64_t kMinDenseHashCount = std::uint64_t{1} << 28;
  return count_hashes(selector.get_accepted()) >= kMinDenseHashCount;
}

// Returns the keys of each row or prefix whose hash is in `hashes`, or nullopt if there are more
// than `max_count` hashes.
std::optional<std::vector<KeyRange>> list_rows(const AddressRangeSet& hashes,
                                               std::uint32_t prefix_mask, std::size_t max_count) {
  if (count_hashes(hashes) + hashes.get_ranges().size() > max_count) {
    return std::nullopt;
  }
  std::vector<KeyRange> rows;
  for (const AddressRange range : hashes.get_ranges()) {
    for (std::uint64_t hash = range.first; hash <= range.last; ++hash) {
      if (const std::uint32_t prefix = invert_address_hash(hash); (prefix & ~prefix_mask) == 0) {
        rows.push_back(
            {make_link_key(prefix, 0), make_link_key(prefix | ~prefix_mask, UINT32_MAX)});
      }
    }
  }
  return rows;
}

}  // namespace

std::size_t estimate_scan_bytes(const MemoryBudget& memory, std::uint64_t packet_count) {
  constexpr std::uint64_t kBytesPerPacket = 4;
  constexpr std::size_t kMinConcurrentScanCount = 32;
  constexpr std::size_t kMaxBytes = std::size_t{8} << 20;
  return std::min({packet_count * kBytesPerPacket,
                   memory.get_limit_bytes() / kMinConcurrentScanCount, kMaxBytes});
}

Shard::Shard(std::vector<LayerPtr> layers, const QueryOptions& options, JobContext context,
             Deferral* deferral, ScanCache* cache, const Cut& cut)
    : ShardBase(context, deferral),
      layers_(std::move(layers)),
      options_(options),
      prefix_mask_(get_prefix_mask(options.group_prefix_length)),
      stored_link_count_(count_stored_links(layers_)),
      filters_{LinkSelector(kSourceAxis, options.source_filter),
               LinkSelector(kDestinationAxis, options.destination_filter)},
      cache_(cache),
      history_key_(ContenderHistory::make_key(cut, options)) {
  if (cache != nullptr &&
      (!options.source_filter.empty() || !options.destination_filter.empty() ||
       options.count_unique_addresses || std::ranges::any_of(layers_, is_spilled))) {
    cache_ = nullptr;
  }
  std::ranges::partition(std::ranges::partition(layers_, std::not_fn(is_flat_or_spilled)),
                         std::not_fn(is_spilled));
}

Task<Result<ShardReport>> Shard::scan_links() {
  std::optional<ShardReport> report;
  if (keeps_state()) {
    TRAFMAT_CO_TRY(co_await update_cached_scan(report));
  }
  if (!report) {
    TRAFMAT_CO_TRY(co_await scan_all_links(report));
  }
  TRAFMAT_CHECK(report.has_value());
  if (report->links.packet_count > kMaxPackedTotals.packets) {
    co_return make_error(ErrorCode::kTooLarge,
                         "packet_count={} on one node exceeds the limit of {}",
                         report->links.packet_count, kMaxPackedTotals.packets);
  }
  prepare_exchange(stored_link_count_, std::ranges::any_of(layers_, is_spilled), *report);
  co_return std::move(*report);
}

std::vector<AddressHash> Shard::get_contenders(Axis axis) const {
  return cache_ == nullptr ? std::vector<AddressHash>()
                           : cache_->get_contender_history().get_contenders(history_key_, axis);
}

Task<Status> Shard::update_cached_scan(std::optional<ShardReport>& report) {
  std::optional<ScanCache::Base> base =
      cache_->find_base(layers_, options_.top_count, prefix_mask_);
  if (!base) {
    co_return Status{};
  }
  const ScanStatePtr base_state = base->state;
  const bool replaces_base = !base->layers.removed.empty();
  base_state_ = base_state;
  std::optional<ScanUpdate> update;
  const auto prepare_update = [&] {
    create_pieces(base->relative_cost);
    sketch_reservation_ = context_.memory.force_reserve(count_sketch_bytes(base_state->sketches));
    const std::uint32_t top_count = base_state->sketches[kSourceAxis]->get_top_count();
    update.emplace(std::move(*base), kHeavyLinksPerRank * top_count);
    return true;
  };
  const auto finish_update = [&] {
    if (replaces_base) {
      cache_->replace_state(base_state, nullptr);
    }
    if (std::optional<ScanState> state = std::move(*update).finish_update()) {
      report = finish_scan(std::move(*state));
    }
    update.reset();
  };
  const auto update_piece = [&](Piece& piece) -> Status {
    TRAFMAT_ASSIGN(piece.shared_slices, update->update_range(piece.key_range));
    return {};
  };
  co_return co_await run_pass({prepare_update, update_piece, finish_update});
}

Task<Status> Shard::scan_all_links(std::optional<ShardReport>& report) {
  PerAxis<std::shared_ptr<AxisSketch>> sketches;
  const auto prepare_scan = [&] {
    create_pieces();
    sketches = create_sketches();
    return true;
  };
  LinkTotals links;
  std::uint64_t unfiltered_packet_count = 0;
  HeavyLinks heavy_links(kHeavyLinksPerRank * options_.top_count);
  std::mutex mutex;
  const auto scan_piece = [&](Piece& piece) -> Status {
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> slices, load_slices(piece));
    std::unique_lock lock(mutex);
    HeavyLinks job_heavy_links = heavy_links.fork_links();
    lock.unlock();
    const std::vector<LayerPtr> selected = preselect_links(piece, slices);
    const LinkTotals totals =
        scan_slices(selected, filters_[kDestinationAxis], sketches, prefix_mask_, job_heavy_links);
    piece.has_duplicates = totals.link_count != count_stored_links(selected);
    piece.is_selected = totals.link_count != 0;
    const bool is_unfiltered = piece.is_selected && options_.destination_filter.empty();
    const std::uint64_t packet_count =
        is_unfiltered ? totals.packet_count : count_layer_packets(slices);
    lock.lock();
    heavy_links.merge_links(job_heavy_links);
    links += totals;
    unfiltered_packet_count += packet_count;
    return {};
  };
  const auto make_report = [&] {
    // The initializers run in order, so the bound includes the links that the extraction discards.
    report = finish_scan(
        {.links = links,
         .sketches = {std::move(sketches[kSourceAxis]), std::move(sketches[kDestinationAxis])},
         .heavy_links = heavy_links.extract_links(),
         .unlisted_link_bound = heavy_links.get_discarded_bound()});
    report->unfiltered_packet_count = unfiltered_packet_count;
  };
  co_return co_await run_pass({prepare_scan, scan_piece, make_report});
}

ShardReport Shard::finish_scan(ScanState state) {
  const std::uint64_t link_count = state.links.link_count;
  ShardReport report{.unfiltered_packet_count = state.links.packet_count, .links = state.links};
  for (const Axis axis : kAxes) {
    if (const AxisSketch* const sketch = state.sketches[axis].get()) {
      report.bounds[axis] = sketch->compute_bounds(state.heavy_links, get_contenders(axis));
      sketches_[axis] = sketch->copy_candidates();
    } else {
      report.bounds[axis].residual_bound = {state.links.packet_count, link_count};
      report.dominant_link_counts[axis] = dominant_shares_[axis] * link_count;
    }
  }
  sketch_reservation_.shrink_to(count_sketch_bytes(sketches_));
  // With more packets, the counts of the heavy links may be incomplete.
  if (keeps_state() && sketches_[kSourceAxis] && sketches_[kDestinationAxis] &&
      state.links.packet_count <= UINT32_MAX) {
    const auto cached = std::make_shared<const ScanState>(std::move(state));
    cached_state_ = cached;
    cache_->insert_state(layers_, cached);
  }
  return report;
}

// The choice is per selected range, not per part of it between candidates. Otherwise each chosen
// address would split a bucket further, and its small addresses would soon fill the history.
void Shard::remember_contenders(const ExchangeRound& round,
                                const PerAxis<CountedAddresses>& counted) {
  const ScanStatePtr cached = cached_state_.lock();
  const auto promoted = cached ? std::make_shared<ScanState>(*cached) : nullptr;
  ContenderHistory& history = cache_->get_contender_history();
  for (const Axis axis : kAxes) {
    const std::vector<KeyedTotals> addresses =
        counted[axis].choose_contenders(round.selected_hashes[axis]);
    std::vector<AddressHash> hashes(addresses.size());
    std::ranges::transform(addresses, hashes.begin(), &KeyedTotals::key);
    history.add_contenders(history_key_, axis, hashes);
    if (promoted && !cached->sketches[axis]->has_candidates(hashes)) {
      promoted->sketches[axis] = cached->sketches[axis]->promote_addresses(
          history.get_contenders(history_key_, axis), addresses);
    }
  }
  cache_->replace_state(cached, promoted);
  cached_state_ = promoted;
}

Task<Status> Shard::encode_totals(const ExchangeRound& round, MessageSink add_messages) {
  std::vector<LinkSelector> selectors;
  PerAxis<CountedAddresses> counted;
  const bool counts_addresses =
      cache_ != nullptr && std::ranges::all_of(round.selected_hashes, [](const auto& hashes) {
        return count_hashes(hashes) <= kMaxCountedHashCount;
      });
  std::mutex mutex;
  const auto encode_piece = [&](Piece& piece) -> Status {
    if (!piece.is_selected) {
      return {};
    }
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> slices, load_slices(piece));
    PerAxis<CountedAddresses> job_counted;
    const auto make_encoder = [&](Axis axis) {
      return SliceEncoder(selectors[axis], get_projection(axis), round,
                          counts_addresses ? &job_counted[axis] : nullptr);
    };
    PerAxis<SliceEncoder> encoders = {make_encoder(kSourceAxis), make_encoder(kDestinationAxis)};
    const auto make_consumer = [&](auto add_links) {
      return filters_[kDestinationAxis].filter_batches(
          [&encoders, add_links](const LinkColumns& links) {
            for (SliceEncoder& encoder : encoders) {
              (encoder.*add_links)(links);
            }
          });
    };
    const std::vector<LayerPtr> selected = preselect_links(piece, slices);
    if (std::ranges::none_of(selectors, is_dense)) {
      stream_matching_links(selected,
                            {selectors[kSourceAxis].get_bloom_filter(),
                             selectors[kDestinationAxis].get_bloom_filter()},
                            make_consumer(&SliceEncoder::add_repeated_links));
    } else if (piece.has_duplicates) {
      stream_column_sum(selected, make_consumer(&SliceEncoder::add_distinct_links));
    } else {
      stream_each_layer(selected, make_consumer(&SliceEncoder::add_distinct_links));
    }
    for (SliceEncoder& encoder : encoders) {
      encoder.finish_messages(add_messages);
    }
    const std::lock_guard lock(mutex);
    for (const Axis axis : kAxes) {
      counted[axis].merge_addresses(job_counted[axis]);
    }
    return {};
  };
  const auto create_selectors = [&] {
    for (const Axis axis : kAxes) {
      selectors.emplace_back(
          get_projection(axis),
          encode_candidates(sketches_[axis].get(), axis, round, counted[axis], add_messages));
    }
    if (!selectors[kDestinationAxis].get_accepted().empty()) {
      return true;
    }
    std::optional<Piece> rows = search_rows(selectors[kSourceAxis].get_accepted());
    return !rows || !encode_piece(*rows).ok();
  };
  const auto update_cache = [&] {
    if (counts_addresses) {
      remember_contenders(round, counted);
    } else if (cache_ != nullptr) {
      // The bounds were loose, so the next scan should choose its candidates from a new sample.
      cache_->replace_state(base_state_.lock(), nullptr);
      cache_->replace_state(cached_state_.lock(), nullptr);
    }
  };
  co_return co_await run_pass({create_selectors, encode_piece, update_cache});
}

std::vector<LayerPtr> Shard::preselect_links(const Piece& piece,
                                             const std::vector<LayerPtr>& slices) const {
  if (!piece.is_selected) {
    return {};
  }
  return is_dense(filters_[kDestinationAxis]) ? slices
                                              : filters_[kDestinationAxis].select_links(slices);
}

std::optional<Shard::Piece> Shard::search_rows(const AddressRangeSet& hashes) const {
  if (hashes.empty()) {
    return Piece{.is_selected = false};
  }
  if (!options_.source_filter.empty() || std::ranges::any_of(layers_, is_spilled)) {
    return std::nullopt;
  }
  const std::optional<std::vector<KeyRange>> rows = list_rows(
      hashes, prefix_mask_, stored_link_count_ / (kLinksPerRowSearch * (layers_.size() + 1)));
  if (!rows) {
    return std::nullopt;
  }
  Piece piece;
  for (const KeyRange row : *rows) {
    std::ranges::move(slice_key_range(layers_, row).value(),
                      std::back_inserter(piece.shared_slices));
  }
  piece.is_selected = !piece.shared_slices.empty();
  if (count_stored_links(piece.shared_slices) > kMinJobLinkCount) {
    return std::nullopt;
  }
  return piece;
}

// Besides tables and buffers, a job holds the links that it selects, and a copy of those that it
// filters or reads from a spill file.
std::size_t Shard::get_job_bytes_per_link() const {
  const bool copies_links =
      !options_.destination_filter.empty() || std::ranges::any_of(layers_, is_spilled);
  return (copies_links ? 2 : 1) * kBytesPerLink;
}

void Shard::create_pieces(double relative_cost) {
  pieces_.clear();
  const std::size_t job_bytes =
      context_.memory.get_limit_bytes() / kMemoryLimitDivisor / context_.workers.get_thread_count();
  const auto efficient_link_count = static_cast<std::size_t>(
      std::clamp(layers_.size() * kJobLinksPerLayer, kDefaultJobLinkCount, kMaxJobLinkCount) /
      relative_cost);
  const std::size_t max_link_count =
      std::clamp(job_bytes / get_job_bytes_per_link(), kMinJobLinkCount, efficient_link_count);
  // The margin keeps the error of the sample from leaving a small last piece.
  const std::size_t job_count = stored_link_count_ / max_link_count + 1;
  const std::size_t job_link_count =
      job_count == 1 ? max_link_count : stored_link_count_ / job_count * 33 / 32;
  // Keys are ordered by source, so the source filter only divides the pieces further.
  const AddressRangeSet& sources = filters_[kSourceAxis].get_accepted();
  std::vector<LinkKey> first_keys;
  for (const KeyRange key_range : partition_key_space(layers_, job_link_count)) {
    first_keys.push_back(key_range.first);
  }
  for (const auto [first, last] : sources.get_ranges()) {
    first_keys.push_back(make_link_key(first, 0));
    first_keys.push_back(make_link_key(last + 1, 0));  // Wraps to 0, which is a first key anyway.
  }
  std::ranges::sort(first_keys);
  first_keys.erase(std::unique(first_keys.begin(), first_keys.end()), first_keys.end());
  for (std::size_t index = 0; index < first_keys.size(); ++index) {
    const LinkKey first_key = first_keys[index];
    pieces_.push_back({.key_range = {first_key, first_keys[(index + 1) % first_keys.size()] - 1},
                       .is_selected = sources.contains(get_source(first_key))});
  }
}

PerAxis<std::shared_ptr<AxisSketch>> Shard::create_sketches() {
  PerAxis<std::shared_ptr<AxisSketch>> sketches;
  if (options_.top_count > AxisSketch::kMaxTopCount || options_.count_unique_addresses) {
    return sketches;
  }
  // A common sample with a scan would have too few of the other links.
  const auto flat_begin = std::ranges::find_if(layers_, is_flat_or_spilled);
  std::vector<LinkSample> samples;
  std::size_t sample_size = 0;
  for (const std::span<const LayerPtr> layers :
       {std::span(layers_.begin(), flat_begin), std::span(flat_begin, layers_.end())}) {
    const std::size_t stride =
        std::max(AxisSketch::choose_sample_stride(count_stored_links(layers), options_.top_count),
                 std::ranges::any_of(layers, is_spilled) ? PackedLinks::kBlockLinkCount : 1);
    samples.push_back({sample_keys(layers, stride), stride});
    for (const LinkSelector& filter : filters_) {
      filter.erase_rejected_keys(samples.back().keys);
    }
    sample_size += samples.back().keys.size();
  }
  const MemoryReservation scratch = context_.memory.force_reserve(sample_size * kBytesPerSample);
  for (const Axis axis : kAxes) {
    AxisSketch::Choice choice = AxisSketch::from_samples(samples, get_contenders(axis),
                                                         get_projection(axis), options_.top_count);
    sketches[axis] = std::move(choice.sketch);
    dominant_shares_[axis] = choice.dominant_share;
  }
  sketch_reservation_ = context_.memory.force_reserve(count_sketch_bytes(sketches));
  return sketches;
}

Result<std::vector<LayerPtr>> Shard::load_slices(Piece& piece) const {
  const KeyRange range = piece.key_range;
  const auto spilled_begin = std::ranges::find_if(layers_, is_spilled);
  std::vector<LayerPtr>& shared = piece.shared_slices;
  if (shared.empty()) {
    TRAFMAT_ASSIGN(shared, slice_key_range({layers_.begin(), spilled_begin}, range));
  }
  TRAFMAT_ASSIGN(auto slices, slice_key_range({spilled_begin, layers_.end()}, range));
  slices.insert(slices.end(), shared.begin(), shared.end());
  return slices;
}

Task<Status> Shard::run_pass(Pass pass) {
  std::atomic<std::size_t> visited_count = 0;
  Status status;
  std::mutex mutex;
  const auto run_job = [&](std::size_t index) {
    if (!check_passes()) {
      cancel_passes();
      return;
    }
    const MemoryReservation scratch = context_.memory.force_reserve(
        kJobFixedBytes + stored_link_count_ / pieces_.size() * get_job_bytes_per_link());
    if (const Status visited = pass.visit_piece(pieces_[index]); visited.ok()) {
      if (++visited_count == pieces_.size()) {
        pass.finish_pass();
      }
    } else {
      const std::lock_guard lock(mutex);
      status = visited;
      cancel_passes();
    }
  };
  // Each job waits in the workers' queue, so the pass over a small shard is a single job.
  const std::size_t job_count = co_await context_.workers.run(context_.priority, [&] {
    std::size_t piece_count = pass.prepare_pass() ? pieces_.size() : 0;
    if (piece_count == 0) {
      pass.finish_pass();
    } else if (piece_count == 1) {
      run_job(--piece_count);
    }
    return piece_count;
  });
  co_await run_jobs(job_count, run_job);
  co_return status.ok() ? check_passes() : status;
}

}  // namespace trafmat
