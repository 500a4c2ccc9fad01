#include "collector/stream/spool_delivery.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "collector/stream/legacy_spool.h"
#include "collector/stream/spool_recovery.h"
#include "collector/stream/spooled_source.h"
#include "collector/stream/stream_sink.h"

namespace trafmat {
namespace {

using Descriptor = wire::GroupDescriptor;

std::uint64_t count_submitted_headers(const WriterSink& sink) {
  const StatusCounts counts = sink.get_statistics().status_counts;
  return std::reduce(counts.begin(), counts.end());
}

}  // namespace

Status SpoolDelivery::deliver_spool(WriterSink& sink, InputLedger& ledger) {
  SessionWriter& writer = sink.get_writer();
  for (const wire::LedgerUpdate& update : writer.get_session().ledger()) {
    progress_.apply_update(update);
  }
  SpoolContents contents = writer.get_spool()->get_recovered_contents();
  std::map<std::uint64_t, std::deque<Descriptor>> chunks_by_stream;
  for (const Descriptor& chunk : contents.chunks) {
    chunks_by_stream[chunk.run()].push_back(chunk);
    const std::lock_guard lock(mutex_);
    unread_record_count_ += chunk.header_count();
  }
  TRAFMAT_ASSIGN(const std::set<std::uint64_t> retained_streams,
                 deliver_frames(sink, ledger, std::move(contents.frames)));
  for (const auto& [stream_id, has_closed_marker] : contents.streams) {
    if (!retained_streams.contains(stream_id)) {
      TRAFMAT_TRY(deliver_stream(sink, ledger, stream_id, has_closed_marker,
                                 std::move(chunks_by_stream[stream_id])));
    }
  }
  {
    const std::lock_guard lock(mutex_);
    unread_record_count_ = 0;
  }
  return sink.submit_commit({.ledger_updates = progress_.compute_evictions()});
}

Result<std::set<std::uint64_t>> SpoolDelivery::deliver_frames(WriterSink& sink, InputLedger& ledger,
                                                              std::vector<Descriptor> frames) {
  SessionWriter& writer = sink.get_writer();
  Spool& spool = *writer.get_spool();
  TRAFMAT_ASSIGN(const std::set<std::string> warnings,
                 import_legacy_runs(runtime_, writer, policy_, frames, progress_, ledger));
  std::ranges::for_each(warnings, [this](const std::string& warning) { add_warning(warning); });
  const RecoveryContext context{writer.get_session(), spool.get_id(), policy_,
                                get_clock_offset(writer.get_status())};
  TRAFMAT_ASSIGN(FramePlan plan, plan_frame_recovery(frames, context, progress_, ledger));
  for (const std::uint64_t run : plan.retained_runs) {
    add_warning(fmt::format(
        "{}/{:016x}-* are not sent, because the feed's ledger no longer shows whether it has them; "
        "--overlap append sends them",
        spool.get_directory().string(), run));
  }
  for (const Descriptor& frame : plan.obsolete_files) {
    spool.remove_group(frame);
  }
  writer.submit_recovered_groups(std::move(plan.groups));
  TRAFMAT_TRY(sink.flush());
  return std::move(plan.retained_streams);
}

Status SpoolDelivery::deliver_stream(WriterSink& sink, InputLedger& ledger, std::uint64_t stream_id,
                                     bool has_closed_marker, std::deque<Descriptor> chunks) {
  SessionWriter& writer = sink.get_writer();
  bool is_open = writer.get_status().open_streams.contains(stream_id);
  // A copy that ends before the chunks has closed the stream prematurely.
  const StreamResumption resumption = find_stream_resumption(stream_id, progress_, ledger);
  const auto is_new = [&](const Descriptor& chunk) {
    return chunk.extent().source_end() > resumption.source_offset;
  };
  const bool is_closed_prematurely =
      resumption.follows_complete_copy && std::ranges::any_of(chunks, is_new);
  // A stream that has a position was open once, so the feed has closed it or stated its loss.
  if (!is_open && !has_closed_marker &&
      (!progress_.find_position(stream_id) || is_closed_prematurely)) {
    TRAFMAT_TRY(sink.open_stream(stream_id));
    is_open = true;
  }
  bool has_ended = has_closed_marker;
  if (!has_closed_marker) {
    TRAFMAT_ASSIGN(has_ended, send_chunks(sink, ledger, stream_id, is_open, chunks));
  }
  has_unclosed_stream_ |= is_open && !has_ended;
  if (has_ended) {
    TRAFMAT_TRY(sink.submit_commit({.closed_streams = {stream_id}}));
  }
  TRAFMAT_TRY(sink.flush());
  TRAFMAT_TRY(sink.select_stream(0));
  TRAFMAT_TRY(sink.reset_sampling_rate());
  sink.override_detail_level(std::nullopt);
  if (has_ended && writer.get_status().open_streams.contains(stream_id)) {
    return {};  // The close has timed out, so the next run repeats it.
  }
  // In this order, so that a crash leaves no marker without the end of its stream.
  static_cast<void>(writer.get_spool()->remove_stream_marker(stream_id));
  for (const Descriptor& chunk : chunks) {
    writer.get_spool()->remove_group(chunk);
  }
  return {};
}

Result<bool> SpoolDelivery::send_chunks(WriterSink& sink, InputLedger& ledger,
                                        std::uint64_t stream_id, bool is_open,
                                        std::deque<Descriptor>& chunks) {
  SessionWriter& writer = sink.get_writer();
  Spool& spool = *writer.get_spool();
  const auto read_next_chunk = [&](const Descriptor& descriptor) {
    const FeedWriterStatus status = writer.get_status();
    for (; status.acknowledged_stream_id == stream_id && !chunks.empty() &&
           chunks.front().index() < descriptor.index() &&
           chunks.front().extent().source_end() < status.acknowledged_source_end;
         chunks.pop_front()) {
      spool.remove_group(chunks.front());
    }
    {
      const std::lock_guard lock(mutex_);
      unread_record_count_ -= descriptor.header_count();
    }
    return read_chunk(spool, descriptor);
  };
  const StreamResumption resumption = find_stream_resumption(stream_id, progress_, ledger);
  SpooledSource source(chunks, resumption.source_offset, read_next_chunk);
  TRAFMAT_TRY(sink.select_stream(stream_id));
  for (bool has_copy = false;;) {
    TRAFMAT_ASSIGN(const std::optional<SpooledSource::Part> part, source.start_next_part());
    if (!part) {
      return source.has_stream_ended() || has_copy;
    }
    TRAFMAT_TRY(sink.reset_sampling_rate(part->sampling_rate));
    sink.override_detail_level(part->detail_level);
    StreamSink stream_sink(sink, {stream_id, is_open, /*has_spool=*/true, part->source_begin});
    if (part->follows_gap) {
      TRAFMAT_TRY(stream_sink.submit_commit({.loss = {.unknown_loss_count = 1}}));
    }
    const std::uint64_t earlier_count = count_submitted_headers(sink);
    TRAFMAT_ASSIGN(const InputOutcome outcome,
                   send_records_({.input = part->input,
                                  .source = source,
                                  .sink = stream_sink,
                                  .stream_id = stream_id,
                                  .is_live = part->is_live,
                                  .is_recovered = true,
                                  .continued_entry_id = part->follows_gap ? 0 : resumption.entry_id,
                                  .clock_offset = get_clock_offset(writer.get_status())}));
    has_copy = outcome.is_complete && outcome.sent_record_count == 0 &&
               outcome.ambiguous_record_count == 0 && part->first_key &&
               has_complete_copy(ledger, *part->first_key);
    if (outcome.error) {
      TRAFMAT_TRY(source.get_read_status());
      if (outcome.needs_option) {
        sink.discard_pending();
        TRAFMAT_TRY(sink.flush());
        return make_error(outcome.error->code, "the spool keeps its records of {}",
                          outcome.error->message);
      }
      add_warning(fmt::format("spooled records are stated as lost: {}", outcome.error->message));
      TRAFMAT_TRY(stream_sink.submit_commit({.loss = {.unknown_loss_count = 1}}));
    }
    const std::lock_guard lock(mutex_);
    sent_header_count_ += count_submitted_headers(sink) - earlier_count;
  }
}

void SpoolDelivery::add_warning(std::string warning) {
  const std::lock_guard lock(mutex_);
  warnings_.insert(std::move(warning));
}

void SpoolDelivery::add_status(FeedWriterStatus& status) const {
  const std::lock_guard lock(mutex_);
  status.spool_warnings.insert(warnings_.begin(), warnings_.end());
  status.buffered_header_count += unread_record_count_;
  status.spooled_header_count += unread_record_count_;
  // The frames that are being built need not be spooled, because their chunks still are.
  status.is_spool_pending &= unread_record_count_ == 0;
  status.recovered_header_count += sent_header_count_;
}

}  // namespace trafmat
