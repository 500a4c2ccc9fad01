#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "collector/ledger/ledger_entry.h"
#include "collector/ledger/path_delay.h"

namespace trafmat {

// Two collectors of one observation point can give a packet times that differ by this much.
inline constexpr CaptureTime kMaxArrivalDelay = kMicrosecondsPerSecond / 20;

// The kernel stamps a packet for each capture socket. Those times usually differ by less than the
// first value, and by less than the second even if an interrupt intervenes.
inline constexpr CaptureTime kUsualTimestampSkew = 32;
inline constexpr CaptureTime kMaxTimestampSkew = kMicrosecondsPerSecond / 1000;

// What happens to records that are proven neither present nor absent.
enum class OverlapPolicy : std::uint8_t {
  kDefault,  // Refused, except the few that adjoining files of one directory share: those are sent.
  kSkip,
  kAppend,
  kRefuse,  // Without that exception.
  kReplay,  // Every record is sent, without any comparison.
};

// The first records of an input, which the caller has verified against legacy entries.
struct VerifiedPrefix {
  std::uint64_t record_count = 0;
  std::vector<EntryId> entry_ids;  // The input's own entry replaces the first.
};

// An entry without capture times. It may have any record of the input up to max_time.
struct UntimedEntry {
  EntryId id = 0;
  CaptureTime max_time = 0;
  // It may also have those up to this time, from the first one with whose time it can have begun.
  CaptureTime max_later_time = 0;
  std::function<bool(CaptureTime)> is_start_time;
};

struct InputDescription {
  bool is_hdr = false;
  // Whether the records cannot be read again later, so that ambiguous ones are discarded instead of
  // refused: an interface, a socket, a live pipe, chunks from a spool, or the followed file of a
  // running capture, which must not wait for a decision of its operator.
  bool is_live = false;
  // Whether the collector took the times itself, so that keys identify no packet in another input:
  // an interface or a socket.
  bool has_receive_times = false;
  bool has_random_statuses = false;  // Of a .hdr file: is_shredded_content() of its first bytes.
  std::optional<FileIdentity> file;  // When it was opened. Absent for a stream.
  std::uint64_t stream_id = 0;       // Stored in the entry.
  // When this collector fenced the others, by its own clock. They committed no later packet.
  CaptureTime session_time = UINT64_MAX;
  std::optional<ClockOffset> clock_offset;  // Of a live input's host.
  std::optional<StreamOrigin> origin;       // Of a live stream.
  std::uint64_t followed_point_id = 0;      // ObservationPoint::id of a followed file.
  // If the ledger has this entry, the first record directly follows the entry's last one.
  EntryId continued_entry_id = 0;
  std::optional<VerifiedPrefix> verified_prefix;
  std::optional<UntimedEntry> untimed_entry;
};

}  // namespace trafmat
