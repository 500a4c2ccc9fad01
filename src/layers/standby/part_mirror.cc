#include "layers/standby/part_mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "block/codec/layer_codec.h"
#include "block/frame/frame_part.h"
#include "common/tile_runs.h"
#include "matrix/layer_sum.h"
#include "matrix/tile_split.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// The parts of a few frames are in flight or lost when an owner fails. A mirror that lacks more,
// and over half of a range, leaves it to the scanners, which share the work.
constexpr std::uint64_t kMaxMissingPacketCount = std::uint64_t{1} << 23;
// The decoded parts and their sum, relative to the encoded parts.
constexpr std::size_t kDecodedSizeFactor = 4;

std::uint64_t count_offsets(const std::vector<OffsetRange>& ranges) {
  std::uint64_t offset_count = 0;
  for (const OffsetRange range : ranges) {
    offset_count += range.size();
  }
  return offset_count;
}

}  // namespace

PartMirror::PartMirror(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
                       PartReader& reader, PartService& parts)
    : context_(context),
      reader_(reader),
      parts_(parts),
      store_(context.memory, get_memory_share(context.memory, config.mirror_memory_fraction)),
      sums_(context.memory,
            {.limit_bytes = get_memory_share(context.memory, config.mirror_memory_fraction) / 2,
             .pool = MemoryPool::kScans}),
      decoded_bytes_(context.metrics.get_counter("tile_mirror_decoded_bytes_total",
                                                 "Bytes of mirrored parts that were decoded.")),
      fetched_parts_(context.metrics.get_counter(
          "tile_mirror_fetched_parts_total", "Parts that this mirror lacked, and had to read.")) {
  RpcServer& server = cluster.get_rpc_server();
  server.register_handler(kMirrorPushMethod, std::bind_front(&PartMirror::handle_push, this));
  server.register_handler(kMirrorReadMethod,
                          [this](auto request) { return handle_read(std::move(request.message)); });
}

void PartMirror::record_commit(const wire::TileFragment& notice) {
  if (const auto& checksums = notice.part().data_checksums(); !checksums.empty()) {
    store_.record_commit({notice.feed(),
                          from_wire(notice.range()),
                          notice.part().attempt(),
                          notice.generation(),
                          {checksums.begin(), checksums.end()}});
  }
}

Task<RpcResult<wire::MirrorPushResponse>> PartMirror::handle_push(
    RpcRequest<wire::MirrorPushRequest> request) {
  if (request.message.parts_size() != std::ssize(request.attachments)) {
    co_return make_error(ErrorCode::kInvalidArgument, "push has attachment_count={}, expected {}",
                         request.attachments.size(), request.message.parts_size());
  }
  auto bytes = request.attachments.begin();
  for (const wire::MirrorPushRequest::Part& part : request.message.parts()) {
    store_.insert_part({part.feed(), part.valid_begin(), part.attempt(), part.index()},
                       std::move(*bytes++));
  }
  co_return wire::MirrorPushResponse();
}

Task<RpcResult<wire::MirrorReadResponse>> PartMirror::handle_read(wire::MirrorReadRequest request) {
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_runs(request.tiles()));
  std::vector<LayerKey> keys;
  std::vector<std::uint32_t> range_indexes;
  std::uint64_t packet_count = 0;
  for (int index = 0; index < request.ranges_size(); ++index) {
    const wire::MirrorReadRequest::Range& entry = request.ranges(index);
    const LayerKey key{entry.feed(), from_wire(entry.range()), tiles};
    packet_count += estimate_packet_count(key);
    if (key.feed >= kMaxFeedCount || key.range.begin >= key.range.end || tiles.none() ||
        key.range.size() > get_window_size(kMaxMirrorRangeLevel) ||
        packet_count > kMaxMirrorReadPacketCount || keys.size() == kMaxMirrorReadRangeCount) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "range [{}, {}) of feed={} is invalid or exceeds the limits of a read",
                           key.range.begin, key.range.end, key.feed);
    }
    if (entry.generation() == sums_.get_generation(key.feed)) {
      keys.push_back(key);
      range_indexes.push_back(index);
    }
  }
  Attachments encoded_layers(keys.size());
  co_await visit_layers(
      keys, request.is_background() ? Priority::kBackgroundQuery : Priority::kQuery,
      [&](std::size_t index, const LayerPtr& layer) {
        encoded_layers[index] = charge_bytes(context_.memory, encode_layer(*layer));
      });
  RpcResponse<wire::MirrorReadResponse> response;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (!encoded_layers[index].empty()) {
      response.message.add_range_indexes(range_indexes[index]);
      response.attachments.push_back(std::move(encoded_layers[index]));
    }
  }
  co_return response;
}

Task<std::vector<LayerPtr>> PartMirror::read_layers(std::vector<LayerKey> keys, Priority priority) {
  std::vector<LayerPtr> layers(keys.size());
  co_await visit_layers(
      keys, priority, [&](std::size_t index, LayerPtr layer) { layers[index] = std::move(layer); });
  co_return layers;
}

Task<> PartMirror::visit_layers(const std::vector<LayerKey>& keys, Priority priority,
                                std::function<void(std::size_t, LayerPtr)> use_layer) {
  const std::vector<std::vector<PartSeries>> series = co_await collect_series(keys);
  // The keys of a feed share a job, because they would wait for each other.
  std::map<FeedId, std::vector<std::size_t>> indexes_by_feed;
  std::size_t max_series_bytes = 0;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    std::size_t byte_count = 0;
    for (const PartSeries& entry : series[index]) {
      for (const PartSeries::Part& part : entry.parts) {
        byte_count += part.bytes.size();
      }
    }
    if (byte_count > 0) {
      indexes_by_feed[keys[index].feed].push_back(index);
      max_series_bytes = std::max(max_series_bytes, byte_count);
    }
  }
  if (indexes_by_feed.empty()) {
    co_return;
  }
  const std::size_t job_count = indexes_by_feed.size();
  const MemoryReservation reservation = co_await context_.memory.reserve_for_job(
      kDecodedSizeFactor * max_series_bytes *
          std::min(job_count, context_.workers.get_thread_count()),
      JobKind::kCompute);
  // Concurrent requests have different tiles, so they begin with different feeds.
  const std::size_t first_job = std::hash<TileSet>()(keys.front().tiles) % job_count;
  co_await context_.workers.run_parallel(priority, job_count, [&](std::size_t job) {
    const auto offset = static_cast<std::ptrdiff_t>((first_job + job) % job_count);
    for (const std::size_t index : std::next(indexes_by_feed.begin(), offset)->second) {
      if (!check_not_cancelled()) {
        return;
      }
      if (Result<LayerPtr> layer = sum_key(keys[index], series[index]); layer.ok()) {
        use_layer(index, std::move(*layer));
      } else {
        spdlog::debug("cannot use the mirrored parts of feed={}: {}", keys[index].feed,
                      layer.error().message);
      }
    }
  });
}

Task<std::vector<std::vector<PartSeries>>> PartMirror::collect_series(
    const std::vector<LayerKey>& keys) {
  std::vector<MirrorStore::Cover> covers;
  std::vector<Task<Status>> reads;
  for (const LayerKey& key : keys) {
    covers.push_back(store_.find_cover(key, sums_.get_generation(key.feed)));
    const std::vector<OffsetRange>& gaps = covers.back().gaps;
    if (!gaps.empty() &&
        count_offsets(gaps) <= std::max(kMaxMissingPacketCount, key.range.size() / 2) &&
        store_.has_earlier_part(key.feed, key.range.end)) {
      for (const OffsetRange gap : gaps) {
        reads.push_back(read_missing_parts({key.feed, gap, key.tiles, key.stamp}));
      }
    }
  }
  const bool has_read = !reads.empty();
  co_await gather_results(std::move(reads));
  std::vector<std::vector<PartSeries>> series(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (has_read && !covers[index].gaps.empty()) {
      covers[index] = store_.find_cover(keys[index], sums_.get_generation(keys[index].feed));
    }
    if (covers[index].gaps.empty()) {
      series[index] = std::move(covers[index].series);
    }
  }
  co_return series;
}

Task<Status> PartMirror::read_missing_parts(LayerKey gap) {
  const std::uint64_t generation = sums_.get_generation(gap.feed);
  TRAFMAT_CO_ASSIGN(const std::vector<PartReader::ManifestPtr> manifests,
                    co_await reader_.read_manifests(gap.feed, gap.range));
  if (!gap.stamp.is_current()) {
    co_return Status{};
  }
  std::vector<PartId> ids;
  std::vector<Task<Result<SharedBytes>>> reads;
  for (const PartReader::ManifestPtr& manifest : manifests) {
    FrameCommit commit{gap.feed, manifest->valid, manifest->attempt, generation};
    const std::span data_parts =
        std::span(manifest->parts).first(manifest->grouping.data_part_count);
    std::ranges::transform(data_parts, std::back_inserter(commit.checksums),
                           &ManifestEntry::checksum);
    store_.record_commit(std::move(commit));
    // Often only the notice of the commit was missing.
    if (store_.find_cover({gap.feed, manifest->valid, gap.tiles}, generation).gaps.empty()) {
      continue;
    }
    for (std::uint32_t index = 0; index < data_parts.size(); ++index) {
      if ((data_parts[index].tiles & gap.tiles).any()) {
        ids.push_back(manifest->get_part_id(index));
        reads.push_back(parts_.read_part(manifest, index));
      }
    }
  }
  fetched_parts_.Increment(static_cast<double>(reads.size()));
  std::vector<Result<SharedBytes>> parts = co_await gather_results(std::move(reads));
  for (std::size_t index = 0; index < parts.size(); ++index) {
    TRAFMAT_CO_ASSIGN(SharedBytes bytes, std::move(parts[index]));
    store_.insert_part(ids[index], std::move(bytes));
  }
  co_return Status{};
}

Result<LayerPtr> PartMirror::sum_key(const LayerKey& key,
                                     const std::vector<PartSeries>& all_series) {
  std::vector<LayerPtr> terms;
  for (const PartSeries& series : all_series) {
    TRAFMAT_ASSIGN(const LayerPtr sum,
                   sum_series({key.feed, series.range, series.tiles, key.stamp}, series));
    terms.push_back(series.tiles == key.tiles ? sum : filter_layer(sum, key.tiles));
  }
  return terms.size() == 1 ? terms.front() : sum_layers(terms);
}

Result<LayerPtr> PartMirror::sum_series(const LayerKey& key, const PartSeries& series) {
  const std::lock_guard lock(sum_mutexes_[key.feed % sum_mutexes_.size()]);
  LayerCover cover = sums_.find_cover(key);
  if (cover.gaps.empty() && cover.supersets.empty() && cover.layers.size() == 1) {
    return cover.layers.front();
  }
  if (!cover.supersets.empty() || std::ranges::any_of(cover.gaps, [&](const LayerKey& gap) {
        return gap.tiles != key.tiles;
      })) {
    cover = {.gaps = {key}};
  }
  for (const auto& [bytes, checksum] : series.parts) {
    TRAFMAT_ASSIGN(const PartView part, PartView::parse(bytes.span()));
    for (const LayerKey& gap : cover.gaps) {
      const OffsetRange range = intersect_ranges(part.valid, gap.range);
      if (range.empty()) {
        continue;
      }
      if (compute_part_checksum(bytes.span()) != checksum) {
        return make_error(ErrorCode::kCorrupt, "the part at valid_begin={} is not the manifest's",
                          part.valid.begin);
      }
      const std::size_t byte_count = bytes.size() * range.size() / part.valid.size();
      decoded_bytes_.Increment(static_cast<double>(byte_count));
      TRAFMAT_ASSIGN(std::vector<LayerPtr> blocks,
                     decode_part(part, range, get_all_tiles(), DecodedLayers::kAnyTerms));
      std::ranges::move(blocks, std::back_inserter(cover.layers));
    }
  }
  return sums_.insert_layer(key, sum_layers(cover.layers));
}

}  // namespace trafmat
