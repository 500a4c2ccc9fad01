#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "collector/ledger/ledger_entry.h"

// Two live inputs can receive one packet at different times, and neither records which path it has
// taken. Near a handover, the period of one therefore does not prove that the other's packets are
// new. See journal/path-delay.md.
namespace trafmat {

// The greatest difference between the delays of two paths. It exceeds two geostationary hops.
inline constexpr CaptureTime kMaxPathDelay = 3 * kMicrosecondsPerSecond / 4;

// The same for the datagrams of two sockets. Only those that ExporterRanges shows to be repeated
// are omitted, so it merely keeps a later run of an exporter from being taken for an earlier one.
inline constexpr CaptureTime kMaxDatagramDelay = 60 * kMicrosecondsPerSecond;

// A live stream that is compared with the entries of a ledger.
struct StreamOrigin {
  ObservationPoint observation_point;
  std::uint64_t stream_id = 0;
  bool is_recovered = false;             // From a spool, so that an entry can be its successor.
  std::set<std::uint64_t> open_streams;  // Of the feed.
};

// How much earlier and later than an entry a stream can have received its packets.
struct PathDelays {
  CaptureTime leading = 0;
  CaptureTime trailing = 0;
};

// Each is `max_delay` if `origin` can have had another path on that side of `entry`, and else 0.
[[nodiscard]] PathDelays get_path_delays(const LedgerEntry& entry, const StreamOrigin& origin,
                                         CaptureTime max_delay = kMaxPathDelay);

// Returns the times at which `origin` can have received the packets that `entry` has in `range`.
[[nodiscard]] CaptureRange add_path_delay(const CaptureRange& range, const LedgerEntry& entry,
                                          const StreamOrigin& origin);

// Returns the times at which `origin`, whose clock has `offset`, can have received datagrams of
// `entry`. The result is empty unless that is a socket of another path.
[[nodiscard]] CaptureRange get_datagram_period(const LedgerEntry& entry, const StreamOrigin& origin,
                                               const std::optional<ClockOffset>& offset);

}  // namespace trafmat
