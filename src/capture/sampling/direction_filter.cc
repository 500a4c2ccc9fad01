#include "capture/sampling/direction_filter.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <array>

namespace trafmat {
namespace {

constexpr std::size_t kMaxDeviceCount = std::size_t{1} << 16;
// A flow that moves to another member of an aggregate changes its source less often.
constexpr std::uint32_t kMinSourceChangeCount = 8;
// A neighbor can balance single flows over the members, but both directions affect most flows.
constexpr std::uint64_t kMinAlternatingFlowCount = 4;
constexpr std::uint32_t kSingleSourceSampleCount = 2 * kMinSourceChangeCount;
// In samples of a device. Limits the unknown losses that state one continuing repetition.
constexpr std::uint64_t kUnresolvedCopyInterval = 1024;
// These are hashed in any case, because a second source may follow with the same packets.
constexpr std::uint64_t kLeadingSampleCount = 64;

std::uint64_t hash_device(const DirectionFilter::DeviceKey& key, std::uint64_t seed) {
  const std::array addresses = {key.first, key.second};
  return XXH3_64bits_withSeed(addresses.data(), sizeof(addresses), seed);
}

}  // namespace

std::optional<std::size_t> DirectionFilter::find_device(const DeviceKey& key) {
  const std::optional<std::size_t> index = devices_.find_or_insert(key, kMaxDeviceCount);
  if (index) {
    devices_.get_states()[*index].key = key;
  }
  return index;
}

bool DirectionFilter::has_extended_state() const {
  return std::ranges::any_of(devices_.get_states(), &Device::has_extended_state);
}

DirectedSample DirectionFilter::find_direction(const FlowSampleHeader& header,
                                               const PacketReader& records,
                                               std::optional<std::size_t> device_index) {
  DirectedSample sample{.is_ingress = header.is_ingress(),
                        .is_egress = header.is_egress(),
                        .sampling_rate = header.sampling_rate,
                        .input = header.input,
                        .output = header.output,
                        .sflow_records = &records};
  if (!device_index) {
    return sample;
  }
  Device& device = devices_.get_states()[*device_index];
  std::uint64_t interface = device.sources.record_sample(header);
  if (++device.sample_count <= kLeadingSampleCount || device.sources.needs_comparison() ||
      (!sample.is_ingress && !sample.is_egress && device.sources.has_several_sources()))
      [[unlikely]] {
    compare_sources(header, sample, device);
    interface = device.sources.record_sample(header);
  }
  if (sample.is_ingress || sample.is_egress) [[likely]] {
    return sample;
  }
  if (FlowSampleHeader::is_port(interface)) {
    sample.is_inferred = true;
    sample.is_ingress = interface == header.input;
    sample.is_egress = interface == header.output;
    has_change_ |= sample.is_egress && !std::exchange(device.has_extended_state, true);
  }
  device.undirected_count += !device.has_extended_state && sample.is_ingress == sample.is_egress &&
                                     FlowSampleHeader::is_port(header.counters.source_id)
                                 ? 1
                                 : 0;
  return sample;
}

void DirectionFilter::compare_sources(const FlowSampleHeader& header, DirectedSample& sample,
                                      Device& device) {
  const SampledPacketHashes hashes = sample.compute_hashes();
  if (hashes.flow == 0) {
    return;
  }
  const std::uint64_t seed = hash_device(device.key, header.input << 32 ^ header.output);
  SourceObservation observation{header.counters.source_id};
  const auto record_shared_traffic = [&](const SourceObservation& other) {
    const bool has_changed = device.sources.record_shared_traffic(header, other.source_id);
    device.has_extended_state |= has_changed;
    has_change_ |= has_changed;
    return has_changed;
  };
  if (hashes.has_raw_header) {
    const SourceObservation* other = recent_sources_.find_value(hashes.packet + seed);
    const bool is_shared = other != nullptr && other->source_id != observation.source_id;
    sample.is_copy = is_shared && !hashes.has_subflows && record_shared_traffic(*other);
    observation.interface = device.sources.record_sample(header);
    if (is_shared && !sample.is_copy && !sample.is_ingress && !sample.is_egress &&
        (observation.interface == other->interface ||
         !FlowSampleHeader::is_port(observation.interface)) &&
        (device.last_unresolved_index == 0 ||
         device.sample_count >= device.last_unresolved_index + kUnresolvedCopyInterval)) {
      sample.is_unresolved_copy = true;
      device.last_unresolved_index = device.sample_count;
    }
    recent_sources_.set_value(hashes.packet + seed, observation);
  }
  if (hashes.has_subflows) {
    return;
  }
  if (const SourceObservation* other = recent_sources_.find_value(hashes.flow + seed)) {
    const bool has_changed = other->source_id != observation.source_id;
    observation.change_count = other->change_count + (has_changed ? 1 : 0);
    observation.sample_count = other->sample_count + 1;
    if (observation.change_count == 0 && observation.sample_count == kSingleSourceSampleCount) {
      ++device.single_source_flow_count;
    }
    if (has_changed && observation.change_count >= kMinSourceChangeCount) {
      device.alternating_flow_count += observation.change_count == kMinSourceChangeCount ? 1 : 0;
      if (device.alternating_flow_count >=
          kMinAlternatingFlowCount + device.single_source_flow_count) {
        record_shared_traffic(*other);
      }
    }
  }
  recent_sources_.set_value(hashes.flow + seed, observation);
}

bool DirectionFilter::check_sample(const DirectedSample& sample,
                                   std::optional<std::size_t> device_index,
                                   SampleStatistics& statistics, PacketLoss& loss) {
  loss.unknown_loss_count +=
      sample.is_unresolved_copy && direction_ != SflowDirection::kBoth ? 1 : 0;
  if (sample.is_ingress == sample.is_egress) {
    return true;
  }
  bool is_repeated = sample.is_copy;
  // The ports have recorded the original of an ingress copy as counted, and must deduct it.
  if (device_index && (!sample.is_copy || sample.is_ingress)) {
    Device& device = devices_.get_states()[*device_index];
    IngressPorts& ports = device.ports;
    const std::size_t known_port_count = ports.count_known_ports();
    if (!sample.is_from_probe) {
      compare_links(sample, device);
    }
    is_repeated |= FlowSampleHeader::is_port(sample.input)
                       ? check_repetition(sample, ports)
                       : ports.record_unknown_input_egress(sample.output, sample.sampling_rate);
    has_change_ |= ports.count_known_ports() != known_port_count;
    has_change_ |= sample.packet != nullptr && sample.is_egress &&
                   !std::exchange(device.has_extended_state, true);
  }
  if (is_repeated && direction_ != SflowDirection::kBoth && device_index) {
    // A single one is compared by its packet.
    Device& device = devices_.get_states()[*device_index];
    loss.unknown_loss_count +=
        device.has_extended_state && std::exchange(device.undirected_count, 0) > 1 ? 1 : 0;
    has_change_ |= !std::exchange(device.has_repetition, true) && device.has_extended_state;
  }
  switch (direction_) {
    case SflowDirection::kUnspecified:
      statistics.ambiguous_sample_count += is_repeated ? 1 : 0;
      [[fallthrough]];
    case SflowDirection::kOnce:
      return !is_repeated;
    case SflowDirection::kIngress:
    case SflowDirection::kEgress:
      if (sample.is_ingress == (direction_ == SflowDirection::kIngress)) {
        return true;
      }
      // The one interface that all samples of a port with subinterfaces share can be the uplink.
      if (sample.is_inferred && device_index &&
          !devices_.get_states()[*device_index].has_repetition) {
        ++devices_.get_states()[*device_index].undirected_count;
        return true;
      }
      return false;
    case SflowDirection::kBoth:
      break;
  }
  return true;
}

// For a sample with an input port. Returns whether the other direction stands for its packets.
bool DirectionFilter::check_repetition(const DirectedSample& sample, IngressPorts& ports) const {
  // At rate 1, every packet of the port has an ingress sample.
  const bool is_checked = direction_ == SflowDirection::kUnspecified &&
                          (sample.sampling_rate > 1 || sample.is_egress) &&
                          !ports.is_sampled(sample.input);
  const bool is_distinct =
      is_checked &&
      ports.record_leading_sample(sample.input, sample.is_ingress, sample.compute_hashes().packet);
  if (sample.is_egress) {
    return (is_checked && !is_distinct) || ports.record_egress(sample.input, sample.sampling_rate);
  }
  return (!is_distinct && ports.record_ingress(sample.input, sample.sampling_rate)) ||
         ports.record_any_ingress(sample.sampling_rate);
}

// No packet that a device originates has the addresses of one that it receives. An egress sample
// without an input port that has them shows that its output port forwards sampled traffic.
void DirectionFilter::compare_links(const DirectedSample& sample, Device& device) {
  IngressPorts& ports = device.ports;
  const bool is_ingress = sample.is_ingress;
  if (is_ingress
          ? !ports.has_unknown_inputs() && sample.output != FlowSampleHeader::kInternalInterface
          : FlowSampleHeader::is_port(sample.input) || ports.is_forwarding(sample.output))
      [[likely]] {
    return;
  }
  const std::uint64_t link = sample.compute_hashes().link;
  if (link == 0) {
    return;
  }
  const std::uint64_t key = hash_device(device.key, link);
  if (const std::uint64_t* output_port = recent_links_.find_value(key + (is_ingress ? 0 : 1))) {
    ports.add_forwarding_port(is_ingress ? *output_port : sample.output, sample.sampling_rate);
  }
  recent_links_.set_value(key + (is_ingress ? 1 : 0), sample.output);
}

}  // namespace trafmat
