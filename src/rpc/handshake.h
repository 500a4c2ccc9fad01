#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "rpc/channel.h"
#include "rpc/client.h"
#include "rpc/feature_version.h"
#include "rpc/server.h"

// The exchange that opens an RPC connection: TLS, feature version, cluster id and identity.
namespace trafmat {

// Connects to `address` on the caller's executor. Returns the server's Error if it refuses.
Task<Result<std::shared_ptr<Channel>>> open_channel(std::string address, TrafficClass traffic_class,
                                                    const RpcClientConfig* config);

struct AcceptedClient {
  Caller caller;
  TrafficClass traffic_class = TrafficClass::kControl;
  std::string token;
  FeatureVersion max_feature_version = 0;
};

// Reads and checks a client's hello. The caller sends the outcome in an envelope with call id 0.
Task<Result<AcceptedClient>> receive_hello(Stream* stream, const RpcServerConfig* config,
                                           std::uint64_t cluster_id);

// Returns the reply to an accepted client, in a cluster that has `feature_version`.
[[nodiscard]] RpcPayload make_hello_reply(const AcceptedClient& client,
                                          FeatureVersion feature_version);

// Returns false if the client's token was revoked or changed after the handshake.
[[nodiscard]] bool is_still_authorized(const AcceptedClient& client, const RpcServerConfig& config);

}  // namespace trafmat
