#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "capture/decoding/decode_options.h"
#include "capture/header_batch.h"
#include "capture/ip_address.h"
#include "capture/sampling/recent_datagrams.h"

namespace trafmat {

// Extracts sampled packets from the datagrams of any number of exporters, and finds the samples
// that are missing. Performs no I/O.
class SampleDecoder {
 public:
  // `format` is kSflow or kIpfix.
  static std::unique_ptr<SampleDecoder> create(InputFormat format, const DecodeOptions& options);

  virtual ~SampleDecoder() = default;

  // Appends a header and a sampling rate to `batch` for each sampled packet. Accepts arbitrary
  // bytes. A copy of a recent datagram appends nothing.
  virtual void decode_datagram(const UdpEndpoint& sender, ByteSpan datagram,
                               HeaderBatch& batch) = 0;

  // A gap in an exporter's sequence stays open for a while, because a late datagram may fill it.
  [[nodiscard]] bool has_open_gaps() const { return open_gap_count_ != 0; }
  // Turns all open gaps into loss.
  virtual void close_gaps() = 0;

  [[nodiscard]] bool has_loss() const { return !loss_.is_empty(); }
  // Returns the loss since the previous call, in packets on the wire.
  [[nodiscard]] PacketLoss take_loss() { return std::exchange(loss_, {}); }

  [[nodiscard]] const SampleStatistics& get_statistics() const { return statistics_; }

 protected:
  // A datagram that is further behind means that its exporter restarted.
  static constexpr std::uint32_t kMaxReorderDistance = 64;
  static constexpr std::size_t kMaxExporterCount = std::size_t{1} << 16;

  void record_sampling_rate(std::uint32_t rate) {
    if (rate != statistics_.max_sampling_rate && rate != 0) {
      // Subtracting 1 makes the initial 0 the largest value.
      statistics_.min_sampling_rate = std::min(statistics_.min_sampling_rate - 1, rate - 1) + 1;
      statistics_.max_sampling_rate = std::max(statistics_.max_sampling_rate, rate);
    }
  }

  RecentDatagrams recent_datagrams_;
  SampleStatistics statistics_;
  PacketLoss loss_;
  std::size_t open_gap_count_ = 0;
};

[[nodiscard]] std::unique_ptr<SampleDecoder> make_sflow_decoder(const DecodeOptions& options);
[[nodiscard]] std::unique_ptr<SampleDecoder> make_ipfix_decoder(const DecodeOptions& options);

inline std::unique_ptr<SampleDecoder> SampleDecoder::create(InputFormat format,
                                                            const DecodeOptions& options) {
  return format == InputFormat::kIpfix ? make_ipfix_decoder(options) : make_sflow_decoder(options);
}

}  // namespace trafmat
