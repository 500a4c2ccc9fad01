#pragma once

#include <cstddef>
#include <deque>
#include <memory>

#include "common/fair_queue.h"
#include "rpc/envelope.h"
#include "rpc/wire_format.h"

namespace trafmat {

// Orders the unsent envelopes of one connection by the node's scheduling policy, and encodes them.
// A large one is sent in fragments, between which other lanes get their turns. Performs no I/O.
class EnvelopeQueue {
 public:
  // `envelope` must pass check_payload_size.
  void push_envelope(Envelope envelope, SendLane lane);

  // Removes the request of `call_id` and returns true, unless some of it has been taken.
  bool remove_request(std::uint64_t call_id, SendLane lane);

  // Appends the next envelopes, or fragments of at most `max_body_bytes`, to `output` until it has
  // added that many bytes. Returns the number of bytes added.
  std::size_t take_bytes(std::size_t max_body_bytes, std::deque<SharedBytes>& output);

  [[nodiscard]] bool empty() const { return queue_.empty(); }
  [[nodiscard]] std::size_t get_body_bytes() const { return body_bytes_; }

 private:
  static constexpr double kTypicalEnvelopeBytes = 64 << 10;

  struct Entry {
    SendLane lane;
    EnvelopeHeader header;
    std::optional<WorkAttributes> work;
    std::vector<SharedBytes> parts;  // The message, then the attachments.
    std::size_t next_part = 0;
    std::size_t body_bytes = 0;  // From parts[next_part] on.
  };

  [[nodiscard]] static SharedBytes encode_prefix(const Entry& entry);
  std::size_t take_body(Entry& entry, std::size_t byte_count, std::deque<SharedBytes>& output);

  FairQueue<Entry> queue_{kTypicalEnvelopeBytes};
  std::size_t body_bytes_ = 0;
  std::size_t fragmented_count_ = 0;
};

}  // namespace trafmat
