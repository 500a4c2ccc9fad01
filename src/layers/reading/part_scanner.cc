#include "layers/reading/part_scanner.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "layers/cascade/parallel_layers.h"
#include "layers/reading/frame_sum.h"

namespace trafmat {
namespace {

// Enough for the manifests of a large range of a fast feed.
constexpr std::size_t kLogReadBytes = std::size_t{512} << 10;
// All scans get this fraction of the budget.
constexpr std::size_t kMemoryShareDivisor = 6;

}  // namespace

PartScanner::PartScanner(ServiceContext& context, LogService& log, PartReader& parts,
                         LayerStore& cache, std::uint64_t packet_capacity,
                         prometheus::Counter& scanned_packets)
    : context_(context),
      reader_(log, kLogReadBytes),
      parts_(parts),
      cache_(cache),
      running_bytes_(context.memory.get_limit_bytes() / kMemoryShareDivisor),
      running_packets_(packet_capacity),
      max_series_packet_count_(packet_capacity),
      scanned_packets_(scanned_packets) {}

Task<Result<std::vector<LayerPtr>>> PartScanner::scan_parts(LayerKey key, Priority priority) {
  LayerCover cover = cache_.find_cover(key);
  if (!cover.gaps.empty()) {
    TRAFMAT_CO_TRY(co_await running_bytes_.run_task(
        ScanReader::kMaxManifestBytes,
        scan_gaps(std::exchange(cover.gaps, {}), priority, cover.layers), priority));
  }
  co_return co_await restrict_cover(context_.workers, priority, std::move(cover));
}

std::vector<PartScanner::Series> PartScanner::list_series(
    const std::vector<PartReader::ManifestPtr>& manifests, const LayerKey& key,
    std::uint64_t max_packet_count) {
  std::vector<Series> all_series;
  for (const PartReader::ManifestPtr& manifest : manifests) {
    const OffsetRange range = intersect_ranges(manifest->valid, key.range);
    for (const ManifestEntry& part : manifest->parts) {
      if ((part.tiles & key.tiles).none()) {
        continue;
      }
      auto series = std::ranges::find_if(all_series, [&](const Series& candidate) {
        return candidate.key.range.end == range.begin && candidate.key.tiles == part.tiles &&
               estimate_packet_count(
                   {key.feed, {candidate.key.range.begin, range.end}, part.tiles}) <=
                   max_packet_count;
      });
      if (series == all_series.end()) {
        series = all_series.insert(series, Series{.key = {key.feed, range, part.tiles, key.stamp}});
      }
      series->key.range.end = range.end;
      series->manifests.push_back(manifest);
    }
  }
  return all_series;
}

Task<Status> PartScanner::scan_gaps(std::vector<LayerKey> gaps, Priority priority,
                                    std::vector<LayerPtr>& layers) {
  for (const LayerKey& gap : gaps) {
    TRAFMAT_CO_TRY(co_await scan_gap(gap, priority, layers));
  }
  co_return Status{};
}

Task<Status> PartScanner::scan_gap(LayerKey gap, Priority priority, std::vector<LayerPtr>& layers) {
  while (!gap.range.empty()) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    TRAFMAT_CO_ASSIGN(const ScanInput input,
                      co_await running_reads_.run_task({gap.feed, gap.range},
                                                       reader_.read_input(gap.feed, gap.range)));
    std::vector<Task<Result<LayerPtr>>> reads;
    for (Series& series : list_series(input.manifests, gap, max_series_packet_count_)) {
      reads.push_back(read_tiles(std::move(series), gap.tiles, priority));
    }
    // These frames are few, and nearly always small.
    for (const FrameRun& run : input.runs) {
      reads.push_back(is_small_scan(gap.range)
                          ? read_shared_run(gap, run, priority)
                          : context_.workers.run(priority, [&] {
                              return sum_frames(run.frames, run.range, gap.tiles);
                            }));
    }
    for (Result<LayerPtr>& layer : co_await gather_results(std::move(reads))) {
      TRAFMAT_CO_ASSIGN(layers.emplace_back(), std::move(layer));
    }
    gap.range.begin = input.valid_end;
  }
  co_return Status{};
}

Task<Result<LayerPtr>> PartScanner::read_shared_run(const LayerKey& gap, const FrameRun& run,
                                                    Priority priority) {
  const LayerKey key{gap.feed, run.range, get_all_tiles(), gap.stamp};
  const auto sum_run = [this, key, &run]() -> Result<LayerPtr> {
    if (LayerPtr cached = cache_.find_layer(key)) {
      return cached;
    }
    TRAFMAT_ASSIGN(LayerPtr sum, sum_frames(run.frames, run.range));
    return cache_.insert_layer(key, std::move(sum));
  };
  TRAFMAT_CO_ASSIGN(LayerPtr layer, co_await running_series_.run_task(
                                        key, context_.workers.run(priority, sum_run)));
  co_return co_await sum_in_parallel(context_.workers, priority, {layer}, {.tiles = gap.tiles});
}

Task<Result<LayerPtr>> PartScanner::read_tiles(Series series, TileSet tiles, Priority priority) {
  Task<Result<LayerPtr>> decode = running_packets_.run_task(
      estimate_packet_count(series.key), decode_series(series, priority), priority);
  TRAFMAT_CO_ASSIGN(LayerPtr layer,
                    co_await running_series_.run_task(series.key, std::move(decode)));
  if (is_subset(series.key.tiles, tiles)) {
    co_return layer;
  }
  co_return co_await sum_in_parallel(context_.workers, priority, {layer}, {.tiles = tiles});
}

Task<Result<LayerPtr>> PartScanner::decode_series(const Series& series, Priority priority) {
  TRAFMAT_CO_TRY(check_not_cancelled());
  if (LayerPtr cached = cache_.find_layer(series.key)) {
    co_return cached;
  }
  TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                    co_await parts_.decode_frames(series.manifests, series.key, priority));
  TRAFMAT_CO_ASSIGN(LayerPtr sum,
                    co_await sum_in_parallel(context_.workers, priority, std::move(layers)));
  scanned_packets_.Increment(static_cast<double>(estimate_packet_count(series.key)));
  co_return cache_.insert_layer(series.key, std::move(sum));
}

}  // namespace trafmat
