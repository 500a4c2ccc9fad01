#include "capture/files/capture_source.h"

#include <xxh_x86dispatch.h>

#include <deque>

#include "capture/decoding/link_decoder.h"
#include "capture/files/capture_decoder.h"
#include "capture/files/capture_reader.h"
#include "capture/sampling/sample_history.h"

namespace trafmat {
namespace {

class PacketCaptureSource final : public BatchSource {
 public:
  PacketCaptureSource(InputBuffer input, const DecodeOptions& options)
      : reader_(std::move(input), options), decoder_(options) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    batch_.loss += decoder_.take_loss();
    if (packets_.empty()) {
      const Result<std::span<const CapturedPacket>> packets = reader_.read_packets();
      batch_.loss += reader_.take_loss();
      TRAFMAT_ASSIGN(packets_, packets);
    }
    packets_ = packets_.subspan(decoder_.decode_packets(packets_, batch_));
    return batch_.headers;
  }

  InputStatistics get_statistics() override {
    InputStatistics statistics = reader_.get_statistics();
    decoder_.add_statistics(statistics);
    return statistics;
  }

 private:
  CaptureReader reader_;
  CaptureDecoder decoder_;
  std::span<const CapturedPacket> packets_;  // Not yet decoded.
};

// The capture's own drops are datagrams, so the exporters' sequence numbers measure them instead.
class SampleCaptureSource final : public BatchSource {
 public:
  SampleCaptureSource(InputBuffer input, InputFormat format, const DecodeOptions& options)
      : reader_(std::move(input), options, /*decodes_payloads=*/true),
        state_{SampleDecoder::create(format, options)},
        history_(options.sample_history),
        is_continued_(options.is_continued),
        returns_without_headers_(options.returns_without_headers) {
    if (history_) {
      resume_points_.assign(history_->get_resume_points().begin(),
                            history_->get_resume_points().end());
    }
  }

  Result<std::span<const PacketHeader>> read_headers() override {
    const Status status = fill_batch();
    if (position_.record_count != 0) {
      publish_position(!status.ok());
    }
    if (!status.ok()) {
      return status.error();
    }
    return batch_.headers;
  }

  InputStatistics get_statistics() override {
    InputStatistics statistics = reader_.get_statistics();
    SampleStatistics& samples = statistics.samples.emplace(state_.decoder->get_statistics());
    samples.ignored_packet_count += ignored_packet_count_;
    return statistics;
  }

 private:
  // Limits the size of an input cursor.
  static constexpr std::size_t kMaxPublishedRangeCount = 64;

  Status fill_batch() {
    batch_.clear_headers();
    while (batch_.headers.empty() && !is_at_end_) {
      batch_.loss += state_.decoder->take_loss();
      if (packets_.empty()) {
        const Result<std::span<const CapturedPacket>> packets = reader_.read_packets();
        if (!packets.ok() && history_) {
          history_->abort_capture(capture_key_, state_);
        }
        TRAFMAT_ASSIGN(packets_, packets);
      }
      if (!packets_.empty()) {
        decode_packets();
        apply_resume_points();
        if (returns_without_headers_ && packets_.empty()) {
          break;
        }
      } else if (!decode_fragments()) {
        TRAFMAT_TRY(finish_capture());
      } else {
        position_.has_decoded_last_fragment = true;
      }
    }
    return {};
  }

  void publish_position(bool has_failed) {
    position_.header_count += batch_.headers.size();
    SequenceRanges& ranges = state_.decoder->get_sequence_ranges();
    auto position = std::make_shared<SamplePosition>(position_);
    position->last_time = state_.last_time;
    position->backlog = state_.decoder->compute_backlog();
    position->next_loss = state_.decoder->get_loss();
    position->newest_ranges = ranges.get_newest_ranges(kMaxPublishedRangeCount);
    position->new_ranges = ranges.take_new_ranges(is_at_end_ || has_failed);
    position->has_omitted_ranges = ranges.get_size() > position->newest_ranges.size();
    position->newest_gaps = ranges.get_newest_gaps();
    position->newest_hashes = state_.decoder->get_newest_hashes();
    position->relay_ids = state_.decoder->get_relay_ids();
    position->exporter_states = state_.decoder->serialize_exporters();
    batch_.sample_position = std::move(position);
  }

  [[nodiscard]] bool is_at_resume_point() const {
    return !resume_points_.empty() && resume_points_.front().record_count == position_.record_count;
  }

  void apply_resume_points() {
    for (; is_at_resume_point(); resume_points_.pop_front()) {
      const SampleResumePoint& point = resume_points_.front();
      const auto confirm_position = [&] {
        SamplePosition position = position_;
        position.header_count += batch_.headers.size();
        return point.confirm_position(position);
      };
      if (!confirm_position()) {
        continue;
      }
      if (point.has_decoded_last_fragment && decode_fragments()) {
        position_.has_decoded_last_fragment = confirm_position();
      }
      batch_.loss = {};
      state_.decoder->resume_backlog(point.backlog, point.next_loss);
      if (point.is_backlog_delivered) {
        std::ignore = state_.decoder->take_loss();
      }
      state_.decoder->get_sequence_ranges().discard_new_ranges();
    }
  }

  void add_record(const CapturedPacket& packet) {
    position_.hash = XXH3_64bits_withSeed(packet.bytes.data(), packet.bytes.size(),
                                          position_.hash + packet.timestamp);
    position_.has_decoded_last_fragment = false;
    if (position_.record_count++ == 0) {
      position_.first_hash = position_.hash;
      position_.first_time = packet.timestamp;
    }
  }

  // Decodes a prefix of packets_, up to the first loss or resume point.
  void decode_packets() {
    if (history_ && capture_key_.empty()) {
      capture_key_ = SampleHistory::get_capture_key(packets_.front());
      state_ = history_->begin_capture(packets_.front(), std::move(state_));
      const CaptureTime first_time = packets_.front().timestamp;
      state_.decoder->set_index(history_->get_decoder_index(first_time), first_time);
      state_.initial_batch.loss += batch_.loss;
      batch_ = std::exchange(state_.initial_batch, {});
      position_.inherited_loss = state_.decoder->compute_backlog().compute_final_loss();
    }
    for (; !packets_.empty() && !state_.decoder->has_loss() && !is_at_resume_point();
         packets_ = packets_.subspan(1)) {
      add_record(packets_.front());
      const std::optional<IpPayload> payload =
          find_ip_payload(find_network_packet(packets_.front()));
      if (!payload || payload->protocol != kUdpProtocol) {
        ++ignored_packet_count_;
        continue;
      }
      // An incomplete datagram keeps its position among the others.
      if (!state_.reassembler.continues_packet(*payload)) {
        decode_fragments();
      }
      if (state_.decoder->has_open_gaps() && packets_.front().timestamp != timestamp_ && history_ &&
          history_->get_index() && history_->get_index()->is_unsequenced_end(timestamp_)) {
        state_.decoder->discard_gaps();
      }
      timestamp_ = packets_.front().timestamp;
      state_.last_time = std::max(state_.last_time, timestamp_);
      if (!payload->is_fragment()) {
        decode_payload(*payload, {});
      } else if (state_.reassembler.add_fragment(*payload)) {
        decode_fragments();
      }
    }
  }

  // Returns false if the last fragment's datagram has no new leading bytes.
  bool decode_fragments() {
    const std::optional<FragmentReassembler::Prefix> prefix = state_.reassembler.take_prefix();
    if (prefix) {
      decode_payload(
          prefix->payload,
          {std::max(prefix->taken_bytes, kUdpHeaderBytes) - kUdpHeaderBytes, !prefix->is_complete});
    }
    return prefix.has_value();
  }

  void decode_payload(const IpPayload& payload, DatagramPart part) {
    const UdpDatagram datagram = find_udp_datagram(payload).value_or(UdpDatagram{});
    part.decoded_bytes = std::min(part.decoded_bytes, datagram.payload.size());
    state_.decoder->decode_part(
        {make_ip_address(payload.addresses.first(payload.addresses.size() / 2)),
         datagram.source_port},
        datagram.payload, part, batch_);
    batch_.timestamps.resize(batch_.headers.size(), timestamp_);
  }

  Status finish_capture() {
    is_at_end_ = true;
    const bool is_continued = is_continued_ && is_continued_();
    if (!is_continued) {
      if (history_ && history_->find_continuation(state_, UINT64_MAX) ==
                          SampleIndex::Continuation::kWithBacklog) {
        state_.decoder->resume_backlog({}, state_.decoder->get_loss());
      }
      state_.decoder->finish_input(batch_);
      batch_.timestamps.resize(batch_.headers.size(), timestamp_);
    }
    const PacketLoss loss = state_.decoder->take_loss();
    if (history_) {
      history_->finish_capture(capture_key_, state_);
      if (!is_continued) {
        history_->finish_input(batch_);
      }
    }
    TRAFMAT_TRY(state_.decoder->check_sampling_rates());
    batch_.loss += loss;
    return {};
  }

  CaptureReader reader_;
  SampleCaptureState state_;
  std::shared_ptr<SampleHistory> history_;
  std::function<bool()> is_continued_;
  bool returns_without_headers_;
  std::string capture_key_;                      // Empty before the first packet.
  SamplePosition position_;                      // Without the fields that publish_position() adds.
  std::deque<SampleResumePoint> resume_points_;  // Not yet reached.
  bool is_at_end_ = false;
  std::span<const CapturedPacket> packets_;  // Not yet decoded.
  CaptureTime timestamp_ = 0;                // Of the newest packet.
  std::uint64_t ignored_packet_count_ = 0;
};

}  // namespace

std::unique_ptr<HeaderSource> make_capture_source(InputBuffer input, InputFormat format,
                                                  const DecodeOptions& options) {
  if (format == InputFormat::kPcap) {
    return std::make_unique<PacketCaptureSource>(std::move(input), options);
  }
  return std::make_unique<SampleCaptureSource>(std::move(input), format, options);
}

}  // namespace trafmat
