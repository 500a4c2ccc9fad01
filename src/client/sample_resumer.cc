#include "client/sample_resumer.h"

#include <algorithm>
#include <ranges>
#include <type_traits>

namespace trafmat {
namespace {

template <typename T>
std::string_view get_object_bytes(const T& object) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&object), sizeof(object)};
}

}  // namespace

SampleResumer::SampleResumer(const AnonymizationKey& key, const std::vector<std::string>& cursors,
                             const SamplePosition& position)
    : key_(key) {
  cursor_.records.first_digest = compute_digest(position.first_hash);
  const auto has_same_start = [&](const Cursor& cursor) {
    return cursor.records.first_digest == cursor_.records.first_digest;
  };
  std::multimap<CaptureTime, Cursor> captures;  // By last_time.
  for (const std::string& serialized : std::views::reverse(cursors)) {
    const std::optional<Cursor> cursor = parse_cursor(InputPosition::parse_bytes(serialized));
    if (!cursor) {
      continue;
    }
    captures.emplace(cursor->records.last_time, *cursor);
    if (has_same_start(*cursor)) {
      earlier_reads_.emplace(cursor->records.count, *cursor);
      max_record_count_ =
          std::max(max_record_count_, cursor->has_headers ? cursor->records.count : 0);
    }
  }
  // The latest capture that has a sequence decides. One that omits some may have any of them.
  for (const Cursor& cursor : captures | std::views::values | std::views::reverse) {
    const bool precedes =
        !has_same_start(cursor) &&
        cursor.records.last_time <= position.first_time + CaptureProfile::kMaxContinuousStep;
    for (const SequenceEnd& end : cursor.sequence_ends) {
      sequence_ends_.emplace(end.id_digest,
                             precedes && end.end != 0 ? std::optional(end) : std::nullopt);
    }
    if (cursor.records.has_omitted_sequences != 0) {
      has_omitted_sequences_ = true;
      break;
    }
  }
}

bool SampleResumer::is_earlier_read(const InputPosition& end) const {
  const std::optional<Cursor> cursor = parse_cursor(end);
  return cursor && cursor->records.first_digest == cursor_.records.first_digest;
}

std::vector<SampleResumePoint> SampleResumer::make_resume_points() {
  std::vector<SampleResumePoint> points;
  for (const Cursor& cursor : earlier_reads_ | std::views::values) {
    const auto confirm_position = [this, &cursor](const SamplePosition& position) {
      // A capture of which nothing could be decoded is sent once its templates are known.
      if (compute_digest(position.hash) != cursor.records.digest ||
          (!cursor.has_headers && !match_ && position.header_count != 0)) {
        return false;
      }
      match_ = {position.record_count, position.header_count,
                cursor.records.has_inherited_backlog != 0 ? PacketLoss{} : position.inherited_loss};
      cursor_.records.has_inherited_backlog = cursor.records.has_inherited_backlog;
      return true;
    };
    points.push_back({cursor.records.count, cursor.records.backlog, cursor.records.next_loss,
                      cursor.records.has_decoded_last_fragment != 0, confirm_position});
  }
  return points;
}

PacketLoss SampleResumer::advance_to(const SamplePosition& position) {
  Records& records = cursor_.records;
  records.count = position.record_count;
  records.digest = compute_digest(position.hash);
  records.last_time = position.last_time;
  records.backlog = position.backlog;
  records.next_loss = position.next_loss;
  records.has_inherited_backlog |= position.inherited_loss.is_empty() ? 0 : 1;
  records.has_omitted_sequences = position.has_omitted_ranges ? 1 : 0;
  records.has_decoded_last_fragment = position.has_decoded_last_fragment ? 1 : 0;
  cursor_.sequence_ends.clear();
  for (const SequenceRange& range : position.newest_ranges) {
    cursor_.sequence_ends.push_back({compute_id_digest(range.id),
                                     range.is_end_known ? range.end : 0,
                                     compute_id_digest(range.datagram_range_id),
                                     range.is_regular ? range.last_drop_count : kUnknownDropCount});
  }
  PacketLoss loss;
  for (const SequenceRange& range : position.new_ranges) {
    if (range.unit == SequenceRange::Unit::kDatagram) {
      datagram_gaps_[range.id].missing_count = count_skipped_numbers(range);
    } else {
      (range.is_begin_final ? loss : records.next_loss) += measure_sample_gap(range) +=
          measure_drops(range);
    }
  }
  for (const SequenceRange& range : position.new_ranges) {
    if (range.unit == SequenceRange::Unit::kDatagram) {
      (range.is_begin_final ? loss : records.next_loss) += measure_datagram_gap(range);
    }
  }
  return loss;
}

std::string SampleResumer::serialize_cursor(bool is_within_read) const {
  Records records = cursor_.records;
  records.digest = is_within_read ? 0 : records.digest;
  std::string serialized(get_object_bytes(records));
  for (const SequenceEnd& end : cursor_.sequence_ends) {
    serialized += get_object_bytes(end);
  }
  return serialized;
}

std::optional<SampleResumer::Cursor> SampleResumer::parse_cursor(
    const std::optional<InputPosition>& position) {
  if (!position || position->sample_cursor.size() < sizeof(Records)) {
    return std::nullopt;
  }
  const ByteSpan bytes = as_byte_span(position->sample_cursor);
  Cursor cursor{.records = load_unaligned<Records>(bytes.data()),
                .has_headers = position->header_count != 0};
  for (std::size_t offset = sizeof(Records); offset + sizeof(SequenceEnd) <= bytes.size();
       offset += sizeof(SequenceEnd)) {
    cursor.sequence_ends.push_back(load_unaligned<SequenceEnd>(&bytes[offset]));
  }
  return cursor;
}

std::uint64_t SampleResumer::compute_digest(std::uint64_t hash) const {
  return load_unaligned<std::uint64_t>(derive_key(key_, get_object_bytes(hash)).data());
}

std::uint32_t SampleResumer::compute_id_digest(std::uint64_t id) const {
  return static_cast<std::uint32_t>(compute_digest(id));
}

std::optional<SampleResumer::SequenceEnd> SampleResumer::find_sequence_end(
    const SequenceRange& range) const {
  const auto entry = sequence_ends_.find(compute_id_digest(range.id));
  return entry == sequence_ends_.end() ? std::nullopt : entry->second;
}

std::uint32_t SampleResumer::count_skipped_numbers(const SequenceRange& range) const {
  const std::uint32_t end = find_sequence_end(range).value_or(SequenceEnd{.end = range.begin}).end;
  const std::uint32_t count = range.begin - end;
  return count > (range.begin < end ? kMaxWrappingGap : INT32_MAX) ? 0 : count;
}

PacketLoss SampleResumer::measure_sample_gap(const SequenceRange& range) {
  const std::uint32_t missing_count = count_skipped_numbers(range);
  std::uint64_t max_count = UINT64_MAX;
  if (range.datagram_range_id != 0) {
    DatagramGap& gap = datagram_gaps_[range.datagram_range_id];
    gap.reported_sources.insert(compute_id_digest(range.id));
    max_count = range.weight != 0 ? gap.missing_count * kMaxSamplesPerDatagram : 0;
    gap.is_measured |= missing_count != 0 && max_count != 0;
  }
  if (missing_count == 0 || max_count == 0) {
    return {};
  }
  return range.is_measurable && range.weight != 0 && missing_count <= max_count
             ? PacketLoss{std::uint64_t{missing_count} * range.weight}
             : PacketLoss{.unknown_loss_count = 1};
}

PacketLoss SampleResumer::measure_datagram_gap(const SequenceRange& range) {
  const DatagramGap& gap = datagram_gaps_[range.id];
  const std::uint32_t id_digest = compute_id_digest(range.id);
  const auto is_unreported_source = [&](const std::optional<SequenceEnd>& end) {
    return end && end->datagram_id_digest == id_digest &&
           !gap.reported_sources.contains(end->id_digest);
  };
  const bool may_lack_samples =
      gap.missing_count != 0 &&
      (has_omitted_sequences_ ||
       (!gap.is_measured &&
        std::ranges::any_of(sequence_ends_ | std::views::values, is_unreported_source)));
  return {.unknown_loss_count = may_lack_samples ? 1U : 0U};
}

PacketLoss SampleResumer::measure_drops(const SequenceRange& range) {
  const std::optional<SequenceEnd> end = find_sequence_end(range);
  if (!end || end->drop_count == kUnknownDropCount || !range.is_regular || range.weight == 0) {
    return {};
  }
  const std::uint32_t increase = range.first_drop_count - end->drop_count;
  const std::uint32_t skipped_count = count_skipped_numbers(range);
  // An agent may number the samples that it drops.
  const bool is_continued =
      range.begin == end->end || skipped_count == increase ||
      (skipped_count != 0 && datagram_gaps_[range.datagram_range_id].missing_count != 0);
  if (increase == 0 || increase > INT32_MAX || !is_continued) {
    return {};
  }
  return range.is_measurable ? PacketLoss{std::uint64_t{increase} * range.weight}
                             : PacketLoss{.unknown_loss_count = 1};
}

}  // namespace trafmat
