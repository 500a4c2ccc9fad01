#include "rpc/channel.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <numeric>

#include "rpc/tcp_statistics.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxBuffersPerSystemCall = 64;  // Asio ignores further ones.

// Without it, retransmission backoff stalls a connection for minutes after a partition has healed.
constexpr std::chrono::seconds kSendTimeout{10};

// One write, and so one fragment, is large enough to amortize the system call and small enough for
// the cache. The kernel holds as much unsent, and the rest stays where it can be reordered.
constexpr std::size_t kMaxWriteBytes = std::size_t{240} << 10;

// A connection that sends less cannot fill a link.
constexpr std::size_t kBytesPerWindowSample = std::size_t{32} << 10;

// The memory of an empty message or attachment.
constexpr std::size_t kBytesPerPart = 128;

// The body of a refused request is read into a buffer of this size, repeatedly.
constexpr std::size_t kDiscardBufferBytes = std::size_t{16} << 10;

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

// Removes and returns the first `byte_count` bytes of `targets`, or nothing if it has fewer.
std::vector<asio::mutable_buffer> take_targets(std::span<asio::mutable_buffer>& targets,
                                               std::size_t byte_count) {
  std::vector<asio::mutable_buffer> taken;
  std::size_t remaining = byte_count;
  for (auto target = targets.begin(); target != targets.end() && remaining > 0; ++target) {
    remaining -= taken.emplace_back(asio::buffer(*target, remaining)).size();
  }
  return advance_targets(targets, byte_count) == 0 ? taken : std::vector<asio::mutable_buffer>();
}

Error make_fragment_error(std::uint64_t call_id) {
  return make_error(ErrorCode::kInvalidArgument, "call_id={} has invalid fragments", call_id);
}

}  // namespace

struct Channel::IncomingEnvelope {
  EnvelopeHeader header;
  std::optional<WorkAttributes> work;
  std::vector<ByteBuffer> parts;  // The message, then the attachments.
  std::vector<asio::mutable_buffer> targets;
  std::span<asio::mutable_buffer> unfilled_targets;
  Result<RequestAdmission> admission = RequestAdmission();
  std::unique_ptr<TransferTimeout> timeout;  // Keeps a stalled sender from holding its permit.

  Envelope finish_envelope() && {
    Envelope envelope{header.call_id, header.method_id, {}, work, (header.flags & kIsUpdate) != 0};
    envelope.rollback_count = header.rollback_count;
    if (!admission.ok()) {
      envelope.payload = admission.error();
      envelope.is_refused = true;
      return envelope;
    }
    envelope.permit = std::move(admission->permit);
    if (admission->memory == nullptr) {
      envelope.reservation = std::move(admission->reservation);
    }
    if (header.error_code != 0) {
      envelope.payload = Error{parse_error_name(get_error_name(ErrorCode{header.error_code})),
                               std::string(as_string_view(parts[0].span()))};
      return envelope;
    }
    RpcPayload payload{std::move(parts[0]).share(), {}};
    payload.attachments.reserve(header.attachment_count);
    for (ByteBuffer& part : std::span(parts).subspan(1)) {
      payload.attachments.push_back(std::move(part).share());
    }
    envelope.payload = std::move(payload);
    return envelope;
  }
};

Executor choose_executor(Runtime& runtime, TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::kMembership) {
    return runtime.get_control_executor();
  }
  return traffic_class == TrafficClass::kControl || traffic_class == TrafficClass::kLookup
             ? runtime.get_query_executor()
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
  stream_.set_max_unsent_bytes(kMaxWriteBytes);
}

bool Channel::copy_unread_bytes(std::span<asio::mutable_buffer>& targets) {
  const std::size_t copied_count = asio::buffer_copy(targets, unread_);
  unread_ += copied_count;
  advance_targets(targets, copied_count);
  return targets.empty();
}

Task<Status> Channel::read_exactly(std::span<asio::mutable_buffer> targets,
                                   TransferTimeout* timeout) {
  std::array<asio::mutable_buffer, kMaxBuffersPerSystemCall> buffers;
  for (copy_unread_bytes(targets); !targets.empty();) {
    std::size_t count = std::min(targets.size(), buffers.size() - 1);
    std::ranges::copy(targets.first(count), buffers.begin());
    if (count == targets.size()) {
      buffers[count++] = asio::buffer(read_buffer_);  // Reads ahead in the same system call.
    }
    const Stream::Transfer transfer = co_await stream_.read_some(std::span(buffers).first(count));
    if (transfer.error) {
      co_return stream_.describe_failure("receive", transfer.error);
    }
    if (timeout != nullptr) {
      timeout->record_progress(transfer.byte_count);
    }
    unread_ = asio::buffer(read_buffer_, advance_targets(targets, transfer.byte_count));
  }
  co_return Status{};
}

Task<Result<Envelope>> Channel::receive_envelope() {
  while (true) {
    EnvelopeHeader header;
    asio::mutable_buffer header_target = asio::buffer(&header, sizeof(header));
    if (std::span<asio::mutable_buffer> rest(&header_target, 1); !copy_unread_bytes(rest)) {
      TRAFMAT_CO_TRY(co_await read_exactly(rest));
    }
    if ((header.flags & kIsFragment) != 0) {
      const auto entry = fragmented_envelopes_.find(header.call_id);
      if (entry == fragmented_envelopes_.end()) {
        co_return make_fragment_error(header.call_id);
      }
      IncomingEnvelope& incoming = *entry->second;
      auto targets = take_targets(incoming.unfilled_targets, header.message_bytes);
      if (targets.empty()) {
        co_return make_fragment_error(header.call_id);
      }
      TRAFMAT_CO_TRY(co_await read_exactly(targets, incoming.timeout.get()));
      if (incoming.unfilled_targets.empty()) {
        co_return std::move(*fragmented_envelopes_.extract(entry).mapped()).finish_envelope();
      }
      continue;
    }
    TRAFMAT_CO_ASSIGN(IncomingEnvelope incoming, co_await read_prefix(header));
    if ((header.flags & kIsFragmented) == 0) {
      if (!copy_unread_bytes(incoming.unfilled_targets)) {
        TRAFMAT_CO_TRY(co_await read_exactly(incoming.unfilled_targets, incoming.timeout.get()));
      }
      co_return std::move(incoming).finish_envelope();
    }
    auto shared = std::make_shared<IncomingEnvelope>(std::move(incoming));
    if (fragmented_envelopes_.size() == kMaxFragmentedEnvelopeCount ||
        !fragmented_envelopes_.emplace(header.call_id, std::move(shared)).second) {
      co_return make_fragment_error(header.call_id);
    }
  }
}

// Reads what lies between `header` and the body, and allocates the body once it is admitted.
Task<Result<Channel::IncomingEnvelope>> Channel::read_prefix(EnvelopeHeader header) {
  TRAFMAT_CO_TRY(check_payload_size(header.message_bytes, header.attachment_count));
  const bool has_work = (header.flags & kHasWork) != 0;
  WireWork work;
  std::vector<std::uint32_t> part_sizes(1 + std::size_t{header.attachment_count});
  part_sizes[0] = header.message_bytes;
  std::array<asio::mutable_buffer, 2> targets = {asio::buffer(&work, has_work ? sizeof(work) : 0),
                                                 asio::buffer(part_sizes) + sizeof(std::uint32_t)};
  if (std::span<asio::mutable_buffer> rest = targets; !copy_unread_bytes(rest)) {
    TRAFMAT_CO_TRY(co_await read_exactly(rest));
  }
  const std::size_t body_bytes =
      std::accumulate(part_sizes.begin(), part_sizes.end(), std::size_t{0});
  TRAFMAT_CO_TRY(check_payload_size(body_bytes, 0));

  IncomingEnvelope incoming{header, has_work ? std::optional(decode_work(work)) : std::nullopt};
  if (admitter_ && ((header.flags & kIsUpdate) == 0 || body_bytes + header.attachment_count > 0)) {
    incoming.admission =
        co_await admitter_(header.method_id, body_bytes + part_sizes.size() * kBytesPerPart);
  }
  if (incoming.admission.ok()) {
    incoming.parts.reserve(part_sizes.size());
    incoming.targets.reserve(part_sizes.size());
    for (const std::uint32_t size : part_sizes) {
      incoming.targets.emplace_back(incoming.parts.emplace_back(size).data(), size);
    }
    if (incoming.admission->memory != nullptr && body_bytes > unread_.size()) {
      // A collector cannot divide a frame, so its transfer may continue at 10 kB/s or more.
      incoming.timeout = std::make_unique<TransferTimeout>(stream_, *incoming.admission->memory,
                                                           std::chrono::microseconds(100));
    }
  } else {
    std::uint8_t* const buffer = incoming.parts.emplace_back(kDiscardBufferBytes).data();
    for (std::size_t offset = 0; offset < body_bytes; offset += kDiscardBufferBytes) {
      incoming.targets.emplace_back(buffer, std::min(kDiscardBufferBytes, body_bytes - offset));
    }
  }
  incoming.unfilled_targets = incoming.targets;
  co_return incoming;
}

void Channel::send_envelope(Envelope envelope, SendLane lane) {
  queue_.push_envelope(std::move(envelope), lane);
  if (!std::exchange(is_writing_, true)) {
    post_write();
  }
}

// Posting lets the handlers that are already queued add their envelopes to the write, and lets
// other connections have their turns.
void Channel::post_write() {
  asio::post(stream_.get_executor(), [self = shared_from_this()] { self->write_queued_bytes(); });
}

void Channel::write_queued_bytes() {
  const std::size_t max_bytes =
      std::min(window_.get_limit_bytes().value_or(SIZE_MAX) / 2, kMaxWriteBytes);
  if (encoded_parts_.empty() && !stream_.has_unsent_ciphertext()) {
    encoded_bytes_ += queue_.take_bytes(max_bytes, encoded_parts_);
  }
  // The allowance for headers lets one write take a whole fragment.
  std::size_t remaining = max_bytes + max_bytes / 16;
  std::array<asio::const_buffer, kMaxBuffersPerSystemCall> buffers;
  std::size_t count = 0;
  for (; count < std::min(encoded_parts_.size(), buffers.size()) && remaining > 0; ++count) {
    const SharedBytes& part = encoded_parts_[count];
    buffers[count] = asio::buffer(part.data(), std::min(part.size(), remaining));
    remaining -= buffers[count].size();
  }
  const Stream::Transfer transfer = stream_.try_write(std::span(buffers).first(count));
  discard_sent_bytes(transfer.byte_count);
  if (transfer.error && transfer.error != asio::error::would_block) {
    stream_.close();
    while (!queue_.empty()) {
      encoded_bytes_ += queue_.take_bytes(kMaxWriteBytes, encoded_parts_);
    }
    discard_sent_bytes(encoded_bytes_);
    is_writing_ = false;
    return;
  }
  if (transfer.byte_count > 0) {
    write_time_ = Clock::now();
  }
  update_send_window(transfer.byte_count);
  if (transfer.error) {
    stream_.get_socket().async_wait(
        asio::socket_base::wait_write,
        [self = shared_from_this()](const auto& /*error*/) { self->write_queued_bytes(); });
  } else if (!encoded_parts_.empty() || !queue_.empty()) {
    post_write();
  } else {
    is_writing_ = false;
  }
}

void Channel::discard_sent_bytes(std::size_t byte_count) {
  encoded_bytes_ -= byte_count;
  while (!encoded_parts_.empty() && encoded_parts_.front().size() <= byte_count) {
    byte_count -= encoded_parts_.front().size();
    encoded_parts_.pop_front();
  }
  if (byte_count > 0) {
    SharedBytes& part = encoded_parts_.front();
    part = part.slice(byte_count, part.size() - byte_count);
  }
  progress_.notify_all();
}

void Channel::update_send_window(std::size_t sent_bytes) {
  const std::optional<std::size_t> previous_limit = window_.get_limit_bytes();
  unsampled_bytes_ += sent_bytes;
  if (!previous_limit && unsampled_bytes_ < kBytesPerWindowSample) {
    return;
  }
  unsampled_bytes_ = 0;
  const int socket = stream_.get_socket().native_handle();
  if (const std::optional<SendWindow::Sample> sample = sample_tcp_socket(socket)) {
    window_.add_sample(*sample);
  }
  if (window_.get_limit_bytes() != previous_limit) {
    stream_.set_max_in_flight_bytes(window_.get_limit_bytes());
  }
}

}  // namespace trafmat
