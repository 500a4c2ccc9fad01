#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "common/notifier.h"
#include "common/runtime.h"
#include "rpc/method.h"
#include "rpc/stream.h"

namespace trafmat {

// Returns the event loop for a new connection of `traffic_class`.
[[nodiscard]] Executor choose_executor(Runtime& runtime, TrafficClass traffic_class);

// One request or response.
struct Envelope {
  std::uint64_t call_id = 0;
  std::uint32_t method_id = 0;
  Result<RpcPayload> payload;
};

// Returns kTooLarge if the sizes exceed the limits in method.h.
Status check_payload_size(std::size_t byte_count, std::size_t attachment_count);
Status check_payload_size(const RpcPayload& payload);

// Sends and receives envelopes on a stream. Use it on the stream's executor, through a shared_ptr.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  explicit Channel(Stream stream);

  // After an Error the channel is unusable. At most one call may be in progress.
  Task<Result<Envelope>> receive_envelope();

  // Queues `envelope`, which must pass check_payload_size. Queued envelopes share system calls. A
  // write failure closes the channel, so receive_envelope reports it.
  void send_envelope(Envelope envelope);

  [[nodiscard]] std::size_t get_unsent_bytes() const { return unsent_bytes_; }

  // Notified when get_unsent_bytes() decreases.
  [[nodiscard]] Notifier& get_progress_notifier() { return progress_; }

  [[nodiscard]] Stream& get_stream() { return stream_; }

 private:
  // Fills `targets`. Large ones are read directly from the stream.
  Task<Status> read_exactly(std::span<asio::mutable_buffer> targets);
  Task<> write_queued_parts();
  void discard_sent_bytes(std::size_t byte_count);

  Stream stream_;
  std::array<std::uint8_t, 2048> read_buffer_{};
  asio::const_buffer unread_;             // Within read_buffer_.
  std::deque<SharedBytes> unsent_parts_;  // Not empty exactly while write_queued_parts runs.
  std::size_t unsent_bytes_ = 0;
  Notifier progress_;
};

}  // namespace trafmat
