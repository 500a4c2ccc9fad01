#include "capture/files/capture_source.h"

#include "capture/decoding/link_decoder.h"
#include "capture/files/capture_decoder.h"
#include "capture/files/capture_reader.h"
#include "capture/sampling/fragment_reassembler.h"
#include "capture/sampling/sample_decoder.h"

namespace trafmat {
namespace {

class PacketCaptureSource final : public BatchSource {
 public:
  PacketCaptureSource(InputBuffer input, const DecodeOptions& options)
      : reader_(std::move(input)), decoder_(options) {}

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
  SampleCaptureSource(InputBuffer input, std::unique_ptr<SampleDecoder> decoder)
      : reader_(std::move(input)), decoder_(std::move(decoder)) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    batch_.clear_headers();
    while (batch_.headers.empty()) {
      batch_.loss += decoder_->take_loss();
      if (packets_.empty()) {
        TRAFMAT_ASSIGN(packets_, reader_.read_packets());
      }
      if (!packets_.empty()) {
        decode_packets();
      } else if (const std::optional<IpPayload> rest = reassembler_.take_incomplete_packet()) {
        decode_payload(*rest);
      } else {
        decoder_->close_gaps();
        batch_.loss += decoder_->take_loss();
        break;
      }
    }
    return batch_.headers;
  }

  InputStatistics get_statistics() override {
    InputStatistics statistics = reader_.get_statistics();
    SampleStatistics& samples = statistics.samples.emplace(decoder_->get_statistics());
    samples.ignored_packet_count += ignored_packet_count_;
    return statistics;
  }

 private:
  // Decodes a prefix of packets_, up to the first loss.
  void decode_packets() {
    for (; !packets_.empty() && !decoder_->has_loss(); packets_ = packets_.subspan(1)) {
      timestamp_ = packets_.front().timestamp;
      const std::optional<IpPayload> payload =
          find_ip_payload(find_network_packet(packets_.front()));
      if (!payload || payload->protocol != kUdpProtocol) {
        ++ignored_packet_count_;
      } else if (!payload->is_fragment()) {
        decode_payload(*payload);
      } else if (const std::optional<IpPayload> whole = reassembler_.add_fragment(*payload)) {
        decode_payload(*whole);
      }
    }
  }

  void decode_payload(const IpPayload& payload) {
    const UdpDatagram datagram = find_udp_datagram(payload).value_or(UdpDatagram{});
    decoder_->decode_datagram(
        {make_ip_address(payload.addresses.first(payload.addresses.size() / 2)),
         datagram.source_port},
        datagram.payload, batch_);
    batch_.timestamps.resize(batch_.headers.size(), timestamp_);
  }

  CaptureReader reader_;
  std::unique_ptr<SampleDecoder> decoder_;
  FragmentReassembler reassembler_;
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
  return std::make_unique<SampleCaptureSource>(std::move(input),
                                               SampleDecoder::create(format, options));
}

}  // namespace trafmat
