#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "collector/feed_sink.h"
#include "collector/stream/record_chunk.h"
#include "collector/writer/session_writer.h"
#include "simulation/collector_world.h"

namespace trafmat::simulation {

// The files of a spool directory, which outlive a process.
struct SimulatedSpool {
  using Key = std::pair<std::uint64_t, std::uint64_t>;  // The run or the stream, and the index.

  struct Chunk {
    wire::GroupDescriptor descriptor;
    Result<RecordChunk> records;  // kCorrupt if the file is damaged.
  };

  [[nodiscard]] static Key get_key(const wire::GroupDescriptor& descriptor) {
    return {descriptor.run(), descriptor.index()};
  }

  // Returns the greatest source_end of the files of a stream.
  [[nodiscard]] std::uint64_t count_records(std::uint64_t stream_id) const;

  std::map<Key, SimulatedFrame> frames;
  std::map<Key, Chunk> chunks;
  std::set<Key> damaged_frames;
  std::map<std::uint64_t, bool> markers;               // As SpoolContents::streams.
  std::map<std::uint64_t, PacketIndex> first_packets;  // By stream. Only for the checker.
};

// Tells the writer which packets the commits of an input have.
struct SentInput {
  std::string name;
  PacketIndex first_packet = 0;
  bool has_unstated_start = false;
  std::function<std::uint64_t()> get_ambiguous_count;
};

// WriterSink and SessionWriter without blocking: merges commits into frames by the real rules of
// BatchMetadata, ends a frame at random, and sends, spools and acknowledges frames in order.
class SimulatedWriter final : public FeedSink {
 public:
  // `spool` may be null. `run` identifies the process.
  SimulatedWriter(CollectorWorld& world, SimulatedSpool* spool, std::uint64_t run);

  // Does the work of the background threads.
  void advance_transport();
  // A prefix of the requests that are in flight still reaches the leader, after a delay.
  void abandon_requests();

  // Never fails or blocks. The caller checks get_failure().
  Status submit_commit(const FeedCommit& commit) override;
  // Returns at once. The caller waits for is_idle().
  Status flush() override;
  // Each unknown loss of later commits is about `input`, and each header is one of its packets.
  void select_input(SentInput input);
  void select_stream(std::uint64_t stream_id);
  void submit_recovered_groups(std::vector<RecoveredGroup> groups);
  // Makes the next flush() state the loss of all open streams.
  void abandon_open_streams();
  // Requires is_idle(). Each sends a request of the continued session, if one is needed.
  void send_intent(std::uint64_t stream_id);
  void send_closes();

  [[nodiscard]] bool is_idle() const { return frames_.empty() && !request_; }
  [[nodiscard]] bool is_durable() const;
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  [[nodiscard]] const std::optional<wire::OpenSessionResponse>& get_session() const {
    return session_;
  }
  [[nodiscard]] const std::set<std::uint64_t>& get_open_streams() const { return open_streams_; }
  [[nodiscard]] const wire::StreamExtent& get_acknowledged_extent() const {
    return acknowledged_extent_;
  }

 private:
  // Consecutive commits.
  struct Batch {
    BatchMetadata metadata;
    wire::FrameAnnotations annotations;  // Only its losses.
    FrameContent content;
    std::uint64_t header_count = 0;
  };

  struct QueuedFrame {
    SimulatedFrame frame;
    TimePoint close_time;
    bool is_spooled = false;
    std::vector<wire::GroupDescriptor> lost_groups;
  };

  [[nodiscard]] std::vector<SentPacket> identify_packets(const FeedCommit& commit);
  // Moves pending_ to the open frame, with `header_count` headers.
  void add_batch(const std::vector<SentPacket>& packets, std::uint64_t header_count);
  void close_frame();
  void enqueue_frame(QueuedFrame queued);
  void send_request();
  void acknowledge_frame();
  wire::OpenSessionRequest& begin_continuation();

  CollectorWorld& world_;
  SimulatedSpool* spool_;
  std::uint64_t run_;
  double close_probability_;  // Of the open frame, at each commit and each step.
  double send_probability_;

  std::optional<wire::OpenSessionRequest> request_;  // In flight.
  std::optional<wire::OpenSessionResponse> session_;
  std::optional<Error> failure_;
  std::set<std::uint64_t> open_streams_;
  wire::StreamExtent acknowledged_extent_;

  SentInput input_;
  std::uint64_t ambiguous_count_ = 0;  // Of input_, at its last commit.
  std::uint64_t stream_id_ = 0;
  Batch pending_;  // Without headers.
  bool requires_frame_ = false;
  std::optional<Batch> open_frame_;
  std::deque<QueuedFrame> frames_;   // Unacknowledged.
  std::size_t committed_count_ = 0;  // Of those.
  FeedPosition end_;
  std::uint64_t stream_frame_count_ = 0;
};

}  // namespace trafmat::simulation
