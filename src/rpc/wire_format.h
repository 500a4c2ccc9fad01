#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "rpc/method.h"

// The byte layouts of an RPC connection, as described in docs/rpc.md.
namespace trafmat {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::array<char, 4> kRpcMagic = {'T', 'M', 'R', 'P'};
inline constexpr std::uint8_t kRpcVersion = 1;
inline constexpr std::size_t kMaxRpcTokenBytes = 1024;

// The first bytes that a client sends. The token follows, and the server answers with an envelope.
struct RpcHello {
  std::array<char, 4> magic = kRpcMagic;
  std::uint8_t version = kRpcVersion;
  TrafficClass traffic_class = TrafficClass::kControl;
  std::uint16_t token_bytes = 0;
  std::uint64_t cluster_id = 0;
};
static_assert(sizeof(RpcHello) == 16);

// Followed by one u32 size per attachment, the message, and the attachments.
struct EnvelopeHeader {
  std::uint64_t call_id = 0;
  std::uint32_t method_id = 0;   // 0 in a response.
  std::uint32_t error_code = 0;  // If not 0, an ErrorCode, and the message is the error's text.
  std::uint32_t message_bytes = 0;
  std::uint32_t attachment_count = 0;
};
static_assert(sizeof(EnvelopeHeader) == 24);

}  // namespace trafmat
