#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <random>
#include <span>

#include "common/service_context.h"
#include "protocol/part.pb.h"
#include "rpc/client.h"
#include "storage/parts/free_space_table.h"
#include "storage/parts/part_layout.h"

namespace trafmat {

inline constexpr RpcMethod<wire::WritePartRequest, wire::PartReceipt> kWritePartMethod{
    "part.write", TrafficClass::kReplication, RpcAccess::kNodesAndCollectors};

// A write that takes this much longer than the others of its frame is repeated on another node.
inline constexpr Duration kPartHedgeDelay = std::chrono::milliseconds(200);

// Calls kWritePartMethod on `node`, as RpcClient::call does.
using PartTransport = std::function<Task<RpcResult<wire::PartReceipt>>(
    const PartNode& node, const wire::WritePartRequest& request, CallOptions options)>;

// Makes the parts of one feed's frames durable, with parity. A part that is refused, or late
// against the others of its frame, is written to another node. Confined to one executor.
class PartWriter {
 public:
  PartWriter(ServiceContext& context, FeedId feed, PartTransport transport);

  // Returns a receipt for each data and parity part, or kUnavailable once too few nodes of `layout`
  // are usable. `split_parts` are the data parts in any order, and may be those of another layout.
  Task<Result<wire::FrameReceipts>> write_parts(PartLayoutPtr layout,
                                                std::span<const SharedBytes> split_parts);

 private:
  class Attempt;

  // Shared with the writes that are still running when write_parts returns.
  struct State {
    FeedId feed = 0;
    PartTransport transport;
    PeerHealth& health;
    FreeSpaceTable free_space;

    [[nodiscard]] bool is_usable(const PartNode& node) const;
  };

  WorkerPool& workers_;
  std::shared_ptr<State> state_;
  std::mt19937_64 random_;
};

}  // namespace trafmat
