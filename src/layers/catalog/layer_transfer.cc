#include "layers/catalog/layer_transfer.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "block/codec/layer_codec.h"
#include "common/tile_runs.h"
#include "layers/cascade/parallel_layers.h"
#include "matrix/layer_sum.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// The result, and the unpacked, selected and encoded slices of one job on each worker.
std::size_t estimate_encoding_bytes(const LayerPiece& piece, std::size_t worker_count) {
  constexpr std::size_t kMaxSliceBytes = std::size_t{16} << 20;
  return (piece.link_count * kBytesPerLink) +
         (3 * std::min(estimate_sum_bytes({&piece.layer, 1}), worker_count * kMaxSliceBytes));
}

}  // namespace

void LayerBatch::append_batch(LayerBatch other) {
  message.MergeFrom(other.message);
  std::ranges::move(other.attachments, std::back_inserter(attachments));
}

std::size_t LayerBatch::count_bytes() const {
  std::size_t byte_count = 0;
  for (const SharedBytes& attachment : attachments) {
    byte_count += attachment.size();
  }
  return byte_count;
}

LayerTransfer::LayerTransfer(ServiceContext& context, const TileConfig& config, LayerStore& store,
                             DeliveryCache& deliveries, PartReader& parts, Compactor& compactor)
    : context_(context),
      config_(config),
      store_(store),
      deliveries_(deliveries),
      parts_(parts),
      compactor_(compactor) {}

std::vector<LayerPiece> LayerTransfer::list_pieces(const LayerKey& key,
                                                   bool accepts_larger_layers) {
  LayerPieces held = store_.find_pieces(key);
  bool is_complete = true;
  for (const LayerKey& gap : held.gaps) {
    is_complete = append_unstored_windows(gap, held.pieces) && is_complete;
  }
  for (const int level : config_.cascade_levels) {
    if (accepts_larger_layers && !is_complete) {
      const OffsetRange windows{align_to_window(key.range.begin, level),
                                round_up(key.range.end, get_window_size(level))};
      LayerPieces larger = store_.find_pieces({key.feed, windows, key.tiles});
      const auto is_outside = [&](const LayerKey& part) {
        return intersect_ranges(part.range, key.range).empty();
      };
      if (std::ranges::all_of(larger.gaps, is_outside)) {
        std::erase_if(larger.pieces,
                      [&](const LayerPiece& piece) { return is_outside(piece.key); });
        return std::move(larger.pieces);
      }
    }
  }
  return std::move(held.pieces);
}

bool LayerTransfer::append_unstored_windows(const LayerKey& gap, std::vector<LayerPiece>& pieces) {
  // A larger gap is better scanned: once for all who need it, and into one layer.
  if (gap.range.size() >= 2 * get_window_size(kMaxScanLevel)) {
    return false;
  }
  std::vector<LayerPiece> windows;
  for (std::uint64_t index = gap.range.begin >> kSplitLevel; index < gap.range.end >> kSplitLevel;
       ++index) {
    const LayerKey window{gap.feed, get_window_range(kSplitLevel, index), gap.tiles};
    if (!is_subset(gap.tiles, deliveries_.find_window(gap.feed, window.range).tiles) &&
        !(is_small_scan(gap.range) && parts_.is_split(gap.feed, gap.range))) {
      return false;
    }
    windows.push_back(
        {window, nullptr, estimate_packet_count(window), store_.get_generation(gap.feed)});
  }
  std::ranges::move(windows, std::back_inserter(pieces));
  return true;
}

Task<Result<LayerPtr>> LayerTransfer::read_unstored_window(LayerKey key, Priority priority) {
  const CachedWindow cached = deliveries_.find_window(key.feed, key.range);
  if (is_subset(key.tiles, cached.tiles)) {
    co_return co_await context_.workers.run(
        priority, [&] { return decode_layer(cached.encoded_layer.span()); });
  }
  if (KeyedLayer own = co_await parts_.read_own_tiles(key, priority); own.key == key) {
    co_return std::move(own.layer);
  }
  co_return make_error(ErrorCode::kNotFound, "valid_offset={} of feed={} is not held",
                       key.range.begin, key.feed);
}

Task<Result<std::vector<LayerBatch>>> LayerTransfer::encode_piece(LayerPiece piece,
                                                                  std::vector<TileSet> tile_sets,
                                                                  Priority priority) {
  if (!piece.layer) {
    TRAFMAT_CO_ASSIGN(piece.layer, co_await read_unstored_window(piece.key, priority));
  }
  for (TileSet& tiles : tile_sets) {
    tiles &= piece.key.tiles;
  }
  const MemoryReservation reservation = co_await context_.memory.reserve_for_job(
      estimate_encoding_bytes(piece, context_.workers.get_thread_count()));
  const TileSplitter splitter(tile_sets);
  const auto encode_slices = [&](const std::vector<LayerPtr>& slices) {
    const LayerPtr links = sum_layers(slices);
    Attachments encoded_parts;
    for (const LayerPtr& part : tile_sets.size() == 1
                                    ? std::vector{filter_layer(links, tile_sets.front())}
                                    : split_and_compact_layer(splitter, *links)) {
      encoded_parts.push_back(encode_layer(*part));
    }
    return encoded_parts;
  };
  TRAFMAT_CO_ASSIGN(std::vector<Attachments> key_ranges,
                    co_await map_key_ranges<Attachments>(context_.workers, priority,
                                                         {std::move(piece.layer)}, encode_slices));
  std::vector<LayerBatch> batches(tile_sets.size());
  for (std::size_t index = 0; index < batches.size(); ++index) {
    if (tile_sets[index].none()) {
      continue;
    }
    wire::LayerBatch::Layer& entry = *batches[index].message.add_layers();
    entry.set_feed(piece.key.feed);
    *entry.mutable_range() = to_wire(piece.key.range);
    entry.set_tiles(encode_tile_runs(tile_sets[index]));
    entry.set_generation(piece.generation);
    entry.set_attachment_count(key_ranges.size());
    for (Attachments& encoded_parts : key_ranges) {
      batches[index].attachments.push_back(charge_bytes(context_.memory, encoded_parts[index]));
    }
  }
  co_return batches;
}

Task<Result<std::uint64_t>> LayerTransfer::store_batch(LayerBatch batch, Priority priority) {
  std::vector<Task<Result<std::uint64_t>>> tasks;
  std::span<const SharedBytes> attachments = batch.attachments;
  for (const wire::LayerBatch::Layer& entry : batch.message.layers()) {
    if (entry.attachment_count() > attachments.size()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "attachment_count={} of a layer exceeds the remaining {}",
                           entry.attachment_count(), attachments.size());
    }
    tasks.push_back(store_layer(entry, attachments.first(entry.attachment_count()), priority));
    attachments = attachments.subspan(entry.attachment_count());
  }
  std::uint64_t link_count = 0;
  for (Result<std::uint64_t>& result : co_await gather_results(std::move(tasks))) {
    TRAFMAT_CO_ASSIGN(const std::uint64_t layer_link_count, std::move(result));
    link_count += layer_link_count;
  }
  co_return link_count;
}

Task<Result<std::uint64_t>> LayerTransfer::store_layer(const wire::LayerBatch::Layer& entry,
                                                       std::span<const SharedBytes> attachments,
                                                       Priority priority) {
  LayerKey key{entry.feed(), from_wire(entry.range())};
  TRAFMAT_CO_TRY(check_whole_windows({key.feed, key.range}));
  TRAFMAT_CO_ASSIGN(key.tiles, decode_tile_runs(entry.tiles()));
  // A mirror may have supplied it, and a replacement would invalidate the states of earlier scans.
  if (store_.find_layer(key)) {
    co_return std::uint64_t{0};
  }
  const bool is_packed =
      key.range.size() > get_window_size(kSplitLevel) && !attachments.empty() &&
      (attachments.size() > 1 || attachments[0].size() >= 4 * kMinPackedLinkCount);
  const auto decode_part = [&](std::size_t index) -> Result<LayerPtr> {
    TRAFMAT_ASSIGN(const LayerPtr part, decode_layer(attachments[index].span()));
    return is_packed ? pack_layer(part) : part;
  };
  TRAFMAT_CO_ASSIGN(const std::vector<LayerPtr> parts,
                    co_await map_in_parallel<LayerPtr>(context_.workers, priority,
                                                       attachments.size(), decode_part));
  if (entry.generation() != store_.get_generation(key.feed)) {
    co_return std::uint64_t{0};
  }
  const LayerPtr layer = concatenate_layers(parts);
  if ((key.tiles & store_.get_owned_tiles()).any()) {
    TRAFMAT_CO_TRY(co_await compactor_.add_pinned_layer(key, layer, priority));
  } else {
    compactor_.add_layer(key, layer);
  }
  co_return std::uint64_t{layer->get_link_count()};
}

}  // namespace trafmat
