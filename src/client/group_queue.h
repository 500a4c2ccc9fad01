#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "capture/sampling/sample_position.h"
#include "client/collector_presence.h"
#include "client/frame_relocation.h"
#include "client/frame_sender.h"
#include "client/session_writer.h"
#include "client/spool.h"
#include "client/spool_cursor.h"
#include "client/writer_state.h"
#include "common/future.h"
#include "common/packet_loss.h"

namespace trafmat {

// What the feed writers of one process share.
struct WriterResources {
  ServiceContext& context;
  WorkerPool& spool_thread;
  WorkerPool& lookup_thread;    // For the blocking lookups before a session.
  const FrameBuilder* builder;  // If null, the leader builds the frames.
  AnonymizationKey key;         // That of `builder`.
};

// A group from its encoding until its acknowledgement.
struct QueuedGroup {
  wire::GroupDescriptor descriptor;
  Attachments attachments;  // Empty once it is spooled.
  std::string input_cursor;
  TimePoint close_time;
  bool is_spooled = false;
  bool overlaps_peer = false;  // Whether it was read during CollectorPresence::has_waiting_peer().
  // Of a recovered group that must not be sent: it is committed already, stays in the spool, or
  // counts as lost.
  bool is_committed = false;
  bool is_retained = false;
  bool is_lost = false;
  bool follows_missing_group = false;
  bool is_deferred = false;  // Of a run marker, until resolve_deferred_marker().
  // Whether the feed has all or some of its packets from a copy of its capture.
  bool is_in_copy = false;
  bool is_partly_in_copy = false;
  // Set if the feed does not end where the recovered frame begins. `descriptor` describes the
  // result.
  std::optional<std::vector<RelocatedSlice>> relocation;

  // What it is charged in memory or in the spool.
  [[nodiscard]] std::uint64_t get_byte_count() const;
};

// Adds a loss at `valid_offset`, which must not precede the last one of `annotations`.
void append_loss(std::uint64_t valid_offset, PacketLoss loss, wire::FrameAnnotations& annotations);

// The encoded, unacknowledged groups of one writer. It opens the session, gives each group its
// position in the feed, hands a window of them to a FrameSender, and moves those that wait too long
// to the spool. The tasks that it starts keep it alive. Confined to one executor.
class GroupQueue : public std::enable_shared_from_this<GroupQueue> {
 public:
  // `spool` may be null. Its groups precede all others.
  GroupQueue(WriterResources resources, std::shared_ptr<WriterState> state,
             std::unique_ptr<Spool> spool);

  // Runs until the writer fails or is destroyed.
  Task<> deliver_groups(ChannelFactory create_channel);

  // See SessionWriter::spool_buffered_batches().
  Task<> spool_remaining_groups();
  // See SessionWriter::has_stream_input().
  Task<std::optional<bool>> has_stream_input(std::uint64_t alias, std::function<bool()> may_wait);
  // See SessionWriter::fetch_input_cursors().
  Task<std::optional<std::vector<std::string>>> fetch_input_cursors(std::uint64_t alias,
                                                                    Duration timeout);
  // Whether several groups wait for a write to the spool to finish.
  [[nodiscard]] bool has_spool_backlog() const;

  // Calls may be out of the order of descriptor.index(). The caller has charged the group to the
  // buffered headers and bytes.
  void add_group(QueuedGroup group);

  // See SessionWriter::remove_announcement().
  Task<> remove_announcement() {
    presence_.remove_announcement();
    co_return;
  }
  // Thread-safe.
  [[nodiscard]] bool has_waiting_peer() const { return presence_.has_waiting_peer(); }

  [[nodiscard]] std::size_t get_size() const { return groups_.size(); }
  // Null until the session is open.
  [[nodiscard]] PartLayoutPtr get_part_layout() const {
    return sender_ ? sender_->get_part_layout() : nullptr;
  }

 private:
  using GroupPtr = std::shared_ptr<QueuedGroup>;
  using CursorLookup = Future<Result<std::vector<std::string>>>;

  // Runs the blocking `lookup` until it succeeds or the writer stops retrying.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> retry_lookup(Function lookup);
  // Sets feed_, and retains the recovered groups of other or unknown feeds.
  Task<Status> resolve_feed();
  Task<Status> open_session(ChannelFactory create_channel);
  // Retains the recovered groups that may have been committed in records that have expired.
  void retain_unverifiable_groups(const SpoolCursor& cursor, UnixMicros omitted_inputs_time);
  // Finds the recovered groups and run markers of the captures that the feed has from a copy.
  Task<Status> compare_recovered_captures(const wire::OpenSessionResponse& session);
  // Returns `capture` if it is set, or else the argument of SessionWriter::set_input_capture().
  Task<Result<std::uint64_t>> wait_for_input_capture(std::optional<std::uint64_t> capture);
  // Retains `marker` if the input is a copy of its capture, and otherwise makes it a loss. Then
  // sets the writer's origin. `position` is that after the other recovered groups.
  Task<> resolve_deferred_marker(GroupPtr marker, FeedPosition position);
  // Call it for this writer's first group. Fails if the feed has an input with the first packet
  // of its running capture.
  Task<Status> check_stream_is_new(const wire::GroupDescriptor& descriptor);
  // Decides which recovered groups are sent, and returns the feed's position after those.
  FeedPosition classify_recovered_groups(const wire::OpenSessionResponse& session);
  // Sets spooled_inputs_ after classify_recovered_groups(). Returns
  // FeedWriterStatus::follows_live_input.
  bool record_spooled_inputs(const wire::OpenSessionResponse& session);
  // Returns the only lookup of `alias`, which is retried until the writer fails. Requires a
  // session.
  CursorLookup start_cursor_lookup(const Executor& executor, std::uint64_t alias);
  // Returns the sequences that the run of `descriptor`, its first group, has read without the
  // feed's cursors, or null.
  std::shared_ptr<const SamplePosition> take_unmeasured_samples(
      std::uint64_t key, const wire::GroupDescriptor& descriptor);
  // Returns whether samples are missing between the inputs with `alias` and `samples`. Waits
  // through an outage. Returns true if the leader answers other requests, but not the lookup.
  Task<Result<bool>> follows_sample_gap(std::uint64_t alias, const SamplePosition& samples);
  // Turns the lost `group` into one header that carries its loss.
  void replace_with_loss_marker(QueuedGroup& group) const;
  Task<Status> start_groups();
  // Waits while `is_pending` returns true, until `wait_duration` reaches kMaxPendingDuration. That
  // advances only while the leader answers this writer.
  Task<Status> wait_while_pending(std::function<bool()> is_pending, Duration& wait_duration);
  // Includes the loss of the groups that were skipped, and that of a restart.
  wire::FrameAnnotations take_annotations(const wire::GroupDescriptor& descriptor);
  Task<> send_group(std::uint64_t key, EncodedGroup encoded);
  Task<Status> load_frame(const QueuedGroup& group, EncodedGroup& encoded);
  // Removes the groups up to `key`, which is acknowledged.
  void complete_groups(std::uint64_t key, FeedPosition end, std::size_t sent_bytes);
  Task<Status> spool_groups();
  Task<Status> spool_group(std::uint64_t key, GroupPtr group);
  // Keeps a run marker from mark_running_capture() until a crash can lose nothing more.
  Task<> maintain_run_marker();
  // Moves the run marker to the feed's leader, because the successor cannot have the same spool.
  // After a failure, the marker stays in the spool. A live input, or a pipe without a spool,
  // reports only if none of its frames is acknowledged.
  Task<> report_fenced_capture();

  WriterResources resources_;
  std::shared_ptr<WriterState> state_;
  std::unique_ptr<Spool> spool_;
  CollectorPresence presence_;
  Duration peer_wait_duration_{};           // Since the last group that overlapped no peer.
  std::unique_ptr<LeaderChannel> channel_;  // Moves to sender_ when the session opens.
  std::shared_ptr<FrameSender> sender_;
  std::optional<FeedId> feed_;                 // Unset until its name is resolved.
  std::optional<std::uint64_t> spooling_key_;  // Of the group that is being written.

  // A group's key is its index, after those of the recovered groups.
  std::map<std::uint64_t, GroupPtr> groups_;
  std::uint64_t recovered_count_ = 0;
  std::set<std::uint64_t> recovered_stream_aliases_;
  // By run: the resolved stream_input of its last recovered group that is sent.
  std::map<std::uint64_t, wire::InputProgress> spooled_inputs_;
  // By run: the last sequences that it read without the feed's cursors.
  std::map<std::uint64_t, std::shared_ptr<const SamplePosition>> unmeasured_runs_;
  std::map<std::uint64_t, CursorLookup> cursor_lookups_;  // By alias.
  bool has_unidentified_frames_ = false;  // Whether such a group has packets but no stream_input.
  bool is_stream_new_ = false;            // Whether check_stream_is_new() needs no lookup.
  bool is_capture_ended_ = false;  // Whether a running capture is all acknowledged or spooled.
  std::uint64_t completed_key_end_ = 0;
  // Of the groups that are sent, which excludes skipped ones.
  std::uint64_t loaded_count_ = 0;
  std::uint64_t acknowledged_count_ = 0;

  // The state after the groups that were given to the sender or skipped.
  FeedPosition position_;
  bool follows_live_input_ = false;
  bool has_live_input_ = false;  // At any earlier position of the feed.
  PacketLoss skipped_loss_;
  std::uint64_t in_flight_bytes_ = 0;
  std::uint64_t read_ahead_bytes_ = 0;  // The limit on in_flight_bytes_.
};

}  // namespace trafmat
