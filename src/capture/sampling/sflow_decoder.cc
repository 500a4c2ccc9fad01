#include <algorithm>
#include <array>
#include <map>

#include "capture/decoding/packet_decoder.h"
#include "capture/files/byte_reader.h"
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

class SflowDecoder final : public SampleDecoder {
 public:
  explicit SflowDecoder(const DecodeOptions& options) : options_(options) {}

  void decode_datagram(const UdpEndpoint& sender, ByteSpan datagram, HeaderBatch& batch) override {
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
    Agent* agent = reader.is_overrun() ? nullptr : find_agent(agent_id);
    if (!recent_datagrams_.record_datagram(datagram,
                                           agent == nullptr || sequence <= agent->max_sequence)) {
      ++statistics_.duplicate_datagram_count;
      return;
    }
    ++statistics_.datagram_count;
    SflowStream* stream = nullptr;
    if (agent != nullptr) {
      agent->max_sequence = std::max(agent->max_sequence, sequence);
      stream = find_stream(*agent, sender.address);
    }
    if (stream != nullptr) {
      open_gap_count_ -= stream->has_open_gap() ? 1 : 0;
      stream->track_datagram(sequence, uptime_ms);
    }
    const bool is_well_formed = decode_samples(reader, stream, batch);
    statistics_.malformed_datagram_count += is_well_formed ? 0 : 1;
    if (stream != nullptr) {
      if (!is_well_formed) {
        stream->track_damage();
      }
      open_gap_count_ += stream->has_open_gap() ? 1 : 0;
    }
  }

  void close_gaps() override {
    for (auto& [id, agent] : agents_) {
      for (auto& [sender, stream] : agent.streams) {
        stream.close_gap();
      }
    }
    open_gap_count_ = 0;
  }

 private:
  struct Agent {
    std::uint32_t max_sequence = 0;  // Includes the time before any restart.
    // By sender, because switches that were given no agent address share one.
    std::map<IpAddress, SflowStream> streams;
  };

  // The next two return null once there are too many exporters to follow.
  Agent* find_agent(std::string_view id) {
    if (const auto entry = agents_.find(id); entry != agents_.end()) {
      return &entry->second;
    }
    return agents_.size() < kMaxExporterCount ? &agents_[std::string(id)] : nullptr;
  }

  SflowStream* find_stream(Agent& agent, const IpAddress& sender) {
    if (const auto entry = agent.streams.find(sender); entry != agent.streams.end()) {
      return &entry->second;
    }
    if (stream_count_ == kMaxExporterCount) {
      return nullptr;
    }
    ++stream_count_;
    return &agent.streams.try_emplace(sender, statistics_, loss_).first->second;
  }

  // The next three return whether their bytes are well formed.
  bool decode_samples(ByteReader reader, SflowStream* stream, HeaderBatch& batch) {
    return visit_elements(reader, [&](std::uint32_t format, ByteSpan sample) {
      return (format != kFlowSample && format != kExpandedFlowSample) ||
             decode_flow_sample(sample, format == kExpandedFlowSample, stream, batch);
    });
  }

  bool decode_flow_sample(ByteSpan bytes, bool is_expanded, SflowStream* stream,
                          HeaderBatch& batch) {
    ByteReader reader(bytes);
    FlowSampleHeader sample = is_expanded ? FlowSampleHeader::read_expanded(reader)
                                          : FlowSampleHeader::read_compact(reader);
    if (reader.is_overrun()) {
      return false;
    }
    const bool is_counted = check_direction(sample, stream);
    const std::uint32_t weight = is_counted ? std::max(sample.sampling_rate, 1U) : 0;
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
    if (stream != nullptr) {
      sample.counters.weight = weight;
      stream->track_sample(sample.counters, sample.is_ingress());
    }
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
        if (!record.is_overrun()) {
          const std::optional<LinkLayer> link_layer = find_link_layer(protocol);
          const ByteSpan header = record.read_bytes(header_bytes);
          append_header(link_layer
                            ? decode_packet({*link_layer, header,
                                             frame_bytes - std::min(stripped_bytes, frame_bytes)},
                                            options_.decapsulates)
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

  // Returns whether the sample counts.
  bool check_direction(const FlowSampleHeader& sample, const SflowStream* stream) {
    if (options_.sflow_direction == SflowDirection::kUnspecified && !sample.is_egress())
        [[likely]] {
      return true;
    }
    if (sample.is_ingress() == sample.is_egress()) {
      return true;  // The sample does not show its direction.
    }
    const bool is_repeated =
        sample.is_egress() && stream != nullptr && stream->has_sampled_ingress(sample.input);
    switch (options_.sflow_direction) {
      case SflowDirection::kUnspecified:
        statistics_.ambiguous_sample_count += is_repeated ? 1 : 0;
        break;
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

  DecodeOptions options_;
  std::map<std::string, Agent, std::less<>> agents_;  // By agent address and sub-agent id.
  std::size_t stream_count_ = 0;
};

}  // namespace

std::unique_ptr<SampleDecoder> make_sflow_decoder(const DecodeOptions& options) {
  return std::make_unique<SflowDecoder>(options);
}

}  // namespace trafmat
