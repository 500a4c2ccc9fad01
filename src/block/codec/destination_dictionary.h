#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "matrix/layer.h"

namespace trafmat {

using KeySpan = std::span<const LinkKey>;

// The destinations that occur in many links, most frequent first. It is estimated from a sample,
// and is empty if no destination repeats enough to pay for the lookups.
class DestinationDictionary {
 public:
  static constexpr int kMaxSlotBits = 14;
  static constexpr std::uint32_t kHashMultiplier = 0x9E3779B1;

  struct Slot {
    std::uint32_t destination;
    std::uint32_t value;  // A vote count during construction, and then the reference.
  };

  // Samples the start of each of the `runs`, which hold `link_count` links in total.
  DestinationDictionary(std::span<const KeySpan> runs, std::size_t link_count);

  [[nodiscard]] std::span<const std::uint32_t> get_destinations() const { return destinations_; }

  // Sets references[i] to 1 plus the index of the destination of keys[i], or to 0 if it is absent.
  // Accesses up to kLinkPadding more elements of both.
  void find_references(std::span<const LinkKey> keys, std::uint32_t* references) const;

 private:
  // Replaces the slots with the votes of about `sample_size` links. Returns their number.
  std::size_t sample_runs(std::span<const KeySpan> runs, std::size_t link_count,
                          std::size_t sample_size, std::size_t slot_count);
  void count_votes(std::span<const LinkKey> keys);
  void assign_references(std::size_t vote_count);

  std::vector<Slot> slots_;  // Direct-mapped.
  std::vector<std::uint32_t> destinations_;
};

}  // namespace trafmat
