#include "client/batch_submitter.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "capture/status_counts.h"
#include "client/input_cursor.h"

namespace trafmat {
namespace {

// Reading a capture evicts layer 0 from the cache, so each batch should pay for reloading it.
constexpr std::size_t kMinFileBatchHeaderCount = 24576;
static_assert(kMinFileBatchHeaderCount + Resampler::kMaxOutputCount <= kMaxBatchHeaderCount);
// The cluster counts as unavailable after this long without an answer. Until then the kernel
// buffers a live input; afterward it is drained, because only this process counts drops exactly.
constexpr Duration kStallTimeout = std::chrono::seconds(1);

}  // namespace

Status BatchSubmitter::add_read(std::span<const PacketHeader> headers,
                                std::span<const std::uint32_t> rates, PacketLoss preceding_loss) {
  resampler_.add_loss(preceding_loss);
  // A failed writer still gets the whole read, so that it can spool it.
  Status status;
  if (!headers.empty() && !resampler_.has_rate()) {
    status = choose_sampling_rate(rates);
  }
  while (!headers.empty()) {
    const Resampler::Step step = resampler_.resample(headers, rates);
    const auto consumed = headers.first(step.consumed_count);
    Status step_status =
        add_headers(step.headers, options_.advance_cursor ? options_.advance_cursor(consumed) : "");
    if (status) {
      status = std::move(step_status);
    }
    headers = headers.subspan(step.consumed_count);
    rates = rates.subspan(std::min(step.consumed_count, rates.size()));
  }
  return status;
}

Status BatchSubmitter::finish_input(std::uint32_t min_sampling_rate, bool is_file_end) {
  if (!resampler_.has_rate() && resampler_.get_statistics().loss.packet_count != 0) {
    TRAFMAT_TRY(
        choose_sampling_rate(std::span(&min_sampling_rate, min_sampling_rate != 0 ? 1 : 0)));
  }
  following_loss_ += resampler_.take_loss();
  const bool needs_record =
      !following_loss_.is_empty() ||
      (options_.is_cursor_outdated &&
       ((min_sampling_rate != 0 && has_discarded_cursor_) || options_.is_cursor_outdated()));
  if (options_.advance_cursor &&
      (needs_record || (min_sampling_rate != 0 && !held_headers_.empty()))) {
    // It records that loss, and the datagrams after the last sample.
    cursor_ = options_.advance_cursor({});
  }
  if (held_headers_.empty() && needs_record) {
    held_headers_.push_back(kLossMarker);
  }
  if (auto position = is_file_end ? InputPosition::parse_bytes(cursor_) : std::nullopt) {
    position->is_file_end = true;
    cursor_ = position->serialize();
  }
  return submit_held_batch();
}

Status BatchSubmitter::submit_loss(PacketLoss loss, std::string cursor) {
  following_loss_ += loss;
  cursor_ = std::move(cursor);
  return finish_input();
}

Status BatchSubmitter::choose_sampling_rate(std::span<const std::uint32_t> rates) {
  Result<bool> is_open = false;
  if (!rates.empty() && options_.waits_for_session) {
    is_open = runtime_.run_blocking(writer_.wait_for_session(Clock::now() + kStallTimeout));
  }
  resampler_.choose_rate(rates, writer_.get_status().earlier_sampling_rate);
  TRAFMAT_TRY(std::move(is_open));
  return {};
}

Status BatchSubmitter::add_headers(std::span<const PacketHeader> headers, std::string cursor) {
  has_discarded_cursor_ = headers.empty() && held_headers_.empty();
  if (headers.empty()) {
    if (!held_headers_.empty()) {  // Its cursor passes the thinned headers, and hence their loss.
      following_loss_ += resampler_.take_loss();
      cursor_ = std::move(cursor);
    }
    return {};
  }
  const PacketLoss loss = resampler_.take_loss();
  if (!loss.is_empty() || !following_loss_.is_empty() ||
      held_headers_.size() >= kMinFileBatchHeaderCount) {
    TRAFMAT_TRY(submit_held_batch());
  }
  preceding_loss_ += loss;
  cursor_ = std::move(cursor);
  if (!options_.is_regular_file) {
    return submit_batch(headers);
  }
  // The last batch is still held at the end, so that it can carry a final loss.
  held_headers_.insert(held_headers_.end(), headers.begin(), headers.end());
  return {};
}

Status BatchSubmitter::submit_held_batch() {
  if (!held_headers_.empty()) {
    Status status = submit_batch(held_headers_);
    held_headers_.clear();
    return status;
  }
  return {};
}

Status BatchSubmitter::submit_batch(std::span<const PacketHeader> headers) {
  const AnnotatedBatch batch{
      headers, cursor_, std::exchange(preceding_loss_, {}), std::exchange(following_loss_, {}),
      resampler_.has_rate() ? resampler_.get_statistics().sampling_rate
                            : std::max(writer_.get_status().earlier_sampling_rate, 1U)};
  const Duration stall_timeout = options_.is_live ? kStallTimeout : Duration::max();
  for (Status status; !(status = writer_.try_submit_annotated_batch(batch));) {
    if (status.error().code != ErrorCode::kOverloaded) {
      return status;
    }
    const Result<bool> fits = runtime_.run_blocking(
        writer_.wait_for_capacity_unless_stalled(headers.size(), stall_timeout));
    if (!fits) {
      static_cast<void>(writer_.try_submit_annotated_batch(batch));  // Retains it for the spool.
      return fits.error();
    }
    if (!*fits) {
      const std::size_t kept_count = writer_.drop_batch(batch) ? 1 : 0;
      dropped_count_ += headers.size() - kept_count;
      headers = headers.first(kept_count);
      break;
    }
  }
  add_status_counts(headers, status_counts_);
  return {};
}

}  // namespace trafmat
