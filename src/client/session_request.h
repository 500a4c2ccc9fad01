#pragma once

#include "ingest/leader_channel.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// Opens or continues a session. For a new one, it first reads the leader's clock, and states
// `start_time` by that clock, so that neither a delayed request nor the clock of this host changes
// the order of collectors. `channel` must outlive the task.
Task<Result<wire::OpenSessionResponse>> request_session(LeaderChannel& channel,
                                                        wire::OpenSessionRequest request,
                                                        TimePoint start_time,
                                                        LeaderChannel::RetryPredicate should_retry);

}  // namespace trafmat
