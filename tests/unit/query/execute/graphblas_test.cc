// Compares the matrix kernels and the evaluation with SuiteSparse:GraphBLAS.
#include <algorithm>
#include <complex>
#include <memory>
#include <type_traits>

extern "C" {
#include <GraphBLAS.h>
}

#include "common/service_context.h"
#include "matrix/hierarchy.h"
#include "matrix/layer_sum.h"
#include "matrix/link_sum.h"
#include "matrix/merge_links.h"
#include "query/execute/summarize_layers.h"
#include "support/reference_matrix.h"
#include "support/simd_targets.h"

namespace trafmat {
namespace {

constexpr GrB_Index kDimension = GrB_Index{1} << 32;

using Matrix = std::shared_ptr<std::remove_pointer_t<GrB_Matrix>>;

void check_info(GrB_Info info) {
  TRAFMAT_CHECK(info == GrB_SUCCESS, "GrB_Info={}", static_cast<int>(info));
}

// Builds a matrix per layer and adds them with the plus monoid.
Matrix add_with_graphblas(std::span<const LayerPtr> layers) {
  static const GrB_Info initialization = GrB_init(GrB_NONBLOCKING);
  check_info(initialization);
  const auto create_matrix = [] {
    GrB_Matrix matrix = nullptr;
    check_info(GrB_Matrix_new(&matrix, GrB_UINT64, kDimension, kDimension));
    return Matrix(matrix, [](GrB_Matrix owned) { GrB_Matrix_free(&owned); });
  };
  Matrix sum = create_matrix();
  for (const LayerPtr& layer : layers) {
    const Matrix term = create_matrix();
    for (const auto& [key, count] : reference::list_links({&layer, 1})) {
      check_info(
          GrB_Matrix_setElement_UINT64(term.get(), count, get_source(key), get_destination(key)));
    }
    check_info(GrB_Matrix_eWiseAdd_Monoid(sum.get(), nullptr, nullptr, GrB_PLUS_MONOID_UINT64,
                                          sum.get(), term.get(), nullptr));
  }
  return sum;
}

reference::Links extract_links(const Matrix& matrix) {
  GrB_Index count = 0;
  check_info(GrB_Matrix_nvals(&count, matrix.get()));
  std::vector<GrB_Index> rows(count);
  std::vector<GrB_Index> columns(count);
  std::vector<std::uint64_t> values(count);
  check_info(GrB_Matrix_extractTuples_UINT64(rows.data(), columns.data(), values.data(), &count,
                                             matrix.get()));
  reference::Links links;
  for (GrB_Index index = 0; index < count; ++index) {
    links.emplace_back(make_link_key(rows[index], columns[index]), values[index]);
  }
  std::ranges::sort(links);
  return links;
}

// Ranks all rows (with GrB_DESC_T0, columns) by the sum of `weight` applied to their entries.
Ranking rank_with_graphblas(const Matrix& matrix, GrB_UnaryOp weight, GrB_Descriptor descriptor) {
  const Matrix weights = add_with_graphblas({});
  check_info(GrB_Matrix_apply(weights.get(), nullptr, nullptr, weight, matrix.get(), descriptor));
  GrB_Vector totals = nullptr;
  check_info(GrB_Vector_new(&totals, GrB_UINT64, kDimension));
  check_info(GrB_Matrix_reduce_Monoid(totals, nullptr, nullptr, GrB_PLUS_MONOID_UINT64,
                                      weights.get(), nullptr));
  GrB_Index count = 0;
  check_info(GrB_Vector_nvals(&count, totals));
  std::vector<GrB_Index> addresses(count);
  std::vector<std::uint64_t> values(count);
  check_info(GrB_Vector_extractTuples_UINT64(addresses.data(), values.data(), &count, totals));
  check_info(GrB_Vector_free(&totals));
  Ranking ranking;
  for (GrB_Index index = 0; index < count; ++index) {
    ranking.push_back({static_cast<std::uint32_t>(addresses[index]), values[index]});
  }
  std::ranges::sort(ranking, {},
                    [](RankedAddress entry) { return std::pair(~entry.value, entry.address); });
  return ranking;
}

Summary summarize_with_graphblas(const Matrix& matrix, const QueryOptions& options) {
  Summary summary{.top_sources = rank_with_graphblas(matrix, GrB_IDENTITY_UINT64, nullptr),
                  .top_destinations = rank_with_graphblas(matrix, GrB_IDENTITY_UINT64, GrB_DESC_T0),
                  .top_fan_out = rank_with_graphblas(matrix, GxB_ONE_UINT64, nullptr),
                  .top_fan_in = rank_with_graphblas(matrix, GxB_ONE_UINT64, GrB_DESC_T0)};
  check_info(GrB_Matrix_nvals(&summary.unique_links, matrix.get()));
  check_info(GrB_Matrix_reduce_UINT64(&summary.valid_packets, nullptr, GrB_PLUS_MONOID_UINT64,
                                      matrix.get(), nullptr));
  check_info(GrB_Matrix_reduce_UINT64(&summary.max_link_packets, nullptr, GrB_MAX_MONOID_UINT64,
                                      matrix.get(), nullptr));
  if (options.count_unique_addresses) {
    summary.unique_sources = summary.top_sources.size();
    summary.unique_destinations = summary.top_destinations.size();
  }
  for (Ranking* ranking : {&summary.top_sources, &summary.top_destinations, &summary.top_fan_out,
                           &summary.top_fan_in}) {
    ranking->resize(std::min<std::size_t>(ranking->size(), options.top_count));
  }
  return summary;
}

using GraphBlasTest = SimdTargetTest;
INSTANTIATE_FOR_SIMD_TARGETS(GraphBlasTest);

TEST_P(GraphBlasTest, TwoWayMergeEqualsElementwiseAddition) {
  std::mt19937_64 random(9);
  for (const reference::Shape shape : reference::kShapes) {
    const auto layers = reference::generate_layers(shape, 2, 100 + random() % 5000, random);
    LayerBuilder builder;
    builder.commit_links(merge_links(layers[0]->get_chunks().front().links,
                                     layers[1]->get_chunks().front().links,
                                     builder.reserve_links(count_stored_links(layers))));
    EXPECT_EQ(reference::list_links(std::array{builder.finish_layer()}),
              extract_links(add_with_graphblas(layers)));
  }
}

TEST_P(GraphBlasTest, MultiwaySumEqualsElementwiseAddition) {
  std::mt19937_64 random(10);
  for (const reference::Shape shape : reference::kShapes) {
    const auto layers = reference::generate_layers(shape, 1 + random() % 40, 20'000, random);
    reference::Links links;
    stream_link_sum(layers, LinkOrder::kByKey, [&](const LinkBatch& batch) {
      for (std::size_t index = 0; index < batch.size; ++index) {
        links.emplace_back(batch.keys[index], batch.counts[index]);
      }
    });
    EXPECT_EQ(links, extract_links(add_with_graphblas(layers)));
  }
}

TEST_P(GraphBlasTest, CascadeInAnyArrivalOrderEqualsElementwiseAddition) {
  std::mt19937_64 random(11);
  for (const reference::Shape shape : reference::kShapes) {
    const auto layers = reference::generate_layers(shape, 32, 20'000, random);
    Hierarchy hierarchy({17, 19, 22});
    const std::size_t odd_step = random() % 32 | 1;
    for (std::size_t arrival = 0; arrival < layers.size(); ++arrival) {
      OffsetRange range = get_window_range(17, arrival * odd_step % layers.size());
      hierarchy.insert_layer(range, layers[arrival], {});
      while (const auto merge = hierarchy.plan_merge(range, {})) {
        std::vector<LayerPtr> inputs(merge->inputs.size());
        std::ranges::transform(merge->inputs, inputs.begin(), &Hierarchy::Segment::layer);
        range = merge->window;
        hierarchy.insert_layer(range, sum_layers(inputs), {});
      }
    }
    const auto segments = hierarchy.cover_range(get_window_range(22, 0), {});
    ASSERT_EQ(segments.size(), 1U);
    EXPECT_EQ(reference::list_links({&segments.front().layer, 1}),
              extract_links(add_with_graphblas(layers)));
  }
}

TEST_P(GraphBlasTest, SummaryEqualsRowAndColumnReductions) {
  ServiceContext context(1, 2, std::size_t{1} << 30);
  std::mt19937_64 random(12);
  for (const reference::Shape shape : reference::kShapes) {
    const auto layers = reference::generate_layers(shape, 5, 30'000, random);
    const Matrix matrix = add_with_graphblas(layers);
    for (const QueryOptions& options : {QueryOptions{}, QueryOptions{kMaxTopCount, true}}) {
      EXPECT_EQ(
          context.runtime.run_blocking(summarize_layers(layers, options, context.workers)).value(),
          summarize_with_graphblas(matrix, options));
    }
  }
}

}  // namespace
}  // namespace trafmat
