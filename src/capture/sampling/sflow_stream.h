#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "capture/input_statistics.h"
#include "capture/sampling/sflow_drop_counters.h"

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
  struct Context {
    SampleStatistics& statistics;
    PacketLoss& loss;
    CaptureTime time;  // Of the current datagram.
  };

  struct Position {
    std::uint32_t sequence = 0;
    std::uint32_t uptime_ms = 0;
  };

  // See ExporterRuns.
  [[nodiscard]] std::optional<std::uint32_t> count_skipped(Position position) const;
  [[nodiscard]] bool fills_open_gap(Position position) const;

  // Call one of these two before a datagram's samples. The second is for the rest of a datagram
  // that was tracked as damaged. `pause` is the time since the previous datagram.
  void track_datagram(Position position, CaptureTime pause, const Context& context);
  void track_remainder(std::uint32_t sequence);
  void track_sample(const FlowSampleCounters& sample, const Context& context);
  // Call it if the datagram with `sequence` may have had more samples than were tracked.
  void track_damage(std::uint32_t sequence, const Context& context);

  [[nodiscard]] bool has_source(std::uint64_t source_id) const {
    return sources_.contains(source_id);
  }
  [[nodiscard]] bool has_open_gap() const {
    return !datagram_gaps_.empty() || !sample_gaps_.empty();
  }
  // Closes those that opened before `end_time`. UINT64_MAX also states the provisional drops.
  void close_gaps(CaptureTime end_time, const Context& context);

  void visit_fields(auto& archive) {
    archive(sequence_, uptime_ms_, received_mask_, absent_datagram_count_, datagram_gaps_,
            sample_gaps_, lost_datagrams_, sources_, may_have_provisional_drops_);
    archive.visit_extension([&] { archive(first_sequence_); });
  }

 private:
  struct Source {
    [[nodiscard]] PacketLoss convert_drops(std::uint64_t drop_count) const;
    void visit_fields(auto& archive) {
      archive(sequence, weight, drop_counters, absent_datagram_count, is_irregular,
              has_counted_samples, has_excluded_samples);
    }

    std::uint32_t sequence = 0;
    std::uint32_t weight = 0;  // Of the last sample that could show drops.
    SflowDropCounters drop_counters;
    std::uint64_t absent_datagram_count = 0;  // That of the stream at this source's last sample.
    // Its sequence has jumped although no datagram was absent, so it cannot measure a loss.
    bool is_irregular = false;
    // If it has both, the number of its missing samples that would count is unknown.
    bool has_counted_samples = false;
    bool has_excluded_samples = false;
  };

  // A range of sequence numbers, of datagrams or of one source's samples, that may still arrive.
  struct Gap {
    [[nodiscard]] bool contains_sequence(std::uint32_t value) const {
      return value - first_sequence < size;
    }
    void visit_fields(auto& archive) {
      archive(first_sequence, size, missing_count, absent_begin, absent_end, datagram_sequence,
              uptime_ms, time, source_id, weight, is_measurable);
    }

    std::uint32_t first_sequence = 0;
    std::uint32_t size = 0;
    std::uint32_t missing_count = 0;
    // The values of absent_datagram_count_ before and after the datagrams that it concerns.
    std::uint64_t absent_begin = 0;
    std::uint64_t absent_end = 0;
    // When it opened.
    std::uint32_t datagram_sequence = 0;
    std::uint32_t uptime_ms = 0;
    CaptureTime time = 0;
    // Only of samples.
    std::uint64_t source_id = 0;
    std::uint32_t weight = 0;
    bool is_measurable = true;
  };

  [[nodiscard]] bool is_late(Position position) const;
  [[nodiscard]] bool has_lower_uptime(std::uint32_t uptime_ms) const;
  // Returns the gap of the first datagrams after the agent's start, or null.
  [[nodiscard]] const Gap* find_initial_gap() const;
  // An increase of `drops` at an unexplained jump of a sequence is provisional while it may turn
  // out to be another sampler's count.
  void state_provisional_drops(const Context& context);
  static void state_drops(const Source& source, std::uint64_t drop_count, const Context& context);
  [[nodiscard]] Gap make_gap(std::uint32_t first_sequence, std::uint32_t size,
                             std::uint64_t absent_begin, CaptureTime time) const;
  void open_datagram_gap(std::uint32_t first_sequence, std::uint32_t size, CaptureTime time);
  static void fill_gap(std::vector<Gap>& gaps, std::uint64_t source_id, std::uint32_t sequence);
  template <typename Predicate>
  void close_leading_gaps(Predicate is_expired, PacketLoss& loss);
  void close_datagram_gap(const Gap& gap, PacketLoss& loss);
  void close_sample_gap(const Gap& gap, PacketLoss& loss) const;

  std::uint32_t first_sequence_ = 0;  // Since the last restart.
  // Of the newest datagram that was not late.
  std::uint32_t sequence_ = 0;
  std::uint32_t uptime_ms_ = 0;
  std::uint64_t received_mask_ = 0;          // Bit i is set if sequence_ - i has arrived.
  bool is_late_ = false;                     // Describes the current datagram.
  std::uint64_t absent_datagram_count_ = 0;  // Skipped or damaged ones. Never decreases.
  // Each is oldest first.
  std::vector<Gap> datagram_gaps_;
  std::vector<Gap> sample_gaps_;
  std::vector<Gap> lost_datagrams_;  // The newest closed gaps.
  boost::unordered_flat_map<std::uint64_t, Source> sources_;
  bool may_have_provisional_drops_ = false;
};

}  // namespace trafmat
