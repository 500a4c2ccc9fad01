#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "common/packet_loss.h"
#include "common/result.h"
#include "query/select/resolved_cut.h"

// What the windows of a cut lack, and what their packets represent. Windows that release 0.1.0
// stored count as unsampled and without loss.
namespace trafmat {

[[nodiscard]] PacketLoss sum_loss(std::span<const Window> windows);

struct SkippedPackets {
  SkippedCounts counts;
  std::uint64_t unknown_reason_count = 0;  // In windows that have records of releases up to 0.3.0.
};

// Returns none if all of `windows` end in records of releases up to 0.3.0.
[[nodiscard]] SkippedPackets sum_skipped_packets(std::span<const Window> windows);

// Returns the packets that `window` skipped since its preceding_skipped, if its end has the counts.
[[nodiscard]] SkippedCounts get_skipped_counts(const Window& window);

// Returns the number of packets on the wire that each packet of `windows` represents, or nullopt
// if that differs among them. Packet counts may then not be added.
[[nodiscard]] std::optional<std::uint32_t> find_common_sampling_rate(
    std::span<const Window> windows);

// Returns whether the lost and skipped packets of `windows` have the rate of the valid ones, also
// in a window that has no valid packet. Otherwise they may not be added.
[[nodiscard]] bool has_common_loss_unit(std::span<const Window> windows);

// Returns kInvalidArgument, naming the feeds' rates, unless the windows have a common one.
Status check_common_sampling_rate(std::span<const Window> windows);

}  // namespace trafmat
