#include <gmock/gmock.h>

#include "common/future.h"
#include "layers/tile_protocol.h"
#include "protocol/conversions.h"
#include "support/test_utilities.h"
#include "unit/layers/tile_cluster.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

TEST(LogScannerTest, RequestsBeyondOnePer64KiBOfTheBudgetAreRefused) {
  constexpr std::size_t kMaxRequestCount = 2048;
  constexpr std::size_t kExcessCount = 100;
  TileCluster cluster({.node_count = 1, .memory_limit_bytes = kMaxRequestCount << 16});
  cluster.commit_packets(0, 1000);
  cluster.set_log_blocked(true);
  wire::TileScanRequest request;
  *request.mutable_range() = to_wire(OffsetRange{0, 1000});
  request.set_tiles(encode_tile_set(TileSet().set(0)));
  std::vector<Future<RpcResult<wire::TileScanResponse>>> responses;
  std::generate_n(std::back_inserter(responses), kMaxRequestCount + kExcessCount, [&] {
    return start_task(cluster.get_context(0).runtime.get_next_executor(),
                      cluster.get_view(0).call(0, kTileScanMethod, request, {.timeout = 10min}));
  });
  ASSERT_TRUE(wait_until([&] { return responses.back().is_ready(); }));
  EXPECT_EQ(responses.back().get_value().error().code, ErrorCode::kOverloaded);

  cluster.set_log_blocked(false);
  std::size_t success_count = 0;
  for (const auto& response : responses) {
    success_count += cluster.get_context(0).runtime.run_blocking(response.wait()).ok() ? 1 : 0;
  }
  EXPECT_EQ(success_count, kMaxRequestCount);
}

}  // namespace
}  // namespace trafmat
