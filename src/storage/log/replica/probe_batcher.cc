#include "storage/log/replica/probe_batcher.h"

#include <boost/asio/post.hpp>
#include <utility>

#include "storage/log/wire_format.h"

namespace trafmat {
namespace {

using wire::log::ProbeRequest;
using wire::log::ProbeResponse;

// On a control connection, each call would also wake the query loops of both nodes twice. Probes
// have their own connection, so that none waits behind an append.
constexpr RpcMethod<ProbeRequest, ProbeResponse> kProbeMethod{"log.replica.probe",
                                                              TrafficClass::kReplication};
constexpr std::uint32_t kProbeConnectionIndex = 4;  // Above those of tiles and evaluations.

Result<ReplicaResponse> get_probe_result(const RpcResult<ProbeResponse>& response,
                                         std::uint32_t index) {
  if (!response) {
    return response.error();
  }
  const auto failure = response->message.failures().find(index);
  if (failure == response->message.failures().end()) {
    return ReplicaResponse();
  }
  return Error{static_cast<ErrorCode>(failure->second.error_code()),
               failure->second.error_message()};
}

}  // namespace

void ProbeBatcher::send_probe(NodeId node, const ReplicaRequest& request, Duration timeout,
                              ReplicaCallback done) {
  const auto [batch, is_new] = unsent_batches_.try_emplace(node);
  ProbeRequest::Probe& probe = *batch->second.request.add_probes();
  *probe.mutable_segment() = to_wire(request.segment);
  probe.set_incarnation(request.incarnation);
  batch->second.callbacks.push_back(std::move(done));
  if (is_new) {
    asio::post(executor_, [self = shared_from_this(), node, timeout] {
      spawn_task(self->executor_, send_batch(self, node, timeout));
    });
  }
}

Task<> ProbeBatcher::send_batch(std::shared_ptr<ProbeBatcher> self, NodeId node, Duration timeout) {
  const Batch batch = std::move(self->unsent_batches_.extract(node).mapped());
  const CallOptions options{
      .timeout = timeout, .connection_index = kProbeConnectionIndex, .allows_down_node = true};
  const RpcResult<ProbeResponse> response =
      co_await self->cluster_.call(node, kProbeMethod, batch.request, options);
  if (!response && (response.error().code == ErrorCode::kUnavailable ||
                    response.error().code == ErrorCode::kTimeout)) {
    self->cluster_.report_unresponsive(node);
  }
  for (std::uint32_t index = 0; index < batch.callbacks.size(); ++index) {
    batch.callbacks[index](get_probe_result(response, index));
  }
}

void register_probe_handler(RpcServer& server, const Executor& executor, Replica& replica) {
  server.register_handler(
      kProbeMethod, executor,
      [&replica](RpcRequest<ProbeRequest> call) -> Task<RpcResult<ProbeResponse>> {
        ProbeResponse response;
        for (int index = 0; index < call.message.probes_size(); ++index) {
          const ProbeRequest::Probe& probe = call.message.probes(index);
          const Result<ReplicaResponse> result = replica.probe_copy(
              {.segment = from_wire(probe.segment()), .incarnation = probe.incarnation()});
          if (!result) {
            ProbeResponse::Failure& failure = (*response.mutable_failures())[index];
            failure.set_error_code(static_cast<std::uint32_t>(result.error().code));
            failure.set_error_message(result.error().message);
          }
        }
        co_return response;
      });
}

}  // namespace trafmat
