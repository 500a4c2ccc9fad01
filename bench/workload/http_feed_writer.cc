#include "workload/http_feed_writer.h"

#include <map>
#include <mutex>

#include "common/future.h"
#include "common/notifier.h"
#include "common/packet_header.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestTimeout = 15s;
constexpr Duration kRetryInterval = 50ms;

Status convert_batch_response(const Result<HttpClientResponse>& response) {
  if (!response) {
    return response.error();
  }
  if (response->status == 200) {
    return {};
  }
  const bool is_transient = response->status == 429 || response->status == 503;
  return make_error(is_transient ? ErrorCode::kUnavailable : ErrorCode::kConflict,
                    "batch refused with status={}: {}", response->status, response->body);
}

class HttpFeedWriter final : public FeedWriter {
 public:
  HttpFeedWriter(const Executor& executor, const ClusterAccess& access, FeedWriterConfig config,
                 std::string token, std::uint64_t first_sequence)
      : access_(access),
        config_(std::move(config)),
        token_(std::move(token)),
        status_{.first_sequence = first_sequence} {
    spawn_task(executor, run_connections());
  }

  Status try_submit_batch(const SharedBytes& headers) override {
    const std::size_t header_count = headers.size() / sizeof(PacketHeader);
    const std::lock_guard lock(mutex_);
    if (status_.failure) {
      return *status_.failure;
    }
    if (!has_capacity(status_, header_count)) {
      return make_error(ErrorCode::kOverloaded, "the buffer of feed={} is full", config_.feed);
    }
    batches_[get_acknowledged_end(status_) + status_.buffered_header_count] = headers;
    status_.buffered_header_count += header_count;
    changed_.notify_all();
    return {};
  }

  Task<Status> wait_for_capacity(std::size_t header_count) override {
    while (true) {
      const std::uint64_t version = changed_.get_version();
      const FeedWriterStatus status = get_status();
      if (status.failure) {
        co_return *status.failure;
      }
      if (has_capacity(status, header_count)) {
        co_return Status();
      }
      co_await changed_.wait_for_change(version);
    }
  }

  Task<Status> flush() override { return wait_for_capacity(config_.max_buffered_headers); }

  [[nodiscard]] FeedWriterStatus get_status() const override {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  struct Pipeline {
    HttpConnection connection;
    std::size_t outstanding_count = 0;
    Status status;
  };

  static std::uint64_t get_acknowledged_end(const FeedWriterStatus& status) {
    return status.first_sequence + status.acknowledged_header_count;
  }

  [[nodiscard]] bool has_capacity(const FeedWriterStatus& status, std::size_t header_count) const {
    return status.buffered_header_count == 0 ||
           status.buffered_header_count + header_count <= config_.max_buffered_headers;
  }

  Task<> run_connections() {
    for (std::size_t node_index = config_.feed; !get_status().failure; ++node_index) {
      Pipeline pipeline{access_.make_connection(node_index)};
      std::vector<Task<Status>> tasks;
      tasks.push_back(close_on_failure(pipeline, send_batches(pipeline)));
      tasks.push_back(close_on_failure(pipeline, receive_acknowledgements(pipeline)));
      co_await gather_results(std::move(tasks));
      record_failure(pipeline.status.error());
      co_await sleep_for(kRetryInterval);
    }
  }

  Task<Status> close_on_failure(Pipeline& pipeline, Task<Status> task) {
    const Status status = co_await std::move(task);
    if (pipeline.status) {
      pipeline.status = status;
      pipeline.connection.close();
      changed_.notify_all();
    }
    co_return status;
  }

  Task<Status> send_batches(Pipeline& pipeline) {
    std::uint64_t sequence = get_acknowledged_end(get_status());
    while (pipeline.status) {
      const std::uint64_t version = changed_.get_version();
      const SharedBytes body = find_batch(sequence);
      if (body.empty()) {
        co_await changed_.wait_for_change(version);
        continue;
      }
      HttpClientRequest request{
          .method = "POST",
          .target = fmt::format("/v1/feeds/{}/batches?first_sequence={}", config_.feed, sequence),
          .headers = make_authorization_headers(token_),
          .body = body};
      TRAFMAT_CO_TRY(
          co_await pipeline.connection.send_request(std::move(request), kRequestTimeout));
      sequence += body.size() / sizeof(PacketHeader);
      ++pipeline.outstanding_count;
      changed_.notify_all();
    }
    co_return pipeline.status;
  }

  Task<Status> receive_acknowledgements(Pipeline& pipeline) {
    while (pipeline.status) {
      if (pipeline.outstanding_count == 0) {
        co_await changed_.wait();
        continue;
      }
      TRAFMAT_CO_TRY(
          convert_batch_response(co_await pipeline.connection.receive_response(kRequestTimeout)));
      --pipeline.outstanding_count;
      acknowledge_oldest_batch();
    }
    co_return pipeline.status;
  }

  SharedBytes find_batch(std::uint64_t first_sequence) const {
    const std::lock_guard lock(mutex_);
    const auto batch = batches_.find(first_sequence);
    return batch == batches_.end() ? SharedBytes() : batch->second;
  }

  void acknowledge_oldest_batch() {
    const std::lock_guard lock(mutex_);
    const std::size_t header_count = batches_.begin()->second.size() / sizeof(PacketHeader);
    batches_.erase(batches_.begin());
    status_.buffered_header_count -= header_count;
    status_.acknowledged_header_count += header_count;
    status_.retry_cause.reset();
    config_.on_acknowledged(get_acknowledged_end(status_), 0);
    changed_.notify_all();
  }

  void record_failure(const Error& error) {
    const std::lock_guard lock(mutex_);
    if (!status_.retry_cause) {
      first_retry_time_ = Clock::now();
    }
    status_.retry_cause = error;
    ++status_.retry_count;
    if (!is_retryable(error.code) || Clock::now() - first_retry_time_ > config_.retry_timeout) {
      status_.failure = error;
    }
    changed_.notify_all();
  }

  const ClusterAccess& access_;
  const FeedWriterConfig config_;
  const std::string token_;
  Notifier changed_;
  mutable std::mutex mutex_;                      // Guards the members below.
  std::map<std::uint64_t, SharedBytes> batches_;  // Unacknowledged, by first sequence.
  FeedWriterStatus status_;
  TimePoint first_retry_time_;
};

}  // namespace

Result<std::unique_ptr<FeedWriter>> open_http_feed_writer(const Executor& executor,
                                                          const ClusterAccess& access,
                                                          FeedWriterConfig config,
                                                          std::uint64_t first_sequence) {
  TRAFMAT_ASSIGN(std::string token, access.read_feed_token(config.feed));
  return std::make_unique<HttpFeedWriter>(executor, access, std::move(config), std::move(token),
                                          first_sequence);
}

}  // namespace trafmat
