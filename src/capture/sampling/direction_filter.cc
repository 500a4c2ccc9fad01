#include "capture/sampling/direction_filter.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <array>

namespace trafmat {
namespace {

constexpr std::size_t kMaxDeviceCount = std::size_t{1} << 16;
// A period, which has at most one unknown loss.
constexpr std::uint64_t kPeriodSampleCount = 1024;
constexpr CaptureTime kPeriodDuration = 60 * kMicrosecondsPerSecond;
// These are hashed in any case, because another sampler may follow with the same packets.
constexpr std::uint64_t kLeadingSampleCount = 64;
// Values of Device::suspect_count. Two samplers at 1:N share one packet in N samples.
constexpr std::uint64_t kMinSuspectCount = 4096;
constexpr std::uint64_t kSuspectCountPerRate = 32;
// The value of Device::forwarding_count after a match.
constexpr std::uint64_t kForwardingCount = 256;
// So many omitted egress samples whose source address no ingress sample has had make the count
// uncertain: in all, at rate 1, and of one address.
constexpr std::uint64_t kMaxUnmatchedCount = 96;
constexpr std::uint64_t kMaxUnsampledUnmatchedCount = 16;
constexpr std::uint32_t kMaxUnmatchedOriginCount = 8;
constexpr std::uint64_t kMaxFinalUnmatchedCount = 4;  // At the end of a command, without any match.
constexpr std::uint32_t kReceivedOrigin = UINT32_MAX;
constexpr std::size_t kDomainFlagIndex = 8;

std::uint64_t hash_device(const DirectionFilter::DeviceKey& key, std::uint64_t seed) {
  const std::array addresses = {key.first, key.second};
  return XXH3_64bits_withSeed(addresses.data(), sizeof(addresses), seed);
}

bool is_interface_index(std::uint64_t value) {
  return FlowSampleHeader::is_port(value) && value <= UINT32_MAX;
}

bool may_be_one_port(std::uint64_t left, std::uint64_t right) {
  return left == right || !is_interface_index(left) || !is_interface_index(right);
}

}  // namespace

DirectionFilter::DeviceKey DirectionFilter::make_ipfix_key(const IpAddress& sender,
                                                           std::uint64_t id, bool is_domain) {
  IpAddress device{};
  boost::endian::store_big_u64(device.data(), id);
  device[kDomainFlagIndex] = is_domain ? 1 : 0;
  return {device, sender};
}

std::optional<std::size_t> DirectionFilter::find_device(const DeviceKey& key) {
  const std::optional<std::size_t> index = devices_.find_or_insert(key, kMaxDeviceCount);
  if (index && !get_device(*index).key) {
    get_device(*index).key = key;
    has_shared_sender_ |= !senders_.insert(key.second).second;
  }
  return index;
}

bool DirectionFilter::has_second_direction() const {
  return has_egress_records_ || std::ranges::any_of(devices_.get_states(), &Device::suspect_count);
}

void DirectionFilter::write_to(SnapshotWriter& writer, std::uint64_t min_use,
                               std::size_t max_link_count) const {
  recent_links_.write_to(writer, max_link_count);
  devices_.write_to(writer, min_use);
  writer.visit_extension([&] {
    recent_records_.write_to(writer, max_link_count / 4);
    repetitions_.write_to(writer, max_link_count / 4);
  });
}

void DirectionFilter::read_from(SnapshotReader& reader) {
  recent_links_.read_from(reader);
  devices_.read_from(reader);
  reader.visit_extension([&] {
    recent_records_.read_from(reader);
    repetitions_.read_from(reader);
  });
  has_egress_records_ = std::ranges::any_of(devices_.get_states(), &Device::has_egress_records);
}

bool DirectionFilter::check_sample(const DirectedSample& sample,
                                   std::optional<std::size_t> device_index,
                                   SampleStatistics& statistics, PacketLoss& loss) {
  ++sample_count_;
  Verdict verdict{sample.is_ingress, sample.is_egress};
  if (device_index) [[likely]] {
    verdict = sample.is_ingress != sample.is_egress
                  ? check_directed(sample, *device_index)
                  : check_undirected(sample, get_device(*device_index));
  }
  if (direction_ == SflowDirection::kBoth) {
    return true;
  }
  const bool counts_one_direction =
      (direction_ == SflowDirection::kIngress || direction_ == SflowDirection::kEgress) &&
      verdict.is_ingress != verdict.is_egress;
  if (verdict.is_uncertain) [[unlikely]] {
    ++statistics.uncertain_sample_count;
    if (sample_count_ >= period_end_count_ || sample.time >= period_end_time_) {
      ++loss.unknown_loss_count;
      period_end_count_ = sample_count_ + kPeriodSampleCount;
      period_end_time_ = sample.time + kPeriodDuration;
    }
  }
  if (counts_one_direction) {
    return verdict.is_ingress == (direction_ == SflowDirection::kIngress);
  }
  statistics.ambiguous_sample_count +=
      verdict.is_repeated && direction_ == SflowDirection::kUnspecified ? 1 : 0;
  return !verdict.is_repeated;
}

void DirectionFilter::finish_stream(SampleStatistics& statistics, PacketLoss& loss) {
  const bool has_stated_loss = period_end_count_ != 0;
  if (has_stated_loss || !counts_once()) {
    return;
  }
  std::uint64_t count = 0;
  for (Device& device : devices_.get_states()) {
    if (device.unmatched_count >= kMaxFinalUnmatchedCount && !device.has_matched_origin) {
      count += std::exchange(device.unmatched_count, 0);
    }
  }
  statistics.uncertain_sample_count += count;
  loss.unknown_loss_count += count != 0 ? 1 : 0;
}

DirectionFilter::Verdict DirectionFilter::check_directed(const DirectedSample& sample,
                                                         std::size_t device_index) {
  Verdict verdict{sample.is_ingress, sample.is_egress};
  verdict.is_uncertain = sample.packet != nullptr && compare_records(sample, device_index);
  Device& device = get_device(device_index);
  IngressPorts& ports = device.ports;
  const std::size_t known_port_count = ports.count_known_ports();
  verdict.is_uncertain |= !sample.is_from_probe && compare_links(sample, device);
  const bool has_input = FlowSampleHeader::is_port(sample.input);
  verdict.is_repeated =
      has_input ? check_repetition(sample, ports)
                : ports.record_unknown_input_egress(sample.output, sample.sampling_rate);
  has_change_ |= ports.count_known_ports() != known_port_count;
  if (verdict.is_repeated && !has_input) [[unlikely]] {
    verdict.is_uncertain |= check_origin(sample, device);
  } else if (verdict.is_repeated && device.has_unnamed_outputs && device.forwarding_count == 0) {
    verdict.is_repeated = false;
    verdict.is_uncertain = true;
  }
  if (sample.packet == nullptr && check_source_port(sample, device, verdict.is_repeated))
      [[unlikely]] {
    (device.has_overlap ? verdict.is_repeated : verdict.is_uncertain) = true;
  }
  // The option selects among the samples that have a direction without a comparison.
  verdict.is_uncertain &= counts_once();
  // The device samples both directions, or one that does not count.
  if (sample.is_egress && has_input &&
      (known_port_count != 0 || direction_ == SflowDirection::kIngress)) {
    suspect_device(device, kMinSuspectCount);
    verdict.is_uncertain |= std::exchange(device.has_unstated_undirected, false);
  }
  return verdict;
}

// For an sFlow sample with a direction. Returns whether it would repeat samples without one that
// counted before its data source was known.
bool DirectionFilter::check_source_port(const DirectedSample& sample, Device& device,
                                        bool is_repeated) {
  if (sample.sampler != (sample.is_ingress ? sample.input : sample.output)) {
    return false;
  }
  if (!device.has_overlap && (device.has_undirected || sample_count_ <= kLeadingSampleCount)) {
    device.has_overlap =
        repetitions_.record_sample(sample, hash_device(*device.key, 0)) == Repetition::kOverlap;
    has_change_ |= device.has_overlap;
  }
  return !is_repeated && (sample.is_ingress ? device.source_inputs : device.source_outputs)
                             .record_ingress(sample.sampler, sample.sampling_rate);
}

DirectionFilter::Verdict DirectionFilter::check_undirected(const DirectedSample& sample,
                                                           Device& device) {
  const bool is_sflow = sample.packet == nullptr;
  device.has_undirected = true;
  const Repetition repetition = repetitions_.record_sample(
      sample, hash_device({is_sflow ? device.key->first : IpAddress{}, device.key->second}, 0));
  has_change_ |= repetition == Repetition::kOverlap && !std::exchange(device.has_overlap, true);
  Verdict verdict;
  if (is_sflow && is_interface_index(sample.sampler) && sample.sampler != sample.input) {
    verdict.is_egress = is_interface_index(sample.input) &&
                        device.source_inputs.record_egress(sample.input, sample.sampling_rate);
    // The egress samples of a sampled input do not count.
    verdict.is_ingress = !verdict.is_egress && is_interface_index(sample.output) &&
                         !device.ports.is_sampled(sample.input) &&
                         device.source_outputs.record_egress(sample.output, sample.sampling_rate);
  }
  const bool has_other_sampler = verdict.is_ingress || verdict.is_egress;
  if (has_other_sampler && device.has_overlap) {
    verdict.is_repeated = true;
    return verdict;
  }
  if (repetition != Repetition::kNone) {
    suspect_device(device, std::max(kMinSuspectCount, kSuspectCountPerRate * sample.sampling_rate));
  }
  const bool is_suspect = device.suspect_count != 0;
  device.suspect_count -= is_suspect ? 1 : 0;
  device.has_unstated_undirected = !is_suspect;
  return {.is_repeated = repetition == Repetition::kCopy,
          .is_uncertain = is_suspect || has_other_sampler ||
                          (is_sflow && !is_interface_index(sample.sampler) &&
                           device.source_inputs.is_sampled(sample.input))};
}

void DirectionFilter::suspect_device(Device& device, std::uint64_t sample_count) {
  has_change_ |= device.suspect_count == 0;
  device.suspect_count = std::max(device.suspect_count, sample_count);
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

// For an IPFIX record with a direction. A link that has both directions at the same ports shows
// that a device forwards traffic, and that two domains are one device.
bool DirectionFilter::compare_records(const DirectedSample& sample, std::size_t device_index) {
  Device* device = &get_device(device_index);
  has_egress_records_ |= sample.is_egress;
  has_change_ |= sample.is_egress && !std::exchange(device->has_egress_records, true);
  has_change_ |= sample.has_unnamed_output && !std::exchange(device->has_unnamed_outputs, true);
  if (sample_count_ > kLeadingSampleCount &&
      !(has_egress_records_ &&
        (has_shared_sender_ || device->has_unnamed_outputs || sample.is_from_probe))) [[likely]] {
    return false;
  }
  device->forwarding_count -= sample.is_egress && device->forwarding_count != 0 ? 1 : 0;
  const auto [name, sender] = *device->key;
  const bool is_domain = name[kDomainFlagIndex] != 0;
  const std::uint64_t seed = hash_device({is_domain ? IpAddress{} : name, sender}, 0);
  // Returns the index of the device that recently reported `key` at the ports of `sample`.
  const auto find_reporter = [&](std::uint64_t key) -> std::optional<std::size_t> {
    const RecordObservation* other = recent_records_.find_value(key);
    return other != nullptr && other->time + kPeriodDuration >= sample.time &&
                   may_be_one_port(other->input, sample.input) &&
                   may_be_one_port(other->output, sample.output)
               ? find_device({other->device, sender})
               : std::nullopt;
  };
  const SampledPacketHashes hashes = sample.compute_hashes();
  const std::uint64_t link_key = seed + (hashes.link != 0 ? hashes.link : hashes.packet);
  const std::optional<std::size_t> reporter = find_reporter(link_key + (sample.is_egress ? 0 : 1));
  recent_records_.set_value(link_key + (sample.is_egress ? 1 : 0),
                            {name, sample.input, sample.output, sample.time});
  if (sample.is_from_probe) {
    // A router reports a packet that leaves through its input port in the same way.
    if (reporter) {
      suspect_device(*device,
                     std::max(kMinSuspectCount, kSuspectCountPerRate * sample.sampling_rate));
    }
    const bool is_suspect = device->suspect_count != 0 && (sample.is_egress || reporter);
    device->suspect_count -= is_suspect ? 1 : 0;
    return is_suspect;
  }
  if (reporter && &get_device(*reporter) != device) {
    Device& target = get_device(*reporter);
    target.last_use = device->last_use;
    target.ports.merge_from(device->ports);
    target.has_egress_records = true;
    target.has_unnamed_outputs |= device->has_unnamed_outputs;
    devices_.replace_state(devices_.resolve_index(device_index), *reporter);
    device = &target;
    has_change_ = true;
  }
  if (reporter) {
    device->forwarding_count = kForwardingCount;
  }
  if (!is_domain || !is_interface_index(sample.input)) {
    return false;
  }
  if (sample.is_ingress) {
    recent_records_.set_value(seed + sample.input, {name, sample.input, 0, sample.time});
    return false;
  }
  const std::optional<std::size_t> input_reporter = find_reporter(seed + sample.input);
  return input_reporter && &get_device(*input_reporter) != device &&
         !device->ports.is_sampled(sample.input);
}

// No packet that a device originates has the addresses of one that it receives. An egress sample
// without an input port that has them shows that its output port forwards sampled traffic.
bool DirectionFilter::compare_links(const DirectedSample& sample, Device& device) {
  IngressPorts& ports = device.ports;
  const bool is_ingress = sample.is_ingress;
  if (is_ingress
          ? !ports.has_unknown_inputs() && sample.output != FlowSampleHeader::kInternalInterface
          : FlowSampleHeader::is_port(sample.input) || ports.is_forwarding(sample.output))
      [[likely]] {
    return false;
  }
  const SampledPacketHashes hashes = sample.compute_hashes();
  if (is_ingress && ports.has_unknown_inputs()) {
    const std::uint64_t key = hash_device(*device.key, hashes.origin);
    if (const std::uint32_t* count = recent_origins_.find_value(key);
        count != nullptr && *count != kReceivedOrigin) {
      device.unmatched_count -= std::min<std::uint64_t>(device.unmatched_count, *count);
      device.has_matched_origin = true;
    }
    recent_origins_.set_value(key, kReceivedOrigin);
  }
  if (hashes.link == 0) {
    return false;
  }
  const std::uint64_t key = hash_device(*device.key, hashes.link);
  const std::uint64_t* output_port = recent_links_.find_value(key + (is_ingress ? 0 : 1));
  const bool is_late =
      output_port != nullptr &&
      !ports.add_forwarding_port(is_ingress ? *output_port : sample.output, sample.sampling_rate);
  recent_links_.set_value(key + (is_ingress ? 1 : 0), sample.output);
  return is_late;
}

// For an omitted egress sample without an input port. If no ingress sample has had its source
// address, it may be of the device's own packet, or of one from an unsampled port.
bool DirectionFilter::check_origin(const DirectedSample& sample, Device& device) {
  const std::uint64_t origin = sample.compute_hashes().origin;
  if (origin == 0) {
    return false;
  }
  const std::uint64_t key = hash_device(*device.key, origin);
  const std::uint32_t* previous = recent_origins_.find_value(key);
  if (previous != nullptr && *previous == kReceivedOrigin) {
    device.has_matched_origin = true;
    return false;
  }
  const std::uint32_t count =
      std::min(previous != nullptr ? *previous + 1 : 1, kMaxUnmatchedOriginCount);
  recent_origins_.set_value(key, count);
  const std::uint64_t max_count =
      sample.sampling_rate > 1 ? kMaxUnmatchedCount : kMaxUnsampledUnmatchedCount;
  device.unmatched_count = std::min(device.unmatched_count + 1, max_count);
  return device.unmatched_count == max_count || count == kMaxUnmatchedOriginCount;
}

}  // namespace trafmat
