#include "storage/files/part_appender.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <utility>

namespace trafmat {
namespace {

constexpr Duration kIntervalPerFeed = std::chrono::milliseconds(1);
constexpr Duration kActivityPeriod = std::chrono::seconds(1);
// A larger write is no faster, and delays its first parts and the logs on the same disk.
constexpr std::size_t kMaxWriteBytes = std::size_t{8} << 20;
constexpr std::uint64_t kMinFileBytes = std::uint64_t{64} << 20;
constexpr std::uint64_t kMaxFileBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kMinFilesPerQuota = 32;
constexpr std::uint64_t kTargetFileCount = 256;
// Each file takes memory, so those of a large store grow further. Beyond this size, loading the
// directory for the first read of an old part would take too long.
constexpr std::uint64_t kMaxLargeFileBytes = std::uint64_t{2} << 30;
constexpr std::uint64_t kTargetLargeFileCount = 4096;

}  // namespace

std::uint64_t choose_part_file_bytes(const SegmentStore& store) {
  const std::uint64_t stored_bytes = store.get_status().file_bytes;
  const std::uint64_t max_bytes =
      std::clamp(stored_bytes / kTargetLargeFileCount, kMaxFileBytes, kMaxLargeFileBytes);
  return std::min(std::clamp(stored_bytes / kTargetFileCount, kMinFileBytes, max_bytes),
                  store.get_config().quota_bytes / kMinFilesPerQuota);
}

void WritePacer::record_part(FeedId feed, TimePoint now) {
  if (now >= period_end_) {
    previous_feeds_ = now < period_end_ + kActivityPeriod ? current_feeds_ : FeedSet();
    current_feeds_.reset();
    period_end_ = now + kActivityPeriod;
  }
  current_feeds_.set(feed);
}

Duration WritePacer::get_interval() const {
  const auto feed_count = static_cast<int>((current_feeds_ | previous_feeds_).count());
  return std::min(max_interval_, kIntervalPerFeed * std::max(feed_count - 1, 0));
}

void PartAppender::append_part(Write write) {
  std::unique_lock lock(mutex_);
  pacer_.record_part(write.info.id.feed, Clock::now());
  queued_.push_back(std::move(write));
  if (running_.empty() && queued_.size() == 1) {
    schedule_write(std::move(lock));
  }
}

void PartAppender::finish_file(PartFileNumber file) {
  const std::lock_guard lock(mutex_);
  should_close_ |= file_ == file;
  if (should_close_ && running_.empty()) {
    close_file();
  }
}

bool PartAppender::is_appending_to(PartFileNumber file) const {
  const std::lock_guard lock(mutex_);
  return file_ == file;
}

void PartAppender::schedule_write(std::unique_lock<std::mutex> lock) {
  const Duration delay = next_write_time_ - Clock::now();
  if (delay <= Duration::zero()) {
    return start_write(std::move(lock));
  }
  lock.unlock();
  // Unlike a task, this does not wake the event loop until the timer expires.
  const auto timer = std::make_shared<asio::steady_timer>(executor_, delay);
  timer->async_wait(
      [this, timer](const auto& /*error*/) { start_write(std::unique_lock(mutex_)); });
}

void PartAppender::start_write(std::unique_lock<std::mutex> lock) {
  if (!file_) {
    file_ = prepared_file_ ? *std::exchange(prepared_file_, std::nullopt) : create_file();
  }
  for (std::size_t byte_count = 0; !queued_.empty() && byte_count < kMaxWriteBytes;
       queued_.pop_front()) {
    byte_count += running_.emplace_back(std::move(queued_.front())).bytes.size();
  }
  next_write_time_ = Clock::now() + (queued_.empty() ? pacer_.get_interval() : Duration::zero());
  std::vector<LogRecord> records;
  records.reserve(running_.size());
  for (const Write& write : running_) {
    const auto record = static_cast<std::uint32_t>(file_parts_.size() + records.size());
    records.push_back(make_part_record(write.info, write.bytes, record));
  }
  const SegmentId id = make_part_file_id(*file_);
  lock.unlock();
  store_.append_records(id, std::move(records), use_reserve_,
                        [this](const Status& status) { finish_write(status); });
}

void PartAppender::finish_write(const Status& status) {
  Status result = status;
  const bool lacks_file = !status && status.error().code == ErrorCode::kNotFound;
  if (lacks_file) {
    result = make_error(store_.is_full() ? ErrorCode::kDiskFull : ErrorCode::kOverloaded,
                        "cannot create a part file");
  }
  std::uint64_t written_bytes = 0;
  for (const Write& write : running_) {
    if (result) {
      write.callback(PartPosition{*file_, static_cast<std::uint32_t>(file_parts_.size())});
      file_parts_.push_back(write.info);
      written_bytes += write.bytes.size();
    } else {
      write.callback(result.error());
    }
  }

  std::unique_lock lock(mutex_);
  running_.clear();
  file_bytes_ += written_bytes;
  if (!prepared_file_ && file_bytes_ >= max_file_bytes_ / 2) {
    prepared_file_ = create_file();
  }
  if (lacks_file || should_close_ || file_bytes_ >= max_file_bytes_) {
    close_file();
  }
  if (!queued_.empty()) {
    schedule_write(std::move(lock));
  }
}

PartFileNumber PartAppender::create_file() {
  const PartFileNumber file = next_file_++;
  max_file_bytes_ = choose_part_file_bytes(store_);
  store_.create_segment(make_part_file_id(file), {}, max_file_bytes_);
  return file;
}

void PartAppender::close_file() {
  if (file_parts_.empty()) {
    store_.remove_segment(make_part_file_id(*file_));
  } else {
    close_part_file(store_, *file_, file_parts_);
  }
  file_.reset();
  file_parts_.clear();
  file_bytes_ = 0;
  should_close_ = false;
}

}  // namespace trafmat
