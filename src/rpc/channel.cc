#include "rpc/channel.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <numeric>

#include "rpc/wire_format.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxBuffersPerSystemCall = 64;  // Asio ignores further ones.

// Without it, retransmission backoff stalls a connection for minutes after a partition has healed.
constexpr std::chrono::seconds kSendTimeout{10};

// Returns the header, the attachment sizes and the message in one buffer.
SharedBytes encode_prefix(EnvelopeHeader header, ByteSpan message, const Attachments& attachments) {
  header.message_bytes = static_cast<std::uint32_t>(message.size());
  header.attachment_count = static_cast<std::uint32_t>(attachments.size());
  ByteBuffer prefix(sizeof(header) + (attachments.size() * sizeof(std::uint32_t)) + message.size());
  store_unaligned(prefix.data(), header);
  std::uint8_t* position = prefix.data() + sizeof(header);
  for (const SharedBytes& attachment : attachments) {
    store_unaligned(position, static_cast<std::uint32_t>(attachment.size()));
    position += sizeof(std::uint32_t);
  }
  std::copy(message.begin(), message.end(), position);
  return std::move(prefix).share();
}

// `parts` holds the message and then the attachments.
Result<RpcPayload> decode_payload(const EnvelopeHeader& header, std::vector<ByteBuffer> parts) {
  if (header.error_code != 0) {
    const auto code = std::min(header.error_code, static_cast<std::uint32_t>(ErrorCode::kInternal));
    return Error{static_cast<ErrorCode>(code), std::string(as_string_view(parts[0].span()))};
  }
  RpcPayload payload{std::move(parts[0]).share(), {}};
  payload.attachments.reserve(header.attachment_count);
  for (ByteBuffer& part : std::span(parts).subspan(1)) {
    payload.attachments.push_back(std::move(part).share());
  }
  return payload;
}

// Removes up to `byte_count` bytes, and empty buffers, from the front of `targets`. Returns the
// excess of `byte_count`.
std::size_t advance_targets(std::span<asio::mutable_buffer>& targets, std::size_t byte_count) {
  while (!targets.empty() && targets.front().size() <= byte_count) {
    byte_count -= targets.front().size();
    targets = targets.subspan(1);
  }
  if (targets.empty()) {
    return byte_count;
  }
  targets.front() += byte_count;
  return 0;
}

}  // namespace

Executor choose_executor(Runtime& runtime, TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::kMembership) {
    return runtime.get_control_executor();
  }
  return traffic_class == TrafficClass::kControl ? runtime.get_query_executor()
                                                 : runtime.get_next_executor();
}

Status check_payload_size(std::size_t byte_count, std::size_t attachment_count) {
  if (attachment_count > kMaxRpcAttachmentCount) {
    return make_error(ErrorCode::kTooLarge, "attachment_count={} exceeds the RPC limit of {}",
                      attachment_count, kMaxRpcAttachmentCount);
  }
  if (byte_count > kMaxRpcMessageBytes) {
    return make_error(ErrorCode::kTooLarge, "byte_count={} exceeds the RPC limit of {}", byte_count,
                      kMaxRpcMessageBytes);
  }
  return {};
}

Status check_payload_size(const RpcPayload& payload) {
  return check_payload_size(payload.get_byte_count(), payload.attachments.size());
}

Channel::Channel(Stream stream) : stream_(std::move(stream)) {
  stream_.set_send_timeout(kSendTimeout);
}

Task<Status> Channel::read_exactly(std::span<asio::mutable_buffer> targets) {
  const std::size_t copied_count = asio::buffer_copy(targets, unread_);
  unread_ += copied_count;
  advance_targets(targets, copied_count);
  std::vector<asio::mutable_buffer> buffers;
  while (!targets.empty()) {
    const auto batch = targets.first(std::min(targets.size(), kMaxBuffersPerSystemCall - 1));
    buffers.assign(batch.begin(), batch.end());
    if (batch.size() == targets.size()) {
      buffers.push_back(asio::buffer(read_buffer_));  // Reads ahead in the same system call.
    }
    boost::system::error_code error;
    const std::size_t read_count = co_await stream_.async_read_some(
        std::span(buffers), asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      co_return stream_.describe_failure("receive", error);
    }
    unread_ = asio::buffer(read_buffer_, advance_targets(targets, read_count));
  }
  co_return Status{};
}

Task<Result<Envelope>> Channel::receive_envelope() {
  EnvelopeHeader header;
  std::vector<asio::mutable_buffer> targets = {asio::buffer(&header, sizeof(header))};
  TRAFMAT_CO_TRY(co_await read_exactly(targets));
  TRAFMAT_CO_TRY(check_payload_size(header.message_bytes, header.attachment_count));

  std::vector<std::uint32_t> part_sizes(1 + std::size_t{header.attachment_count});
  part_sizes[0] = header.message_bytes;
  if (header.attachment_count > 0) {
    targets = {asio::buffer(part_sizes) + sizeof(std::uint32_t)};
    TRAFMAT_CO_TRY(co_await read_exactly(targets));
    TRAFMAT_CO_TRY(check_payload_size(
        std::accumulate(part_sizes.begin(), part_sizes.end(), std::size_t{0}), 0));
  }

  std::vector<ByteBuffer> parts;
  parts.reserve(part_sizes.size());
  targets.clear();
  for (const std::uint32_t size : part_sizes) {
    targets.emplace_back(parts.emplace_back(size).data(), size);
  }
  TRAFMAT_CO_TRY(co_await read_exactly(targets));
  co_return Envelope{header.call_id, header.method_id, decode_payload(header, std::move(parts))};
}

void Channel::send_envelope(Envelope envelope) {
  if (unsent_parts_.empty()) {
    // Posting lets the handlers that are already queued add their envelopes to the first write.
    asio::post(stream_.get_executor(), [self = shared_from_this()] {
      spawn_task(self->stream_.get_executor(), [self] { return self->write_queued_parts(); });
    });
  }
  const auto enqueue_part = [this](SharedBytes part) {
    unsent_bytes_ += part.size();
    unsent_parts_.push_back(std::move(part));
  };
  EnvelopeHeader header{.call_id = envelope.call_id, .method_id = envelope.method_id};
  if (!envelope.payload.ok()) {
    header.error_code = static_cast<std::uint32_t>(envelope.payload.error().code);
    enqueue_part(encode_prefix(header, as_byte_span(envelope.payload.error().message), {}));
    return;
  }
  RpcPayload& payload = *envelope.payload;
  enqueue_part(encode_prefix(header, payload.message.span(), payload.attachments));
  for (SharedBytes& attachment : payload.attachments) {
    enqueue_part(std::move(attachment));
  }
}

Task<> Channel::write_queued_parts() {
  std::vector<asio::const_buffer> buffers;
  while (!unsent_parts_.empty()) {
    buffers.resize(std::min(unsent_parts_.size(), kMaxBuffersPerSystemCall));
    for (std::size_t index = 0; index < buffers.size(); ++index) {
      buffers[index] = asio::buffer(unsent_parts_[index].data(), unsent_parts_[index].size());
    }
    boost::system::error_code error;
    const std::size_t sent_count = co_await stream_.async_write_some(
        std::span(buffers), asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      stream_.close();
    }
    discard_sent_bytes(error ? unsent_bytes_ : sent_count);
  }
}

void Channel::discard_sent_bytes(std::size_t byte_count) {
  unsent_bytes_ -= byte_count;
  while (!unsent_parts_.empty() && unsent_parts_.front().size() <= byte_count) {
    byte_count -= unsent_parts_.front().size();
    unsent_parts_.pop_front();
  }
  if (byte_count > 0) {
    SharedBytes& part = unsent_parts_.front();
    part = part.slice(byte_count, part.size() - byte_count);
  }
  progress_.notify_all();
}

}  // namespace trafmat
