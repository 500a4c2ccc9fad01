#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "common/rollback_count.h"
#include "common/work_context.h"
#include "rpc/feature_version.h"
#include "rpc/method.h"

// The byte layouts of an RPC connection, as described in docs/design/rpc.md.
namespace trafmat {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::array<char, 4> kRpcMagic = {'T', 'M', 'R', 'P'};
inline constexpr std::size_t kMaxRpcTokenBytes = 1024;

// The first bytes that a client sends, in every release. The token follows. The server answers with
// an envelope, whose message begins with one byte: the feature version that both ends support.
struct RpcHello {
  std::array<char, 4> magic = kRpcMagic;
  std::uint8_t max_feature_version = kFirstFeatureVersion;  // 1 or 2 before release 0.4.0.
  TrafficClass traffic_class = TrafficClass::kControl;
  std::uint16_t token_bytes = 0;
  std::uint64_t cluster_id = 0;
};
static_assert(sizeof(RpcHello) == 16);

inline constexpr std::uint8_t kHasWork = 2;       // A WireWork follows the header.
inline constexpr std::uint8_t kIsUpdate = 4;      // Only changes the work of a running request.
inline constexpr std::uint8_t kIsFragmented = 8;  // The body follows in fragments.
inline constexpr std::uint8_t kIsFragment = 16;   // `message_bytes` of that body follow.

inline constexpr std::size_t kMaxFragmentedEnvelopeCount = 4;  // Incomplete, in one direction.

// Followed by one u32 size per attachment, and the body: the message and the attachments.
struct EnvelopeHeader {
  std::uint64_t call_id = 0;
  std::uint32_t method_id = 0;  // 0 in a response.
  std::uint8_t error_code = 0;  // If not 0, an ErrorCode, and the message is the error's text.
  std::uint8_t flags = 0;
  RollbackCount rollback_count = 0;  // The sender's. Release 0.4.0 sends 0, and ignores it.
  std::uint32_t message_bytes = 0;
  std::uint32_t attachment_count = 0;
};
static_assert(sizeof(EnvelopeHeader) == 24);

inline constexpr std::uint32_t kNoTimeout = UINT32_MAX;

struct WireWork {
  PrincipalId principal = kSharedPrincipal;
  std::uint32_t timeout_ms = kNoTimeout;
  Priority priority = Priority::kBackgroundQuery;
  std::uint8_t is_cancelled = 0;
  std::uint16_t reserved = 0;
};
static_assert(sizeof(WireWork) == 16);

[[nodiscard]] WireWork encode_work(const WorkAttributes& work);
[[nodiscard]] WorkAttributes decode_work(const WireWork& wire);

}  // namespace trafmat
