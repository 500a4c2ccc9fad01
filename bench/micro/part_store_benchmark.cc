// Measures the part store on the file system of $TMPDIR. The CPU column covers all threads.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <algorithm>
#include <latch>
#include <random>
#include <thread>

#include "common/runtime.h"
#include "storage/files/part_store.h"

namespace trafmat {
namespace {

constexpr FeedId kFeedCount = 64;
// Older parts expire, so that files are reused as under a retention limit.
constexpr std::uint64_t kRetainedBytes = std::uint64_t{256} << 20;

class PartFixture {
 public:
  explicit PartFixture(std::size_t part_bytes) {
    ByteBuffer buffer(part_bytes);
    std::ranges::generate(buffer.span(), std::mt19937(1));
    part_ = std::move(buffer).share();
    reopen_store();
  }
  ~PartFixture() {
    close_store();
    std::filesystem::remove_all(directory_);
  }

  void reopen_store() {
    close_store();
    runtime_.emplace(1);
    segments_ = SegmentStore::open({.directory = directory_, .identity = {1, 1}}).value();
    store_ = runtime_
                 ->run_blocking(PartStore::open(*segments_, runtime_->get_next_executor(),
                                                {.max_entry_bytes = 0}))
                 .value();
  }

  // Writes `count` parts at random times, and returns their sorted latencies in milliseconds.
  std::vector<double> write_parts(std::size_t count, double parts_per_second,
                                  std::uint64_t retained_bytes) {
    std::vector<double> latencies(count);
    std::latch remaining(std::ssize(latencies));
    std::exponential_distribution<double> gap(parts_per_second);
    std::mt19937 random(1);
    TimePoint time = Clock::now();
    for (std::uint64_t index = 0; index < count; ++index) {
      time += std::chrono::duration_cast<Duration>(std::chrono::duration<double>(gap(random)));
      std::this_thread::sleep_until(time);
      const auto feed = static_cast<FeedId>(index % kFeedCount);
      store_->set_floor(feed, index - std::min(index, retained_bytes / part_.size()));
      const Future<Status> write = store_->write_part(
          {{feed, index}, index + 1, static_cast<std::uint32_t>(part_.size())}, part_);
      spawn_task(runtime_->get_next_executor(),
                 [&, write, index, start = Clock::now()]() -> Task<> {
                   const Status status = co_await write.wait();
                   TRAFMAT_CHECK(status.ok(), "{}", status.error().message);
                   latencies[index] = 1000 * to_seconds(Clock::now() - start);
                   remaining.count_down();
                 });
    }
    remaining.wait();
    std::ranges::sort(latencies);
    return latencies;
  }

  [[nodiscard]] std::uint64_t get_sync_count() const { return segments_->get_status().sync_count; }
  [[nodiscard]] std::uint64_t get_index_bytes() const { return store_->get_status().index_bytes; }

  // Loads the directory of the part's file.
  void read_part(std::uint64_t index) {
    const PartId id{static_cast<FeedId>(index % kFeedCount), index};
    TRAFMAT_CHECK(runtime_->run_blocking(store_->read_part(id)).ok());
  }

 private:
  void close_store() {
    if (segments_) {
      segments_->stop();
      runtime_->stop();
    }
    store_.reset();
    segments_.reset();
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / fmt::format("trafmat-parts-{}", ::getpid());
  SharedBytes part_;
  std::optional<Runtime> runtime_;
  std::unique_ptr<SegmentStore> segments_;
  std::unique_ptr<PartStore> store_;
};

// Ten seconds of writes.
void measure_part_writes(benchmark::State& state) {
  PartFixture fixture(state.range(1));
  std::vector<double> latencies;
  for ([[maybe_unused]] auto iteration : state) {
    latencies = fixture.write_parts(10 * state.range(0), static_cast<double>(state.range(0)),
                                    kRetainedBytes);
  }
  state.counters["syncs"] = static_cast<double>(fixture.get_sync_count());
  state.counters["p50_ms"] = latencies[latencies.size() / 2];
  state.counters["p99_ms"] = latencies[latencies.size() * 99 / 100];
}
BENCHMARK(measure_part_writes)
    ->ArgNames({"parts_per_second", "part_bytes"})
    ->Args({2400, 40'000})
    ->Args({200, 150'000})
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

void measure_part_restart(benchmark::State& state) {
  PartFixture fixture(state.range(1));
  fixture.write_parts(state.range(0), static_cast<double>(state.range(0)) / 10, UINT64_MAX);
  fixture.reopen_store();
  for ([[maybe_unused]] auto iteration : state) {
    fixture.reopen_store();
  }
  state.counters["index_bytes"] = static_cast<double>(fixture.get_index_bytes());
  const TimePoint start_time = Clock::now();
  fixture.read_part(0);
  state.counters["first_read_ms"] = 1000 * to_seconds(Clock::now() - start_time);
}
BENCHMARK(measure_part_restart)
    ->ArgNames({"parts", "part_bytes"})
    ->Args({25'000, 40'000})
    ->Args({250'000, 4'000})
    ->Iterations(3)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace trafmat
