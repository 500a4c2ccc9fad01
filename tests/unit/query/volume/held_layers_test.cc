#include "query/volume/held_layers.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

#include "support/attack_volume.h"

namespace trafmat {
namespace {

TEST(HeldLayersTest, HoldsLayersForOneRequestWithinTheLimitAndTheTimeout) {
  const LayerPtr layer = reference::generate_attack_layer(reference::Attack::kPortScan, 0, 1000);
  asio::io_context loop;
  HeldLayers held(2 * layer->get_memory_bytes());
  for (const std::uint64_t ranking_id : {1, 2, 3}) {
    held.hold_layers({ranking_id, "tiles"}, {layer}, loop.get_executor());
  }
  EXPECT_TRUE(held.take_layers({1, "other tiles"}).empty());
  EXPECT_EQ(held.take_layers({1, "tiles"}), std::vector{layer});
  EXPECT_TRUE(held.take_layers({1, "tiles"}).empty());
  EXPECT_TRUE(held.take_layers({3, "tiles"}).empty());
  EXPECT_EQ(layer.use_count(), 2);
  loop.run();
  EXPECT_EQ(layer.use_count(), 1);
}

}  // namespace
}  // namespace trafmat
