#include "client/input_collector.h"

#include <algorithm>
#include <chrono>

#include "client/batch_submitter.h"

namespace trafmat {
namespace {

// Reading a live source's statistics takes system calls.
constexpr Duration kStatisticsInterval = std::chrono::milliseconds(200);

// A stream waits this long for its session, so that a refusal consumes none of it.
constexpr Duration kStreamSessionTimeout = std::chrono::seconds(1);

std::span<const PacketHeader> take_prefix(std::span<const PacketHeader>& headers,
                                          std::uint64_t max_count) {
  const auto prefix = headers.first(std::min<std::uint64_t>(headers.size(), max_count));
  headers = headers.subspan(prefix.size());
  return prefix;
}

}  // namespace

Status InputCollector::collect_input(FeedWriterConfig config, const Token& token) {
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
  TRAFMAT_TRY(open_writer(std::move(config), token));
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
    status.writer = writer_->get_status();
  }
  return status;
}

Status InputCollector::open_source() {
  pending_headers_ = {};
  pending_loss_ = {};
  source_.reset();
  TRAFMAT_ASSIGN(source_, input_.open_source(stop_, ChecksumOrder::kBeforeHeaders));
  return {};
}

Status InputCollector::open_writer(FeedWriterConfig config, const Token& token) {
  const bool is_resumable = !config.input_aliases.empty();
  if (is_resumable) {
    config.spool_directory.clear();
  }
  config.is_live = input_.is_live();
  TRAFMAT_ASSIGN(auto writer,
                 client_.start_feed_writer(std::move(config), token.value, token.path));
  {
    const std::lock_guard lock(mutex_);
    writer_ = std::move(writer);
  }
  if (!input_.is_live()) {
    TRAFMAT_TRY(runtime_.run_blocking(writer_->wait_for_session(
        is_resumable ? TimePoint::max() : Clock::now() + kStreamSessionTimeout)));
  }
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
  pending_loss_ = {};
  cursor.advance_past(take_prefix(pending_headers_, header_count - cursor.get_header_count()));
  return has_more;
}

Result<bool> InputCollector::fetch_headers() {
  if (!source_) {
    TRAFMAT_TRY(open_source());
  }
  if (pending_headers_.empty()) {
    const auto headers = source_->read_headers();
    pending_loss_ += source_->take_loss();
    TRAFMAT_ASSIGN(pending_headers_, headers);
  }
  if (Clock::now() >= statistics_time_ + kStatisticsInterval) {
    update_input_statistics();
  }
  return !pending_headers_.empty();
}

Status InputCollector::submit_remaining_headers() {
  BatchSubmitter::Options options{input_.is_live(), input_.is_regular_file()};
  if (cursor_) {
    options.advance_cursor = [this](std::span<const PacketHeader> headers) {
      cursor_->advance_past(headers);
      return cursor_->serialize();
    };
  }
  BatchSubmitter submitter(runtime_, *writer_, resampler_, std::move(options));
  for (bool has_new_headers = false;; has_new_headers = true) {
    const Result<bool> has_more = fetch_headers();
    const auto headers = std::exchange(pending_headers_, {});
    const auto rates =
        headers.empty() ? std::span<const std::uint32_t>() : source_->get_sampling_rates();
    PacketLoss loss = std::exchange(pending_loss_, {});
    if (headers.empty() && !has_new_headers && cursor_ && cursor_->get_header_count() > 0) {
      loss = {};  // The file's last batch has committed it.
    }
    Status status =
        submitter.add_read(headers, rates.last(std::min(rates.size(), headers.size())), loss);
    if (status && headers.empty()) {
      status = submitter.finish_input();
    }
    const std::lock_guard lock(mutex_);
    status_.status_counts = submitter.get_status_counts();
    status_.dropped_header_count = submitter.get_dropped_count();
    status_.resampling = resampler_.get_statistics();
    if (!status || headers.empty()) {
      return status && !has_more ? has_more.error() : status;
    }
  }
}

void InputCollector::update_input_statistics() {
  statistics_time_ = Clock::now();
  if (source_) {
    const std::lock_guard lock(mutex_);
    status_.input = source_->get_statistics();
  }
}

}  // namespace trafmat
