#include "storage/parts/part_receiver.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "block/frame/frame_part.h"
#include "block/frame/parity.h"
#include "common/tile_runs.h"
#include "storage/parts/part_wire.h"
#include "storage/parts/part_writer.h"
#include "storage/parts/receipts.h"

namespace trafmat {
namespace {

// The layers of uncommitted parts get this fraction of the budget. Others are decoded again.
constexpr std::size_t kMemoryShareDivisor = 16;
// Validating a smaller part costs about as much as waking a worker and then the event loop again.
constexpr std::size_t kMinWorkerPartBytes = std::size_t{64} << 10;
// A parity part needs only its checksums, which cost least while its bytes are in this core's
// cache.
constexpr std::size_t kMinWorkerParityBytes = std::size_t{1} << 20;

Result<PartInfo> parse_request(const RpcRequest<wire::WritePartRequest>& request) {
  const wire::PartId& id = request.message.id();
  if (!request.caller->can_write_feed(id.feed())) {
    return make_error(ErrorCode::kPermissionDenied, "the credential does not grant feed={}",
                      id.feed());
  }
  if (request.attachments.size() != 1 || request.attachments.front().empty() ||
      request.attachments.front().size() > kMaxFrameBytes || id.feed() >= kMaxFeedCount ||
      request.message.valid_end() <= id.valid_begin() ||
      request.message.valid_end() - id.valid_begin() > kMaxFrameHeaderCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "request has no part of valid offsets [{}, {}) of feed={}", id.valid_begin(),
                      request.message.valid_end(), id.feed());
  }
  return PartInfo{.id = from_wire(id),
                  .valid_end = request.message.valid_end(),
                  .byte_count = static_cast<std::uint32_t>(request.attachments.front().size()),
                  .is_parity = request.message.is_parity()};
}

}  // namespace

PartReceiver::PartReceiver(ServiceContext& context, ClusterView& cluster, PartService& parts)
    : context_(context),
      cluster_(cluster),
      parts_(parts),
      max_kept_bytes_(context.memory.get_limit_bytes() / kMemoryShareDivisor),
      received_bytes_(context.metrics.get_counter(
          "part_received_bytes_total", "Bytes of data and parity parts from collectors.")) {
  context.memory.add_reclaimer(std::bind_front(&PartReceiver::evict_layers, this));
  cluster.get_rpc_server().register_handler(kWritePartMethod,
                                            std::bind_front(&PartReceiver::handle_write, this));
}

Task<Result<PartLayers>> PartReceiver::take_committed_part(PartId id, CacheStamp stamp) {
  parts_.get_store().mark_committed(id, stamp);
  if (std::optional<PartLayers> layers = take_layers(id)) {
    co_return std::move(*layers);
  }
  TRAFMAT_CO_ASSIGN(const SharedBytes bytes, co_await parts_.read_local_part(id));
  co_return co_await context_.workers.run(Priority::kMerge, [&]() -> Result<PartLayers> {
    TRAFMAT_ASSIGN(const PartView part, PartView::parse(bytes.span()));
    TRAFMAT_ASSIGN(std::vector<LayerPtr> layers, decode_part(part, part.valid));
    return PartLayers{part.valid, part.tiles, std::move(layers)};
  });
}

Task<RpcResult<wire::PartReceipt>> PartReceiver::handle_write(
    RpcRequest<wire::WritePartRequest> request) {
  TRAFMAT_CO_ASSIGN(const PartInfo info, parse_request(request));
  const SharedBytes bytes = std::move(request.attachments.front());
  const MemoryReservation reservation = context_.memory.force_reserve(bytes.size());
  received_bytes_.Increment(static_cast<double>(bytes.size()));
  if (data_listener_ && !info.is_parity) {
    data_listener_(info.id, bytes);
  }
  Result<wire::PartReceipt> receipt;
  // The loop is woken once, when the part is durable or refused. This frame can end as soon as
  // `write` is set, so the job holds copies of what it uses from then on.
  const Future<Status> write;
  auto start_write = [this, info, bytes, write, &receipt] {
    receipt = validate_part(info, bytes);
    if (receipt.ok()) {
      parts_.get_store().write_part(info, bytes, write);
    } else {
      write.set_value(receipt.error());
    }
  };
  if (bytes.size() < (info.is_parity ? kMinWorkerParityBytes : kMinWorkerPartBytes)) {
    start_write();
  } else {
    const WorkScope scope(
        WorkContext::create({Priority::kIngest, get_feed_principal(info.id.feed)}));
    context_.workers.post(Priority::kIngest, std::move(start_write));
  }
  TRAFMAT_CO_TRY(co_await write.wait());
  if (!info.is_parity) {
    parts_.cache_part(info.id, bytes);
  }
  const FreeSpace space = parts_.get_store().get_free_space();
  receipt->set_usable_bytes(space.usable_bytes);
  receipt->set_is_nearly_full(space.is_nearly_full);
  sign_receipt(info.id, info.valid_end, cluster_.get_incarnation(), *receipt);
  co_return std::move(*receipt);
}

Result<wire::PartReceipt> PartReceiver::validate_part(const PartInfo& info,
                                                      const SharedBytes& bytes) {
  wire::PartReceipt receipt;
  receipt.set_node(cluster_.get_node_id());
  receipt.set_byte_count(info.byte_count);
  receipt.set_checksum(compute_part_checksum(bytes.span()));
  const LinearFingerprint fingerprint = compute_linear_fingerprint(bytes.span());
  receipt.set_linear_fingerprint(fingerprint.data(), fingerprint.size());
  if (info.is_parity) {
    return receipt;
  }
  TRAFMAT_ASSIGN(const PartView part, PartView::parse(bytes.span()));
  if (part.key_fingerprint != cluster_.get_config().key_fingerprint ||
      part.valid != OffsetRange{info.id.valid_begin, info.valid_end}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "part has key fingerprint {:016x} and valid offsets [{}, {}); expected "
                      "{:016x} and [{}, {})",
                      part.key_fingerprint, part.valid.begin, part.valid.end,
                      cluster_.get_config().key_fingerprint, info.id.valid_begin, info.valid_end);
  }
  TRAFMAT_ASSIGN(DecodedPart decoded, validate_and_decode_part(part));
  receipt.set_tiles(encode_tile_runs(part.tiles));
  receipt.mutable_slice_packet_counts()->Assign(decoded.slice_packet_counts.begin(),
                                                decoded.slice_packet_counts.end());
  keep_layers(info.id, {part.valid, part.tiles, std::move(decoded.layers)});
  return receipt;
}

void PartReceiver::keep_layers(const PartId& id, PartLayers layers) {
  std::size_t byte_count = sizeof(UncommittedPart);
  for (const LayerPtr& layer : layers.layers) {
    byte_count += layer->get_memory_bytes();
  }
  MemoryReservation reservation = context_.memory.force_reserve(byte_count, MemoryPool::kCaches);
  if (const std::lock_guard lock(mutex_); !kept_index_.contains(id)) {
    kept_parts_.push_back({id, std::move(layers), std::move(reservation)});
    kept_index_[id] = std::prev(kept_parts_.end());
    kept_bytes_ += byte_count;
  }
  evict_layers(0);
}

std::optional<PartLayers> PartReceiver::take_layers(const PartId& id) {
  std::optional<PartLayers> layers;
  const std::lock_guard lock(mutex_);
  auto entry = kept_index_.lower_bound({id.feed});
  while (entry != kept_index_.end() && entry->first <= id) {
    if (entry->first == id) {
      layers = std::move(entry->second->layers);
    }
    kept_bytes_ -= entry->second->reservation.size();
    kept_parts_.erase(entry->second);
    entry = kept_index_.erase(entry);
  }
  return layers;
}

void PartReceiver::evict_layers(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  const std::size_t target_bytes =
      std::min(max_kept_bytes_, kept_bytes_ - std::min(kept_bytes_, byte_count));
  for (; kept_bytes_ > target_bytes; kept_parts_.pop_front()) {
    kept_bytes_ -= kept_parts_.front().reservation.size();
    kept_index_.erase(kept_parts_.front().id);
  }
}

}  // namespace trafmat
