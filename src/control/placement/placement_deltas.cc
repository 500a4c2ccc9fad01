#include "control/placement/placement_deltas.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <zstd.h>

#include <memory>
#include <string_view>

#include "common/check.h"
#include "control/placement/placement_codec.h"

namespace trafmat {
namespace {

constexpr std::size_t kKeptVersionCount = 16;
// Above what etcd stores in one value.
constexpr std::size_t kMaxMessageBytes = std::size_t{16} << 20;

// Equal placements must have equal bytes on all nodes, although their maps are unordered.
std::string serialize_placement(const Placement& placement) {
  std::string bytes;
  google::protobuf::io::StringOutputStream stream(&bytes);
  google::protobuf::io::CodedOutputStream output(&stream);
  output.SetSerializationDeterministic(true);
  encode_placement(placement).SerializeToCodedStream(&output);
  output.Trim();
  return bytes;
}

std::string compress_message(std::string_view message, std::string_view prefix) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     &ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  std::string frame(ZSTD_compressBound(message.size()), '\0');
  const std::size_t byte_count =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), message.data(), message.size());
  TRAFMAT_CHECK(ZSTD_isError(byte_count) == 0, "{}", ZSTD_getErrorName(byte_count));
  frame.resize(byte_count);
  return frame;
}

Result<std::string> decompress_message(std::string_view frame, std::string_view prefix) {
  const std::uint64_t expected_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (expected_bytes > kMaxMessageBytes) {
    return Error{ErrorCode::kCorrupt, "a placement delta has an invalid frame header"};
  }
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     &ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  std::string message(expected_bytes, '\0');
  const std::size_t byte_count = ZSTD_decompressDCtx(context.get(), message.data(), message.size(),
                                                     frame.data(), frame.size());
  if (ZSTD_isError(byte_count) != 0) {
    return make_error(ErrorCode::kCorrupt, "a placement delta is not decodable: {}",
                      ZSTD_getErrorName(byte_count));
  }
  return message;
}

}  // namespace

void PlacementDeltas::add_placement(const Placement& placement) {
  if (!messages_.empty() && placement.version <= messages_.rbegin()->first) {
    return;
  }
  messages_[placement.version] = serialize_placement(placement);
  if (messages_.size() > kKeptVersionCount) {
    messages_.erase(messages_.begin());
  }
  deltas_.clear();
}

const wire::PlacementDelta& PlacementDeltas::encode_delta(std::uint64_t base_version) {
  const auto base = messages_.find(base_version);
  const bool has_base = base != messages_.end();
  const auto [entry, is_new] = deltas_.try_emplace(has_base ? base_version : 0);
  if (is_new) {
    const auto& [version, message] = *messages_.rbegin();
    entry->second.set_version(version);
    entry->second.set_base_version(entry->first);
    entry->second.set_frame(
        compress_message(message, has_base ? base->second : std::string_view()));
  }
  return entry->second;
}

Result<Placement> PlacementDeltas::decode_delta(const wire::PlacementDelta& delta) const {
  std::string_view prefix;
  if (const auto base = messages_.find(delta.base_version()); base != messages_.end()) {
    prefix = base->second;
  } else if (delta.base_version() != 0) {
    return make_error(ErrorCode::kNotFound, "placement base_version={} is not kept",
                      delta.base_version());
  }
  TRAFMAT_ASSIGN(const std::string bytes, decompress_message(delta.frame(), prefix));
  wire::ClusterPlacement message;
  if (!message.ParseFromString(bytes)) {
    return make_error(ErrorCode::kCorrupt, "placement version={} is malformed", delta.version());
  }
  return decode_placement(message);
}

}  // namespace trafmat
