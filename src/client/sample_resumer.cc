#include "client/sample_resumer.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <type_traits>

#include "capture/files/byte_reader.h"

namespace trafmat {
namespace {

template <typename T>
std::string_view get_object_bytes(const T& object) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&object), sizeof(object)};
}

std::uint64_t compute_digest(const AnonymizationKey& key, std::uint64_t hash) {
  return load_unaligned<std::uint64_t>(derive_key(key, get_object_bytes(hash)).data());
}

// Returns the sequence numbers between `end` and `begin`, or nullopt after a restart.
std::optional<std::uint32_t> measure_step(std::uint32_t end, std::uint32_t begin) {
  const std::uint32_t count = begin - end;
  return count > (begin < end ? kMaxWrappingGap : INT32_MAX) ? std::nullopt : std::optional(count);
}

}  // namespace

bool SampleResumer::Cursor::precedes_capture(CaptureTime time) const {
  return records.last_time <= time ||
         records.last_time - time <= CaptureProfile::kMaxContinuousStep;
}

const SampleResumer::SequenceEnd* SampleResumer::Cursor::find_end(std::uint32_t id_digest) const {
  const auto end = std::ranges::find(sequence_ends, id_digest, &SequenceEnd::id_digest);
  return end != sequence_ends.end() ? &*end : nullptr;
}

class SampleResumer::CursorIndex final : public SampleIndex {
 public:
  explicit CursorIndex(const AnonymizationKey& key) : key_(key) {}

  [[nodiscard]] Continuation find_continuation(const std::vector<SequenceRange>& exporters,
                                               CaptureTime last_time,
                                               CaptureTime next_time) const override {
    std::set<std::uint32_t> id_digests;
    if (!socket_ranges.empty() || cursors.upper_bound(last_time) != cursors.end()) {
      std::ranges::transform(
          exporters, std::inserter(id_digests, id_digests.end()),
          [&](const SequenceRange& range) { return compute_id_digest(range.id); });
    }
    if (const Cursor* successor = find_successor(id_digests, last_time, next_time)) {
      return successor->records.has_inherited_backlog != 0 ? Continuation::kWithBacklog
                                                           : Continuation::kWithoutBacklog;
    }
    const bool has_socket_successor =
        !socket_ranges.empty() && std::ranges::any_of(exporters, [&](const SequenceRange& range) {
          return socket_ranges.contains({compute_id_digest(range.id), range.end});
        });
    return has_socket_successor ? Continuation::kWithoutBacklog : Continuation::kNone;
  }

  [[nodiscard]] std::string find_exporter_state(std::uint64_t exporter, std::uint32_t sequence,
                                                CaptureTime first_time) const override {
    const std::uint32_t id_digest = compute_id_digest(exporter);
    for (const Cursor& cursor : cursors | std::views::values | std::views::reverse) {
      const SequenceEnd* end =
          cursor.records.first_time < first_time && cursor.precedes_capture(first_time)
              ? cursor.find_end(id_digest)
              : nullptr;
      if (end == nullptr) {
        continue;
      }
      const std::optional<std::uint32_t> step = measure_step(end->end, sequence);
      const bool is_recent = first_time <= cursor.records.last_time + kMaxStateAge;
      const bool is_continued = end->end == 0 ? is_recent : step == 0U || (step && is_recent);
      const auto state = cursor.exporter_states.find(id_digest);
      return is_continued && state != cursor.exporter_states.end() ? state->second : "";
    }
    return {};
  }

  // Returns the first input after `last_time` that has one of `id_digests` and precedes
  // `next_time`, or null.
  [[nodiscard]] const Cursor* find_successor(const std::set<std::uint32_t>& id_digests,
                                             CaptureTime last_time, CaptureTime next_time) const {
    const auto is_shared = [&](const SequenceEnd& end) {
      return id_digests.contains(end.id_digest);
    };
    for (auto entry = cursors.upper_bound(last_time);
         entry != cursors.end() && entry->second.precedes_capture(next_time); ++entry) {
      const Cursor& cursor = entry->second;
      if (cursor.records.first_time < next_time &&
          std::ranges::any_of(cursor.sequence_ends, is_shared)) {
        return &cursor;
      }
    }
    return nullptr;
  }

  std::multimap<CaptureTime, Cursor> cursors;  // By last_time.
  // The ends by id_digest and begin. A socket that begins at the end of a capture continues it,
  // even if the clocks of the two disagree.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> socket_ranges;

 private:
  // After a longer gap, the missing messages may have changed the templates and rates.
  static constexpr CaptureTime kMaxStateAge = 900 * kMicrosecondsPerSecond;

  [[nodiscard]] std::uint32_t compute_id_digest(std::uint64_t id) const {
    return static_cast<std::uint32_t>(compute_digest(key_, id));
  }

  AnonymizationKey key_;
};

SampleResumer::SampleResumer(const AnonymizationKey& key, const std::vector<std::string>& cursors,
                             const SamplePosition& position)
    : key_(key), index_(std::make_shared<CursorIndex>(key)) {
  cursor_.records.first_digest = compute_digest(key_, position.first_hash);
  const auto has_same_start = [&](const Cursor& cursor) {
    return cursor.records.first_digest == cursor_.records.first_digest;
  };
  for (const std::string& serialized : std::views::reverse(cursors)) {
    const std::optional<Cursor> cursor = parse_cursor(InputPosition::parse_bytes(serialized));
    if (!cursor) {
      continue;
    }
    index_->cursors.emplace(cursor->records.last_time, *cursor);
    for (const SequenceEnd& end : cursor->sequence_ends) {
      if (cursor->records.is_live != 0 && end.end != 0) {
        index_->socket_ranges[{end.id_digest, end.begin}] = end.end;
      }
    }
    if (has_same_start(*cursor)) {
      earlier_reads_.emplace(cursor->records.count, *cursor);
      max_record_count_ =
          std::max(max_record_count_, cursor->has_headers ? cursor->records.count : 0);
    }
  }
  // The latest input that has a sequence decides. One that omits some may have any of them.
  for (const Cursor& cursor : index_->cursors | std::views::values | std::views::reverse) {
    const bool precedes = !has_same_start(cursor) && cursor.precedes_capture(position.first_time);
    // Unlike a later capture, a later socket has not stated the gap before it.
    if (cursor.records.is_live != 0 && !precedes &&
        cursor.records.first_time > position.first_time) {
      continue;
    }
    for (const SequenceEnd& end : cursor.sequence_ends) {
      if (sequence_ends_.contains(end.id_digest)) {
        continue;
      }
      sequence_ends_[end.id_digest] = precedes && end.end != 0 ? std::optional(end) : std::nullopt;
      recorded_ends_[end.id_digest] =
          precedes || has_same_start(cursor) ? std::optional(end.end) : std::nullopt;
      if (cursor.records.is_live != 0) {
        live_exporters_.insert(end.id_digest);
      }
    }
    if (cursor.records.has_omitted_sequences != 0) {
      has_omitted_sequences_ = true;
      break;
    }
  }
  auto socket_ranges = index_->socket_ranges;
  for (auto& [id_digest, end] : sequence_ends_) {
    while (end && socket_ranges.contains({id_digest, end->end})) {
      end->end = socket_ranges.extract({id_digest, end->end}).mapped();
      live_exporters_.insert(id_digest);
    }
  }
  // A socket's cursor omits the data sources, so their ends are outdated.
  std::erase_if(sequence_ends_, [&](const auto& entry) {
    return entry.second && live_exporters_.contains(entry.second->datagram_id_digest);
  });
}

std::shared_ptr<const SampleIndex> SampleResumer::get_index() const { return index_; }

bool SampleResumer::is_earlier_read(const InputPosition& end) const {
  const std::optional<Cursor> cursor = parse_cursor(end);
  return cursor && cursor->records.first_digest == cursor_.records.first_digest;
}

std::vector<SampleResumePoint> SampleResumer::make_resume_points() {
  std::vector<SampleResumePoint> points;
  for (const Cursor& cursor : earlier_reads_ | std::views::values) {
    std::set<std::uint32_t> id_digests;
    std::ranges::transform(cursor.sequence_ends, std::inserter(id_digests, id_digests.end()),
                           &SequenceEnd::id_digest);
    const Cursor* successor =
        index_->find_successor(id_digests, cursor.records.last_time, UINT64_MAX);
    const auto confirm_position = [this, &cursor, is_newest = successor == nullptr](
                                      const SamplePosition& position) {
      // A capture of which nothing could be decoded is sent once its templates are known.
      if (compute_digest(key_, position.hash) != cursor.records.digest ||
          (!cursor.has_headers && !match_ && position.header_count != 0)) {
        return false;
      }
      match_ = {position.record_count, position.header_count,
                cursor.records.has_inherited_backlog != 0 ? PacketLoss{} : position.inherited_loss};
      cursor_.records.has_inherited_backlog = cursor.records.has_inherited_backlog;
      // The source reports only the sequences that first occur after this position.
      for (const SequenceEnd& end : cursor.sequence_ends) {
        sequence_ends_[end.id_digest] =
            end.end != 0 && is_newest ? std::optional(end) : std::nullopt;
      }
      return true;
    };
    points.push_back({cursor.records.count, cursor.records.backlog, cursor.records.next_loss,
                      cursor.records.has_decoded_last_fragment != 0,
                      successor != nullptr &&
                          successor->records.first_digest != cursor.records.first_digest &&
                          successor->records.has_inherited_backlog != 0,
                      confirm_position});
  }
  return points;
}

bool SampleResumer::continues_sequence(const SamplePosition& position) const {
  return std::ranges::any_of(position.new_ranges, [&](const SequenceRange& range) {
    const std::optional<SequenceEnd> end = find_sequence_end(range);
    return range.datagram_range_id == 0 && end && measure_step(end->end, range.begin);
  });
}

PacketLoss SampleResumer::advance_to(const SamplePosition& position) {
  Records& records = cursor_.records;
  records.count = position.record_count;
  records.digest = compute_digest(key_, position.hash);
  records.first_time = position.first_time;
  records.last_time = position.last_time;
  records.is_live = position.is_live ? 1 : 0;
  records.sequence_count = static_cast<std::uint32_t>(position.newest_ranges.size());
  has_headers_ = position.header_count != 0;
  records.backlog = position.backlog;
  records.next_loss = position.next_loss;
  records.has_inherited_backlog |= position.inherited_loss.is_empty() ? 0 : 1;
  records.has_omitted_sequences = position.has_omitted_ranges ? 1 : 0;
  records.has_decoded_last_fragment = position.has_decoded_last_fragment ? 1 : 0;
  cursor_.sequence_ends.clear();
  for (const SequenceRange& range : position.newest_ranges) {
    cursor_.sequence_ends.push_back({compute_id_digest(range.id), range.begin,
                                     range.is_end_known ? range.end : 0,
                                     compute_id_digest(range.datagram_range_id),
                                     range.drops.sampler_count, range.drops.last_drop_count});
  }
  cursor_.exporter_states.clear();
  for (const auto& [id, state] : position.exporter_states) {
    cursor_.exporter_states.emplace(compute_id_digest(id), state);
  }
  PacketLoss loss;
  for (const SequenceRange& range : position.new_ranges) {
    if (range.unit == SequenceRange::Unit::kDatagram) {
      const std::optional<SequenceEnd> end = find_sequence_end(range);
      DatagramGap& gap = datagram_gaps_[range.id];
      gap.missing_count = count_skipped_numbers(range);
      gap.has_restarted = end ? std::optional(!measure_step(end->end, range.begin)) : std::nullopt;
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

std::string SampleResumer::serialize_cursor(bool is_within_read) {
  Records records = cursor_.records;
  records.digest = is_within_read ? 0 : records.digest;
  std::string serialized(get_object_bytes(records));
  for (const SequenceEnd& end : cursor_.sequence_ends) {
    serialized += get_object_bytes(end);
    recorded_ends_[end.id_digest] = end.end;
  }
  static_assert(sizeof(StateHeader) == kExporterStateHeaderBytes);
  for (const auto& [id_digest, state] : cursor_.exporter_states) {
    serialized +=
        get_object_bytes(StateHeader{id_digest, static_cast<std::uint32_t>(state.size())});
    serialized += state;
  }
  return serialized;
}

bool SampleResumer::is_cursor_outdated() const {
  if (earlier_reads_.lower_bound(cursor_.records.count) != earlier_reads_.end()) {
    return false;
  }
  return std::ranges::any_of(cursor_.sequence_ends, [&](const SequenceEnd& end) {
    const auto recorded = recorded_ends_.find(end.id_digest);
    if (recorded == recorded_ends_.end()) {
      return !has_headers_ && cursor_.exporter_states.contains(end.id_digest);
    }
    return recorded->second && *recorded->second != end.end;
  });
}

std::optional<SampleResumer::Cursor> SampleResumer::parse_cursor(
    const std::optional<InputPosition>& position) {
  if (!position || position->sample_cursor.size() < sizeof(Records)) {
    return std::nullopt;
  }
  const ByteSpan bytes = as_byte_span(position->sample_cursor);
  Cursor cursor{.records = load_unaligned<Records>(bytes.data()),
                .has_headers = position->header_count != 0};
  ByteReader reader(bytes.subspan(sizeof(Records)));
  while (cursor.sequence_ends.size() < cursor.records.sequence_count &&
         reader.get_remaining().size() >= sizeof(SequenceEnd)) {
    cursor.sequence_ends.push_back(
        load_unaligned<SequenceEnd>(reader.read_bytes(sizeof(SequenceEnd)).data()));
  }
  while (reader.get_remaining().size() >= sizeof(StateHeader)) {
    const auto header = load_unaligned<StateHeader>(reader.read_bytes(sizeof(StateHeader)).data());
    cursor.exporter_states.emplace(header.id_digest,
                                   as_string_view(reader.read_bytes(header.byte_count)));
  }
  return cursor;
}

std::uint32_t SampleResumer::compute_id_digest(std::uint64_t id) const {
  const auto [entry, is_new] = id_digests_.try_emplace(id);
  if (is_new) {
    entry->second = static_cast<std::uint32_t>(compute_digest(key_, id));
  }
  return entry->second;
}

std::optional<SampleResumer::SequenceEnd> SampleResumer::find_sequence_end(
    const SequenceRange& range) const {
  const auto entry = sequence_ends_.find(compute_id_digest(range.id));
  return entry == sequence_ends_.end() ? std::nullopt : entry->second;
}

std::uint32_t SampleResumer::count_skipped_numbers(const SequenceRange& range) const {
  const std::uint32_t end = find_sequence_end(range).value_or(SequenceEnd{.end = range.begin}).end;
  return measure_step(end, range.begin).value_or(0);
}

PacketLoss SampleResumer::measure_sample_gap(const SequenceRange& range) {
  const std::uint32_t missing_count = count_skipped_numbers(range);
  std::uint64_t max_count = UINT64_MAX;
  if (range.datagram_range_id != 0) {
    DatagramGap& gap = datagram_gaps_[range.datagram_range_id];
    gap.reported_sources.insert(compute_id_digest(range.id));
    max_count = range.weight != 0
                    ? (gap.missing_count + range.leading_absent_count) * kMaxSamplesPerDatagram
                    : 0;
    gap.is_measured |= missing_count != 0 && max_count != 0;
  }
  if (missing_count == 0 || max_count == 0) {
    return {};
  }
  return range.is_uniform && range.is_regular && range.weight != 0 && missing_count <= max_count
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
      (has_omitted_sequences_ || live_exporters_.contains(id_digest) ||
       (!gap.is_measured &&
        std::ranges::any_of(sequence_ends_ | std::views::values, is_unreported_source)));
  return {.unknown_loss_count = may_lack_samples ? 1U : 0U};
}

PacketLoss SampleResumer::measure_drops(const SequenceRange& range) {
  const std::optional<SequenceEnd> end = find_sequence_end(range);
  if (!end || end->sampler_count != range.drops.sampler_count || range.weight == 0 ||
      datagram_gaps_[range.datagram_range_id].has_restarted.value_or(
          !measure_step(end->end, range.begin))) {
    return {};
  }
  const std::uint32_t increase = range.drops.first_drop_count - end->drop_count;
  if (increase == 0 || increase > INT32_MAX) {
    return {};
  }
  return range.is_uniform ? PacketLoss{std::uint64_t{increase} * range.weight}
                          : PacketLoss{.unknown_loss_count = 1};
}

}  // namespace trafmat
