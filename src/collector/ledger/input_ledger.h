#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "collector/ledger/evicted_inputs.h"
#include "collector/ledger/ledger_entry.h"
#include "collector/ledger/path_delay.h"
#include "common/result.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// What a feed has from which input: the typed view of the table that its log stores. Keys and
// values are encrypted with the session's cursor key. Changes take effect at once, and become
// durable with the frame that carries take_updates(). Performs no I/O. Not thread-safe.
//
// Table keys whose top byte is 0xFF belong to the writer, and are ignored.
class InputLedger {
 public:
  static constexpr std::size_t kMaxEntryCount = 4096;
  static constexpr std::size_t kMaxBoundaryCount = 16;
  static constexpr std::size_t kMaxExporterSnapshotBytes = std::size_t{1} << 20;

  using Entries = std::map<EntryId, std::shared_ptr<const LedgerEntry>>;

  // An empty ledger. Only tests choose another `max_entry_count`.
  explicit InputLedger(std::string_view cursor_key, std::size_t max_entry_count = kMaxEntryCount);
  InputLedger(InputLedger&&) noexcept;
  InputLedger& operator=(InputLedger&&) noexcept;
  ~InputLedger();

  // Returns kCorrupt for a value that is damaged, or has another key or a later version.
  static Result<InputLedger> parse_table(std::span<const wire::LedgerUpdate> table,
                                         std::string_view cursor_key,
                                         std::size_t max_entry_count = kMaxEntryCount);

  // Returns every change since the previous call, each key once.
  [[nodiscard]] std::vector<wire::LedgerUpdate> take_updates();
  [[nodiscard]] bool has_updates() const;

  // Adopts the updates of a frame that was recovered from a spool, except those that the ledger has
  // superseded. The frame must then carry take_updates() in their place.
  Status merge_updates(std::span<const wire::LedgerUpdate> updates);

  // Lookups. A pointer is valid until the next change.
  [[nodiscard]] const Entries& get_entries() const;
  [[nodiscard]] const LedgerEntry* find_entry(EntryId id) const;
  // Returns the closed entry that has all records of this version of a file.
  [[nodiscard]] const LedgerEntry* find_unchanged_file(const FileStatus& status) const;
  [[nodiscard]] bool has_first_key(const RecordKey& key) const;
  // Whether the horizon, or any interface of a capture other than `id` and those that it contains,
  // has a time of `period`. With an offset, live entries are converted to that host's clock.
  // With an origin, they include the delay of their paths.
  [[nodiscard]] bool overlaps_other_input(EntryId id, const CaptureRange& period,
                                          const std::optional<ClockOffset>& offset = {},
                                          const std::optional<StreamOrigin>& origin = {}) const;
  // Returns the greatest time up to `limit` that an entry or the horizon has, or 0.
  [[nodiscard]] CaptureTime get_max_capture_time(CaptureTime limit = UINT64_MAX) const;

  // Returns an unused id. It is a keyed function of the arguments, unless that is in use.
  [[nodiscard]] EntryId choose_entry_id(const RecordKey& first_key, std::uint64_t salt = 0) const;
  // Adds or replaces an entry. Beyond max_entry_count, the horizon replaces the oldest one.
  void put_entry(LedgerEntry entry);
  // Leaves the horizon unchanged, so another entry must have all its records.
  void remove_entry(EntryId id);

  // Only those of the last kMaxBoundaryCount calls are kept.
  void put_boundary_keys(EntryId id, BoundaryKeys keys);
  // Returns null if they are absent or obsolete.
  [[nodiscard]] std::shared_ptr<const BoundaryKeys> find_boundary_keys(EntryId id) const;
  // The greatest BoundaryKeys::cut_width.
  [[nodiscard]] std::uint64_t get_cut_width() const;

  // The horizon has the capture times of packets that the feed may have, but no entry describes.
  [[nodiscard]] const CaptureRanges& get_horizon() const;
  [[nodiscard]] bool is_within_horizon(CaptureTime time) const {
    return get_horizon().contains(time);
  }
  void extend_horizon(const CaptureRange& range);
  // Likewise the greatest modification time of such a .hdr file, in nanoseconds since 1970, or 0.
  [[nodiscard]] std::int64_t get_hdr_horizon() const;
  // The same for those files whose digests get_evicted_inputs() lacks.
  [[nodiscard]] std::int64_t get_undigested_hdr_horizon() const;
  // Extends both.
  void extend_hdr_horizon(std::int64_t modification_time);

  [[nodiscard]] const EvictedInputs& get_evicted_inputs() const;
  // Whether an evicted entry had all records of this version of a file, whatever its change time.
  [[nodiscard]] bool is_evicted_file(const FileStatus& status) const;

  // Returns 0 unless `directory` is among the last 64 that were set.
  [[nodiscard]] std::int64_t get_watermark(const std::string& directory) const;
  void set_watermark(const std::string& directory, std::int64_t change_time);

  // Empty if there is none. `snapshot` must not exceed kMaxExporterSnapshotBytes.
  [[nodiscard]] std::string get_exporter_snapshot(InputFormat format) const;
  void set_exporter_snapshot(InputFormat format, std::string_view snapshot);

  // Returns true unless `id` is among the last 4,096 that were recorded.
  [[nodiscard]] bool record_refusal(std::uint64_t id);
  [[nodiscard]] bool has_refusal(std::uint64_t id) const;

  // A version of a file that was refused, and not accepted since, is not collected although it can
  // be below its directory's watermark.
  void record_refused_file(const FileStatus& status);
  void record_accepted_file(const FileStatus& status);
  [[nodiscard]] bool is_refused_file(const FileStatus& status) const;

  // A version of a file whose entry another file has continued, such as the rest of an upload.
  void record_contained_file(const FileStatus& status);
  [[nodiscard]] bool is_contained_file(const FileStatus& status) const;

  // Whether the inputs of release 0.3.0 and earlier have been imported.
  [[nodiscard]] bool has_imported_legacy_inputs() const;
  void mark_legacy_inputs_imported();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
