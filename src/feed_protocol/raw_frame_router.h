#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>

#include "common/future.h"
#include "common/peer_health.h"
#include "feed_protocol/leader_channel.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// Spreads the raw frames of a collector without the key over the nodes. The node that receives a
// frame, its builder, anonymizes it, writes its parts and commits it through the leader. See
// journal/keyless-collectors.md. Confined to one executor.
class RawFrameRouter {
 public:
  // A smaller frame goes where the previous one went: at first, to the leader.
  static constexpr std::size_t kMinSpreadBytes = std::size_t{4} << 20;

  RawFrameRouter(PeerHealth& health, FeedId feed, LeaderChannel& channel)
      : health_(health), feed_(feed), channel_(channel) {}

  // Returns the builder of the next frame, or nullopt if the frame should go to the leader.
  [[nodiscard]] std::optional<PartNode> choose_builder(std::size_t byte_count);

  // Makes one attempt. Fails with kUnavailable once `builder` stops accepting parts or is late. The
  // frame may still commit then, so that the next attempt finds a duplicate.
  Task<RpcResult<wire::BatchDecision>> send_frame(PartNode builder,
                                                  const wire::AppendFrameRequest& request,
                                                  CallOptions options);

 private:
  using Response = Future<RpcResult<wire::BatchDecision>>;

  [[nodiscard]] bool is_usable(const PartNode& node) const;
  // Returns false if the call should be abandoned.
  Task<bool> wait_for_response(NodeId node, std::uint64_t sequence, Response response);

  PeerHealth& health_;
  const FeedId feed_;
  LeaderChannel& channel_;
  std::uint64_t rotation_index_ = 0;
  NodeId current_builder_ = kNoNode;
  std::set<std::uint64_t> pending_sequences_;  // The first of each frame in send_frame().
  TimePoint progress_time_;                    // When the oldest of those frames last changed.
  Duration mean_latency_{};
  std::uint64_t leader_placement_version_ = 0;
};

}  // namespace trafmat
