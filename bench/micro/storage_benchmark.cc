// Measures the segment store on the file system of $TMPDIR. The CPU column covers all threads.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <algorithm>
#include <latch>
#include <random>

#include "common/runtime.h"
#include "storage/files/segment_store.h"

namespace trafmat {
namespace {

// A temporary store with one segment for each of `log_count` logs.
class StoreFixture {
 public:
  StoreFixture(LogId log_count, std::size_t payload_bytes) : log_count_(log_count) {
    ByteBuffer buffer(payload_bytes);
    std::ranges::generate(buffer.span(), std::mt19937(1));
    payload_ = std::move(buffer).share();
    reopen_store();
    run_per_segment([&](SegmentId id) { return store_->create_segment(id, ""); });
  }
  ~StoreFixture() {
    store_.reset();
    std::filesystem::remove_all(directory_);
  }

  void reopen_store() {
    store_.reset();
    store_ = SegmentStore::open({.directory = directory_, .identity = {1, 1}}).value();
  }

  // Appends one record to every segment concurrently.
  void append_records() {
    const OffsetRange range = {record_count_, record_count_ + 1};
    ++record_count_;
    const auto remaining = std::make_shared<std::latch>(log_count_);
    for (LogId log = 0; log < log_count_; ++log) {
      store_->append_records({.log = log}, {{{.sequences = range, .valid = range}, payload_}},
                             false, [remaining](const Status& status) {
                               TRAFMAT_CHECK(status.ok(), "{}", status.error().message);
                               remaining->count_down();
                             });
    }
    remaining->wait();
  }

  void close_segments() {
    run_per_segment([&](SegmentId id) { return store_->close_segment(id); });
  }

  void read_record(std::uint64_t index) {
    const SegmentReadRequest request{.range = {index % record_count_, index % record_count_ + 1}};
    TRAFMAT_CHECK(runtime_.run_blocking(store_->read_records({}, request))->size() == 1);
  }

 private:
  void run_per_segment(const std::function<Future<Status>(SegmentId)>& start_operation) {
    std::vector<Task<Status>> results;
    results.reserve(log_count_);
    for (LogId log = 0; log < log_count_; ++log) {
      results.push_back(start_operation({.log = log}).wait());
    }
    for (const Status& status : runtime_.run_blocking(gather_results(std::move(results)))) {
      TRAFMAT_CHECK(status.ok(), "{}", status.error().message);
    }
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / fmt::format("trafmat-storage-{}", ::getpid());
  LogId log_count_;
  SharedBytes payload_;
  std::uint64_t record_count_ = 0;
  Runtime runtime_{1};
  std::unique_ptr<SegmentStore> store_;
};

void measure_append(benchmark::State& state) {
  StoreFixture fixture(state.range(0), state.range(1));
  for ([[maybe_unused]] auto iteration : state) {
    fixture.append_records();
  }
  state.SetBytesProcessed(state.iterations() * state.range(0) * state.range(1));
}
BENCHMARK(measure_append)
    ->ArgNames({"logs", "payload_bytes"})
    ->ArgsProduct({{1, 8}, {150, 130'000, 1'000'000, 4'000'000}})
    ->Iterations(64)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

void measure_read(benchmark::State& state) {
  StoreFixture fixture(1, state.range(0));
  for (int index = 0; index < 256; ++index) {
    fixture.append_records();
  }
  std::mt19937 random(1);
  for ([[maybe_unused]] auto iteration : state) {
    fixture.read_record(random());
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(measure_read)
    ->ArgName("payload_bytes")
    ->Arg(150)
    ->Arg(1'000'000)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

void measure_restart(benchmark::State& state) {
  StoreFixture fixture(state.range(0), state.range(2));
  for (int index = 0; index < state.range(1); ++index) {
    fixture.append_records();
  }
  if (state.range(3) != 0) {
    fixture.close_segments();
  }
  for ([[maybe_unused]] auto iteration : state) {
    fixture.reopen_store();
  }
}
BENCHMARK(measure_restart)
    ->ArgNames({"segments", "records", "payload_bytes", "closed"})
    ->Args({4000, 2, 70'000, 1})
    ->Args({8, 256, 1'000'000, 0})
    ->Iterations(3)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace trafmat
