#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/ingest.pb.h"
#include "simulation/collector_traffic.h"

namespace trafmat::simulation {

struct SentPacket {
  PacketIndex index = 0;
  std::size_t input_id = 0;
  bool is_ambiguous = false;  // Whether the collector has reported it in ambiguous_record_count.
  // Whether its input states no time before it: a command, or a stream that began on an empty feed.
  bool has_unstated_start = false;
};

// What the checker knows about a frame, and the feed does not.
struct FrameContent {
  std::vector<SentPacket> packets;
  std::vector<std::string> lost_inputs;  // For each unknown loss, the input that it is about.
  // Unobserved time that lost frames had, with their first packets. Their loss covers it.
  // Also the stated time that ends with a discarded packet.
  std::vector<std::pair<PacketIndex, std::uint64_t>> lost_unobserved_times;
};

[[nodiscard]] std::string format_stream_name(std::uint64_t stream_id);
// Is equal for a file and its compressed copy.
[[nodiscard]] std::size_t get_input_id(std::string_view name);

// Accounts for each packet of a Traffic:
// - It is counted at most once, except as a reported ambiguous packet.
// - A packet is required if a command is responsible for it, or if it lies between the first one
//   of the feed and one from a follower, a running capture or an interface.
// - A required packet is counted, or has a time within stated unobserved time, or is covered by an
// unknown loss. Such a loss covers one content of the input that it names, and only up to the next
// packet that this input has sent.
// - Without a harmful fault, nothing is missing, lost or refused, and under 1 s is unobserved.
class PacketChecker {
 public:
  PacketChecker(Simulator& simulator, const Traffic& traffic);

  // The input `name`, a path or a stream, has these packets now.
  void record_content(const std::string& name, OffsetRange packets);
  void require_packets(OffsetRange packets);
  // As require_packets(). Those before `spooled_end` are required even after record_stream_copy().
  void require_stream(std::uint64_t stream_id, OffsetRange packets, PacketIndex spooled_end);
  // A copy that ends at `end` has closed the stream. Nothing shows whether the pipe had more.
  void record_stream_copy(std::uint64_t stream_id, PacketIndex end);
  // A follower has seen the directory since this packet was written, and has stopped in order.
  void require_continuity_from(PacketIndex index) {
    first_packet_ = std::min(first_packet_.value_or(index), index);
  }
  // For a follower that has outlasted the traffic. Otherwise nothing can state the packets after
  // the last counted one.
  void require_remaining_packets() { requires_remaining_packets_ = true; }
  // The faults have ended long before this packet, so no statement covers it or a later one.
  void forbid_losses_from(PacketIndex index) { recovery_end_ = index; }
  // A command has failed with an error, so that it is not responsible for that input.
  void record_refusal();
  // An input had only this packet when it ended. docs/operators/input.md defines that an identical
  // packet in another input is then taken for its copy.
  void record_single_packet(PacketIndex index) { single_packets_.push_back(index); }
  // After this, the feed may state losses. `cause` must be a literal.
  void record_harmful_fault(std::string_view cause);
  // A follower cannot know that no file has been deleted within a pause of the traffic.
  void allow_unobserved_pauses() { allows_unobserved_pauses_ = true; }
  // Likewise, but only those of over 100 ms are exempt from the limit of 1 s.
  void allow_long_pauses() { allows_long_pauses_ = true; }
  // A file can arrive after its successor, and so within unobserved time.
  void allow_late_packets() { allows_late_packets_ = allows_unobserved_pauses_ = true; }
  // A file can lose both its name and its inode, so that its first packets may be a rotation's.
  void allow_ambiguous_duplicates() { allows_duplicates_ = true; }

  // A collector has put the packet into a frame, which may never commit.
  void record_queued_packet(PacketIndex index) { queued_packets_.push_back(index); }
  void record_frame(const wire::FrameAnnotations& annotations, const FrameContent& content);

  [[nodiscard]] bool are_counted(OffsetRange packets) const;
  // Whether a file with these packets is no longer needed. Its boundary keys commit with the first
  // packet of its successor.
  [[nodiscard]] bool is_collected(OffsetRange packets) const;

  // Call it once, when no collector is running.
  void check_accounting();

 private:
  struct PacketState {
    std::uint32_t count = 0;
    std::size_t input_id = 0;
    bool has_unstated_start = false;
    bool is_required = false;
    bool is_covered = false;
    bool is_unobserved = false;  // Whether its time is well within unobserved time.
  };

  struct UnknownLoss {
    std::string input;
    std::size_t content_count = 0;  // Later contents of the input are not its subject.
  };

  void count_packet(const SentPacket& packet);
  void cover_unobserved_time(PacketIndex next_index, std::uint64_t duration);
  void check_drops();
  void apply_continuity();
  [[nodiscard]] bool is_undecidable(PacketIndex index) const;
  // Returns false if no unused loss covers the missing packet at `index`.
  bool use_unknown_loss(PacketIndex index);

  Simulator& simulator_;
  const Traffic& traffic_;
  std::vector<PacketState> packets_;
  std::map<std::string, std::vector<OffsetRange>> contents_;  // By name without compression suffix.
  std::optional<PacketIndex> first_packet_;  // Of the feed, or of require_continuity_from().
  PacketIndex recovery_end_ = UINT64_MAX;
  std::vector<UnknownLoss> unused_losses_;
  std::uint64_t drop_count_ = 0;
  std::uint64_t unobserved_microseconds_ = 0;
  std::uint64_t trailing_unobserved_microseconds_ = 0;  // Since the last counted packet.
  std::vector<PacketIndex> single_packets_;
  std::vector<PacketIndex> queued_packets_;  // In the order of queueing.
  std::map<std::uint64_t, OffsetRange> streams_;
  std::map<std::uint64_t, PacketIndex> copy_ends_;  // By stream.
  bool has_refusal_ = false;
  bool has_harmful_fault_ = false;
  bool allows_unobserved_pauses_ = false;
  bool allows_long_pauses_ = false;
  bool allows_late_packets_ = false;
  bool allows_duplicates_ = false;
  bool requires_remaining_packets_ = false;
};

}  // namespace trafmat::simulation
