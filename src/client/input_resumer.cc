#include "client/input_resumer.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <set>
#include <utility>

#include "capture/decoding/merged_packet.h"
#include "capture/files/hdr_plausibility.h"
#include "capture/input_list.h"
#include "capture/sampling/sample_history.h"
#include "client/deferred_cursor.h"
#include "client/deleted_file.h"
#include "client/input_aliases.h"
#include "ingest/methods.h"

namespace trafmat {
namespace {

constexpr std::string_view kReplayAdvice = "if these are other packets, send them with --replay";
// Consecutive files overlap slightly if their timestamps come from several queues.
constexpr CaptureTime kMaxRotationOverlap = kMicrosecondsPerSecond / 10;
// A capture has no timestamps if this many of its first packets have the timestamp 0.
constexpr std::uint64_t kUntimedPacketCount = std::uint64_t{1} << 16;
// The packets of one timestamp that are read ahead to find where an earlier input begins.
constexpr std::uint64_t kMaxHeldRunSize = std::uint64_t{1} << 22;
// A timestamp that is further ahead of the cluster's clock is an error.
constexpr CaptureTime kMaxClockSkew = 24 * 3600 * kMicrosecondsPerSecond;
// A pause between two files is a gap if it is this many times the longest one within a file.
constexpr CaptureTime kMinGapRatio = 4;
// A cursor of version 2 lacks the longest pause, which is taken to be this many mean intervals.
constexpr CaptureTime kVersion2PauseRatio = 32;
// A capture that is shorter than this shows nothing about the pauses of its link.
constexpr CaptureTime kMaxBurstDuration = kMicrosecondsPerSecond / 10;
// So many packets within the period of another capture show whether they are copies from it.
constexpr std::size_t kMinDecisivePacketCount = 32;
// Limits the size of a cursor.
constexpr std::size_t kMaxDecodingStepCount = 64;

bool is_stream_position(const InputPosition& end) {
  return end.version == InputPosition::kVersion && end.origin.inode_id == 0;
}

CaptureTime estimate_max_pause(const InputPosition& end) {
  const CaptureTime duration = end.profile->get_max_time() - end.profile->get_min_time();
  if (end.version > 2) {
    const CaptureTime earlier_time = end.origin.earlier_max_time;
    const bool is_isolated_burst =
        duration < kMaxBurstDuration && earlier_time != 0 &&
        earlier_time + kMicrosecondsPerSecond <= end.profile->get_min_time();
    return is_isolated_burst ? end.profile->get_min_time() - earlier_time
                             : end.profile->max_forward_step;
  }
  const CaptureTime mean_interval = duration / std::max<std::uint64_t>(end.header_count, 1);
  return std::max(std::min(duration, kVersion2PauseRatio * mean_interval),
                  kMicrosecondsPerSecond / kMinGapRatio);
}

bool lacks_sample_index(const Input& input) {
  return (input.format == InputFormat::kIpfix || input.format == InputFormat::kSflow) &&
         input.options.sample_history && !input.options.sample_history->get_index();
}

bool is_in_future(CaptureTime time) {
  return std::chrono::duration_cast<std::chrono::microseconds>(
             std::chrono::system_clock::now().time_since_epoch()) < std::chrono::microseconds(time);
}

PacketLoss subtract_saturating(PacketLoss loss, PacketLoss other) {
  return loss - PacketLoss{std::min(loss.packet_count, other.packet_count),
                           std::min(loss.unknown_loss_count, other.unknown_loss_count)};
}

// Returns the DecodeOptions::earlier_steps with which `end` may have been decoded.
std::vector<std::vector<DecodingStep>> list_possible_decodings(const InputPosition& end,
                                                               const DecodeOptions& options) {
  if (end.version == InputPosition::kVersion) {
    std::vector<DecodingStep> steps = end.decoding_steps;
    for (DecodingStep& step : steps) {
      step.header_end = std::min(step.header_end, end.header_count);
    }
    return {steps};
  }
  // Release 0.2.0 recorded no options.
  std::vector<std::vector<DecodingStep>> decodings;
  for (const std::uint32_t mtu : std::set{options.mtu, 0U, std::uint32_t{kEthernetMtu}}) {
    for (const std::uint32_t decapsulates : {0U, 1U}) {
      const DecodingStep step{end.header_count, mtu, decapsulates};
      const bool is_current = step.has_same_options(options.list_steps().back());
      decodings.insert(is_current ? decodings.begin() : decodings.end(), {step});
    }
  }
  return decodings;
}

template <typename T>
std::span<const T> take_elements(std::span<const T>& elements, std::uint64_t max_count) {
  const auto prefix = elements.first(std::min<std::uint64_t>(elements.size(), max_count));
  elements = elements.subspan(prefix.size());
  return prefix;
}

}  // namespace

InputResumer::BatchView InputResumer::BatchView::take_prefix(std::uint64_t count) {
  return {take_elements(headers, count),
          take_elements(sampling_rates, count),
          take_elements(timestamps, count),
          std::exchange(loss, {}),
          owner,
          sample_position};
}

InputResumer::InputResumer(Input input, SourceOpener open_source, const StopFlag& stop,
                           std::size_t max_held_header_count)
    : input_(std::move(input)),
      open_source_(std::move(open_source)),
      stop_(stop),
      max_held_header_count_(max_held_header_count) {
  if (input_.kind == InputKind::kStream && lacks_sample_index(input_)) {
    input_.rewinder = std::make_shared<StreamRewinder>(input_.is_regular_file());
  }
}

Status InputResumer::set_aliases(FeedWriterConfig& config) {
  if (input_.lost_capture) {
    if (input_.format != InputFormat::kHdr) {
      first_timestamp_ = input_.lost_capture->first_timestamp;
    }
    pending_.emplace_back();
  } else if (Status status = fetch_batch(); !status) {
    if (!needs_stored_templates() ||
        get_statistics().samples.value_or(SampleStatistics{}).unknown_rate_sample_count == 0) {
      return status;
    }
    // The second read fails likewise, unless the feed has the rate.
    pending_.push_back({.sample_position = source_->get_sample_position()});
  }
  if (!pending_.front().timestamps.empty()) {
    const CaptureTime time = pending_.front().timestamps.front();
    bool has_timestamps = time != 0;
    if (!has_timestamps) {
      const bool may_block = !input_.is_regular_file() || input_.may_grow;
      TRAFMAT_ASSIGN(const auto run, count_next_run(may_block ? 1 : kUntimedPacketCount));
      has_timestamps = run.second;
    }
    first_timestamp_ = has_timestamps ? std::optional(time) : std::nullopt;
  } else if (const auto& position = pending_.front().sample_position;
             position && position->first_time != 0) {
    first_timestamp_ = position->first_time;  // After other captures, it may have had samples.
  }
  TRAFMAT_ASSIGN(origin_, set_input_aliases(input_, first_timestamp_, get_statistics(), config));
  file_time_ = config.input_file_time;
  return {};
}

void InputResumer::start_sample_resumer(const FeedWriterStatus& session, bool replays) {
  if (const auto& position = pending_.front().sample_position) {
    sample_resumer_ = std::make_unique<SampleResumer>(parse_cursor_key(session.cursor_key),
                                                      session.input_cursors, *position, replays);
    rereads_start_ = needs_stored_templates();
    if (input_.options.sample_history) {
      input_.options.sample_history->set_index(sample_resumer_->get_index());
      sample_resumer_->select_backlog(input_.options.sample_history->get_capture_digests());
      sample_resumer_->set_has_pending_capture(
          input_.options.sample_history->has_pending_capture());
    }
  }
}

void InputResumer::start_resuming(const FeedWriterStatus& session, bool replays) {
  key_ = parse_cursor_key(session.cursor_key);
  cursor_.emplace(key_);
  start_sample_resumer(session, replays);
  const auto omitted_time = static_cast<CaptureTime>(session.omitted_inputs_time);
  CaptureTime unindexed_end_time = omitted_time;
  bool is_newest_of_directory = true;
  std::optional<InputPosition> newest_of_path;
  bool is_listed = false;
  CollectedRange collected_range;
  std::size_t capture_count = 0;
  // The first timestamps of the newest and the oldest of the consecutive captures.
  CaptureTime newest_start = UINT64_MAX;
  CaptureTime oldest_start = UINT64_MAX;
  bool has_version_2_bound = false;
  may_have_expired_ = !replays && file_time_ != 0 && file_time_ <= session.expired_file_time;
  for (const std::string& serialized : session.input_cursors) {
    std::optional<InputPosition> end = InputPosition::parse_bytes(serialized);
    if (!end) {
      continue;
    }
    if (unsequenced_pipe_) {
      cursors_before_pipe_.push_back(serialized);
    } else if (rereads_start_ && !replays && input_.kind == InputKind::kFile &&
               input_.format == InputFormat::kIpfix && end->profile && is_stream_position(*end) &&
               end->profile->first_timestamp >= pending_.front().sample_position->first_time &&
               end->profile->first_timestamp <= first_timestamp_ &&
               !SampleResumer::has_record_digests(*end)) {
      unsequenced_pipe_ = end;
      first_position_ = pending_.front().sample_position;
    }
    if (end->profile) {
      origin_.earlier_max_time = std::max({origin_.earlier_max_time, end->origin.earlier_max_time,
                                           end->profile->get_plausible_max_time()});
      if (++capture_count <= kMaxCursorsPerAlias) {
        oldest_start = end->profile->first_timestamp;
        newest_start = capture_count == 1 ? oldest_start : newest_start;
        has_version_2_bound = end->version == 2;
        unindexed_end_time = has_version_2_bound ? oldest_start : end->origin.earlier_max_time;
      }
    }
    // The cursor of a capture without samples has no profile to order files by.
    if ((end->profile || end->sample_cursor.empty()) && end->origin.listing_change_time != 0 &&
        end->origin.directory_id == origin_.directory_id &&
        std::exchange(is_newest_of_directory, false)) {
      // is_listed_before() can list the directory.
      is_listed = (omitted_time != 0 || input_.lost_capture) && is_listed_before(*end) &&
                  !(input_.lost_capture && is_same_file(*end));
      if (end->profile) {
        collected_range = {end->origin.listing_change_time, end->profile->first_timestamp};
      }
      may_have_expired_ = may_have_expired_ && !is_listed_after(*end);
    }
    may_have_expired_ = may_have_expired_ && !is_same_file(*end);
    // Version 2 has no origin.
    if ((end->version == 2 ? capture_count == 1
                           : end->origin.listing_change_time != 0 &&
                                 (end->origin.directory_id == origin_.directory_id ||
                                  end->origin.directory_path_id == origin_.directory_path_id)) &&
        !newest_of_path) {
      newest_of_path = end;
    }
    // A file of this directory may have been renamed, and then compressed.
    const bool may_be_original = origin_.is_compressed != 0 && end->origin.is_compressed == 0 &&
                                 end->distinct_tail_count > 1;
    if (replays || (!end->profile && !is_same_file(*end) && !may_be_original)) {
      continue;
    }
    if (end->header_count != 0) {
      earlier_inputs_.push_back({std::move(*end)});
    } else if (pending_.front().headers.empty() && !sample_resumer_) {
      trailing_loss_ = end->trailing_loss;
    }
  }
  follows_missing_files_ = newest_of_path && follows_gap(*newest_of_path);
  const bool may_lack_cursor =
      omitted_time != 0 && (has_version_2_bound || get_first_timestamp() <= unindexed_end_time);
  is_sent_by_listing_ = !replays && (is_listed || input_.has_read_original) &&
                        (may_lack_cursor || input_.lost_capture);
  if (input_.lost_capture && !replays && !is_sent_by_listing_) {
    is_sent_by_listing_ = is_lost_capture_committed(session);
  }
  // Later captures of samples can need the templates of earlier ones.
  if (omitted_time != 0 && !replays && input_.format == InputFormat::kPcap &&
      input_.report_collected_range) {
    collected_range.timestamp_end = std::min(collected_range.timestamp_end, unindexed_end_time);
    input_.report_collected_range(collected_range);
  }
  if (omitted_time != 0 && first_timestamp_) {
    origin_.earlier_max_time = std::max(origin_.earlier_max_time, unindexed_end_time);
    if (!replays) {
      // A clock was ahead and has been corrected if a timestamp was later than its commit, and the
      // newest capture precedes it.
      const bool is_clock_error = unindexed_end_time > omitted_time + kMaxClockSkew ||
                                  (unindexed_end_time > std::max(omitted_time, newest_start) &&
                                   !is_in_future(*first_timestamp_));
      const CaptureTime corrected_time =
          *first_timestamp_ > newest_start ? std::min(omitted_time, oldest_start) : omitted_time;
      unindexed_end_time_ = is_clock_error ? corrected_time : unindexed_end_time;
    }
  }
  may_be_overwritten_ = input_.is_erased && !replays;
  for (EarlierInput& earlier : earlier_inputs_) {
    may_be_overwritten_ |= earlier.end.version < InputPosition::kVersion ||
                           earlier.end.origin.inode_id == origin_.inode_id;
    if (earlier.end.profile) {
      start_times_.emplace(earlier.end.profile->first_timestamp, &earlier);
      earlier.has_same_start = earlier.end.profile->first_timestamp == first_timestamp_;
      earlier.has_other_decoding = !earlier.end.decoding_steps.empty() &&
                                   earlier.end.decoding_steps != input_.options.list_steps();
      if (input_.kind == InputKind::kFile && input_.format == InputFormat::kPcap &&
          first_timestamp_ && *first_timestamp_ < earlier.end.profile->get_min_time() &&
          earlier.end.origin.directory_id == origin_.directory_id) {
        later_inputs_.push_back(&earlier);
      }
    }
  }
}

bool InputResumer::is_lost_capture_committed(const FeedWriterStatus& session) const {
  if (input_.format == InputFormat::kSflow || input_.format == InputFormat::kIpfix) {
    return has_committed_samples(*input_.lost_capture, session, stop_);
  }
  return std::ranges::any_of(earlier_inputs_, [&](const EarlierInput& earlier) {
    const InputPosition& end = earlier.end;
    // Consecutive files of a burst can have the same packets.
    const bool may_be_same = end.profile
                                 ? end.profile->first_timestamp == first_timestamp_ &&
                                       (is_same_file(end) || !end.profile->is_instantaneous())
                                 : is_same_file(end);
    return may_be_same && has_committed_packets(*input_.lost_capture, end, session, stop_);
  });
}

bool InputResumer::has_earlier_sample_read(const FeedWriterStatus& session) const {
  const auto& position = pending_.front().sample_position;
  return position &&
         SampleResumer(parse_cursor_key(session.cursor_key), session.input_cursors, *position)
                 .get_max_record_count() != 0;
}

std::uint64_t InputResumer::count_pending_headers() const {
  std::uint64_t count = 0;
  for (const BatchView& batch : pending_) {
    count += batch.headers.size();
  }
  return count;
}

bool InputResumer::has_read_all_packets() const {
  if (!stop_ || !source_) {
    return !stop_;
  }
  const InputStatistics statistics = source_->get_statistics();
  return statistics.progress == 1 && !statistics.is_compressed && !statistics.is_truncated;
}

bool InputResumer::has_earlier_stream() const {
  return std::ranges::any_of(earlier_inputs_, [&](const EarlierInput& earlier) {
    return is_stream_position(earlier.end) &&
           (&earlier.end == own_end_ || earlier.has_same_start ||
            (sample_resumer_ && sample_resumer_->is_earlier_read(earlier.end)));
  });
}

void InputResumer::start_buffering(const FeedWriterStatus& session,
                                   const SampleIndexLoader& load_index) {
  cursor_.emplace(key_);
  start_sample_resumer(session, /*replays=*/false);
  if (!session.is_open && rereads_start_ && load_index) {
    if (auto index = load_index(*pending_.front().sample_position)) {
      input_.options.sample_history->set_index(std::move(index));
    }
  }
  has_cursor_key_ = session.is_open;
  defers_cursors_ = true;
  origin_.earlier_max_time = get_first_timestamp();  // It is the current time.
}

Result<std::span<const PacketHeader>> InputResumer::read_headers() {
  if (input_.lost_capture) {
    if (!is_sent_by_listing_) {
      TRAFMAT_TRY(fetch_batch());  // Fails with open_error.
    }
    return std::span<const PacketHeader>();
  }
  if (!std::exchange(has_selected_decoding_, true)) {
    TRAFMAT_TRY(adopt_earlier_decoding());
  }
  if (std::exchange(rereads_start_, false)) {
    TRAFMAT_TRY(select_exporter_state());
    TRAFMAT_TRY(select_state_before_pipe());
    TRAFMAT_TRY(rewind_source());
  }
  if (sample_resumer_ && !sample_position_) {
    TRAFMAT_TRY(skip_committed_records(*sample_resumer_));
  }
  if (input_.rewinder) {
    input_.rewinder->stop_buffering();
  }
  const BatchView rest = output_.take_prefix(UINT64_MAX);
  cursor_->advance_past(rest.headers, rest.timestamps);
  if (sample_resumer_ && first_timestamp_ && cursor_->get_profile()) {
    // The read without the feed's state may have had another first sample.
    first_timestamp_ = std::max(*first_timestamp_, cursor_->get_profile()->first_timestamp);
  }
  for (bool has_skipped = true; has_skipped;) {
    if (pending_.empty()) {
      TRAFMAT_TRY(fetch_batch());
    }
    if (pending_.front().headers.empty() ||
        (follows_new_packet_ && find_match_start(pending_.front()) != 0)) {
      break;
    }
    TRAFMAT_ASSIGN(has_skipped, skip_committed_packets());
    follows_new_packet_ = !has_skipped;
  }
  BatchView& batch = pending_.front();
  const bool is_at_end = batch.headers.empty();
  const std::size_t new_count = std::max<std::size_t>(find_match_start(batch), 1);
  if (!is_at_end && !later_inputs_.empty()) {
    TRAFMAT_TRY(check_later_inputs(new_count));
  }
  output_ = batch.take_prefix(new_count);
  if (!is_at_end || !has_trailing_loss_) {
    state_loss(output_.loss);
  }
  if (sample_resumer_ && output_.sample_position && output_.sample_position != sample_position_) {
    sample_position_ = output_.sample_position;
    loss_ += sample_resumer_->advance_to(*sample_position_);
  }
  if (is_at_end) {
    if (has_trailing_loss_ && sample_position_ && input_.options.sample_history) {
      input_.options.sample_history->discard_open_gaps(sample_position_->first_time);
    }
    if (input_.format != InputFormat::kPcap && input_.options.sample_history &&
        trailing_loss_ != PacketLoss{}) {
      // The decoder can report a stated loss again only if its gap is still open.
      open_loss_ =
          trailing_loss_ -
          subtract_saturating(trailing_loss_, input_.options.sample_history->compute_open_loss());
    }
    trailing_loss_ += output_.loss;
    return output_.headers;
  }
  has_trailing_loss_ = false;
  // The gap at the end of a capture of samples is reported later if the capture continues.
  if (input_.format == InputFormat::kPcap) {
    trailing_loss_ = {};
  }
  if (batch.headers.empty()) {
    pending_.pop_front();
  }
  return output_.headers;
}

InputStatistics InputResumer::get_statistics() {
  InputStatistics statistics = source_ ? source_->get_statistics() : InputStatistics{};
  if (cursor_ && cursor_->get_profile() && resumed_count_ == 0) {
    const CaptureProfile& profile = *cursor_->get_profile();
    for (const auto& [first_time, earlier] : start_times_) {
      for (const CaptureProfile::TimeRange& range : earlier->end.profile->ranges) {
        statistics.shares_period |=
            range.begin < range.end &&
            std::max(profile.first_timestamp, range.begin) + kMaxRotationOverlap <
                std::min(profile.last_timestamp, range.end);
      }
    }
  }
  return statistics;
}

std::string InputResumer::advance_cursor(std::size_t header_count) {
  cursor_->advance_past(take_elements(output_.headers, header_count),
                        take_elements(output_.timestamps, header_count));
  InputPosition position = cursor_->compute_position();
  if (!first_timestamp_) {
    position.profile.reset();
  }
  if (input_.get_listing) {
    if (DirectoryListing listing = input_.get_listing(); listing.ids != recorded_ids_) {
      origin_.listing_change_time = listing.change_time;
      origin_.listing_digest =
          compute_listing_digest({.listed_ids = listing.ids}, listing.change_time);
      recorded_ids_ = std::move(listing.ids);
    }
  }
  position.origin = origin_;
  // The last batch of a growing file is submitted before its end is known.
  position.is_file_end = input_.may_grow && first_timestamp_ && is_at_file_end();
  if (input_.format == InputFormat::kPcap) {
    position.decoding_steps = input_.options.list_steps();
  }
  position.leading_loss = leading_loss_;
  position.trailing_loss = trailing_loss_;
  if (sample_position_ && has_cursor_key_) {
    position.sample_cursor =
        sample_resumer_->serialize_cursor(position.header_count != sample_position_->header_count);
  }
  return defers_cursors_ ? serialize_deferred_cursor(position, cursor_->compute_hashes())
                         : position.serialize();
}

Status InputResumer::fetch_batch() {
  if (!source_) {
    // A growing file may get no header that can be decoded without the feed's state.
    input_.options.returns_without_headers = input_.may_grow && needs_stored_templates();
    TRAFMAT_ASSIGN(source_, open_source_(input_));
  }
  if (!pending_.empty() && !pending_.back().owner) {
    BatchView& view = pending_.back();
    const auto copy = std::make_shared<HeaderBatch>(
        HeaderBatch::copy_from(view.headers, view.sampling_rates, view.timestamps));
    view = {copy->headers, copy->sampling_rates, copy->timestamps, view.loss,
            copy,          view.sample_position};
  }
  const Result<std::span<const PacketHeader>> headers = source_->read_headers();
  if (!headers.ok()) {
    if (follows_new_packet_ && pending_.empty()) {
      const PacketLoss loss = source_->take_loss();
      state_loss(loss);
      trailing_loss_ += loss;
      if (const auto position = source_->get_sample_position(); position && sample_resumer_) {
        loss_ += sample_resumer_->advance_to(*position);
      }
    }
    return headers.error();
  }
  pending_.push_back({*headers, source_->get_sampling_rates(), source_->get_timestamps(),
                      source_->take_loss(), nullptr, source_->get_sample_position()});
  return {};
}

bool InputResumer::is_same_file(const InputPosition& end) const {
  // An earlier version was found by an alias of this input's start.
  return end.version < InputPosition::kVersion || end.origin.path_id == origin_.path_id ||
         end.origin.inode_id == origin_.inode_id;
}

bool InputResumer::is_listed_before(const InputPosition& end) const {
  const Result<FileStatus> status = input_.read_status();
  if (!status.ok()) {
    return false;
  }
  const std::int64_t listing_time = end.origin.listing_change_time;
  const bool is_unchanged = status->change_time <= listing_time;
  if (first_timestamp_ && end.profile) {
    // A new name or mode also updates the change time. The digest excludes a file that was moved
    // in.
    const auto has_same_content = [&] {
      return status->id.get_birth_time() != 0 && status->id.get_birth_time() <= listing_time &&
             status->modification_time <= listing_time && input_.listed_ids &&
             compute_listing_digest(input_, listing_time) == end.origin.listing_digest;
    };
    return *first_timestamp_ < end.profile->first_timestamp && (is_unchanged || has_same_content());
  }
  return is_unchanged && !first_timestamp_ && compare_names(end) < 0;
}

bool InputResumer::is_listed_after(const InputPosition& end) const {
  const Result<FileStatus> status = input_.read_status();
  if (!status.ok()) {
    return false;
  }
  const bool may_be_renamed = status->change_time > end.origin.listing_change_time &&
                              status->id.get_birth_time() <= end.origin.listing_change_time;
  return !may_be_renamed && compare_names(end) > 0;
}

int InputResumer::compare_names(const InputPosition& end) const {
  const std::optional<std::string> path = find_origin_file(input_, end.origin, true);
  const auto get_name = [](const std::filesystem::path& file) { return file.filename(); };
  return path ? strverscmp(get_name(input_.name).c_str(), get_name(*path).c_str()) : 0;
}

bool InputResumer::follows_gap(const InputPosition& end) const {
  // If the file of `end` had existed, it would have been an earlier input.
  if (!input_.max_followed_timestamp || !end.profile ||
      *input_.max_followed_timestamp >= end.profile->first_timestamp) {
    return false;
  }
  std::multimap<CaptureTime, const InputPosition*> captures;  // By first timestamp.
  for (const EarlierInput& earlier : earlier_inputs_) {
    if (earlier.end.profile) {
      captures.emplace(earlier.end.profile->first_timestamp, &earlier.end);
    }
  }
  const InputPosition* last = &end;  // Of the consecutive captures.
  const auto is_after_gap = [&](CaptureTime time) {
    return time > last->profile->get_max_time() + (kMinGapRatio * estimate_max_pause(*last));
  };
  for (const auto& [time, capture] : captures) {
    if (is_after_gap(get_first_timestamp()) &&
        time + kMaxRotationOverlap >= last->profile->get_max_time() && !is_after_gap(time) &&
        capture->profile->get_max_time() > last->profile->get_max_time()) {
      last = capture;
    }
  }
  return is_after_gap(get_first_timestamp());
}

void InputResumer::remove_unrelated_inputs(InputMatcher::Outcome& outcome,
                                           std::uint64_t start) const {
  const auto is_unrelated = [&](const InputPosition* end) {
    const ExcerptDetector detector = make_excerpt_detector(start + outcome.committed_count);
    return compute_shared_fraction(*end, detector) < detector.get_min_excerpt_fraction();
  };
  if (outcome.compared_count > outcome.committed_count) {
    std::erase_if(outcome.containing_inputs, is_unrelated);
  }
  if (start != 0 && outcome.committed_count == 0 && outcome.longer_input != nullptr &&
      is_unrelated(outcome.longer_input)) {
    outcome.longer_input = nullptr;
  }
}

void InputResumer::remove_chance_matches(InputMatcher::Outcome& outcome,
                                         std::uint64_t start) const {
  std::erase_if(outcome.matches, [&](const InputMatcher::Match& match) {
    return !match.is_whole && match.packet_count < kTailPacketCounts.back() &&
           !match.end->has_diverse_tail() &&
           compute_shared_fraction(*match.end, make_excerpt_detector(start, match.packet_count)) <
               1;
  });
  outcome.committed_count = 0;
  for (const InputMatcher::Match& match : outcome.matches) {
    outcome.committed_count = std::max(outcome.committed_count, match.packet_count);
  }
}

ExcerptDetector InputResumer::make_excerpt_detector(
    std::uint64_t start, std::optional<std::uint64_t> exact_count) const {
  ExcerptDetector detector = exact_count ? ExcerptDetector(0) : ExcerptDetector();
  std::uint64_t remaining_count = exact_count.value_or(UINT64_MAX);
  std::uint64_t skipped_count = start - std::min(start, cursor_->get_header_count());
  for (BatchView batch : pending_) {
    skipped_count -= batch.take_prefix(skipped_count).headers.size();
    const BatchView packets = batch.take_prefix(remaining_count);
    remaining_count -= packets.headers.size();
    detector.add_packets(packets.headers, packets.timestamps);
  }
  return detector;
}

double InputResumer::compute_shared_fraction(const InputPosition& end,
                                             const ExcerptDetector& detector) const {
  if (input_.kind != InputKind::kFile || input_.format != InputFormat::kPcap) {
    return 1;
  }
  return detector.compute_shared_fraction(input_, end, key_, stop_).value_or(1);
}

bool InputResumer::is_filtered_copy(const InputPosition& end) const {
  if (input_.kind != InputKind::kFile || input_.format != InputFormat::kPcap) {
    return false;
  }
  ExcerptDetector detector;
  for (const BatchView& batch : pending_) {
    for (std::size_t index = 0; index < batch.timestamps.size(); ++index) {
      if (end.profile->find_range(batch.timestamps[index]) != nullptr) {
        detector.add_packets(batch.headers.subspan(index, 1), batch.timestamps.subspan(index, 1));
      }
    }
  }
  return detector.has_diverse_packets() &&
         detector.compute_shared_fraction(input_, end, key_, stop_) == 1;
}

Status InputResumer::check_later_inputs(std::size_t count) {
  const BatchView batch = BatchView(pending_.front()).take_prefix(count);
  CaptureProfile own_profile = cursor_->get_profile().value_or(CaptureProfile{});
  own_profile.add_timestamps(batch.timestamps, cursor_->get_header_count());
  const CaptureTime max_time = own_profile.get_max_time();
  for (const EarlierInput*& later : later_inputs_) {
    const CaptureProfile& profile = *later->end.profile;
    if (max_time < profile.get_min_time()) {
      continue;
    }
    // Within this margin, a rotated file can have the same packets from another interface.
    const CaptureTime margin =
        std::max(profile.get_reorder_margin(), own_profile.get_reorder_margin());
    HeaderBatch packets;
    for (std::size_t index = 0; index < count && batch.timestamps[index] <= profile.get_max_time();
         ++index) {
      const CaptureTime time = batch.timestamps[index];
      if (time > profile.get_min_time() + margin && profile.find_range(time) != nullptr) {
        packets.headers.push_back(batch.headers[index]);
        packets.timestamps.push_back(time);
      }
    }
    if (!later->is_matched && !profile.has_large_reordering() &&
        has_copied_packets(packets.headers, packets.timestamps, input_, later->end, key_, stop_)) {
      return make_error(ErrorCode::kConflict,
                        "{} continues with packets that the feed has from another file of its "
                        "directory, as a filtered copy does; {}",
                        input_.get_display_name(), kReplayAdvice);
    }
    if (stop_ && !packets.headers.empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "interrupted while checking the committed headers");
    }
    if (packets.headers.size() >= kMinDecisivePacketCount || max_time > profile.get_max_time()) {
      later = nullptr;
    }
  }
  std::erase(later_inputs_, nullptr);
  return {};
}

bool InputResumer::is_at_file_end() const {
  // The source's descriptor is a duplicate, which shares the offset.
  const Result<FileStatus> status = input_.read_status();
  return input_.listed_file && status.ok() &&
         std::cmp_greater_equal(lseek(input_.listed_file->descriptor.get(), 0, SEEK_CUR),
                                status->size);
}

std::size_t InputResumer::find_match_start(const BatchView& batch) const {
  if (start_times_.empty() || !first_timestamp_) {
    return batch.headers.size();
  }
  // Each timestamp is looked up only if it leaves the interval between two inputs' starts.
  CaptureTime free_begin = 0;
  CaptureTime free_end = 0;
  for (std::size_t index = 0; index < batch.timestamps.size(); ++index) {
    const CaptureTime time = batch.timestamps[index];
    if (time >= free_begin && time < free_end) [[likely]] {
      continue;
    }
    auto next = start_times_.lower_bound(time);
    free_begin = next == start_times_.begin() ? 0 : std::prev(next)->first + 1;
    free_end = next == start_times_.end() ? UINT64_MAX : next->first;
    std::optional<std::uint32_t> digest;
    for (; next != start_times_.end() && next->first == time; ++next) {
      if (next->second->min_start <= cursor_->get_header_count() + index) {
        digest = digest ? digest : compute_header_digest(key_, batch.headers[index]);
        if (digest == next->second->end.get_first_header_digest() ||
            (next->second->has_other_decoding && !next->second->end.profile->is_instantaneous())) {
          return index;
        }
      }
    }
  }
  return batch.headers.size();
}

Result<std::pair<std::uint64_t, bool>> InputResumer::count_next_run(std::uint64_t max_count) {
  const CaptureTime time = pending_.front().timestamps.front();
  std::uint64_t count = 0;
  for (std::size_t index = 0; count <= max_count; ++index) {
    if (index == pending_.size()) {
      TRAFMAT_TRY(fetch_batch());
    }
    const std::span<const CaptureTime> timestamps = pending_[index].timestamps;
    const auto other = std::ranges::find_if(timestamps, [&](CaptureTime t) { return t != time; });
    count += static_cast<std::uint64_t>(other - timestamps.begin());
    if (timestamps.empty() || other != timestamps.end()) {
      return std::pair(count, !timestamps.empty());
    }
  }
  return std::pair(count, false);
}

Result<bool> InputResumer::select_starting_input(EarlierInput& earlier,
                                                 InputMatcher::Positions& starting) {
  const InputPosition& end = earlier.end;
  const CaptureProfile& profile = *end.profile;
  const std::uint64_t start = cursor_->get_header_count();
  if (start < earlier.min_start) {
    return !earlier.has_first_header && profile.first_run_size != 0;
  }
  const bool has_first_header = compute_header_digest(key_, pending_.front().headers.front()) ==
                                end.get_first_header_digest();
  bool may_start = has_first_header;
  bool may_enclose = true;
  if (profile.is_instantaneous() && start == 0) {
    // Packets of one link and timestamp, in a file beside this one, are those of its predecessor.
    may_start = may_start && (end.distinct_tail_count != 1 || is_same_file(end) ||
                              end.origin.directory_id != origin_.directory_id ||
                              !find_origin_file(input_, end.origin, false));
  } else if (profile.is_instantaneous()) {
    // Its neighbors can have the same packets by chance, but they end or begin at its time.
    const bool has_earlier_packet =
        cursor_->get_profile()->get_min_time() + profile.get_reorder_margin() <
        profile.get_min_time();
    if (!has_earlier_packet) {
      may_start = may_start && !follows_new_packet_ && end.has_diverse_tail();
    } else if (may_start && follows_new_packet_ && !end.has_diverse_tail()) {
      TRAFMAT_ASSIGN(const auto run, count_next_run(kMaxHeldRunSize));
      may_start = run.second;
      earlier.min_start = may_start ? 0 : start + run.first;
    }
  } else if (profile.first_run_size != 0) {
    // If this input has its packets, their first runs end together.
    TRAFMAT_ASSIGN(const auto run, count_next_run(profile.first_run_size + kMaxHeldRunSize));
    if (run.first > profile.first_run_size) {
      earlier.min_start = start + run.first - profile.first_run_size;
      earlier.has_first_header =
          run.second && compute_header_digest(
                            key_, get_pending_packet(earlier.min_start - start).headers.front()) ==
                            end.get_first_header_digest();
      may_start = may_start && run.second && !earlier.has_first_header;
    } else {
      earlier.min_start = start + run.first;
      earlier.has_first_header = false;
    }
    may_enclose = run.first < profile.first_run_size ||
                  (profile.max_backward_step != 0 && run.first == profile.first_run_size);
  }
  if (may_start) {
    starting.push_back(&end);
  }
  return may_enclose;
}

InputResumer::BatchView InputResumer::get_pending_packet(std::uint64_t index) const {
  auto batch = pending_.begin();
  for (; index >= batch->headers.size(); ++batch) {
    index -= batch->headers.size();
  }
  return {.headers = batch->headers.subspan(index, 1),
          .timestamps = batch->timestamps.subspan(index, 1)};
}

Result<bool> InputResumer::skip_committed_packets() {
  const std::uint64_t start = cursor_->get_header_count();
  if (!first_timestamp_ && start != 0) {
    return refusal_ ? Result<bool>(*refusal_) : false;
  }
  const PacketLoss preceding_loss = pending_.front().loss;
  TRAFMAT_ASSIGN(InputMatcher matcher, make_matcher());
  TRAFMAT_ASSIGN(InputMatcher::Outcome outcome, run_matcher(std::move(matcher)));
  remove_chance_matches(outcome, start);
  remove_unrelated_inputs(outcome, start);
  // The feed has the loss within a match, and as much at its ends as its cursor states.
  std::optional<PacketLoss> unstated_loss;
  if (start != 0 && !has_trailing_loss_) {
    unstated_loss = preceding_loss;
  }
  PacketLoss trailing_loss;
  bool has_trailing_loss = outcome.longer_input != nullptr || !outcome.containing_inputs.empty();
  for (const auto& [end, packet_count, is_whole] : outcome.matches) {
    const bool has_losses = end->version == InputPosition::kVersion;
    if (unstated_loss) {
      unstated_loss = is_whole && has_losses
                          ? std::optional(subtract_saturating(*unstated_loss, end->leading_loss))
                          : std::nullopt;
    }
    if (packet_count == outcome.committed_count) {
      trailing_loss += subtract_saturating(end->trailing_loss, trailing_loss);
      has_trailing_loss |= !has_losses;
    }
    if (start == 0 && is_whole && (own_end_ == nullptr || end < own_end_)) {
      own_end_ = end;
    }
    EarlierInput& earlier = *std::ranges::find(
        earlier_inputs_, end, [](const EarlierInput& input) { return &input.end; });
    earlier.is_matched = true;
    earlier.min_start = end->profile && end->profile->is_instantaneous() ? UINT64_MAX : 0;
  }
  if (const Status status = check_outcome(outcome); !status.ok() && !refusal_) {
    refusal_ = status.error();
  }
  if (start == 0) {
    leading_loss_ = preceding_loss;
  }
  if (outcome.committed_count == 0) {
    if (start == 0 && !refusal_) {
      TRAFMAT_TRY(seek_to(start));
      return check_unmatched_input();
    }
    TRAFMAT_TRY(refusal_ ? *refusal_ : seek_to(start));
    return false;
  }
  if (!outcome.is_confirmed) {
    TRAFMAT_TRY(verify_first_release_match(outcome));
  }
  state_loss(unstated_loss.value_or(PacketLoss{}));
  trailing_loss_ = trailing_loss;
  has_trailing_loss_ = has_trailing_loss;
  TRAFMAT_TRY(seek_to(start + outcome.committed_count));
  resumed_count_ += outcome.committed_count;
  return true;
}

Status InputResumer::skip_committed_records(SampleResumer& samples) {
  std::vector<SampleResumePoint> points = samples.make_resume_points();
  if (points.empty() || !can_rewind_source() || !input_.options.sample_history) {
    return {};
  }
  // After a mismatch, a long pipe could not be read again to compare its headers.
  const bool is_stream = input_.kind == InputKind::kStream;
  if (is_stream && (defers_cursors_ || !samples.has_final_resume_point())) {
    return {};
  }
  const std::uint64_t max_record_count = points.back().record_count;
  // A converted copy has other records but the same headers. A pipe may be too long to be read
  // again, so cursor_ stays at the end of those headers until the records are compared.
  const InputPosition* longest_end = is_stream ? find_longest_earlier_read() : nullptr;
  const std::uint64_t committed_count = longest_end != nullptr ? longest_end->header_count : 0;
  const auto is_at_longest_end = [&] {
    return longest_end != nullptr && cursor_->get_header_count() == committed_count &&
           cursor_->compute_position().has_same_headers(*longest_end);
  };
  const auto seek_to_match = [&]() -> Result<bool> {
    TRAFMAT_TRY(rewind_source());
    TRAFMAT_TRY(fetch_batch());
    std::uint64_t held_count = 0;  // Of the batches after the first pending one.
    while (!pending_.back().headers.empty() &&
           pending_.back().sample_position->record_count < max_record_count) {
      if (!is_at_longest_end()) {
        const std::uint64_t begin = cursor_->get_header_count();
        const std::uint64_t end = begin + pending_.front().headers.size();
        TRAFMAT_TRY(seek_to(begin < committed_count ? std::min(end, committed_count) : end));
        continue;
      }
      if (held_count > max_held_header_count_) {
        return false;
      }
      TRAFMAT_TRY(fetch_batch());
      held_count += pending_.back().headers.size();
    }
    const std::optional<SampleResumer::Match> match = samples.get_match();
    // A longer capture that differs from this one may have its further samples.
    if (!match || (match->record_count < samples.get_max_record_count() &&
                   match->header_count < cursor_->get_header_count() +
                                             pending_.front().headers.size() + held_count)) {
      return false;
    }
    TRAFMAT_TRY(seek_to(match->header_count));
    resumed_count_ += match->header_count;
    loss_ += match->skipped_loss;
    return true;
  };
  input_.options.sample_history->set_resume_points(std::move(points));
  const Result<bool> is_matched = seek_to_match();
  input_.options.sample_history->set_resume_points({});
  if (stop_ && !((is_stream || has_read_all_packets()) && is_matched.ok() && *is_matched)) {
    return make_error(ErrorCode::kUnavailable, "interrupted while checking the committed headers");
  }
  if (!is_matched.ok()) {
    return is_matched.error();
  }
  if (!*is_matched) {
    if (can_rewind_source() || !seek_to(committed_count) || !is_at_longest_end()) {
      return rewind_source();
    }
    resumed_count_ += committed_count;
    own_end_ = longest_end;
  }
  for (EarlierInput& earlier : earlier_inputs_) {
    if (&earlier.end == own_end_ || samples.is_earlier_read(earlier.end)) {
      earlier.is_matched = true;
      earlier.min_start = UINT64_MAX;
      own_end_ = own_end_ != nullptr ? own_end_ : &earlier.end;
    }
  }
  leading_loss_ = own_end_ != nullptr ? own_end_->leading_loss : PacketLoss{};
  // After a match of the records, the source has discarded it.
  trailing_loss_ = !*is_matched && own_end_ != nullptr ? own_end_->trailing_loss : PacketLoss{};
  return {};
}

const InputPosition* InputResumer::find_longest_earlier_read() const {
  const InputPosition* longest_end = nullptr;
  for (const EarlierInput& earlier : earlier_inputs_) {
    if ((earlier.has_same_start || sample_resumer_->is_earlier_read(earlier.end)) &&
        (longest_end == nullptr || earlier.end.header_count > longest_end->header_count)) {
      longest_end = &earlier.end;
    }
  }
  return longest_end;
}

bool InputResumer::needs_stored_templates() const {
  return lacks_sample_index(input_) && can_rewind_source();
}

Status InputResumer::select_exporter_state() {
  if (pending_.front().headers.empty() || sample_resumer_->get_max_record_count() != 0) {
    return {};
  }
  const CaptureTime first_time = pending_.front().sample_position->first_time;
  const std::uint32_t first_digest = compute_header_digest(key_, pending_.front().headers.front());
  const auto pipe = std::ranges::find_if(earlier_inputs_, [&](const EarlierInput& earlier) {
    return earlier.has_same_start && is_stream_position(earlier.end) &&
           !SampleResumer::has_record_digests(earlier.end) &&
           earlier.end.get_first_header_digest() == first_digest;
  });
  if (pipe == earlier_inputs_.end()) {
    return {};
  }
  const auto rewind_with_limit = [&](bool has_read_limit) -> Status {
    TRAFMAT_TRY(rewind_source());
    if (input_.rewinder) {
      input_.rewinder->set_read_limit(has_read_limit);
    }
    return {};
  };
  TRAFMAT_TRY(rewind_with_limit(true));
  const Result<bool> is_contained = contains_headers(pipe->end);
  TRAFMAT_TRY(rewind_with_limit(false));
  if (!is_contained.ok() && is_contained.error().code != ErrorCode::kTooLarge) {
    return is_contained.error();
  }
  if (!is_contained.ok() || !*is_contained) {
    input_.options.sample_history->ignore_stored_state(first_time);
  }
  return {};
}

Status InputResumer::select_state_before_pipe() {
  if (!unsequenced_pipe_ || sample_resumer_->get_max_record_count() != 0) {
    return {};
  }
  const InputPosition& pipe = *unsequenced_pipe_;
  TRAFMAT_TRY(rewind_source());
  // The next read reports an error again, after the samples that precede it.
  if (const Result<bool> matches = contains_headers(pipe); !matches.ok() || *matches) {
    return {};
  }
  TRAFMAT_TRY(rewind_source());
  SampleHistory& history = *input_.options.sample_history;
  const CaptureTime first_time = first_position_->first_time;
  const bool was_stateless = history.get_decoder_index(first_time) == nullptr;
  history.set_decoder_index(
      first_time, SampleResumer(key_, cursors_before_pipe_, *first_position_).get_index());
  if (const Result<bool> matches = contains_headers(pipe); matches.ok() && *matches) {
    return {};
  }
  if (was_stateless) {
    history.ignore_stored_state(first_time);
  } else {
    history.reset_decoder_index();
  }
  return {};
}

Result<bool> InputResumer::contains_headers(const InputPosition& end) {
  InputCursor cursor(key_);
  while (cursor.get_header_count() < end.header_count) {
    pending_.clear();
    TRAFMAT_TRY(fetch_batch());
    BatchView& batch = pending_.front();
    if (batch.headers.empty()) {
      return false;
    }
    while (cursor.get_header_count() == 0 && !batch.headers.empty() &&
           batch.timestamps.front() != end.profile->first_timestamp) {
      batch.take_prefix(1);
    }
    cursor.advance_past(batch.take_prefix(end.header_count - cursor.get_header_count()).headers,
                        {});
  }
  return cursor.compute_position().has_same_headers(end);
}

bool InputResumer::can_rewind_source() const {
  return input_.rewinder ? input_.rewinder->can_rewind() : input_.kind == InputKind::kFile;
}

Status InputResumer::rewind_source() {
  if (!can_rewind_source()) {
    return make_error(ErrorCode::kConflict,
                      "{} begins like a capture that the feed has, and is too long to be read "
                      "again for another comparison; save it to a file",
                      input_.get_display_name());
  }
  pending_.clear();
  source_.reset();
  cursor_.emplace(key_);
  if (input_.rewinder) {
    input_.rewinder->rewind_stream();
  }
  return {};
}

Result<bool> InputResumer::check_unmatched_input() {
  if (sample_resumer_ && own_end_ != nullptr) {
    return false;  // Its records have matched, and had no samples this time.
  }
  if (sample_resumer_ && first_timestamp_ && sample_resumer_->get_max_record_count() != 0) {
    return make_error(
        ErrorCode::kConflict,
        "{} begins with the same record as a capture that the feed has, but has other "
        "samples, as a filtered or merged copy does, or a pipe without the preceding "
        "captures; {}",
        input_.get_display_name(), kReplayAdvice);
  }
  if (is_shredded_file()) {
    return make_error(ErrorCode::kConflict,
                      "{} was overwritten with random bytes or a fill pattern, as by shred; {}",
                      input_.get_display_name(), kReplayAdvice);
  }
  if (is_sent_by_listing_) {
    while (!pending_.front().headers.empty()) {
      const std::size_t count = pending_.front().headers.size();
      resumed_count_ += count;
      TRAFMAT_TRY(seek_to(cursor_->get_header_count() + count));
    }
    has_trailing_loss_ = true;
    return true;
  }
  if (first_timestamp_ && *first_timestamp_ < unindexed_end_time_) {
    return make_error(ErrorCode::kConflict,
                      "{} is older than captures that the feed can no longer compare it with, "
                      "because of retention or {} later captures; {}",
                      input_.get_display_name(), kMaxCursorsPerAlias, kReplayAdvice);
  }
  if (may_have_expired_) {
    return make_error(ErrorCode::kConflict,
                      "{} was last modified no later than a file that the feed can no longer "
                      "compare it with, because of retention; {}",
                      input_.get_display_name(), kReplayAdvice);
  }
  // Unlike the read before the session, this one has left out a leading duplicate datagram.
  const auto& position = pending_.front().sample_position;
  if (follows_missing_files_ &&
      !(sample_resumer_ && position && sample_resumer_->continues_sequence(*position))) {
    ++loss_.unknown_loss_count;
  }
  return false;
}

bool InputResumer::is_shredded_file() const {
  if (!may_be_overwritten_ || input_.format != InputFormat::kHdr ||
      input_.kind != InputKind::kFile || origin_.is_compressed != 0) {
    return false;
  }
  const auto file = input_.listed_file ? input_.listed_file : open_listed_file(input_.name);
  return file.ok() && is_shredded_content(as_byte_span((*file)->head));
}

void InputResumer::state_loss(PacketLoss loss) {
  loss_ += subtract_saturating(loss, trailing_loss_);
  trailing_loss_ = subtract_saturating(trailing_loss_, loss);
}

Result<InputMatcher> InputResumer::make_matcher() {
  const CaptureTime time = first_timestamp_ ? pending_.front().timestamps.front() : 0;
  InputMatcher::Positions starting;
  InputMatcher::Positions enclosing;
  for (EarlierInput& earlier : earlier_inputs_) {
    const std::optional<CaptureProfile>& profile = earlier.end.profile;
    if (!profile) {
      if (cursor_->get_header_count() == 0) {
        starting.push_back(&earlier.end);
      }
      continue;
    }
    bool may_enclose = true;
    const bool may_start_unrecognized =
        earlier.has_other_decoding && profile->first_timestamp == time &&
        !profile->is_instantaneous() && earlier.min_start <= cursor_->get_header_count();
    if (profile->first_timestamp == time) {
      TRAFMAT_ASSIGN(may_enclose, select_starting_input(earlier, starting));
    }
    if (((may_enclose && !follows_new_packet_) || may_start_unrecognized) && !earlier.is_matched &&
        profile->find_range(time) != nullptr) {
      enclosing.push_back(&earlier.end);
    }
  }
  InputMatcher matcher(key_, starting, enclosing, *cursor_, time,
                       input_.format == InputFormat::kPcap && input_.options.mtu == 0);
  for (const EarlierInput& earlier : earlier_inputs_) {
    if (earlier.has_first_header && earlier.min_start > cursor_->get_header_count()) {
      matcher.set_next_start(earlier.min_start - cursor_->get_header_count());
    }
  }
  if (!enclosing.empty() && cursor_->get_header_count() == 0 &&
      start_times_.upper_bound(time) != start_times_.end()) {
    TRAFMAT_ASSIGN(const auto run, count_next_run(kMaxHeldRunSize));
    if (run.second && find_match_start(get_pending_packet(run.first)) == 0) {
      matcher.set_next_start(run.first);
    }
  }
  return matcher;
}

Result<InputMatcher::Outcome> InputResumer::run_matcher(InputMatcher matcher) {
  std::uint64_t held_count = 0;
  bool has_compared_files = false;
  for (std::size_t index = 0; matcher.is_searching(); ++index) {
    // So many packets almost always turn out to be committed.
    for (; held_count > max_held_header_count_; --index, pending_.pop_front()) {
      cursor_->advance_past(pending_.front().headers, pending_.front().timestamps);
      held_count -= pending_.front().headers.size();
    }
    // The newest file of a directory may not get the packets that would end the search.
    if (index == pending_.size() && input_.may_grow && !has_compared_files && is_at_file_end()) {
      has_compared_files = true;
      matcher.remove_enclosing_inputs([&](const InputPosition& end) {
        return compute_shared_fraction(end, make_excerpt_detector(0)) == 0;
      });
      if (!matcher.is_searching()) {
        break;
      }
    }
    if (index == pending_.size()) {
      TRAFMAT_TRY(fetch_batch());
    }
    if (stop_) {
      return make_error(ErrorCode::kUnavailable,
                        "interrupted while checking the committed headers");
    }
    if (pending_[index].headers.empty()) {
      break;
    }
    matcher.advance_past(pending_[index].headers, pending_[index].timestamps);
    held_count += pending_[index].headers.size();
  }
  return matcher.finish_search();
}

Result<InputPosition> InputResumer::read_position(DecodeOptions options,
                                                  std::uint64_t header_count) {
  TRAFMAT_TRY(rewind_source());  // The sources of a followed file share its offset.
  Input input = input_;
  input.options = std::move(options);
  input.may_grow = nullptr;
  TRAFMAT_ASSIGN(const auto source, open_source_(input));
  InputCursor cursor(key_);
  while (cursor.get_header_count() < header_count) {
    TRAFMAT_ASSIGN(auto headers, source->read_headers());
    if (headers.empty()) {
      break;
    }
    cursor.advance_past(take_elements(headers, header_count - cursor.get_header_count()), {});
  }
  return cursor.compute_position();
}

Status InputResumer::adopt_earlier_decoding() {
  if (input_.kind != InputKind::kFile || input_.format != InputFormat::kPcap || !first_timestamp_) {
    return {};
  }
  const std::uint32_t first_digest = compute_header_digest(key_, pending_.front().headers.front());
  for (const EarlierInput& earlier : earlier_inputs_) {
    const InputPosition& end = earlier.end;
    if (!end.profile || end.profile->first_timestamp != *first_timestamp_) {
      continue;
    }
    if (end.version == InputPosition::kVersion && !earlier.has_other_decoding) {
      if (first_digest == end.get_first_header_digest()) {
        return {};
      }
      continue;
    }
    for (const std::vector<DecodingStep>& steps : list_possible_decodings(end, input_.options)) {
      DecodeOptions options = input_.options;
      options.earlier_steps = steps;
      // The next read reports an error of the file.
      const Result<InputPosition> position = read_position(options, end.header_count);
      if (!position.ok() || !position->has_same_headers(end)) {
        continue;
      }
      if (steps.back().has_same_options(options.list_steps().back())) {
        options.earlier_steps.pop_back();
      }
      if (options.earlier_steps.size() >= kMaxDecodingStepCount) {
        return make_error(ErrorCode::kConflict,
                          "{} has been collected with {} changes of --decapsulate or --mtu, which "
                          "is the limit; keep the last options",
                          input_.get_display_name(), kMaxDecodingStepCount - 1);
      }
      input_.options = std::move(options);
      return {};
    }
  }
  return {};
}

Status InputResumer::verify_first_release_match(const InputMatcher::Outcome& outcome) {
  InputPosition position = InputCursor(key_).compute_position();
  if (input_.kind == InputKind::kFile) {
    DecodeOptions options = input_.options;
    options.decodes_as_first_release = true;
    TRAFMAT_ASSIGN(position, read_position(std::move(options), outcome.committed_count));
  }
  if (std::ranges::any_of(outcome.matches, [&](const InputMatcher::Match& match) {
        return position.has_same_headers(*match.end);
      })) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "{} begins like a capture of which release 0.1.0 sent {} packets, but they "
                    "differ{}; {}",
                    input_.get_display_name(), outcome.committed_count,
                    input_.kind == InputKind::kFile
                        ? ""
                        : " or are now decoded differently, which only a file can show",
                    kReplayAdvice);
}

Status InputResumer::check_outcome(const InputMatcher::Outcome& outcome) const {
  const std::string name = input_.get_display_name();
  const bool has_unmatched_packets = outcome.compared_count > outcome.committed_count;
  if (outcome.committed_count == 0 &&
      std::ranges::any_of(earlier_inputs_, [&](const EarlierInput& earlier) {
        return earlier.has_other_decoding &&
               std::ranges::count(outcome.simultaneous_inputs, &earlier.end) != 0;
      })) {
    return make_error(ErrorCode::kConflict,
                      "{} has the timestamps of a capture that the feed has with other values of "
                      "--decapsulate or --mtu; pass the same values, or {}",
                      name, kReplayAdvice);
  }
  if (outcome.longer_input != nullptr && has_unmatched_packets &&
      (outcome.longer_input->profile || is_same_file(*outcome.longer_input))) {
    return make_error(ErrorCode::kConflict,
                      "{} has shrunk to {} of the {} packets that the feed has from it; {}", name,
                      outcome.compared_count, outcome.longer_input->header_count, kReplayAdvice);
  }
  if (outcome.has_diverged && outcome.committed_count == 0) {
    return make_error(ErrorCode::kConflict,
                      "{} begins with the same packet and timestamp as an input that the feed has, "
                      "but continues differently, as a filtered or merged copy does; {}",
                      name, kReplayAdvice);
  }
  if (outcome.is_interleaved && outcome.committed_count == 0) {
    return make_error(ErrorCode::kConflict,
                      "{} has packets of an input that the feed has, but where they end cannot be "
                      "determined, as in a filtered or merged copy; {}",
                      name, kReplayAdvice);
  }
  if (outcome.committed_count == 0 && outcome.containing_inputs.empty() && own_end_ == nullptr &&
      std::ranges::any_of(outcome.overlapping_inputs,
                          [&](const InputPosition* end) { return is_filtered_copy(*end); })) {
    return make_error(ErrorCode::kConflict,
                      "{} begins with packets that the feed has from another file of its "
                      "directory, as a filtered copy does; {}",
                      name, kReplayAdvice);
  }
  // An input that the feed has a part of was accepted beside the older ones that enclose it.
  if (has_unmatched_packets &&
      std::ranges::any_of(outcome.containing_inputs, [&](const InputPosition* end) {
        return own_end_ == nullptr || end < own_end_;
      })) {
    return make_error(ErrorCode::kConflict,
                      "{} ends within the time range of an input that the feed has, as an excerpt "
                      "of it does; {}",
                      name, kReplayAdvice);
  }
  return {};
}

Status InputResumer::seek_to(std::uint64_t header_count) {
  if (cursor_->get_header_count() > header_count) {
    if (input_.kind != InputKind::kFile) {
      return make_error(ErrorCode::kConflict,
                        "{} resembled an input that the feed has for over {} packets, and cannot "
                        "be read again; save it to a file, or {}",
                        input_.get_display_name(), max_held_header_count_, kReplayAdvice);
    }
    TRAFMAT_TRY(rewind_source());
  }
  while (pending_.empty() || cursor_->get_header_count() < header_count) {
    if (pending_.empty()) {
      TRAFMAT_TRY(fetch_batch());
    } else if (pending_.front().headers.empty()) {
      return make_error(ErrorCode::kConflict, "{} shrank while it was read", input_.name);
    } else {
      const BatchView skipped =
          pending_.front().take_prefix(header_count - cursor_->get_header_count());
      cursor_->advance_past(skipped.headers, skipped.timestamps);
      if (pending_.front().headers.empty()) {
        pending_.pop_front();
      }
    }
  }
  return {};
}

}  // namespace trafmat
