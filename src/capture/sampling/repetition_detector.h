#pragma once

#include <cstddef>
#include <cstdint>

#include "capture/sampling/recent_samples.h"
#include "capture/sampling/sflow_sample.h"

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
  // Whether its input is its output. Equal addresses in both directions then prove no repetition.
  bool is_from_probe = false;
  // Whether it is an egress record with only an input, which may be the one interface of a probe.
  bool has_unnamed_output = false;
  std::uint32_t sampling_rate = 0;
  std::uint64_t sampler = 0;  // The data source of sFlow, or a hash of an IPFIX selector.
  std::uint64_t input = 0;
  std::uint64_t output = 0;
  CaptureTime time = 0;
  // One is set.
  const PacketReader* sflow_records = nullptr;
  const CapturedPacket* packet = nullptr;
};

// What a sample shows about earlier ones with the same input and output.
enum class Repetition : std::uint8_t {
  kNone,
  kPossible,  // A packet has repeated, or flows alternate between samplers.
  kCopy,      // Another sFlow data source has reported this packet.
  kOverlap,   // Its flow is in an sFlow sample with a direction, and in one without.
};

// Finds traffic that a device samples twice although its samples show no direction.
class RepetitionDetector {
 public:
  // `device_hash` separates the samples of different devices.
  Repetition record_sample(const DirectedSample& sample, std::uint64_t device_hash);

  void write_to(SnapshotWriter& writer, std::size_t max_count) const {
    observations_.write_to(writer, max_count);
  }
  void read_from(SnapshotReader& reader) { observations_.read_from(reader); }

 private:
  // The last sample of a flow, or of the packets with one content.
  struct Observation {
    void visit_fields(auto& archive) {
      archive(sampler, time, sample_count, change_count, packet_id, hop_limit, has_direction);
    }

    std::uint64_t sampler = 0;
    CaptureTime time = 0;
    std::uint32_t sample_count = 1;
    std::uint32_t change_count = 0;  // Of the sampler.
    std::uint32_t packet_id = 0;
    std::uint8_t hop_limit = 0;
    bool has_direction = false;
  };

  // The flows of one input and output.
  struct Path {
    std::uint64_t stable_flow_count = 0;  // Those whose first two samples had one sampler.
    std::uint64_t shared_flow_count = 0;  // Those that have had several.
    std::uint64_t change_count = 0;       // Since the last Repetition::kPossible.
  };

  Repetition compare_flow(const DirectedSample& sample, const SampledPacketHashes& hashes,
                          std::uint64_t path_key);
  Repetition compare_packet(const DirectedSample& sample, const SampledPacketHashes& hashes,
                            std::uint64_t path_key);

  RecentSamples<Observation> observations_;
  RecentSamples<Path> paths_;
  std::uint64_t sample_count_ = 0;
  std::uint64_t last_sampler_ = 0;
  bool has_several_samplers_ = false;
};

}  // namespace trafmat
