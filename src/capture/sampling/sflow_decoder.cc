#include <algorithm>
#include <array>
#include <map>
#include <tuple>

#include "capture/decoding/packet_decoder.h"
#include "capture/sampling/direction_filter.h"
#include "capture/sampling/exporter_runs.h"
#include "capture/sampling/exporter_table.h"
#include "capture/sampling/sample_decoder.h"
#include "capture/sampling/sflow_sample.h"
#include "capture/sampling/sflow_shared_traffic.h"
#include "capture/sampling/sflow_stream.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kVersion = 5;
// Data formats of enterprise 0.
constexpr std::uint32_t kFlowSample = 1;
constexpr std::uint32_t kExpandedFlowSample = 3;
constexpr std::array<std::size_t, 3> kAddressBytes = {0, 4, 16};  // Unknown, IPv4, IPv6.
// The agents that appear within this time are one unknown loss.
constexpr CaptureTime kAgentPeriod = 60 * kMicrosecondsPerSecond;

using SubAgent = std::pair<IpAddress, std::uint32_t>;  // The agent address and the sub-agent id.

struct Exporter {
  // Returns the address that tells its switch from others.
  [[nodiscard]] const IpAddress& get_agent() const {
    static const IpAddress kUnspecifiedIpv4 = make_ip_address(std::array<std::uint8_t, 4>{});
    return sub_agent.first == IpAddress{} || sub_agent.first == kUnspecifiedIpv4 ? sender
                                                                                 : sub_agent.first;
  }
  void visit_fields(auto& archive) {
    archive(last_use, sub_agent, sender, max_sequence, runs);
    if constexpr (std::is_same_v<decltype(archive), SnapshotReader&>) {
      has_samples = true;
    }
    archive.visit_extension([&] { archive(has_samples); });
  }

  std::uint64_t last_use = 0;  // 0 if its sequences are not tracked.
  SubAgent sub_agent;
  IpAddress sender{};              // The first of its relays.
  std::uint32_t max_sequence = 0;  // Includes the time before any restart.
  ExporterRuns<SflowStream> runs;
  bool has_samples = false;                 // Whether one has counted.
  std::optional<std::size_t> switch_index;  // Cached.
};

class SflowDecoder final : public SampleDecoder {
 public:
  explicit SflowDecoder(const DecodeOptions& options)
      : decapsulates_(options.decapsulates),
        directions_(options.sflow_direction),
        excluded_ports_(options.sflow_excluded_ports),
        period_(options.period) {}

  [[nodiscard]] std::unique_ptr<SampleDecoder> clone() const override {
    return std::make_unique<SflowDecoder>(*this);
  }

  void decode_datagram(const SampleDatagram& datagram, HeaderBatch& batch) override {
    PacketReader reader(datagram.bytes);
    const auto [version, address_type] = reader.read_words<2>();
    if (version != kVersion || address_type >= kAddressBytes.size()) {
      ignore_datagram(datagram);
      return;
    }
    const ByteSpan address = reader.read_bytes(kAddressBytes[address_type]);
    const auto [sub_agent_id, sequence, uptime_ms] = reader.read_words<3>();
    if (reader.is_overrun()) {
      count_datagram(datagram, true);
      return;
    }
    const SubAgent sub_agent(address.empty() ? IpAddress{} : make_ip_address(address),
                             sub_agent_id);
    // The sender is part of the key, because switches that were given no agent address share one.
    const std::optional<std::size_t> index =
        exporters_.find_or_insert({sub_agent, datagram.sender.address}, kMaxExporterCount);
    if (check_duplicate(datagram.bytes, sub_agent, sequence, index)) {
      ++statistics_.duplicate_datagram_count;
      return;
    }
    Exporter untracked;
    Exporter& exporter = index ? exporters_.get_states()[*index] : untracked;
    if (exporter.last_use == 0) {
      exporter.sub_agent = sub_agent;
      exporter.sender = datagram.sender.address;
    }
    exporter.last_use = index ? ++use_count_ : 0;
    exporter.max_sequence = std::max(exporter.max_sequence, sequence);
    if (!exporter.switch_index) {
      exporter.switch_index = directions_.find_device({sub_agent.first, exporter.sender});
    }
    if (exporter.switch_index) {
      directions_.record_use(*exporter.switch_index, use_count_);
    }
    time_ = datagram.time;
    agent_ = exporter.get_agent();
    const CaptureTime pause = time_ - std::min(time_, exporter.runs.get_last_time());
    SflowStream& stream = exporter.runs.get_current();
    open_gap_count_ -= stream.has_open_gap() ? 1 : 0;
    exporter.runs.select_run(
        SflowStream::Position{sequence, uptime_ms}, time_,
        [&] { stream.close_gaps(UINT64_MAX, get_context()); },
        [](const SflowStream&) { return SflowStream(); });
    if (datagram.decoded_bytes <= datagram.bytes.size() - reader.get_remaining().size()) {
      stream.track_datagram({sequence, uptime_ms}, pause, get_context());
    } else {
      stream.track_remainder(sequence);
    }
    HeaderBatch uncounted;
    if (!decode_samples(datagram, reader, exporter,
                        period_.contains_time(time_) ? batch : uncounted)) {
      stream.track_damage(sequence, get_context());
    }
    open_gap_count_ += index && stream.has_open_gap() ? 1 : 0;
    has_configuration_change_ |= directions_.take_change();
  }

  void close_gaps(CaptureTime end_time) override {
    for (Exporter& exporter : exporters_.get_states()) {
      close_exporter_gaps(exporter, end_time);
    }
  }

  void finish_stream(HeaderBatch& /*batch*/) override {
    close_gaps(UINT64_MAX);
    directions_.finish_stream(statistics_, loss_);
  }

  void reset_sequences() override {
    for (Exporter& exporter : exporters_.get_states()) {
      exporter.runs.get_current() = {};
    }
    open_gap_count_ = 0;
  }

  Status take_refusal() override {
    if (!std::exchange(has_final_refusal_, false)) {
      return {};
    }
    const auto& [first, second] = shared_observations_;
    return make_error(
        ErrorCode::kInvalidArgument,
        "the sFlow agents {0} and {2} sample the same traffic, which would count twice; it entered "
        "them at {0}:{1} and {2}:{3}. List the ports that connect sampled switches with "
        "--sflow-exclude-ports AGENT:IFINDEX,..., or pass --sflow-exclude-ports none to count the "
        "samples of all ports",
        format_ip_address(first.agent), first.input_port, format_ip_address(second.agent),
        second.input_port);
  }

  [[nodiscard]] std::vector<ExporterUse> list_exporter_uses() const override {
    std::vector<ExporterUse> uses;
    for (const Exporter& exporter : exporters_.get_states()) {
      uses.push_back({exporter.last_use, exporter.runs.get_last_time()});
    }
    return uses;
  }

 private:
  std::vector<std::size_t> write_exporters(SnapshotWriter& writer,
                                           const SnapshotExtent& extent) const override {
    // An observation takes 5 times the bytes of a datagram's hash.
    shared_traffic_.write_to(writer, extent.recent_count / 8);
    directions_.write_to(writer, extent.min_use, extent.recent_count / 4);
    writer.visit_extension([&] { writer(agent_period_end_); });
    return exporters_.write_to(writer, extent.min_use);
  }

  std::size_t read_exporters(SnapshotReader& reader) override {
    shared_traffic_.read_from(reader);
    directions_.read_from(reader);
    reader.visit_extension([&] { reader(agent_period_end_); });
    exporters_.read_from(reader);
    for (const Exporter& exporter : exporters_.get_states()) {
      std::uint32_t& max_sequence = max_sequences_[exporter.sub_agent];
      max_sequence = std::max(max_sequence, exporter.max_sequence);
      if (exporter.has_samples) {
        sampling_agents_.insert(exporter.get_agent());
      }
      open_gap_count_ += exporter.runs.get_current().has_open_gap() ? 1 : 0;
    }
    return exporters_.get_states().size();
  }

  SflowStream::Context get_context() { return {statistics_, loss_, time_}; }

  void close_exporter_gaps(Exporter& exporter, CaptureTime end_time) {
    SflowStream& stream = exporter.runs.get_current();
    const bool had_open_gap = stream.has_open_gap();
    stream.close_gaps(end_time, get_context());
    open_gap_count_ -= had_open_gap && !stream.has_open_gap() ? 1 : 0;
  }

  // Returns whether `datagram` is a copy. If another sender delivered the original, both are relays
  // of one exporter, and share its state from now on.
  bool check_duplicate(ByteSpan datagram, const SubAgent& sub_agent, std::uint32_t sequence,
                       std::optional<std::size_t> index) {
    auto entry = max_sequences_.find(sub_agent);
    if (entry == max_sequences_.end() && index) {
      entry = max_sequences_.emplace(sub_agent, 0).first;
    }
    const bool may_repeat = entry == max_sequences_.end() || sequence <= entry->second;
    if (!may_repeat) {
      entry->second = sequence;
    }
    const std::optional<std::size_t> original =
        recent_datagrams_.record_datagram(datagram, may_repeat, index.value_or(SIZE_MAX));
    if (index && original && *original != SIZE_MAX) {
      if (const std::size_t target = exporters_.resolve_index(*original); target != *index) {
        Exporter& relay = exporters_.get_states()[*index];
        std::uint32_t& max_sequence = exporters_.get_states()[target].max_sequence;
        max_sequence = std::max(max_sequence, relay.max_sequence);
        exporters_.get_states()[target].has_samples |= relay.has_samples;
        close_exporter_gaps(relay, UINT64_MAX);
        exporters_.replace_state(*index, target);
      }
    }
    return original.has_value();
  }

  // The next three return whether their bytes are well formed. `reader` is at the samples.
  bool decode_samples(const SampleDatagram& datagram, PacketReader reader, Exporter& exporter,
                      HeaderBatch& batch) {
    const std::uint8_t* decoded_end = datagram.bytes.data() + datagram.decoded_bytes;
    const bool is_well_formed =
        visit_sflow_elements(reader, [&](std::uint32_t format, ByteSpan sample) {
          return (format != kFlowSample && format != kExpandedFlowSample) ||
                 (datagram.is_incomplete && reader.is_overrun()) ||
                 sample.data() + sample.size() <= decoded_end ||
                 decode_flow_sample(sample, format == kExpandedFlowSample, exporter, batch);
        });
    count_datagram(datagram, !is_well_formed);
    return is_well_formed;
  }

  bool decode_flow_sample(ByteSpan bytes, bool is_expanded, Exporter& exporter,
                          HeaderBatch& batch) {
    PacketReader reader(bytes);
    FlowSampleHeader sample = is_expanded ? FlowSampleHeader::read_expanded(reader)
                                          : FlowSampleHeader::read_compact(reader);
    if (reader.is_overrun()) {
      return false;
    }
    const DirectedSample directed{.is_ingress = sample.is_ingress(),
                                  .is_egress = sample.is_egress(),
                                  .sampling_rate = sample.sampling_rate,
                                  .sampler = sample.counters.source_id,
                                  .input = sample.input,
                                  .output = sample.output,
                                  .time = time_,
                                  .sflow_records = &reader};
    const bool has_direction =
        directions_.check_sample(directed, exporter.switch_index, statistics_, loss_);
    const bool is_excluded =
        excluded_ports_ &&
        (has_excluded_port(sample, directed.is_ingress, agent_) ||
         (agent_ != exporter.sub_agent.first &&
          has_excluded_port(sample, directed.is_ingress, exporter.sub_agent.first)));
    // The missing neighbors of an ingress sample count even if an egress sample has replaced it.
    const bool has_weight =
        !is_excluded && (has_direction || (directed.is_ingress && directions_.counts_ingress()));
    const std::uint32_t weight = has_weight ? std::max(sample.sampling_rate, 1U) : 0;
    bool is_well_formed = true;
    if (has_direction && !is_excluded) [[likely]] {
      if (!exporter.has_samples && exporter.last_use != 0) [[unlikely]] {
        record_first_sample(sample, exporter);
      }
      check_shared_traffic(sample, reader, exporter);
      record_sampling_rate(sample.sampling_rate);
      const std::size_t initial_count = batch.headers.size();
      is_well_formed = decode_records(reader, weight, batch);
      if (batch.headers.size() == initial_count) [[unlikely]] {
        if (!is_well_formed) {
          return false;  // Its sequence number stays untracked, so it is found to be missing.
        }
        ++statistics_.headerless_sample_count;
        loss_.packet_count += weight;
      }
    } else {
      ++(is_excluded ? statistics_.excluded_port_sample_count
                     : statistics_.other_direction_sample_count);
    }
    if (exporter.last_use != 0) {
      sample.counters.weight = weight;
      exporter.runs.get_current().track_sample(sample.counters, get_context());
    }
    return is_well_formed;
  }

  // `record` is at the ports of a sampled_ipv4 record.
  static PacketDetails read_record_details(std::uint32_t length, std::uint32_t protocol,
                                           PacketReader record) {
    const auto [source_port, destination_port] = record.read_words<2>();
    // The length 0 would mean that the packet has none.
    return {std::clamp<std::uint32_t>(length, kMinIpv4HeaderBytes, kMaxPacketLength),
            record.is_overrun() ? Service::without_ports(protocol)
                                : Service::from_ports(protocol, source_port, destination_port)};
  }

  [[gnu::always_inline]] bool decode_records(PacketReader& reader, std::uint32_t weight,
                                             HeaderBatch& batch) const {
    const std::size_t initial_count = batch.headers.size();
    std::optional<DecodedPacket> decoded_fields;  // The fallback if there is no raw header.
    const bool is_well_formed = visit_sflow_elements(reader, [&](std::uint32_t format,
                                                                 ByteSpan data) {
      PacketReader record(data);
      if (format == kSflowRawHeaderRecord) [[likely]] {
        const auto [protocol, frame_bytes, stripped_bytes, header_bytes] = record.read_words<4>();
        // A sample is one packet, however many records describe it.
        if (!record.is_overrun() && batch.headers.size() == initial_count) {
          const std::optional<LinkLayer> link_layer = find_sflow_link_layer(protocol);
          const ByteSpan header = record.read_bytes(header_bytes);
          batch.append_sample(
              link_layer
                  ? decode_packet_fields(
                        {*link_layer, header, frame_bytes - std::min(stripped_bytes, frame_bytes)},
                        decapsulates_)
                  : DecodedPacket{NetworkPacket{HeaderStatus::kUnsupportedEncapsulation}
                                      .get_header()},
              weight);
        }
      } else if (format == kSflowIpv4Record) {
        const auto [length, protocol, source, destination] = record.read_words<4>();
        if (!record.is_overrun()) {
          decoded_fields = {{source, destination, 0},
                            read_record_details(length, protocol, record)};
        }
      } else if (format == kSflowIpv6Record) {
        decoded_fields = DecodedPacket{NetworkPacket{HeaderStatus::kIpv6}.get_header()};
      }
      return !record.is_overrun();
    });
    if (decoded_fields && batch.headers.size() == initial_count) {
      batch.append_sample(*decoded_fields, weight);
    }
    return is_well_formed;
  }

  // Requires excluded_ports_.
  [[nodiscard]] bool has_excluded_port(const FlowSampleHeader& sample, bool is_ingress,
                                       const IpAddress& agent) const {
    return excluded_ports_->contains({agent, sample.input}) ||
           (is_ingress && excluded_ports_->contains({agent, sample.counters.source_id}));
  }

  // At 1:N, a link to an earlier agent can take N samples to show, which count twice meanwhile.
  void record_first_sample(const FlowSampleHeader& sample, Exporter& exporter) {
    exporter.has_samples = true;
    if (sampling_agents_.insert(agent_).second && sampling_agents_.size() > 1 &&
        sample.sampling_rate > 1 && !excluded_ports_) {
      ++statistics_.unverified_agent_count;
      if (time_ >= agent_period_end_ || time_ + 2 * kAgentPeriod < agent_period_end_) {
        agent_period_end_ = time_ + kAgentPeriod;
        ++loss_.unknown_loss_count;
        has_configuration_change_ = true;
      }
    }
  }

  // `reader` is at the records of `sample`.
  void check_shared_traffic(const FlowSampleHeader& sample, const PacketReader& reader,
                            const Exporter& exporter) {
    if (excluded_ports_ && excluded_ports_->empty()) {
      return;
    }
    // Two senders without an agent address can be one device, which has any flow at both.
    const bool compares_flows = agent_ == exporter.sub_agent.first;
    const SharedTrafficDetector::Observation observation{agent_, sample.input, time_};
    if (const auto other = shared_traffic_.record_sample(observation, reader, compares_flows))
        [[unlikely]] {
      ++statistics_.shared_traffic_sample_count;
      if (!excluded_ports_ && !std::exchange(has_final_refusal_, true)) {
        shared_observations_ = {*other, observation};
        is_refusal_late_ = exporter.runs.get_current().has_source(sample.counters.source_id);
      }
    }
  }

  bool decapsulates_;
  DirectionFilter directions_;
  std::optional<std::set<SflowPort>> excluded_ports_;
  CountedPeriod period_;
  CaptureTime time_ = 0;                                               // Of the current datagram.
  IpAddress agent_{};                                                  // Likewise.
  std::map<SubAgent, std::uint32_t> max_sequences_;                    // From all senders.
  ExporterTable<std::pair<SubAgent, IpAddress>, Exporter> exporters_;  // Also by sender.
  std::set<IpAddress> sampling_agents_;  // Of the exporters with has_samples.
  CaptureTime agent_period_end_ = 0;
  SharedTrafficDetector shared_traffic_;
  std::array<SharedTrafficDetector::Observation, 2> shared_observations_;  // Of the refusal.
};

}  // namespace

std::unique_ptr<SampleDecoder> make_sflow_decoder(const DecodeOptions& options) {
  return std::make_unique<SflowDecoder>(options);
}

}  // namespace trafmat
