#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "capture/sampling/sample_position.h"
#include "client/exporter_states.h"
#include "client/input_cursor.h"

namespace trafmat {

// Relates a capture of sFlow or IPFIX to those that a feed has: by its records to the earlier reads
// of itself, and by its sequence numbers to its predecessors. Performs no I/O.
class SampleResumer {
 public:
  // The earlier read that has the most records of this capture.
  struct Match {
    std::uint64_t record_count = 0;
    std::uint64_t header_count = 0;  // That those records have now.
    // The backlog of a preceding capture, if that read did not continue it.
    PacketLoss skipped_loss;
  };

  // `cursors` is newest first, and `position` is any of this capture. With `replays`, only
  // select_backlog() uses `cursors`.
  SampleResumer(const AnonymizationKey& key, const std::vector<std::string>& cursors,
                const SamplePosition& position, bool replays = false);

  // Declares the newest_ranges that this input's earlier frames have as deferred sequences.
  void set_recorded_ranges(const std::vector<SequenceRange>& ranges);

  // Makes get_index() use `index`, which may be null, for the states that an input has not stored
  // in the feed because it lay within an outage.
  void set_cached_index(std::shared_ptr<const SampleIndex> index);

  // Of the cursors that were given to the constructor.
  [[nodiscard]] std::shared_ptr<const SampleIndex> get_index() const;

  // If the feed's last capture, by commit or else by time, was interrupted with an unstated loss,
  // makes advance_to() return that loss, unless this command has read that capture.
  // `capture_digests` identifies those that it has read, and gets this one.
  void select_backlog(std::set<std::uint64_t>& capture_digests);

  // If set, a gap at a backward clock step is no loss: the captures from before the step sort after
  // this one, so a pending capture may fill the gap.
  void set_has_pending_capture(bool has_pending) { has_pending_capture_ = has_pending; }

  // Returns whether the capture of `end` began with the same record.
  [[nodiscard]] bool is_earlier_read(const InputPosition& end) const;
  // Returns false for a socket, and for a pipe that began during an outage.
  [[nodiscard]] static bool has_record_digests(const InputPosition& end);
  // Returns the ends of the earlier reads, in ascending order.
  // Confirming one updates get_match(), so this object must outlive them.
  [[nodiscard]] std::vector<SampleResumePoint> make_resume_points();
  [[nodiscard]] const std::optional<Match>& get_match() const { return match_; }
  // Returns whether the longest earlier read has a resume point that can be confirmed.
  [[nodiscard]] bool has_final_resume_point() const {
    return !earlier_reads_.empty() && earlier_reads_.rbegin()->second.records.digest != 0;
  }
  // Of those reads that had a header, or 0.
  [[nodiscard]] std::uint64_t get_max_record_count() const { return max_record_count_; }

  // Returns whether an exporter of `position` continues its sequence in the feed, with or without
  // a gap. advance_to() then measures what is missing before this capture.
  [[nodiscard]] bool continues_sequence(const SamplePosition& position) const;

  // Moves to the end of a read that has new headers or ends the capture. Returns the samples that
  // it shows to be missing between the feed's captures and this one.
  PacketLoss advance_to(const SamplePosition& position);

  // Returns InputPosition::sample_cursor for the end of that read or, with `is_within_read`, for a
  // position within it. The caller must record it.
  [[nodiscard]] std::string serialize_cursor(bool is_within_read);

  // Returns whether the next input would misread what follows the last recorded cursor: options
  // records and counters take sequence numbers, and it may need the templates and the backlog.
  [[nodiscard]] bool is_cursor_outdated() const;

 private:
  class CursorIndex;

  struct Gap {
    std::uint32_t id_digest = 0;
    std::uint32_t begin = 0;
    std::uint32_t size = 0;
  };
  using RelayPair = std::array<std::uint32_t, 2>;  // Two id digests of one exporter.

  // A sample cursor is the bytes of one Records, of its numbers of SequenceEnd and RelayPair, and
  // a result of serialize_exporter_states().
  struct Records {
    // The loss that the feed lacks if this capture is not read again.
    [[nodiscard]] PacketLoss compute_unstated_loss() const {
      return backlog.compute_final_loss() += next_loss;
    }

    // Returns how many leading bytes of each SequenceEnd are stored.
    [[nodiscard]] std::size_t get_sequence_end_bytes() const;

    std::uint64_t count = 0;
    std::uint64_t first_digest = 0;
    std::uint64_t digest = 0;  // 0 within a read.
    CaptureTime first_time = 0;
    CaptureTime last_time = 0;
    SampleBacklog backlog;
    PacketLoss next_loss;
    // The sum of `digest` of the one or two cursors whose loss it has stated.
    std::uint64_t adopted_digest = 0;
    std::array<std::uint32_t, RecentDatagrams::Hashes().size()> datagram_digests{};
    std::array<Gap, SequenceRanges::Gaps().size()> gaps{};
    std::uint16_t sequence_count = 0;
    std::uint16_t relay_count = 0;
    std::uint8_t has_inherited_backlog = 0;
    std::uint8_t has_omitted_sequences = 0;
    std::uint8_t has_decoded_last_fragment = 0;
    std::uint8_t is_live = 0;  // If so, it omits the data sources.
  };
  struct SequenceEnd {
    std::uint32_t id_digest = 0;
    std::uint32_t begin = 0;
    std::uint32_t end = 0;  // 0 if it is unknown.
    // Only of an sFlow data source.
    std::uint32_t datagram_id_digest = 0;
    std::uint32_t sampler_count = 0;
    std::uint32_t drop_count = 0;  // Of all samplers. A sub-agent has its last uptime in ms here.
  };
  static constexpr std::size_t kMaxSequenceBytes = 256 * sizeof(SequenceEnd);

  // The datagrams of an sFlow sub-agent that are missing before this capture.
  struct DatagramGap {
    std::uint32_t missing_count = 0;
    std::optional<bool> has_restarted;         // Null if its sequence was not compared.
    bool is_measured = false;                  // Whether a data source has shown a loss.
    std::set<std::uint32_t> reported_sources;  // The id_digest of those with a sample since.
  };

  struct Cursor {
    // Returns whether it ends before the capture that begins at `time`.
    [[nodiscard]] bool precedes_capture(CaptureTime time) const;
    // Returns null if it does not have the sequence.
    [[nodiscard]] const SequenceEnd* find_end(std::uint32_t id_digest) const;

    // Decompresses serialized_states at its first call. Most cursors of an index never need that.
    [[nodiscard]] const ExporterStates& get_states() const;
    // Returns an empty string if it has none.
    [[nodiscard]] std::string get_state(std::uint32_t id_digest) const;

    Records records;
    std::vector<RelayPair> relay_pairs;
    std::vector<SequenceEnd> sequence_ends;
    // Read the states of a parsed cursor with get_states().
    mutable ExporterStates exporter_states;
    mutable std::string serialized_states;
    bool has_headers = false;
    std::size_t commit_index = 0;  // Greater for a newer cursor.
  };

  static std::optional<Cursor> parse_cursor(const std::optional<InputPosition>& position);
  // Finds the ends and states that precede the capture that begins at `first_time`.
  void select_sequence_ends(CaptureTime first_time);
  // Selects the ends of the sub-agent of `range` in a capture with later timestamps, if its uptime
  // shows that this capture follows that one.
  void select_ends_before_clock_step(const SequenceRange& range);
  // Returns one unknown loss for the first exporter whose end the preceding cursor may have
  // omitted.
  PacketLoss measure_omitted_exporter(const SequenceRange& range);
  // Returns the end of the sequence of `range` before this capture, or null.
  [[nodiscard]] std::optional<SequenceEnd> find_sequence_end(const SequenceRange& range) const;
  // Returns the sequence numbers between that end and `range`, or 0 after a restart.
  [[nodiscard]] std::uint32_t count_skipped_numbers(const SequenceRange& range) const;
  // Returns the loss between the end of the sequence in the feed and the start of `range`.
  PacketLoss measure_sample_gap(const SequenceRange& range);
  // Likewise, the loss that no data source shows. Call it after measure_sample_gap() for those.
  PacketLoss measure_datagram_gap(const SequenceRange& range);
  // Likewise, the increase of `drops`.
  PacketLoss measure_drops(const SequenceRange& range);

  AnonymizationKey key_;
  std::shared_ptr<CursorIndex> feed_index_;
  std::shared_ptr<CursorIndex> index_;                  // The same, or empty for a replay.
  std::multimap<std::uint64_t, Cursor> earlier_reads_;  // By record count, and then oldest first.
  std::uint64_t max_record_count_ = 0;
  std::optional<Match> match_;

  // By id_digest. Null if the end is unknown, or lies beyond the start of this capture.
  std::map<std::uint32_t, std::optional<SequenceEnd>> sequence_ends_;
  // By id_digest: the ends that were committed last, if they extend the latest ones in time. They
  // exist after a clock was set back.
  std::map<std::uint32_t, SequenceEnd> committed_ends_;
  bool has_omitted_sequences_ = false;
  bool has_pending_capture_ = false;
  // The first_digest of a preceding cursor that omits exporters, until its loss is stated.
  std::optional<std::uint64_t> truncated_cursor_digest_;
  // The id_digest of the exporters with a data source whose end a socket has outdated.
  std::set<std::uint32_t> outdated_exporters_;
  std::set<std::uint32_t> live_exporters_;  // The id_digest of those whose end is a socket's.
  // By id_digest. Null if a later input has the sequence.
  std::map<std::uint32_t, std::optional<std::uint32_t>> recorded_ends_;
  std::map<std::uint32_t, std::string> recorded_states_;  // By id_digest.
  PacketLoss recorded_loss_;  // The unstated loss of the last cursor that this command continues.
  std::vector<Records> adopted_records_;  // Of select_backlog(), until the loss is stated.
  // The latest capture in time, if this command has continued its unstated loss.
  std::optional<Records> continued_records_;
  RecentDatagrams::Hashes newest_hashes_{};
  bool has_headers_ = false;
  std::map<std::uint64_t, DatagramGap> datagram_gaps_;  // By SequenceRange::id.
  Cursor cursor_;
};

// Returns whether samples are missing between `cursors` and the live input with `position`. The
// arguments are those of SampleResumer.
[[nodiscard]] bool has_sample_gap(const AnonymizationKey& key,
                                  const std::vector<std::string>& cursors,
                                  const SamplePosition& position, bool replays);

}  // namespace trafmat
