#include "collector/ledger/ledger_codec.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace trafmat {
namespace {

using RangeMessages = google::protobuf::RepeatedPtrField<wire::LedgerRanges>;

// InputLedger::choose_entry_id() counts up from at most 2^63.
constexpr EntryId kMaxEntryId = (EntryId{1} << 63) + UINT32_MAX;

Error make_field_error(std::string_view field) {
  return make_error(ErrorCode::kCorrupt, "the input ledger has a value with invalid {}", field);
}

void encode_interface_ranges(const InterfaceRanges& ranges, RangeMessages& messages) {
  for (const auto& [interface, interface_ranges] : ranges) {
    wire::LedgerRanges& message = *messages.Add();
    message.set_interface(interface);
    encode_ranges(interface_ranges, message);
  }
}

Result<InterfaceRanges> decode_interface_ranges(const RangeMessages& messages) {
  InterfaceRanges ranges;
  for (const wire::LedgerRanges& message : messages) {
    TRAFMAT_TRY(decode_ranges(message, ranges[static_cast<InterfaceId>(message.interface())]));
  }
  return ranges;
}

void encode_keys(std::span<const RecordKey> keys, wire::LedgerKeys& message) {
  CaptureTime previous_time = 0;
  for (const RecordKey& key : keys) {
    message.add_times(key.time - std::exchange(previous_time, key.time));
    message.add_hashes(key.hash);
    message.add_interfaces(key.interface);
  }
}

Result<std::vector<RecordKey>> decode_keys(const wire::LedgerKeys& message) {
  if (message.hashes_size() != message.times_size() ||
      message.interfaces_size() != message.times_size()) {
    return make_field_error("keys");
  }
  std::vector<RecordKey> keys;
  CaptureTime time = 0;
  for (int index = 0; index < message.times_size(); ++index) {
    time += message.times(index);
    keys.push_back(
        {time, message.hashes(index), static_cast<InterfaceId>(message.interfaces(index))});
  }
  if (!std::ranges::is_sorted(keys)) {
    return make_field_error("keys");
  }
  return keys;
}

void encode_file(const FileIdentity& file, wire::LedgerFile& message) {
  message.set_path(file.path);
  message.set_device_major(file.status.id.device_major);
  message.set_device_minor(file.status.id.device_minor);
  message.set_inode(file.status.id.inode);
  message.set_birth_seconds(file.status.id.birth_seconds);
  message.set_birth_nanoseconds(file.status.id.birth_nanoseconds);
  message.set_size(file.status.size);
  message.set_modification_time(file.status.modification_time);
  message.set_change_time(file.status.change_time);
}

FileIdentity decode_file(const wire::LedgerFile& message) {
  return {.path = message.path(),
          .status = {.id = {message.device_major(), message.device_minor(), message.inode(),
                            message.birth_seconds(), message.birth_nanoseconds()},
                     .size = message.size(),
                     .modification_time = message.modification_time(),
                     .change_time = message.change_time()}};
}

}  // namespace

void encode_ranges(const CaptureRanges& ranges, wire::LedgerRanges& message) {
  CaptureTime previous_end = 0;
  for (const CaptureRange& range : ranges.get_ranges()) {
    message.add_bounds(range.begin - std::exchange(previous_end, range.end));
    message.add_bounds(range.end - range.begin);
  }
}

Status decode_ranges(const wire::LedgerRanges& message, CaptureRanges& ranges) {
  if (message.bounds_size() % 2 != 0) {
    return make_field_error("ranges");
  }
  CaptureRange range;
  for (int index = 0; index < message.bounds_size(); index += 2) {
    if (__builtin_add_overflow(range.end, message.bounds(index), &range.begin) ||
        __builtin_add_overflow(range.begin, message.bounds(index + 1), &range.end)) {
      return make_field_error("ranges");
    }
    ranges.add_range(range);
  }
  return {};
}

void encode_entry(const LedgerEntry& entry, wire::LedgerEntry& message) {
  message.set_id(entry.id);
  message.set_revision(entry.revision);
  message.set_is_hdr(entry.is_hdr);
  message.set_is_closed(entry.is_closed);
  encode_keys({&entry.first_key, 1}, *message.mutable_first_key());
  message.set_record_count(entry.chain.record_count);
  message.set_digest(entry.chain.digest);
  message.mutable_prefix_digests()->Add(entry.chain.prefix_digests.begin(),
                                        entry.chain.prefix_digests.end());
  message.set_tail_digest(entry.tail_digest);
  message.set_has_lagging_records(entry.has_lagging_records);
  encode_interface_ranges(entry.ranges, *message.mutable_ranges());
  for (const FileIdentity& file : entry.files) {
    encode_file(file, *message.add_files());
  }
  message.mutable_stream_ids()->Add(entry.stream_ids.begin(), entry.stream_ids.end());
  if (entry.clock_offset) {
    message.mutable_clock_offset()->set_microseconds(entry.clock_offset->microseconds);
    message.mutable_clock_offset()->set_round_trip_microseconds(
        entry.clock_offset->round_trip_microseconds);
    message.mutable_clock_offset()->set_clock_id(entry.clock_offset->clock_id);
  }
  message.set_observation_point_id(entry.observation_point.id);
  message.set_observation_endpoint(entry.observation_point.endpoint);
  message.set_is_unfollowed_file(entry.is_unfollowed_file);
  CaptureTime previous_time = 0;
  for (const RecordKey& key : entry.tail_sample) {
    message.add_tail_times(
        static_cast<std::int64_t>(key.time - std::exchange(previous_time, key.time)));
    message.add_tail_hashes(key.hash);
  }
  message.set_header_count(entry.totals.header_count);
  message.set_lost_packet_count(entry.totals.recorded_loss.packet_count);
  message.set_unknown_loss_count(entry.totals.recorded_loss.unknown_loss_count);
  message.set_unobserved_microseconds(entry.totals.recorded_loss.unobserved_microseconds);
  message.set_is_interrupted(entry.totals.is_interrupted);
  message.set_digested_record_count(entry.record_digests.record_count);
  message.mutable_record_digests()->Add(entry.record_digests.digests.begin(),
                                        entry.record_digests.digests.end());
  message.set_decoder_note(entry.totals.decoder_note);
  for (const auto& [exporter, first, last] : entry.totals.exporter_ranges.ranges) {
    message.add_exporter_ranges(exporter);
    message.add_exporter_ranges(first);
    message.add_exporter_ranges(last);
  }
  for (const ContainedEntry& contained : entry.contained_entries) {
    message.add_contained_ids(contained.id);
    message.add_contained_record_counts(contained.record_count);
  }
  message.set_comparison_record_count(entry.comparison_record_count);
  message.set_legacy_cursor(entry.legacy_cursor);
  message.set_legacy_time(entry.legacy_time);
}

Result<LedgerEntry> decode_entry(const wire::LedgerEntry& message) {
  TRAFMAT_ASSIGN(const std::vector<RecordKey> first_keys, decode_keys(message.first_key()));
  if (message.id() == 0 || message.id() > kMaxEntryId || first_keys.size() != 1) {
    return make_field_error("id or first_key");
  }
  if (message.legacy_time() > INT64_MAX / 1000) {
    return make_field_error("legacy_time");
  }
  if (message.record_count() > INT64_MAX ||
      message.comparison_record_count() > message.record_count() ||
      std::cmp_greater(message.prefix_digests_size(), std::bit_width(message.record_count()))) {
    return make_field_error("record_count");
  }
  LedgerEntry entry{
      .id = message.id(),
      .revision = message.revision(),
      .is_hdr = message.is_hdr(),
      .is_closed = message.is_closed(),
      .first_key = first_keys.front(),
      .chain = {message.record_count(),
                message.digest(),
                {message.prefix_digests().begin(), message.prefix_digests().end()}},
      .tail_digest = message.tail_digest(),
      .has_lagging_records = message.has_lagging_records(),
      .record_digests = {message.digested_record_count(),
                         {message.record_digests().begin(), message.record_digests().end()}},
      .stream_ids = {message.stream_ids().begin(), message.stream_ids().end()},
      .observation_point = {message.observation_point_id(), message.observation_endpoint()},
      .is_unfollowed_file = message.is_unfollowed_file(),
      .totals = {message.header_count(),
                 {message.lost_packet_count(), message.unknown_loss_count(),
                  message.unobserved_microseconds()},
                 message.decoder_note(),
                 {},
                 message.is_interrupted()},
      .comparison_record_count = message.comparison_record_count(),
      .legacy_cursor = message.legacy_cursor(),
      .legacy_time = message.legacy_time()};
  for (int index = 0;
       index < std::min(message.contained_ids_size(), message.contained_record_counts_size());
       ++index) {
    entry.contained_entries.push_back(
        {message.contained_ids(index), message.contained_record_counts(index)});
  }
  if (message.tail_times_size() != message.tail_hashes_size()) {
    return make_field_error("tail_sample");
  }
  CaptureTime time = 0;
  for (int index = 0; index < message.tail_times_size(); ++index) {
    time += static_cast<CaptureTime>(message.tail_times(index));
    entry.tail_sample.push_back({time, message.tail_hashes(index)});
  }
  std::vector<ExporterRanges::Range>& exporter_ranges = entry.totals.exporter_ranges.ranges;
  for (int index = 0; index + 2 < message.exporter_ranges_size(); index += 3) {
    exporter_ranges.push_back({message.exporter_ranges(index), message.exporter_ranges(index + 1),
                               message.exporter_ranges(index + 2)});
  }
  if (!std::ranges::is_sorted(exporter_ranges, {}, &ExporterRanges::Range::exporter)) {
    return make_field_error("exporter_ranges");
  }
  TRAFMAT_ASSIGN(entry.ranges, decode_interface_ranges(message.ranges()));
  std::ranges::transform(message.files(), std::back_inserter(entry.files), decode_file);
  if (message.has_clock_offset()) {
    entry.clock_offset = {message.clock_offset().microseconds(),
                          message.clock_offset().round_trip_microseconds(),
                          message.clock_offset().clock_id()};
  }
  return entry;
}

void encode_boundary_keys(const BoundaryKeys& keys, wire::LedgerBoundaryKeys& message) {
  message.set_record_count(keys.record_count);
  encode_keys(keys.keys, *message.mutable_keys());
  encode_interface_ranges(keys.interior_ranges, *message.mutable_interior_ranges());
  message.set_cut_width(keys.cut_width);
}

Result<BoundaryKeys> decode_boundary_keys(const wire::LedgerBoundaryKeys& message) {
  BoundaryKeys keys{.record_count = message.record_count(), .cut_width = message.cut_width()};
  TRAFMAT_ASSIGN(keys.keys, decode_keys(message.keys()));
  TRAFMAT_ASSIGN(keys.interior_ranges, decode_interface_ranges(message.interior_ranges()));
  return keys;
}

}  // namespace trafmat
