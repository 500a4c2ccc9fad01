#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "capture/files/file_status.h"
#include "collector/ledger/capture_ranges.h"
#include "collector/ledger/exporter_ranges.h"
#include "collector/ledger/record_key.h"
#include "common/packet_loss.h"

namespace trafmat {

using EntryId = std::uint64_t;  // Never 0.

// One version of a file. Versions are equal if the id, the size and both times of `status` are.
struct FileIdentity {
  // Absolute, with the symbolic links of its directory resolved. Empty for standard input.
  std::string path;
  FileStatus status;
};

// The offset of a host's clock, as measured when a session opened.
struct ClockOffset {
  std::int64_t microseconds = 0;  // The host's clock minus the leader's.
  std::uint64_t round_trip_microseconds = 0;
  std::uint64_t clock_id = 0;  // Of get_host_clock_id(), or 0 if it is unknown.
};

// Where a live input or a follower receives its packets.
struct ObservationPoint {
  bool operator==(const ObservationPoint&) const = default;

  // A hash of the host's name, the kind of input, and the interface's name or the directory.
  std::uint64_t id = 0;
  // A hash of a socket's address, or the stream id of a pipe, which does not name its interface.
  std::uint64_t endpoint = 0;
};

// What the sender of an input stores with its entry. Admission does not interpret it.
struct InputTotals {
  bool operator==(const InputTotals&) const = default;

  std::uint64_t header_count = 0;  // Of the entry's records.
  PacketLoss recorded_loss;        // Stated for the input itself, including after its last record.
  std::string decoder_note;        // At most a few bytes.
  ExporterRanges exporter_ranges;  // Of a socket.
  bool is_interrupted = false;     // See RecordBatch.
};

// Digests of the first whole records of a .hdrx input, whose keys lack their lengths and ports.
struct RecordDigests {
  // `all_digests` are those of InputStatistics::record_digests.
  [[nodiscard]] static RecordDigests select_digests(std::span<const std::uint32_t> all_digests,
                                                    std::uint64_t max_record_count);
  // Whether `all_digests` prove that their input is another one.
  [[nodiscard]] bool differs_from(std::span<const std::uint32_t> all_digests) const;

  std::uint32_t record_count = 0;  // 0 if there are no digests.
  // Of the first record_count records, and then of the first half, quarter and so on.
  std::vector<std::uint32_t> digests;
};

using InterfaceRanges = std::map<InterfaceId, CaptureRanges>;

// Whether `key` lies in a range of an interface that can be its own.
[[nodiscard]] bool covers_key(const InterfaceRanges& ranges, const RecordKey& key);

// A digest of a sequence of keys, without their interfaces, that can be continued.
struct KeyChain {
  void add_keys(std::span<const RecordKey> keys);
  bool operator==(const KeyChain&) const = default;

  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;
  // Element i is a short digest of the first 2^i keys.
  std::vector<std::uint32_t> prefix_digests;
};

// An entry as it was when another input repeated it. It can have grown since.
struct ContainedEntry {
  bool operator==(const ContainedEntry&) const = default;

  EntryId id = 0;
  std::uint64_t record_count = 0;
};

// States that the feed has the first chain.record_count records of an input.
struct LedgerEntry {
  // From the least to the greatest time of `ranges`.
  [[nodiscard]] CaptureRange get_period() const;
  // Whether the entry's collector has read the same clock as the one that has `offset`.
  [[nodiscard]] bool has_same_clock(const std::optional<ClockOffset>& offset) const;
  // Converts one of `ranges` to the clock that has `offset`, if that is another one and both
  // offsets are known.
  [[nodiscard]] CaptureRange convert_range(const CaptureRange& range,
                                           const std::optional<ClockOffset>& offset) const;
  // Whether it is of an interface or a socket, whose own clock readings bound its period.
  [[nodiscard]] bool has_receive_times() const;
  // Whether it is of a file of release 0.4.0, which did not record whether that was followed.
  [[nodiscard]] bool may_be_followed() const;
  // Whether contained_entries shows that this entry has all records that `other` has now.
  [[nodiscard]] bool contains_entry(const LedgerEntry& other) const;

  EntryId id = 0;
  std::uint64_t revision = 0;  // Set by the ledger. The entry with the least is evicted first.
  bool is_hdr = false;         // Then the keys have no times, and `ranges` are wall-clock times.
  bool is_closed = false;      // The input was read to its end.
  RecordKey first_key;
  KeyChain chain;
  std::uint64_t tail_digest = 0;     // Of a .hdr input: compute_tail_digest() of its keys.
  bool has_lagging_records = false;  // Of a capture: has_backward_step() of its keys.
  RecordDigests record_digests;
  InterfaceRanges ranges;
  // The file that was read, and then its newest complete copies. Empty for a stream.
  std::vector<FileIdentity> files;
  // The newest streams whose records these are: the input itself, and the pipes that it is a copy
  // of.
  std::vector<std::uint64_t> stream_ids;
  std::optional<ClockOffset> clock_offset;  // Of a live input.
  ObservationPoint observation_point;       // Of a live input or a followed file.
  bool is_unfollowed_file = false;
  std::vector<RecordKey> tail_sample;  // Of a live input or a followed file. See TailSampler.
  InputTotals totals;
  // The newest entries whose records are among this one's.
  std::vector<ContainedEntry> contained_entries;
  // The number of last records that belong to an unfinished comparison of keys.
  std::uint64_t comparison_record_count = 0;
  // Not empty for an input of release 0.3.0 or earlier, which has no first_key and no chain.
  std::string legacy_cursor;
  // Of such an input without `ranges`: no capture time or modification time of it is later.
  CaptureTime legacy_time = 0;
};

// The first and the last records of each interface of a closed entry.
struct BoundaryKeys {
  static constexpr std::size_t kKeysPerEnd = 1024;

  std::uint64_t record_count = 0;  // Of the entry. They are obsolete once it has grown.
  std::vector<RecordKey> keys;     // Ascending.
  // The times of all other records.
  InterfaceRanges interior_ranges;
  // The most keys that both sides of any cut within either end share.
  std::uint64_t cut_width = 0;
};

}  // namespace trafmat
