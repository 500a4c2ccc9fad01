#include "query/explore/prefix_scan.h"

#include <mutex>
#include <numeric>
#include <utility>

#include "layers/cascade/parallel_layers.h"
#include "matrix/column_sum.h"
#include "matrix/link_selector.h"
#include "query/explore/link_transform.h"
#include "query/explore/scan_jobs.h"

namespace trafmat {
namespace {

using Layers = std::vector<LayerPtr>;

constexpr std::size_t kMaxJobLinkCount = std::size_t{1} << 19;

// Accumulates the PrefixTraffic of one axis from disjoint key ranges. Thread-safe.
class TrafficAccumulator {
 public:
  TrafficAccumulator(Axis axis, AddressPrefix prefix, std::size_t feed_count,
                     std::size_t top_link_count)
      : selector_(axis, {.included = {prefix}}),
        traffic_{.feed_totals = std::vector<LinkTotals>(feed_count)},
        top_links_(top_link_count) {}

  // Counts the selected links of one feed's `slices` and appends them to `selected`.
  void add_feed_links(std::size_t feed_index, const Layers& slices, Layers& selected) {
    const Layers links = selector_.select_links(slices);
    if (count_stored_links(links) == 0) {
      return;
    }
    selected.insert(selected.end(), links.begin(), links.end());
    LinkTotals totals;
    stream_link_sum(links, LinkOrder::kAny,
                    [&](const LinkBatch& batch) { totals += compute_link_totals(batch); });
    const std::lock_guard lock(mutex_);
    traffic_.feed_totals[feed_index] += totals;
  }

  // `selected` has the selected links of all feeds in one key range.
  void add_merged_links(const Layers& selected) {
    std::unique_lock lock(mutex_);
    TopSelector top_links = top_links_.fork_selector();
    lock.unlock();
    LinkTotals totals;
    stream_link_sum(selected, LinkOrder::kAny, [&](const LinkBatch& batch) {
      totals += compute_link_totals(batch);
      for (std::size_t index = 0; index < batch.size; ++index) {
        top_links.offer_entry({batch.keys[index], batch.counts[index]});
      }
    });
    lock.lock();
    traffic_.totals += totals;
    top_links_.merge_selector(top_links);
  }

  PrefixTraffic finish_traffic() {
    traffic_.top_links = top_links_.get_entries();
    return std::move(traffic_);
  }

 private:
  const LinkSelector selector_;
  std::mutex mutex_;
  PrefixTraffic traffic_;
  TopSelector top_links_;
};

// Returns the number of packets in `range`.
Result<std::uint64_t> scan_key_range(const std::vector<Layers>& layers_by_feed, KeyRange range,
                                     PerAxis<TrafficAccumulator>& accumulators) {
  std::uint64_t packet_count = 0;
  PerAxis<Layers> selected;
  for (std::size_t feed_index = 0; feed_index < layers_by_feed.size(); ++feed_index) {
    TRAFMAT_ASSIGN(const Layers slices, slice_key_range(layers_by_feed[feed_index], range));
    packet_count += count_layer_packets(slices);
    for (const Axis axis : kAxes) {
      accumulators[axis].add_feed_links(feed_index, slices, selected[axis]);
    }
  }
  for (const Axis axis : kAxes) {
    accumulators[axis].add_merged_links(selected[axis]);
  }
  return packet_count;
}

}  // namespace

Task<Result<PrefixScan>> scan_prefix(std::vector<Layers> layers_by_feed, AddressPrefix prefix,
                                     std::size_t top_link_count, JobContext context) {
  const Layers all_layers = flatten_layers(layers_by_feed);
  const std::vector<KeyRange> ranges =
      co_await plan_scan_jobs(all_layers, kMaxJobLinkCount, context);
  const std::size_t job_bytes = count_stored_links(all_layers) / ranges.size() * kScanBytesPerLink;
  PerAxis<TrafficAccumulator> accumulators = {
      TrafficAccumulator(kSourceAxis, prefix, layers_by_feed.size(), top_link_count),
      TrafficAccumulator(kDestinationAxis, prefix, layers_by_feed.size(), top_link_count)};
  const auto run_job = [&](std::size_t index) -> Result<std::uint64_t> {
    TRAFMAT_TRY(check_not_cancelled());
    const MemoryReservation scratch = context.memory.force_reserve(job_bytes);
    return scan_key_range(layers_by_feed, ranges[index], accumulators);
  };
  TRAFMAT_CO_ASSIGN(const std::vector<std::uint64_t> packet_counts,
                    co_await map_in_parallel<std::uint64_t>(context.workers, context.priority,
                                                            ranges.size(), run_job));
  co_return co_await context.workers.run(context.priority, [&] {
    return PrefixScan{std::reduce(packet_counts.begin(), packet_counts.end()),
                      {accumulators[kSourceAxis].finish_traffic(),
                       accumulators[kDestinationAxis].finish_traffic()}};
  });
}

}  // namespace trafmat
