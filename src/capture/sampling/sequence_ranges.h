#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "capture/sampling/sflow_drop_counters.h"

namespace trafmat {

// A step to the start of a sequence from further before its end is a restart.
inline constexpr std::uint32_t kMaxWrappingGap = 1 << 24;
inline constexpr std::uint64_t kMaxSamplesPerDatagram = 2048;

// The received sequence numbers of an IPFIX domain, an sFlow sub-agent or one of its data sources.
struct SequenceRange {
  enum class Unit : std::uint8_t { kDatagram, kSample };

  std::uint64_t id = 0;
  std::uint64_t datagram_range_id = 0;  // If not 0, the range of the datagrams that carry it.
  Unit unit = Unit::kSample;
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  bool is_end_known = true;  // False if the last datagram has records that were not decoded.
  std::uint32_t weight = 0;  // The packets that a sample stands for, or 0 if none has counted.
  bool is_uniform = true;    // False if only some of its samples count.
  bool is_regular = true;    // False if the numbers jump without a missing datagram.
  // The datagrams of its sub-agent that were absent before its first sample.
  std::uint64_t leading_absent_count = 0;
  // Of an sFlow sub-agent, in its first and last datagrams.
  std::uint32_t first_uptime_ms = 0;
  std::uint32_t last_uptime_ms = 0;
  SflowDropCounters::Totals drops;  // Of an sFlow data source.
  bool is_begin_final = false;      // Whether it is too late for a datagram that precedes `begin`.
};

// Records where each sequence begins and ends, so that a gap between two runs can be found.
class SequenceRanges {
 public:
  // Limits the result of get_newest_ranges(), and so the size of an input cursor.
  static constexpr std::size_t kMaxNewestExporterCount = 512;

  // Numbers that an exporter's sequence has skipped.
  struct Gap {
    std::uint64_t id = 0;
    std::uint32_t begin = 0;
    std::uint32_t size = 0;
  };
  using Gaps = std::array<Gap, 8>;

  // Call it before the ranges of each datagram.
  void begin_datagram() { ++datagram_count_; }
  // With `is_late`, it is from a datagram that later ones have overtaken.
  void add_range(const SequenceRange& range, bool is_late = false);

  [[nodiscard]] std::size_t get_size() const { return entries_.size(); }
  [[nodiscard]] const Gaps& get_newest_gaps() const { return newest_gaps_; }
  // Returns whether the range of `id` is absent, or begins after `sequence`.
  [[nodiscard]] bool precedes_range(std::uint64_t id, std::uint32_t sequence) const;
  [[nodiscard]] std::vector<SequenceRange> list_exporter_ranges() const;
  // Returns those of the exporters that were extended last, and likewise of data sources until the
  // result has `max_count` elements.
  [[nodiscard]] std::vector<SequenceRange> get_newest_ranges(std::size_t max_count) const;
  // Returns the ranges that no earlier call returned with is_begin_final, which `is_at_end` sets.
  std::vector<SequenceRange> take_new_ranges(bool is_at_end);
  // Excludes all present ranges from the results of take_new_ranges().
  void discard_new_ranges() { new_ids_.clear(); }

 private:
  struct Entry {
    SequenceRange range;
    std::uint64_t first_datagram_index = 0;
    std::uint64_t last_datagram_index = 0;
    std::uint64_t jump_datagram_index = 0;  // Of the last range that did not begin at the end.
  };

  [[nodiscard]] bool is_begin_final(const Entry& entry) const;

  boost::unordered_flat_map<std::uint64_t, Entry> entries_;
  std::vector<std::uint64_t> new_ids_;  // Oldest first.
  std::uint64_t datagram_count_ = 0;
  Gaps newest_gaps_{};
  std::size_t gap_count_ = 0;
};

}  // namespace trafmat
