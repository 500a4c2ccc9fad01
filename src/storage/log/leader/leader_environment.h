#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/clock.h"
#include "storage/log/maintenance/concurrency_limit.h"
#include "storage/log/metadata/metadata.h"
#include "storage/log/replica/replica_messages.h"

namespace trafmat {

// The clocks, network and metadata store of a Leader. Each callback runs exactly once, later, on
// the Leader's thread, and never inside a call from the Leader.
class LeaderEnvironment {
 public:
  using HeadCallback = std::function<void(Result<VersionedHead>)>;
  using SegmentsCallback = std::function<void(Result<std::vector<StoredSegment>>)>;
  using EndCallback = std::function<void(Result<std::uint64_t>)>;
  // Gets the head's new revision, or nullopt if the expected revision did not match. After an
  // Error the update may have been applied, or may still be.
  using UpdateCallback = std::function<void(Result<std::optional<std::int64_t>>)>;

  virtual ~LeaderEnvironment() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual UnixMicros get_wall_time() const = 0;
  // As in ClusterClock. 0 if it is unknown.
  [[nodiscard]] virtual UnixMicros get_max_published_time() const { return 0; }
  virtual void schedule_callback(Duration delay, std::function<void()> callback) = 0;

  virtual void call_replica(NodeId node, ReplicaRequest request, Duration timeout,
                            ReplicaCallback done) = 0;

  // Both reads are linearizable. load_segments gets, in order, the closed segments that begin in
  // `sequences`.
  virtual void load_head(LogId log, HeadCallback done) = 0;
  virtual void load_segments(LogId log, OffsetRange sequences, SegmentsCallback done) = 0;
  virtual void update_metadata(MetadataUpdate update, UpdateCallback done) = 0;

  // Gets the end of the records of `epoch` that the publisher's log states as committed, or 0.
  // Fails while that log is unavailable. The default is for an environment without a publisher.
  virtual void load_published_end(LogId /*log*/, Epoch /*epoch*/, EndCallback done) {
    schedule_callback(Duration::zero(), [done = std::move(done)] { done(std::uint64_t{0}); });
  }

  // Shared by the leaders of the process.
  [[nodiscard]] virtual const MaintenanceLimits& get_maintenance_limits() const = 0;
};

// Forwards to a LeaderEnvironment and discards the callbacks that arrive after its destruction, so
// that the callbacks of a state machine that owns one may capture `this`.
class ScopedEnvironment final : public LeaderEnvironment {
 public:
  explicit ScopedEnvironment(LeaderEnvironment& target) : target_(target) {}
  ScopedEnvironment(const ScopedEnvironment&) = delete;
  ScopedEnvironment& operator=(const ScopedEnvironment&) = delete;

  // Wraps `callback` so that it does nothing after destruction or cancel_callbacks().
  template <typename Callback>
  [[nodiscard]] auto guard_callback(Callback callback) const {
    return
        [token = std::weak_ptr<char>(token_), callback = std::move(callback)](auto&&... arguments) {
          if (!token.expired()) {
            callback(std::forward<decltype(arguments)>(arguments)...);
          }
        };
  }

  void cancel_callbacks() { token_ = std::make_shared<char>(); }

  // Cancels all callbacks and schedules `callback`, which may destroy this object.
  void finish_with(std::function<void()> callback) {
    cancel_callbacks();
    schedule_callback(Duration::zero(), std::move(callback));
  }

  [[nodiscard]] TimePoint get_time() const override { return target_.get_time(); }
  [[nodiscard]] UnixMicros get_wall_time() const override { return target_.get_wall_time(); }
  [[nodiscard]] UnixMicros get_max_published_time() const override {
    return target_.get_max_published_time();
  }
  void schedule_callback(Duration delay, std::function<void()> callback) override {
    target_.schedule_callback(delay, guard_callback(std::move(callback)));
  }
  void call_replica(NodeId node, ReplicaRequest request, Duration timeout,
                    ReplicaCallback done) override {
    target_.call_replica(node, std::move(request), timeout, guard_callback(std::move(done)));
  }
  void load_head(LogId log, HeadCallback done) override {
    target_.load_head(log, guard_callback(std::move(done)));
  }
  void load_segments(LogId log, OffsetRange sequences, SegmentsCallback done) override {
    target_.load_segments(log, sequences, guard_callback(std::move(done)));
  }
  void update_metadata(MetadataUpdate update, UpdateCallback done) override {
    target_.update_metadata(std::move(update), guard_callback(std::move(done)));
  }
  void load_published_end(LogId log, Epoch epoch, EndCallback done) override {
    target_.load_published_end(log, epoch, guard_callback(std::move(done)));
  }
  [[nodiscard]] const MaintenanceLimits& get_maintenance_limits() const override {
    return target_.get_maintenance_limits();
  }

 private:
  LeaderEnvironment& target_;
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace trafmat
