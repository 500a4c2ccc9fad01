#include "query/response_memory.h"

#include <gtest/gtest.h>

#include "common/runtime.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

TEST(ResponseMemoryTest, LargestResponseDoesNotBlockASmallOne) {
  MemoryBudget budget(std::size_t{128} << 20);
  ResponseMemory memory(budget, 0.25);
  Runtime runtime(1);
  const auto large = runtime.run_blocking(memory.acquire_grant(memory.get_max_bytes()));
  ASSERT_OK(large);
  EXPECT_OK(runtime.run_blocking(memory.acquire_grant(estimate_answer_bytes(128, 100))));
}

}  // namespace
}  // namespace trafmat
