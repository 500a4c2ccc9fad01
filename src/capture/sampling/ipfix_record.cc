#include "capture/sampling/ipfix_record.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace trafmat {
namespace {

constexpr std::uint16_t kVariableLength = UINT16_MAX;
constexpr std::uint64_t kEthernetFrameType = 1;

enum Element : std::uint16_t {
  kIngressInterface = 10,
  kEgressInterface = 14,
  kSamplingInterval = 34,
  kSamplerId = 48,
  kSamplerRandomInterval = 50,
  kFlowDirection = 61,
  kExporterIpv4Address = 130,
  kExporterIpv6Address = 131,
  kObservationPointId = 138,
  kLineCardId = 141,
  kPortId = 142,
  kMeteringProcessId = 143,
  kExportingProcessId = 144,
  kTemplateId = 145,
  kObservationDomainId = 149,
  kIngressPhysicalInterface = 252,
  kEgressPhysicalInterface = 253,
  kSelectionSequenceId = 301,
  kSelectorId = 302,
  kSamplingPacketInterval = 305,
  kSamplingPacketSpace = 306,
  kSamplingSize = 309,
  kSamplingPopulation = 310,
  kSamplingProbability = 311,
  kDataLinkFrameSize = 312,
  kIpHeaderPacketSection = 313,
  kDataLinkFrameSection = 315,
  kDataLinkFrameType = 408,
  kSectionOffset = 409,
  kSectionExportedOctets = 410,
};

// In the order of IpfixScope::common.
constexpr std::array<Element, std::tuple_size_v<decltype(IpfixScope::common)>> kScopeElements = {
    kSelectorId,      kSelectionSequenceId, kTemplateId, kIngressInterface,
    kEgressInterface, kObservationPointId,  kLineCardId, kMeteringProcessId};

ByteSpan read_field(PacketReader& reader, std::size_t length) {
  if (length == kVariableLength) {
    length = reader.read_u8();
    length = length == UINT8_MAX ? reader.read_u16() : length;
  }
  return reader.read_bytes(length);
}

// An exporter may shorten any integer.
std::uint64_t parse_unsigned(ByteSpan bytes) {
  std::uint64_t value = 0;
  for (const std::uint8_t byte : bytes) {
    value = value << 8 | byte;
  }
  return value;
}

// Returns whether a data record keeps the element before an options template has it as a scope.
bool is_likely_scope(std::uint16_t element) {
  return element == kPortId || element == kIngressPhysicalInterface ||
         element == kEgressPhysicalInterface || element == kExporterIpv4Address ||
         element == kExporterIpv6Address || element == kExportingProcessId ||
         element == kObservationDomainId;
}

double parse_float(ByteSpan bytes) {
  const std::uint64_t bits = parse_unsigned(bytes);
  return bytes.size() == sizeof(float) ? std::bit_cast<float>(static_cast<std::uint32_t>(bits))
                                       : std::bit_cast<double>(bits);
}

// `selected` packets of each `selected + skipped`, or of each `population`, are sampled.
struct SamplingParameters {
  [[nodiscard]] std::uint32_t compute_rate() const {
    if (population == 0 && !skipped) {
      // Some exporters put the rate itself in samplingPacketInterval. A probability can be NaN.
      return selected >= 1 ? static_cast<std::uint32_t>(std::min<double>(selected, UINT32_MAX)) : 0;
    }
    const double rate =
        skipped ? 1 + *skipped / selected : population / (selected != 0 ? selected : 1);
    return rate >= 1 && rate <= UINT32_MAX ? static_cast<std::uint32_t>(std::llround(rate)) : 0;
  }

  double selected = 0;
  std::optional<double> skipped;
  double population = 0;
};

}  // namespace

IpfixTemplate IpfixTemplate::read_from(PacketReader& reader, std::size_t field_count,
                                       bool is_options) {
  constexpr std::uint16_t kHasEnterprise = 0x8000;
  IpfixTemplate layout{.is_options = is_options};
  const std::size_t scope_count = is_options ? reader.read_u16() : 0;
  for (std::size_t index = 0; index < field_count && !reader.is_overrun(); ++index) {
    Field field{reader.read_u16(), reader.read_u16()};
    field.key = field.element;
    field.is_scope = index < scope_count;
    if ((field.element & kHasEnterprise) != 0) {
      field.key |= std::uint64_t{reader.read_u32()} << 16;
      field.element = 0;
    }
    if (field.length != 0) {
      layout.fields.push_back(field);
    }
  }
  layout.measure_record();
  return layout;
}

void IpfixTemplate::measure_record() {
  min_record_bytes = 0;
  for (const Field& field : fields) {
    min_record_bytes += field.length == kVariableLength ? 1 : field.length;
  }
}

std::optional<std::uint64_t> IpfixScope::find_value(std::uint64_t key) const {
  const auto entry = std::ranges::lower_bound(others, std::pair(key, std::uint64_t{0}));
  return entry != others.end() && entry->first == key ? std::optional(entry->second) : std::nullopt;
}

bool IpfixScope::is_common_element(std::uint64_t key) {
  return key == kSamplerId || std::ranges::find(kScopeElements, key) != kScopeElements.end();
}

std::uint64_t IpfixRecord::get_exporter_id() const {
  const std::uint64_t id = scope.find_value(kExporterIpv4Address).value_or(0);
  return id != 0 ? id : scope.find_value(kExporterIpv6Address).value_or(0);
}

IpfixRecord IpfixRecord::read_from(PacketReader& reader, const IpfixTemplate& layout,
                                   const std::set<std::uint64_t>& scope_keys) {
  IpfixRecord record;
  SamplingParameters sampling;
  std::size_t wire_bytes = 0;
  std::size_t exported_bytes = SIZE_MAX;
  std::uint64_t frame_type = 0;  // 0 if the record states none.
  std::uint64_t section_offset = 0;
  for (const IpfixTemplate::Field& field : layout.fields) {
    const ByteSpan value = read_field(reader, field.length);
    switch (field.element) {
      case kDataLinkFrameSection:
      case kIpHeaderPacketSection:
        record.has_empty_section |= value.empty();
        if (!value.empty() && (!record.packet || field.element == kDataLinkFrameSection)) {
          record.packet.emplace(
              field.element == kDataLinkFrameSection ? LinkLayer::kEthernet : LinkLayer::kRawIp,
              value);
        }
        break;
      case kDataLinkFrameSize:
        wire_bytes = parse_unsigned(value);
        break;
      case kDataLinkFrameType:
        frame_type = parse_unsigned(value);
        break;
      case kSectionOffset:
        section_offset = parse_unsigned(value);
        break;
      case kSectionExportedOctets:
        exported_bytes = parse_unsigned(value);
        break;
      case kSamplerId:
      case kSelectorId:
        record.scope.common[kSelectorScope] = parse_unsigned(value);
        if (layout.is_options) {
          record.selector_ids.push_back(parse_unsigned(value));
        }
        break;
      case kSamplingInterval:
      case kSamplerRandomInterval:
      case kSamplingPopulation:
        sampling.population = static_cast<double>(parse_unsigned(value));
        break;
      case kSamplingPacketInterval:
      case kSamplingSize:
        sampling.selected = static_cast<double>(parse_unsigned(value));
        break;
      case kSamplingPacketSpace:
        sampling.skipped = static_cast<double>(parse_unsigned(value));
        break;
      case kSamplingProbability:
        sampling = {.selected = parse_float(value), .population = 1};
        break;
      case kFlowDirection:
        if (const std::uint64_t direction = parse_unsigned(value); direction <= 1) {
          record.is_egress = direction == 1;
        }
        [[fallthrough]];
      default:
        if (const auto* element = std::ranges::find(kScopeElements, field.element);
            element != kScopeElements.end()) {
          record.scope.common[static_cast<std::size_t>(element - kScopeElements.begin())] =
              parse_unsigned(value);
        } else if (layout.is_options
                       ? field.is_scope
                       : is_likely_scope(field.element) || scope_keys.contains(field.key)) {
          record.scope.others.emplace_back(field.key,
                                           value.size() <= sizeof(std::uint64_t)
                                               ? parse_unsigned(value)
                                               : XXH3_64bits(value.data(), value.size()));
        }
        break;
    }
  }
  std::ranges::sort(record.scope.others);
  if (record.packet) {
    record.is_supported = section_offset == 0 && (frame_type <= kEthernetFrameType ||
                                                  record.packet->link_layer == LinkLayer::kRawIp);
    // A section of fixed length is padded.
    const ByteSpan section = record.packet->bytes;
    record.packet.emplace(LinkLayer{record.packet->link_layer},
                          section.first(std::min(section.size(), exported_bytes)), wire_bytes);
  }
  record.sampling_rate = sampling.compute_rate();
  return record;
}

}  // namespace trafmat
