#include "layers/standby/mirror_sender.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "block/frame/frame_part.h"

namespace trafmat {
namespace {

// The parts of this interval share a request. A commit takes longer.
constexpr Duration kPushInterval = std::chrono::milliseconds(15);
constexpr Duration kPushTimeout = std::chrono::seconds(5);
constexpr std::size_t kMaxBatchBytes = std::size_t{32} << 20;
constexpr std::size_t kMemoryShareDivisor = 64;

}  // namespace

MirrorSender::MirrorSender(ServiceContext& context, ClusterView& cluster,
                           const LayerCatalog& catalog)
    : memory_(context.memory),
      cluster_(cluster),
      catalog_(catalog),
      executor_(context.runtime.get_next_executor()),
      sent_bytes_(context.metrics.get_counter("tile_mirror_sent_bytes_total",
                                              "Bytes of data parts copied to mirrors.")),
      dropped_parts_(context.metrics.get_counter(
          "tile_mirror_dropped_parts_total", "Data parts that a late or failed mirror missed.")) {}

void MirrorSender::send_part(const PartId& id, const SharedBytes& bytes) {
  const Result<PartView> part = PartView::parse(bytes.span());
  const NodeId mirror = part.ok() ? catalog_.find_part_mirror(part->tiles) : kNoNode;
  if (mirror == kNoNode) {
    return;
  }
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = queues_.try_emplace(mirror);
  if (is_new) {
    asio::post(executor_, [this, mirror] { spawn_task(executor_, drain_queue(mirror)); });
  }
  Batch& batch = entry->second;
  if (batch.byte_count >=
          std::min(kMaxBatchBytes, memory_.get_cluster_limit_bytes() / kMemoryShareDivisor) ||
      batch.attachments.size() == kMaxRpcAttachmentCount) {
    dropped_parts_.Increment();
    return;
  }
  wire::MirrorPushRequest::Part& message = *batch.message.add_parts();
  message.set_feed(id.feed);
  message.set_valid_begin(id.valid_begin);
  message.set_attempt(id.attempt);
  message.set_index(id.index);
  batch.attachments.push_back(bytes);
  batch.byte_count += bytes.size();
}

Task<> MirrorSender::drain_queue(NodeId mirror) {
  while (true) {
    Batch batch;
    if (const std::lock_guard lock(mutex_); queues_[mirror].attachments.empty()) {
      queues_.erase(mirror);
      co_return;
    } else {
      std::swap(batch, queues_[mirror]);
    }
    const TimePoint start_time = Clock::now();
    const MemoryReservation reservation = memory_.force_reserve(batch.byte_count);
    const auto response = co_await cluster_.call(mirror, kMirrorPushMethod, batch.message,
                                                 {.timeout = kPushTimeout,
                                                  .attachments = std::move(batch.attachments),
                                                  .connection_index = kMirrorConnectionIndex});
    sent_bytes_.Increment(static_cast<double>(batch.byte_count));
    dropped_parts_.Increment(response.ok() ? 0 : batch.message.parts_size());
    co_await sleep_for(start_time + kPushInterval - Clock::now());
  }
}

}  // namespace trafmat
