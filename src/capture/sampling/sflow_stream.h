#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <unordered_map>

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

  SflowStream(const SflowStream&) = delete;
  SflowStream& operator=(const SflowStream&) = delete;

  // Call it before the datagram's samples.
  void track_datagram(std::uint32_t sequence, std::uint32_t uptime_ms);
  [[gnu::always_inline]] void track_sample(const FlowSampleCounters& sample, bool is_ingress) {
    // The fast path: a recent source, with nothing absent, late or dropped since its last sample.
    Source* source = recent_sources_[sample.source_id % recent_sources_.size()];
    if (source == nullptr || source->id != sample.source_id || is_late_ ||
        source->absent_datagram_count != absent_datagram_count_ ||
        source->drop_count != sample.drop_count) [[unlikely]] {
      track_any_sample(sample, is_ingress);
      return;
    }
    if (sample.sequence != source->sequence + 1 && !gap_) [[unlikely]] {
      source->is_irregular = true;
    }
    source->sequence = sample.sequence;
    if (is_ingress) {
      source->has_ingress = true;
    }
  }
  // Call it if the last datagram may have had more samples than were tracked.
  void track_damage();

  [[nodiscard]] bool has_sampled_ingress(std::uint64_t source_id) const;

  [[nodiscard]] bool has_open_gap() const { return gap_.has_value(); }
  void close_gap();

 private:
  struct Source {
    std::uint64_t id = 0;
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
  void track_any_sample(FlowSampleCounters sample, bool is_ingress);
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
  std::unordered_map<std::uint64_t, Source> sources_;
  std::array<Source*, 64> recent_sources_{};  // A direct-mapped cache of sources_.
};

}  // namespace trafmat
