#include <benchmark/benchmark.h>

#include "workload/oracle.h"

namespace trafmat {
namespace {

// Arguments: level, feed count, number of scan feeds, thread count, memory limit in GiB.
void measure_merged_window(benchmark::State& state) {
  Oracle oracle{.thread_count = static_cast<std::size_t>(state.range(3)),
                .memory_limit_bytes = static_cast<std::uint64_t>(state.range(4)) << 30};
  Cut cut;
  for (FeedId feed = 0; feed < state.range(1); ++feed) {
    oracle.generators.emplace_back(
        /*seed=*/1, feed,
        feed < state.range(2) ? TrafficProfile::kScan : TrafficProfile::kBackbone);
    cut.push_back({feed, get_window_range(static_cast<int>(state.range(0)), 1)});
  }
  while (state.KeepRunning()) {
    state.counters["links"] = static_cast<double>(oracle.summarize_cut(cut, {100}).unique_links);
  }
}
BENCHMARK(measure_merged_window)
    ->Args({27, 16, 0, 32, 32})
    ->Args({27, 1, 1, 8, 8})
    ->Args({27, 4, 0, 2, 8})
    ->Args({27, 64, 1, 8, 24})
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace trafmat
