#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "capture/decoding/decode_options.h"
#include "capture/input_statistics.h"
#include "capture/sampling/exporter_table.h"
#include "capture/sampling/recent_samples.h"
#include "capture/sampling/sflow_ingress_ports.h"
#include "capture/sampling/sflow_sample.h"
#include "capture/sampling/source_interfaces.h"

namespace trafmat {

// An sFlow sample or an IPFIX record. Its interfaces are those of FlowSampleHeader.
struct DirectedSample {
  [[nodiscard]] SampledPacketHashes compute_hashes() const {
    return packet != nullptr ? SampledPacketHashes::compute_from(*packet)
                             : SampledPacketHashes::compute_from(*sflow_records);
  }

  // Both are equal if the sample does not show its direction.
  bool is_ingress = false;
  bool is_egress = false;
  bool is_inferred = false;  // Whether only SourceInterfaces shows the direction.
  // Whether it shows that samples count twice, and that their directions cannot prevent that.
  bool is_unresolved_copy = false;
  bool is_copy = false;  // Whether another data source's sample of the same packet has counted.
  // Whether its input is its output. Equal addresses in both directions then prove no repetition.
  bool is_from_probe = false;
  std::uint32_t sampling_rate = 0;
  std::uint64_t input = 0;
  std::uint64_t output = 0;
  // One is set.
  const PacketReader* sflow_records = nullptr;
  const CapturedPacket* packet = nullptr;
};

// Selects the samples that count if a device samples the packets that enter and those that leave.
class DirectionFilter {
 public:
  using DeviceKey = std::pair<IpAddress, IpAddress>;  // Any agent address, and the sender.

  explicit DirectionFilter(SflowDirection direction) : direction_(direction) {}

  // Returns the index of the device, or nullopt if the table is full.
  std::optional<std::size_t> find_device(const DeviceKey& key);
  void record_use(std::size_t device_index, std::uint64_t use) {
    devices_.get_states()[device_index].last_use = use;
  }

  // `records` is at the records of `header`, and must outlive the result.
  DirectedSample find_direction(const FlowSampleHeader& header, const PacketReader& records,
                                std::optional<std::size_t> device_index);

  // Returns whether `sample` counts. If a device turns out to sample twice, the count of its
  // earlier samples without a direction is inexact, which is one unknown loss. An
  // inferred direction excludes no sample before that.
  bool check_sample(const DirectedSample& sample, std::optional<std::size_t> device_index,
                    SampleStatistics& statistics, PacketLoss& loss);

  // Whether the missing neighbors of an ingress sample count.
  [[nodiscard]] bool counts_ingress() const { return direction_ != SflowDirection::kEgress; }
  // Whether the device has had an IPFIX record of egress, or an sFlow sample that only
  // SourceInterfaces has shown to be one. Snapshots before version 3 lack the state for those.
  [[nodiscard]] bool has_extended_state(std::size_t device_index) const {
    return devices_.get_states()[device_index].has_extended_state;
  }
  [[nodiscard]] bool has_extended_state() const;
  // Returns whether a port or a device's has_extended_state() has changed since the previous call.
  [[nodiscard]] bool take_change() { return std::exchange(has_change_, false); }

  // Omits the devices whose last use is below `min_use`.
  void write_to(SnapshotWriter& writer, std::uint64_t min_use, std::size_t max_link_count) const {
    recent_links_.write_to(writer, max_link_count);
    devices_.write_to(writer, min_use);
  }
  void read_from(SnapshotReader& reader) {
    recent_links_.read_from(reader);
    devices_.read_from(reader);
  }

 private:
  struct Device {
    void visit_fields(auto& archive) {
      archive(last_use, ports);
      if (archive.version >= kExtendedSnapshotVersion) {
        archive(sources, has_extended_state, has_repetition);
      }
    }

    std::uint64_t last_use = 0;
    IngressPorts ports;
    SourceInterfaces sources;
    bool has_extended_state = false;
    bool has_repetition = false;  // Whether both directions have stood for the same packets.
    // The flows whose source has alternated, and those that had one source for as many samples.
    std::uint64_t alternating_flow_count = 0;
    std::uint64_t single_source_flow_count = 0;
    std::uint64_t last_unresolved_index = 0;  // sample_count at the last is_unresolved_copy.
    std::uint64_t undirected_count = 0;       // Since the last such loss.
    std::uint64_t sample_count = 0;           // Of this process.
    DeviceKey key;                            // Set by find_device().
  };

  struct SourceObservation {
    std::uint64_t source_id = 0;
    std::uint32_t change_count = 0;  // Of its flow's source.
    std::uint32_t sample_count = 1;  // Of its flow.
    std::uint64_t interface = 0;     // At which its packet was sampled.
  };

  // Learns from other sources' samples of the same packet or flow, and marks `sample` as a copy.
  void compare_sources(const FlowSampleHeader& header, DirectedSample& sample, Device& device);
  bool check_repetition(const DirectedSample& sample, IngressPorts& ports) const;
  void compare_links(const DirectedSample& sample, Device& device);

  SflowDirection direction_;
  ExporterTable<DeviceKey, Device> devices_;
  RecentSamples<std::uint64_t> recent_links_;        // Output ports, by device, link and direction.
  RecentSamples<SourceObservation> recent_sources_;  // By device, interfaces, and packet or flow.
  bool has_change_ = false;
};

}  // namespace trafmat
