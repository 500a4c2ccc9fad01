#include "query/jobs/external_sum.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "common/runtime.h"
#include "layers/cascade/spill_directory.h"
#include "matrix/key_range.h"
#include "matrix/link_sum.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using Links = std::map<LinkKey, std::uint64_t>;

class ExternalSumTest : public ::testing::Test {
 protected:
  // Adds a layer with one link of almost 2^32 packets, and updates `expected_` if that succeeds.
  Status add_random_layer() {
    Links links = {{make_link_key(1000, 7), 4'000'000'000}};
    while (links.size() < 20'000) {
      links.try_emplace(make_link_key(random_() % 2000, random_() % 500), 1 + (random_() % 9));
    }
    LayerBuilder builder;
    for (const auto& [key, count] : links) {
      builder.append_link(key, count);
    }
    TRAFMAT_TRY(runtime_.run_blocking(sum_.add_layers({builder.finish_layer()})));
    for (const auto& [key, count] : links) {
      expected_[key] += count;
    }
    return {};
  }

  Links read_links() {
    Links links;
    stream_link_sum(*load_key_range(sum_.get_layers(), {}), LinkOrder::kAny,
                    [&](const LinkBatch& batch) {
                      for (std::size_t index = 0; index < batch.size; ++index) {
                        links[batch.keys[index]] = batch.counts[index];
                      }
                    });
    return links;
  }

  TemporaryDirectory directory_;
  std::atomic<std::uint64_t> min_free_bytes_ = 0;
  SpillDirectory spills_{directory_.get_path(), [this] { return min_free_bytes_.load(); }};
  Runtime runtime_{1};
  WorkerPool workers_{2, "worker"};
  MemoryBudget memory_{std::size_t{16} << 20};
  ExternalSum sum_{{workers_, memory_, Priority::kBackgroundQuery, &spills_}};
  std::mt19937 random_{1};
  Links expected_;
};

TEST_F(ExternalSumTest, MergesKeepCountsAbove32BitsAndOnlyTheIndexInMemory) {
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(add_random_layer());
  }
  EXPECT_EQ(read_links(), expected_);
  ASSERT_TRUE(runtime_.run_blocking(sum_.limit_runs(1)));
  EXPECT_EQ(read_links(), expected_);
  // Only the large link is in several layers.
  EXPECT_LT(count_stored_links(sum_.get_layers()), expected_.size() + 50);
  EXPECT_LT(sum_.get_index_bytes(), expected_.size() / 4);
}

TEST_F(ExternalSumTest, FailedAdditionOrMergeLeavesTheSumUnchanged) {
  for (int index = 0; index < 18; ++index) {
    min_free_bytes_ = std::uint64_t{1} << 60;
    EXPECT_EQ(add_random_layer().error().code, ErrorCode::kDiskFull);
    min_free_bytes_ = 0;
    ASSERT_TRUE(add_random_layer());
  }
  EXPECT_EQ(read_links(), expected_);
}

}  // namespace
}  // namespace trafmat
