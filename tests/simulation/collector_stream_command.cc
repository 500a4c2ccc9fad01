#include <algorithm>
#include <utility>

#include "collector/stream/stream_sink.h"
#include "simulation/collector_commands.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kSpoolDelay = 500ms;
constexpr std::uint64_t kMaxBatchSize = 256;

// StreamCollector, and its RecordQueue.
class StreamCommand final : public CollectorProcess, private RecordSource {
 public:
  StreamCommand(CollectorWorld& world, SimulatedSpool* spool, StreamConfig config)
      : CollectorProcess(world, spool),
        config_(std::move(config)),
        name_(format_stream_name(stream_id_)),
        input_{.kind = config_.is_interface ? InputKind::kInterface : InputKind::kStream},
        first_packet_(config_.replayed_packets ? config_.replayed_packets->begin
                                               : world.traffic.count_arrived_packets()),
        read_end_(first_packet_),
        read_time_(simulator_.get_time() + (config_.is_interface ? 0ms
                                            : spool != nullptr   ? 250ms
                                                                 : 1000ms)) {
    trace_event("collects {} from packet {}{}",
                config_.is_interface       ? "an interface"
                : config_.replayed_packets ? "a replayed pipe"
                                           : "a pipe",
                first_packet_, spool != nullptr ? " with a spool" : "");
    world.checker.record_content(name_, {first_packet_, first_packet_ + 1});
    if (spool != nullptr) {
      spool->markers[stream_id_] = false;
      spool->first_packets[stream_id_] = first_packet_;
    }
  }

 private:
  struct Batch {
    OffsetRange packets;  // Empty at the end of the stream.
    TimePoint read_time;
  };

  Task<Status> run_command() override {
    const Status status = co_await collect_stream();
    if (!status.ok()) {
      co_await handle_fence();
    }
    co_return status;
  }

  Task<Status> collect_stream() {
    TRAFMAT_CO_TRY(co_await wait_for_ledger());
    TRAFMAT_CO_TRY(co_await open_stream(stream_id_));
    has_leader_intent_ = true;
    read_time_ = {};
    writer_.select_stream(stream_id_);
    StreamSink sink(writer_, {.stream_id = stream_id_, .has_spool = spool_ != nullptr});
    const StreamInput input{stream_id_, first_packet_, config_.is_interface, config_.is_live};
    TRAFMAT_CO_ASSIGN(const InputOutcome outcome, co_await send_stream(input, *this, sink));
    if (outcome.error) {
      simulator_.check_condition(outcome.error->code == ErrorCode::kConflict, "{}",
                                 outcome.error->message);
      has_ended_ = is_refused_ = true;
      world_.checker.record_refusal();
    }
    close_stream(stream_id_);
    TRAFMAT_CO_TRY(writer_.flush());
    is_submitted_ = true;
    if (spool_ != nullptr) {
      TRAFMAT_CO_TRY(co_await wait_until([this] { return writer_.is_durable(); }));
      finish_spooled_stream();
    }
    TRAFMAT_CO_TRY(co_await flush_sink());
    if (!outcome.error && has_unclosed_stream_) {
      writer_.abandon_open_streams();
      TRAFMAT_CO_TRY(co_await flush_sink());
    }
    writer_.select_stream(0);
    if (spool_ != nullptr) {
      spool_->markers.erase(stream_id_);
    }
    co_return co_await flush_ledger();
  }

  void finish_spooled_stream() {
    spool_->markers[stream_id_] = true;
    batches_.clear();
    std::erase_if(spool_->chunks, [&](const auto& item) { return item.first.first == stream_id_; });
  }

  // As StreamCollector::spool_failed_stream().
  Task<> handle_fence() {
    world_.checker.record_harmful_fault("fenced stream");
    read_source(/*is_ending=*/true);
    if (has_leader_intent_) {
      batches_.clear();
      spooled_count_ = 0;
    }
    spool_batches();
    std::ignore = co_await yield_step();
    const bool has_records = read_end_ != first_packet_;
    if (!has_leader_intent_ && has_records && world_.feed.is_available()) {
      simulator_.count_situation("abandoned stream");
      wire::OpenSessionRequest request;
      request.set_abandoned_stream(stream_id_);
      has_leader_intent_ = world_.feed.open_session(request).ok();
    }
    if (spool_ == nullptr) {
      co_return;
    }
    if (is_submitted_ && writer_.is_durable()) {
      finish_spooled_stream();
    } else if (has_leader_intent_ || !has_records) {
      spool_->markers.erase(stream_id_);
    }
  }

  void advance_threads() override {
    if (simulator_.get_time() >= read_time_) {
      read_source(is_stopped_);
    }
    if (spooled_count_ < batches_.size() &&
        simulator_.get_time() >= batches_[spooled_count_].read_time + kSpoolDelay) {
      spool_batches();
    }
    if (const wire::StreamExtent& extent = writer_.get_acknowledged_extent();
        spool_ != nullptr && extent.stream_id() == stream_id_) {
      std::erase_if(spool_->chunks, [&](const auto& item) {
        return item.first.first == stream_id_ &&
               item.second.descriptor.extent().source_end() < extent.source_end();
      });
    }
  }

  void handle_exit() override {
    trace_event("has read [{}, {})", first_packet_, read_end_);
    if (!has_succeeded()) {
      world_.checker.record_harmful_fault("unclosed stream");
    }
    // Otherwise nothing shows that the process has run.
    if (!is_refused_ && (has_leader_intent_ || spool_ != nullptr)) {
      world_.checker.require_stream(
          stream_id_, {first_packet_, read_end_},
          first_packet_ + (spool_ != nullptr ? spool_->count_records(stream_id_) : 0));
    }
    if (!config_.copy_path.empty()) {
      // `tee` writes to the file and the pipe one after another, and ends with the pipe.
      const std::uint64_t margin = has_succeeded() ? 0 : simulator_.draw_element({0, 0, 5, 50});
      const PacketIndex end = std::clamp(
          simulator_.draw_integer(read_end_ - std::min(read_end_, margin), read_end_ + margin),
          first_packet_, get_source_end());
      world_.files.write_packets(world_.files.open_for_writing(config_.copy_path, first_packet_),
                                 {first_packet_, end});
    }
  }

  [[nodiscard]] PacketIndex get_source_end() const {
    return config_.replayed_packets ? config_.replayed_packets->end
                                    : world_.traffic.count_arrived_packets();
  }

  void read_source(bool is_ending) {
    if (has_ended_) {
      return;
    }
    const PacketIndex source_end = get_source_end();
    while (read_end_ < source_end && simulator_.get_time() >= read_time_) {
      const PacketIndex end = world_.traffic.find_batch_end(
          {read_end_, std::min(source_end, read_end_ + kMaxBatchSize)});
      batches_.push_back({{std::exchange(read_end_, end), end}, simulator_.get_time()});
      if (config_.replayed_packets) {
        break;
      }
    }
    world_.checker.record_content(name_, {first_packet_, read_end_});
    if (is_ending || (config_.replayed_packets && read_end_ == source_end)) {
      batches_.push_back({{}, simulator_.get_time()});
      has_ended_ = true;
    }
  }

  void spool_batches() {
    if (spool_ == nullptr || is_submitted_ || spooled_count_ == batches_.size()) {
      return;
    }
    RecordChunk chunk{.input = input_, .is_live = config_.is_live};
    std::uint64_t record_count = 0;
    for (; spooled_count_ < batches_.size(); ++spooled_count_) {
      const OffsetRange packets = batches_[spooled_count_].packets;
      chunk.batches.emplace_back(make_batch(packets), input_.format, input_.options);
      record_count += packets.size();
    }
    const std::uint64_t source_end = read_end_ - first_packet_;
    const wire::GroupDescriptor descriptor =
        make_chunk_descriptor(stream_id_, chunk_count_++, source_end - record_count, source_end);
    spool_->chunks.emplace(SimulatedSpool::get_key(descriptor),
                           SimulatedSpool::Chunk{descriptor, std::move(chunk)});
  }

  // The result is valid until the next call.
  RecordBatch make_batch(OffsetRange packets) {
    if (packets.empty()) {
      return {.is_end = true};
    }
    const PacketLoss loss{world_.traffic.get_packet(packets.begin).drop_count};
    if (!config_.is_interface) {
      records_ = world_.traffic.make_records(packets);
      return {.packets = records_, .loss = loss};
    }
    headers_ = world_.traffic.make_headers(packets);
    return {.headers = headers_,
            .loss = loss,
            .min_time = world_.traffic.get_packet(packets.begin).time,
            .max_time = world_.traffic.get_packet(packets.end - 1).time};
  }

  Result<RecordBatch> read_records() override {
    // The queue is idle only if the source has nothing either.
    if (batches_.empty()) {
      read_source(is_stopped_);
    }
    if (batches_.empty()) {
      return RecordBatch{};
    }
    const OffsetRange packets = batches_.front().packets;
    batches_.pop_front();
    spooled_count_ -= spooled_count_ != 0 ? 1 : 0;
    return make_batch(packets);
  }

  InputStatistics get_statistics() override { return {}; }

  const StreamConfig config_;
  const std::string name_;
  const Input input_;
  const PacketIndex first_packet_;
  PacketIndex read_end_;
  TimePoint read_time_;  // A pipe is not read before it, unless the leader has its intent.
  bool has_ended_ = false;
  bool is_refused_ = false;
  bool has_leader_intent_ = false;
  bool is_submitted_ = false;

  std::deque<Batch> batches_;      // Read, and not consumed.
  std::size_t spooled_count_ = 0;  // Of those.
  std::uint64_t chunk_count_ = 0;
  std::vector<CapturedPacket> records_;
  std::vector<PacketHeader> headers_;
};

}  // namespace

std::unique_ptr<CollectorProcess> make_stream_command(CollectorWorld& world, SimulatedSpool* spool,
                                                      StreamConfig config) {
  return std::make_unique<StreamCommand>(world, spool, std::move(config));
}

}  // namespace trafmat::simulation
