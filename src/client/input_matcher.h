#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "client/input_cursor.h"

namespace trafmat {

// Finds how many of an input's next packets a feed has from earlier inputs. Those are the packets
// of an earlier input that begins here, or those up to the last packets of one that began before.
// A match that two consecutive files of one capture could also produce does not count. Performs no
// I/O.
class InputMatcher {
 public:
  using Positions = std::vector<const InputPosition*>;

  struct Match {
    const InputPosition* end = nullptr;
    std::uint64_t packet_count = 0;
    bool is_whole = false;  // Whether the earlier input begins at the first compared packet.
  };

  struct Outcome {
    std::vector<Match> matches;
    std::uint64_t committed_count = 0;  // Of the longest match.
    std::uint64_t compared_count = 0;
    // If set, the input ended within this earlier one, which begins alike.
    const InputPosition* longer_input = nullptr;
    // The earlier inputs in whose time ranges the input ended, where no digest can be compared.
    Positions containing_inputs;
    // The unmatched earlier inputs in whose time ranges the input began, and did not follow.
    Positions overlapping_inputs;
    // The unmatched earlier inputs whose last timestamps the input has too.
    Positions simultaneous_inputs;
    // An earlier input has the same first packet and timestamp, and other packets after it.
    bool has_diverged = false;
    // The input has packets of an earlier one, but not as one sequence with a unique end.
    bool is_interleaved = false;
    bool is_confirmed = true;  // False if only a count of release 0.1.0 gave committed_count.
  };

  // `starting` and `enclosing` are the last positions of the two kinds of earlier input, and must
  // outlive this object. `start` precedes the next packet, which has the timestamp `time`. With
  // `has_one_header_per_record`, the input has as many headers as release 0.1.0 found in it.
  InputMatcher(const AnonymizationKey& key, const Positions& starting, const Positions& enclosing,
               const InputCursor& start, CaptureTime time, bool has_one_header_per_record);

  // Tells that another earlier input begins after `packet_count` packets of the first timestamp. An
  // enclosing input that reaches it is then no predecessor of this input.
  void set_next_start(std::uint64_t packet_count) {
    next_start_ = std::min(next_start_, packet_count);
  }

  // Returns whether more packets can change the outcome.
  [[nodiscard]] bool is_searching() const { return !starting_.empty() || !enclosing_.empty(); }

  // Ends the comparison with the enclosing inputs for which `is_unrelated` returns true, unless one
  // of their packets was found.
  void remove_enclosing_inputs(const std::function<bool(const InputPosition&)>& is_unrelated);

  // As InputCursor::advance_past().
  void advance_past(std::span<const PacketHeader> headers, std::span<const CaptureTime> timestamps);

  // Call it once the search or the input has ended.
  [[nodiscard]] Outcome finish_search();

 private:
  struct StartingInput {
    const InputPosition* end = nullptr;
    bool has_differed = false;
    bool has_anchor = false;          // Whether its head_anchor was found.
    bool may_be_predecessor = false;  // Of may_be_lagging_interface().
  };

  struct EnclosingInput {
    const InputPosition* end = nullptr;
    CaptureProfile::TimeRange range{};  // The one that contains the newest packet.
    CaptureTime first_range_end = 0;
    std::array<bool, 2> has_anchors{};
    std::array<bool, 2> has_anchor_times{};
    std::uint64_t match_count = 0;
    std::uint64_t matched_packet_count = 0;  // At the last match.
    // Whether all packets up to the last match are within the reorder margin of its timestamp. The
    // next file can begin with such packets, even if another interface has later ones in this one.
    bool is_match_instantaneous = false;
  };

  // Returns how many packets precede the next position that may decide on an earlier input.
  std::size_t find_step_size(std::size_t max_count, std::span<const CaptureTime> timestamps) const;
  void add_packets(std::span<const PacketHeader> headers, std::span<const CaptureTime> timestamps);
  // Each returns whether `input` is decided.
  bool compare_starting_input(StartingInput& input, const InputPosition& position);
  bool compare_enclosing_input(EnclosingInput& input);
  // Records the result of the comparisons with `input`.
  void decide_enclosing_input(const EnclosingInput& input);
  void add_match(const Match& match);

  [[nodiscard]] bool is_at_anchor(const PacketAnchor& anchor) const;
  [[nodiscard]] bool is_at_tail(const InputPosition& end) const;
  // Whether the input's timestamps show that its file does not precede that of `profile`.
  [[nodiscard]] bool has_passed_start(const CaptureProfile& profile) const;
  // Whether the input's file may follow that of `input`, by the timestamps.
  [[nodiscard]] bool may_be_successor(const EnclosingInput& input) const;
  // Whether the input's file may follow that of `profile`, and the next packet, which has the first
  // timestamp of `profile`, be from an interface whose packets are written late.
  [[nodiscard]] bool may_be_lagging_interface(const CaptureProfile& profile) const;
  // Whether a flood of a few links on such an interface explains the packets that matched `input`.
  [[nodiscard]] bool may_match_by_chance(const StartingInput& input) const;
  // Whether the headers after the first `period` repeat the first ones, as periodic traffic does.
  [[nodiscard]] bool has_period(std::uint64_t period) const;

  AnonymizationKey key_;
  std::vector<StartingInput> starting_;
  std::vector<EnclosingInput> enclosing_;
  InputCursor cursor_;  // Of the compared packets.
  bool is_at_input_start_;
  bool has_one_header_per_record_;
  std::uint64_t next_start_ = UINT64_MAX;

  // These include the packets before the compared ones.
  PacketTail tail_;
  CaptureProfile profile_;

  PacketHeader last_header_{};
  std::vector<PacketHeader> leading_headers_;  // While a predecessor is being compared.
  Outcome outcome_;
};

}  // namespace trafmat
