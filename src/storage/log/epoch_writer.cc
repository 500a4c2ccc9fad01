#include "storage/log/epoch_writer.h"

#include <boost/asio/post.hpp>
#include <utility>

#include "storage/log/metadata/metadata_store.h"

namespace trafmat {

EpochWriter::EpochWriter(Executor executor, LogId log, Leader& leader, ClusterView& cluster,
                         std::size_t max_pending_bytes, CacheStamp claim_stamp)
    : executor_(std::move(executor)),
      log_(log),
      cluster_(cluster),
      epoch_(leader.get_tail().epoch),
      max_pending_bytes_(max_pending_bytes),
      leader_(&leader),
      disclosed_tail_(leader.get_tail()),
      verified_stamp_(claim_stamp),
      tail_(leader.get_tail()) {}

LogTail EpochWriter::get_tail() const {
  const std::lock_guard lock(mutex_);
  return tail_;
}

std::uint64_t EpochWriter::get_appended_end() const {
  const std::lock_guard lock(mutex_);
  return appended_end_;
}

Result<Future<Status>> EpochWriter::append(LogRecord record) {
  const std::lock_guard lock(mutex_);
  if (is_retired()) {
    return make_error(ErrorCode::kNotFound, "feed={} is retired", log_);
  }
  TRAFMAT_TRY(admission_);
  if (pending_bytes_ >= max_pending_bytes_) {
    return make_error(ErrorCode::kOverloaded, "log {} has {} uncommitted bytes; the limit is {}",
                      log_, pending_bytes_, max_pending_bytes_);
  }
  pending_.push_back(
      {.byte_count = SegmentExtent::estimate_record_bytes(record), .time = record.metadata.time});
  pending_bytes_ += pending_.back().byte_count;
  appended_end_ = record.metadata.valid.end;
  queue_.push_back(std::move(record));
  if (queue_.size() == 1) {
    asio::post(executor_, [self = shared_from_this()] { self->flush_queue(); });
  }
  return pending_.back().commit;
}

Status EpochWriter::check_writable() const {
  const std::lock_guard lock(mutex_);
  return admission_;
}

Task<Status> EpochWriter::confirm_leadership() {
  return run_on(executor_, confirm_on_executor(shared_from_this()));
}

Future<Status> EpochWriter::verify_epoch() {
  if (!verification_ || verification_->is_ready()) {
    verification_ = start_task(executor_, read_epoch(shared_from_this()));
  }
  return *verification_;
}

Task<Status> EpochWriter::wait_for_verified_epoch() {
  const std::shared_ptr<EpochWriter> self = shared_from_this();
  const TimePoint deadline = Clock::now() + kControlTimeout;
  while (leader_ != nullptr && !is_epoch_verified()) {
    if (!co_await verify_epoch().wait_until(deadline)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "etcd has not confirmed epoch {} of log {} since a forced takeover",
                           epoch_, format_log_id(log_));
    }
  }
  co_return Status{};
}

LogTail EpochWriter::read_tail(Consistency consistency) {
  if (consistency == Consistency::kLastDisclosed) {
    return disclosed_tail_;
  }
  LogTail tail = leader_->get_tail();
  if (consistency == Consistency::kDisclosed) {
    disclosed_tail_ = tail;
  }
  const std::lock_guard lock(mutex_);
  tail.is_closed = pending_.empty() && is_retired();
  tail.pending_time = pending_.empty() ? std::nullopt : std::optional(pending_.front().time);
  return tail;
}

void EpochWriter::refresh_state() {
  const Status quorum = leader_->check_quorum();
  LogTail tail = leader_->get_tail();
  const std::lock_guard lock(mutex_);
  tail_ = std::move(tail);
  admission_ = !quorum.ok() && quorum.error().code == ErrorCode::kDiskFull ? quorum : Status{};
}

void EpochWriter::complete_oldest_append() {
  std::unique_lock lock(mutex_);
  const PendingAppend oldest = std::move(pending_.front());
  pending_.pop_front();
  pending_bytes_ -= oldest.byte_count;
  lock.unlock();
  oldest.commit.set_value({});
}

void EpochWriter::end_epoch(const Error& reason) {
  const Error error{ErrorCode::kNotLeader, reason.message};
  leader_ = nullptr;
  std::unique_lock lock(mutex_);
  admission_ = error;
  const std::deque<PendingAppend> failed = std::exchange(pending_, {});
  lock.unlock();
  loss_.set_value(error);
  for (const PendingAppend& entry : failed) {
    entry.commit.set_value(error);
  }
}

Task<Status> EpochWriter::confirm_on_executor(std::shared_ptr<EpochWriter> self) {
  TRAFMAT_CO_TRY(co_await self->wait_for_verified_epoch());
  if (self->leader_ == nullptr || !self->leader_->is_ready()) {
    co_return make_error(ErrorCode::kNotLeader, "epoch {} of log {} has ended", self->epoch_,
                         self->log_);
  }
  const Future<Status> outcome;
  self->leader_->confirm_leadership([outcome](const Status& status) { outcome.set_value(status); });
  co_return co_await outcome.wait();
}

Task<Status> EpochWriter::read_epoch(std::shared_ptr<EpochWriter> self) {
  while (self->leader_ != nullptr) {
    const CacheStamp stamp;
    const Result<VersionedHead> head =
        co_await load_log_head(self->cluster_.get_etcd(), self->log_);
    if (self->leader_ != nullptr && self->leader_->is_ready() && head.ok()) {
      if (head->head.epoch == self->epoch_) {
        self->verified_stamp_ = stamp;
        co_return Status{};
      }
      self->leader_->stop_leading(make_error(ErrorCode::kNotLeader,
                                             "another leader has claimed log {} in etcd",
                                             format_log_id(self->log_)));
    }
    co_await sleep_for(kRetryDelay);
  }
  co_return self->loss_.get_value();
}

void EpochWriter::flush_queue() {
  std::unique_lock lock(mutex_);
  std::vector<LogRecord> records = std::exchange(queue_, {});
  lock.unlock();
  if (leader_ != nullptr && leader_->is_ready()) {
    leader_->append_records(std::move(records));
  }
}

bool EpochWriter::is_retired() const {
  const PlacementPtr placement = cluster_.get_placement();
  const FeedInfo* feed = placement->find_feed(log_);
  return feed != nullptr && feed->is_retired;
}

}  // namespace trafmat
