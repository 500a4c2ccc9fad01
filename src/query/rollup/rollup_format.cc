#include "query/rollup/rollup_format.h"

#include <algorithm>

#include "protocol/checkpoint_totals.h"
#include "protocol/conversions.h"
#include "query/query_wire.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kTrafficRecordBytes = std::size_t{48} << 10;
constexpr UnixMicros kMaxTime = UnixMicros{1} << 60;
constexpr UnixMicros kMicrosPerMillisecond = 1000;

Error make_format_error(std::string_view field) {
  return make_error(ErrorCode::kCorrupt, "a rollup has an invalid {} for format_version={}", field,
                    kFormatVersion);
}

template <typename Message>
Result<Message> parse_message(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.format_version() != kFormatVersion) {
    return make_format_error("encoding");
  }
  return message;
}

template <typename Message>
void encode_loss(const PacketLoss& loss, Message& message) {
  message.set_lost_packet_count(loss.packet_count);
  message.set_unknown_loss_count(loss.unknown_loss_count);
  message.set_unobserved_microseconds(loss.unobserved_microseconds);
}

template <typename Message>
PacketLoss decode_loss(const Message& message) {
  return {message.lost_packet_count(), message.unknown_loss_count(),
          message.unobserved_microseconds()};
}

wire::RollupTraffic encode_traffic(const RollupTraffic& traffic) {
  wire::RollupTraffic message;
  const bool has_bytes = std::ranges::any_of(
      traffic.series, [](const SeriesPoint& point) { return point.bytes != 0; });
  for (UnixMicros previous = 0; const SeriesPoint& point : traffic.series) {
    const UnixMicros time = point.time / kMicrosPerMillisecond;
    message.add_series_time_deltas(time - std::exchange(previous, time));
    message.add_series_packets(point.packets);
    if (has_bytes) {
      message.add_series_bytes(point.bytes);
    }
  }
  for (std::size_t index = 0; index < kRankingCount; ++index) {
    if (traffic.rankings[index] != BoundedRanking{}) {
      message.add_rankings(encode_ranking(traffic.rankings[index], index).SerializeAsString());
    }
  }
  return message;
}

Result<RollupTraffic> decode_traffic(const wire::RollupTraffic& message, RankingMask rankings) {
  const bool has_bytes = !message.series_bytes().empty();
  if (message.series_time_deltas_size() != message.series_packets_size() ||
      (has_bytes && message.series_bytes_size() != message.series_packets_size())) {
    return make_format_error("series");
  }
  RollupTraffic traffic;
  traffic.series.reserve(message.series_packets_size());
  UnixMicros time = 0;
  for (int index = 0; index < message.series_packets_size(); ++index) {
    const std::uint64_t delta = message.series_time_deltas(index);
    if (std::cmp_greater(delta, (kMaxTime - time) / kMicrosPerMillisecond)) {
      return make_format_error("series time");
    }
    time += static_cast<UnixMicros>(delta) * kMicrosPerMillisecond;
    traffic.series.push_back(
        {time, message.series_packets(index), has_bytes ? message.series_bytes(index) : 0});
  }
  wire::RankingKey key;
  wire::BoundedRanking ranking;
  for (const std::string& bytes : message.rankings()) {
    if (!key.ParseFromString(bytes)) {
      return make_format_error("ranking");
    }
    if (key.axis() >= kAxes.size() || !is_rollup_prefix_length(key.prefix_length()) ||
        key.weight() > static_cast<std::uint32_t>(Weight::kBytes)) {
      continue;
    }
    const std::size_t index = get_ranking_index(kAxes[key.axis()], key.prefix_length(),
                                                static_cast<Weight>(key.weight()));
    if (!rankings[index]) {
      continue;
    }
    if (!ranking.ParseFromString(bytes)) {
      return make_format_error("ranking");
    }
    TRAFMAT_ASSIGN(traffic.rankings[index], decode_ranking(ranking));
  }
  return traffic;
}

wire::RollupLink encode_link(const RollupLink& link) {
  wire::RollupLink message;
  message.set_tier(static_cast<std::uint32_t>(link.tier));
  message.set_from(link.time.from);
  message.set_duration(link.time.to - link.time.from);
  message.set_sequence(link.sequence);
  message.set_oldest_sequence(link.oldest_sequence);
  return message;
}

Result<RollupLink> decode_link(const wire::RollupLink& message) {
  if (message.tier() > static_cast<std::uint32_t>(RollupTier::kDirectory) || message.from() < 0 ||
      message.from() > kMaxTime || message.duration() > kMaxTime) {
    return make_format_error("link");
  }
  return RollupLink{static_cast<RollupTier>(message.tier()),
                    {message.from(), message.from() + static_cast<UnixMicros>(message.duration())},
                    message.sequence(),
                    message.oldest_sequence()};
}

wire::RollupLink encode_child(const RollupChild& child) {
  wire::RollupLink link = encode_link(child.link);
  wire::RollupPeaks& message = *link.mutable_peaks();
  for (const Peak& peak : child.peaks.peaks.values) {
    *message.add_peaks() = encode_peak(peak, link.from());
  }
  message.set_cut_count(child.peaks.peaks.cut_count);
  message.set_skipped_cut_count(child.peaks.peaks.skipped_cut_count);
  message.set_late_cut_count(child.peaks.late_cut_count);
  message.set_lengthless_cut_count(child.peaks.lengthless_cut_count);
  *message.mutable_valid_bytes() = encode_peak(child.peaks.peaks.valid_bytes, link.from());
  for (const auto& [peak, upper_bound] : child.peaks.prefixes) {
    *message.add_prefix_peaks() = encode_peak(peak, link.from());
    message.add_prefix_peak_errors(upper_bound - peak.get_represented_value());
  }
  return link;
}

Result<RollupChild> decode_child(const wire::RollupLink& link) {
  const wire::RollupPeaks& message = link.peaks();
  const auto is_valid = [](const wire::Peak& peak) {
    return -kMaxTime < peak.from_offset() && peak.from_offset() < kMaxTime &&
           0 <= peak.duration() && peak.duration() < kMaxTime;
  };
  if (std::cmp_less(message.peaks_size(), kPeakMetrics.size()) ||
      !is_valid(message.valid_bytes()) ||
      message.prefix_peak_errors_size() != message.prefix_peaks_size() ||
      !std::all_of(message.peaks().begin(), message.peaks().end(), is_valid) ||
      !std::all_of(message.prefix_peaks().begin(), message.prefix_peaks().end(), is_valid)) {
    return make_format_error("list of peaks");
  }
  RollupChild child{.peaks = {.peaks = {.cut_count = message.cut_count(),
                                        .skipped_cut_count = message.skipped_cut_count()},
                              .late_cut_count = message.late_cut_count(),
                              .lengthless_cut_count = message.lengthless_cut_count()}};
  TRAFMAT_ASSIGN(child.link, decode_link(link));
  for (int index = 0; Peak & peak : child.peaks.peaks.values) {
    peak = decode_peak(message.peaks(index++), link.from());
  }
  child.peaks.peaks.valid_bytes = decode_peak(message.valid_bytes(), link.from());
  for (int index = 0; index < std::min<int>(message.prefix_peaks_size(), kPrefixPeakCount);
       ++index) {
    const Peak peak = decode_peak(message.prefix_peaks(index), link.from());
    child.peaks.prefixes[index] = {
        peak, peak.get_represented_value() + message.prefix_peak_errors(index)};
  }
  return child;
}

wire::RollupHead encode_head(const RollupHead& head) {
  wire::RollupHead message;
  *message.mutable_link() = encode_child({head.link, head.peaks});
  for (const auto& [feed, rollup] : head.feeds) {
    wire::RollupTotals& entry = *message.add_feeds() = to_wire(rollup.totals);
    entry.set_feed(feed);
    entry.set_traffic_distance(head.link.sequence - rollup.traffic_sequence);
  }
  *message.mutable_traffic() = encode_traffic(head.traffic);
  for (const RollupChild& child : head.children) {
    *message.add_children() = encode_child(child);
  }
  if (head.deferred_cut) {
    *message.mutable_deferred_cut() = to_wire(*head.deferred_cut);
  }
  return message;
}

Result<RollupHead> decode_head(const wire::RollupHead& message, std::uint64_t sequence,
                               RankingMask rankings) {
  TRAFMAT_ASSIGN(const RollupChild self, decode_child(message.link()));
  RollupHead head{.link = self.link, .peaks = self.peaks};
  if (head.link.sequence != sequence) {
    return make_format_error("sequence");
  }
  for (const wire::RollupTotals& entry : message.feeds()) {
    if (entry.traffic_distance() > sequence) {
      return make_format_error("traffic_distance");
    }
    head.feeds[entry.feed()] = {from_wire(entry), sequence - entry.traffic_distance()};
  }
  TRAFMAT_ASSIGN(head.traffic, decode_traffic(message.traffic(), rankings));
  for (const wire::RollupLink& entry : message.children()) {
    TRAFMAT_ASSIGN(const RollupChild child, decode_child(entry));
    // A descent therefore ends after one read per tier.
    if (child.link.tier >= head.link.tier || child.link.sequence >= sequence) {
      return make_format_error("child");
    }
    head.children.push_back(child);
  }
  if (message.has_deferred_cut()) {
    head.deferred_cut = from_wire(message.deferred_cut());
  }
  return head;
}

wire::RollupRecord create_record() {
  wire::RollupRecord message;
  message.set_format_version(kFormatVersion);
  return message;
}

}  // namespace

wire::RollupTotals to_wire(const RollupTotals& totals) {
  wire::RollupTotals message;
  message.set_valid_packets(totals.valid_packets);
  message.set_represented_packets(totals.represented_packets);
  message.set_ranked_packets(totals.ranked_packets);
  message.set_length_packets(totals.length_packets);
  message.set_valid_bytes(totals.valid_bytes);
  message.set_represented_bytes(totals.represented_bytes);
  encode_loss(totals.loss, message);
  *message.mutable_skipped_counts() = encode_skipped_counts(totals.skipped);
  message.set_min_sampling_rate(totals.min_sampling_rate);
  message.set_max_sampling_rate(totals.max_sampling_rate);
  return message;
}

RollupTotals from_wire(const wire::RollupTotals& message) {
  return {message.valid_packets(),     message.represented_packets(),
          message.ranked_packets(),    message.length_packets(),
          message.valid_bytes(),       message.represented_bytes(),
          decode_loss(message),        message.min_sampling_rate(),
          message.max_sampling_rate(), decode_skipped_counts(message.skipped_counts())};
}

wire::BoundedRanking encode_ranking(const BoundedRanking& ranking, std::size_t index) {
  wire::BoundedRanking message;
  message.set_axis(get_ranking_axis(index));
  message.set_prefix_length(get_ranking_prefix_length(index));
  message.set_weight(static_cast<std::uint32_t>(get_ranking_weight(index)));
  message.set_max_unlisted_value(ranking.max_unlisted_value);
  const bool has_error = std::ranges::any_of(
      ranking.entries, [](const BoundedValue& entry) { return entry.max_error != 0; });
  for (std::uint32_t previous = 0; const BoundedValue& entry : ranking.entries) {
    const std::uint32_t prefix = entry.address >> (32 - message.prefix_length());
    message.add_prefix_deltas(prefix - std::exchange(previous, prefix));
    message.add_values(entry.value);
    if (has_error) {
      message.add_max_errors(entry.max_error);
    }
  }
  return message;
}

Result<BoundedRanking> decode_ranking(const wire::BoundedRanking& message) {
  const int size = message.values_size();
  if (message.prefix_length() == 0 || message.prefix_length() > 32 ||
      message.prefix_deltas_size() != size ||
      (!message.max_errors().empty() && message.max_errors_size() != size)) {
    return make_format_error("ranking");
  }
  BoundedRanking ranking{.max_unlisted_value = message.max_unlisted_value()};
  ranking.entries.reserve(size);
  std::uint64_t prefix = 0;
  for (int index = 0; index < size; ++index) {
    prefix += message.prefix_deltas(index);
    if (prefix >> message.prefix_length() != 0 ||
        (index > 0 && message.prefix_deltas(index) == 0)) {
      return make_format_error("ranked address");
    }
    ranking.entries.push_back({static_cast<std::uint32_t>(prefix << (32 - message.prefix_length())),
                               message.values(index),
                               message.max_errors().empty() ? 0 : message.max_errors(index)});
  }
  return ranking;
}

std::vector<std::string> encode_rollup(Rollup& rollup, std::uint64_t first_sequence) {
  RollupHead& head = rollup.head;
  std::vector<std::string> payloads;
  wire::RollupRecord record = create_record();
  std::size_t record_bytes = 0;
  for (auto& [feed, entry] : head.feeds) {
    entry.traffic_sequence = first_sequence + payloads.size();
    if (head.feeds.size() == 1) {
      break;
    }
    wire::RollupTraffic& traffic = *record.add_feeds() = encode_traffic(rollup.feed_traffic[feed]);
    traffic.set_feed(feed);
    record_bytes += traffic.ByteSizeLong();
    // An interval is seldom read, so it saves a record.
    if (record_bytes >= kTrafficRecordBytes ||
        (feed == head.feeds.rbegin()->first && head.link.tier != RollupTier::kInterval)) {
      payloads.push_back(std::exchange(record, create_record()).SerializeAsString());
      record_bytes = 0;
    }
  }
  head.link.sequence = first_sequence + payloads.size();
  if (head.children.empty()) {
    head.link.oldest_sequence = first_sequence;
  }
  *record.mutable_head() = encode_head(head);
  payloads.push_back(record.SerializeAsString());
  return payloads;
}

std::string encode_empty_rollup_record() { return create_record().SerializeAsString(); }

Result<RollupRecord> decode_rollup_record(std::string_view payload, std::uint64_t sequence,
                                          std::span<const FeedId> feeds, RankingMask rankings) {
  TRAFMAT_ASSIGN(const auto message, parse_message<wire::RollupRecord>(payload));
  RollupRecord record;
  if (message.has_head()) {
    TRAFMAT_ASSIGN(record.head, decode_head(message.head(), sequence, rankings));
  }
  for (const wire::RollupTraffic& entry : message.feeds()) {
    if (std::ranges::binary_search(feeds, entry.feed())) {
      TRAFMAT_ASSIGN(record.feed_traffic[entry.feed()], decode_traffic(entry, rankings));
    }
  }
  return record;
}

std::string encode_rollup_state(const RollupState& state) {
  wire::RollupState message;
  message.set_format_version(kFormatVersion);
  message.set_begin_time(state.begin_time);
  message.set_next_time(state.next_time);
  message.set_expired_end(state.expired_end);
  for (const RollupLink& root : state.roots) {
    *message.add_roots() = encode_link(root);
  }
  for (const auto& [feed, cursor] : state.cursors) {
    wire::RollupCursor& entry = *message.add_cursors();
    entry.set_feed(feed);
    if (cursor.valid_end) {
      entry.set_valid_end(*cursor.valid_end);
    }
    if (cursor.pending_time) {
      entry.set_pending_time(*cursor.pending_time);
    }
    entry.set_epoch(cursor.epoch);
    encode_loss(cursor.loss, entry);
    *entry.mutable_skipped_counts() = encode_skipped_counts(cursor.skipped);
  }
  message.mutable_deferred_sequences()->Assign(state.deferred_sequences.begin(),
                                               state.deferred_sequences.end());
  message.set_spilled_deferred_sequence(state.spilled_deferred.sequence);
  message.set_spilled_deferred_count(state.spilled_deferred.count);
  *message.mutable_lost_periods() = encode_time_ranges(state.lost_periods);
  for (const TimeShift& shift : state.shifts) {
    message.mutable_shifted_intervals()->MergeFrom(encode_time_ranges({shift.intervals}));
    message.mutable_shifted_frame_times()->MergeFrom(encode_time_ranges({shift.frame_times}));
  }
  message.mutable_gauge_values()->Assign(state.gauges.begin(), state.gauges.end());
  return message.SerializeAsString();
}

Result<RollupState> decode_rollup_state(std::string_view checkpoint) {
  if (checkpoint.empty()) {
    return RollupState();
  }
  TRAFMAT_ASSIGN(const auto message, parse_message<wire::RollupState>(checkpoint));
  RollupState state{
      .begin_time = message.begin_time(),
      .next_time = message.next_time(),
      .expired_end = message.expired_end(),
      .spilled_deferred = {message.spilled_deferred_sequence(), message.spilled_deferred_count()},
      .lost_periods = decode_time_ranges(message.lost_periods())};
  for (const wire::RollupLink& entry : message.roots()) {
    TRAFMAT_ASSIGN(state.roots.emplace_back(), decode_link(entry));
  }
  for (const wire::RollupCursor& entry : message.cursors()) {
    state.cursors[entry.feed()] = {
        .valid_end = entry.has_valid_end() ? std::optional(entry.valid_end()) : std::nullopt,
        .pending_time =
            entry.has_pending_time() ? std::optional(entry.pending_time()) : std::nullopt,
        .epoch = entry.epoch(),
        .loss = decode_loss(entry),
        .skipped = decode_skipped_counts(entry.skipped_counts())};
  }
  const std::vector<TimeRange> intervals = decode_time_ranges(message.shifted_intervals());
  const std::vector<TimeRange> frame_times = decode_time_ranges(message.shifted_frame_times());
  for (std::size_t index = 0; index < std::min(intervals.size(), frame_times.size()); ++index) {
    state.shifts.push_back({intervals[index], frame_times[index]});
  }
  state.deferred_sequences.assign(message.deferred_sequences().begin(),
                                  message.deferred_sequences().end());
  std::copy_n(message.gauge_values().begin(),
              std::min<std::size_t>(message.gauge_values_size(), kPrefixPeakCount),
              state.gauges.begin());
  return state;
}

}  // namespace trafmat
