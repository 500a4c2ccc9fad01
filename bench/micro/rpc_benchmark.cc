// Calls over loopback. CPU time covers the client and the server.
#include <benchmark/benchmark.h>
#include <google/protobuf/empty.pb.h>
#include <unistd.h>

#include <deque>

#include "rpc/client.h"
#include "rpc/server.h"
#include "server/deployment/certificate_authority.h"

namespace trafmat {
namespace {

using google::protobuf::Empty;

constexpr RpcMethod<Empty, Empty> kDiscardMethod{"benchmark.discard", TrafficClass::kBulk};

Task<> run_calls(benchmark::State* state, RpcClient* client, std::string address) {
  const CallOptions options{
      .timeout = std::chrono::minutes(1),
      .attachments = {SharedBytes::from_string(std::string(state->range(1), 'x'))}};
  std::deque<Task<RpcResult<Empty>>> calls;
  while (state->KeepRunning()) {
    calls.push_back(client->call(address, kDiscardMethod, {}, options));
    if (std::ssize(calls) == state->range(2)) {
      const auto response = co_await std::move(calls.front());
      TRAFMAT_CHECK(response.ok());
      calls.pop_front();
    }
    if (state->range(3) != 0) {
      client->disconnect(address, {});
    }
  }
  state->SetBytesProcessed(state->iterations() * state->range(1));
}

// Keeps parts of a frame in flight on one connection, until the runtime stops.
Task<> send_bulk_data(RpcClient* client, std::string address, std::uint32_t connection_index,
                      std::size_t* byte_count) {
  constexpr std::size_t kInFlightCount = 32;
  const CallOptions options{.timeout = std::chrono::minutes(1),
                            .attachments = {SharedBytes::from_string(std::string(30 << 10, 'x'))},
                            .connection_index = connection_index};
  for (std::deque<Task<RpcResult<Empty>>> calls;; calls.pop_front()) {
    while (calls.size() < kInFlightCount) {
      calls.push_back(client->call(address, kDiscardMethod, {}, options));
    }
    *byte_count += co_await std::move(calls.front()) ? options.attachments[0].size() : 0;
  }
}

// Measures small calls while state->range(1) connections send bulk data.
Task<> run_calls_beside_bulk_data(benchmark::State* state, RpcClient* client, std::string address) {
  static std::size_t byte_count = 0;
  const RpcMethod<Empty, Empty> small_method{kDiscardMethod.name, TrafficClass::kControl};
  for (std::uint32_t index = 0; index < state->range(1); ++index) {
    spawn_task(co_await asio::this_coro::executor,
               send_bulk_data(client, address, index, &byte_count));
  }
  co_await sleep_for(std::chrono::seconds(5));
  byte_count = 0;
  Duration max_latency{};
  while (state->KeepRunning()) {
    const TimePoint start_time = Clock::now();
    const auto response =
        co_await client->call(address, small_method, {}, {std::chrono::minutes(1)});
    TRAFMAT_CHECK(response.ok());
    max_latency = std::max(max_latency, Clock::now() - start_time);
  }
  state->counters["max_seconds"] = to_seconds(max_latency);
  state->SetBytesProcessed(static_cast<std::int64_t>(byte_count));
}

void measure_calls(benchmark::State& state, decltype(run_calls) run_client) {
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("rpc-benchmark-{}", getpid());
  TlsFiles tls;
  if (state.range(0) != 0) {
    TRAFMAT_CHECK(issue_certificate(directory, {"127.0.0.1"}, directory / "node").ok());
    tls = get_tls_files(directory / "node");
  }
  ServiceContext context(1, 1, std::size_t{8} << 30);
  RpcServer server(context, {.tls = tls});
  server.register_handler(kDiscardMethod, [](auto request) -> Task<RpcResult<Empty>> {
    co_return std::move(request.message);
  });
  TRAFMAT_CHECK(server.listen().ok());
  server.start();
  Runtime runtime(1);
  RpcClient client(runtime, {.tls = create_tls_context(tls).value()});
  std::filesystem::remove_all(directory);

  runtime.run_blocking(run_client(&state, &client, server.get_address()));
  runtime.stop();
  context.stop();
}

BENCHMARK_CAPTURE(measure_calls, alone, run_calls)
    ->ArgNames({"tls", "bytes", "in_flight", "reconnect"})
    ->ArgsProduct({{0, 1}, {64, 30 << 10, 1 << 20}, {1, 16}, {0}})
    ->ArgsProduct({{0, 1}, {64}, {1}, {1}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

// Run it on a slow link (docs/design/rpc.md).
BENCHMARK_CAPTURE(measure_calls, beside_bulk_data, run_calls_beside_bulk_data)
    ->ArgNames({"tls", "connections"})
    ->ArgsProduct({{1}, {4, 32, 96}})
    ->Iterations(40)
    ->Unit(benchmark::kMillisecond)
    ->UseRealTime();

}  // namespace
}  // namespace trafmat
