#pragma once

#include <string>

#include "storage/log/replica/replica_messages.h"

// One-line descriptions for the trace of a run.
namespace trafmat::simulation {

[[nodiscard]] std::string format_update(const MetadataUpdate& update);
[[nodiscard]] std::string format_request(const ReplicaRequest& request);
[[nodiscard]] std::string format_response(const Result<ReplicaResponse>& response);

}  // namespace trafmat::simulation
