// Calls over loopback. CPU time covers the client and the server.
#include <benchmark/benchmark.h>
#include <google/protobuf/empty.pb.h>
#include <unistd.h>

#include <deque>

#include "rpc/client.h"
#include "rpc/server.h"
#include "server/certificate_authority.h"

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

void measure_calls(benchmark::State& state) {
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("rpc-benchmark-{}", getpid());
  TlsFiles tls;
  if (state.range(0) != 0) {
    TRAFMAT_CHECK(issue_certificate(directory, {"127.0.0.1"}, directory / "node").ok());
    tls = get_tls_files(directory / "node");
  }
  ServiceContext context(1, 1, 0);
  RpcServer server(context, {.tls = tls});
  server.register_handler(kDiscardMethod, [](auto request) -> Task<RpcResult<Empty>> {
    co_return std::move(request.message);
  });
  TRAFMAT_CHECK(server.listen().ok());
  server.start();
  Runtime runtime(1);
  RpcClient client(runtime, {.tls = create_tls_context(tls).value()});
  std::filesystem::remove_all(directory);

  runtime.run_blocking(run_calls(&state, &client, server.get_address()));
  context.stop();
}

BENCHMARK(measure_calls)
    ->ArgNames({"tls", "bytes", "in_flight", "reconnect"})
    ->ArgsProduct({{0, 1}, {64, 30 << 10, 1 << 20}, {1, 16}, {0}})
    ->ArgsProduct({{0, 1}, {64}, {1}, {1}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

}  // namespace
}  // namespace trafmat
