#include "capture/sflow_decoder.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <array>

#include "capture/packet_decoder.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kVersion = 5;
// Data formats of enterprise 0.
constexpr std::uint32_t kFlowSample = 1;
constexpr std::uint32_t kExpandedFlowSample = 3;
constexpr std::uint32_t kRawPacketHeaderRecord = 1;

constexpr std::size_t kWordBytes = 4;
constexpr std::array<std::size_t, 3> kAddressBytes = {0, 4, 16};  // Unknown, IPv4, IPv6.
constexpr std::size_t kMaxTrackedAgentCount = std::size_t{1} << 16;
constexpr std::size_t kRecentDatagramCount = std::size_t{1} << 16;
// A sequence number further behind means that the agent restarted.
constexpr std::int32_t kMaxReorderDistance = 64;

// Calls `visit(format, data)` for each element of a counted list of (format, length, data).
// Returns whether the list is complete and every call returned true.
template <typename Visitor>
[[gnu::always_inline]] inline bool visit_elements(ByteReader& reader, Visitor visit) {
  bool is_well_formed = true;
  for (std::uint32_t count = reader.read_u32(); count > 0 && !reader.is_overrun(); --count) {
    const std::uint32_t format = reader.read_u32();
    const ByteSpan data = reader.read_bytes(round_up(reader.read_u32(), kWordBytes));
    is_well_formed &= visit(format, data);
  }
  return is_well_formed && !reader.is_overrun();
}

PacketHeader decode_sampled_header(std::uint32_t header_protocol, ByteSpan bytes) {
  switch (header_protocol) {
    case 1:
      return decode_packet({LinkLayer::kEthernet, bytes});
    case 7:
    case 14:  // Packet over SONET.
      return decode_packet({LinkLayer::kPpp, bytes});
    case 11:
      return decode_packet({LinkLayer::kIpv4, bytes});
    case 12:
      return decode_packet({LinkLayer::kIpv6, bytes});
    case 13:
      return decode_packet({LinkLayer::kMpls, bytes});
    default:
      return {0, 0, static_cast<std::uint8_t>(HeaderStatus::kUnsupportedEncapsulation)};
  }
}

[[gnu::always_inline]] inline bool decode_header_record(ByteReader record,
                                                        std::vector<PacketHeader>& headers) {
  const std::uint32_t header_protocol = record.read_u32();
  record.skip_bytes(2 * kWordBytes);  // Frame length and stripped bytes.
  const std::uint32_t header_bytes = record.read_u32();
  if (!record.is_overrun()) {
    headers.emplace_back() =
        decode_sampled_header(header_protocol, record.read_bytes(header_bytes));
  }
  return !record.is_overrun();
}

}  // namespace

void SflowDecoder::decode_datagram(ByteSpan datagram, std::vector<PacketHeader>& headers) {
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
  reader.skip_bytes(kWordBytes);  // Uptime.
  const auto agent = reader.is_overrun() ? agents_.end() : agents_.find(agent_id);
  if (!record_datagram(datagram,
                       agent == agents_.end() || sequence <= agent->second.max_sequence)) {
    ++statistics_.duplicate_datagram_count;
    return;
  }
  ++statistics_.datagram_count;
  if (agent != agents_.end()) {
    track_sequence(agent->second, sequence);
  } else if (!reader.is_overrun() && agents_.size() < kMaxTrackedAgentCount) {
    agents_.emplace(agent_id, Agent{sequence, sequence});
  }
  const bool is_well_formed = visit_elements(reader, [&](std::uint32_t format, ByteSpan sample) {
    return (format != kFlowSample && format != kExpandedFlowSample) ||
           decode_flow_sample(sample, format == kExpandedFlowSample, headers);
  });
  if (!is_well_formed) {
    ++statistics_.malformed_datagram_count;
  }
}

// UDP can deliver a datagram twice, and a capture on several interfaces records it once on each. An
// agent never sends equal ones, because each has a sequence number and an uptime.
bool SflowDecoder::record_datagram(ByteSpan datagram, bool may_repeat) {
  const std::size_t hash = XXH3_64bits(datagram.data(), datagram.size());
  // The set costs three cache misses per datagram, which datagrams in sequence order avoid.
  if (!may_repeat) {
    deferred_hashes_.push(hash);
    if (deferred_hashes_.size() > kRecentDatagramCount) {
      deferred_hashes_.pop();
    }
    return true;
  }
  for (; !deferred_hashes_.empty(); deferred_hashes_.pop()) {
    insert_hash(deferred_hashes_.front());
  }
  return insert_hash(hash);
}

bool SflowDecoder::insert_hash(std::size_t hash) {
  if (!recent_hashes_.insert(hash).second) {
    return false;
  }
  hash_order_.push(hash);
  if (hash_order_.size() > kRecentDatagramCount) {
    recent_hashes_.erase(hash_order_.front());
    hash_order_.pop();
  }
  return true;
}

bool SflowDecoder::decode_flow_sample(ByteSpan bytes, bool is_expanded,
                                      std::vector<PacketHeader>& headers) {
  ByteReader sample(bytes);
  // An expanded sample has two words for the source id and for each interface.
  const std::size_t id_bytes = is_expanded ? 2 * kWordBytes : kWordBytes;
  sample.skip_bytes(kWordBytes + id_bytes);  // Sequence number and source id.
  const std::uint32_t rate = sample.read_u32();
  sample.skip_bytes(2 * (kWordBytes + id_bytes));  // Sample pool, drops, input and output.
  if (rate != 0) {
    statistics_.min_sampling_rate =
        statistics_.min_sampling_rate == 0 ? rate : std::min(statistics_.min_sampling_rate, rate);
    statistics_.max_sampling_rate = std::max(statistics_.max_sampling_rate, rate);
  }
  const std::size_t initial_count = headers.size();
  const bool is_well_formed = visit_elements(sample, [&](std::uint32_t format, ByteSpan record) {
    return format != kRawPacketHeaderRecord || decode_header_record(ByteReader(record), headers);
  });
  if (is_well_formed && headers.size() == initial_count) {
    ++statistics_.headerless_sample_count;
  }
  return is_well_formed;
}

void SflowDecoder::track_sequence(Agent& agent, std::uint32_t sequence) {
  agent.max_sequence = std::max(agent.max_sequence, sequence);
  const auto distance = static_cast<std::int32_t>(sequence - agent.last_sequence);
  if (distance <= 0 && distance >= -kMaxReorderDistance) {
    ++statistics_.late_datagram_count;
    return;
  }
  if (distance > 1) {
    ++statistics_.sequence_gap_count;
    statistics_.missing_datagram_count += static_cast<std::uint64_t>(distance - 1);
  }
  agent.last_sequence = sequence;
}

}  // namespace trafmat
