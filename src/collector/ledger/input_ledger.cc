#include "collector/ledger/input_ledger.h"

#include <algorithm>
#include <utility>

#include "capture/sampling/snapshot_parts.h"
#include "collector/ledger/ledger_codec.h"
#include "collector/ledger/ledger_table.h"
#include "feed_protocol/methods.h"

namespace trafmat {
namespace {

// A few corrupt timestamps must not merge the horizon with the future.
constexpr std::size_t kHorizonRangeCount = 64;
constexpr int kMaxWatermarkCount = 64;
constexpr int kMaxRefusalCount = 4096;

// Long paths or many interfaces reach these before the limits on the counts. Each also covers
// half of EvictedInputs, which has under 3 MiB.
constexpr std::size_t kMaxEntryBytes = std::size_t{3584} << 10;
constexpr std::size_t kMaxBoundaryBytes = std::size_t{2} << 20;
static_assert(kMaxEntryBytes + kMaxBoundaryBytes + (2 * InputLedger::kMaxExporterSnapshotBytes) +
                  (std::size_t{256} << 10) <=
              kMaxLedgerBytes);

// Orders values by their last change, and sums their sizes.
class EvictionQueue {
 public:
  void put_value(EntryId id, std::uint64_t revision, std::size_t byte_count) {
    remove_value(id);
    values_[id] = {revision, byte_count};
    byte_count_ += byte_count;
  }

  void remove_value(EntryId id) {
    if (const auto node = values_.extract(id)) {
      byte_count_ -= node.mapped().second;
    }
  }

  // Returns the oldest value if a limit is exceeded, and otherwise 0.
  [[nodiscard]] EntryId find_excess_value(std::size_t max_count, std::size_t max_bytes) const {
    if (values_.size() <= max_count && byte_count_ <= max_bytes) {
      return 0;
    }
    return std::ranges::min_element(values_, {}, [](const auto& value) { return value.second; })
        ->first;
  }

 private:
  std::map<EntryId, std::pair<std::uint64_t, std::size_t>> values_;
  std::size_t byte_count_ = 0;
};

}  // namespace

struct InputLedger::State {
  State(std::string_view cursor_key, std::size_t entry_limit)
      : table(cursor_key), max_entry_count(entry_limit) {}

  [[nodiscard]] std::uint64_t get_boundary_key(EntryId id) const {
    return table.compute_key(fmt::format("boundary {}", id));
  }

  void store_entry(LedgerEntry entry) {
    wire::LedgerValue value;
    encode_entry(entry, *value.mutable_entry());
    entry_queue.put_value(entry.id, entry.revision, table.put_value(entry.id, std::move(value)));
    if (entry.revision >= revision && !entry.is_hdr) {
      newest_capture_time = entry.get_period().end;
    }
    revision = std::max(revision, entry.revision);
    const EntryId id = entry.id;
    entries[id] = std::make_shared<const LedgerEntry>(std::move(entry));
  }

  void store_boundary_keys(EntryId id, std::uint64_t keys_revision, BoundaryKeys keys) {
    wire::LedgerValue value;
    wire::LedgerBoundaryKeys& message = *value.mutable_boundary_keys();
    encode_boundary_keys(keys, message);
    message.set_entry_id(id);
    message.set_revision(keys_revision);
    boundary_queue.put_value(id, keys_revision,
                             table.put_value(get_boundary_key(id), std::move(value)));
    revision = std::max(revision, keys_revision);
    boundaries[id] = std::make_shared<const BoundaryKeys>(std::move(keys));
  }

  void remove_boundary_keys(EntryId id) {
    if (boundaries.erase(id) != 0) {
      boundary_queue.remove_value(id);
      table.delete_value(get_boundary_key(id));
    }
  }

  void evict_entry(EntryId id) {
    const auto entry = entries.at(id);
    if (entry->is_hdr) {
      auto time = static_cast<std::int64_t>(entry->legacy_time * 1000);
      for (const FileIdentity& file : entry->files) {
        time = std::max(time, file.status.modification_time);
      }
      hdr_horizon = std::max(hdr_horizon, time);
      if (entry->chain.prefix_digests.empty()) {
        undigested_hdr_horizon = std::max(undigested_hdr_horizon, time);
      }
    } else if (entry->ranges.empty()) {
      horizon.add_range({0, entry->legacy_time});
    } else {
      for (const auto& [interface, ranges] : entry->ranges) {
        std::ranges::for_each(ranges.get_ranges(),
                              [&](CaptureRange range) { horizon.add_range(range); });
      }
    }
    store_horizon();
    store_evicted_entry(*entry);
    remove_entry(id);
  }

  void store_evicted_entry(const LedgerEntry& entry) {
    const std::uint64_t file_mark = entry.is_closed && !entry.files.empty()
                                        ? compute_file_mark("evicted", entry.files.back().status)
                                        : 0;
    wire::LedgerValue value;
    *value.mutable_evicted_inputs() = evicted_inputs.add_entry(entry, file_mark);
    const std::uint64_t index = value.evicted_inputs().number() % EvictedInputs::kMaxBlockCount;
    table.put_value(table.compute_key(fmt::format("evicted {}", index)), std::move(value));
  }

  void remove_entry(EntryId id) {
    entries.erase(id);
    entry_queue.remove_value(id);
    table.delete_value(id);
    remove_boundary_keys(id);
  }

  void store_horizon() {
    wire::LedgerValue value;
    wire::LedgerHorizon& message = *value.mutable_horizon();
    encode_ranges(horizon, *message.mutable_capture_times());
    message.set_hdr_modification_time(hdr_horizon);
    message.set_undigested_hdr_modification_time(undigested_hdr_horizon);
    table.put_value(table.compute_key("horizon"), std::move(value));
  }

  void store_legacy_import() {
    has_imported_legacy_inputs = true;
    wire::LedgerValue value;
    value.set_has_imported_legacy_inputs(true);
    table.put_value(kLegacyImportKey, std::move(value));
  }

  Status merge_horizon(const wire::LedgerHorizon& message) {
    TRAFMAT_TRY(decode_ranges(message.capture_times(), horizon));
    hdr_horizon = std::max(hdr_horizon, message.hdr_modification_time());
    undigested_hdr_horizon =
        std::max(undigested_hdr_horizon, message.has_undigested_hdr_modification_time()
                                             ? message.undigested_hdr_modification_time()
                                             : message.hdr_modification_time());
    store_horizon();
    return {};
  }

  [[nodiscard]] auto find_watermark(std::uint64_t directory_hash) const {
    return std::ranges::find(watermarks.watermarks(), directory_hash,
                             &wire::LedgerWatermarks::Watermark::directory_hash);
  }

  [[nodiscard]] std::int64_t get_watermark(std::uint64_t directory_hash) const {
    const auto watermark = find_watermark(directory_hash);
    return watermark == watermarks.watermarks().end() ? 0 : watermark->change_time();
  }

  void set_watermark(std::uint64_t directory_hash, std::int64_t change_time) {
    auto& list = *watermarks.mutable_watermarks();
    if (const auto watermark = find_watermark(directory_hash); watermark != list.cend()) {
      list.erase(watermark);
    } else if (list.size() == kMaxWatermarkCount) {
      list.erase(list.begin());
    }
    auto& watermark = *list.Add();
    watermark.set_directory_hash(directory_hash);
    watermark.set_change_time(change_time);
    wire::LedgerValue value;
    *value.mutable_watermarks() = watermarks;
    table.put_value(table.compute_key("watermarks"), std::move(value));
  }

  [[nodiscard]] std::uint64_t compute_file_mark(std::string_view kind,
                                                const FileStatus& status) const {
    return table.compute_key(fmt::format("{} {} {} {} {}", kind, status.id.inode,
                                         status.id.get_birth_time(), status.size,
                                         status.modification_time));
  }

  [[nodiscard]] bool has_file_mark(std::string_view kind, const FileStatus& status) const {
    return !refusals.ids().empty() &&
           std::ranges::count(refusals.ids(), compute_file_mark(kind, status)) != 0;
  }

  // Returns whether any of them is new.
  bool add_refusals(std::span<const std::uint64_t> ids) {
    auto& list = *refusals.mutable_ids();
    const int earlier_count = list.size();
    for (const std::uint64_t id : ids) {
      if (std::ranges::find(list, id) == list.end()) {
        list.Add(id);
      }
    }
    if (list.size() == earlier_count) {
      return false;
    }
    list.erase(list.begin(), list.end() - std::min(list.size(), kMaxRefusalCount));
    wire::LedgerValue value;
    *value.mutable_refusals() = refusals;
    table.put_value(table.compute_key("refusals"), std::move(value));
    return true;
  }

  void merge_exporter_snapshot(const wire::LedgerExporterSnapshot& snapshot) {
    wire::LedgerExporterSnapshot& current = exporter_snapshots[snapshot.input_format()];
    if (snapshot.capture_time() >= current.capture_time()) {
      current = snapshot;
      wire::LedgerValue value;
      *value.mutable_exporter_snapshot() = snapshot;
      table.put_value(table.compute_key(fmt::format("exporters {}", snapshot.input_format())),
                      std::move(value));
    }
  }

  Status merge_entry(const wire::LedgerEntry& message, bool keeps_revision) {
    TRAFMAT_ASSIGN(LedgerEntry entry, decode_entry(message));
    const auto get_progress = [](const LedgerEntry& version) {
      return std::pair(version.chain.record_count, version.is_closed);
    };
    const auto current = entries.find(entry.id);
    if (current == entries.end() || get_progress(entry) >= get_progress(*current->second)) {
      entry.revision = keeps_revision ? entry.revision : revision + 1;
      store_entry(std::move(entry));
    }
    return {};
  }

  Status merge_boundary_keys(const wire::LedgerBoundaryKeys& message, bool keeps_revision) {
    TRAFMAT_ASSIGN(BoundaryKeys keys, decode_boundary_keys(message));
    if (message.entry_id() == 0) {
      return make_error(ErrorCode::kCorrupt, "the input ledger has boundary keys without entry_id");
    }
    const auto current = boundaries.find(message.entry_id());
    if (current == boundaries.end() || keys.record_count > current->second->record_count) {
      store_boundary_keys(message.entry_id(), keeps_revision ? message.revision() : revision + 1,
                          std::move(keys));
    }
    return {};
  }

  // Every kind of value only advances, so a table is the merge of its values into an empty ledger.
  Status merge_value(const wire::LedgerValue& value, bool keeps_revisions) {
    switch (value.content_case()) {
      case wire::LedgerValue::kEntry:
        return merge_entry(value.entry(), keeps_revisions);
      case wire::LedgerValue::kBoundaryKeys:
        return merge_boundary_keys(value.boundary_keys(), keeps_revisions);
      case wire::LedgerValue::kHorizon:
        return merge_horizon(value.horizon());
      case wire::LedgerValue::kEvictedInputs:
        // The evictions of a recovered frame are ignored, like its deletions.
        return keeps_revisions ? evicted_inputs.restore_block(value.evicted_inputs()) : Status{};
      case wire::LedgerValue::kWatermarks:
        for (const auto& watermark : value.watermarks().watermarks()) {
          if (watermark.change_time() > get_watermark(watermark.directory_hash())) {
            set_watermark(watermark.directory_hash(), watermark.change_time());
          }
        }
        return {};
      case wire::LedgerValue::kRefusals:
        add_refusals(std::span(value.refusals().ids().data(), value.refusals().ids_size()));
        return {};
      case wire::LedgerValue::kExporterSnapshot:
        merge_exporter_snapshot(value.exporter_snapshot());
        return {};
      case wire::LedgerValue::kHasImportedLegacyInputs:
        store_legacy_import();
        return {};
      case wire::LedgerValue::CONTENT_NOT_SET:
        break;
    }
    return make_error(ErrorCode::kCorrupt, "the input ledger has a value of an unknown kind");
  }

  // Ignores deletions: this ledger chooses its own evictions.
  Status merge_values(std::span<const wire::LedgerUpdate> updates, bool keeps_revisions) {
    for (const wire::LedgerUpdate& update : updates) {
      if (!LedgerTable::is_writer_key(update.key()) && !update.value().empty()) {
        TRAFMAT_ASSIGN(const wire::LedgerValue value, table.decrypt_value(update.value()));
        TRAFMAT_TRY(merge_value(value, keeps_revisions));
      }
    }
    return {};
  }

  void evict_excess_values() {
    const auto get_limit = [&](std::size_t max_bytes) {
      return max_bytes - std::min(max_bytes, evicted_inputs.get_byte_count() / 2);
    };
    while (const EntryId id =
               entry_queue.find_excess_value(max_entry_count, get_limit(kMaxEntryBytes))) {
      evict_entry(id);
    }
    while (const EntryId id =
               boundary_queue.find_excess_value(kMaxBoundaryCount, get_limit(kMaxBoundaryBytes))) {
      remove_boundary_keys(id);
    }
  }

  LedgerTable table;
  std::size_t max_entry_count;
  std::uint64_t revision = 0;
  CaptureTime newest_capture_time = 0;  // Of the entry that changed last.
  Entries entries;
  EvictionQueue entry_queue;
  std::map<EntryId, std::shared_ptr<const BoundaryKeys>> boundaries;
  EvictionQueue boundary_queue;
  CaptureRanges horizon{kHorizonRangeCount};
  std::int64_t hdr_horizon = 0;
  std::int64_t undigested_hdr_horizon = 0;  // Of the inputs that evicted_inputs never had.
  EvictedInputs evicted_inputs;
  bool has_imported_legacy_inputs = false;
  wire::LedgerWatermarks watermarks;
  wire::LedgerRefusals refusals;
  std::map<std::uint32_t, wire::LedgerExporterSnapshot> exporter_snapshots;
};

InputLedger::InputLedger(std::string_view cursor_key, std::size_t max_entry_count)
    : state_(std::make_unique<State>(cursor_key, max_entry_count)) {}
InputLedger::InputLedger(InputLedger&&) noexcept = default;
InputLedger& InputLedger::operator=(InputLedger&&) noexcept = default;
InputLedger::~InputLedger() = default;

Result<InputLedger> InputLedger::parse_table(std::span<const wire::LedgerUpdate> table,
                                             std::string_view cursor_key,
                                             std::size_t max_entry_count) {
  InputLedger ledger(cursor_key, max_entry_count);
  TRAFMAT_TRY(ledger.state_->merge_values(table, true));
  ledger.state_->table = LedgerTable(cursor_key);  // The log has these values already.
  return ledger;
}

std::vector<wire::LedgerUpdate> InputLedger::take_updates() { return state_->table.take_updates(); }

bool InputLedger::has_updates() const { return state_->table.has_updates(); }

Status InputLedger::merge_updates(std::span<const wire::LedgerUpdate> updates) {
  TRAFMAT_TRY(state_->merge_values(updates, false));
  state_->evict_excess_values();
  return {};
}

const InputLedger::Entries& InputLedger::get_entries() const { return state_->entries; }

const LedgerEntry* InputLedger::find_entry(EntryId id) const {
  const auto entry = state_->entries.find(id);
  return entry == state_->entries.end() ? nullptr : entry->second.get();
}

const LedgerEntry* InputLedger::find_unchanged_file(const FileStatus& status) const {
  const auto is_same_version = [&](const FileIdentity& file) {
    return file.status.id == status.id && file.status.has_same_version(status) &&
           file.status.change_time == status.change_time;
  };
  for (const auto& [id, entry] : state_->entries) {
    if (entry->is_closed && std::ranges::any_of(entry->files, is_same_version)) {
      return entry.get();
    }
  }
  return nullptr;
}

bool InputLedger::has_first_key(const RecordKey& key) const {
  return std::ranges::any_of(
      state_->entries, [&](const auto& element) { return element.second->first_key.matches(key); });
}

bool InputLedger::overlaps_other_input(EntryId id, const CaptureRange& period,
                                       const std::optional<ClockOffset>& offset,
                                       const std::optional<StreamOrigin>& origin) const {
  const LedgerEntry* own_entry = find_entry(id);
  for (const auto& [other_id, entry] : state_->entries) {
    if (other_id == id || entry->is_hdr ||
        (own_entry != nullptr && own_entry->contains_entry(*entry))) {
      continue;
    }
    for (const auto& [interface, ranges] : entry->ranges) {
      for (const CaptureRange& stored_range : ranges.get_ranges()) {
        const CaptureRange range =
            origin ? add_path_delay(stored_range, *entry, *origin) : stored_range;
        // The offsets can be those to two leaders with different clocks.
        if (range.intersects(period) || entry->convert_range(range, offset).intersects(period)) {
          return true;
        }
      }
    }
  }
  return state_->horizon.intersects(period);
}

CaptureTime InputLedger::get_max_capture_time(CaptureTime limit) const {
  CaptureTime max_time = 0;
  const auto include_ranges = [&](const CaptureRanges& ranges) {
    for (const CaptureRange& range : ranges.get_ranges()) {
      if (range.begin <= limit) {
        max_time = std::max(max_time, std::min(range.end, limit));
      }
    }
  };
  include_ranges(state_->horizon);
  for (const auto& [id, entry] : state_->entries) {
    for (const auto& [interface, ranges] : entry->ranges) {
      include_ranges(ranges);
    }
  }
  return max_time;
}

EntryId InputLedger::choose_entry_id(const RecordKey& first_key, std::uint64_t salt) const {
  // Successive ids need no further hash, however many entries have this first key.
  EntryId id = state_->table.compute_key(
      fmt::format("entry {} {} {}", first_key.time, first_key.hash, salt));
  while (state_->entries.contains(id)) {
    ++id;
  }
  return id;
}

void InputLedger::put_entry(LedgerEntry entry) {
  TRAFMAT_CHECK(entry.id != 0 && !LedgerTable::is_writer_key(entry.id));
  entry.revision = state_->revision + 1;
  state_->store_entry(std::move(entry));
  state_->evict_excess_values();
}

void InputLedger::remove_entry(EntryId id) { state_->remove_entry(id); }

void InputLedger::put_boundary_keys(EntryId id, BoundaryKeys keys) {
  state_->store_boundary_keys(id, state_->revision + 1, std::move(keys));
  state_->evict_excess_values();
}

std::shared_ptr<const BoundaryKeys> InputLedger::find_boundary_keys(EntryId id) const {
  const auto keys = state_->boundaries.find(id);
  const LedgerEntry* entry = find_entry(id);
  const bool is_current = keys != state_->boundaries.end() && entry != nullptr &&
                          keys->second->record_count == entry->chain.record_count;
  return is_current ? keys->second : nullptr;
}

std::uint64_t InputLedger::get_cut_width() const {
  std::uint64_t cut_width = 0;
  for (const auto& [id, keys] : state_->boundaries) {
    cut_width = std::max(cut_width, keys->cut_width);
  }
  return cut_width;
}

const CaptureRanges& InputLedger::get_horizon() const { return state_->horizon; }

void InputLedger::extend_horizon(const CaptureRange& range) {
  const CaptureRanges earlier_horizon = state_->horizon;
  state_->horizon.add_range(range);
  if (state_->horizon != earlier_horizon) {
    state_->store_horizon();
  }
}

std::int64_t InputLedger::get_hdr_horizon() const { return state_->hdr_horizon; }

std::int64_t InputLedger::get_undigested_hdr_horizon() const {
  return state_->evicted_inputs.has_forgotten_hdr_input() ? state_->hdr_horizon
                                                          : state_->undigested_hdr_horizon;
}

void InputLedger::extend_hdr_horizon(std::int64_t modification_time) {
  if (modification_time > state_->undigested_hdr_horizon) {
    state_->undigested_hdr_horizon = modification_time;
    state_->hdr_horizon = std::max(state_->hdr_horizon, modification_time);
    state_->store_horizon();
  }
}

const EvictedInputs& InputLedger::get_evicted_inputs() const { return state_->evicted_inputs; }

bool InputLedger::is_evicted_file(const FileStatus& status) const {
  return state_->evicted_inputs.has_file_mark(state_->compute_file_mark("evicted", status));
}

std::int64_t InputLedger::get_watermark(const std::string& directory) const {
  return state_->get_watermark(state_->table.compute_key("directory " + directory));
}

void InputLedger::set_watermark(const std::string& directory, std::int64_t change_time) {
  const std::uint64_t directory_hash = state_->table.compute_key("directory " + directory);
  if (state_->get_watermark(directory_hash) != change_time) {
    state_->set_watermark(directory_hash, change_time);
  }
}

std::string InputLedger::get_exporter_snapshot(InputFormat format) const {
  const auto snapshot = state_->exporter_snapshots.find(static_cast<std::uint32_t>(format));
  return snapshot == state_->exporter_snapshots.end()
             ? std::string()
             : SnapshotParts{snapshot->second.state(), snapshot->second.extension()}.join_parts();
}

void InputLedger::set_exporter_snapshot(InputFormat format, std::string_view snapshot) {
  TRAFMAT_CHECK(snapshot.size() <= kMaxExporterSnapshotBytes);
  if (snapshot == get_exporter_snapshot(format)) {
    return;
  }
  wire::LedgerExporterSnapshot message;
  message.set_input_format(static_cast<std::uint32_t>(format));
  message.set_capture_time(
      std::max(state_->newest_capture_time,
               state_->exporter_snapshots[message.input_format()].capture_time()));
  const auto [base, extension] = SnapshotParts::split_snapshot(snapshot);
  message.set_state(std::string(base));
  message.set_extension(std::string(extension));
  state_->merge_exporter_snapshot(message);
}

bool InputLedger::record_refusal(std::uint64_t id) { return state_->add_refusals({&id, 1}); }

bool InputLedger::has_refusal(std::uint64_t id) const {
  return std::ranges::count(state_->refusals.ids(), id) != 0;
}

void InputLedger::record_refused_file(const FileStatus& status) {
  std::ignore = record_refusal(state_->compute_file_mark("refused", status));
}

void InputLedger::record_accepted_file(const FileStatus& status) {
  if (is_refused_file(status)) {
    std::ignore = record_refusal(state_->compute_file_mark("accepted", status));
  }
}

bool InputLedger::is_refused_file(const FileStatus& status) const {
  return state_->has_file_mark("refused", status) && !state_->has_file_mark("accepted", status);
}

void InputLedger::record_contained_file(const FileStatus& status) {
  std::ignore = record_refusal(state_->compute_file_mark("contained", status));
}

bool InputLedger::is_contained_file(const FileStatus& status) const {
  return state_->has_file_mark("contained", status);
}

bool InputLedger::has_imported_legacy_inputs() const { return state_->has_imported_legacy_inputs; }

void InputLedger::mark_legacy_inputs_imported() { state_->store_legacy_import(); }

}  // namespace trafmat
