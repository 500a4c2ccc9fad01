#include "capture/sampling/sample_record_decoder.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "capture/decoding/link_decoder.h"
#include "capture/sampling/fragment_reassembler.h"
#include "capture/sampling/sample_decoder.h"

namespace trafmat {
namespace {

// A snapshot up to this size is in every commit of a file, so that no record must be read again.
constexpr std::size_t kMaxRepeatedSnapshotBytes = 4096;
// SnapshotExtent::recent_count within an input, and at its end.
constexpr std::size_t kInterimRecentCount = 64;
constexpr std::size_t kFinalRecentCount = 4096;
// Omitting an exporter that has been silent for longer is no loss.
constexpr CaptureTime kExporterTimeout = kMicrosecondsPerSecond * 24 * 3600;
// How long a socket waits for the datagrams that would fill a gap, or show the size of a drop.
constexpr CaptureTime kGapTimeout = kMicrosecondsPerSecond / 10;
constexpr CaptureTime kTimeoutCheckInterval = kGapTimeout / 10;
// The same for a capture, in the time of its records.
constexpr CaptureTime kCapturedGapTimeout = 60 * kMicrosecondsPerSecond;
// After a crash, the sequence numbers and times in the snapshot show whether an IPFIX exporter has
// restarted or paused, so a stream renews it. The interval doubles after each configuration change.
constexpr CaptureTime kMinRenewalInterval = kMicrosecondsPerSecond / 10;
constexpr CaptureTime kMaxRenewalInterval = 60 * kMicrosecondsPerSecond;
constexpr CaptureTime kRenewalIntervalPerByte = 50;

// Identifies a captured record in every file format and at every snapshot length.
struct RecordIdentity {
  static RecordIdentity compute_from(const CapturedPacket& packet) {
    constexpr std::size_t kHashedBytes = 28;  // A UDP header, and an exporter's.
    const ByteSpan bytes = find_ip_payload(find_network_packet(packet)).value_or(IpPayload{}).bytes;
    return {packet.timestamp, XXH3_64bits(bytes.data(), std::min(bytes.size(), kHashedBytes))};
  }

  [[nodiscard]] bool matches_record(const CapturedPacket& packet) const {
    return time == packet.timestamp && hash == compute_from(packet).hash;
  }

  CaptureTime time = 0;
  std::uint64_t hash = 0;
};

// Decodes the UDP datagrams and fragments among captured records.
struct DatagramStream {
  [[nodiscard]] DatagramStream clone() const { return {decoder->clone(), reassembler, last_time}; }

  // Returns false unless `packet` is UDP.
  bool decode_record(const CapturedPacket& packet, HeaderBatch& batch) {
    const std::optional<IpPayload> payload = find_ip_payload(find_network_packet(packet));
    if (!payload || payload->protocol != kUdpProtocol) {
      return false;
    }
    // An incomplete datagram keeps its position among the others.
    if (!reassembler.continues_packet(*payload)) {
      decode_fragments(batch);
    }
    if (decoder->has_open_gaps() &&
        packet.timestamp / kMicrosecondsPerSecond != last_time / kMicrosecondsPerSecond) {
      decoder->close_gaps(packet.timestamp - std::min(packet.timestamp, kCapturedGapTimeout));
    }
    last_time = packet.timestamp;
    if (!payload->is_fragment()) {
      decode_payload(*payload, 0, false, batch);
    } else if (reassembler.add_fragment(*payload)) {
      decode_fragments(batch);
    }
    return true;
  }

  // Decodes the new leading bytes of the last fragment's datagram.
  void decode_fragments(HeaderBatch& batch) {
    if (const std::optional<FragmentReassembler::Prefix> prefix = reassembler.take_prefix()) {
      decode_payload(prefix->payload,
                     std::max(prefix->taken_bytes, kUdpHeaderBytes) - kUdpHeaderBytes,
                     !prefix->is_complete, batch);
    }
  }

  void decode_payload(const IpPayload& payload, std::size_t decoded_bytes, bool is_incomplete,
                      HeaderBatch& batch) const {
    const UdpDatagram datagram = find_udp_datagram(payload).value_or(UdpDatagram{});
    const IpAddress sender = make_ip_address(payload.addresses.first(payload.addresses.size() / 2));
    decoder->decode_datagram({{sender, datagram.source_port},
                              datagram.payload,
                              last_time,
                              std::min(decoded_bytes, datagram.payload.size()),
                              is_incomplete},
                             batch);
  }

  void finish_stream(HeaderBatch& batch) {
    decode_fragments(batch);
    decoder->finish_stream(batch);
    batch.loss += decoder->take_loss();
  }

  std::unique_ptr<SampleDecoder> decoder;
  FragmentReassembler reassembler;
  CaptureTime last_time = 0;  // Of the last UDP record.
};

class SampleRecordDecoder final : public RecordDecoder {
 public:
  SampleRecordDecoder(InputFormat format, DecodeOptions options)
      : format_(format), options_(std::move(options)) {}

  Status restore_snapshot(std::string snapshot) {
    snapshot_ = std::move(snapshot);
    state_ = {.stream = {format_ == InputFormat::kIpfix ? make_ipfix_decoder(options_)
                                                        : make_sflow_decoder(options_)}};
    if (snapshot_.empty()) {
      return {};
    }
    SnapshotReader reader(SnapshotParts::split_snapshot(snapshot_));
    std::uint32_t version = 0;
    std::uint32_t extension_version = kExtensionVersion;
    reader(version);
    reader.visit_extension([&] { reader(extension_version); });
    if (version == 0 || version > kBaseSnapshotVersion || extension_version != kExtensionVersion) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the feed's exporter snapshot has version={} and extension_version={}, but "
                        "this program reads {} and {}",
                        version, extension_version, kBaseSnapshotVersion, kExtensionVersion);
    }
    reader(state_.is_outdated, state_.is_of_stream, state_.has_omitted_exporters,
           state_.last_record.time, state_.last_record.hash, state_.stream.last_time);
    state_.stream.reassembler.read_from(reader);
    state_.stream.decoder->read_from(reader);
    if (!reader.is_complete()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the feed's exporter snapshot of {} bytes is malformed", snapshot_.size());
    }
    state_.is_snapshot_current = !state_.is_outdated;
    return {};
  }

  void begin_input(const DecodedInputTraits& traits) override {
    state_.is_outdated |= std::exchange(state_.is_replaying, false);
    state_.skipped_stream.reset();
    traits_ = traits;
    input_ = {};
    get_decoder().reset_statistics();
    if (traits.is_replay) {
      get_decoder().discard_recent_datagrams();
      state_.stream.reassembler = {};
    }
  }

  Result<std::size_t> decode_records(std::span<const CapturedPacket> packets,
                                     HeaderBatch& batch) override {
    prepare_stream(batch);
    SampleDecoder& decoder = get_decoder();
    if (traits_.is_socket) {
      TRAFMAT_TRY(advance_time(packets.front().timestamp, batch));
    }
    // A loss follows the samples of the datagram that shows it, so the next call returns it.
    batch.loss += decoder.take_loss();
    std::size_t count = 0;
    do {
      input_.ignored_packet_count += state_.stream.decode_record(packets[count++], batch) ? 0 : 1;
    } while (count < packets.size() && !decoder.has_loss() && !decoder.has_final_refusal() &&
             !(traits_.is_socket &&
               packets[count].timestamp - packets.front().timestamp >= kTimeoutCheckInterval));
    if (decoder.has_final_refusal()) {
      TRAFMAT_TRY(check_refusal());
    }
    input_.is_resuming = false;
    state_.last_record = RecordIdentity::compute_from(packets[count - 1]);
    state_.is_of_stream = traits_.is_stream;
    state_.is_finished = false;
    if (decoder.take_configuration_change()) {
      state_.has_changed = true;
      state_.renewal_interval = kMinRenewalInterval;
    } else if (!state_.has_changed && is_renewal_due()) {
      state_.has_changed = true;
      state_.renewal_interval = std::min(2 * state_.renewal_interval, kMaxRenewalInterval);
    }
    state_.has_changed |= state_.is_snapshot_current;
    return count;
  }

  std::size_t skip_records(std::span<const CapturedPacket> packets) override {
    HeaderBatch batch;
    input_.is_resuming |= !packets.empty();
    traits_.follows_unclosed_stream &= traits_.is_socket;  // Otherwise it is a copy of that stream.
    for (const CapturedPacket& packet : packets) {
      if (state_.is_replaying) {
        std::ignore = get_decoder().take_loss();
        state_.stream.decode_record(packet, batch);
        state_.last_record = RecordIdentity::compute_from(packet);
        continue;
      }
      if (!state_.skipped_stream) {
        state_.skipped_stream = copy_stream_for_skipping();
      }
      state_.skipped_stream->decode_record(packet, batch);
      if (state_.last_record.matches_record(packet)) {
        state_.skipped_stream.reset();
        state_.is_replaying = std::exchange(state_.is_outdated, false);
      }
    }
    return batch.headers.size();
  }

  // Dropped datagrams have any number of samples, which the exporters' sequence numbers measure.
  void add_loss(PacketLoss loss, HeaderBatch& batch) override {
    const std::uint64_t drop_count = std::exchange(loss.packet_count, 0);
    input_.unmeasured_drop_count += traits_.is_socket ? drop_count : 0;
    batch.loss += loss;
  }

  Status advance_time(CaptureTime now, HeaderBatch& batch) override {
    // The unsigned difference is large after a backward clock step.
    if (!traits_.is_socket || now - input_.check_time < kTimeoutCheckInterval) {
      return {};
    }
    input_.check_time = now;
    if (input_.unmeasured_drop_count != 0) {
      input_.drop_time = input_.drop_time.value_or(now);
      if (now - *input_.drop_time >= kGapTimeout) {
        measure_drops(batch);
      }
    }
    // The gaps of an outdated state may have been stated.
    if (!state_.is_outdated) {
      if (get_decoder().has_open_gaps()) {
        get_decoder().close_gaps(now - std::min(now, kGapTimeout));
      }
      state_.has_changed |= get_decoder().has_loss() && state_.is_snapshot_current;
      batch.loss += get_decoder().take_loss();
    }
    return check_refusal();
  }

  Status finish_input(bool is_continued, HeaderBatch& batch) override {
    state_.skipped_stream.reset();
    measure_drops(batch);
    if (state_.is_outdated) {
      return {};
    }
    discard_replayed_refusal();
    if (!is_continued) {
      state_.stream.finish_stream(batch);
      TRAFMAT_TRY(check_refusal());
    }
    batch.loss += get_decoder().take_loss();
    state_.has_changed |= get_decoder().take_configuration_change() || !state_.is_finished ||
                          !state_.is_snapshot_current || !batch.headers.empty() ||
                          !batch.loss.is_empty();
    state_.is_finished = true;
    return {};
  }

  PacketLoss take_refusal_loss() override { return std::exchange(input_.refusal_loss, {}); }

  void add_statistics(InputStatistics& statistics) const override {
    const std::uint64_t source_ignored_count =
        statistics.samples.value_or(SampleStatistics{}).ignored_packet_count;
    statistics.samples = state_.stream.decoder->get_statistics();
    statistics.samples->ignored_packet_count += source_ignored_count + input_.ignored_packet_count;
  }

  [[nodiscard]] bool has_changed_state() const override { return state_.has_changed; }

  std::string serialize_state() override {
    const bool is_outdated = state_.is_outdated || state_.is_replaying;
    SnapshotExtent extent{.recent_count =
                              state_.is_finished ? kFinalRecentCount : kInterimRecentCount};
    // A snapshot that is not marked as outdated must be replaced by the next commit.
    state_.is_snapshot_current = !is_outdated && (state_.is_finished || !state_.is_of_stream);
    snapshot_ = write_snapshot(extent, false);
    if (state_.is_snapshot_current && !state_.is_finished &&
        snapshot_.size() > kMaxRepeatedSnapshotBytes) {
      state_.is_snapshot_current = false;
      snapshot_ = write_snapshot(extent, false);
    }
    if (snapshot_.size() > kMaxSampleSnapshotBytes) {
      omit_exporters(extent);
    }
    state_.has_changed = false;
    state_.snapshot_time = state_.stream.last_time;
    return snapshot_;
  }

 private:
  struct State {
    DatagramStream stream;
    RecordIdentity last_record;          // Of `stream`.
    bool is_of_stream = false;           // Whether a pipe or a socket had that record.
    bool is_outdated = false;            // Whether the feed may have records after it.
    bool is_replaying = false;           // Whether skip_records() is decoding those.
    bool has_omitted_exporters = false;  // By the restored snapshot, and no loss says so yet.
    bool is_finished = true;             // Whether finish_input() has followed last_record.
    bool is_snapshot_current = true;     // Whether snapshot_ is not marked as outdated.
    bool has_changed = false;
    CaptureTime snapshot_time = 0;  // Of the last record in snapshot_.
    CaptureTime renewal_interval = kMinRenewalInterval;
    // A copy of `stream` that has decoded the skipped records since the last decoded one.
    std::optional<DatagramStream> skipped_stream;
  };

  struct InputCounters {
    std::uint64_t ignored_packet_count = 0;
    // The socket's drops and the decoder's missing_count since the two were last compared.
    std::uint64_t unmeasured_drop_count = 0;
    std::uint64_t measured_missing_count = 0;
    std::optional<CaptureTime> drop_time;  // Of the first of those drops.
    CaptureTime check_time = 0;            // Of the last timeout check.
    bool is_resuming = false;              // Whether no batch has followed the skipped records.
    PacketLoss refusal_loss;
  };

  [[nodiscard]] SampleDecoder& get_decoder() const { return *state_.stream.decoder; }

  [[nodiscard]] bool is_renewal_due() const {
    const CaptureTime interval =
        std::max(state_.renewal_interval, kRenewalIntervalPerByte * snapshot_.size());
    return format_ == InputFormat::kIpfix && traits_.is_stream &&
           state_.stream.last_time >= state_.snapshot_time + interval;
  }

  // The copy is adopted only if the input has a record to decode, so that an old capture which the
  // feed has completely changes nothing.
  [[nodiscard]] DatagramStream copy_stream_for_skipping() const {
    DatagramStream stream = state_.stream.clone();
    stream.reassembler = {};
    stream.decoder->discard_recent_datagrams();
    if (state_.is_outdated) {
      stream.decoder->reset_sequences();
    }
    return stream;
  }

  void discard_replayed_refusal() {
    if (std::exchange(state_.is_replaying, false)) {
      get_decoder().reset_statistics();
      std::ignore = get_decoder().take_refusal();
    }
  }

  // Makes state_.stream continue the feed's records before the next one.
  void prepare_stream(HeaderBatch& batch) {
    discard_replayed_refusal();
    batch.loss.unknown_loss_count += std::exchange(state_.has_omitted_exporters, false) ? 1 : 0;
    if (std::exchange(state_.is_outdated, false)) {
      get_decoder().reset_sequences();
      state_.stream.reassembler = {};
      // A pending loss is in the commit that followed the snapshot, or else lies within this one.
      std::ignore = get_decoder().take_loss();
      // The feed or a spool can have the held samples, so they are part of that loss.
      get_decoder().discard_held_samples();
      // An unclosed stream states the loss itself.
      batch.loss.unknown_loss_count += state_.is_of_stream && !traits_.continues_stream ? 0 : 1;
      state_.has_changed = true;
    }
    if (std::exchange(traits_.follows_unclosed_stream, false) && get_decoder().has_held_samples()) {
      get_decoder().discard_held_samples();
      ++batch.loss.unknown_loss_count;
      state_.has_changed = true;
    }
    std::optional<DatagramStream> skipped = std::exchange(state_.skipped_stream, std::nullopt);
    // The next records may fill the open gaps, or state the rate of the held samples.
    if (skipped && !get_decoder().has_open_gaps() && !get_decoder().has_held_samples()) {
      state_.stream.finish_stream(batch);
      state_.stream = std::move(*skipped);
      // The feed has the losses of the skipped records.
      get_decoder().discard_held_samples();
      get_decoder().close_gaps(UINT64_MAX);
      get_decoder().reset_statistics();
      std::ignore = get_decoder().take_loss();
      std::ignore = get_decoder().take_refusal();
      state_.has_changed = true;
    }
  }

  // The caller discards the batch of a refusal, so the state returns to the last snapshot.
  Status check_refusal() {
    Status status = get_decoder().take_refusal();
    if (!status.ok()) {
      // Without a snapshot, the feed has no samples. A rerun repeats a refusal that was stated.
      input_.refusal_loss.unknown_loss_count =
          get_decoder().is_refusal_late() && !snapshot_.empty() && !input_.is_resuming ? 1 : 0;
      TRAFMAT_TRY(restore_snapshot(std::move(snapshot_)));
    }
    return status;
  }

  // A drop that the sequence numbers have not shown is a loss of unknown size.
  void measure_drops(HeaderBatch& batch) {
    const std::uint64_t missing_count = get_decoder().get_statistics().missing_count;
    const std::uint64_t shown_count =
        missing_count - std::exchange(input_.measured_missing_count, missing_count);
    batch.loss.unknown_loss_count +=
        std::exchange(input_.unmeasured_drop_count, 0) > shown_count ? 1 : 0;
    input_.drop_time.reset();
  }

  [[nodiscard]] std::string write_snapshot(const SnapshotExtent& extent,
                                           bool omits_exporters) const {
    SnapshotWriter writer;
    writer.visit_extension([&] { writer(kExtensionVersion); });
    writer(kBaseSnapshotVersion, !state_.is_snapshot_current, state_.is_of_stream,
           omits_exporters || state_.has_omitted_exporters, state_.last_record.time,
           state_.last_record.hash, state_.stream.last_time);
    state_.stream.reassembler.write_to(writer, extent.recent_count);
    get_decoder().write_to(writer, extent);
    return writer.join_parts();
  }

  // Shortens snapshot_ to kMaxSampleSnapshotBytes.
  void omit_exporters(SnapshotExtent extent) {
    std::vector<ExporterUse> uses = get_decoder().list_exporter_uses();
    std::ranges::sort(uses);
    for (std::size_t count = uses.size();
         count != 0 && snapshot_.size() > kMaxSampleSnapshotBytes;) {
      count = count * (kMaxSampleSnapshotBytes * 15 / 16) / snapshot_.size();
      const std::span omitted = std::span(uses).first(uses.size() - count);
      extent.min_use = omitted.back().last_use + 1;
      snapshot_ = write_snapshot(extent, std::ranges::any_of(omitted, [&](const ExporterUse& use) {
                                   return use.last_time + kExporterTimeout > uses.back().last_time;
                                 }));
    }
  }

  InputFormat format_;
  DecodeOptions options_;
  DecodedInputTraits traits_;
  State state_;
  InputCounters input_;
  std::string snapshot_;  // The last one that was restored or serialized.
};

}  // namespace

Result<std::unique_ptr<RecordDecoder>> make_sample_decoder(InputFormat format,
                                                           const DecodeOptions& options,
                                                           std::string_view snapshot) {
  auto decoder = std::make_unique<SampleRecordDecoder>(format, options);
  TRAFMAT_TRY(decoder->restore_snapshot(std::string(snapshot)));
  return decoder;
}

}  // namespace trafmat
