#include <xxh_x86dispatch.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <ranges>

#include "capture/decoding/link_decoder.h"
#include "capture/decoding/packet_decoder.h"
#include "capture/files/byte_reader.h"
#include "capture/sampling/exporter_table.h"
#include "capture/sampling/sample_decoder.h"
#include "capture/sampling/sflow_stream.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kVersion = 5;
// Data formats of enterprise 0.
constexpr std::uint32_t kFlowSample = 1;
constexpr std::uint32_t kExpandedFlowSample = 3;
constexpr std::uint32_t kRawPacketHeaderRecord = 1;
constexpr std::uint32_t kIpv4Record = 3;
constexpr std::uint32_t kIpv6Record = 4;

constexpr std::size_t kWordBytes = 4;
constexpr std::array<std::size_t, 3> kAddressBytes = {0, 4, 16};  // Unknown, IPv4, IPv6.

// Calls `visit(format, data)` for each element of a counted list of (format, length, data).
// Returns whether the list is complete and every call returned true.
template <typename Visitor>
[[gnu::always_inline]] inline bool visit_elements(ByteReader& reader, Visitor visit) {
  bool is_well_formed = true;
  for (std::uint32_t count = reader.read_u32(); count > 0 && !reader.is_overrun(); --count) {
    const auto [format, length] = reader.read_words<2>();
    is_well_formed &= visit(format, reader.read_bytes(round_up(length, kWordBytes)));
  }
  return is_well_formed && !reader.is_overrun();
}

[[gnu::always_inline]] inline std::optional<LinkLayer> find_link_layer(
    std::uint32_t header_protocol) {
  if (header_protocol == 1) [[likely]] {
    return LinkLayer::kEthernet;
  }
  switch (header_protocol) {
    case 7:
    case 14:  // Packet over SONET.
      return LinkLayer::kPpp;
    case 11:
      return LinkLayer::kIpv4;
    case 12:
      return LinkLayer::kIpv6;
    case 13:
      return LinkLayer::kMpls;
    default:
      return std::nullopt;
  }
}

// The fixed fields of a flow sample. A data source or an interface is its ifIndex if it has one,
// and otherwise has a type in its upper 32 bits.
struct FlowSampleHeader {
  [[gnu::always_inline]] static FlowSampleHeader read_compact(ByteReader& reader) {
    const auto expand_id = [](std::uint64_t word, int index_bits) {
      return word >> index_bits << 32 | (word & ((1U << index_bits) - 1));
    };
    const auto [sequence, source, rate, pool, drops, input, output] = reader.read_words<7>();
    return {{expand_id(source, 24), sequence, drops},
            rate,
            expand_id(input, 30),
            expand_id(output, 30)};
  }

  [[gnu::always_inline]] static FlowSampleHeader read_expanded(ByteReader& reader) {
    const std::array words = reader.read_words<10>();
    const auto join_id = [&](std::size_t index) {
      return std::uint64_t{words[index]} << 32 | words[index + 1];
    };
    return {{join_id(1), words[0], words[5]}, words[3], join_id(6), join_id(8)};
  }

  // Index 0 means all ports as a source, and an unknown one as an interface.
  [[nodiscard]] bool is_ingress() const { return input == counters.source_id && input != 0; }
  [[nodiscard]] bool is_egress() const { return output == counters.source_id && output != 0; }

  FlowSampleCounters counters;
  std::uint32_t sampling_rate = 0;
  std::uint64_t input = 0;
  std::uint64_t output = 0;
};

// Hashes the fields of a packet that forwarding leaves unchanged: those of its IP header but the
// traffic class, hop limit and checksum, and the first 8 bytes after it.
std::uint64_t hash_invariant_fields(const CapturedPacket& packet) {
  const NetworkPacket network = find_network_packet(packet);
  const bool is_ipv4 = network.status == HeaderStatus::kValid;
  if (!is_ipv4 && network.status != HeaderStatus::kIpv6) {
    return XXH3_64bits(packet.bytes.data(), packet.bytes.size());
  }
  std::array<std::uint8_t, 48> fields{};
  const std::size_t size = std::min<std::size_t>(network.bytes.size(), is_ipv4 ? 28 : 48);
  std::ranges::copy(network.bytes.first(size), fields.begin());
  for (const std::size_t index : is_ipv4 ? std::array<std::size_t, 4>{1, 8, 10, 11}
                                         : std::array<std::size_t, 4>{0, 1, 7, 7}) {
    fields[index] = 0;
  }
  return XXH3_64bits(fields.data(), fields.size());
}

// Identifies the packet of a flow sample. `reader` is at the sample's records.
std::uint64_t hash_sampled_packet(ByteReader reader) {
  std::optional<std::uint64_t> header_hash;
  std::uint64_t fields_hash = 0;
  visit_elements(reader, [&](std::uint32_t format, ByteSpan data) {
    if (format == kRawPacketHeaderRecord && !header_hash) {
      ByteReader record(data);
      const auto [protocol, frame_bytes, stripped_bytes, header_bytes] = record.read_words<4>();
      const ByteSpan header = record.read_bytes(header_bytes);
      const std::optional<LinkLayer> link_layer = find_link_layer(protocol);
      header_hash =
          link_layer ? hash_invariant_fields({*link_layer, header,
                                              frame_bytes - std::min(stripped_bytes, frame_bytes)})
                     : XXH3_64bits(header.data(), header.size());
    } else if (format == kIpv4Record || format == kIpv6Record) {
      fields_hash = XXH3_64bits(data.data(), data.size());
    }
    return true;
  });
  return header_hash.value_or(fields_hash);
}

// In groups of 7 bits, lowest first.
void append_varint(std::uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7) {
    output += static_cast<char>(value | 0x80);
  }
  output += static_cast<char>(value);
}

std::uint64_t read_varint(ByteReader& reader) {
  std::uint64_t value = 0;
  for (unsigned shift = 0, byte = 0x80; byte >= 0x80 && shift < 64; shift += 7) {
    byte = reader.read_u8();
    value |= std::uint64_t{byte & 0x7F} << shift;
  }
  return value;
}

// The ports at which one switch samples the packets that enter.
class IngressPorts {
 public:
  // Whether the ingress samples of `port` have begun to replace the egress samples of its packets.
  [[nodiscard]] bool is_sampled(std::uint64_t port) const {
    return remaining_packets_.contains(port);
  }

  [[nodiscard]] bool is_empty() const {
    return remaining_packets_.empty() && counted_packets_.empty() && first_ingress_keys_.empty();
  }

  // False if the samples that preceded this decoder's are unknown.
  [[nodiscard]] bool has_leading_samples() const { return has_leading_samples_; }

  // Returns, for each port, its distance from the previous one, its flags, and the counts that
  // those announce. It omits the hashes of packets, which would reveal their addresses.
  [[nodiscard]] std::string serialize_ports() const {
    std::map<std::uint64_t, std::uint8_t> port_flags;
    for (const auto& [ports, flag] : {std::pair(&remaining_packets_, kRemainingFlag),
                                      std::pair(&counted_packets_, kCountedFlag),
                                      std::pair(&first_ingress_keys_, kFirstIngressFlag)}) {
      for (const auto& [port, value] : *ports) {
        port_flags[port] |= flag;
      }
    }
    std::string output(1, has_leading_samples_ ? 1 : 0);
    std::uint64_t previous_port = 0;
    for (const auto& [port, flags] : port_flags) {
      append_varint(port - std::exchange(previous_port, port), output);
      output += static_cast<char>(flags);
      if ((flags & kRemainingFlag) != 0) {
        append_varint(remaining_packets_.at(port), output);
      }
      if ((flags & kCountedFlag) != 0) {
        append_varint(counted_packets_.at(port), output);
      }
    }
    return output;
  }

  // `state` is a result of serialize_ports(), or empty if that was too large.
  void restore_ports(const std::string& state) {
    ByteReader reader(as_byte_span(state));
    has_leading_samples_ = reader.read_u8() != 0;
    counted_packets_.clear();
    for (std::uint64_t port = 0; !reader.get_remaining().empty();) {
      port += read_varint(reader);
      const std::uint8_t flags = reader.read_u8();
      if ((flags & kRemainingFlag) != 0) {
        remaining_packets_[port] = read_varint(reader);
      }
      if ((flags & kCountedFlag) != 0) {
        counted_packets_[port] = read_varint(reader);
      }
      if ((flags & kFirstIngressFlag) != 0) {
        first_ingress_keys_.emplace(port, 0);
      }
    }
  }

  // For a sample whose input port is not is_sampled(). Returns whether it counts in any case: one
  // ingress sample is too few to stand for the other packets of its port.
  bool record_leading_sample(std::uint64_t port, bool is_ingress, std::uint64_t packet_hash) {
    const std::uint64_t key = packet_hash + port;
    if (is_ingress) {
      return std::ranges::find(egress_keys_, key) == egress_keys_.end() &&
             first_ingress_keys_.size() < kMaxPortCount &&
             first_ingress_keys_.emplace(port, key).second;
    }
    if (const auto first = first_ingress_keys_.find(port);
        first != first_ingress_keys_.end() && first->second == key) {
      return false;
    }
    if (egress_keys_.size() == kMaxEgressKeyCount) {
      egress_keys_.pop_front();
    }
    egress_keys_.push_back(key);
    return true;
  }

  // Returns whether the packets that an ingress sample stands for were counted by egress samples
  // from before the port was is_sampled().
  bool record_ingress(std::uint64_t port, std::uint32_t rate) {
    const std::uint64_t weight = std::max(rate, 1U);
    if (remaining_packets_.size() < kMaxPortCount || remaining_packets_.contains(port)) {
      remaining_packets_[port] = kMaxMissedSampleCount * weight;
    }
    const auto entry = counted_packets_.find(port);
    if (entry == counted_packets_.end()) [[likely]] {
      return false;
    }
    const bool is_counted =
        2 * entry->second >= weight && entry->second <= kMaxLeadingSampleCount * weight;
    entry->second -= std::min(entry->second, weight);
    if (!is_counted || entry->second == 0) {
      counted_packets_.erase(entry);
    }
    return is_counted;
  }

  // Returns the packets that later ingress samples can be left out for.
  [[nodiscard]] std::uint64_t sum_counted_packets() const {
    std::uint64_t sum = 0;
    for (const auto& [port, packet_count] : counted_packets_) {
      sum += packet_count;
    }
    return sum;
  }

  void clear_counted_packets() { counted_packets_.clear(); }

  // Returns whether the packets that an egress sample stands for were also sampled at `input_port`.
  bool record_egress(std::uint64_t input_port, std::uint32_t rate) {
    const auto entry = remaining_packets_.find(input_port);
    if (entry == remaining_packets_.end() &&
        (counted_packets_.size() < kMaxPortCount || counted_packets_.contains(input_port))) {
      counted_packets_[input_port] += std::max(rate, 1U);
    }
    if (entry == remaining_packets_.end() || entry->second == 0) {
      return false;
    }
    entry->second -= std::min<std::uint64_t>(entry->second, std::max(rate, 1U));
    return true;
  }

 private:
  static constexpr std::size_t kMaxPortCount = std::size_t{1} << 14;
  // A port is no longer sampled once egress samples show that it should have sent this many. The
  // margin allows for multicast, which leaves through many ports.
  static constexpr std::uint64_t kMaxMissedSampleCount = 4096;
  // A port that should have sent more before its first one was not sampled from the start.
  static constexpr std::uint64_t kMaxLeadingSampleCount = 64;
  static constexpr std::size_t kMaxEgressKeyCount = 256;
  // Of serialize_ports().
  static constexpr std::uint8_t kRemainingFlag = 1;
  static constexpr std::uint8_t kCountedFlag = 2;
  static constexpr std::uint8_t kFirstIngressFlag = 4;

  boost::unordered_flat_map<std::uint64_t, std::uint64_t> remaining_packets_;  // By port.
  // By input port: those of its egress samples before it was is_sampled().
  boost::unordered_flat_map<std::uint64_t, std::uint64_t> counted_packets_;
  // A key of record_leading_sample() identifies a packet and its input port.
  boost::unordered_flat_map<std::uint64_t, std::uint64_t> first_ingress_keys_;  // By port.
  std::deque<std::uint64_t> egress_keys_;                                       // The newest ones.
  bool has_leading_samples_ = true;
};

class SflowDecoder final : public SampleDecoder {
 public:
  explicit SflowDecoder(const DecodeOptions& options)
      : decapsulates_(options.decapsulates), direction_(options.sflow_direction) {}

  [[nodiscard]] std::unique_ptr<SampleDecoder> clone() const override {
    return std::make_unique<SflowDecoder>(*this);
  }

  void decode_part(const UdpEndpoint& sender, ByteSpan datagram, DatagramPart part,
                   HeaderBatch& batch) override {
    ByteReader reader(datagram);
    const std::uint32_t version = reader.read_u32();
    const std::uint32_t address_type = reader.read_u32();
    if (version != kVersion || address_type >= kAddressBytes.size()) {
      ++statistics_.ignored_packet_count;
      return;
    }
    const std::string_view agent_id =
        as_string_view(reader.read_bytes(kAddressBytes[address_type] + kWordBytes));
    const std::uint32_t sequence = reader.read_u32();
    const std::uint32_t uptime_ms = reader.read_u32();
    if (reader.is_overrun()) {
      count_datagram(part, true);
      return;
    }
    // The sender is part of the key, because switches that were given no agent address share one.
    std::optional<std::size_t> index =
        exporters_.find_or_insert({std::string(agent_id), sender.address}, kMaxExporterCount);
    if (index && exporters_.get_states()[*index].id == 0) {
      const std::size_t first_index =
          find_first_relay(compute_id(agent_id, sender.address), *index);
      merge_relay(*index, exporters_.resolve_index(first_index), agent_id, sender.address);
      index = exporters_.resolve_index(*index);
    }
    if (check_stored_duplicate(datagram) ||
        check_duplicate(datagram, agent_id, sender.address, sequence, index)) {
      ++statistics_.duplicate_datagram_count;
      return;
    }
    Exporter untracked;
    Exporter& exporter = index ? exporters_.get_states()[*index] : untracked;
    if (!exporter.switch_index) {
      exporter.id = compute_id(agent_id, sender.address);
      exporter.switch_index = switches_.find_or_insert(
          {std::string(get_agent_address(agent_id)), sender.address}, kMaxExporterCount);
      if (exporter.switch_index) {
        switches_.get_states()[*exporter.switch_index].id =
            compute_id(get_agent_address(agent_id), sender.address);
      }
    }
    if (index_ && exporter.switch_index) {
      restore_switch(switches_.get_states()[*exporter.switch_index]);
    }
    if (find_end_after_gap(exporter.id, sequence)) {
      ++statistics_.late_datagram_count;
      Exporter late_exporter{.switch_index = exporter.switch_index};
      decode_samples(datagram, reader, part, late_exporter, batch);
      return;
    }
    SflowStream& stream = exporter.stream;
    open_gap_count_ -= stream.has_open_gap() ? 1 : 0;
    if (part.decoded_bytes <= datagram.size() - reader.get_remaining().size()) {
      stream.track_datagram(sequence, uptime_ms, get_context());
    } else {
      stream.track_remainder(sequence);
    }
    sequence_ranges_.begin_datagram();
    sequence_ranges_.add_range({.id = exporter.id,
                                .unit = SequenceRange::Unit::kDatagram,
                                .begin = sequence,
                                .end = sequence + 1,
                                .first_uptime_ms = uptime_ms,
                                .last_uptime_ms = uptime_ms},
                               stream.is_late());
    if (!decode_samples(datagram, reader, part, exporter, batch)) {
      stream.track_damage(sequence, get_context());
    }
    open_gap_count_ += index && stream.has_open_gap() ? 1 : 0;
  }

  void close_gaps(std::uint64_t end_epoch) override {
    for (Exporter& exporter : exporters_.get_states()) {
      close_stream_gaps(exporter.stream, end_epoch);
    }
  }

  [[nodiscard]] SampleBacklog compute_backlog() const override {
    SampleBacklog backlog;
    for (const Exporter& exporter : exporters_.get_states()) {
      if (exporter.stream.has_open_gap()) {
        SflowStream(exporter.stream).close_gaps(UINT64_MAX, backlog.open_loss);
      }
      backlog.open_loss += exporter.stream.compute_provisional_loss();
    }
    for (const Switch& state : switches_.get_states()) {
      backlog.digest += state.ports.sum_counted_packets();
    }
    return backlog;
  }

  [[nodiscard]] std::map<std::uint64_t, std::string> serialize_exporters() const override {
    std::map<std::uint64_t, std::string> states;
    if (!counts_once()) {
      return states;
    }
    const auto switches =
        switches_.get_states() | std::views::reverse | std::views::take(kMaxExporterStateCount);
    std::size_t byte_count = switches.size() * kExporterStateHeaderBytes;
    bool is_full = false;
    for (const Switch& state : switches) {
      if (!state.ports.is_empty()) {
        std::string ports = is_full ? "" : state.ports.serialize_ports();
        byte_count += ports.size();
        is_full = byte_count > kMaxExporterStateBytes;
        states.emplace(state.id, is_full ? "" : std::move(ports));
      }
    }
    return states;
  }

  [[nodiscard]] bool depends_on_exporter_states() const override { return has_egress_samples_; }

  void reset_sequences() override {
    close_gaps(UINT64_MAX);
    exporters_ = {};
    relay_indexes_.clear();
    recent_datagrams_ = {};
  }

 private:
  // One sub-agent.
  struct Exporter {
    std::uint64_t id = 0;  // A hash of its key, or 0 if its sequences are not tracked.
    SflowStream stream;
    std::optional<std::size_t> switch_index;
  };

  // All sub-agents of one agent.
  struct Switch {
    std::uint64_t id = 0;  // A hash of its key.
    IngressPorts ports;
    bool has_looked_up_state = false;  // In the SampleIndex.
    bool has_unknown_ports = false;    // Whether that state exceeded its cursor.
  };

  static std::string_view get_agent_address(std::string_view agent_id) {
    return agent_id.substr(0, agent_id.size() - kWordBytes);
  }

  static std::uint64_t compute_id(std::string_view agent, const IpAddress& sender) {
    return XXH3_64bits_withSeed(agent.data(), agent.size(),
                                XXH3_64bits(sender.data(), sender.size()));
  }

  [[nodiscard]] bool counts_once() const {
    return direction_ == SflowDirection::kUnspecified || direction_ == SflowDirection::kOnce;
  }

  void discard_held_samples() override {
    for (Switch& state : switches_.get_states()) {
      state.ports.clear_counted_packets();
    }
  }

  void invalidate_exporter_states() override {
    for (Switch& state : switches_.get_states()) {
      state.has_looked_up_state = false;
    }
  }

  void restore_switch(Switch& state) {
    if (!std::exchange(state.has_looked_up_state, true)) {
      if (const std::optional<std::string> ports =
              index_->find_switch_state(state.id, first_time_)) {
        state.ports.restore_ports(*ports);
        state.has_unknown_ports = ports->empty() && counts_once();
      }
    }
  }

  SflowStream::Context get_context() { return {statistics_, loss_, epoch_}; }

  void close_stream_gaps(SflowStream& stream, std::uint64_t end_epoch) {
    if (stream.has_open_gap()) {
      stream.close_gaps(end_epoch, loss_);
      open_gap_count_ -= stream.has_open_gap() ? 0 : 1;
    }
    if (end_epoch == UINT64_MAX) {
      stream.state_provisional_drops(get_context());
    }
  }

  // Returns whether `datagram` is a copy. If another sender delivered the original, both are relays
  // of one exporter, and share its state from now on.
  bool check_duplicate(ByteSpan datagram, std::string_view agent_id, const IpAddress& sender,
                       std::uint32_t sequence, std::optional<std::size_t> index) {
    auto entry = max_sequences_.find(agent_id);
    if (entry == max_sequences_.end() && index) {
      entry = max_sequences_.emplace(agent_id, 0).first;
    }
    const bool may_repeat = entry == max_sequences_.end() || sequence <= entry->second;
    if (!may_repeat) {
      entry->second = sequence;
    }
    const std::optional<std::size_t> original =
        recent_datagrams_.record_datagram(datagram, may_repeat, index.value_or(SIZE_MAX));
    if (index && original && *original != SIZE_MAX) {
      merge_relay(*index, exporters_.resolve_index(*original), agent_id, sender);
    }
    return original.has_value();
  }

  // `index` is that of `agent_id` from `sender`.
  void merge_relay(std::size_t index, std::size_t target_index, std::string_view agent_id,
                   const IpAddress& sender) {
    if (index == target_index) {
      return;
    }
    const Exporter& target = exporters_.get_states()[target_index];
    record_relay(compute_id(agent_id, sender), target.id);
    if (target.switch_index) {
      record_relay(compute_id(get_agent_address(agent_id), sender),
                   switches_.get_states()[*target.switch_index].id);
    }
    close_stream_gaps(exporters_.get_states()[index].stream, UINT64_MAX);
    exporters_.replace_state(index, target_index);
  }

  // The next three return whether their bytes are well formed. `reader` is at the samples.
  bool decode_samples(ByteSpan datagram, ByteReader reader, DatagramPart part, Exporter& exporter,
                      HeaderBatch& batch) {
    const std::uint8_t* decoded_end = datagram.data() + part.decoded_bytes;
    const bool is_well_formed = visit_elements(reader, [&](std::uint32_t format, ByteSpan sample) {
      return (format != kFlowSample && format != kExpandedFlowSample) ||
             (part.is_incomplete && reader.is_overrun()) ||
             sample.data() + sample.size() <= decoded_end ||
             decode_flow_sample(sample, format == kExpandedFlowSample, exporter, batch);
    });
    count_datagram(part, !is_well_formed);
    return is_well_formed;
  }

  bool decode_flow_sample(ByteSpan bytes, bool is_expanded, Exporter& exporter,
                          HeaderBatch& batch) {
    ByteReader reader(bytes);
    FlowSampleHeader sample = is_expanded ? FlowSampleHeader::read_expanded(reader)
                                          : FlowSampleHeader::read_compact(reader);
    if (reader.is_overrun()) {
      return false;
    }
    const bool is_counted = check_direction(sample, reader, exporter);
    // The missing neighbors of an ingress sample count even if an egress sample has replaced it.
    const bool has_weight =
        is_counted || (sample.is_ingress() && direction_ != SflowDirection::kEgress);
    const std::uint32_t weight = has_weight ? std::max(sample.sampling_rate, 1U) : 0;
    bool is_well_formed = true;
    if (is_counted) [[likely]] {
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
      ++statistics_.other_direction_sample_count;
    }
    if (exporter.id == 0) {
      return is_well_formed;
    }
    sample.counters.weight = weight;
    const SflowDropCounters::Totals drops =
        exporter.stream.track_sample(sample.counters, get_context());
    sequence_ranges_.add_range({.id = exporter.id + 1 + sample.counters.source_id,
                                .datagram_range_id = exporter.id,
                                .begin = sample.counters.sequence,
                                .end = sample.counters.sequence + 1,
                                .weight = weight,
                                .leading_absent_count = exporter.stream.get_absent_datagram_count(),
                                .drops = drops},
                               exporter.stream.is_late());
    return is_well_formed;
  }

  [[gnu::always_inline]] bool decode_records(ByteReader& reader, std::uint32_t weight,
                                             HeaderBatch& batch) const {
    const std::size_t initial_count = batch.headers.size();
    const auto append_header = [&](PacketHeader header) {
      batch.headers.emplace_back() = header;
      batch.sampling_rates.push_back(weight);
    };
    std::optional<PacketHeader> decoded_fields;  // The fallback if there is no raw header.
    const bool is_well_formed = visit_elements(reader, [&](std::uint32_t format, ByteSpan data) {
      ByteReader record(data);
      if (format == kRawPacketHeaderRecord) [[likely]] {
        const auto [protocol, frame_bytes, stripped_bytes, header_bytes] = record.read_words<4>();
        // A sample is one packet, however many records describe it.
        if (!record.is_overrun() && batch.headers.size() == initial_count) {
          const std::optional<LinkLayer> link_layer = find_link_layer(protocol);
          const ByteSpan header = record.read_bytes(header_bytes);
          append_header(link_layer
                            ? decode_packet({*link_layer, header,
                                             frame_bytes - std::min(stripped_bytes, frame_bytes)},
                                            decapsulates_)
                            : NetworkPacket{HeaderStatus::kUnsupportedEncapsulation}.get_header());
        }
      } else if (format == kIpv4Record) {
        record.skip_bytes(2 * kWordBytes);  // The length and the protocol.
        const PacketHeader header{record.read_u32(), record.read_u32(), 0};
        decoded_fields = record.is_overrun() ? decoded_fields : header;
      } else if (format == kIpv6Record) {
        decoded_fields = NetworkPacket{HeaderStatus::kIpv6}.get_header();
      }
      return !record.is_overrun();
    });
    if (decoded_fields && batch.headers.size() == initial_count) {
      append_header(*decoded_fields);
    }
    return is_well_formed;
  }

  // Returns whether the sample counts. `reader` is at its records.
  bool check_direction(const FlowSampleHeader& sample, const ByteReader& reader,
                       const Exporter& exporter) {
    if (sample.is_ingress() == sample.is_egress()) {
      return true;  // The sample does not show its direction.
    }
    has_egress_samples_ |= sample.is_egress();
    bool is_repeated = false;
    if (exporter.switch_index) {
      Switch& state = switches_.get_states()[*exporter.switch_index];
      IngressPorts& ports = state.ports;
      statistics_.unknown_port_sample_count +=
          state.has_unknown_ports && sample.is_egress() ? 1 : 0;
      // At rate 1, every packet of the port has an ingress sample.
      const bool is_checked = direction_ == SflowDirection::kUnspecified &&
                              (sample.sampling_rate > 1 || sample.is_egress()) &&
                              !ports.is_sampled(sample.input) && ports.has_leading_samples();
      const bool is_distinct =
          is_checked && ports.record_leading_sample(sample.input, sample.is_ingress(),
                                                    hash_sampled_packet(reader));
      if (sample.is_ingress()) {
        is_repeated = !is_distinct && ports.record_ingress(sample.input, sample.sampling_rate);
      } else {
        is_repeated =
            (is_checked && !is_distinct) || ports.record_egress(sample.input, sample.sampling_rate);
      }
    }
    switch (direction_) {
      case SflowDirection::kUnspecified:
        statistics_.ambiguous_sample_count += is_repeated ? 1 : 0;
        [[fallthrough]];
      case SflowDirection::kOnce:
        return !is_repeated;
      case SflowDirection::kIngress:
        return sample.is_ingress();
      case SflowDirection::kEgress:
        return sample.is_egress();
      case SflowDirection::kBoth:
        break;
    }
    return true;
  }

  bool decapsulates_;
  SflowDirection direction_;
  bool has_egress_samples_ = false;
  // By agent address and sub-agent id. Includes the time before any restart.
  std::map<std::string, std::uint32_t, std::less<>> max_sequences_;
  ExporterTable<std::pair<std::string, IpAddress>, Exporter> exporters_;  // Also by sender.
  ExporterTable<std::pair<std::string, IpAddress>, Switch> switches_;     // Without sub-agent id.
};

}  // namespace

std::unique_ptr<SampleDecoder> make_sflow_decoder(const DecodeOptions& options) {
  return std::make_unique<SflowDecoder>(options);
}

}  // namespace trafmat
