#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "common/memory_budget.h"
#include "common/notifier.h"
#include "common/runtime.h"
#include "rpc/envelope_queue.h"
#include "rpc/send_window.h"
#include "rpc/stream.h"
#include "rpc/transfer_timeout.h"

namespace trafmat {

// Returns the event loop for a new connection of `traffic_class`.
[[nodiscard]] Executor choose_executor(Runtime& runtime, TrafficClass traffic_class);

// Returns kTooLarge if the sizes exceed the limits in method.h.
Status check_payload_size(std::size_t byte_count, std::size_t attachment_count);
Status check_payload_size(const RpcPayload& payload);

// The charges of a request, taken before its body is allocated.
struct RequestAdmission {
  const FairSemaphore* memory = nullptr;  // Of `permit`; null if the request is not limited.
  FairSemaphore::Permit permit;           // Passes to the envelope.
  MemoryReservation reservation;          // Passes to the envelope if `memory` is null.
};

using RequestAdmitter =
    std::function<Task<Result<RequestAdmission>>(std::uint32_t method_id, std::size_t byte_count)>;

// Sends and receives envelopes on a stream. Use it on the stream's executor, through a shared_ptr.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  explicit Channel(Stream stream);

  // After an Error the channel is unusable. At most one call may be in progress.
  Task<Result<Envelope>> receive_envelope();

  // Queues `envelope`, which must pass check_payload_size. Queued envelopes share system calls. A
  // write failure closes the channel, so receive_envelope reports it.
  void send_envelope(Envelope envelope, SendLane lane = {});

  // Discards the request of `call_id` and returns true, unless its transmission has begun.
  bool remove_request(std::uint64_t call_id, SendLane lane) {
    return queue_.remove_request(call_id, lane);
  }

  // The channel is not read while `admitter` waits.
  void set_request_admitter(RequestAdmitter admitter) { admitter_ = std::move(admitter); }

  [[nodiscard]] std::size_t get_unsent_bytes() const {
    return queue_.get_body_bytes() + encoded_bytes_;
  }

  // When the stream last accepted bytes.
  [[nodiscard]] TimePoint get_write_time() const { return write_time_; }

  // Whether no write is in progress.
  [[nodiscard]] bool is_idle() const { return !is_writing_; }

  // Notified when get_unsent_bytes() decreases.
  [[nodiscard]] Notifier& get_progress_notifier() { return progress_; }

  [[nodiscard]] Stream& get_stream() { return stream_; }

 private:
  struct IncomingEnvelope;

  Task<Result<IncomingEnvelope>> read_prefix(EnvelopeHeader header);
  // Returns true if the bytes that were read ahead fill `targets`. Otherwise, pass the rest of them
  // to read_exactly(), which reads large ones directly from the stream.
  bool copy_unread_bytes(std::span<asio::mutable_buffer>& targets);
  Task<Status> read_exactly(std::span<asio::mutable_buffer> targets,
                            TransferTimeout* timeout = nullptr);

  void post_write();
  void write_queued_bytes();
  void discard_sent_bytes(std::size_t byte_count);
  void update_send_window(std::size_t sent_bytes);

  Stream stream_;
  RequestAdmitter admitter_;
  std::array<std::uint8_t, 2048> read_buffer_{};
  asio::const_buffer unread_;  // Within read_buffer_.
  std::map<std::uint64_t, std::shared_ptr<IncomingEnvelope>> fragmented_envelopes_;  // By call id.

  EnvelopeQueue queue_;
  std::deque<SharedBytes> encoded_parts_;  // Their order is final.
  std::size_t encoded_bytes_ = 0;
  bool is_writing_ = false;
  TimePoint write_time_;
  SendWindow window_;
  std::size_t unsampled_bytes_ = 0;
  Notifier progress_;
};

}  // namespace trafmat
