#include "control/membership/process_identity.h"

#include "control/cluster_methods.h"
#include "rpc/client.h"

namespace trafmat {

void register_identity_handler(RpcServer& server, NodeId node, Incarnation incarnation) {
  server.register_handler(kProcessIdentityMethod,
                          [=](const auto&) -> Task<RpcResult<wire::ProcessIdentityResponse>> {
                            wire::ProcessIdentityResponse response;
                            response.set_node(node);
                            response.set_incarnation(incarnation);
                            co_return response;
                          });
}

Task<Status> check_node_id_is_free(Runtime& runtime, const ClusterConfig& config, TlsFiles tls,
                                   std::string address, Incarnation incarnation,
                                   std::uint64_t generation_id) {
  RpcClientConfig client_config{.cluster_id = generation_id,
                                .address_overrides = config.address_overrides};
  TRAFMAT_CO_ASSIGN(client_config.tls, create_tls_context(tls));
  RpcClient client(runtime, std::move(client_config));
  const auto response = co_await client.call(address, kProcessIdentityMethod, {});
  if (response && response->message.node() == config.node_id &&
      response->message.incarnation() != incarnation) {
    co_return make_error(ErrorCode::kConflict, "node_id={} is in use by the process at {}",
                         config.node_id, address);
  }
  co_return Status{};
}

}  // namespace trafmat
