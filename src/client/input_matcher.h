#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "client/input_cursor.h"

namespace trafmat {

// Finds how many of an input's next packets a feed has from earlier inputs. Those are the packets
// of an earlier input that begins here, or those up to the last packets of one that began before.
// Performs no I/O.
class InputMatcher {
 public:
  struct Outcome {
    std::uint64_t committed_count = 0;
    std::uint64_t compared_count = 0;
    // If not 0, the input ended within an earlier one that begins alike and has this many packets.
    std::uint64_t longer_input_count = 0;
    // An earlier input has the same first packet and timestamp, and other packets after it.
    bool has_diverged = false;
    // The input ended within the time range of an earlier one, where no digest can be compared.
    bool ends_within_range = false;
    bool is_confirmed = true;  // False if only a count of release 0.1.0 gave committed_count.
  };

  // `starting` and `enclosing` are the last positions of the two kinds of earlier input. `tail` has
  // the packets before the next. With `has_one_header_per_record`, the input has as many headers as
  // release 0.1.0 found in it.
  InputMatcher(const AnonymizationKey& key, std::vector<InputPosition> starting,
               const std::vector<InputPosition>& enclosing, const PacketTail& tail,
               bool has_one_header_per_record);

  // Returns whether more packets can change the outcome.
  [[nodiscard]] bool is_searching() const { return !starting_.empty() || !enclosing_.empty(); }

  // As InputCursor::advance_past().
  void advance_past(std::span<const PacketHeader> headers, std::span<const CaptureTime> timestamps);

  // Call it once the search or the input has ended.
  [[nodiscard]] Outcome get_outcome() const;

 private:
  struct EnclosingInput {
    InputPosition end;
    std::uint64_t later_packet_count = 0;  // Packets seen so far that are not older than its last.
  };

  // Returns how many packets precede the next position that may end an earlier input.
  std::size_t find_step_size(std::size_t max_count, std::span<const CaptureTime> timestamps);
  void compare_starting_inputs();
  void compare_enclosing_inputs();

  AnonymizationKey key_;
  std::vector<InputPosition> starting_;  // Not yet decided, by header count.
  std::vector<EnclosingInput> enclosing_;
  InputCursor cursor_;
  PacketTail tail_;
  bool has_one_header_per_record_;
  std::uint64_t committed_count_ = 0;
  bool has_starting_match_ = false;
  bool has_diverged_ = false;
  bool is_confirmed_ = true;
};

}  // namespace trafmat
