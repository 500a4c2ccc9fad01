// Compares the memory that jobs allocate with what they have reserved at that moment.
#include <malloc.h>

#include <atomic>
#include <cstdlib>
#include <new>

#include "block/volume/volume_merge.h"
#include "layers/cascade/compactor.h"
#include "layers/reading/scan_response.h"
#include "matrix/layer_jobs.h"
#include "matrix/layer_sum.h"
#include "query/execute/local_shard_group.h"
#include "query/jobs/external_sum.h"
#include "query/rollup/address_counter.h"
#include "query/volume/exchange_shard.h"
#include "query/volume/volume_ranking.h"
#include "query/volume/volume_shard.h"
#include "support/attack_volume.h"
#include "support/reference_volume.h"
#include "support/test_utilities.h"

namespace {

std::atomic<std::int64_t> allocated_bytes = 0;
std::atomic<const trafmat::MemoryBudget*> compared_budget = nullptr;
// These two are the maxima while compared_budget is set.
std::atomic<std::int64_t> peak_bytes = 0;
std::atomic<std::int64_t> peak_unreserved_bytes = 0;

void raise_maximum(std::atomic<std::int64_t>& maximum, std::int64_t value) {
  for (std::int64_t current = maximum;
       current < value && !maximum.compare_exchange_weak(current, value);) {
  }
}

[[maybe_unused]] void* record_allocation(void* pointer) {
  const std::int64_t byte_count = allocated_bytes += std::int64_t(malloc_usable_size(pointer));
  if (const trafmat::MemoryBudget* budget = compared_budget) {
    raise_maximum(peak_bytes, byte_count);
    raise_maximum(peak_unreserved_bytes, byte_count - std::int64_t(budget->get_used_bytes()));
  }
  return pointer;
}

[[maybe_unused]] void free_allocation(void* pointer) {
  allocated_bytes -= std::int64_t(malloc_usable_size(pointer));
  std::free(pointer);
}

}  // namespace

// The standard library's other forms call these, but those of a sanitizer do not.
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr bool kRecordsAllocations = false;
#else
constexpr bool kRecordsAllocations = true;
void* operator new(std::size_t size) { return record_allocation(std::malloc(size)); }
void* operator new(std::size_t size, std::align_val_t alignment) {
  return record_allocation(memalign(static_cast<std::size_t>(alignment), size));
}
void operator delete(void* pointer) noexcept { free_allocation(pointer); }
void operator delete(void* pointer, std::align_val_t) noexcept { free_allocation(pointer); }
#endif

namespace trafmat {
namespace {

using Layers = std::vector<LayerPtr>;

constexpr std::size_t kBudgetBytes = std::size_t{128} << 20;
// For the readers, tables and messages of fixed size. The inputs have 4 million entries.
constexpr std::int64_t kMaxUnreservedBytes = std::int64_t{4} << 20;

class AllocationTest : public testing::TestWithParam<reference::Attack> {
 protected:
  ~AllocationTest() override { service_.stop(); }

  template <typename Function>
  void check_allocations(std::string_view name, Function run_job) {
    const std::int64_t start_bytes = allocated_bytes;
    const auto reserved_bytes = static_cast<std::int64_t>(service_.memory.get_used_bytes());
    peak_bytes = peak_unreserved_bytes = 0;
    compared_budget = &service_.memory;
    run_job();
    compared_budget = nullptr;
    if (!kRecordsAllocations) {
      return;
    }
    EXPECT_LE(peak_unreserved_bytes - (start_bytes - reserved_bytes), kMaxUnreservedBytes) << name;
    EXPECT_LE(peak_bytes - start_bytes, static_cast<std::int64_t>(kBudgetBytes / 2)) << name;
  }

  void check_ranking(const Layers& layers, const VolumeQuery& query) {
    const auto call_shard =
        [&](wire::VolumeRequest request) -> Task<Result<std::vector<wire::VolumeResponse>>> {
      TRAFMAT_CO_ASSIGN(auto response,
                        co_await answer_volume_request(request, layers, cache_, context_));
      co_return std::vector{response};
    };
    const auto exchange = [&](VolumeQuery part) -> Task<Result<Summary>> {
      LocalShardGroup shard(
          std::make_unique<VolumeExchangeShard>(layers, part.options, part.dimensions, context_),
          part.options, context_);
      TRAFMAT_CO_ASSIGN(auto evaluation, co_await evaluate_shards(shard, part.options, context_));
      co_return evaluation.summary;
    };
    check_allocations("ranking", [&] {
      EXPECT_OK(service_.runtime.run_blocking(
          rank_volume(call_shard, exchange, query, get_window_size(22), context_)));
    });
    check_allocations("marginals", [&] {
      wire::VolumeRequest request;
      request.mutable_options()->set_top_count(1);
      request.mutable_options()->set_group_prefix_length(32);
      request.add_dimensions(static_cast<std::uint32_t>(query.dimensions.front()));
      request.set_candidate_count(3200);
      EXPECT_OK(service_.runtime.run_blocking(call_shard(request)));
    });
  }

  ServiceContext service_{1, 2, kBudgetBytes};
  TemporaryDirectory directory_;
  SpillDirectory spills_{directory_.get_path()};
  const JobContext context_{service_.workers, service_.memory, Priority::kQuery, &spills_};
  MarginalCache cache_{service_.memory, kBudgetBytes / 6};
};

TEST_P(AllocationTest, JobsAllocateWhatTheyReserve) {
  const Layers windows = reference::generate_attack_layers(GetParam(), 4, 1 << kSplitLevel);
  // One layer with one table, in which a link can have millions of entries.
  const LayerPtr sum = *compact_volume(sum_layers(windows));
  const Layers layers = {sum};
  check_ranking(layers, make_byte_query({.weight = Weight::kBytes}));
  check_ranking(layers, {{}, {Dimension::kService}});

  check_allocations("rollup", [&] {
    for (const LayerJob& job : plan_layer_jobs(layers, 1 << 18, 1 << 18)) {
      const Layers slices = *slice_layer_job(layers, job);
      const MemoryReservation scratch =
          service_.memory.force_reserve(estimate_counter_bytes(slices));
      EXPECT_OK(count_addresses(slices, 1, {}));
    }
  });
  check_allocations("scan response", [&] {
    EXPECT_OK(service_.runtime.run_blocking(encode_scan_response(
        service_.workers, service_.memory, Priority::kQuery, {windows[0]}, get_all_tiles())));
  });
  check_allocations("range job", [&] {
    ExternalSum external_sum(context_);
    EXPECT_OK(service_.runtime.run_blocking(external_sum.add_layers(windows)));
  });
}

TEST_P(AllocationTest, RangeJobSpillsAStepThatExceedsTheBudget) {
  Layers windows;
  for (const LayerPtr& layer :
       reference::generate_attack_layers(GetParam(), 16, 1 << kSplitLevel)) {
    windows.push_back(attach_volume(layer, nullptr));
  }
  check_allocations("range job", [&] {
    ExternalSum external_sum(context_);
    EXPECT_OK(service_.runtime.run_blocking(external_sum.add_layers(windows)));
  });
}

TEST_P(AllocationTest, ExchangeOfLargeByteTotalsAllocatesWhatItReserves) {
  constexpr std::uint64_t kPacketCount = 1 << 22;
  const Layers step = {reference::make_volume_layer(
      {{make_link_key(1, 2), 0, kPacketCount, kPacketCount * kMaxPacketLength}})};
  check_ranking(step, make_byte_query({.top_count = 1001, .weight = Weight::kBytes}));
}

TEST_P(AllocationTest, SumOfManySmallFramesAllocatesWhatItReserves) {
  const LayerPtr sum = sum_layers(reference::generate_attack_layers(GetParam(), 1000, 500));
  Result<Attachments> response;
  check_allocations("scan response", [&] {
    response = service_.runtime.run_blocking(encode_scan_response(
        service_.workers, service_.memory, Priority::kQuery, {sum}, get_all_tiles()));
  });
  ASSERT_OK(response);
  const Result<LayerPtr> decoded = service_.runtime.run_blocking(
      decode_scan_response(service_.workers, service_.memory, Priority::kQuery, *response));
  EXPECT_TRUE(reference::read_volume(decoded.value()) == reference::read_volume(sum));
}

TEST_P(AllocationTest, CascadeAllocatesWhatItReserves) {
  const Executor executor = service_.runtime.get_next_executor();
  LayerStore store(service_.memory, {{22, 25}, kBudgetBytes});
  store.set_owned_tiles(get_all_tiles());
  const TileLoops loops(executor);
  Compactor compactor(service_, {.spill_directory = directory_.get_path()}, loops, store);
  const auto make_key = [](int level, std::uint64_t index) {
    return LayerKey{0, get_window_range(level, index), get_all_tiles()};
  };
  // Repeated windows are worth a merge.
  for (std::uint64_t index = 0; index < 3; ++index) {
    store.insert_layer(make_key(kSplitLevel, index),
                       reference::generate_attack_layer(GetParam(), 0, 200'000));
  }
  LayerPtr last_window = reference::generate_attack_layer(GetParam(), 0, 200'000);
  const auto add_last_window = [&]() -> Task<> {
    compactor.add_layer(make_key(kSplitLevel, 3), std::move(last_window));
    const std::vector keys = {make_key(22, 0)};
    co_await compactor.wait_for_merges(keys, TimePoint::max());
  };
  check_allocations("merge",
                    [&] { service_.runtime.run_blocking(run_on(executor, add_last_window())); });
  EXPECT_TRUE(store.find_layer(make_key(22, 0)));
  service_.stop();
}

INSTANTIATE_TEST_SUITE_P(Attacks, AllocationTest, testing::ValuesIn(reference::kAttacks));

}  // namespace
}  // namespace trafmat
