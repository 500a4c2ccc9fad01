#include <benchmark/benchmark.h>

#include <vector>

#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

void measure_generation(benchmark::State& state) {
  const auto profile = static_cast<TrafficProfile>(state.range(0));
  const TrafficGenerator generator(/*seed=*/1, /*feed=*/0, profile);
  std::vector<PacketHeader> headers(100'000);
  std::uint64_t sequence = 0;
  while (state.KeepRunning()) {
    generator.generate_headers(sequence, headers);
    benchmark::ClobberMemory();
    sequence += headers.size();
  }
  state.SetItemsProcessed(static_cast<std::int64_t>(sequence));
  state.SetLabel(std::string(get_profile_name(profile)));
}
BENCHMARK(measure_generation)->DenseRange(0, kTrafficProfileNames.size() - 1);

}  // namespace
}  // namespace trafmat
