#pragma once

#include <memory>

#include "collector/writer/session_writer.h"
#include "collector/writer/writer_state.h"
#include "feed_protocol/leader_channel.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

struct OpenedSession {
  FeedId feed = 0;
  std::unique_ptr<LeaderChannel> channel;
  wire::OpenSessionResponse response;
  ClockReading clock;
};

// Sends `request`, after adding a collector id and `start_time` on the leader's clock, until the
// leader returns a session. Sets `clock`.
Task<Result<wire::OpenSessionResponse>> request_session(LeaderChannel& channel,
                                                        wire::OpenSessionRequest request,
                                                        TimePoint start_time,
                                                        LeaderChannel::RetryPredicate should_retry,
                                                        ClockReading& clock);

// Resolves the feed's name, selects the feed in `spool`, which may be null, and opens a session
// that fences the collectors that started earlier. Retries for as long as `state` permits.
// `session` keeps its feed and its channel after a refusal.
Task<Status> open_session(WriterResources resources, WriterState& state, Spool* spool,
                          ChannelFactory create_channel, OpenedSession& session);

}  // namespace trafmat
