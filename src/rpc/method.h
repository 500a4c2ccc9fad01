#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/identifiers.h"
#include "common/result.h"

namespace trafmat {

// Limits of one request or response. A larger one fails with kTooLarge.
inline constexpr std::size_t kMaxRpcMessageBytes = std::size_t{256} << 20;  // With attachments.
inline constexpr std::size_t kMaxRpcAttachmentCount = 16384;
// Of a request of a method that collectors may call.
inline constexpr std::size_t kMaxIngestRequestBytes = std::size_t{98} << 20;

// Each class has its own connection to a peer, so its calls never queue behind another class.
enum class TrafficClass : std::uint8_t {
  kControl = 0,
  // For frequent calls with one user per connection index. The connection runs on the loop of its
  // first caller and of its first handler, so that a call wakes one thread at each end.
  kReplication = 1,
  kBulk = 2,
  kMembership = 3,  // Runs on the control loop at both ends. Reserved for ClusterView.
  // For frequent small calls of queries to one service. The connection runs on the client's query
  // loop, and on the loop of its first handler.
  kLookup = 4,
};

enum class RpcAccess : std::uint8_t { kNodes, kNodesAndCollectors };

// Names a remote procedure and its protobuf types. Declare it once for callers and the handler:
//   inline constexpr RpcMethod<wire::AppendRequest, wire::AppendResponse> kAppendMethod{
//       "log.append", TrafficClass::kReplication};
template <typename Request, typename Response>
struct RpcMethod {
  std::string_view name;
  TrafficClass traffic_class = TrafficClass::kControl;
  RpcAccess access = RpcAccess::kNodes;
};

// Bulk data beside a message, sent without copying. Each one arrives in its own ByteBuffer
// (page-aligned from 4 KiB), except in a call to the local node, which shares the caller's storage.
using Attachments = std::vector<SharedBytes>;

// The authenticated identity of a connection.
struct Caller {
  // True with a certificate signed by the cluster's authority, or with neither TLS nor a token.
  bool is_node = false;
  std::vector<FeedId> feeds;  // The feeds that a collector's token grants.
  bool is_local = false;      // Whether this process is the caller.

  [[nodiscard]] bool can_write_feed(FeedId feed) const {
    return is_node || std::find(feeds.begin(), feeds.end(), feed) != feeds.end();
  }
};

template <typename Message>
struct RpcRequest {
  Message message;
  Attachments attachments;
  std::shared_ptr<const Caller> caller;
};

template <typename Message>
struct RpcResponse {
  RpcResponse() = default;
  // Implicit, so that a handler can `co_return message;`.
  RpcResponse(Message body, Attachments bulk = {})
      : message(std::move(body)), attachments(std::move(bulk)) {}

  Message message;
  Attachments attachments;
};

template <typename Message>
using RpcResult = Result<RpcResponse<Message>>;

// A request or response whose message is serialized.
struct RpcPayload {
  SharedBytes message;
  Attachments attachments;

  [[nodiscard]] std::size_t get_byte_count() const;
};

template <typename Message>
[[nodiscard]] RpcPayload serialize_payload(const Message& message, Attachments attachments) {
  return {SharedBytes::from_string(message.SerializeAsString()), std::move(attachments)};
}

template <typename Message>
RpcResult<Message> parse_payload(RpcPayload payload) {
  Message message;
  if (!message.ParseFromArray(payload.message.data(), static_cast<int>(payload.message.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "malformed {} message", message.GetTypeName());
  }
  return RpcResponse<Message>(std::move(message), std::move(payload.attachments));
}

// Returns the identifier of a method on the wire.
[[nodiscard]] std::uint32_t compute_method_id(std::string_view name);

}  // namespace trafmat
