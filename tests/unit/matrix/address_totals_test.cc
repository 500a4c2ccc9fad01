#include "matrix/address_totals.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "matrix/address_histogram.h"
#include "matrix/column_sum.h"
#include "support/reference_matrix.h"
#include "support/simd_targets.h"

namespace trafmat {
namespace {

// Passes batches of every shape and of many sizes to `check`.
void visit_random_batches(const ColumnConsumer& check) {
  std::mt19937_64 random(3);
  for (const reference::Shape shape : reference::kShapes) {
    for (const std::size_t link_count : {1, 2, 8, 9, 16, 17, 100, 3000}) {
      stream_column_sum(reference::generate_layers(shape, 3, link_count, random), check);
    }
  }
}

void visit_reduced_batches(const LinkColumns& links, AddressProjection projection,
                           const std::function<void(const AddressBatch&)>& check) {
  const struct {
    std::function<void(const AddressBatch&)> add_batch;
  } sink{check};
  AddressBatch batch;
  add_reduced_links(links, projection, batch, sink);
}

using AddressTotalsTest = SimdTargetTest;
INSTANTIATE_FOR_SIMD_TARGETS(AddressTotalsTest);

TEST_P(AddressTotalsTest, ReductionPreservesTheTotalsOfEachAddressOrPrefix) {
  visit_random_batches([](const LinkColumns& links) {
    for (const Axis axis : kAxes) {
      for (const std::uint32_t mask : {get_prefix_mask(32), get_prefix_mask(8)}) {
        std::map<std::uint32_t, AddressTotals> expected;
        for (std::size_t index = 0; index < links.size; ++index) {
          const LinkKey key = links.get_key(index);
          const std::uint32_t address =
              axis == kSourceAxis ? get_source(key) : get_destination(key);
          expected[address & mask] += {links.get_count(index), 1};
        }
        std::map<std::uint32_t, AddressTotals> actual;
        std::size_t link_count = 0;
        visit_reduced_batches(links, {axis, mask}, [&](const AddressBatch& batch) {
          for (std::size_t index = 0; index < batch.size; ++index) {
            actual[invert_address_hash(batch.hashes[index])] += unpack_totals(batch.totals[index]);
          }
          link_count += batch.link_count;
        });
        EXPECT_EQ(actual, expected);
        EXPECT_EQ(link_count, links.size);
      }
    }
  });
}

TEST_P(AddressTotalsTest, LinkTotalsMatchALinearScan) {
  visit_random_batches([](const LinkColumns& links) {
    LinkTotals expected;
    for (std::size_t index = links.size; index-- > 0;) {
      expected += {links.get_count(index), 1, links.get_count(index)};
    }
    EXPECT_EQ(compute_link_totals(links), expected);
  });
}

TEST_P(AddressTotalsTest, HistogramSeparatesCandidatesFromBuckets) {
  visit_random_batches([](const LinkColumns& links) {
    visit_reduced_batches(links, {kDestinationAxis}, [](const AddressBatch& batch) {
      const std::set<AddressHash> required(batch.hashes.begin(),
                                           batch.hashes.begin() + (batch.size + 1) / 2);
      const CandidateTable candidates(12, std::vector(required.begin(), required.end()));
      std::vector<PackedTotals> expected(4096 + 64);
      for (std::size_t index = 0; index < batch.size; ++index) {
        const AddressHash hash = batch.hashes[index];
        ASSERT_EQ(candidates.contains(hash), required.contains(hash));
        expected[required.contains(hash) ? candidates.get_slot(hash) : 4096 + (hash >> 26)] +=
            batch.totals[index];
      }
      std::vector<PackedTotals> counters(expected.size());
      add_to_histogram(batch, candidates, counters);
      EXPECT_EQ(counters, expected);
    });
  });
}

}  // namespace
}  // namespace trafmat
