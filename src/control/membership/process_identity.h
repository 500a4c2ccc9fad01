#pragma once

#include "common/runtime.h"
#include "control/cluster_config.h"
#include "rpc/server.h"

// Keeps two processes from running with one node id.
namespace trafmat {

void register_identity_handler(RpcServer& server, NodeId node, Incarnation incarnation);

// Returns kConflict if a process other than `incarnation` answers at `address` with config.node_id.
// Unless `generation_id` is 0, processes of other generations and clusters do not count.
// `config` must outlive the task.
Task<Status> check_node_id_is_free(Runtime& runtime, const ClusterConfig& config, TlsFiles tls,
                                   std::string address, Incarnation incarnation,
                                   std::uint64_t generation_id = 0);

}  // namespace trafmat
