#include "block/codec/layer_codec.h"
#include "block/frame/frame_builder.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/layer_samples.h"

namespace trafmat {

std::vector<std::string> make_seed_inputs() {
  std::vector<std::string> layers;
  for (const std::size_t header_count : {0, 1, 20, 2000}) {
    const LayerPtr layer =
        aggregate_headers(make_sample_headers(header_count), nullptr,
                          make_sample_details(header_count == 20 ? header_count : 0));
    layers.emplace_back(as_string_view(encode_layer(*layer).span()));
  }
  return layers;
}

void test_input(ByteSpan input) {
  if (const Result<LayerPtr> layer = decode_layer(input); layer.ok()) {
    const LayerPtr copy = decode_layer(encode_layer(**layer).span()).value();
    TRAFMAT_CHECK(check_layer(**layer) == check_layer(*copy));
  }
}

}  // namespace trafmat
