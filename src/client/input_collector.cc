#include "client/input_collector.h"

#include <algorithm>
#include <chrono>

#include "capture/status_counts.h"

namespace trafmat {
namespace {

// Reading a live source's statistics takes system calls.
constexpr Duration kStatisticsInterval = std::chrono::milliseconds(200);

// Reading a capture evicts layer 0 from the cache, so each batch should pay for reloading it.
constexpr std::size_t kMinFileBatchHeaderCount = 24576;

std::span<const PacketHeader> take_prefix(std::span<const PacketHeader>& headers,
                                          std::uint64_t max_count) {
  const auto prefix = headers.first(std::min<std::uint64_t>(headers.size(), max_count));
  headers = headers.subspan(prefix.size());
  return prefix;
}

}  // namespace

Status InputCollector::collect_input(FeedWriterConfig config, std::string token) {
  // Opening the writer fences the feed's collector, so an unusable input must fail before that.
  // Only a stream cannot be checked without waiting for its data.
  if (input_.kind == InputKind::kFile) {
    TRAFMAT_TRY(fetch_headers());
    const InputStatistics statistics = source_->get_statistics();
    TRAFMAT_ASSIGN(config.input_aliases, compute_input_aliases(input_, statistics.first_timestamp));
    // Only these can be an earlier file of a reused alias. Another would match it by chance.
    config.includes_replaced_inputs = statistics.is_compressed || statistics.first_timestamp != 0;
  } else if (input_.is_live()) {
    TRAFMAT_TRY(open_source());
  }
  TRAFMAT_TRY(open_writer(std::move(config), std::move(token)));
  if (input_.kind == InputKind::kFile) {
    TRAFMAT_TRY(skip_committed_prefix());
  }
  Status read_status = submit_remaining_headers();
  update_input_statistics();
  TRAFMAT_TRY(runtime_.run_blocking(writer_->flush()));
  return read_status;
}

CollectionStatus InputCollector::get_status() const {
  const std::lock_guard lock(mutex_);
  CollectionStatus status = status_;
  if (writer_) {
    status.is_started = true;
    status.writer = writer_->get_status();
  }
  return status;
}

Status InputCollector::open_source() {
  pending_headers_ = {};
  source_.reset();
  TRAFMAT_ASSIGN(source_, input_.open_source(stop_, ChecksumOrder::kBeforeHeaders));
  return {};
}

Status InputCollector::open_writer(FeedWriterConfig config, std::string token) {
  TRAFMAT_ASSIGN(auto writer, runtime_.run_blocking(
                                  client_.open_feed_writer(std::move(config), std::move(token))));
  const std::lock_guard lock(mutex_);
  writer_ = std::move(writer);
  return {};
}

Status InputCollector::skip_committed_prefix() {
  const FeedWriterStatus session = writer_->get_status();
  InputCursor& cursor = cursor_.emplace(session.cursor_key);
  TRAFMAT_ASSIGN(const std::uint64_t committed_count,
                 find_committed_count(session.input_cursors, cursor));
  if (cursor.get_header_count() > committed_count) {
    // Ruling out another file's cursor has read too far.
    cursor = InputCursor(session.cursor_key);
    TRAFMAT_TRY(open_source());
    while (cursor.get_header_count() < committed_count) {
      TRAFMAT_ASSIGN(const bool has_more, skip_headers(cursor, committed_count));
      if (!has_more) {
        return make_error(ErrorCode::kConflict, "{} shrank while it was read", input_.name);
      }
    }
  }
  const std::lock_guard lock(mutex_);
  status_.resumed_header_count = committed_count;
  return {};
}

Result<std::uint64_t> InputCollector::find_committed_count(std::vector<std::string> candidates,
                                                           InputCursor& cursor) {
  std::ranges::sort(candidates, {}, &InputCursor::parse_header_count);
  std::uint64_t committed_count = 0;
  for (bool has_more = true; has_more;) {
    if (std::ranges::find(candidates, cursor.serialize()) != candidates.end()) {
      committed_count = cursor.get_header_count();
    }
    std::erase_if(candidates, [&](const std::string& other) { return !cursor.may_precede(other); });
    if (candidates.empty()) {
      return committed_count;
    }
    TRAFMAT_ASSIGN(has_more,
                   skip_headers(cursor, InputCursor::parse_header_count(candidates.front())));
  }
  if (cursor.get_header_count() > committed_count) {
    return make_error(ErrorCode::kConflict,
                      "{} has shrunk to {} of the {} packets that the feed has from it; if it is "
                      "a different capture, send it as standard input",
                      input_.name, cursor.get_header_count(),
                      InputCursor::parse_header_count(candidates.front()));
  }
  return committed_count;
}

Result<bool> InputCollector::skip_headers(InputCursor& cursor, std::uint64_t header_count) {
  Result<bool> has_more = fetch_headers();
  if (stop_) {
    return make_error(ErrorCode::kUnavailable, "interrupted while checking the committed headers");
  }
  cursor.advance_past(take_prefix(pending_headers_, header_count - cursor.get_header_count()));
  return has_more;
}

Result<bool> InputCollector::fetch_headers() {
  if (!source_) {
    TRAFMAT_TRY(open_source());
  }
  if (pending_headers_.empty()) {
    TRAFMAT_ASSIGN(pending_headers_, source_->read_headers());
  }
  if (Clock::now() >= statistics_time_ + kStatisticsInterval) {
    update_input_statistics();
  }
  return !pending_headers_.empty();
}

Status InputCollector::submit_remaining_headers() {
  const std::size_t min_batch_size = input_.is_regular_file() ? kMinFileBatchHeaderCount : 1;
  std::vector<PacketHeader> batch;
  while (true) {
    const Result<bool> has_more = fetch_headers();
    const auto headers = take_prefix(pending_headers_, kMaxBatchHeaderCount - batch.size());
    batch.insert(batch.end(), headers.begin(), headers.end());
    if (batch.size() >= (headers.empty() ? 1 : min_batch_size)) {
      TRAFMAT_TRY(submit_batch(batch));
      batch.clear();
    }
    if (headers.empty()) {
      return has_more.ok() ? Status{} : has_more.error();
    }
  }
}

Status InputCollector::submit_batch(std::span<const PacketHeader> headers) {
  std::string cursor;
  if (cursor_) {
    cursor_->advance_past(headers);
    cursor = cursor_->serialize();
  }
  const ByteSpan bytes(reinterpret_cast<const std::uint8_t*>(headers.data()), headers.size_bytes());
  const SharedBytes batch =
      writer_->retains_batches() ? SharedBytes::copy_from(bytes) : SharedBytes(nullptr, bytes);
  if (!writer_->try_submit_batch(batch, cursor).ok()) {
    TRAFMAT_TRY(runtime_.run_blocking(writer_->wait_for_capacity(headers.size())));
    TRAFMAT_TRY(writer_->try_submit_batch(batch, cursor));
  }
  const std::lock_guard lock(mutex_);
  add_status_counts(headers, status_.status_counts);
  return {};
}

void InputCollector::update_input_statistics() {
  statistics_time_ = Clock::now();
  if (source_) {
    const std::lock_guard lock(mutex_);
    status_.input = source_->get_statistics();
  }
}

}  // namespace trafmat
