#include "client/deleted_file.h"

#include <algorithm>

#include "client/sample_resumer.h"

namespace trafmat {
namespace {

// Passes the source and the headers of each read to `visit`, including the empty last one. Returns
// false if `visit` does, a read fails, or capture.remaining_stop_time is exhausted.
bool visit_reads(const LostCapture& capture, DecodeOptions options, const StopFlag& stop,
                 const auto& visit) {
  const StopFlag unset_stop = false;
  Input input = *capture.content;
  input.options = std::move(options);
  const auto source = input.open_source(unset_stop, ChecksumOrder::kAfterHeaders);
  while (source.ok() && *capture.remaining_stop_time > Duration::zero()) {
    const TimePoint start_time = Clock::now();
    const Result<std::span<const PacketHeader>> headers = (*source)->read_headers();
    if (!headers.ok() || !visit(**source, *headers)) {
      return false;
    }
    if (headers->empty()) {
      return true;
    }
    if (stop) {
      *capture.remaining_stop_time -= Clock::now() - start_time;
    }
  }
  return false;
}

}  // namespace

bool has_committed_packets(const LostCapture& capture, const InputPosition& end,
                           const FeedWriterStatus& session, const StopFlag& stop) {
  if (!capture.content) {
    return false;
  }
  DecodeOptions options = capture.content->options;
  options.earlier_steps = end.decoding_steps;
  InputCursor cursor(parse_cursor_key(session.cursor_key));
  PacketLoss trailing_loss;
  const auto advance_cursor = [&](HeaderSource& source, std::span<const PacketHeader> headers) {
    trailing_loss = source.take_loss();
    if (!headers.empty()) {
      cursor.advance_past(headers, source.get_timestamps());
    }
    return cursor.get_header_count() <= end.header_count;
  };
  if (!visit_reads(capture, std::move(options), stop, advance_cursor)) {
    return false;
  }
  const InputPosition position = cursor.compute_position();
  return position.has_same_headers(end) && position.tail_digests == end.tail_digests &&
         trailing_loss == end.trailing_loss;
}

bool has_committed_samples(const LostCapture& capture, const FeedWriterStatus& session,
                           const StopFlag& stop) {
  if (!capture.content) {
    return false;
  }
  // Only the records are compared, so the state of the exporters is not needed.
  DecodeOptions options = capture.content->options;
  options.sample_history.reset();
  options.allows_unknown_rate = true;
  std::optional<SampleResumer> resumer;
  std::shared_ptr<const SamplePosition> position;
  const auto update_position = [&](HeaderSource& source, std::span<const PacketHeader>) {
    position = source.get_sample_position();
    if (position && !resumer) {
      resumer.emplace(parse_cursor_key(session.cursor_key), session.input_cursors, *position);
    }
    return position && position->record_count <= resumer->get_max_record_count();
  };
  const auto is_complete = [&](const SampleResumePoint& point) {
    return point.record_count == position->record_count && point.next_loss.is_empty() &&
           (point.is_backlog_delivered || point.backlog.compute_final_loss().is_empty()) &&
           point.has_decoded_last_fragment == position->has_decoded_last_fragment &&
           point.confirm_position(*position);
  };
  return visit_reads(capture, std::move(options), stop, update_position) &&
         std::ranges::any_of(resumer->make_resume_points(), is_complete);
}

}  // namespace trafmat
