#include "simulation/collector_process.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <filesystem>
#include <ranges>

#include "collector/stream/spool_recovery.h"
#include "collector/stream/spooled_source.h"
#include "collector/stream/stream_sink.h"

namespace trafmat::simulation {

CollectorProcess::CollectorProcess(CollectorWorld& world, SimulatedSpool* spool)
    : world_(world),
      simulator_(world.simulator),
      spool_(spool),
      number_(++world.process_count),
      run_((to_capture_time(simulator_.get_time()) / 1000 * 1000) + number_),
      writer_(world, spool, run_),
      max_step_interval_(simulator_.draw_element<Duration>({40ms, 100ms})) {}

void CollectorProcess::start_process() {
  main_thread_ = std::make_unique<asio::io_context>(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE);
  spawn_task(main_thread_->get_executor(),
             [this]() -> Task<> { exit_status_ = co_await run_command(); });
  run_step();
}

void CollectorProcess::kill_process() {
  if (is_running()) {
    trace_event("killed");
    simulator_.count_situation("crash");
    writer_.abandon_requests();
    end_process();
  }
}

void CollectorProcess::request_stop() {
  if (is_running()) {
    trace_event("stop request");
    is_stopped_ = true;
  }
}

void CollectorProcess::pause_process(Duration duration) {
  trace_event("paused for {:.3f} s", to_seconds(duration));
  pause_end_ = simulator_.get_time() + duration;
}

void CollectorProcess::run_step() {
  if (!is_running()) {
    return;
  }
  if (simulator_.get_time() >= pause_end_) {
    writer_.advance_transport();
    advance_threads();
    for (auto count = simulator_.draw_integer(1, 4); count != 0 && !exit_status_; --count) {
      main_thread_->poll_one();
    }
  }
  if (!exit_status_) {
    const Duration interval(simulator_.draw_integer(1000, max_step_interval_.count()));
    simulator_.schedule_event(interval, [this] { run_step(); });
    return;
  }
  has_succeeded_ = exit_status_->ok();
  trace_event("exit: {}", has_succeeded_ ? "success" : exit_status_->error().message);
  if (!has_succeeded_) {
    simulator_.count_situation("fenced collector");
    simulator_.check_condition(exit_status_->error().code == ErrorCode::kFenced,
                               "process {} has failed: {}", number_, exit_status_->error().message);
  }
  end_process();
}

void CollectorProcess::end_process() {
  main_thread_.reset();
  handle_exit();
}

Task<Status> CollectorProcess::yield_step() {
  co_await asio::post(*main_thread_, asio::use_awaitable);
  co_return writer_.get_failure() ? Status(*writer_.get_failure()) : Status();
}

Task<Status> CollectorProcess::wait_until(std::function<bool()> condition) {
  do {
    TRAFMAT_CO_TRY(co_await yield_step());
  } while (!condition());
  co_return Status{};
}

Task<Status> CollectorProcess::wait_for_ledger() {
  TRAFMAT_CO_TRY(co_await wait_until([this] { return has_session(); }));
  session_time_ = to_capture_time(simulator_.get_time());
  const wire::OpenSessionResponse& session = *writer_.get_session();
  trace_event("session {}", session.session().number());
  const std::vector<wire::LedgerUpdate> table(session.ledger().begin(), session.ledger().end());
  TRAFMAT_CO_ASSIGN(ledger_,
                    InputLedger::parse_table(table, session.cursor_key(), world_.max_entry_count));
  if (!ledger_->get_horizon().get_ranges().empty()) {
    simulator_.count_situation("evicted entry");
  }
  if (spool_ != nullptr) {
    co_return co_await deliver_spool();
  }
  co_return Status{};
}

Task<Status> CollectorProcess::flush_sink() {
  const auto is_idle = [this] { return writer_.is_idle(); };
  TRAFMAT_CO_TRY(writer_.flush());
  TRAFMAT_CO_TRY(co_await wait_until(is_idle));
  writer_.send_closes();
  co_return co_await wait_until(is_idle);
}

Task<Status> CollectorProcess::flush_ledger() {
  if (ledger_->has_updates()) {
    state_loss({}, "");
  }
  co_return co_await flush_sink();
}

Task<Status> CollectorProcess::open_stream(std::uint64_t stream_id) {
  TRAFMAT_CO_TRY(co_await flush_sink());
  writer_.send_intent(stream_id);
  co_return co_await wait_until([this] { return writer_.is_idle(); });
}

void CollectorProcess::state_loss(PacketLoss loss, std::string input_name) {
  writer_.select_input({std::move(input_name)});
  std::ignore = writer_.submit_commit({.loss = loss, .ledger_updates = ledger_->take_updates()});
}

void CollectorProcess::close_stream(std::uint64_t stream_id) {
  std::ignore = writer_.submit_commit({.closed_streams = {stream_id}});
}

std::optional<InputOutcome> CollectorProcess::find_collected_file(const FileInput& input) const {
  const Inode& file = *input.file;
  if (input.may_grow) {
    return std::nullopt;
  }
  if (const LedgerEntry* entry = ledger_->find_unchanged_file(file.status)) {
    simulator_.count_situation("unchanged file");
    return InputOutcome{.is_complete = true, .record_count = entry->chain.record_count};
  }
  if ((file.status.change_time <=
           ledger_->get_watermark(std::filesystem::path(input.path).parent_path()) ||
       ledger_->is_evicted_file(file.status)) &&
      !ledger_->is_refused_file(file.status) &&
      (world_.traffic.get_config().is_hdr
           ? file.status.modification_time <= ledger_->get_hdr_horizon()
           : ledger_->is_within_horizon(world_.files.read_head(file).first_key.time))) {
    simulator_.count_situation("file below the watermark");
    return InputOutcome{.is_complete = true};
  }
  return std::nullopt;
}

Task<Result<InputOutcome>> CollectorProcess::collect_file(const FileInput& input) {
  const OffsetRange packets = input.file->packets;
  trace_event("opens {} [{}, {}){}{}", input.path, packets.begin, packets.end,
              input.may_grow ? ", growing" : "",
              input.follows_unobserved_time ? ", after unobserved time" : "");
  if (const std::optional<InputOutcome> outcome = find_collected_file(input)) {
    ledger_->record_accepted_file(input.file->status);
    co_return *outcome;
  }
  FileIdentity identity{input.path, input.file->status};
  std::function<bool()> may_grow;
  if (input.may_grow) {
    may_grow = [&] {
      identity.status = input.file->status;
      return input.may_grow();
    };
  }
  const auto open_source = [&] {
    return world_.files.open_records(input.file, packets, may_grow, [this] { return is_stopped_; });
  };
  const bool is_hdr = world_.traffic.get_config().is_hdr;
  InputSenderConfig config{
      .name = input.path,
      .format = is_hdr ? InputFormat::kHdr : InputFormat::kPcap,
      .description = {.is_hdr = is_hdr,
                      .is_live = input.is_running_capture,
                      .file = identity,
                      .followed_point_id = input.is_followed && !is_hdr ? 2U : 0U},
      .follows_unobserved_time = input.follows_unobserved_time,
      .has_successor = input.is_followed,
      .max_held_bytes = simulator_.draw_element<std::size_t>({1000, 32 << 20}),
      .reopen_source = open_source,
      .complete_input = [&] {
        ledger_->record_accepted_file(identity.status);
        return identity;
      }};
  SentInput sent{input.path, packets.begin, !input.is_followed};
  const std::unique_ptr<RecordSource> source = open_source();
  co_return co_await run_sender(std::move(config), std::move(sent), *source, writer_);
}

Task<Result<InputOutcome>> CollectorProcess::send_stream(const StreamInput& input,
                                                         RecordSource& source, FeedSink& sink) {
  InputSenderConfig config{.name = format_stream_name(input.stream_id),
                           .description = {.is_live = input.is_live || input.is_recovered,
                                           .has_receive_times = input.is_interface,
                                           .stream_id = input.stream_id,
                                           .continued_entry_id = input.continued_entry_id},
                           .follows_unobserved_time = input.is_live};
  if (input.is_live) {
    config.description.clock_offset = ClockOffset{};
    config.description.origin = {
        {input.is_interface ? 1U : 0U, input.is_interface ? 0 : input.stream_id},
        input.stream_id,
        input.is_recovered,
        writer_.get_open_streams()};
  }
  if (input.is_interface && !input.is_recovered) {
    config.session_time = session_time_;
  }
  SentInput sent{config.name, input.first_packet,
                 !input.is_live || ledger_->get_max_capture_time() == 0};
  co_return co_await run_sender(std::move(config), std::move(sent), source, sink);
}

Task<Result<InputOutcome>> CollectorProcess::run_sender(InputSenderConfig config, SentInput input,
                                                        RecordSource& source, FeedSink& sink) {
  config.open_streams = writer_.get_open_streams();
  config.is_stopped = [this] { return is_stopped_; };
  config.get_time = [this] { return to_capture_time(simulator_.get_time()); };
  config.visit_earlier_files = [this](const LedgerEntry&, const RecordSourceVisitor& visit_source) {
    simulator_.count_situation("earlier file read");
    std::ignore = std::ranges::any_of(world_.files.get_files(), [&](const auto& item) {
      return visit_source(*world_.files.open_records(item.second, item.second->packets));
    });
  };
  const std::unique_ptr<RecordDecoder> decoder = RecordDecoder::create(config.format, {}).value();
  InputSender sender(std::move(config), source, *decoder, *ledger_, sink);
  const std::string name = input.name;
  const PacketIndex first_packet = input.first_packet;
  input.get_ambiguous_count = [&] { return sender.get_outcome().ambiguous_record_count; };
  writer_.select_input(std::move(input));
  Status status;
  while (status.ok() && sender.send_next_batch().value()) {
    status = co_await yield_step();
  }
  writer_.select_input({name});
  TRAFMAT_CO_TRY(std::move(status));
  const InputOutcome outcome = sender.get_outcome();
  trace_event("{}: {} records, {} sent, {} ambiguous{} {}", name, outcome.record_count,
              outcome.sent_record_count, outcome.ambiguous_record_count,
              outcome.is_shorter_version ? ", shorter version" : "",
              outcome.error ? outcome.error->message : outcome.discard_message);
  if (outcome.sent_record_count != 0 && outcome.resumed_header_count != 0) {
    simulator_.count_situation("resumed input");
  }
  if (outcome.record_count == 1) {
    world_.checker.record_single_packet(first_packet);
  }
  if (!outcome.discard_message.empty()) {
    simulator_.count_situation("discarded records");
  }
  co_return outcome;
}

Task<Status> CollectorProcess::deliver_spool() {
  const wire::OpenSessionResponse& session = *writer_.get_session();
  const bool is_checked = world_.defect != CollectorDefect::kUncheckedSpool;
  if (is_checked) {
    std::ranges::for_each(session.ledger(),
                          [&](const auto& update) { progress_.apply_update(update); });
  }
  std::map<std::uint64_t, bool> streams = spool_->markers;
  for (const auto& [stream_id, index] : spool_->chunks | std::views::keys) {
    streams.try_emplace(stream_id, false);
  }
  streams.erase(stream_id_);
  std::vector<wire::GroupDescriptor> frames;
  for (const auto& [key, frame] : spool_->frames) {
    wire::GroupDescriptor& descriptor = frames.emplace_back();
    if (spool_->damaged_frames.contains(key)) {
      descriptor.set_form(wire::GroupDescriptor::UNREADABLE);
      descriptor.set_run(key.first);
      descriptor.set_index(key.second);
    } else {
      descriptor = frame.descriptor;
    }
  }
  const RecoveryContext context{
      session, 1, is_checked ? OverlapPolicy::kDefault : OverlapPolicy::kReplay, ClockOffset{}};
  TRAFMAT_CO_ASSIGN(FramePlan plan, plan_frame_recovery(frames, context, progress_, *ledger_));
  trace_event("spool: {} frames, {} obsolete, {} to send; {} chunks of {} streams", frames.size(),
              plan.obsolete_files.size(), plan.groups.size(), spool_->chunks.size(),
              streams.size());
  for (const wire::GroupDescriptor& frame : plan.obsolete_files) {
    simulator_.count_situation("spooled frame obsolete");
    spool_->frames.erase(SimulatedSpool::get_key(frame));
  }
  writer_.submit_recovered_groups(std::move(plan.groups));
  TRAFMAT_CO_TRY(co_await flush_sink());
  for (const auto& [stream_id, has_closed_marker] : streams) {
    TRAFMAT_CO_TRY(co_await deliver_stream(stream_id, has_closed_marker));
  }
  co_return Status{};
}

Task<Status> CollectorProcess::deliver_stream(std::uint64_t stream_id, bool has_closed_marker) {
  const auto is_own_chunk = [&](const auto& item) { return item.first.first == stream_id; };
  std::deque<wire::GroupDescriptor> chunks;
  for (const auto& [key, chunk] : spool_->chunks | std::views::filter(is_own_chunk)) {
    chunks.push_back(chunk.descriptor);
  }
  bool is_open = writer_.get_open_streams().contains(stream_id);
  const StreamResumption resumption = find_stream_resumption(stream_id, progress_, *ledger_);
  const bool is_closed_prematurely = resumption.follows_complete_copy && !chunks.empty() &&
                                     chunks.back().extent().source_end() > resumption.source_offset;
  if (!is_open && !has_closed_marker &&
      (!progress_.find_position(stream_id) || is_closed_prematurely)) {
    TRAFMAT_CO_TRY(co_await open_stream(stream_id));
    is_open = true;
  }
  bool has_ended = has_closed_marker;
  if (!has_closed_marker) {
    TRAFMAT_CO_ASSIGN(has_ended, co_await send_chunks(stream_id, is_open, std::move(chunks)));
  }
  trace_event("spool: {} is_open={} has_ended={}", format_stream_name(stream_id), is_open,
              has_ended);
  has_unclosed_stream_ |= is_open && !has_ended;
  if (has_ended) {
    close_stream(stream_id);
  }
  TRAFMAT_CO_TRY(co_await flush_sink());
  writer_.select_stream(0);
  spool_->markers.erase(stream_id);
  TRAFMAT_CO_TRY(co_await yield_step());
  std::erase_if(spool_->chunks, is_own_chunk);
  co_return Status{};
}

Task<Result<bool>> CollectorProcess::send_chunks(std::uint64_t stream_id, bool is_open,
                                                 std::deque<wire::GroupDescriptor> chunks) {
  const StreamResumption resumption = find_stream_resumption(stream_id, progress_, *ledger_);
  SpooledSource source(std::move(chunks), resumption.source_offset, [this](const auto& descriptor) {
    return spool_->chunks.at(SimulatedSpool::get_key(descriptor)).records;
  });
  writer_.select_stream(stream_id);
  for (bool has_copy = false;;) {
    TRAFMAT_CO_ASSIGN(const std::optional<SpooledSource::Part> part, source.start_next_part());
    if (!part) {
      co_return source.has_stream_ended() || has_copy;
    }
    simulator_.count_situation("spooled chunk");
    StreamSink sink(writer_, {stream_id, is_open, /*has_spool=*/true, part->source_begin});
    const auto state_stream_loss = [&] {
      writer_.select_input({format_stream_name(stream_id)});
      std::ignore = sink.submit_commit({.loss = {.unknown_loss_count = 1}});
    };
    if (part->follows_gap) {
      state_stream_loss();
    }
    const StreamInput input{.stream_id = stream_id,
                            .first_packet = spool_->first_packets.at(stream_id),
                            .is_interface = part->input.is_live(),
                            .is_live = part->is_live,
                            .is_recovered = true,
                            .continued_entry_id = part->follows_gap ? 0 : resumption.entry_id};
    TRAFMAT_CO_ASSIGN(const InputOutcome outcome, co_await send_stream(input, source, sink));
    has_copy = outcome.is_complete && outcome.sent_record_count == 0 &&
               outcome.ambiguous_record_count == 0 && part->first_key &&
               has_complete_copy(*ledger_, *part->first_key);
    if (has_copy) {
      world_.checker.record_stream_copy(stream_id, input.first_packet + outcome.record_count);
    }
    if (outcome.error) {
      state_stream_loss();
    }
  }
}

}  // namespace trafmat::simulation
