#include "collector/input_sender.h"

#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "capture/input.h"
#include "collector/admission/file_relations.h"
#include "common/text.h"

namespace trafmat {
namespace {

using Action = Decision::Action;

// A shorter pause before a stop stays unobserved time, because recording it takes a carrier header.
constexpr CaptureTime kMinIdlePeriod = kMicrosecondsPerSecond / 2;

CaptureRange get_period(const RecordBatch& batch) {
  CaptureRange period =
      batch.packets.empty() ? CaptureRange{batch.min_time, batch.max_time} : CaptureRange{};
  for (const CapturedPacket& packet : batch.packets) {
    period.extend_to({packet.timestamp, packet.timestamp});
  }
  return period;
}

// Returns the keys of the entry's number of records, unless `source` begins differently or ends
// before.
std::optional<std::vector<RecordKey>> read_entry_keys(RecordSource& source, InputFormat format,
                                                      const LedgerEntry& entry) {
  std::vector<RecordKey> keys;
  std::vector<RecordKey> batch_keys;
  while (keys.size() < entry.chain.record_count) {
    const Result<RecordBatch> batch = source.read_records();
    if (!batch.ok() || batch->is_end || !batch->headers.empty()) {
      return std::nullopt;
    }
    compute_record_keys(batch->packets, format, batch_keys);
    keys.insert(keys.end(), batch_keys.begin(), batch_keys.end());
    if (!keys.empty() && !keys.front().matches(entry.first_key)) {
      return std::nullopt;
    }
  }
  keys.resize(entry.chain.record_count);
  return keys;
}

// Returns the entry that has changed last, or null.
const LedgerEntry* find_newest_entry(const InputLedger& ledger) {
  const auto entries = ledger.get_entries() | std::views::values;
  const auto newest = std::ranges::max_element(entries, {}, &LedgerEntry::revision);
  return newest == entries.end() ? nullptr : (*newest).get();
}

bool ends_with_interrupted_pipe(const InputLedger& ledger) {
  const LedgerEntry* entry = find_newest_entry(ledger);
  return entry != nullptr && is_interrupted_pipe(*entry);
}

}  // namespace

std::string make_decoder_note(InputFormat format) { return {static_cast<char>(format)}; }

InputSender::InputSender(InputSenderConfig config, RecordSource& source, RecordDecoder& decoder,
                         InputLedger& ledger, FeedSink& sink)
    : config_(std::move(config)),
      source_(&source),
      decoder_(decoder),
      ledger_(ledger),
      sink_(sink),
      admission_(ledger, config_.description, config_.policy),
      datagram_filter_(ledger, config_.description, config_.format, config_.policy),
      window_(config_.format, config_.options),
      had_snapshot_(!ledger.get_exporter_snapshot(config_.format).empty()) {
  config_.follows_unobserved_time |= !is_file() && ends_with_interrupted_pipe(ledger);
  if (const LedgerEntry* entry = ledger_.find_entry(config_.description.continued_entry_id)) {
    losses_ = RecordedLosses(entry->totals.recorded_loss);
    header_count_ = entry->totals.header_count;
    config_.follows_unobserved_time = false;
  }
  entry_end_ = admission_.get_record_count();
  decoder_.begin_input(
      {.is_socket = config_.description.has_receive_times,
       .is_stream = !is_file(),
       .continues_stream = config_.description.continued_entry_id != 0,
       .follows_unclosed_stream =
           config_.description.is_live && config_.description.continued_entry_id == 0 &&
           config_.open_streams.size() > config_.open_streams.count(config_.description.stream_id),
       .is_replay =
           config_.policy == OverlapPolicy::kReplay || config_.policy == OverlapPolicy::kAppend});
}

Result<bool> InputSender::send_next_batch() {
  const RecordBatch batch = read_batch();
  admit_records(batch);
  for (bool can_continue = true; can_continue && !outcome_.error;) {
    TRAFMAT_ASSIGN(can_continue, apply_decision(admission_.get_decision(), batch));
  }
  if (outcome_.error || (batch.is_end && !is_reopened_)) {
    TRAFMAT_TRY(finish_input());
    return false;
  }
  limit_window();
  if (batch.get_record_count() == 0 && !is_reopened_) {
    TRAFMAT_TRY(handle_idle_input());
  }
  return !outcome_.error;
}

InputOutcome InputSender::get_outcome() {
  InputOutcome outcome = outcome_;
  outcome.needs_option = has_decoder_failed_;
  outcome.statistics = source_->get_statistics();
  outcome.statistics.is_truncated &= !is_stopped();  // A stop can end a read within a record.
  decoder_.add_statistics(outcome.statistics);
  return outcome;
}

void InputSender::set_error(const Error& error) {
  // Damage explains a refusal of the records before it.
  outcome_.error = prefix_input_error(config_.name, source_error_.value_or(error));
}

RecordBatch InputSender::read_batch() {
  is_reopened_ = false;
  // A file that is read again may have grown since its end was decided.
  if (has_final_end_ && window_.get_end() >= admitted_end_) {
    return {.is_end = true};
  }
  const Result<RecordBatch> result = source_->read_records();
  RecordBatch batch = result.ok() ? *result : RecordBatch{.is_end = true};
  if (!result.ok()) {
    source_error_ = result.error();
  }
  if (batch.is_end && window_.get_end() < outcome_.record_count && !is_stopped()) {
    set_error(make_error(ErrorCode::kNotFound,
                         "the file was truncated or rewritten after {} records were read",
                         outcome_.record_count));
  }
  if (!batch.headers.empty() && batch.max_time == 0) {
    batch.min_time = batch.max_time = config_.get_time();
  }
  is_interrupted_ |= batch.is_interrupted;
  if (config_.description.is_hdr && !batch.headers.empty() &&
      window_.get_end() < kMaxRecordDigestCount) {
    if (const auto digests = source_->get_statistics().record_digests) {
      admission_.set_record_digests(*digests);
    }
  }
  losses_.add_loss(window_.get_end(), batch.loss);
  window_.add_batch(batch);
  outcome_.record_count = std::max(outcome_.record_count, window_.get_end());
  return batch;
}

void InputSender::admit_records(const RecordBatch& batch) {
  if (has_final_end_ || outcome_.error) {
    return;
  }
  // After a backward step of the clock, the records' times no longer show when they were received.
  if (config_.session_time) {
    const CaptureTime now = config_.get_time();
    const CaptureTime exclusive_time = *config_.session_time + kMaxArrivalDelay + kMaxPathDelay;
    if (now < *config_.session_time || (batch.is_idle() && now >= exclusive_time) ||
        (batch.get_record_count() != 0 && get_period(batch).begin >= exclusive_time)) {
      admission_.begin_exclusive_period();
      config_.session_time.reset();
    }
  }
  while (admitted_end_ < window_.get_end()) {
    const RecordBatch records = window_.get_records(admitted_end_, UINT64_MAX);
    if (records.packets.empty()) {
      admission_.add_headers(records.headers, get_period(records));
    } else {
      admission_.add_packets(records.packets, config_.format);
    }
    admitted_end_ += records.get_record_count();
  }
  // The next run reads a stopped file again, so its end is no evidence.
  if (batch.get_record_count() == 0 && window_.get_end() >= outcome_.record_count &&
      !(is_file() && is_stopped())) {
    has_final_end_ = batch.is_end;
    admission_.end_input(batch.is_end);
  }
}

Result<bool> InputSender::apply_decision(const Decision& decision, const RecordBatch& batch) {
  switch (decision.action) {
    case Action::kSend:
      return send_records(decision);
    case Action::kSkip:
    case Action::kDiscard:
      return skip_records(decision);
    case Action::kAmbiguous:
      set_error(make_error(ErrorCode::kConflict, "{}", decision.message));
      return false;
    case Action::kNeedsEarlierKeys:
      read_earlier_keys(*decision.entry);
      return true;
    case Action::kNeedsRewind:
      admitted_end_ = advanced_end_;
      has_final_end_ = false;
      if (!find_record(advanced_end_)) {
        return false;
      }
      admit_records(batch);
      return true;
    case Action::kNeedsRecords:
      break;
  }
  return false;
}

Result<bool> InputSender::send_records(const Decision& decision) {
  const std::uint64_t end = advanced_end_ + decision.record_count;
  if (processed_end_ == end) {
    if (end == admitted_end_) {
      return false;
    }
    advance_entry();
    TRAFMAT_TRY(submit_commit(is_file()));
    return true;
  }
  if (!find_record(processed_end_)) {
    return false;
  }
  RecordBatch records = window_.get_records(processed_end_, end);
  decoder_.add_loss(losses_.take_loss(processed_end_), batch_);
  if (!records.packets.empty()) {
    records.packets = datagram_filter_.get_uniform_prefix(records.packets);
  }
  if (!records.packets.empty() && datagram_filter_.is_repeated(records.packets.front())) {
    omit_repeated_datagrams(records.packets.size());
  } else if (!records.packets.empty()) {
    if (!has_samples(config_.format)) {
      batch_.headers.swap(submitted_headers_);
      batch_.details.swap(submitted_details_);
    }
    const Result<std::size_t> count = decoder_.decode_records(records.packets, batch_);
    if (!count.ok()) {
      has_decoder_failed_ = true;
      set_error(count.error());
      return false;
    }
    records.packets = records.packets.first(*count);
    datagram_filter_.record_sent_datagrams(records.packets);
  }
  const std::span<const PacketHeader> headers =
      records.packets.empty() ? records.headers : batch_.headers;
  header_count_ += headers.size();
  processed_end_ += records.get_record_count();
  outcome_.sent_record_count += records.get_record_count();
  outcome_.ambiguous_record_count += decision.is_ambiguous ? records.get_record_count() : 0;
  if (!is_file()) {
    sent_period_.extend_to(get_period(records));
  }
  if (std::exchange(config_.follows_unobserved_time, false)) {
    unobserved_microseconds_ = measure_unobserved_time(get_period(records).begin);
  }
  if (discard_time_) {
    extend_unobserved_time(get_period(records).begin);
    discard_time_.reset();
  }
  is_loss_foreign_ = false;
  is_discarding_ = false;
  // A file without any output may still be refused for its options, and must then have no entry.
  has_output_ |= !headers.empty() || !batch_.loss.is_empty() || !is_file();
  if (has_output_) {
    advance_entry();
    TRAFMAT_TRY(submit_commit(is_file(), records));
  }
  return true;
}

Result<bool> InputSender::skip_records(const Decision& decision) {
  const std::uint64_t end = advanced_end_ + decision.record_count;
  const bool has_totals = decision.entry && decision.entry->legacy_cursor.empty();
  is_skipping_ = true;
  // Discarded records can lie in the margin after another input, and so follow a gap.
  if (decision.action == Action::kDiscard && config_.follows_unobserved_time &&
      processed_end_ >= std::max(window_.get_begin(), evicted_end_)) {
    const CaptureTime time = get_period(window_.get_records(processed_end_, end)).begin;
    if (const std::uint64_t duration = measure_unobserved_time(time); duration > 1) {
      unobserved_microseconds_ = duration;
      discard_time_ = time;
    }
  }
  if (evicted_end_ > end && has_samples(config_.format)) {
    return find_record(processed_end_);  // Fails, because the decoder has skipped new records.
  }
  if (const std::uint64_t evicted_end = std::min(evicted_end_, end); processed_end_ < evicted_end) {
    skipped_header_count_ += evicted_end - std::exchange(processed_end_, evicted_end);
  }
  while (processed_end_ < end && (!has_totals || has_samples(config_.format))) {
    if (!find_record(processed_end_)) {
      return false;
    }
    const RecordBatch records = window_.get_records(processed_end_, end);
    skipped_header_count_ +=
        records.packets.empty() ? records.headers.size() : skip_packets(records.packets);
    processed_end_ += records.get_record_count();
    if (discard_time_) {
      extend_unobserved_time(get_period(records).end);
    }
  }
  processed_end_ = end;
  is_skipping_ = false;
  const std::uint64_t decoded_count = std::exchange(skipped_header_count_, 0);
  const std::uint64_t count = has_totals ? decision.entry->totals.header_count : decoded_count;
  header_count_ += count;

  const bool is_discard = decision.action == Action::kDiscard;
  if (decision.entry) {
    losses_.skip_entry(end, decision.entry->totals.recorded_loss);
    for (const std::uint64_t stream : decision.entry->stream_ids) {
      if (stream != config_.description.stream_id && config_.open_streams.erase(stream) != 0) {
        resumed_streams_.push_back(stream);
      }
    }
  } else {
    losses_.skip_records(end);
  }
  is_loss_foreign_ = !decision.entry && !is_discard;
  if (is_discard) {
    outcome_.discard_message = decision.message;
    outcome_.discarded_record_count += decision.record_count;
    batch_.loss.unknown_loss_count += is_discarding_ ? 0 : 1;
  } else {
    outcome_.resumed_header_count += count;
  }
  is_discarding_ = is_discard;
  outcome_.ambiguous_record_count +=
      decision.is_ambiguous || is_discard ? decision.record_count : 0;
  config_.follows_unobserved_time = false;
  advance_entry();
  TRAFMAT_TRY(submit_commit(is_file()));
  return true;
}

std::uint64_t InputSender::skip_packets(std::span<const CapturedPacket> packets) {
  std::uint64_t header_count = 0;
  while (!packets.empty()) {
    const std::span<const CapturedPacket> prefix = datagram_filter_.get_uniform_prefix(packets);
    // The omitted successors of a repeated datagram would appear as a gap.
    header_count +=
        datagram_filter_.is_repeated(prefix.front()) ? 0 : decoder_.skip_records(prefix);
    packets = packets.subspan(prefix.size());
  }
  return header_count;
}

void InputSender::omit_repeated_datagrams(std::size_t count) {
  outcome_.ambiguous_record_count += count;
  outcome_.discarded_record_count += count;
  // A range of positions does not prove that the other socket has received each of them.
  if (outcome_.discard_message.empty() && config_.policy != OverlapPolicy::kSkip) {
    outcome_.discard_message =
        "datagrams are left out, because an earlier socket has received their sequence numbers";
    ++batch_.loss.unknown_loss_count;
  }
}

bool InputSender::find_record(std::uint64_t offset) {
  if (offset >= std::max(window_.get_begin(), evicted_end_)) {
    return offset < window_.get_end();
  }
  if (!is_file()) {
    set_error(make_error(ErrorCode::kTooLarge,
                         "more than {} of its records had to be compared with earlier input, and "
                         "some of them are new; save the input to a file, and collect that",
                         format_byte_size(config_.max_held_bytes)));
    return false;
  }
  Result<std::unique_ptr<RecordSource>> source = config_.reopen_source();
  if (!source.ok()) {
    set_error(source.error());
    return false;
  }
  window_.clear_records();
  losses_.restart_reading();
  reopened_source_ = std::move(*source);
  source_ = reopened_source_.get();
  is_reopened_ = true;
  return false;
}

void InputSender::read_earlier_keys(const LedgerEntry& entry) {
  bool is_found = false;
  if (config_.visit_earlier_files && entry.chain.record_count <= Admission::kMaxComparedKeyCount) {
    config_.visit_earlier_files(entry, [&](RecordSource& source) {
      std::optional<std::vector<RecordKey>> keys = read_entry_keys(source, config_.format, entry);
      is_found = keys && admission_.set_earlier_keys(std::move(*keys));
      return is_found;
    });
  }
  if (!is_found) {
    admission_.set_earlier_keys_unavailable();
  }
}

void InputSender::limit_window() {
  window_.retain_records(processed_end_);
  while (window_.get_copied_bytes() > config_.max_held_bytes) {
    const std::uint64_t begin = std::max(window_.get_begin(), processed_end_);
    const RecordBatch oldest = window_.get_records(begin, UINT64_MAX);
    const std::uint64_t end = begin + oldest.get_record_count();
    if (!is_file()) {
      if (has_samples(config_.format)) {
        decoder_.skip_records(oldest.packets);
      }
      evicted_end_ = end;
    }
    window_.retain_records(end);
  }
}

std::uint64_t InputSender::measure_unobserved_time(CaptureTime first_time) const {
  if (const CaptureTime open_time = source_->get_statistics().open_time; open_time != 0) {
    first_time = std::min(first_time, open_time);
  }
  const CaptureTime previous_time = ledger_.get_max_capture_time(first_time);
  if (ledger_.get_max_capture_time() == 0) {
    return 0;
  }
  CaptureTime duration = previous_time != 0 ? first_time - previous_time : 0;
  // The previous collector can have had another clock, or this one before a step. Either measure
  // can be too short.
  const LedgerEntry* newest = find_newest_entry(ledger_);
  if (const auto& offset = config_.description.clock_offset;
      newest != nullptr && offset && newest->clock_offset) {
    const ClockOffset other_clock{offset->microseconds, offset->round_trip_microseconds};
    if (const CaptureTime end = newest->convert_range(newest->get_period(), other_clock).end;
        end < first_time) {
      duration = std::max(duration, first_time - end);
    }
  }
  duration =
      std::max(duration, measure_uncovered_time(config_.description.file, first_time, ledger_));
  return std::max<CaptureTime>(duration, 1);
}

void InputSender::record_idle_period(const InputStatistics& statistics) {
  const CaptureTime last_time = ledger_.get_max_capture_time(statistics.stop_time);
  const CaptureRange period{std::max(last_time, statistics.open_time), statistics.stop_time};
  if (last_time == 0 || period.end < period.begin + kMinIdlePeriod) {
    return;
  }
  if (std::exchange(config_.follows_unobserved_time, false)) {
    unobserved_microseconds_ += measure_unobserved_time(period.begin);
  }
  // As for an empty .hdr input, the period is wall-clock time, and makes no capture ambiguous.
  LedgerEntry entry{.id = ledger_.choose_entry_id({}, config_.description.stream_id),
                    .is_hdr = true,
                    .is_closed = true,
                    .clock_offset = config_.description.clock_offset};
  entry.ranges[kUnnamedInterface].add_range(period);
  ledger_.put_entry(std::move(entry));
  has_idle_period_ = true;
}

void InputSender::extend_unobserved_time(CaptureTime end_time) {
  if (discard_time_ && end_time > *discard_time_) {
    unobserved_microseconds_ += end_time - *discard_time_;
    discard_time_ = end_time;
  }
}

void InputSender::add_trailing_loss() {
  if (is_loss_foreign_) {
    losses_.skip_records(processed_end_ + 1);
  }
  const PacketLoss loss = losses_.take_loss(processed_end_);
  if (loss.is_empty()) {
    return;
  }
  if (const auto& file = config_.description.file; file && admission_.get_entry_id() == 0) {
    // No entry can record that the loss was stated.
    const std::string identity = fmt::format("drops {} {} {}", file->status.id.format_text(),
                                             processed_end_, losses_.get_total().packet_count);
    if (!ledger_.record_refusal(XXH3_64bits(identity.data(), identity.size()))) {
      return;
    }
  }
  decoder_.add_loss(loss, batch_);
}

Status InputSender::handle_idle_input() {
  if (advanced_end_ == outcome_.record_count &&
      (advanced_end_ != 0 || config_.description.has_receive_times)) {
    add_trailing_loss();
    if (config_.description.has_receive_times) {
      if (const Status status = decoder_.advance_time(config_.get_time(), batch_); !status.ok()) {
        has_decoder_failed_ = true;
        set_error(status.error());
        return {};
      }
    }
  }
  if (!batch_.headers.empty() || !batch_.loss.is_empty()) {
    advance_entry();
  } else if (!has_held_commit_) {
    return {};
  }
  // No record may follow the drops that end a followed file.
  const bool needs_flush = is_file() && !batch_.loss.is_empty();
  // Nor those of an interface or a socket, which must not wait for an acknowledgement.
  is_loss_urgent_ = config_.description.has_receive_times;
  TRAFMAT_TRY(submit_commit(/*has_successor=*/false));
  return needs_flush ? sink_.flush() : Status{};
}

Status InputSender::finish_input() {
  const bool is_interrupted = is_file() && is_stopped();
  if (source_error_ && !outcome_.error) {
    set_error(*source_error_);
  }
  if (is_interrupted && outcome_.error && outcome_.error->code == ErrorCode::kInvalidArgument &&
      !has_decoder_failed_) {
    outcome_.error.reset();  // The stop request has cut off a header or a compressed member.
  }
  outcome_.is_shorter_version = admission_.is_shorter_version();
  const bool is_decided = !is_skipping_ && processed_end_ == outcome_.record_count;
  if (!has_decoder_failed_ && !outcome_.is_shorter_version) {
    if (is_decided) {
      add_trailing_loss();
    }
    const bool is_continued = is_stopped() ? is_file() : config_.has_successor;
    if (const Status status = decoder_.finish_input(is_continued, batch_); !status.ok()) {
      has_decoder_failed_ = true;
      set_error(status.error());
    }
  }
  if (has_decoder_failed_) {
    batch_ = {.loss = decoder_.take_refusal_loss()};
    return submit_commit(/*has_successor=*/false);
  }
  header_count_ += batch_.headers.size();
  advance_entry();
  outcome_.is_complete = is_decided && !outcome_.error && !is_interrupted;
  if (outcome_.is_complete) {
    admission_.close_entry(config_.complete_input ? config_.complete_input() : std::nullopt);
  } else if (is_decided && is_file()) {
    admission_.close_entry();  // Its boundary keys let the next file adjoin it.
  }
  // A follower never sees the end of its last file, so there the current size counts as the end.
  const InputStatistics statistics = source_->get_statistics();
  if (outcome_.is_complete && statistics.stop_time != 0) {
    record_idle_period(statistics);
  }
  const bool has_whole_stream = is_decided && !outcome_.error && !outcome_.is_shorter_version &&
                                !statistics.is_truncated &&
                                (!is_stopped() || (is_file() && statistics.progress >= 1));
  return submit_commit(/*has_successor=*/false, {}, has_whole_stream);
}

void InputSender::advance_entry() {
  // An unfinished skip has processed records too, but can only be advanced past whole.
  const std::uint64_t count = is_skipping_ ? 0 : processed_end_ - advanced_end_;
  admission_.advance_entry(count,
                           {header_count_, losses_.get_total(), make_decoder_note(config_.format),
                            datagram_filter_.get_sent_ranges(), is_interrupted_});
  batch_.loss += admission_.take_loss();
  advanced_end_ += count;
}

Status InputSender::submit_commit(bool has_successor, const RecordBatch& records,
                                  bool closes_streams) {
  FeedCommit commit{.headers = records.headers.empty() ? batch_.headers : records.headers,
                    .sampling_rates = batch_.sampling_rates,
                    .loss = batch_.loss,
                    .extent = {.entry_id = admission_.get_entry_id(),
                               .entry_begin = entry_end_,
                               .entry_end = admission_.get_record_count(),
                               .source_end = advanced_end_},
                    .has_successor = has_successor,
                    .details = records.headers.empty() ? batch_.details : records.details};
  entry_end_ = commit.extent.entry_end;
  if (const CaptureRange period = std::exchange(sent_period_, {}); !period.is_empty()) {
    commit.extent.min_time = period.begin;
    commit.extent.max_time = period.end;
  }
  (closes_streams ? commit.closed_streams : commit.open_streams) = resumed_streams_;
  if (has_samples(config_.format) && !has_decoder_failed_ && advanced_end_ == processed_end_) {
    InputStatistics statistics;
    decoder_.add_statistics(statistics);
    commit.min_sampling_rate = statistics.samples ? statistics.samples->min_sampling_rate : 0;
    // Until a feed has flow samples, sFlow counters are not worth a carrier header.
    const bool is_state_needed =
        config_.format != InputFormat::kSflow || had_snapshot_ || commit.min_sampling_rate != 0;
    if (decoder_.has_changed_state()) {
      ledger_.set_exporter_snapshot(config_.format, decoder_.serialize_state());
      commit.requires_frame = outcome_.sent_record_count != 0 && is_state_needed;
    }
  } else if (!has_samples(config_.format) && decoder_.has_changed_state()) {
    ledger_.set_exporter_snapshot(config_.format, decoder_.serialize_state());
  }
  if (advanced_end_ == processed_end_) {
    commit.loss.unobserved_microseconds += std::exchange(unobserved_microseconds_, 0);
  }
  commit.requires_frame |= has_idle_period_;
  commit.is_loss_urgent = std::exchange(is_loss_urgent_, false);
  commit.ledger_updates = ledger_.take_updates();
  has_held_commit_ = has_successor;
  Status status = sink_.submit_commit(commit);
  if (!batch_.headers.empty()) {
    batch_.headers.swap(submitted_headers_);
    batch_.details.swap(submitted_details_);
  }
  batch_.clear_headers();
  batch_.loss = {};
  return status;
}

}  // namespace trafmat
