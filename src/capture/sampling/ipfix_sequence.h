#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "capture/header_source.h"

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

  // A gap that opens has `epoch`.
  void track_message(const Message& message, std::uint64_t epoch, SampleStatistics& statistics,
                     PacketLoss& loss);

  // Sets the number of packets that a missing record stands for.
  void set_sample_weight(std::uint32_t weight) { sample_weight_ = weight; }

  [[nodiscard]] std::uint32_t get_sample_weight() const { return sample_weight_; }
  [[nodiscard]] std::uint32_t get_next_sequence() const { return next_sequence_.value_or(0); }

  [[nodiscard]] bool has_open_gap() const { return !gaps_.empty() || undecoded_epoch_; }
  // Closes those of the epochs before `end_epoch`.
  void close_gaps(std::uint64_t end_epoch, PacketLoss& loss);

 private:
  // A range of sequence numbers that may still arrive.
  struct Gap {
    std::uint32_t first_sequence = 0;
    std::uint32_t size = 0;
    std::uint32_t missing_count = 0;
    // When it opened.
    std::uint64_t message_count = 0;
    std::uint64_t epoch = 0;
  };

  // Returns false if `message`, whose sequence number is a step back, follows a restart.
  bool track_late_message(const Message& message);
  void close_oldest_gap(PacketLoss& loss);

  std::optional<std::uint32_t> next_sequence_;
  std::uint32_t first_sequence_ = 0;  // The lowest since the last restart.
  std::uint32_t export_time_ = 0;     // Of the newest message that was not late.
  std::uint64_t message_count_ = 0;   // Those that were not late, since the last restart.
  std::uint32_t sample_weight_ = 0;
  std::optional<std::uint64_t> undecoded_epoch_;  // Set if the newest has undecoded records.
  // Each is oldest first.
  std::vector<Gap> gaps_;
  std::vector<Gap> closed_gaps_;  // Only the newest ones.
};

}  // namespace trafmat
