#include "simulation/collector_writer.h"

#include <algorithm>

#include "collector/writer/spool_progress.h"
#include "collector/writer_sink.h"
#include "protocol/checkpoint_totals.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kSpoolDelay = 500ms;

}  // namespace

std::uint64_t SimulatedSpool::count_records(std::uint64_t stream_id) const {
  std::uint64_t count = 0;
  const auto add_file = [&](const auto& item) {
    const wire::GroupDescriptor& descriptor = item.second.descriptor;
    if (descriptor.run() == stream_id || descriptor.extent().stream_id() == stream_id) {
      count = std::max(count, descriptor.extent().source_end());
    }
  };
  std::ranges::for_each(frames, add_file);
  std::ranges::for_each(chunks, add_file);
  return count;
}

SimulatedWriter::SimulatedWriter(CollectorWorld& world, SimulatedSpool* spool, std::uint64_t run)
    : world_(world),
      spool_(spool),
      run_(run),
      close_probability_(world.simulator.draw_element({0.05, 0.15, 0.6})),
      send_probability_(world.simulator.draw_element({0.4, 0.9})),
      request_(std::in_place) {
  const auto start_time = static_cast<UnixMicros>(to_capture_time(world.simulator.get_time()));
  request_->set_collector_id(run);
  request_->mutable_start()->set_earliest_time(start_time);
  request_->mutable_start()->set_latest_time(start_time);
}

void SimulatedWriter::advance_transport() {
  Simulator& simulator = world_.simulator;
  if (failure_) {
    return;
  }
  if (simulator.draw_boolean(close_probability_)) {
    close_frame();
  }
  for (QueuedFrame& queued : frames_) {
    if (spool_ != nullptr && !queued.is_spooled && queued.frame.descriptor.run() != 0 &&
        simulator.get_time() >= queued.close_time + kSpoolDelay) {
      spool_->frames[SimulatedSpool::get_key(queued.frame.descriptor)] = queued.frame;
      queued.is_spooled = true;
    }
  }
  if (!world_.feed.is_available()) {
    return;
  }
  while (committed_count_ != 0 && simulator.draw_boolean(send_probability_)) {
    acknowledge_frame();
  }
  if (request_ && simulator.draw_boolean(send_probability_)) {
    send_request();
  }
  while (committed_count_ < frames_.size() && simulator.draw_boolean(0.85)) {
    if (Status status =
            world_.feed.append_frame(session_->session(), frames_[committed_count_].frame);
        !status) {
      failure_ = status.error();
      return;
    }
    ++committed_count_;
  }
}

void SimulatedWriter::abandon_requests() {
  Simulator& simulator = world_.simulator;
  std::vector<SimulatedFrame> frames;
  const std::size_t end = simulator.draw_integer(committed_count_, frames_.size());
  for (std::size_t index = committed_count_; index < end; ++index) {
    frames.push_back(frames_[index].frame);
  }
  const auto send_requests = [&feed = world_.feed, frames = std::move(frames), request = request_,
                              session = session_ ? session_->session() : wire::CollectorSession()] {
    if (!feed.is_available()) {
      return;
    }
    if (request) {
      static_cast<void>(feed.open_session(*request));
    }
    for (const SimulatedFrame& frame : frames) {
      static_cast<void>(feed.append_frame(session, frame));
    }
  };
  if (!failure_ && simulator.draw_boolean(0.8)) {
    simulator.schedule_event(simulator.draw_duration(1s), send_requests);
  }
}

Status SimulatedWriter::submit_commit(const FeedCommit& commit) {
  PacketLoss loss = commit.loss;
  if (world_.defect == CollectorDefect::kShortUnobservedTime) {
    loss.unobserved_microseconds /= 2;
  }
  append_loss(0, loss, pending_.annotations);
  pending_.content.lost_inputs.insert(pending_.content.lost_inputs.end(), loss.unknown_loss_count,
                                      input_.name);
  // The time up to a discarded packet has no sent one by which the checker could locate it.
  if (stream_id_ != 0 && commit.headers.empty() && loss.unobserved_microseconds != 0) {
    pending_.content.lost_unobserved_times.emplace_back(
        input_.first_packet + commit.extent.source_end - 1, loss.unobserved_microseconds);
  }
  pending_.metadata.merge(make_batch_metadata(commit, stream_id_), !commit.headers.empty());
  if (!commit.headers.empty()) {
    add_batch(identify_packets(commit), commit.headers.size());
  } else if (open_frame_ && open_frame_->metadata.can_merge(pending_.metadata, false)) {
    add_batch({}, 0);
  }
  if (input_.get_ambiguous_count) {
    ambiguous_count_ = input_.get_ambiguous_count();
    for (const std::uint64_t stream : commit.closed_streams) {
      world_.checker.record_stream_copy(stream, input_.first_packet + commit.extent.source_end);
    }
  }
  requires_frame_ |= commit.requires_frame && !pending_.metadata.ledger_updates.empty();
  if (world_.simulator.draw_boolean(close_probability_)) {
    close_frame();
  }
  return {};
}

Status SimulatedWriter::flush() {
  if (requires_frame_ || !pending_.annotations.losses().empty()) {
    add_batch({}, 1);
  }
  close_frame();
  return {};
}

void SimulatedWriter::select_input(SentInput input) {
  input_ = std::move(input);
  ambiguous_count_ = 0;
}

void SimulatedWriter::select_stream(std::uint64_t stream_id) {
  stream_id_ = stream_id;
  pending_.metadata.extent.Clear();
  pending_.metadata.extent.set_stream_id(stream_id);
}

void SimulatedWriter::submit_recovered_groups(std::vector<RecoveredGroup> groups) {
  for (auto& [descriptor, lost_groups] : groups) {
    SimulatedFrame frame{descriptor,
                         spool_->frames.at(SimulatedSpool::get_key(descriptor)).content};
    std::vector<wire::GroupDescriptor> lost_frames = lost_groups;
    if (descriptor.form() == wire::GroupDescriptor::UNREADABLE) {
      lost_frames.push_back(descriptor);
      frame.descriptor.set_header_count(1);
      frame.descriptor.set_valid_count(0);
      frame.content = {};
    }
    for (const wire::GroupDescriptor& lost_frame : lost_frames) {
      const auto& [original, content] = spool_->frames.at(SimulatedSpool::get_key(lost_frame));
      for (const wire::LossEvent& event : original.annotations().losses()) {
        if (event.valid_offset() < content.packets.size()) {
          frame.content.lost_unobserved_times.emplace_back(
              content.packets[event.valid_offset()].index, event.unobserved_microseconds());
        }
      }
    }
    std::uint64_t loss_count = 0;
    for (const wire::LossEvent& event : descriptor.annotations().losses()) {
      loss_count += event.unknown_loss_count();
    }
    const wire::GroupDescriptor& lost = lost_groups.empty() ? descriptor : lost_groups.front();
    frame.content.lost_inputs.resize(
        loss_count,
        format_stream_name(
            spool_->frames.at(SimulatedSpool::get_key(lost)).descriptor.extent().stream_id()));
    world_.simulator.count_situation(frame.content.packets.empty() ? "spooled frame lost"
                                                                   : "spooled frame sent");
    enqueue_frame({std::move(frame), {}, /*is_spooled=*/true, std::move(lost_groups)});
  }
}

void SimulatedWriter::abandon_open_streams() {
  pending_.metadata.open_streams.clear();
  requires_frame_ = !open_streams_.empty();
}

void SimulatedWriter::send_intent(std::uint64_t stream_id) {
  begin_continuation().add_opened_streams(stream_id);
}

void SimulatedWriter::send_closes() {
  wire::OpenSessionRequest closes;
  take_closes(open_streams_, pending_.metadata, closes);
  if (!closes.closed_streams().empty()) {
    (request_ ? *request_ : begin_continuation()).MergeFrom(closes);
  }
}

bool SimulatedWriter::is_durable() const {
  return !open_frame_ && std::ranges::all_of(frames_, &QueuedFrame::is_spooled);
}

// Each record gives one header, and a commit's headers end at its source_end.
std::vector<SentPacket> SimulatedWriter::identify_packets(const FeedCommit& commit) {
  const bool is_ambiguous =
      input_.get_ambiguous_count() >= ambiguous_count_ + commit.headers.size();
  std::vector<SentPacket> packets;
  PacketIndex index = input_.first_packet + commit.extent.source_end - commit.headers.size();
  for (const PacketHeader& header : commit.headers) {
    world_.simulator.check_condition(header == world_.traffic.get_packet(index).header,
                                     "{} has sent another header for packet {}", input_.name,
                                     index);
    packets.push_back(
        {index++, get_input_id(input_.name), is_ambiguous, input_.has_unstated_start});
  }
  if (world_.defect == CollectorDefect::kOmittedRecord && world_.simulator.draw_boolean(0.002)) {
    packets.erase(packets.begin());
  }
  return packets;
}

void SimulatedWriter::add_batch(const std::vector<SentPacket>& packets,
                                std::uint64_t header_count) {
  const Batch batch = std::exchange(pending_, {});
  pending_.metadata.extent.set_stream_id(stream_id_);
  requires_frame_ = false;
  if (open_frame_ && !open_frame_->metadata.can_merge(batch.metadata, header_count != 0)) {
    close_frame();
  }
  Batch& frame = open_frame_ ? *open_frame_ : open_frame_.emplace(Batch{});
  frame.metadata.merge(batch.metadata, header_count != 0);
  for (const wire::LossEvent& event : batch.annotations.losses()) {
    append_loss(frame.content.packets.size(), get_event_loss(event), frame.annotations);
  }
  std::ranges::copy(batch.content.lost_inputs, std::back_inserter(frame.content.lost_inputs));
  std::ranges::copy(batch.content.lost_unobserved_times,
                    std::back_inserter(frame.content.lost_unobserved_times));
  for (const SentPacket& packet : packets) {
    world_.checker.record_queued_packet(packet.index);
    frame.content.packets.push_back(packet);
  }
  frame.header_count += header_count;
}

void SimulatedWriter::close_frame() {
  if (!open_frame_) {
    return;
  }
  auto [metadata, annotations, content, header_count] = *std::exchange(open_frame_, std::nullopt);
  wire::GroupDescriptor descriptor;
  descriptor.set_header_count(header_count);
  descriptor.set_valid_count(content.packets.size());
  annotations.mutable_open_streams()->Add(metadata.open_streams.begin(),
                                          metadata.open_streams.end());
  annotations.mutable_closed_streams()->Add(metadata.closed_streams.begin(),
                                            metadata.closed_streams.end());
  *descriptor.mutable_annotations() = std::move(annotations);
  for (auto& [key, value] : metadata.ledger_updates) {
    wire::LedgerUpdate& update = *descriptor.add_ledger_updates();
    update.set_key(key);
    update.set_value(std::move(value));
  }
  *descriptor.mutable_extent() = metadata.extent;
  if (spool_ != nullptr && metadata.extent.stream_id() != 0) {
    descriptor.set_run(run_);
    descriptor.set_index(stream_frame_count_++);
    *descriptor.add_ledger_updates() = SpoolProgress::make_run_update(run_, descriptor.index());
  }
  enqueue_frame({{std::move(descriptor), std::move(content)}, world_.simulator.get_time()});
}

void SimulatedWriter::enqueue_frame(QueuedFrame queued) {
  wire::GroupDescriptor& descriptor = queued.frame.descriptor;
  descriptor.mutable_position()->set_sequence(end_.sequence);
  descriptor.mutable_position()->set_valid_offset(end_.valid_offset);
  end_.sequence += descriptor.header_count();
  end_.valid_offset += descriptor.valid_count();
  frames_.push_back(std::move(queued));
}

void SimulatedWriter::send_request() {
  Result<wire::OpenSessionResponse> response = world_.feed.open_session(*request_);
  if (!response.ok()) {
    failure_ = response.error();
  } else if (!session_ && !response->has_session()) {
    request_->mutable_start()->set_epoch(response->clock_epoch());
    request_->set_newest_session_number(response->newest_session_number());
  } else {
    request_.reset();
    open_streams_ = {response->open_streams().begin(), response->open_streams().end()};
    if (!session_) {
      end_ = {response->next_sequence(), response->next_valid_offset()};
      session_ = std::move(*response);
    }
  }
}

void SimulatedWriter::acknowledge_frame() {
  const QueuedFrame& queued = frames_.front();
  const wire::GroupDescriptor& descriptor = queued.frame.descriptor;
  // A removal need not be durable.
  if (queued.is_spooled && world_.simulator.draw_boolean(0.95)) {
    spool_->frames.erase(SimulatedSpool::get_key(descriptor));
    for (const wire::GroupDescriptor& lost_group : queued.lost_groups) {
      spool_->frames.erase(SimulatedSpool::get_key(lost_group));
    }
  }
  acknowledged_extent_ = descriptor.extent();
  open_streams_ = {descriptor.annotations().open_streams().begin(),
                   descriptor.annotations().open_streams().end()};
  frames_.pop_front();
  --committed_count_;
}

wire::OpenSessionRequest& SimulatedWriter::begin_continuation() {
  request_.emplace();
  *request_->mutable_continued_session() = session_->session();
  request_->set_expected_sequence(end_.sequence);
  return *request_;
}

}  // namespace trafmat::simulation
