#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "capture/decoding/decode_options.h"
#include "capture/header_batch.h"
#include "capture/ip_address.h"
#include "capture/sampling/recent_datagrams.h"
#include "capture/sampling/snapshot_archive.h"

namespace trafmat {

// A UDP datagram, or the leading bytes of one whose fragments do not arrive together.
struct SampleDatagram {
  UdpEndpoint sender;
  ByteSpan bytes;
  CaptureTime time = 0;
  std::size_t decoded_bytes = 0;  // Samples that end within so many bytes were decoded before.
  bool is_incomplete = false;     // The last, truncated sample may be completed later.
};

// The part of a decoder's state that a snapshot includes.
struct SnapshotExtent {
  std::uint64_t min_use = 0;     // See ExporterUse. Other exporters are omitted.
  std::size_t recent_count = 0;  // Of the datagrams by which copies are recognized.
};

struct ExporterUse {
  auto operator<=>(const ExporterUse&) const = default;

  std::uint64_t last_use = 0;  // Increases with each datagram of any exporter.
  CaptureTime last_time = 0;
};

// Extracts sampled packets from the datagrams of any number of exporters, and finds the samples
// that are missing. Performs no I/O.
class SampleDecoder {
 public:
  virtual ~SampleDecoder() = default;

  [[nodiscard]] virtual std::unique_ptr<SampleDecoder> clone() const = 0;

  // Appends a header and a sampling rate to `batch` for each sampled packet. Accepts arbitrary
  // bytes. A copy of a recent datagram appends nothing. A sample whose rate is unknown is held, and
  // appended by the datagram that states its rate.
  virtual void decode_datagram(const SampleDatagram& datagram, HeaderBatch& batch) = 0;

  // A gap in an exporter's sequence stays open for a while, because a late datagram may fill it.
  [[nodiscard]] bool has_open_gaps() const { return open_gap_count_ != 0; }
  // Turns the gaps that opened before `end_time` into loss.
  virtual void close_gaps(CaptureTime end_time) = 0;
  // For when no datagram may follow. Closes all gaps, and states the held samples as a loss unless
  // DecodeOptions::allows_unknown_rate appends them to the batch.
  virtual void finish_stream(HeaderBatch& /*batch*/) { close_gaps(UINT64_MAX); }
  // For when an unknown number of datagrams have been decoded since this state. Discards the open
  // gaps, and measures none before each exporter's next datagram.
  virtual void reset_sequences() = 0;
  [[nodiscard]] virtual bool has_held_samples() const { return false; }
  virtual void discard_held_samples() {}
  void discard_recent_datagrams() { recent_datagrams_ = {}; }

  // Fails if the samples since the previous call cannot be counted without a further option.
  [[nodiscard]] virtual Status take_refusal() = 0;
  // Whether take_refusal() fails, and no later datagram can change that.
  [[nodiscard]] bool has_final_refusal() const { return has_final_refusal_; }
  // Whether the cause of that refusal may have made earlier samples count twice.
  [[nodiscard]] bool is_refusal_late() const { return is_refusal_late_; }

  [[nodiscard]] bool has_loss() const { return !loss_.is_empty(); }
  // Returns the loss since the previous call, in packets on the wire.
  [[nodiscard]] PacketLoss take_loss() {
    // The caller converts the loss to samples, also if only an earlier process has had any.
    if (loss_.packet_count != 0 && statistics_.max_sampling_rate == 0) {
      record_sampling_rate(earlier_min_rate_);
    }
    return std::exchange(loss_, {});
  }

  [[nodiscard]] const SampleStatistics& get_statistics() const { return statistics_; }
  void reset_statistics() { statistics_ = {.held_sample_count = statistics_.held_sample_count}; }

  // Returns whether a template, a rate, a port or the set of held scopes has changed since the
  // previous call.
  [[nodiscard]] bool take_configuration_change() {
    return std::exchange(has_configuration_change_, false);
  }
  [[nodiscard]] virtual std::vector<ExporterUse> list_exporter_uses() const = 0;
  void write_to(SnapshotWriter& writer, const SnapshotExtent& extent) const {
    writer(use_count_, earlier_min_rate_, loss_.packet_count, loss_.unknown_loss_count);
    recent_datagrams_.write_to(writer, extent.recent_count, write_exporters(writer, extent));
  }
  // Requires a new decoder, which must be discarded unless `reader` is then complete.
  void read_from(SnapshotReader& reader) {
    reader(use_count_, earlier_min_rate_, loss_.packet_count, loss_.unknown_loss_count);
    recent_datagrams_.read_from(reader, read_exporters(reader));
  }

 protected:
  static constexpr std::size_t kMaxExporterCount = std::size_t{1} << 16;

  // Returns the result of ExporterTable::write_to() for the indexes in recent_datagrams_.
  virtual std::vector<std::size_t> write_exporters(SnapshotWriter& writer,
                                                   const SnapshotExtent& extent) const = 0;
  // Returns the number of those indexes.
  virtual std::size_t read_exporters(SnapshotReader& reader) = 0;

  void record_sampling_rate(std::uint32_t rate) {
    if (rate != statistics_.max_sampling_rate && rate != 0) {
      // Subtracting 1 makes the initial 0 the largest value.
      statistics_.min_sampling_rate = std::min(statistics_.min_sampling_rate - 1, rate - 1) + 1;
      statistics_.max_sampling_rate = std::max(statistics_.max_sampling_rate, rate);
      earlier_min_rate_ = statistics_.min_sampling_rate;
    }
  }

  // Counts a datagram of another protocol.
  void ignore_datagram(const SampleDatagram& datagram) {
    constexpr std::size_t kMinNetflowBytes = 20;
    const ByteSpan bytes = datagram.bytes;
    ++statistics_.ignored_packet_count;
    if (bytes.size() >= kMinNetflowBytes && bytes[0] == 0 && (bytes[1] == 5 || bytes[1] == 9)) {
      ++statistics_.netflow_datagram_count;
    }
  }

  // Counts a datagram that is no duplicate once, as malformed unless its last part is well formed.
  void count_datagram(const SampleDatagram& datagram, bool is_malformed) {
    if (datagram.decoded_bytes == 0) {
      ++statistics_.datagram_count;
    } else if (statistics_.malformed_datagram_count != 0) {
      --statistics_.malformed_datagram_count;
    }
    statistics_.malformed_datagram_count += is_malformed ? 1 : 0;
  }

  RecentDatagrams recent_datagrams_;
  SampleStatistics statistics_;
  PacketLoss loss_;
  std::size_t open_gap_count_ = 0;      // The exporters that have one.
  std::uint64_t use_count_ = 0;         // The greatest ExporterUse::last_use.
  std::uint32_t earlier_min_rate_ = 0;  // Of the last input that had a sample.
  bool has_configuration_change_ = false;
  bool has_final_refusal_ = false;
  bool is_refusal_late_ = false;
};

[[nodiscard]] std::unique_ptr<SampleDecoder> make_sflow_decoder(const DecodeOptions& options);
[[nodiscard]] std::unique_ptr<SampleDecoder> make_ipfix_decoder(const DecodeOptions& options);

}  // namespace trafmat
