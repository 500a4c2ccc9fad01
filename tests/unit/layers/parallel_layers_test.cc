#include "layers/cascade/parallel_layers.h"

#include <gtest/gtest.h>

#include <random>

#include "block/codec/layer_codec.h"
#include "common/service_context.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

std::vector<SharedBytes> encode_random_layers(std::size_t layer_count, std::size_t link_count) {
  std::mt19937_64 random(1);
  std::vector<SharedBytes> encoded_layers;
  for (std::size_t index = 0; index < layer_count; ++index) {
    LayerBuilder builder(link_count);
    for (LinkKey key = 0, link = 0; link < link_count; ++link) {
      builder.append_link(key += 1 + (random() >> 20), 1);
    }
    encoded_layers.push_back(encode_layer(*builder.finish_layer()));
  }
  return encoded_layers;
}

TEST(ParallelLayersTest, ManySmallLayersAreDecodedWithoutAWorker) {
  ServiceContext context{1, 2, std::size_t{1} << 30};
  const auto decode_layers = [&](std::size_t layer_count, std::size_t link_count) {
    const auto layers = context.runtime.run_blocking(decode_in_parallel(
        context.workers, Priority::kMerge, encode_random_layers(layer_count, link_count)));
    EXPECT_EQ(count_stored_links(*layers), layer_count * link_count);
    return context.workers.get_cpu_time(Priority::kMerge);
  };
  EXPECT_EQ(decode_layers(25, 400), Duration::zero());
  decode_layers(1, 10000);
  EXPECT_TRUE(wait_until(
      [&] { return context.workers.get_cpu_time(Priority::kMerge) > Duration::zero(); }));
  context.stop();
}

}  // namespace
}  // namespace trafmat
