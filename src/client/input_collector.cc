#include "client/input_collector.h"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <thread>
#include <tuple>

#include "client/batch_submitter.h"
#include "client/deferred_cursor.h"
#include "client/input_aliases.h"
#include "client/spool.h"

namespace trafmat {
namespace {

// Reading a live source's statistics takes system calls.
constexpr Duration kStatisticsInterval = std::chrono::milliseconds(200);

// A stream waits this long for its session, so that a refusal consumes none of it.
constexpr Duration kStreamSessionTimeout = std::chrono::seconds(1);

// With a spool, the first datagram of a socket waits only this long, because a crash loses it.
constexpr Duration kSpooledSocketSessionTimeout = std::chrono::milliseconds(700);

// The input is not read meanwhile. Together with the preceding wait for the leader, it is less than
// the time that a termination signal leaves.
constexpr Duration kCursorLookupTimeout = std::chrono::seconds(3);

// A stream whose first packet is newer than this comes from a running capture program.
constexpr std::chrono::microseconds kMaxLivePacketAge = std::chrono::minutes(1);

// A running capture without a spool waits for its lookup until this much of its pipe is buffered.
constexpr std::size_t kMaxReadAheadBytes = std::size_t{128} << 20;

// A destroyed writer holds the lock of its spool until its calls have ended or timed out.
constexpr Duration kSpoolUnlockTimeout = std::chrono::seconds(20);
constexpr Duration kSpoolLockPollInterval = std::chrono::milliseconds(5);

bool is_recent(CaptureTime time) {
  return std::chrono::microseconds(time) + kMaxLivePacketAge >=
         std::chrono::system_clock::now().time_since_epoch();
}

}  // namespace

Status InputCollector::collect_input(Input input, FeedWriterConfig config, const Token& token) {
  input_ = std::move(input);
  initial_status_ = get_status();
  const PacketLoss stated_loss = resumer_ != nullptr ? resumer_->get_open_loss() : PacketLoss{};
  // The first sample of a capture can be later than its first packet.
  max_first_timestamp_ =
      std::max(max_first_timestamp_, resumer_ != nullptr ? resumer_->get_first_timestamp() : 0);
  if (input_.max_followed_timestamp) {
    input_.max_followed_timestamp = std::max(*input_.max_followed_timestamp, max_first_timestamp_);
  }
  resumer_ = nullptr;
  source_.reset();
  update_input_statistics();
  capture_alias_ = 0;
  is_capture_marked_ = false;
  is_unsequenced_pipe_ = false;
  socket_resumer_.reset();
  unmeasured_ranges_.clear();
  is_socket_gap_stated_ = false;
  deferred_ranges_.clear();
  delegated_samples_.reset();
  has_read_headers_ = false;
  running_capture_ = 0;
  if (!exporter_cache_ && !config.spool_directory.empty()) {
    exporter_cache_ = client_.open_exporter_cache(config);
  }
  Status status = send_input(std::move(config), token, stated_loss);
  if (!status && writer_ && writer_->get_status().failure) {
    if (running_capture_ != 0) {
      writer_->mark_running_capture(running_capture_);  // It may have failed before its session.
    }
    runtime_.run_blocking(writer_->spool_buffered_batches());
  }
  return status;
}

Status InputCollector::send_input(FeedWriterConfig config, const Token& token,
                                  PacketLoss stated_loss) {
  const FeedWriterConfig spool_config = config;
  TRAFMAT_TRY(input_.is_live() ? start_live_input(std::move(config), token)
                               : start_resumable_input(std::move(config), token));
  if (resumer_ != nullptr) {
    resumer_->add_stated_loss(stated_loss);
  }
  Status read_status = submit_remaining_headers();
  update_input_statistics();
  // A complete copy of a crashed collector's pipe shows that nothing of that is missing.
  const bool is_complete = read_status && capture_alias_ != 0 && resumer_->has_read_all_packets();
  const bool is_stream_copy = capture_alias_ != 0 && resumer_->has_earlier_stream();
  // The rest of a damaged pipe is lost. That of a refused one may be in the feed.
  const bool is_damaged_pipe = running_capture_ != 0 && !stop_ && !read_status &&
                               read_status.error().code != ErrorCode::kConflict;
  if (!is_complete && (input_.kind == InputKind::kFile || is_stream_copy || is_damaged_pipe)) {
    if (input_.kind == InputKind::kStream && stop_ &&
        writer_->get_status().unended_capture != capture_alias_) {
      writer_->mark_stopped_copy();
    } else {
      writer_->retain_run_marker();
    }
  }
  if (const FeedWriterStatus status = writer_->get_status();
      is_complete && is_stream_copy && !is_capture_marked_ && resumer_->has_resumed_own_input() &&
      // A file is flushed first, so that its frames are not those of a running capture.
      (input_.kind == InputKind::kFile
           ? runtime_.run_blocking(writer_->flush()).ok()
           : status.acknowledged_header_count + status.buffered_header_count == 0)) {
    writer_->mark_running_capture(capture_alias_);
  }
  TRAFMAT_TRY(runtime_.run_blocking(writer_->flush()));
  if (is_complete && !spool_config.spool_directory.empty()) {
    // The feed's copy now covers the deferred frames, unless the input is shorter.
    if (status_.writer.has_deferred_frames) {
      TRAFMAT_TRY(start_spool_writer(spool_config, token, 0));
      TRAFMAT_TRY(runtime_.run_blocking(writer_->wait_for_session(TimePoint::max())));
      TRAFMAT_TRY(runtime_.run_blocking(writer_->flush()));
    }
    remove_run_markers(spool_config.spool_directory, capture_alias_);
  }
  return read_status;
}

Status InputCollector::record_unread_packets(const Error& error, FeedWriterConfig config,
                                             const Token& token) {
  config.spool_directory.clear();
  set_failure_aliases(input_, get_status().current.statistics, error, config);
  const bool is_deleted = input_.open_error && error.code == ErrorCode::kNotFound;
  if (is_deleted) {
    config.input_aliases = {make_deletion_alias(input_)};
  }
  TRAFMAT_TRY(open_writer(std::move(config), token));
  const FeedWriterStatus session = writer_->get_status();
  std::string cursor;
  if (is_deleted) {
    cursor = make_deletion_cursor(session.first_valid_offset, input_.next_file_timestamp);
  } else if (!session.input_cursors.empty()) {
    return {};
  } else if (has_aliases_) {
    cursor = InputCursor({}).compute_position().serialize();
  }
  BatchSubmitter submitter(runtime_, *writer_, resampler_, {});
  TRAFMAT_TRY(submitter.submit_loss({.unknown_loss_count = 1}, std::move(cursor)));
  {
    const std::lock_guard lock(mutex_);
    std::ranges::transform(status_.status_counts, submitter.get_status_counts(),
                           status_.status_counts.begin(), std::plus{});
  }
  return runtime_.run_blocking(writer_->flush());
}

CollectionStatus InputCollector::get_status() const {
  const std::lock_guard lock(mutex_);
  CollectionStatus status = status_;
  status.undecoded_byte_count = read_ahead_ ? read_ahead_->get_byte_count() : 0;
  if (writer_) {
    const FeedWriterStatus& earlier = status_.writer;
    status.writer = writer_->get_status();
    status.writer.first_sequence =
        earlier.is_open ? earlier.first_sequence : status.writer.first_sequence;
    status.writer.acknowledged_header_count += earlier.acknowledged_header_count;
    status.writer.spool_warnings.insert(earlier.spool_warnings.begin(),
                                        earlier.spool_warnings.end());
    status.writer.recovered_header_count += earlier.recovered_header_count;
    status.writer.unrecovered_header_count += earlier.unrecovered_header_count;
  }
  return status;
}

// Opening a writer fences the feed's collector, so an unusable input must fail before that.
Status InputCollector::start_live_input(FeedWriterConfig config, const Token& token) {
  const Duration session_timeout =
      config.spool_directory.empty() ? kStreamSessionTimeout : kSpooledSocketSessionTimeout;
  input_.load_sample_index = [this, session_timeout](const SamplePosition& position) {
    return load_socket_index(position, session_timeout);
  };
  if (input_.kind == InputKind::kUdpSocket) {
    config.prefetched_alias = make_socket_aliases(input_).front();
  }
  TRAFMAT_ASSIGN(source_, input_.open_source(stop_, ChecksumOrder::kBeforeHeaders));
  TRAFMAT_TRY(open_writer(std::move(config), token));
  if (input_.kind == InputKind::kUdpSocket) {
    writer_->set_stream_aliases(make_socket_aliases(input_));
  }
  return {};
}

std::shared_ptr<const SampleIndex> InputCollector::load_socket_index(const SamplePosition& position,
                                                                     Duration session_timeout) {
  // The next submission returns a failure.
  std::ignore = runtime_.run_blocking(writer_->wait_for_session(Clock::now() + session_timeout));
  start_socket_resumer(position, kCursorLookupTimeout);
  if (!socket_resumer_) {
    writer_->skip_spool_delay();
    return load_cached_index(position);
  }
  socket_resumer_->set_cached_index(load_cached_index(position));
  return socket_resumer_->get_index();
}

std::shared_ptr<const SampleIndex> InputCollector::load_cached_index(
    const SamplePosition& position) const {
  return exporter_cache_ && !replays_ ? exporter_cache_->load_index(position) : nullptr;
}

void InputCollector::start_socket_resumer(const SamplePosition& position, Duration lookup_timeout) {
  const FeedWriterStatus session = writer_->get_status();
  if (!session.is_open) {
    return;
  }
  const auto cursors = runtime_.run_blocking(
      writer_->fetch_input_cursors(make_socket_aliases(input_).front(), lookup_timeout));
  if (!cursors) {
    return;
  }
  SamplePosition live_position = position;
  live_position.is_live = true;  // A pipe's own cursors are those of a socket.
  const AnonymizationKey key = parse_cursor_key(session.cursor_key);
  socket_resumer_ = std::make_unique<SampleResumer>(key, *cursors, live_position, replays_);
  socket_resumer_->set_recorded_ranges(deferred_ranges_);
  is_socket_gap_stated_ =
      delegated_samples_ && has_sample_gap(key, *cursors, *delegated_samples_, replays_);
}

void InputCollector::defer_gap_measurement(const SamplePosition& position) {
  deferred_ranges_ = position.newest_ranges;
  if (has_read_headers_) {
    auto samples =
        std::make_shared<SamplePosition>(SamplePosition{.first_hash = position.first_hash,
                                                        .first_time = position.first_time,
                                                        .last_time = position.last_time,
                                                        .new_ranges = position.new_ranges,
                                                        .is_live = true});
    std::ranges::copy(unmeasured_ranges_, std::back_inserter(samples->new_ranges));
    for (SequenceRange& range : samples->new_ranges) {
      range.is_begin_final = true;
    }
    if (writer_->set_unmeasured_samples(samples)) {
      delegated_samples_ = std::move(samples);
    }
  }
  std::ranges::copy_if(position.new_ranges, std::back_inserter(unmeasured_ranges_),
                       &SequenceRange::is_begin_final);
}

PacketLoss InputCollector::advance_socket_resumer() {
  std::shared_ptr<const SamplePosition> position = source_->get_sample_position();
  if (position && !position->newest_ranges.empty() && !socket_resumer_) {
    start_socket_resumer(*position, /*lookup_timeout=*/{});
    if (!socket_resumer_) {
      defer_gap_measurement(*position);
      return {};
    }
  }
  if (position && socket_resumer_ && !unmeasured_ranges_.empty()) {
    auto merged_position = std::make_shared<SamplePosition>(*position);
    std::ranges::copy(std::exchange(unmeasured_ranges_, {}),
                      std::back_inserter(merged_position->new_ranges));
    position = std::move(merged_position);
  }
  // A capture of the missing samples can still be collected, and then states their exact losses. So
  // the gap is one unknown loss, which the writer already adds between two live inputs.
  const bool has_new_gap = position && socket_resumer_ &&
                           !socket_resumer_->advance_to(*position).is_empty() &&
                           !std::exchange(is_socket_gap_stated_, true) &&
                           !(input_.is_live() && writer_->get_status().follows_live_input);
  return {.unknown_loss_count = has_new_gap ? 1U : 0U};
}

Status InputCollector::submit_unmeasured_gap(BatchSubmitter& submitter) {
  update_input_statistics();
  // Unlike wait_for_session(), flush() removes the run marker once all frames are spooled.
  TRAFMAT_TRY(runtime_.run_blocking(writer_->flush()));
  if (const auto position = source_->get_sample_position()) {
    start_socket_resumer(*position, kCursorLookupTimeout);
  }
  const PacketLoss loss = advance_socket_resumer();
  return loss.is_empty() ? Status{} : submitter.submit_loss(loss, /*cursor=*/"");
}

std::string InputCollector::add_sequence_numbers(std::string cursor) const {
  if (const auto position = source_->get_sample_position();
      position && (is_unsequenced_pipe_ || !socket_resumer_)) {
    return add_deferred_sequences(cursor, *position,
                                  /*is_gap_measured=*/socket_resumer_ != nullptr);
  }
  return cursor;
}

Status InputCollector::start_resumable_input(FeedWriterConfig config, const Token& token) {
  const auto read_ahead = std::make_shared<ReadAheadBuffer>(kMaxReadAheadBytes);
  {
    const std::lock_guard lock(mutex_);
    read_ahead_ = read_ahead;
  }
  Input buffered_input = input_;
  buffered_input.read_ahead = read_ahead;
  auto resumer = std::make_unique<InputResumer>(
      std::move(buffered_input),
      [this](const Input& input) {
        return input.open_source(stop_, ChecksumOrder::kBeforeHeaders);
      },
      stop_);
  resumer_ = resumer.get();
  source_ = std::move(resumer);
  // A stream cannot be checked without waiting for its data. If it then has timestamps, it needs a
  // session with aliases, but a capture program must neither wait for that nor lose its spool.
  const bool is_stream = input_.kind == InputKind::kStream;
  const bool has_samples =
      input_.format == InputFormat::kSflow || input_.format == InputFormat::kIpfix;
  if (is_stream) {
    FeedWriterConfig stream_config = config;
    stream_config.input_capture.reset();
    stream_config.defers_run_marker = true;
    if (has_samples && !config.spool_directory.empty()) {
      stream_config.prefetched_alias = make_socket_aliases(input_).front();
    }
    TRAFMAT_TRY(open_writer(std::move(stream_config), token));
  }
  Status alias_status = resumer_->set_aliases(config);
  capture_alias_ = alias_status && resumer_->get_first_timestamp() != 0
                       ? config.input_aliases.at(kCaptureAliasIndex)
                       : 0;
  if (writer_) {
    writer_->set_input_capture(capture_alias_);
  }
  TRAFMAT_TRY(std::move(alias_status));
  running_capture_ = is_stream && is_recent(resumer_->get_first_timestamp()) ? capture_alias_ : 0;
  if (running_capture_ != 0) {
    const std::lock_guard lock(mutex_);
    status_.unsubmitted_header_count = resumer_->count_pending_headers();
  }
  const std::jthread read_thread = running_capture_ != 0 && config.spool_directory.empty()
                                       ? read_ahead->start_read_thread()
                                       : std::jthread();
  FeedWriterStatus buffering_session;
  // A capture that the feed or the spool has begun is being repeated, so it can wait.
  const auto may_buffer = [&] {
    if (config.spool_directory.empty()) {
      // The cluster may have failed since the session opened.
      const auto may_wait = [&] { return !stop_ && !read_ahead->is_full(); };
      return writer_->get_status().unended_capture != running_capture_ &&
             !runtime_.run_blocking(writer_->has_stream_input(running_capture_, may_wait))
                  .has_value();
    }
    const std::optional<bool> is_repeated =
        replays_ ? false : runtime_.run_blocking(writer_->has_stream_input(running_capture_, {}));
    if (is_repeated.value_or(false)) {
      return false;
    }
    if (!is_repeated) {
      writer_->skip_spool_delay();
    }
    buffering_session = writer_->get_status();
    buffering_session.input_cursors.clear();  // Those are of the spool.
    if (buffering_session.is_open && !replays_ && has_samples) {
      auto cursors = runtime_.run_blocking(
          writer_->fetch_input_cursors(config.input_aliases.front(), kCursorLookupTimeout));
      if (cursors) {
        buffering_session.input_cursors = std::move(*cursors);
      } else {
        buffering_session = {};
      }
    }
    return !resumer_->has_earlier_sample_read(buffering_session);
  };
  if (is_stream && running_capture_ == 0) {
    // This pipe does not buffer the packets that the collector of a running capture would withhold.
    runtime_.run_blocking(writer_->remove_announcement());
    config.presence_id = 0;
  }
  const bool keeps_session =
      is_stream && (config.input_aliases.empty() || (running_capture_ != 0 && may_buffer()));
  if (keeps_session && !config.input_aliases.empty()) {
    writer_->mark_running_capture(running_capture_);
    writer_->set_stream_aliases(std::move(config.input_aliases));
    has_aliases_ = true;
    is_unsequenced_pipe_ = !buffering_session.is_open;
    resumer_->start_buffering(buffering_session, [this](const SamplePosition& position) {
      return load_cached_index(position);
    });
    return {};
  }
  if (!keeps_session) {
    // A writer with aliases has no spool, so another one sends that first.
    if (!writer_ && !config.input_aliases.empty() && !config.spool_directory.empty()) {
      TRAFMAT_TRY(start_spool_writer(config, token, capture_alias_));
    }
    TRAFMAT_TRY(open_writer(std::move(config), token));
    // The copy of a crashed collector's pipe keeps its marker until the copy is complete.
    is_capture_marked_ =
        running_capture_ != 0 ||
        (capture_alias_ != 0 && writer_->get_status().unended_capture == capture_alias_);
    if (is_capture_marked_) {
      writer_->mark_running_capture(capture_alias_);
    }
  }
  resumer_->start_resuming(writer_->get_status(), replays_ || !has_aliases_);
  if (resumer_->follows_missing_files() && is_deletion_stated()) {
    resumer_->ignore_missing_files();
  }
  return {};
}

bool InputCollector::is_deletion_stated() {
  const std::vector<std::string> cursors =
      runtime_
          .run_blocking(
              writer_->fetch_input_cursors(make_deletion_alias(input_), kCursorLookupTimeout))
          .value_or(std::vector<std::string>());
  const std::uint64_t offset = writer_->get_status().first_valid_offset;
  return !cursors.empty() &&
         (cursors.front() == make_deletion_cursor(offset, input_.next_file_timestamp) ||
          cursors.front() == make_deletion_cursor(offset, 0));
}

Status InputCollector::start_writer(FeedWriterConfig config, const Token& token) {
  config.start_time = start_time_;
  if (writer_) {
    TRAFMAT_TRY(runtime_.run_blocking(writer_->wait_for_session(TimePoint::max())));
    TRAFMAT_TRY(runtime_.run_blocking(writer_->flush()));
    FeedWriterStatus earlier = get_status().writer;
    config.feed = earlier.feed;
    config.feed_name.clear();
    config.continued_session = earlier.session;
    config.expected_sequence = earlier.first_sequence + earlier.acknowledged_header_count;
    const std::lock_guard lock(mutex_);
    status_.writer = std::move(earlier);
    writer_.reset();
  }
  has_aliases_ = !config.input_aliases.empty();
  if (has_aliases_) {
    config.spool_directory.clear();
  }
  config.is_live = input_.is_live();
  const TimePoint deadline = Clock::now() + kSpoolUnlockTimeout;
  auto result = client_.start_feed_writer(config, token.value, token.path);
  while (has_opened_spool_ && !result && result.error().code == ErrorCode::kConflict &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(kSpoolLockPollInterval);
    result = client_.start_feed_writer(config, token.value, token.path);
  }
  TRAFMAT_ASSIGN(auto writer, std::move(result));
  has_opened_spool_ |= !config.spool_directory.empty();
  const std::lock_guard lock(mutex_);
  writer_ = std::move(writer);
  return {};
}

Status InputCollector::start_spool_writer(FeedWriterConfig config, const Token& token,
                                          std::uint64_t input_capture) {
  config.input_aliases.clear();
  config.lookup_aliases.clear();
  config.input_file_time = 0;
  config.resumed_capture = capture_alias_;
  config.input_capture = input_capture;
  config.includes_replaced_inputs = false;
  return start_writer(std::move(config), token);
}

Status InputCollector::open_writer(FeedWriterConfig config, const Token& token) {
  TRAFMAT_TRY(start_writer(std::move(config), token));
  if (!input_.is_live()) {
    TRAFMAT_TRY(runtime_.run_blocking(writer_->wait_for_session(
        has_aliases_ ? TimePoint::max() : Clock::now() + kStreamSessionTimeout)));
  }
  return {};
}

Status InputCollector::submit_remaining_headers() {
  BatchSubmitter::Options options{input_.is_live(), input_.is_regular_file() && !input_.may_grow};
  if (has_aliases_) {
    options.advance_cursor = [this](std::span<const PacketHeader> headers) {
      std::string cursor = resumer_->advance_cursor(headers.size());
      return is_unsequenced_pipe_ ? add_sequence_numbers(std::move(cursor)) : std::move(cursor);
    };
    options.is_cursor_outdated = [this] { return resumer_->is_cursor_outdated(); };
  } else if (input_.kind == InputKind::kUdpSocket) {
    options.waits_for_session = false;  // load_socket_index() does.
    options.advance_cursor = [this](std::span<const PacketHeader>) {
      return add_sequence_numbers(serialize_deferred_cursor(
          {.sample_cursor = socket_resumer_ ? socket_resumer_->serialize_cursor(false) : ""}, {}));
    };
    options.is_cursor_outdated = [this] {
      return socket_resumer_ && socket_resumer_->is_cursor_outdated();
    };
  }
  BatchSubmitter submitter(runtime_, *writer_, resampler_, std::move(options));
  while (true) {
    const Result<std::span<const PacketHeader>> result = source_->read_headers();
    if (Clock::now() >= statistics_time_ + kStatisticsInterval) {
      update_input_statistics();
    }
    const auto headers = result.ok() ? *result : std::span<const PacketHeader>();
    const auto rates =
        headers.empty() ? std::span<const std::uint32_t>() : source_->get_sampling_rates();
    PacketLoss loss = source_->take_loss();
    has_read_headers_ |= !headers.empty();
    if (input_.kind == InputKind::kUdpSocket || is_unsequenced_pipe_) {
      loss += advance_socket_resumer();
    }
    // The feed never gets the states of an unsequenced pipe. A later pipe must not use them,
    // because its saved copy could not be decoded equally.
    if (exporter_cache_ && result.ok() && !is_unsequenced_pipe_) {
      exporter_cache_->update_position(source_->get_sample_position());
      if (headers.empty() && (input_.kind != InputKind::kFile || stop_)) {
        exporter_cache_->start_write();  // An exit during an outage runs no destructor.
      }
    }
    Status status = submitter.add_read(headers, rates, loss);
    if (status && headers.empty()) {
      const std::optional<SampleStatistics> samples = source_->get_statistics().samples;
      const std::uint32_t rate = samples ? samples->min_sampling_rate : 0;
      // An input without samples can close a gap of an earlier one.
      status = submitter.finish_input(
          samples && rate == 0 ? writer_->get_status().earlier_sampling_rate : rate,
          result.ok() && input_.kind == InputKind::kFile && resumer_->has_read_all_packets());
      if (status && !unmeasured_ranges_.empty()) {
        status = submit_unmeasured_gap(submitter);
      }
    }
    const std::lock_guard lock(mutex_);
    std::ranges::transform(initial_status_.status_counts, submitter.get_status_counts(),
                           status_.status_counts.begin(), std::plus{});
    status_.unsubmitted_header_count = 0;
    status_.dropped_header_count = submitter.get_dropped_count();
    status_.resampling = resampler_.get_statistics();
    if (!status || headers.empty()) {
      return status && !result ? result.error() : status;
    }
  }
}

void InputCollector::update_input_statistics() {
  statistics_time_ = Clock::now();
  const std::lock_guard lock(mutex_);
  status_.current = {input_, source_ ? source_->get_statistics() : InputStatistics{}};
  status_.resumed_header_count = initial_status_.resumed_header_count +
                                 (resumer_ != nullptr ? resumer_->get_resumed_count() : 0);
}

}  // namespace trafmat
