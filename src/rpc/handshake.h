#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "rpc/channel.h"
#include "rpc/client.h"
#include "rpc/server.h"

// The exchange that opens an RPC connection: TLS, protocol version, cluster id and identity.
namespace trafmat {

// Connects to `address` on the caller's executor. Returns the server's Error if it refuses.
Task<Result<std::shared_ptr<Channel>>> open_channel(std::string address, TrafficClass traffic_class,
                                                    const RpcClientConfig* config);

struct AcceptedClient {
  Caller caller;
  TrafficClass traffic_class = TrafficClass::kControl;
};

// Reads and checks a client's hello. The caller sends the outcome in an envelope with call id 0.
Task<Result<AcceptedClient>> receive_hello(Stream* stream, const RpcServerConfig* config,
                                           std::uint64_t cluster_id);

}  // namespace trafmat
