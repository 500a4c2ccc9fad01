#include "query/query_wire.h"

#include <algorithm>

#include "protocol/checkpoint_totals.h"
#include "protocol/conversions.h"
#include "query/execute/wire_format.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kRecordFormatVersion = 3;

void encode_ranking(const Ranking& ranking, wire::QueryRanking& message) {
  for (const RankedAddress& entry : ranking) {
    message.add_addresses(entry.address);
    message.add_values(entry.value);
  }
}

Ranking decode_ranking(const wire::QueryRanking& message) {
  Ranking ranking(std::min(message.addresses_size(), message.values_size()));
  for (int index = 0; RankedAddress & entry : ranking) {
    entry = {message.addresses(index), message.values(index)};
    ++index;
  }
  return ranking;
}

template <int kSize>
std::array<std::uint64_t, kSize> decode_array(
    const google::protobuf::RepeatedField<std::uint64_t>& field) {
  std::array<std::uint64_t, kSize> values = {};
  std::copy_n(field.begin(), std::min(field.size(), kSize), values.begin());
  return values;
}

std::string encode_peak_span(const PeakSpan& span) {
  wire::PeakSpan message;
  message.set_from(span.time.from);
  message.set_to(span.time.to);
  message.set_height(span.height);
  message.set_children_version(span.children_version);
  message.set_cut_count(span.peaks.cut_count);
  message.set_skipped_cut_count(span.peaks.skipped_cut_count);
  for (const Peak& peak : span.peaks.values) {
    *message.add_peaks() = encode_peak(peak, span.time.from);
  }
  return message.SerializeAsString();
}

PeakSpan decode_peak_span(const wire::PeakSpan& message) {
  PeakSpan span{.time = {message.from(), message.to()},
                .height = message.height(),
                .children_version = message.children_version(),
                .peaks = {.cut_count = message.cut_count(),
                          .skipped_cut_count = message.skipped_cut_count()}};
  for (int index = 0; index < std::min<int>(message.peaks_size(), kPeakMetrics.size()); ++index) {
    span.peaks.values[index] = decode_peak(message.peaks(index), span.time.from);
  }
  return span;
}

Error make_format_error(std::uint64_t version) {
  return make_error(ErrorCode::kCorrupt,
                    "publisher record at sequence={} is not in a format_version up to {}",
                    version - 1, kRecordFormatVersion);
}

Result<PeakIndex> decode_peak_index(const google::protobuf::RepeatedPtrField<std::string>& field,
                                    std::uint64_t version) {
  PeakIndex index;
  for (const std::string& bytes : field) {
    wire::PeakSpan span;
    if (!span.ParseFromString(bytes)) {
      return make_format_error(version);
    }
    index.push_back(decode_peak_span(span));
  }
  return index;
}

Result<wire::PublisherRecord> parse_record(std::string_view bytes, std::uint64_t version) {
  wire::PublisherRecord message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.format_version() == 0 || message.format_version() > kRecordFormatVersion) {
    return make_format_error(version);
  }
  return message;
}

}  // namespace

wire::Frontier to_wire(const Frontier& frontier) {
  wire::Frontier message;
  message.set_version(frontier.version);
  message.set_time(frontier.time);
  message.set_id(frontier.id);
  *message.mutable_outages() = encode_time_ranges(frontier.outages);
  message.set_late_index_version(frontier.late_index_version);
  *message.mutable_deferred_intervals() = to_wire(frontier.deferred_intervals);
  message.mutable_gauge_values()->Assign(frontier.gauges.values.begin(),
                                         frontier.gauges.values.end());
  message.set_abandoned_interval_count(frontier.gauges.abandoned_interval_count);
  message.set_peak_index_version(frontier.peak_index_version);
  for (const FeedFrontier& feed : frontier.feeds) {
    wire::FeedFrontier& entry = *message.add_feeds();
    entry.set_feed(feed.feed);
    entry.set_sealed_end(feed.sealed_end);
    entry.set_open_valid_end(feed.open.valid_end);
    entry.set_open_sequence_end(feed.open.sequence_end);
    entry.set_open_time(feed.open.time);
    if (feed.open.totals) {
      *entry.mutable_open_totals() = to_wire(*feed.open.totals);
    }
    entry.set_join_offset(static_cast<std::int64_t>(feed.join_offset));
    entry.set_final_offset(static_cast<std::int64_t>(feed.final_offset));
    entry.set_unknown_membership_end(static_cast<std::int64_t>(feed.unknown_membership_end));
    entry.set_first_version(feed.first_version);
    entry.set_is_retired(feed.is_retired);
    entry.set_is_silent(feed.is_silent);
    entry.set_addition_time(feed.addition_time);
    entry.set_retirement_time(feed.retirement_time);
    entry.set_min_frame_time(feed.min_frame_time);
    if (feed.max_frame_time) {
      entry.set_max_frame_time(*feed.max_frame_time);
    }
    if (!feed.lost.empty()) {
      *entry.mutable_lost() = to_wire(feed.lost);
    }
    wire::FeedWatermark& watermark = *entry.mutable_watermark();
    watermark.set_valid_end(feed.watermark.valid_end);
    watermark.set_sequence_end(feed.watermark.sequence_end);
    watermark.set_time(feed.watermark.time);
    watermark.set_epoch(feed.watermark.epoch);
    watermark.set_is_lower_bound(feed.watermark.is_lower_bound);
  }
  for (const FeedRollback& rollback : frontier.rollbacks) {
    wire::FeedRollback& entry = *message.add_rollbacks();
    entry.set_feed(rollback.feed);
    *entry.mutable_valid() = to_wire(rollback.valid);
    entry.set_from(rollback.time.from);
    entry.set_to(rollback.time.to);
    entry.set_version(rollback.version);
    entry.set_epoch(rollback.epoch);
    entry.set_is_end_unknown(rollback.is_end_unknown);
  }
  message.mutable_truncation_versions()->Assign(frontier.truncation_versions.begin(),
                                                frontier.truncation_versions.end());
  for (int index = 0; index < kStoredLevelCount; ++index) {
    message.add_archived_window_counts(frontier.archived_window_counts[index]);
    message.add_now_summary_versions(frontier.now_summary_versions[index]);
  }
  return message;
}

FrontierPtr from_wire(const wire::Frontier& message) {
  Frontier frontier{
      .version = message.version(),
      .time = message.time(),
      .archived_window_counts = decode_array<kStoredLevelCount>(message.archived_window_counts()),
      .now_summary_versions = decode_array<kStoredLevelCount>(message.now_summary_versions()),
      .peak_index_version = message.peak_index_version(),
      .id = message.id(),
      .late_index_version = message.late_index_version(),
      .deferred_intervals = from_wire(message.deferred_intervals()),
      .gauges = {decode_array<kPeakMetrics.size()>(message.gauge_values()),
                 message.abandoned_interval_count()}};
  frontier.feeds.reserve(message.feeds_size());
  for (const wire::FeedFrontier& entry : message.feeds()) {
    frontier.feeds.push_back(
        {.feed = entry.feed(),
         .sealed_end = entry.sealed_end(),
         .open = {entry.open_valid_end(), entry.open_sequence_end(), entry.open_time(),
                  entry.has_open_totals() ? std::optional(from_wire(entry.open_totals()))
                                          : std::nullopt},
         .join_offset = static_cast<std::uint64_t>(entry.join_offset()),
         .final_offset = static_cast<std::uint64_t>(entry.final_offset()),
         .first_version = entry.first_version(),
         .is_retired = entry.is_retired(),
         .is_silent = entry.is_silent(),
         .addition_time = entry.addition_time(),
         .retirement_time = entry.retirement_time(),
         .min_frame_time = entry.min_frame_time(),
         .max_frame_time =
             entry.has_max_frame_time() ? std::optional(entry.max_frame_time()) : std::nullopt,
         .watermark = {entry.watermark().valid_end(), entry.watermark().sequence_end(),
                       entry.watermark().time(), entry.watermark().epoch(),
                       entry.watermark().is_lower_bound()},
         .unknown_membership_end = static_cast<std::uint64_t>(entry.unknown_membership_end()),
         .lost = from_wire(entry.lost())});
  }
  for (const wire::FeedRollback& entry : message.rollbacks()) {
    frontier.rollbacks.push_back({entry.feed(),
                                  from_wire(entry.valid()),
                                  {entry.from(), entry.to()},
                                  entry.version(),
                                  entry.epoch(),
                                  entry.is_end_unknown()});
  }
  frontier.outages = decode_time_ranges(message.outages());
  frontier.truncation_versions.assign(message.truncation_versions().begin(),
                                      message.truncation_versions().end());
  return std::make_shared<const Frontier>(std::move(frontier));
}

wire::CutSummary to_wire(const CutSummary& value) {
  wire::CutSummary message;
  for (const Window& window : value.windows) {
    wire::QueryWindow& entry = *message.add_windows();
    entry.set_feed(window.feed);
    *entry.mutable_valid() = to_wire(window.valid);
    *entry.mutable_sequences() = to_wire(window.sequences);
    entry.set_time_begin(window.time_begin);
    entry.set_time_end(window.time_end);
    entry.set_preceding_lost_packet_count(window.preceding_loss.packet_count);
    entry.set_preceding_unknown_loss_count(window.preceding_loss.unknown_loss_count);
    entry.set_preceding_unobserved_microseconds(window.preceding_loss.unobserved_microseconds);
    *entry.mutable_preceding_skipped_counts() = encode_skipped_counts(window.preceding_skipped);
    if (window.end_totals) {
      *entry.mutable_end_totals() = to_wire(*window.end_totals);
    }
  }
  const Summary& summary = value.summary;
  message.set_valid_packets(summary.valid_packets);
  message.set_unique_links(summary.unique_links);
  message.set_max_link_packets(summary.max_link_packets);
  if (summary.unique_sources && summary.unique_destinations) {
    message.set_unique_sources(*summary.unique_sources);
    message.set_unique_destinations(*summary.unique_destinations);
  }
  if (summary.valid_bytes) {
    message.set_valid_bytes(*summary.valid_bytes);
  }
  encode_ranking(summary.top_sources, *message.mutable_top_sources());
  encode_ranking(summary.top_destinations, *message.mutable_top_destinations());
  encode_ranking(summary.top_fan_out, *message.mutable_top_fan_out());
  encode_ranking(summary.top_fan_in, *message.mutable_top_fan_in());
  return message;
}

CutSummaryPtr from_wire(const wire::CutSummary& message) {
  CutSummary value{.summary = {.valid_packets = message.valid_packets(),
                               .unique_links = message.unique_links(),
                               .max_link_packets = message.max_link_packets(),
                               .top_sources = decode_ranking(message.top_sources()),
                               .top_destinations = decode_ranking(message.top_destinations()),
                               .top_fan_out = decode_ranking(message.top_fan_out()),
                               .top_fan_in = decode_ranking(message.top_fan_in())}};
  if (message.has_valid_bytes()) {
    value.summary.valid_bytes = message.valid_bytes();
  }
  if (message.has_unique_sources()) {
    value.summary.unique_sources = message.unique_sources();
    value.summary.unique_destinations = message.unique_destinations();
  }
  value.windows.reserve(message.windows_size());
  for (const wire::QueryWindow& entry : message.windows()) {
    value.windows.push_back(
        {entry.feed(),
         from_wire(entry.valid()),
         from_wire(entry.sequences()),
         entry.time_begin(),
         entry.time_end(),
         {entry.preceding_lost_packet_count(), entry.preceding_unknown_loss_count(),
          entry.preceding_unobserved_microseconds()},
         entry.has_end_totals() ? std::optional(from_wire(entry.end_totals())) : std::nullopt,
         decode_skipped_counts(entry.preceding_skipped_counts())});
  }
  return std::make_shared<const CutSummary>(std::move(value));
}

wire::CutSummaryRequest to_wire(const CutSummaryRequest& request) {
  wire::CutSummaryRequest message;
  *message.mutable_cut() = to_wire(request.cut);
  *message.mutable_options() = encode_query_options(request.options);
  message.set_requester(static_cast<std::uint32_t>(request.requester));
  message.set_is_merged_window(request.hint.is_merged_window);
  message.set_summary_version(request.hint.summary_version);
  return message;
}

Result<CutSummaryRequest> from_wire(const wire::CutSummaryRequest& message) {
  TRAFMAT_ASSIGN(QueryOptions options, decode_query_options(message.options()));
  return CutSummaryRequest{.cut = from_wire(message.cut()),
                           .options = std::move(options),
                           .requester = static_cast<Requester>(message.requester()),
                           .hint = {message.is_merged_window(), message.summary_version()}};
}

wire::Peak encode_peak(const Peak& peak, UnixMicros origin) {
  wire::Peak message;
  if (peak.value != 0) {
    message.set_value(peak.value);
    message.set_sampling_rate(peak.sampling_rate);
    message.set_address(peak.address);
    message.set_from_offset(peak.time.from - origin);
    message.set_duration(peak.time.to - peak.time.from);
  }
  return message;
}

Peak decode_peak(const wire::Peak& message, UnixMicros origin) {
  if (message.value() == 0) {
    return {};
  }
  const UnixMicros from = origin + message.from_offset();
  return {message.value(),
          message.sampling_rate(),
          message.address(),
          {from, from + message.duration()}};
}

wire::IntervalCut to_wire(const IntervalCut& cut) {
  wire::IntervalCut message;
  message.set_from(cut.time.from);
  message.set_to(cut.time.to);
  message.set_earliest_time(cut.earliest_time);
  message.set_rollback_version(cut.rollback_version);
  *message.mutable_cut() = to_wire(CutSummary{.windows = cut.windows});
  return message;
}

IntervalCut from_wire(const wire::IntervalCut& message) {
  return {{message.from(), message.to()},
          message.earliest_time(),
          message.rollback_version(),
          from_wire(message.cut())->windows};
}

LogRecord encode_publisher_record(const PublisherRecord& record) {
  const Frontier& frontier = *record.frontier;
  wire::PublisherRecord message;
  message.set_format_version(kRecordFormatVersion);
  *message.mutable_frontier() = to_wire(frontier);
  std::string checkpoint = message.SerializeAsString();
  message.clear_frontier();
  for (const FeedFrontier& feed : frontier.feeds) {
    if (feed.is_retired) {
      wire::FeedFrontier& entry = *message.mutable_frontier()->add_feeds();
      entry.set_feed(feed.feed);
      entry.set_is_retired(true);
    }
  }
  for (const CutSummaryPtr& summary : record.summaries) {
    message.add_summaries(to_wire(*summary).SerializeAsString());
  }
  for (const PeakSpan& span : record.peak_index) {
    message.add_peak_index(encode_peak_span(span));
  }
  for (const PeakSpan& span : record.late_index) {
    message.add_late_index(encode_peak_span(span));
  }
  for (const IntervalCut& cut : record.deferred_intervals) {
    *message.add_deferred_intervals() = to_wire(cut);
  }
  for (const auto& [feed, cursor] : record.peak_cursors) {
    wire::PeakCursor& entry = *message.add_peak_cursors();
    entry.set_feed(feed);
    entry.set_rollback_version(cursor.rollback_version);
    if (cursor.valid_end) {
      entry.set_valid_end(*cursor.valid_end);
    }
    if (cursor.pending_time) {
      entry.set_pending_time(*cursor.pending_time);
    }
  }
  return {{.sequences = {frontier.version - 1, frontier.version},
           .time = frontier.time,
           .checkpoint = std::move(checkpoint)},
          SharedBytes::from_string(message.SerializeAsString())};
}

Result<FrontierPtr> decode_frontier(std::string_view bytes, std::uint64_t version) {
  TRAFMAT_ASSIGN(const wire::PublisherRecord message, parse_record(bytes, version));
  return from_wire(message.frontier());
}

Result<PublisherRecord> decode_publisher_record(const LogRecord& record, bool is_complete) {
  const std::uint64_t version = record.metadata.sequences.end;
  const std::string_view payload = as_string_view(record.payload.span());
  const std::string_view checkpoint = record.metadata.checkpoint;
  PublisherRecord decoded;
  TRAFMAT_ASSIGN(decoded.frontier,
                 decode_frontier(checkpoint.empty() ? payload : checkpoint, version));
  if (is_complete) {
    TRAFMAT_ASSIGN(const wire::PublisherRecord message, parse_record(payload, version));
    for (const std::string& bytes : message.summaries()) {
      wire::CutSummary summary;
      if (!summary.ParseFromString(bytes)) {
        return make_format_error(version);
      }
      decoded.summaries.push_back(from_wire(summary));
    }
    TRAFMAT_ASSIGN(decoded.peak_index, decode_peak_index(message.peak_index(), version));
    TRAFMAT_ASSIGN(decoded.late_index, decode_peak_index(message.late_index(), version));
    for (const wire::IntervalCut& entry : message.deferred_intervals()) {
      decoded.deferred_intervals.push_back(from_wire(entry));
    }
    for (const wire::PeakCursor& entry : message.peak_cursors()) {
      decoded.peak_cursors[entry.feed()] = {
          entry.has_valid_end() ? std::optional(entry.valid_end()) : std::nullopt,
          entry.has_pending_time() ? std::optional(entry.pending_time()) : std::nullopt,
          entry.rollback_version()};
    }
  }
  return decoded;
}

}  // namespace trafmat
