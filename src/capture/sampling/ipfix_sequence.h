#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "capture/input_statistics.h"

namespace trafmat {

// Follows the sequence numbers of one IPFIX observation domain, which count data records.
class IpfixSequence {
 public:
  struct Message {
    std::uint32_t export_time = 0;
    std::uint32_t sequence = 0;
    std::uint32_t record_count = 0;
    bool has_undecoded_records = false;  // The next message's sequence number will count them.
  };

  // See ExporterRuns.
  [[nodiscard]] std::optional<std::uint32_t> count_skipped(std::uint32_t sequence) const;
  [[nodiscard]] bool fills_open_gap(std::uint32_t sequence) const;
  // Returns whether `message` neither continues the messages so far, nor can be a late one. Its
  // records need not be counted yet.
  [[nodiscard]] bool is_restart(const Message& message, bool has_data_sets) const;
  // Returns whether `message` is older than the newest one and fills no gap, so it may be a copy of
  // one that RecentDatagrams no longer has.
  [[nodiscard]] bool is_old_message(const Message& message) const;
  // Returns whether records may be missing before `sequence`.
  [[nodiscard]] bool may_skip_records(std::uint32_t sequence) const {
    return !next_sequence_ || count_skipped(sequence).value_or(0) != 0;
  }
  // Returns whether `message`, for which is_restart() holds, follows without a pause or a gap.
  [[nodiscard]] bool is_continuous_restart(const Message& message) const {
    return last_sequence_ && message.sequence == 0 && message.export_time == export_time_;
  }
  // Begins a new sequence, whose records before `sequence` are missing. Requires no open gap.
  void restart_numbers(std::uint32_t sequence);
  // Returns whether `sequence` follows these messages closely, and better than those of `other`.
  [[nodiscard]] bool is_continued_by(std::uint32_t sequence, const IpfixSequence& other) const;

  // `time` is the message's capture time.
  void track_message(const Message& message, CaptureTime time, SampleStatistics& statistics,
                     PacketLoss& loss);

  // Sets the number of packets that a missing record stands for.
  void set_sample_weight(std::uint32_t weight) { sample_weight_ = weight; }

  // Keeps only that weight, and a lower bound of the next sequence number.
  void reset_numbers();

  [[nodiscard]] bool has_open_gap() const { return !gaps_.empty() || undecoded_time_; }
  // Closes those that opened before `end_time`.
  void close_gaps(CaptureTime end_time, PacketLoss& loss);

  void visit_fields(auto& archive) {
    archive(next_sequence_, first_sequence_, export_time_, message_count_, sample_weight_,
            undecoded_time_, gaps_, closed_gaps_);
  }

 private:
  // A range of sequence numbers that may still arrive.
  struct Gap {
    [[nodiscard]] bool contains_sequence(std::uint32_t value) const {
      return value - first_sequence < size;
    }
    void visit_fields(auto& archive) {
      archive(first_sequence, size, missing_count, message_count, time);
    }

    std::uint32_t first_sequence = 0;
    std::uint32_t size = 0;
    std::uint32_t missing_count = 0;
    // When it opened.
    std::uint64_t message_count = 0;
    CaptureTime time = 0;
  };

  // Returns false if `message`, whose sequence number is a step back, follows a restart.
  bool track_late_message(const Message& message);
  void close_oldest_gap(PacketLoss& loss);

  std::optional<std::uint32_t> next_sequence_;
  std::optional<std::uint32_t> last_sequence_;  // Of the newest message, if this process had it.
  // The lowest since the last restart. Without next_sequence_, a lower bound of that.
  std::uint32_t first_sequence_ = 0;
  std::uint32_t export_time_ = 0;    // Of the newest message that was not late.
  std::uint64_t message_count_ = 0;  // Those that were not late, since the last restart.
  std::uint32_t sample_weight_ = 0;
  std::optional<CaptureTime> undecoded_time_;  // Set if the newest has undecoded records.
  // Each is oldest first.
  std::vector<Gap> gaps_;
  std::vector<Gap> closed_gaps_;  // Only the newest ones.
};

}  // namespace trafmat
