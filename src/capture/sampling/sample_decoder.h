#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "capture/decoding/decode_options.h"
#include "capture/header_batch.h"
#include "capture/ip_address.h"
#include "capture/sampling/recent_datagrams.h"
#include "capture/sampling/sample_position.h"

namespace trafmat {

// The samples to decode of a datagram whose fragments do not arrive together.
struct DatagramPart {
  std::size_t decoded_bytes = 0;  // Samples that end within so many bytes were decoded before.
  bool is_incomplete = false;     // The last, truncated sample may be completed later.
};

// Extracts sampled packets from the datagrams of any number of exporters, and finds the samples
// that are missing. Performs no I/O.
class SampleDecoder {
 public:
  // `format` is kSflow or kIpfix.
  static std::unique_ptr<SampleDecoder> create(InputFormat format, const DecodeOptions& options);

  virtual ~SampleDecoder() = default;

  [[nodiscard]] virtual std::unique_ptr<SampleDecoder> clone() const = 0;

  // Appends a header and a sampling rate to `batch` for each sampled packet. Accepts arbitrary
  // bytes. A copy of a recent datagram appends nothing. A sample whose rate is unknown is held, and
  // appended by the datagram that states its rate.
  void decode_datagram(const UdpEndpoint& sender, ByteSpan datagram, HeaderBatch& batch) {
    decode_part(sender, datagram, {}, batch);
  }
  virtual void decode_part(const UdpEndpoint& sender, ByteSpan datagram, DatagramPart part,
                           HeaderBatch& batch) = 0;

  // A gap in an exporter's sequence stays open for a while, because a late datagram may fill it.
  [[nodiscard]] bool has_open_gaps() const { return open_gap_count_ != 0; }
  // Returns an epoch that is above that of every open gap, and is that of the gaps that open next.
  std::uint64_t advance_epoch() { return ++epoch_; }
  // Turns the open gaps of the epochs before `end_epoch` into loss.
  virtual void close_gaps(std::uint64_t end_epoch) = 0;
  void close_gaps() { close_gaps(UINT64_MAX); }
  // Closes all gaps without a loss, because the feed has that.
  void discard_gaps() {
    const PacketLoss loss = loss_;
    close_gaps();
    loss_ = loss;
  }
  // Closes all gaps, and turns the held samples into loss unless DecodeOptions::allows_unknown_rate
  // appends them to the batch.
  virtual void finish_input(HeaderBatch& /*batch*/) { close_gaps(); }
  // Closes all gaps, and forgets sequence numbers and recent datagrams. Keeps templates and rates.
  virtual void reset_sequences() = 0;

  // For the datagrams that follow an input which this decoder has not read. With
  // `discards_backlog`, that input has delivered the backlog.
  void skip_input(bool discards_backlog) {
    if (discards_backlog) {
      resume_backlog({}, {});
    }
    reset_sequences();
    sequence_ranges_ = {};
    invalidate_exporter_states();
  }

  // Returns the templates and rates of the newest IPFIX domains, or the ports of the newest sFlow
  // switches, by id. With kExporterStateHeaderBytes for each, they take at most
  // kMaxExporterStateBytes.
  [[nodiscard]] virtual std::map<std::uint64_t, std::string> serialize_exporters() const {
    return {};
  }
  // Returns whether the samples so far needed those states. sFlow needs them for egress samples.
  [[nodiscard]] virtual bool depends_on_exporter_states() const { return true; }
  // Makes each new exporter begin with its state in `index`, which may be null. `first_time` is
  // that of the current capture.
  void set_index(std::shared_ptr<const SampleIndex> index, CaptureTime first_time) {
    index_ = std::move(index);
    first_time_ = first_time;
    capture_datagram_count_ = 0;
  }
  // Maps the id that an exporter has through one relay to the id that it has through another.
  [[nodiscard]] const std::map<std::uint64_t, std::uint64_t>& get_relay_ids() const {
    return relay_ids_;
  }
  [[nodiscard]] const RecentDatagrams::Hashes& get_newest_hashes() const {
    return recent_datagrams_.get_newest_hashes();
  }

  [[nodiscard]] virtual SampleBacklog compute_backlog() const = 0;
  // Continues an earlier decoder that had read the same datagrams, and had `backlog` and `loss`.
  // What this one cannot continue of them becomes loss; the rest of its own is discarded.
  void resume_backlog(const SampleBacklog& backlog, PacketLoss loss) {
    const SampleBacklog own = compute_backlog();
    if (own.open_loss != backlog.open_loss) {
      close_gaps();
      loss += backlog.open_loss;
    }
    if (own.digest != backlog.digest) {
      discard_held_samples();
    }
    loss.unknown_loss_count += statistics_.held_sample_count < backlog.held_count ? 1 : 0;
    statistics_.unknown_rate_sample_count = 0;
    loss_ = loss;
  }

  [[nodiscard]] SequenceRanges& get_sequence_ranges() { return sequence_ranges_; }

  // Fails if samples were discarded because their rate is unknown, and no sample has had a rate.
  [[nodiscard]] virtual Status check_sampling_rates() const { return {}; }

  [[nodiscard]] bool has_loss() const { return !loss_.is_empty(); }
  [[nodiscard]] PacketLoss get_loss() const { return loss_; }
  // Returns the loss since the previous call, in packets on the wire.
  [[nodiscard]] PacketLoss take_loss() { return std::exchange(loss_, {}); }

  [[nodiscard]] const SampleStatistics& get_statistics() const { return statistics_; }
  void reset_statistics() { statistics_ = {.held_sample_count = statistics_.held_sample_count}; }

 protected:
  // A gap is closed after this many later datagrams.
  static constexpr std::uint32_t kMaxReorderDistance = 64;
  static constexpr std::size_t kMaxExporterCount = std::size_t{1} << 16;

  // Discards what SampleBacklog::digest identifies.
  virtual void discard_held_samples() {}
  // Makes the next datagram of each exporter look up its state in index_.
  virtual void invalidate_exporter_states() {}

  // Returns whether `datagram` is a copy from an input in index_. Call it once for each datagram.
  bool check_stored_duplicate(ByteSpan datagram) {
    ++capture_datagram_count_;
    return is_at_capture_start() &&
           index_->has_datagram(RecentDatagrams::compute_hash(datagram), first_time_);
  }

  // If the datagram with `sequence` is a late one of an input in index_ that this decoder has not
  // read, returns where the sequence of `id` ended there. Its numbers must then not be tracked.
  [[nodiscard]] std::optional<std::uint32_t> find_end_after_gap(std::uint64_t id,
                                                                std::uint32_t sequence) const {
    return is_at_capture_start() && sequence_ranges_.precedes_range(id, sequence)
               ? index_->find_end_after_gap(id, sequence, first_time_)
               : std::nullopt;
  }

  // Returns the index of the first exporter that index_ shows to be that of `id` through another
  // relay, or else `exporter_index`.
  std::size_t find_first_relay(std::uint64_t id, std::size_t exporter_index) {
    const std::optional<std::uint32_t> group = index_ ? index_->find_relay_group(id) : std::nullopt;
    return group ? relay_indexes_.try_emplace(*group, exporter_index).first->second
                 : exporter_index;
  }

  void record_relay(std::uint64_t relay_id, std::uint64_t id) {
    if (relay_ids_.size() < kMaxRelayCount && relay_id != id && id != 0) {
      relay_ids_.emplace(relay_id, id);
    }
  }

  void record_sampling_rate(std::uint32_t rate) {
    if (rate != statistics_.max_sampling_rate && rate != 0) {
      // Subtracting 1 makes the initial 0 the largest value.
      statistics_.min_sampling_rate = std::min(statistics_.min_sampling_rate - 1, rate - 1) + 1;
      statistics_.max_sampling_rate = std::max(statistics_.max_sampling_rate, rate);
    }
  }

  // Counts a datagram that is no duplicate once, as malformed unless its last part is well formed.
  void count_datagram(DatagramPart part, bool is_malformed) {
    if (part.decoded_bytes == 0) {
      ++statistics_.datagram_count;
    } else if (statistics_.malformed_datagram_count != 0) {
      --statistics_.malformed_datagram_count;
    }
    statistics_.malformed_datagram_count += is_malformed ? 1 : 0;
  }

  RecentDatagrams recent_datagrams_;
  SequenceRanges sequence_ranges_;
  SampleStatistics statistics_;
  PacketLoss loss_;
  std::size_t open_gap_count_ = 0;
  std::uint64_t epoch_ = 0;
  std::shared_ptr<const SampleIndex> index_;
  CaptureTime first_time_ = 0;
  std::map<std::uint32_t, std::size_t> relay_indexes_;  // Results of find_first_relay(), by group.

 private:
  [[nodiscard]] bool is_at_capture_start() const {
    return index_ && capture_datagram_count_ <= kMaxReorderDistance;
  }

  std::uint64_t capture_datagram_count_ = 0;
  std::map<std::uint64_t, std::uint64_t> relay_ids_;
};

[[nodiscard]] std::unique_ptr<SampleDecoder> make_sflow_decoder(const DecodeOptions& options);
[[nodiscard]] std::unique_ptr<SampleDecoder> make_ipfix_decoder(const DecodeOptions& options);

inline std::unique_ptr<SampleDecoder> SampleDecoder::create(InputFormat format,
                                                            const DecodeOptions& options) {
  return format == InputFormat::kIpfix ? make_ipfix_decoder(options) : make_sflow_decoder(options);
}

}  // namespace trafmat
