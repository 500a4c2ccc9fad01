#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "capture/sampling/recent_datagrams.h"
#include "capture/sampling/sequence_ranges.h"
#include "common/packet_loss.h"

namespace trafmat {

// Limits on the sample cursor of a capture.
inline constexpr std::size_t kMaxExporterStateBytes = 32768;  // Before compression.
inline constexpr std::size_t kMaxExporterStateCount = 256;
inline constexpr std::size_t kExporterStateHeaderBytes = 8;
inline constexpr std::size_t kMaxRelayCount = 32;

// What a SampleDecoder has read but not returned yet. Input cursors store its bytes.
struct SampleBacklog {
  // The loss if the decoder reads nothing more.
  [[nodiscard]] PacketLoss compute_final_loss() const {
    return PacketLoss{.unknown_loss_count = held_count != 0 ? 1U : 0U} += open_loss;
  }

  PacketLoss open_loss;          // Of the gaps that late datagrams may still fill.
  std::uint64_t held_count = 0;  // IPFIX records that wait for their rate.
  // Identifies the scopes of those records, or the sFlow ingress samples that were counted ahead.
  std::uint64_t digest = 0;
};

// The position after a read of a capture of samples. Unlike its headers, its records do not depend
// on the captures that were read before it.
struct SamplePosition {
  std::uint64_t record_count = 0;
  // Unkeyed hashes of the first record, and of all records.
  std::uint64_t first_hash = 0;
  std::uint64_t hash = 0;
  CaptureTime first_time = 0;
  CaptureTime last_time = 0;
  std::uint64_t header_count = 0;
  // Whether the capture ended with an incomplete datagram, whose leading samples were returned.
  bool has_decoded_last_fragment = false;
  SampleBacklog backlog;
  PacketLoss next_loss;       // Detected before this position, and returned by the next read.
  PacketLoss inherited_loss;  // The final loss of the backlog before the first record.
  // The results of SequenceRanges::get_newest_ranges() and take_new_ranges().
  std::vector<SequenceRange> newest_ranges;
  std::vector<SequenceRange> new_ranges;
  bool has_omitted_ranges = false;
  SequenceRanges::Gaps newest_gaps{};
  RecentDatagrams::Hashes newest_hashes{};
  std::map<std::uint64_t, std::uint64_t> relay_ids;  // Of SampleDecoder::get_relay_ids().
  // The result of SampleDecoder::serialize_exporters().
  std::map<std::uint64_t, std::string> exporter_states;
  // Of a socket. It has no records, backlog or gaps, and newest_ranges has no data sources.
  bool is_live = false;
};

// What a feed has of the inputs that earlier commands sent. An exporter is a SequenceRange::id.
class SampleIndex {
 public:
  enum class Continuation : std::uint8_t { kNone, kWithoutBacklog, kWithBacklog };

  virtual ~SampleIndex() = default;

  // Returns whether an input has continued one of `exporters` after `last_time`, and has ended
  // before the capture that begins at `next_time`.
  [[nodiscard]] virtual Continuation find_continuation(const std::vector<SequenceRange>& exporters,
                                                       CaptureTime last_time,
                                                       CaptureTime next_time) const = 0;

  // Returns the exporter's state at the end of the input that its message with `sequence`
  // continues, in the capture that begins at `first_time`. Empty if there is none.
  [[nodiscard]] virtual std::string find_exporter_state(std::uint64_t exporter,
                                                        std::uint32_t sequence,
                                                        CaptureTime first_time) const = 0;

  // Returns a value that is equal for the ids that an exporter has had through several relays.
  [[nodiscard]] virtual std::optional<std::uint32_t> find_relay_group(
      std::uint64_t exporter) const = 0;

  // Returns whether `time` is that of the last sample of an input that release 0.2.0 sent. That
  // release stated the gaps that were open there.
  [[nodiscard]] virtual bool is_unsequenced_end(CaptureTime time) const = 0;

  // The next three describe the inputs before the capture that begins at `first_time`.
  // Returns the newest state of an sFlow switch's ports. It is empty if it exceeded the cursor.
  [[nodiscard]] virtual std::optional<std::string> find_switch_state(
      std::uint64_t switch_id, CaptureTime first_time) const = 0;
  // Returns whether `hash`, of RecentDatagrams::compute_hash(), is of one of their last datagrams.
  [[nodiscard]] virtual bool has_datagram(std::uint64_t hash, CaptureTime first_time) const = 0;
  // Returns the end of the exporter's sequence if `sequence` is in one of its last gaps.
  [[nodiscard]] virtual std::optional<std::uint32_t> find_end_after_gap(
      std::uint64_t exporter, std::uint32_t sequence, CaptureTime first_time) const = 0;
};

// Returns the index for the socket that begins at the position, or null. It may block.
using SampleIndexLoader = std::function<std::shared_ptr<const SampleIndex>(const SamplePosition&)>;

// A position up to which an earlier read has delivered everything but `backlog`, if it had the same
// records. The source then discards its own losses and backlog so far, and continues with that one.
struct SampleResumePoint {
  std::uint64_t record_count = 0;
  SampleBacklog backlog;
  PacketLoss next_loss;
  bool has_decoded_last_fragment = false;
  bool is_backlog_delivered = false;  // By a later capture. It then gives no loss.
  // Is given the counts and hashes after `record_count` records, and returns whether to resume.
  std::function<bool(const SamplePosition&)> confirm_position;
};

}  // namespace trafmat
