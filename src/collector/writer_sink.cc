#include "collector/writer_sink.h"

#include <algorithm>
#include <chrono>
#include <random>
#include <tuple>
#include <utility>

#include "capture/status_counts.h"
#include "common/random_id.h"
#include "feed_protocol/methods.h"

namespace trafmat {
namespace {

// Reading a capture evicts layer 0 from the cache, so each batch should pay for reloading it.
constexpr std::size_t kMinFileBatchHeaderCount = 24576;
static_assert(kMinFileBatchHeaderCount + Resampler::kMaxOutputCount <=
              kMaxDetailedBatchHeaderCount);
// The cluster counts as unavailable after this long without an answer. Until then a live input
// is buffered; afterward it is drained, because only this process counts drops exactly.
constexpr Duration kStallTimeout = std::chrono::seconds(1);

}  // namespace

BatchMetadata make_batch_metadata(const FeedCommit& commit, std::uint64_t stream_id) {
  BatchMetadata metadata{
      .open_streams = {commit.open_streams.begin(), commit.open_streams.end()},
      .closed_streams = {commit.closed_streams.begin(), commit.closed_streams.end()}};
  for (const wire::LedgerUpdate& update : commit.ledger_updates) {
    metadata.ledger_updates[update.key()] = update.value();
  }
  if (stream_id != 0) {
    wire::StreamExtent& extent = metadata.extent;
    extent.set_stream_id(stream_id);
    extent.set_source_end(commit.extent.source_end);
    extent.set_entry_id(commit.extent.entry_id);
    extent.set_entry_begin(commit.extent.entry_begin);
    extent.set_entry_end(commit.extent.entry_end);
    extent.set_min_time(commit.extent.min_time);
    extent.set_max_time(commit.extent.max_time);
  }
  return metadata;
}

void take_closes(const std::set<std::uint64_t>& open_streams, BatchMetadata& metadata,
                 wire::OpenSessionRequest& request) {
  for (const std::uint64_t stream : std::exchange(metadata.closed_streams, {})) {
    if (open_streams.contains(stream)) {
      request.add_closed_streams(stream);
    }
  }
  std::size_t update_bytes = 0;
  for (const auto& [key, value] : metadata.ledger_updates) {
    update_bytes += kLedgerKeyBytes + value.size();
  }
  if (request.closed_streams().empty() || update_bytes > kMaxPendingLedgerBytes / 2) {
    return;
  }
  for (const auto& [key, value] : metadata.ledger_updates) {
    wire::LedgerUpdate& update = *request.add_ledger_updates();
    update.set_key(key);
    update.set_value(value);
  }
}

WriterSink::WriterSink(Runtime& runtime, SessionWriter& writer, std::uint32_t sampling_rate,
                       DetailLevel detail_level)
    : runtime_(runtime),
      writer_(writer),
      configured_rate_(sampling_rate),
      detail_level_(detail_level),
      resampler_(sampling_rate, std::random_device()()) {
  statistics_.resampling = resampler_.get_statistics();
}

Status WriterSink::submit_commit(const FeedCommit& commit) {
  resampler_.add_loss(commit.loss);
  min_sampling_rate_ =
      commit.min_sampling_rate != 0 ? commit.min_sampling_rate : min_sampling_rate_;
  std::span<const PacketHeader> headers = commit.headers;
  std::span<const std::uint32_t> rates = commit.sampling_rates;
  DetailSpan details = reduce_details(commit.details);
  if (!headers.empty()) {
    choose_sampling_rate(rates);
  }
  BatchMetadata metadata = make_batch_metadata(commit, stream_id_);
  const bool may_hold = commit.has_successor && stream_id_ == 0;
  // Repeated samples can exceed a frame. The first part then has the updates, and a stream that is
  // open until the last part states the loss of the others after a crash.
  std::uint64_t split_stream = 0;
  Status status;  // A failed writer still gets all parts, so that it can spool them.
  do {
    const Resampler::Step step =
        headers.empty() ? Resampler::Step{} : resampler_.resample(headers, rates, details);
    details = slice_details(details, step.consumed_count);
    headers = headers.subspan(step.consumed_count);
    rates = rates.subspan(std::min(step.consumed_count, rates.size()));
    if (!headers.empty() && split_stream == 0) {
      metadata.open_streams.insert(split_stream = generate_random_id());
    } else if (headers.empty() && split_stream != 0) {
      metadata.open_streams.erase(split_stream);
      metadata.closed_streams.insert(split_stream);
    }
    const Status step_status = add_headers(step.headers, step.details, metadata, may_hold);
    status = status ? step_status : status;
    metadata.ledger_updates.clear();
    metadata.extent.set_entry_begin(metadata.extent.entry_end());
  } while (!headers.empty());
  requires_frame_ |= commit.requires_frame && !pending_.metadata.ledger_updates.empty();
  // A carrier must not choose the sampling rate before the first sample does.
  if (status && commit.is_loss_urgent && !resampler_.has_unconverted_loss() &&
      !pending_.preceding_loss.is_empty()) {
    status = submit_pending();
  }

  const std::lock_guard lock(mutex_);
  statistics_.resampling = resampler_.get_statistics();
  return status;
}

DetailSpan WriterSink::reduce_details(DetailSpan details) {
  if (const DetailLevel level = spooled_detail_level_.value_or(detail_level_);
      level != DetailLevel::kBytes) {
    return level == DetailLevel::kServices ? details : DetailSpan();
  }
  reduced_details_.resize(details.size());
  std::ranges::transform(details, reduced_details_.begin(),
                         [](const PacketDetails& packet) { return PacketDetails{packet.length}; });
  return reduced_details_;
}

Status WriterSink::add_headers(std::span<const PacketHeader> headers, DetailSpan details,
                               const BatchMetadata& metadata, bool may_hold) {
  const PacketLoss loss = resampler_.has_unconverted_loss() ? PacketLoss{} : resampler_.take_loss();
  if (!headers.empty() && (!loss.is_empty() || !pending_.following_loss.is_empty() ||
                           held_headers_.size() >= kMinFileBatchHeaderCount ||
                           !pending_.metadata.can_merge(metadata, /*has_later_headers=*/true))) {
    TRAFMAT_TRY(submit_held_headers());
  }
  (held_headers_.empty() ? pending_.preceding_loss : pending_.following_loss) += loss;
  pending_.metadata.merge(metadata, !headers.empty());
  if (may_hold || !held_headers_.empty()) {
    append_details(details, headers.size(), held_headers_.size(), held_details_);
    held_headers_.insert(held_headers_.end(), headers.begin(), headers.end());
  } else if (!headers.empty()) {
    return submit_batch(headers, details);
  }
  if (!held_headers_.empty()) {
    return may_hold ? Status{} : submit_held_headers();
  }
  pending_.sampling_rate = get_sampling_rate();
  if (!resampler_.has_unconverted_loss() && writer_.try_amend_frame(pending_)) {
    clear_pending();
  }
  return {};
}

Status WriterSink::submit_pending() {
  if (resampler_.has_unconverted_loss()) {
    choose_sampling_rate(std::span(&min_sampling_rate_, min_sampling_rate_ != 0 ? 1 : 0));
    const std::lock_guard lock(mutex_);
    statistics_.resampling = resampler_.get_statistics();
  }
  pending_.following_loss += resampler_.take_loss();
  if (held_headers_.empty() && (requires_frame_ || !pending_.preceding_loss.is_empty() ||
                                !pending_.following_loss.is_empty())) {
    held_headers_.push_back(kCarrierHeader);
  }
  return submit_held_headers();
}

Status WriterSink::flush() {
  TRAFMAT_TRY(submit_pending());
  TRAFMAT_TRY(runtime_.run_blocking(writer_.flush()));
  wire::OpenSessionRequest request;
  take_closes(writer_.get_status().open_streams, pending_.metadata, request);
  if (request.closed_streams_size() != 0) {
    TRAFMAT_TRY(runtime_.run_blocking(writer_.continue_session(std::move(request))));
  }
  return {};
}

Status WriterSink::state_open_streams() {
  TRAFMAT_TRY(flush());
  pending_.metadata.open_streams.clear();
  requires_frame_ = !writer_.get_status().open_streams.empty();
  return flush();
}

void WriterSink::discard_pending() {
  clear_pending();
  std::ignore = resampler_.take_loss();
}

Status WriterSink::reset_sampling_rate(std::uint32_t sampling_rate) {
  TRAFMAT_TRY(submit_pending());
  resampler_.reset_rate(sampling_rate != 0 ? sampling_rate : configured_rate_);
  min_sampling_rate_ = 0;
  const std::lock_guard lock(mutex_);
  statistics_.resampling = resampler_.get_statistics();
  return {};
}

Status WriterSink::select_stream(std::uint64_t stream_id, bool may_drop) {
  TRAFMAT_TRY(submit_held_headers());
  stream_id_ = stream_id;
  may_drop_ = may_drop;
  pending_.metadata.extent.Clear();
  pending_.metadata.extent.set_stream_id(stream_id);
  return {};
}

Status WriterSink::open_stream(std::uint64_t stream_id) {
  TRAFMAT_TRY(flush());
  wire::OpenSessionRequest request;
  request.add_opened_streams(stream_id);
  TRAFMAT_TRY(runtime_.run_blocking(writer_.continue_session(std::move(request))));
  return {};
}

SinkStatistics WriterSink::get_statistics() const {
  const std::lock_guard lock(mutex_);
  return statistics_;
}

void WriterSink::choose_sampling_rate(std::span<const std::uint32_t> rates) {
  if (!resampler_.has_rate()) {
    resampler_.choose_rate(rates, get_sampling_rate());
  }
}

std::uint32_t WriterSink::get_sampling_rate() const {
  if (resampler_.has_rate()) {
    return resampler_.get_statistics().sampling_rate;
  }
  return earlier_rate_ != 0 ? earlier_rate_ : writer_.get_status().earlier_sampling_rate;
}

Status WriterSink::submit_held_headers() {
  Status status = held_headers_.empty() ? Status{} : submit_batch(held_headers_, held_details_);
  held_headers_.clear();
  held_details_.clear();
  return status;
}

Status WriterSink::submit_batch(std::span<const PacketHeader> headers, DetailSpan details) {
  AnnotatedBatch batch = std::move(pending_);
  clear_pending();
  batch.headers = headers;
  batch.details = details;
  batch.sampling_rate = earlier_rate_ = get_sampling_rate();
  const Duration stall_timeout = may_drop_ ? kStallTimeout : Duration::max();
  for (Status status; !(status = writer_.try_submit_annotated_batch(batch));) {
    if (status.error().code != ErrorCode::kOverloaded) {
      return status;
    }
    // After a failure, the next attempt retains the batch for the spool, and returns the failure.
    const Result<bool> fits = runtime_.run_blocking(
        writer_.wait_for_capacity_unless_stalled(headers.size(), stall_timeout));
    if (fits.ok() && !*fits) {
      headers = headers.first(writer_.drop_batch(batch) ? 1 : 0);
      break;
    }
  }
  StatusCounts status_counts{};
  add_status_counts(headers, status_counts);
  const std::lock_guard lock(mutex_);
  std::ranges::transform(statistics_.status_counts, status_counts,
                         statistics_.status_counts.begin(), std::plus{});
  statistics_.dropped_header_count += batch.headers.size() - headers.size();
  return {};
}

void WriterSink::clear_pending() {
  pending_ = {};
  pending_.metadata.extent.set_stream_id(stream_id_);
  requires_frame_ = false;
}

}  // namespace trafmat
