#include "collector/input_collector.h"

#include <sys/utsname.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <utility>

#include "capture/files/decompressor.h"
#include "capture/files/hdr_plausibility.h"
#include "capture/input_list.h"
#include "collector/input_files.h"
#include "collector/legacy/legacy_import.h"
#include "collector/overwritten_file.h"

namespace trafmat {
namespace {

// Reading a source's statistics takes system calls.
constexpr Duration kStatisticsInterval = std::chrono::milliseconds(200);
// Reading a file again costs less than holding many of its records.
constexpr std::size_t kMaxHeldFileBytes = std::size_t{32} << 20;

Result<Input> open_file_input(Input input) {
  if (input.listed_file) {
    return input;
  }
  if (input.name != "-") {
    TRAFMAT_ASSIGN(input.listed_file, open_listed_file(input.name));
    return input;
  }
  input.listed_file = std::make_shared<const ListedFile>(FileDescriptor(dup(STDIN_FILENO)));
  return input;
}

std::string get_parent_path(const FileIdentity& file) {
  return std::filesystem::path(file.path).parent_path();
}

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

std::uint64_t make_observation_point_id(bool is_live, std::string_view name) {
  utsname host{};
  uname(&host);
  return hash_text(fmt::format("{} {} {}", host.nodename, is_live, name));
}

ObservationPoint make_observation_point(const Input& input, std::uint64_t stream_id) {
  return {.id = make_observation_point_id(input.is_live(),
                                          input.kind == InputKind::kInterface ? input.name : ""),
          .endpoint = input.is_live() ? hash_text(input.name) : stream_id};
}

}  // namespace

InputCollector::InputCollector(Runtime& runtime, const StopFlag& stop, InputCollectorConfig config)
    : runtime_(runtime),
      stop_(stop),
      config_(std::move(config)),
      streams_(runtime, stop, config_.policy,
               {.start_writer = [this]() -> Result<WriterSink*> {
                  TRAFMAT_TRY(start_writer());
                  return sink_.get();
                },
                .wait_for_ledger = [this]() -> Result<InputLedger*> {
                  TRAFMAT_TRY(wait_for_ledger());
                  return ledger_.get();
                },
                .send_records =
                    [this](const StreamDelivery& delivery) { return send_stream(delivery); }}) {}

Status InputCollector::start_writer() {
  if (!writer_) {
    TRAFMAT_ASSIGN(std::unique_ptr<SessionWriter> writer, config_.start_writer());
    const std::lock_guard lock(mutex_);
    writer_ = std::move(writer);
    sink_ = std::make_unique<WriterSink>(runtime_, *writer_, config_.sampling_rate,
                                         config_.detail_level);
  }
  return {};
}

Status InputCollector::wait_for_ledger() {
  if (ledger_) {
    return {};
  }
  TRAFMAT_TRY(start_writer());
  TRAFMAT_TRY(runtime_.run_blocking(writer_->wait_for_session(TimePoint::max())));
  session_time_ = get_capture_time();
  const wire::OpenSessionResponse& session = writer_->get_session();
  const std::vector<wire::LedgerUpdate> table(session.ledger().begin(), session.ledger().end());
  TRAFMAT_ASSIGN(InputLedger ledger, InputLedger::parse_table(table, session.cursor_key()));
  ledger_ = std::make_unique<InputLedger>(std::move(ledger));
  if (const std::int64_t time = session.lost_ledger_time(); time != 0) {
    ledger_->extend_horizon({0, static_cast<CaptureTime>(time)});
    ledger_->extend_hdr_horizon(time * 1000);
  }
  const PacketLoss legacy_loss = import_legacy_inputs(session, *ledger_);
  legacy_entries_ = std::make_unique<LegacyEntries>(*ledger_, session.cursor_key());
  TRAFMAT_TRY(streams_.deliver_spool(*sink_, *ledger_));
  return legacy_loss.is_empty() ? Status{} : state_loss(legacy_loss);
}

Result<InputOutcome> InputCollector::collect_file(const Input& input) {
  begin_report(input);
  const Result<Input> opened = open_file_input(input);
  TRAFMAT_ASSIGN(InputOutcome outcome,
                 opened.ok() ? send_file(*opened) : InputOutcome{.error = opened.error()});
  update_report(outcome);
  return outcome;
}

Result<InputOutcome> InputCollector::collect_stream(const Input& input) {
  begin_report(input);
  return streams_.collect_stream(input);
}

Status InputCollector::state_loss(PacketLoss loss) {
  TRAFMAT_TRY(wait_for_ledger());
  return sink_->submit_commit({.loss = loss, .ledger_updates = ledger_->take_updates()});
}

Status InputCollector::finish_samples() {
  for (const auto& [format, decoder] : decoders_) {
    HeaderBatch batch;
    TRAFMAT_TRY(decoder->finish_input(/*is_continued=*/false, batch));
    if (!batch.headers.empty() || !batch.loss.is_empty()) {
      ledger_->set_exporter_snapshot(format, decoder->serialize_state());
      TRAFMAT_TRY(sink_->submit_commit({.headers = batch.headers,
                                        .sampling_rates = batch.sampling_rates,
                                        .loss = batch.loss,
                                        .ledger_updates = ledger_->take_updates(),
                                        .details = batch.details}));
    }
  }
  return {};
}

Status InputCollector::flush() {
  if (!ledger_) {
    return {};
  }
  if (ledger_->has_updates()) {
    TRAFMAT_TRY(state_loss({}));
  }
  return sink_->flush();
}

CollectionStatus InputCollector::get_status() const {
  const std::lock_guard lock(mutex_);
  CollectionStatus status = status_;
  status.resumed_header_count += status.current.outcome.resumed_header_count;
  status.ambiguous_record_count += status.current.outcome.ambiguous_record_count;
  if (writer_) {
    status.sink = sink_->get_statistics();
    status.writer = writer_->get_status();
  }
  streams_.add_status(status.writer);
  return status;
}

std::optional<InputOutcome> InputCollector::find_collected_file(const Input& input,
                                                                const FileIdentity& file) {
  if (config_.policy == OverlapPolicy::kReplay || input.may_grow || file.path.empty()) {
    return std::nullopt;
  }
  InputOutcome outcome{.is_complete = true, .statistics = {.progress = 1}};
  if (const LedgerEntry* entry = ledger_->find_unchanged_file(file.status);
      entry != nullptr && entry->totals.decoder_note == make_decoder_note(input.format)) {
    outcome.record_count = entry->chain.record_count;
    outcome.resumed_header_count = entry->totals.header_count;
    outcome.statistics.recorded_drop_count =
        has_samples(input.format) ? 0 : entry->totals.recorded_loss.packet_count;
    return outcome;
  }
  if (ledger_->is_contained_file(file.status)) {
    return outcome;
  }
  const std::int64_t watermark = ledger_->get_watermark(make_watermark_key(get_parent_path(file)));
  if ((file.status.change_time > watermark && !ledger_->is_evicted_file(file.status)) ||
      ledger_->is_refused_file(file.status)) {
    return std::nullopt;
  }
  const bool is_evicted = input.format == InputFormat::kHdr
                              ? file.status.modification_time <= ledger_->get_hdr_horizon()
                              : ledger_->is_within_horizon(
                                    input.listed_content ? input.listed_content->first_timestamp
                                                         : read_first_timestamp(input).value_or(0));
  return is_evicted ? std::optional(outcome) : std::nullopt;
}

Result<std::optional<VerifiedPrefix>> InputCollector::verify_legacy_prefix(
    const Input& input, const FileIdentity& file) {
  Result<std::optional<VerifiedPrefix>> prefix =
      legacy_entries_->verify_file(make_rereadable_input(input, stop_), file, config_.policy);
  if (prefix.ok() && prefix->has_value()) {
    decoders_.erase(input.format);  // The exporter snapshot can have changed.
  }
  return prefix;
}

void InputCollector::advance_watermark(const Input& input, const FileIdentity& file) {
  ledger_->record_accepted_file(file.status);
  const std::string directory = make_watermark_key(get_parent_path(file));
  if (input.listed_content && input.listed_content->watermark > ledger_->get_watermark(directory)) {
    ledger_->set_watermark(directory, input.listed_content->watermark);
  }
}

Result<InputOutcome> InputCollector::send_file(const Input& input) {
  const auto make_failure = [&](const Error& error) {
    return InputOutcome{.error = prefix_input_error(input.get_display_name(), error)};
  };
  Result<FileIdentity> file = read_file_identity(input);
  if (!file.ok()) {
    return make_failure(file.error());
  }
  // Starting the writer fences the feed's collector, so an unusable file must fail before that.
  if (!writer_) {
    Input probe = input;
    probe.may_grow = nullptr;
    const auto source = probe.open_records(stop_, ChecksumOrder::kAfterRecords);
    if (const Result<RecordBatch> batch = source.ok() ? (*source)->read_records() : source.error();
        !batch.ok()) {
      return make_failure(batch.error());
    }
  }
  TRAFMAT_TRY(wait_for_ledger());
  legacy_entries_->restore_watermark(get_parent_path(*file), input.format);
  if (std::optional<InputOutcome> outcome = find_collected_file(input, *file)) {
    advance_watermark(input, *file);
    return *outcome;
  }
  // The follower, which alone allows padding, waits before it opens a file.
  if (!input.options.allows_padding) {
    const Result<FileStatus> status = wait_for_overwritten_file(input, *ledger_, stop_);
    if (!status.ok()) {
      return make_failure(status.error());
    }
    file->status = *status;
  }
  if (config_.policy != OverlapPolicy::kAppend && config_.policy != OverlapPolicy::kReplay) {
    if (const Status status = check_overwritten_file(input, file->status, *ledger_, stop_);
        !status.ok()) {
      return make_failure(status.error());
    }
  }

  Result<std::optional<VerifiedPrefix>> verified_prefix = verify_legacy_prefix(input, *file);
  const std::optional<UntimedEntry> untimed_entry =
      verified_prefix.ok() ? legacy_entries_->find_untimed_entry(input, *file, stop_)
                           : std::nullopt;
  if (stop_ && legacy_entries_->has_entries()) {
    return InputOutcome{};  // The verification may have ended early.
  }
  if (!verified_prefix.ok()) {
    return make_failure(verified_prefix.error());
  }
  InputSenderConfig config = make_sender_config(input);
  config.description.verified_prefix = std::move(*verified_prefix);
  config.description.untimed_entry = untimed_entry;
  const ByteSpan head = as_byte_span(input.listed_file->head);
  config.description.file = *file;
  config.description.is_live = input.is_running_capture;
  if (input.is_followed) {
    config.description.followed_point_id =
        make_observation_point_id(/*is_live=*/false, get_parent_path(*file));
  }
  config.description.has_random_statuses = config.description.is_hdr && !input.options.is_hdrx &&
                                           find_compression_by_signature(head) == nullptr &&
                                           is_shredded_content(head);
  config.max_held_bytes = kMaxHeldFileBytes;
  Input growing_input = input;
  if (input.may_grow) {
    // All of a version is read if its status precedes the last read.
    growing_input.may_grow = [&] {
      const bool may_grow = input.may_grow();
      if (const Result<FileStatus> status = input.read_status(); status.ok()) {
        file->status = *status;
      }
      return may_grow;
    };
  }
  config.reopen_source = [&] {
    return growing_input.open_records(stop_, ChecksumOrder::kAfterRecords);
  };
  config.complete_input = [&]() -> std::optional<FileIdentity> {
    advance_watermark(input, *file);
    // A write to a preallocated file need not change its status.
    const bool is_whole = !input.end_offset && !file->path.empty() &&
                          !has_padding(input.listed_file->descriptor.get(), file->status.size);
    return is_whole ? std::optional(*file) : std::nullopt;
  };
  const auto source = growing_input.open_records(stop_, ChecksumOrder::kBeforeRecords);
  if (!source.ok()) {
    return make_failure(source.error());
  }
  return run_sender(std::move(config), **source, *sink_);
}

Result<InputOutcome> InputCollector::send_stream(const StreamDelivery& delivery) {
  LegacyStreamGuard source(delivery.source, *legacy_entries_, delivery.input.format,
                           config_.policy);
  InputSenderConfig config = make_sender_config(delivery.input);
  config.description.is_live = delivery.is_live || delivery.is_recovered;
  config.description.has_receive_times = delivery.input.is_live();
  if (!delivery.input.is_live()) {
    config.description.untimed_entry = legacy_entries_->find_untimed_entry();
  }
  config.description.stream_id = delivery.stream_id;
  config.description.continued_entry_id = delivery.continued_entry_id;
  config.follows_unobserved_time = delivery.is_live;
  if (delivery.is_live) {
    config.description.clock_offset = delivery.clock_offset;
    config.description.origin = {make_observation_point(delivery.input, delivery.stream_id),
                                 delivery.stream_id, delivery.is_recovered, config.open_streams};
  }
  if (!delivery.is_recovered) {
    config.description.session_time = session_time_;
  }
  if (delivery.input.is_live() && !delivery.is_recovered) {
    config.session_time = session_time_;
  }
  if (!delivery.is_recovered) {
    return run_sender(std::move(config), source, delivery.sink);
  }
  if (!config.options.sflow_excluded_ports) {
    config.options.sflow_excluded_ports = config_.options.sflow_excluded_ports;
  }
  if (config.options.ipfix_sampling_rate == 0) {
    config.options.ipfix_sampling_rate = config_.options.ipfix_sampling_rate;
  }
  const Input current = get_status().current.input;
  begin_report(delivery.input);
  Result<InputOutcome> outcome = run_sender(std::move(config), source, delivery.sink);
  begin_report(current);
  decoders_.clear();  // The options of this command can differ.
  return outcome;
}

InputSenderConfig InputCollector::make_sender_config(const Input& input) {
  return {.name = input.get_display_name(),
          .format = input.format,
          .options = input.options,
          .description = {.is_hdr = input.format == InputFormat::kHdr},
          .policy = config_.policy,
          .follows_unobserved_time = input.follows_unobserved_time,
          .has_successor = input.has_successor,
          .open_streams = writer_->get_status().open_streams,
          .is_stopped = [this] { return stop_.load(); },
          .visit_earlier_files =
              [this, &input](const LedgerEntry& entry, const RecordSourceVisitor& visit_source) {
                visit_earlier_files(entry, input, config_.candidate_paths, stop_, visit_source);
              }};
}

Result<InputOutcome> InputCollector::run_sender(InputSenderConfig config, RecordSource& source,
                                                FeedSink& sink) {
  const InputFormat format = config.format;
  if (!decoders_.contains(format)) {
    TRAFMAT_ASSIGN(
        std::unique_ptr<RecordDecoder> decoder,
        RecordDecoder::create(format, config.options, ledger_->get_exporter_snapshot(format)));
    decoders_[format] = std::move(decoder);
  }
  InputSender sender(std::move(config), source, *decoders_[format], *ledger_, sink);
  const StatusCounts initial_counts = sink_->get_statistics().status_counts;
  const auto get_outcome = [&] {
    InputOutcome outcome = sender.get_outcome();
    std::ranges::transform(sink_->get_statistics().status_counts, initial_counts,
                           outcome.statistics.status_counts.begin(), std::minus{});
    return outcome;
  };
  Result<bool> has_more = true;
  for (TimePoint report_time; has_more.ok() && *has_more;) {
    has_more = sender.send_next_batch();
    if (const TimePoint now = Clock::now(); now >= report_time) {
      update_report(get_outcome());
      report_time = now + kStatisticsInterval;
    }
  }
  InputOutcome outcome = get_outcome();
  update_report(outcome);
  TRAFMAT_TRY(std::move(has_more));
  return outcome;
}

void InputCollector::begin_report(const Input& input) {
  InputReport report{.input = input};
  report.input.listed_file.reset();
  const std::lock_guard lock(mutex_);
  status_.resumed_header_count += status_.current.outcome.resumed_header_count;
  status_.ambiguous_record_count += status_.current.outcome.ambiguous_record_count;
  status_.current = std::move(report);
}

void InputCollector::update_report(const InputOutcome& outcome) {
  const std::lock_guard lock(mutex_);
  status_.current.outcome = outcome;
}

}  // namespace trafmat
