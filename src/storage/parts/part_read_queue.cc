#include "storage/parts/part_read_queue.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <optional>
#include <utility>

#include "storage/parts/part_wire.h"

namespace trafmat {
namespace {

// Long, because a repeated read only adds load to a slow disk.
constexpr Duration kReadTimeout = std::chrono::seconds(20);
constexpr std::size_t kMaxSenderCount = 4;

}  // namespace

Task<Result<SharedBytes>> PartReadQueue::read_part(NodeId node, Request request) {
  const Read read{std::move(request), get_work_attributes()};
  peers_[node].reads.push_back(read.work.priority, read.work.principal, read);
  start_sender(node);
  co_return co_await read.result.wait();
}

void PartReadQueue::start_sender(NodeId node) {
  Peer& peer = peers_[node];
  if (!peer.reads.empty() && peer.sender_count < kMaxSenderCount && !peer.has_starting_sender) {
    peer.has_starting_sender = true;
    ++peer.sender_count;
    spawn_task(executor_, send_batches(node));
  }
}

Task<> PartReadQueue::send_batches(NodeId node) {
  Peer& peer = peers_[node];
  // The tasks that are ready on this event loop add their reads first.
  co_await asio::post(executor_, asio::use_awaitable);
  peer.has_starting_sender = false;
  for (std::vector<Read> batch; !(batch = take_batch(peer)).empty();) {
    start_sender(node);
    const WorkAttributes& work = std::ranges::min_element(batch, {}, [](const Read& read) {
                                   return read.work.priority;
                                 })->work;
    const Status status = co_await run_in_context(
        WorkContext::create({work.priority, work.principal}), send_batch(node, batch));
    if (status.ok()) {
      continue;
    }
    if (status.error().code == ErrorCode::kUnavailable ||
        status.error().code == ErrorCode::kTimeout) {
      cluster_.report_unresponsive(node);
    }
    for (; !batch.empty(); batch = take_batch(peer)) {
      for (const Read& read : batch) {
        read.result.set_value(status.error());
      }
    }
  }
  --peer.sender_count;
}

std::vector<PartReadQueue::Read> PartReadQueue::take_batch(Peer& peer) {
  const TimePoint now = Clock::now();
  std::vector<Read> batch;
  for (std::size_t byte_count = 0;
       byte_count < kMaxBatchBytes && batch.size() < kMaxPartsPerRead;) {
    std::optional<Read> read = peer.reads.pop_item(now);
    if (!read) {
      break;
    }
    if (read->request.cancellation.is_ready()) {
      read->result.set_value(Error{ErrorCode::kUnavailable, "the part is no longer needed"});
      continue;
    }
    byte_count += read->request.byte_count;
    peer.reads.charge_cost(read->work.priority, read->work.principal,
                           static_cast<double>(read->request.byte_count), now);
    batch.push_back(std::move(*read));
  }
  return batch;
}

Task<Status> PartReadQueue::send_batch(NodeId node, const std::vector<Read>& batch) {
  wire::ReadPartsRequest request;
  for (const Read& read : batch) {
    wire::ReadPartsRequest::Part& part = *request.add_parts();
    *part.mutable_id() = to_wire(read.request.id);
    part.set_valid_end(read.request.valid_end);
  }
  TRAFMAT_CO_ASSIGN(auto response, co_await cluster_.call(node, kReadPartsMethod, request,
                                                          {.timeout = kReadTimeout}));
  if (response.attachments.size() != batch.size()) {
    co_return make_error(ErrorCode::kInternal, "the response has attachment_count={}, expected {}",
                         response.attachments.size(), batch.size());
  }
  for (const wire::ReadPartsResponse::Failure& failure : response.message.failures()) {
    if (failure.index() < batch.size()) {
      batch[failure.index()].result.set_value(
          Error{parse_error_name(failure.error()), failure.message()});
    }
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    batch[index].result.set_value(std::move(response.attachments[index]));
  }
  co_return Status{};
}

}  // namespace trafmat
