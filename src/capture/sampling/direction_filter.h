#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <utility>

#include "capture/decoding/decode_options.h"
#include "capture/input_statistics.h"
#include "capture/sampling/exporter_table.h"
#include "capture/sampling/recent_samples.h"
#include "capture/sampling/repetition_detector.h"
#include "capture/sampling/sflow_ingress_ports.h"
#include "capture/sampling/sflow_sample.h"

namespace trafmat {

// Selects the samples that count if a device samples the packets that enter and those that leave.
// A sample is omitted only if the datagrams show that another sampler sees its packets. If they
// show only that this is possible, the sample counts, and its period has one unknown loss.
class DirectionFilter {
 public:
  // The agent address of sFlow or make_ipfix_key(), and the sender.
  using DeviceKey = std::pair<IpAddress, IpAddress>;

  explicit DirectionFilter(SflowDirection direction) : direction_(direction) {}

  // `id` identifies an exporter address, or else an observation domain. The domains of a sender can
  // be line cards or routers behind a relay, so each is a device until two report the same traffic.
  static DeviceKey make_ipfix_key(const IpAddress& sender, std::uint64_t id, bool is_domain);

  // Returns the index of the device, or nullopt if the table is full.
  std::optional<std::size_t> find_device(const DeviceKey& key);
  void record_use(std::size_t device_index, std::uint64_t use) {
    get_device(device_index).last_use = use;
  }

  // Returns whether `sample` counts.
  bool check_sample(const DirectedSample& sample, std::optional<std::size_t> device_index,
                    SampleStatistics& statistics, PacketLoss& loss);

  // No snapshot has the counts of check_origin(), so a short command would never reach their
  // limits. Adds an unknown loss if a device has had only such omitted samples.
  void finish_stream(SampleStatistics& statistics, PacketLoss& loss);

  // Whether the missing neighbors of an ingress sample count.
  [[nodiscard]] bool counts_ingress() const { return direction_ != SflowDirection::kEgress; }
  [[nodiscard]] bool has_egress_records(std::size_t device_index) {
    return get_device(device_index).has_egress_records;
  }
  // Returns whether any device has had an IPFIX egress record, or may repeat samples.
  [[nodiscard]] bool has_second_direction() const;
  // Returns whether a port or a device's properties have changed since the previous call.
  [[nodiscard]] bool take_change() { return std::exchange(has_change_, false); }

  // Omits the devices whose last use is below `min_use`.
  void write_to(SnapshotWriter& writer, std::uint64_t min_use, std::size_t max_link_count) const;
  void read_from(SnapshotReader& reader);

 private:
  struct Device {
    void visit_fields(auto& archive) {
      archive(last_use, ports);
      archive.visit_extension([&] {
        archive(source_inputs, source_outputs, suspect_count, forwarding_count, has_overlap,
                has_egress_records, has_unnamed_outputs, has_undirected, has_unstated_undirected);
      });
    }

    std::uint64_t last_use = 0;
    IngressPorts ports;
    // The inputs and the outputs that are sFlow data sources. Each sees all packets of its
    // interface, so it stands for the samples that other sources report with that interface.
    IngressPorts source_inputs;
    IngressPorts source_outputs;
    // So many further samples without a direction may repeat others.
    std::uint64_t suspect_count = 0;
    // So many further IPFIX egress records are covered by a link that had both directions.
    std::uint64_t forwarding_count = 0;
    bool has_overlap = false;  // Whether Repetition::kOverlap has occurred.
    bool has_egress_records = false;
    bool has_unnamed_outputs = false;  // See DirectedSample::has_unnamed_output.
    bool has_undirected = false;
    bool has_unstated_undirected = false;  // Whether one has counted while suspect_count was 0.
    std::uint64_t unmatched_count = 0;     // See check_origin().
    bool has_matched_origin = false;       // Whether an ingress sample has had one of those.
    std::optional<DeviceKey> key;          // Set by find_device().
  };

  // An IPFIX record with a direction.
  struct RecordObservation {
    void visit_fields(auto& archive) { archive(device, input, output, time); }

    IpAddress device{};  // Its DeviceKey::first.
    std::uint64_t input = 0;
    std::uint64_t output = 0;
    CaptureTime time = 0;
  };

  struct Verdict {
    bool is_ingress = false;  // Both are equal if the direction is unknown.
    bool is_egress = false;
    bool is_repeated = false;  // Whether other samples stand for its packets.
    bool is_uncertain = false;
  };

  [[nodiscard]] bool counts_once() const {
    return direction_ == SflowDirection::kUnspecified || direction_ == SflowDirection::kOnce;
  }
  Device& get_device(std::size_t index) {
    return devices_.get_states()[devices_.resolve_index(index)];
  }
  Verdict check_directed(const DirectedSample& sample, std::size_t device_index);
  Verdict check_undirected(const DirectedSample& sample, Device& device);
  bool check_repetition(const DirectedSample& sample, IngressPorts& ports) const;
  bool check_source_port(const DirectedSample& sample, Device& device, bool is_repeated);
  // The next three return whether the count is uncertain.
  bool compare_records(const DirectedSample& sample, std::size_t device_index);
  bool compare_links(const DirectedSample& sample, Device& device);
  bool check_origin(const DirectedSample& sample, Device& device);
  void suspect_device(Device& device, std::uint64_t sample_count);

  SflowDirection direction_;
  ExporterTable<DeviceKey, Device> devices_;
  RecentSamples<std::uint64_t> recent_links_;  // Output ports, by device, link and direction.
  // By sender, and by link and direction or by the input port of an ingress record.
  RecentSamples<RecordObservation> recent_records_;
  RecentSamples<std::uint32_t> recent_origins_;  // See check_origin().
  RepetitionDetector repetitions_;
  std::set<IpAddress> senders_;
  bool has_shared_sender_ = false;  // Whether two devices have had one sender.
  bool has_egress_records_ = false;
  std::uint64_t sample_count_ = 0;
  // The period of the last unknown loss ends at either of these.
  std::uint64_t period_end_count_ = 0;
  CaptureTime period_end_time_ = 0;
  bool has_change_ = false;
};

}  // namespace trafmat
