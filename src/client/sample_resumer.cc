#include "client/sample_resumer.h"

#include <algorithm>
#include <cstddef>
#include <functional>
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

std::size_t SampleResumer::Records::get_sequence_end_bytes() const {
  // A cursor with that many sequences has no data sources.
  constexpr std::size_t kExporterBytes = offsetof(SequenceEnd, datagram_id_digest);
  static_assert(SequenceRanges::kMaxNewestExporterCount * kExporterBytes <= kMaxSequenceBytes);
  return sequence_count * sizeof(SequenceEnd) > kMaxSequenceBytes ? kExporterBytes
                                                                  : sizeof(SequenceEnd);
}

bool SampleResumer::Cursor::precedes_capture(CaptureTime time) const {
  return records.last_time <= time ||
         records.last_time - time <= CaptureProfile::kMaxContinuousStep;
}

const SampleResumer::SequenceEnd* SampleResumer::Cursor::find_end(std::uint32_t id_digest) const {
  const auto end = std::ranges::find(sequence_ends, id_digest, &SequenceEnd::id_digest);
  return end != sequence_ends.end() ? &*end : nullptr;
}

const ExporterStates& SampleResumer::Cursor::get_states() const {
  if (!serialized_states.empty()) {
    exporter_states = parse_exporter_states(std::exchange(serialized_states, {}));
  }
  return exporter_states;
}

std::string SampleResumer::Cursor::get_state(std::uint32_t id_digest) const {
  const auto state = get_states().find(id_digest);
  return state != get_states().end() ? state->second : "";
}

class SampleResumer::CursorIndex final : public SampleIndex {
 public:
  // `serialized_cursors` is newest first. If a socket uses the index, `socket_start_time` is its
  // first_time, and its own cursors are left out.
  CursorIndex(const AnonymizationKey& key, const std::vector<std::string>& serialized_cursors,
              std::optional<CaptureTime> socket_start_time = std::nullopt)
      : key_(key), is_live_(socket_start_time.has_value()) {
    std::set<std::uint64_t> adopted_digests;
    for (const std::string& serialized : std::views::reverse(serialized_cursors)) {
      const std::optional<InputPosition> position = InputPosition::parse_bytes(serialized);
      if (std::optional<Cursor> cursor = parse_cursor(position)) {
        if (cursor->records.is_live != 0 && cursor->records.first_time == socket_start_time) {
          continue;
        }
        std::ranges::for_each(cursor->relay_pairs, [&](RelayPair pair) { merge_relays(pair); });
        adopted_digests.insert(cursor->records.adopted_digest);
        cursor->commit_index = cursors.size();
        const CaptureTime last_time = cursor->records.last_time;
        committed_cursors.push_back(&cursors.emplace(last_time, std::move(*cursor))->second);
      } else if (position && position->profile) {
        unsequenced_times_.emplace(position->profile->get_max_time(),
                                   position->profile->first_timestamp);
        if (position->version < InputPosition::kVersion) {
          earlier_release_end_times_.insert(position->profile->get_max_time());
        }
      }
    }
    adopted_digests.erase(0);
    adopted_digests = resolve_digest_sums(adopted_digests);
    for (Cursor& cursor : cursors | std::views::values) {
      resolve_relays(cursor);
      if (Records& records = cursor.records; adopted_digests.contains(records.digest)) {
        records.backlog = {.digest = records.backlog.held_count != 0 ? 0 : records.backlog.digest};
        records.next_loss = {};
      }
      for (const SequenceEnd& end : cursor.sequence_ends) {
        if (cursor.records.is_live != 0 && end.end != 0) {
          socket_ranges[{end.id_digest, end.begin}] = end.end;
        }
      }
    }
  }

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
    return has_socket_successor || find_unsequenced_time(next_time) > last_time
               ? Continuation::kWithoutBacklog
               : Continuation::kNone;
  }

  [[nodiscard]] std::string find_exporter_state(std::uint64_t exporter, std::uint32_t sequence,
                                                CaptureTime first_time) const override {
    const std::uint32_t id_digest = compute_id_digest(exporter);
    // A live input that began during an outage may have stored its sequences but no state.
    if (const Cursor* last = cached_index ? find_predecessor(id_digest, first_time) : nullptr;
        last != nullptr && last->records.is_live != 0 && !last->get_states().contains(id_digest)) {
      if (std::string state = cached_index->find_exporter_state(exporter, sequence, first_time);
          !state.empty()) {
        return state;
      }
    }
    const Cursor* latest = find_predecessor(first_time, [&](const Cursor& cursor) {
      return cursor.find_end(id_digest) != nullptr &&
             (cursor.records.is_live == 0 || cursor.get_states().contains(id_digest));
    });
    const Cursor* committed = find_last_committed(id_digest, first_time);
    for (const Cursor* cursor : {latest, committed}) {
      if (cursor != nullptr && sequence != 0 && cursor->find_end(id_digest)->end == sequence) {
        return cursor->get_state(id_digest);
      }
    }
    if (latest == nullptr || first_time > latest->records.last_time + kMaxStateAge) {
      return {};
    }
    const std::uint32_t end = latest->find_end(id_digest)->end;
    return end == 0 || measure_step(end, sequence) ? latest->get_state(id_digest) : "";
  }

  [[nodiscard]] std::optional<std::uint32_t> find_relay_group(
      std::uint64_t exporter) const override {
    const std::uint32_t id_digest = compute_id_digest(exporter);
    return relay_targets_.contains(id_digest) ? std::optional(id_digest) : std::nullopt;
  }

  [[nodiscard]] bool is_unsequenced_end(CaptureTime time) const override {
    return earlier_release_end_times_.contains(time);
  }

  [[nodiscard]] std::optional<std::string> find_switch_state(
      std::uint64_t switch_id, CaptureTime first_time) const override {
    const std::uint32_t id_digest = compute_id_digest(switch_id);
    const Cursor* cursor = find_predecessor(first_time, [&](const Cursor& other) {
      return other.get_states().contains(id_digest) ||
             other.get_states().size() == kMaxExporterStateCount;
    });
    if (cursor == nullptr || ((is_live_ || cursor->records.is_live != 0) &&
                              first_time > cursor->records.last_time + kMaxStateAge)) {
      return cached_index ? cached_index->find_switch_state(switch_id, first_time) : std::nullopt;
    }
    return cursor->get_state(id_digest);
  }

  [[nodiscard]] bool has_datagram(std::uint64_t hash, CaptureTime first_time) const override {
    const std::uint32_t digest = compute_short_digest(hash);
    const auto earlier_cursors =
        std::ranges::subrange(cursors.begin(), cursors.upper_bound(first_time)) |
        std::views::values | std::views::reverse |
        std::views::take(RecentDatagrams::Hashes().size());
    return digest != 0 && std::ranges::any_of(earlier_cursors, [&](const Cursor& cursor) {
             return cursor.records.first_time < first_time &&
                    std::ranges::count(cursor.records.datagram_digests, digest) != 0;
           });
  }

  [[nodiscard]] std::optional<std::uint32_t> find_end_after_gap(
      std::uint64_t exporter, std::uint32_t sequence, CaptureTime first_time) const override {
    const std::uint32_t id_digest = compute_id_digest(exporter);
    const Cursor* cursor = find_predecessor(id_digest, first_time);
    const auto has_sequence = [&](const Gap& gap) {
      return gap.id_digest == id_digest && sequence - gap.begin < gap.size &&
             measure_step(sequence, cursor->find_end(id_digest)->end).value_or(0) != 0;
    };
    return cursor != nullptr && std::ranges::any_of(cursor->records.gaps, has_sequence)
               ? std::optional(cursor->find_end(id_digest)->end)
               : std::nullopt;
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

  // Returns the newest capture that has the sequence and does not begin at `first_time`, or null.
  [[nodiscard]] const Cursor* find_last_committed(std::uint32_t id_digest,
                                                  CaptureTime first_time) const {
    for (const Cursor* cursor : std::views::reverse(committed_cursors)) {
      if (cursor->records.is_live == 0 && cursor->records.first_time != first_time &&
          cursor->find_end(id_digest) != nullptr) {
        return cursor;
      }
    }
    return nullptr;
  }

  // Returns the end of the last capture before `first_time` that release 0.2.0 sent, or that was
  // buffered without a session, or 0. It may have continued any sequence.
  [[nodiscard]] CaptureTime find_unsequenced_time(CaptureTime first_time) const {
    for (const auto& [last_time, other_first_time] : std::views::reverse(unsequenced_times_)) {
      if (last_time <= first_time && other_first_time < first_time) {
        return last_time;
      }
    }
    return 0;
  }

  [[nodiscard]] std::uint32_t compute_short_digest(std::uint64_t hash) const {
    return hash != 0 ? static_cast<std::uint32_t>(compute_digest(key_, hash)) : 0;
  }

  // The result is the same for all known relays of an exporter.
  [[nodiscard]] std::uint32_t compute_id_digest(std::uint64_t id) const {
    const auto [entry, is_new] = id_digests_.try_emplace(id);
    if (is_new) {
      entry->second = resolve_relay(compute_short_digest(id));
    }
    return entry->second;
  }

  // That of a data source is the sum of its sub-agent's and of a digest of its number.
  [[nodiscard]] std::uint32_t compute_range_digest(const SequenceRange& range) const {
    return compute_id_digest(range.datagram_range_id) +
           compute_id_digest(range.id - range.datagram_range_id);
  }

  std::multimap<CaptureTime, Cursor> cursors;    // By last_time.
  std::vector<const Cursor*> committed_cursors;  // The same ones, oldest first.
  // The ends by id_digest and begin. A socket that begins at the end of a capture continues it,
  // even if the clocks of the two disagree.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> socket_ranges;
  std::shared_ptr<const SampleIndex> cached_index;  // Of set_cached_index().

 private:
  // After a longer gap, the missing messages may have changed the templates and rates, and a switch
  // may sample other ports.
  static constexpr CaptureTime kMaxStateAge = 900 * kMicrosecondsPerSecond;

  // Returns the digests of the cursors that give one of `sums`, alone or with another one.
  [[nodiscard]] std::set<std::uint64_t> resolve_digest_sums(
      const std::set<std::uint64_t>& sums) const {
    std::set<std::uint64_t> digests;
    for (const Cursor* cursor : committed_cursors) {
      if (!cursor->records.compute_unstated_loss().is_empty()) {
        digests.insert(cursor->records.digest);
      }
    }
    std::set<std::uint64_t> terms = sums;
    for (const std::uint64_t sum : sums) {
      if (!digests.contains(sum)) {
        std::ranges::copy_if(digests, std::inserter(terms, terms.end()),
                             [&](std::uint64_t digest) { return digests.contains(sum - digest); });
      }
    }
    return terms;
  }

  // Returns the latest input before `first_time` that satisfies `predicate`, or null.
  [[nodiscard]] const Cursor* find_predecessor(
      CaptureTime first_time, const std::function<bool(const Cursor&)>& predicate) const {
    for (const Cursor& cursor : cursors | std::views::values | std::views::reverse) {
      if (cursor.records.first_time < first_time && cursor.precedes_capture(first_time) &&
          predicate(cursor)) {
        return &cursor;
      }
    }
    return nullptr;
  }

  [[nodiscard]] const Cursor* find_predecessor(std::uint32_t id_digest,
                                               CaptureTime first_time) const {
    return find_predecessor(
        first_time, [&](const Cursor& cursor) { return cursor.find_end(id_digest) != nullptr; });
  }

  [[nodiscard]] std::uint32_t resolve_relay(std::uint32_t id_digest) const {
    for (auto entry = relay_targets_.find(id_digest);
         entry != relay_targets_.end() && entry->second != id_digest;
         entry = relay_targets_.find(id_digest)) {
      id_digest = entry->second;
    }
    return id_digest;
  }

  void merge_relays(RelayPair pair) {
    const std::uint32_t first = resolve_relay(pair[0]);
    const std::uint32_t second = resolve_relay(pair[1]);
    relay_targets_[first] = relay_targets_[second] = std::min(first, second);
  }

  // Makes `cursor` use the results of compute_id_digest(), and keep the last end of each sequence.
  void resolve_relays(Cursor& cursor) const {
    if (relay_targets_.empty()) {
      return;
    }
    std::map<std::uint32_t, SequenceEnd> ends;
    for (SequenceEnd end : cursor.sequence_ends) {
      const std::uint32_t exporter =
          end.datagram_id_digest != 0 ? end.datagram_id_digest : end.id_digest;
      const std::uint32_t offset = resolve_relay(exporter) - exporter;
      end.id_digest += offset;
      end.datagram_id_digest += end.datagram_id_digest != 0 ? offset : 0;
      if (SequenceEnd& kept = ends.try_emplace(end.id_digest, end).first->second;
          measure_step(kept.end, end.end)) {
        kept = end;
      }
    }
    cursor.sequence_ends.clear();
    std::ranges::copy(ends | std::views::values, std::back_inserter(cursor.sequence_ends));
    for (Gap& gap : cursor.records.gaps) {
      gap.id_digest = resolve_relay(gap.id_digest);
    }
    ExporterStates states;
    for (const auto& [id_digest, state] : cursor.get_states()) {
      states.emplace(resolve_relay(id_digest), state);
    }
    cursor.exporter_states = std::move(states);
  }

  AnonymizationKey key_;
  bool is_live_;
  mutable std::map<std::uint64_t, std::uint32_t> id_digests_;  // Results of compute_id_digest().
  std::map<std::uint32_t, std::uint32_t> relay_targets_;       // None exceeds its key.
  std::multimap<CaptureTime, CaptureTime> unsequenced_times_;  // The last and the first.
  std::set<CaptureTime> earlier_release_end_times_;
};

SampleResumer::SampleResumer(const AnonymizationKey& key, const std::vector<std::string>& cursors,
                             const SamplePosition& position, bool replays)
    : key_(key),
      feed_index_(std::make_shared<CursorIndex>(
          key, cursors, position.is_live ? std::optional(position.first_time) : std::nullopt)),
      index_(replays ? std::make_shared<CursorIndex>(key, std::vector<std::string>())
                     : feed_index_) {
  cursor_.records.first_digest = compute_digest(key_, position.first_hash);
  cursor_.records.first_time = position.first_time;
  for (const Cursor* cursor : index_->committed_cursors) {
    if (cursor->records.first_digest == cursor_.records.first_digest) {
      earlier_reads_.emplace(cursor->records.count, *cursor);
      max_record_count_ =
          std::max(max_record_count_, cursor->has_headers ? cursor->records.count : 0);
    }
  }
  select_sequence_ends(position.first_time);
}

void SampleResumer::set_recorded_ranges(const std::vector<SequenceRange>& ranges) {
  for (const SequenceRange& range : ranges) {
    recorded_ends_[index_->compute_range_digest(range)] = range.is_end_known ? range.end : 0;
  }
}

void SampleResumer::select_sequence_ends(CaptureTime first_time) {
  const CaptureTime unsequenced_time = index_->find_unsequenced_time(first_time);
  std::set<std::uint32_t> socket_exporters;  // Of the sockets after `cursor`.
  // The latest input that has a sequence decides. One that omits some may have any data source
  // and, at the limit of exporters, any exporter.
  for (const Cursor& cursor : index_->cursors | std::views::values | std::views::reverse) {
    const bool has_same_start = cursor.records.first_digest == cursor_.records.first_digest;
    const bool precedes = !has_same_start && cursor.precedes_capture(first_time);
    if (cursor.records.last_time < unsequenced_time) {
      break;
    }
    // Unlike a later capture, a later socket has not stated the gap before it.
    if (cursor.records.is_live != 0 && !precedes && cursor.records.first_time > first_time) {
      continue;
    }
    for (const SequenceEnd& end : cursor.sequence_ends) {
      if (has_omitted_sequences_ && end.datagram_id_digest != 0) {
        continue;
      }
      if ((precedes || has_same_start) && !recorded_states_.contains(end.id_digest)) {
        recorded_states_.emplace(end.id_digest, cursor.get_state(end.id_digest));
      }
      if (cursor.records.is_live != 0) {
        socket_exporters.insert(end.id_digest);
      }
      if (sequence_ends_.contains(end.id_digest)) {
        continue;
      }
      std::optional<SequenceEnd>& selected_end = sequence_ends_[end.id_digest];
      // A socket's cursor omits the data sources, so their earlier ends are outdated.
      if (const SequenceEnd* exporter = cursor.find_end(end.datagram_id_digest);
          exporter != nullptr &&
          (socket_exporters.contains(exporter->id_digest) ||
           index_->socket_ranges.contains({exporter->id_digest, exporter->end}))) {
        outdated_exporters_.insert(exporter->id_digest);
        continue;
      }
      selected_end = precedes && end.end != 0 ? std::optional(end) : std::nullopt;
      recorded_ends_[end.id_digest] =
          precedes || has_same_start ? std::optional(end.end) : std::nullopt;
      if (cursor.records.is_live != 0) {
        live_exporters_.insert(end.id_digest);
      } else if (const Cursor* committed = index_->find_last_committed(end.id_digest, first_time);
                 committed != nullptr && committed->commit_index > cursor.commit_index &&
                 committed->precedes_capture(first_time) && !has_same_start) {
        const SequenceEnd& committed_end = *committed->find_end(end.id_digest);
        if (committed_end.end != 0 && measure_step(end.end, committed_end.end)) {
          committed_ends_.emplace(end.id_digest, committed_end);
        }
      }
    }
    has_omitted_sequences_ |= cursor.records.has_omitted_sequences != 0;
    if (cursor.records.sequence_count == SequenceRanges::kMaxNewestExporterCount) {
      truncated_cursor_digest_ =
          precedes ? std::optional(cursor.records.first_digest) : std::nullopt;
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
}

void SampleResumer::select_ends_before_clock_step(const SequenceRange& range) {
  const std::uint32_t id_digest = index_->compute_id_digest(range.id);
  const CaptureTime first_time = cursor_.records.first_time;
  const Cursor* committed = index_->find_last_committed(id_digest, first_time);
  if (committed == nullptr || committed->precedes_capture(first_time) || !earlier_reads_.empty() ||
      index_->find_unsequenced_time(UINT64_MAX) != 0) {
    return;
  }
  const SequenceEnd& exporter = *committed->find_end(id_digest);
  // With a shorter uptime, this capture may instead precede a restart of the sub-agent.
  const CaptureTime uptime = exporter.drop_count * (kMicrosecondsPerSecond / 1000);
  const auto has_later_end = [&](const Cursor* cursor) {
    const SequenceEnd* end = cursor->find_end(id_digest);
    return end != nullptr && measure_step(exporter.end, end->end).value_or(0) != 0;
  };
  if (range.first_uptime_ms < exporter.drop_count ||
      uptime <= committed->records.last_time - first_time ||
      !measure_step(exporter.end, range.begin) ||
      (has_pending_capture_ && range.begin != exporter.end) ||
      std::ranges::any_of(index_->committed_cursors, has_later_end)) {
    return;
  }
  for (const SequenceEnd& end : committed->sequence_ends) {
    if (end.end != 0 && (end.id_digest == id_digest || end.datagram_id_digest == id_digest)) {
      sequence_ends_[end.id_digest] = end;
    }
  }
}

void SampleResumer::select_backlog(std::set<std::uint64_t>& capture_digests) {
  capture_digests.insert(cursor_.records.first_digest);
  if (truncated_cursor_digest_ && capture_digests.contains(*truncated_cursor_digest_)) {
    truncated_cursor_digest_.reset();  // The decoder has all exporters of that capture.
  }
  const Records* newest = nullptr;
  const Records* latest = nullptr;
  for (const Cursor* cursor : feed_index_->committed_cursors) {
    if (cursor->records.is_live == 0) {
      newest = &cursor->records;
      latest = latest == nullptr || newest->last_time >= latest->last_time ? newest : latest;
    }
  }
  if (newest == nullptr) {
    return;
  }
  for (const Records* records : {latest, newest}) {
    if (records->compute_unstated_loss().is_empty()) {
      continue;
    }
    if (capture_digests.contains(records->first_digest)) {
      recorded_loss_ = records->compute_unstated_loss();
      if (records == latest && records->first_digest != cursor_.records.first_digest) {
        continued_records_ = *records;
      }
    } else if (records->digest != 0 &&
               // Once this capture is committed, no later one examines `newest`.
               (records != latest || records->first_time < cursor_.records.first_time)) {
      // Captures that overlap can have the same gaps.
      std::erase_if(adopted_records_,
                    [&](const Records& later) { return later.first_time <= records->last_time; });
      adopted_records_.push_back(*records);
    }
  }
}

void SampleResumer::set_cached_index(std::shared_ptr<const SampleIndex> index) {
  index_->cached_index = std::move(index);
}

std::shared_ptr<const SampleIndex> SampleResumer::get_index() const { return index_; }

bool SampleResumer::is_earlier_read(const InputPosition& end) const {
  const std::optional<Cursor> cursor = parse_cursor(end);
  return cursor && cursor->records.first_digest == cursor_.records.first_digest;
}

bool SampleResumer::has_record_digests(const InputPosition& end) {
  const std::optional<Cursor> cursor = parse_cursor(end);
  return cursor && cursor->records.is_live == 0;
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
        committed_ends_.erase(end.id_digest);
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
  records.sequence_count = static_cast<std::uint16_t>(position.newest_ranges.size());
  records.relay_count = static_cast<std::uint16_t>(position.relay_ids.size());
  has_headers_ = position.header_count != 0;
  records.backlog = position.backlog;
  records.next_loss = position.next_loss;
  records.has_inherited_backlog |= position.inherited_loss.is_empty() ? 0 : 1;
  records.has_omitted_sequences = position.has_omitted_ranges ? 1 : 0;
  records.has_decoded_last_fragment = position.has_decoded_last_fragment ? 1 : 0;
  cursor_.sequence_ends.clear();
  for (const SequenceRange& range : position.newest_ranges) {
    cursor_.sequence_ends.push_back(
        {index_->compute_range_digest(range), range.begin, range.is_end_known ? range.end : 0,
         index_->compute_id_digest(range.datagram_range_id), range.drops.sampler_count,
         range.datagram_range_id != 0 ? range.drops.last_drop_count : range.last_uptime_ms});
  }
  cursor_.exporter_states.clear();
  for (const auto& [id, state] : position.exporter_states) {
    cursor_.exporter_states.emplace(index_->compute_id_digest(id), state);
  }
  cursor_.relay_pairs.clear();
  for (const auto& [relay_id, id] : position.relay_ids) {
    cursor_.relay_pairs.push_back(
        {index_->compute_short_digest(relay_id), index_->compute_short_digest(id)});
  }
  std::ranges::transform(position.newest_gaps, records.gaps.begin(),
                         [&](const SequenceRanges::Gap& gap) {
                           return Gap{index_->compute_id_digest(gap.id), gap.begin, gap.size};
                         });
  newest_hashes_ = position.newest_hashes;
  PacketLoss loss;
  if (!adopted_records_.empty() &&
      earlier_reads_.lower_bound(records.count) == earlier_reads_.end()) {
    records.adopted_digest = 0;
    for (const Records& adopted : std::exchange(adopted_records_, {})) {
      records.adopted_digest += adopted.digest;
      loss += adopted.compute_unstated_loss();
    }
    continued_records_.reset();
  } else if (continued_records_) {
    // The source states that loss, and a cursor that ends earlier does not supersede its cursor.
    records.adopted_digest =
        records.last_time < continued_records_->last_time ? continued_records_->digest : 0;
  }
  for (const SequenceRange& range : position.new_ranges) {
    if (range.unit == SequenceRange::Unit::kDatagram) {
      if (!datagram_gaps_.contains(range.id)) {
        select_ends_before_clock_step(range);
      }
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
    loss += measure_omitted_exporter(range);
  }
  return loss;
}

std::string SampleResumer::serialize_cursor(bool is_within_read) {
  Records records = cursor_.records;
  records.digest = is_within_read ? 0 : records.digest;
  std::ranges::transform(newest_hashes_, records.datagram_digests.begin(),
                         [&](std::uint64_t hash) { return index_->compute_short_digest(hash); });
  recorded_loss_ = records.compute_unstated_loss();
  std::string serialized(get_object_bytes(records));
  const std::size_t end_bytes = records.get_sequence_end_bytes();
  for (const SequenceEnd& end : cursor_.sequence_ends) {
    serialized += get_object_bytes(end).substr(0, end_bytes);
    recorded_ends_[end.id_digest] = end.end;
    recorded_states_[end.id_digest] = cursor_.get_state(end.id_digest);
  }
  for (const RelayPair& pair : cursor_.relay_pairs) {
    serialized += get_object_bytes(pair);
  }
  const std::size_t unused_bytes = kMaxSequenceBytes - (records.sequence_count * end_bytes);
  return serialized + serialize_exporter_states(cursor_.exporter_states,
                                                kMaxUncompressedStateBytes + unused_bytes);
}

bool SampleResumer::is_cursor_outdated() const {
  if (earlier_reads_.lower_bound(cursor_.records.count) != earlier_reads_.end()) {
    return false;
  }
  if (!recorded_loss_.is_empty() && recorded_loss_ != cursor_.records.compute_unstated_loss()) {
    return true;
  }
  return std::ranges::any_of(cursor_.sequence_ends, [&](const SequenceEnd& end) {
    if (const auto state = recorded_states_.find(end.id_digest);
        state != recorded_states_.end() && state->second != cursor_.get_state(end.id_digest)) {
      return true;
    }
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
  const std::size_t end_bytes = cursor.records.get_sequence_end_bytes();
  while (cursor.sequence_ends.size() < cursor.records.sequence_count &&
         reader.get_remaining().size() >= end_bytes) {
    std::array<std::uint8_t, sizeof(SequenceEnd)> padded_end{};
    std::ranges::copy(reader.read_bytes(end_bytes), padded_end.begin());
    cursor.sequence_ends.push_back(load_unaligned<SequenceEnd>(padded_end.data()));
  }
  while (cursor.relay_pairs.size() < cursor.records.relay_count &&
         reader.get_remaining().size() >= sizeof(RelayPair)) {
    cursor.relay_pairs.push_back(
        load_unaligned<RelayPair>(reader.read_bytes(sizeof(RelayPair)).data()));
  }
  cursor.serialized_states = as_string_view(reader.get_remaining());
  return cursor;
}

std::optional<SampleResumer::SequenceEnd> SampleResumer::find_sequence_end(
    const SequenceRange& range) const {
  const std::uint32_t id_digest = index_->compute_range_digest(range);
  if (const auto end = committed_ends_.find(id_digest);
      end != committed_ends_.end() && measure_step(end->second.end, range.begin)) {
    return end->second;
  }
  const auto entry = sequence_ends_.find(id_digest);
  return entry == sequence_ends_.end() ? std::nullopt : entry->second;
}

std::uint32_t SampleResumer::count_skipped_numbers(const SequenceRange& range) const {
  const std::uint32_t end = find_sequence_end(range).value_or(SequenceEnd{.end = range.begin}).end;
  return measure_step(end, range.begin).value_or(0);
}

PacketLoss SampleResumer::measure_omitted_exporter(const SequenceRange& range) {
  if (!truncated_cursor_digest_ || range.datagram_range_id != 0 ||
      sequence_ends_.contains(index_->compute_range_digest(range))) {
    return {};
  }
  truncated_cursor_digest_.reset();
  return {.unknown_loss_count = 1};
}

PacketLoss SampleResumer::measure_sample_gap(const SequenceRange& range) {
  const std::uint32_t missing_count = count_skipped_numbers(range);
  std::uint64_t max_count = UINT64_MAX;
  if (range.datagram_range_id != 0) {
    DatagramGap& gap = datagram_gaps_[range.datagram_range_id];
    gap.reported_sources.insert(index_->compute_range_digest(range));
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
  const std::uint32_t id_digest = index_->compute_id_digest(range.id);
  const auto is_unreported_source = [&](const std::optional<SequenceEnd>& end) {
    return end && end->datagram_id_digest == id_digest &&
           !gap.reported_sources.contains(end->id_digest);
  };
  const bool may_lack_samples =
      gap.missing_count != 0 &&
      (has_omitted_sequences_ || live_exporters_.contains(id_digest) ||
       (!gap.is_measured &&
        (outdated_exporters_.contains(id_digest) ||
         std::ranges::any_of(sequence_ends_ | std::views::values, is_unreported_source))));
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

bool has_sample_gap(const AnonymizationKey& key, const std::vector<std::string>& cursors,
                    const SamplePosition& position, bool replays) {
  return !SampleResumer(key, cursors, position, replays).advance_to(position).is_empty();
}

}  // namespace trafmat
