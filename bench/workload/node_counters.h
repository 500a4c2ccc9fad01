#pragma once

#include <map>
#include <string>

#include "protocol/workload.pb.h"
#include "workload/cluster_access.h"

namespace trafmat {

using NodeCounterList = google::protobuf::RepeatedPtrField<wire::NodeCounters>;

// Reads the counters in GET /metrics of all nodes concurrently. Omits a node that does not answer.
Task<NodeCounterList> read_node_counters(const ClusterAccess& access, std::string token,
                                         std::map<NodeId, std::string> http_addresses,
                                         Duration timeout);

}  // namespace trafmat
