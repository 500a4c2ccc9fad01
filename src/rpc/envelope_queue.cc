#include "rpc/envelope_queue.h"

#include <algorithm>

namespace trafmat {

void EnvelopeQueue::push_envelope(Envelope envelope, SendLane lane) {
  Entry entry{lane, {.call_id = envelope.call_id, .method_id = envelope.method_id}, envelope.work};
  entry.header.rollback_count = get_rollback_count();
  entry.header.flags = (envelope.work ? kHasWork : 0) | (envelope.is_update ? kIsUpdate : 0);
  if (envelope.payload.ok()) {
    entry.parts = std::move(envelope.payload->attachments);
    entry.parts.insert(entry.parts.begin(), std::move(envelope.payload->message));
  } else {
    entry.header.error_code = static_cast<std::uint8_t>(envelope.payload.error().code);
    entry.parts = {SharedBytes::from_string(envelope.payload.error().message)};
  }
  entry.header.message_bytes = static_cast<std::uint32_t>(entry.parts.front().size());
  entry.header.attachment_count = static_cast<std::uint32_t>(entry.parts.size() - 1);
  for (const SharedBytes& part : entry.parts) {
    entry.body_bytes += part.size();
  }
  body_bytes_ += entry.body_bytes;
  queue_.push_back(lane.priority, lane.principal, std::move(entry));
}

bool EnvelopeQueue::remove_request(std::uint64_t call_id, SendLane lane) {
  const std::optional<Entry> removed =
      queue_.remove_item(lane.priority, lane.principal, [&](const Entry& entry) {
        return entry.header.call_id == call_id &&
               (entry.header.flags & (kIsFragmented | kIsUpdate)) == 0;
      });
  body_bytes_ -= removed ? removed->body_bytes : 0;
  return removed.has_value();
}

std::size_t EnvelopeQueue::take_bytes(std::size_t max_body_bytes, std::deque<SharedBytes>& output) {
  const TimePoint now = Clock::now();
  std::size_t total_bytes = 0;
  while (total_bytes < max_body_bytes && !queue_.empty()) {
    Entry entry = *queue_.pop_item(now);
    const SendLane lane = entry.lane;
    std::size_t byte_count = 0;
    if ((entry.header.flags & kIsFragmented) == 0) {
      if (entry.body_bytes > max_body_bytes && fragmented_count_ < kMaxFragmentedEnvelopeCount) {
        entry.header.flags |= kIsFragmented;
        ++fragmented_count_;
      }
      byte_count += output.emplace_back(encode_prefix(entry)).size();
    }
    if ((entry.header.flags & kIsFragmented) == 0) {
      byte_count += take_body(entry, entry.body_bytes, output);
    } else {
      const EnvelopeHeader fragment{
          .call_id = entry.header.call_id,
          .flags = kIsFragment,
          .message_bytes = static_cast<std::uint32_t>(std::min(entry.body_bytes, max_body_bytes))};
      output.push_back(SharedBytes::copy_from(
          {reinterpret_cast<const std::uint8_t*>(&fragment), sizeof(fragment)}));
      byte_count += sizeof(fragment) + take_body(entry, fragment.message_bytes, output);
      if (entry.body_bytes > 0) {
        queue_.push_front(lane.priority, lane.principal, std::move(entry));
      } else {
        --fragmented_count_;
      }
    }
    queue_.charge_cost(lane.priority, lane.principal, static_cast<double>(byte_count), now);
    total_bytes += byte_count;
  }
  return total_bytes;
}

// Returns the header, the work attributes and the attachment sizes.
SharedBytes EnvelopeQueue::encode_prefix(const Entry& entry) {
  ByteBuffer prefix(sizeof(entry.header) + (entry.work ? sizeof(WireWork) : 0) +
                    entry.header.attachment_count * sizeof(std::uint32_t));
  std::uint8_t* position = prefix.data();
  const auto append_value = [&](auto value) {
    store_unaligned(std::exchange(position, position + sizeof(value)), value);
  };
  append_value(entry.header);
  if (entry.work) {
    append_value(encode_work(*entry.work));
  }
  for (const SharedBytes& attachment : std::span(entry.parts).subspan(1)) {
    append_value(static_cast<std::uint32_t>(attachment.size()));
  }
  return std::move(prefix).share();
}

std::size_t EnvelopeQueue::take_body(Entry& entry, std::size_t byte_count,
                                     std::deque<SharedBytes>& output) {
  for (std::size_t remaining = byte_count; remaining > 0;) {
    SharedBytes& part = entry.parts[entry.next_part];
    if (part.size() > remaining) {
      output.push_back(part.slice(0, remaining));
      part = part.slice(remaining, part.size() - remaining);
      break;
    }
    remaining -= part.size();
    ++entry.next_part;
    if (!part.empty()) {
      output.push_back(std::move(part));
    }
  }
  entry.body_bytes -= byte_count;
  body_bytes_ -= byte_count;
  return byte_count;
}

}  // namespace trafmat
