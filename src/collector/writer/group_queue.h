#pragma once

#include <cstdint>
#include <memory>

#include "collector/writer/frame_sender.h"
#include "collector/writer/group_spooler.h"
#include "collector/writer/queued_group.h"
#include "collector/writer/session_opener.h"
#include "collector/writer/session_writer.h"
#include "collector/writer/spool.h"
#include "collector/writer/writer_state.h"

namespace trafmat {

// The encoded, unacknowledged groups of one writer. It opens the session, and hands a window of the
// groups to a FrameSender. The tasks that it starts keep it alive. Confined to one executor.
class GroupQueue : public std::enable_shared_from_this<GroupQueue> {
 public:
  // `spool` may be null.
  GroupQueue(WriterResources resources, std::shared_ptr<WriterState> state,
             std::unique_ptr<Spool> spool);

  // Runs until the writer fails or is destroyed.
  Task<> deliver_groups(ChannelFactory create_channel);

  // The caller has charged the group to the buffered headers and bytes. See QueuedGroups for `key`.
  void add_group(std::uint64_t key, QueuedGroup group);

  // See SessionWriter. Requires that all groups are acknowledged.
  Task<Result<wire::OpenSessionResponse>> continue_session(wire::OpenSessionRequest request);
  // See SessionWriter.
  Task<Status> report_abandoned_stream(std::uint64_t stream_id);
  // See SessionWriter::spool_buffered_batches().
  Task<> spool_remaining_groups();

  // Whether several groups wait for a write to the spool to finish.
  [[nodiscard]] bool has_spool_backlog() const { return spooler_ && spooler_->has_backlog(); }
  [[nodiscard]] std::size_t get_size() const { return groups_.by_key.size(); }
  // Requires the session.
  [[nodiscard]] PartLayoutPtr get_part_layout() const { return sender_->get_part_layout(); }

  // Thread-safe once the session is open.
  [[nodiscard]] const wire::OpenSessionResponse& get_session() const { return session_.response; }
  // Thread-safe.
  [[nodiscard]] Spool* get_spool() const { return spool_.get(); }

 private:
  Task<Status> start_session(ChannelFactory create_channel);
  Task<Status> start_groups();
  Task<> send_group(EncodedGroup encoded);
  Task<Status> load_frame(const QueuedGroup& group, EncodedGroup& encoded);
  // Removes the oldest group, which is acknowledged.
  void complete_group(FeedPosition end, std::size_t sent_bytes);

  WriterResources resources_;
  std::shared_ptr<WriterState> state_;
  std::unique_ptr<Spool> spool_;
  QueuedGroups groups_;
  std::unique_ptr<GroupSpooler> spooler_;  // Null without spool_.

  OpenedSession session_;  // Its channel moves to sender_.
  std::shared_ptr<FrameSender> sender_;
  FeedPosition position_;  // After the groups that were started.
  std::uint64_t loaded_count_ = 0;
  std::uint64_t in_flight_bytes_ = 0;
  std::uint64_t read_ahead_bytes_ = 0;  // The limit on in_flight_bytes_.
};

}  // namespace trafmat
