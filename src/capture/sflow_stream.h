#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>

#include "capture/header_source.h"

namespace trafmat {

// The counters of an sFlow flow sample.
struct FlowSampleCounters {
  std::uint64_t source_id = 0;
  std::uint32_t sequence = 0;
  std::uint32_t drop_count = 0;  // Since the agent started.
  // The packets that the sample, and so each missing neighbor, stands for. 0 if it does not count.
  std::uint32_t weight = 0;
};

// Follows the sequence numbers of one sFlow sub-agent. Those of its datagrams show that something
// is missing, and those of each data source's samples show how many packets.
class SflowStream {
 public:
  // Adds to `statistics` and `loss`, which must outlive this object.
  SflowStream(SampleStatistics& statistics, PacketLoss& loss)
      : statistics_(statistics), loss_(loss) {}

  // Call it before the datagram's samples.
  void track_datagram(std::uint32_t sequence, std::uint32_t uptime_ms);
  void track_sample(const FlowSampleCounters& sample, bool is_ingress);
  // Call it if the last datagram may have had more samples than were tracked.
  void track_damage();

  [[nodiscard]] bool has_sampled_ingress(std::uint64_t source_id) const;

  [[nodiscard]] bool has_open_gap() const { return gap_.has_value(); }
  void close_gap();

 private:
  struct Source {
    std::uint32_t sequence = 0;
    std::uint32_t drop_count = 0;
    std::uint64_t absent_datagram_count = 0;  // That of the stream at this source's last sample.
    // Its sequence has jumped although no datagram was absent, so it cannot measure a loss.
    bool is_irregular = false;
    bool has_ingress = false;
  };

  // Absent datagrams, from the first until it is too late for them to arrive.
  struct Gap {
    std::uint32_t sequence = 0;
    std::uint32_t uptime_ms = 0;
    std::uint64_t datagram_count = 0;
    std::uint64_t packet_count = 0;
    std::size_t intact_source_count = 0;  // Sources that have shown that they lost no sample.
  };

  void open_gap(std::uint64_t datagram_count);
  void track_sample_sequence(Source& source, const FlowSampleCounters& sample);

  SampleStatistics& statistics_;
  PacketLoss& loss_;
  // Of the newest datagram that was not late.
  std::uint32_t sequence_ = 0;
  std::uint32_t uptime_ms_ = 0;
  std::uint64_t received_mask_ = 0;          // Bit i is set if sequence_ - i has arrived.
  bool is_late_ = false;                     // Describes the current datagram.
  std::uint64_t absent_datagram_count_ = 0;  // Skipped or damaged ones. Never decreases.
  std::optional<Gap> gap_;
  boost::unordered_flat_map<std::uint64_t, Source> sources_;
};

}  // namespace trafmat
