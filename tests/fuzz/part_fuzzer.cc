#include <array>

#include "block/frame/frame_part.h"
#include "fuzz/frame_samples.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/layer_samples.h"

namespace trafmat {

std::vector<std::string> make_seed_inputs() {
  const TileSet most_tiles = get_all_tiles() >> (kTileCount / 8);
  const TileSplitter splitter(std::array{most_tiles, ~most_tiles});
  std::vector<std::string> parts;
  for (const std::vector<SharedBytes>& frame : make_sample_frames(&splitter)) {
    for (const SharedBytes& part : std::span(frame).subspan(1)) {
      parts.emplace_back(as_string_view(part.span()));
    }
  }
  return parts;
}

void test_input(ByteSpan input) {
  const Result<PartView> part = PartView::parse(input);
  if (!part.ok()) {
    return;
  }
  const Result<DecodedPart> decoded = validate_and_decode_part(*part);
  if (decoded.ok()) {
    for (const LayerPtr& layer : decoded->layers) {
      check_layer(*layer);
      TRAFMAT_CHECK(filter_layer(layer, part->tiles)->get_link_count() == layer->get_link_count());
    }
    TRAFMAT_CHECK(count_stored_links(decoded->layers) <= kMaxFragmentCount * 8 * input.size());
  }
  for (std::size_t slice = 0; slice < get_slice_count(part->valid); ++slice) {
    const auto layers = decode_part(*part, get_slice_range(part->valid, slice));
    // A valid part can be committed, so one that cannot be decoded would block its windows.
    TRAFMAT_CHECK(layers.ok() || !decoded.ok(), "{}", layers.error().message);
    if (layers.ok()) {
      check_layer(*layers->front());
      TRAFMAT_CHECK(!decoded.ok() ||
                    layers->front()->count_packets() == decoded->slice_packet_counts[slice]);
    }
  }
}

}  // namespace trafmat
