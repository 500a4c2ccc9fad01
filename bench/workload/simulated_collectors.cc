#include "workload/simulated_collectors.h"

#include <pthread.h>

#include <atomic>
#include <future>
#include <thread>

#include "collector/writer/collector_client.h"
#include "common/cpu_time.h"
#include "common/process.h"
#include "feed_protocol/raw_batch.h"
#include "workload/feed_schedule.h"
#include "workload/http_feed_writer.h"
#include "workload/run_clock.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryTimeout = 60s;
constexpr Duration kPollInterval = 100ms;
// A feed sends this many however late, so that a small run checks the same windows on any machine.
constexpr std::uint64_t kMinSentHeaderCount = std::uint64_t{1} << 23;
// Like `collect`, a collector that has the key reads the arrived headers into one small buffer, and
// submits each read as a batch.
constexpr std::uint64_t kReadHeaderCount = 8192;

class CollectorGroup {
 public:
  CollectorGroup(const ClusterAccess& access, wire::Scenario scenario, std::size_t feed_count)
      : access_(access),
        scenario_(std::move(scenario)),
        // A loop copies raw batches into the kernel at about 9 bytes per header, and frames at 1.
        context_(std::min(get_cpu_count(),
                          scenario_.sends_raw_batches() ? feed_count : (feed_count + 3) / 4),
                 get_cpu_count(), get_physical_memory_bytes(), kCollectorNiceIncrement) {}
  ~CollectorGroup() { context_.stop(); }

  Status open_feeds(const std::vector<FeedId>& feeds) {
    if (scenario_.sends_raw_batches()) {
      TRAFMAT_ASSIGN(cluster_status_, access_.fetch_complete_status());
    } else {
      TRAFMAT_ASSIGN(client_, CollectorClient::create(context_, access_.get_cluster_file()));
    }
    for (const FeedId feed : feeds) {
      TRAFMAT_ASSIGN(writers_.emplace_back(), open_writer(make_writer_config(feed)));
      scenario_.mutable_feeds(feed)->set_first_sequence(
          writers_.back()->get_status().first_sequence);
    }
    return {};
  }

  wire::CollectorMeasurements send_traffic(const RunCallbacks& callbacks) {
    clock_ = RunClock(scenario_.start_unix_micros() != 0 ? scenario_.start_unix_micros()
                                                         : get_unix_micros());
    const double initial_cpu_seconds = read_cpu_seconds();
    std::vector<std::future<Status>> results;
    results.reserve(writers_.size());
    for (std::size_t index = 0; index < writers_.size(); ++index) {
      results.push_back(std::async(std::launch::async, &CollectorGroup::send_feed, this,
                                   measurements_.feeds(index).feed(), std::ref(*writers_[index])));
    }
    for (std::size_t index = 0; index < results.size(); ++index) {
      while (results[index].wait_for(kPollInterval) != std::future_status::ready) {
        is_cancelled_ = is_cancelled_ || callbacks.is_cancelled();
        if (clock_.get_time() >= next_progress_time_) {
          report_progress(callbacks);
        }
      }
      record_outcome(results[index].get(), writers_[index]->get_status(),
                     *measurements_.mutable_feeds(index));
    }
    report_progress(callbacks);
    context_.stop();
    measurements_.set_cpu_seconds(read_cpu_seconds() - initial_cpu_seconds);
    measurements_.set_generator_cpu_seconds(generator_cpu_seconds_);
    return measurements_;
  }

 private:
  FeedWriterConfig make_writer_config(FeedId feed) {
    wire::FeedAcknowledgements* const record = measurements_.add_feeds();
    record->set_feed(feed);
    return {.feed = feed,
            .max_buffered_headers =
                static_cast<std::uint64_t>(scenario_.feeds(feed).rate() * kCollectorBufferSeconds),
            .retry_timeout = kRetryTimeout,
            .on_acknowledged = [this, record](std::uint64_t sequence_end, std::uint64_t) {
              record->add_times(clock_.get_time());
              record->add_sequence_ends(sequence_end);
            }};
  }

  Result<std::unique_ptr<FeedWriter>> open_writer(const FeedWriterConfig& config) {
    if (client_) {
      TRAFMAT_ASSIGN(const std::string token, access_.read_feed_token(config.feed));
      return context_.runtime.run_blocking(client_->open_feed_writer(config, token));
    }
    for (const boost::json::value& feed : cluster_status_.at("feeds").as_array()) {
      if (feed.at("feed").to_number<FeedId>() == config.feed) {
        return open_http_feed_writer(context_.runtime.get_next_executor(), access_, config,
                                     feed.at("next_sequence").to_number<std::uint64_t>());
      }
    }
    return make_error(ErrorCode::kNotFound, "feed={} does not exist", config.feed);
  }

  Status send_feed(FeedId feed, FeedWriter& writer) {
    pthread_setname_np(pthread_self(), "generator");
    const FeedSchedule schedule(scenario_, feed);
    auto buffer = std::make_shared<ByteBuffer>(count_batch_bytes(kReadHeaderCount));
    for (std::uint64_t index = 0;; ++index) {
      const OffsetRange batch = schedule.get_batch(index);
      if (batch.empty() || !wait_for_arrival(schedule.get_arrival_time(batch.end)) ||
          is_overdue(batch.begin - schedule.get_sequences().begin)) {
        return context_.runtime.run_blocking(writer.flush());
      }
      for (OffsetRange part{batch.begin, batch.end}; part.begin < batch.end;
           part.begin = part.end) {
        if (writer.retains_batches()) {
          buffer = std::make_shared<ByteBuffer>(count_batch_bytes(batch.size()));
        } else {
          part.end = std::min(batch.end, round_up(part.begin + 1, kReadHeaderCount));
        }
        const SharedBytes headers(buffer, generate_batch(schedule.get_generator(), part, *buffer));
        while (!writer.try_submit_batch(headers)) {
          TRAFMAT_TRY(context_.runtime.run_blocking(writer.wait_for_capacity(part.size())));
        }
      }
    }
  }

  // Returns whether the run continues.
  [[nodiscard]] bool wait_for_arrival(double time) const {
    while (!is_cancelled_ && clock_.get_time() < time) {
      std::this_thread::sleep_for(std::min(clock_.get_duration_until(time), kPollInterval));
    }
    return !is_cancelled_;
  }

  [[nodiscard]] bool is_overdue(std::uint64_t sent_header_count) const {
    return sent_header_count >= kMinSentHeaderCount &&
           clock_.get_time() >= scenario_.end_time() + kCollectorBufferSeconds;
  }

  // Of a raw batch.
  [[nodiscard]] std::size_t count_batch_bytes(std::size_t header_count) const {
    return get_raw_batch_size(header_count, scenario_.detail_level() != 0);
  }

  ByteSpan generate_batch(const TrafficGenerator& generator, OffsetRange batch,
                          const ByteBuffer& buffer) {
    const double initial_cpu_seconds = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
    const std::span headers(reinterpret_cast<PacketHeader*>(buffer.data()), batch.size());
    generator.generate_headers(batch.begin, headers);
    if (const auto level = static_cast<DetailLevel>(scenario_.detail_level());
        level != DetailLevel::kPackets) {
      generator.generate_details(
          batch.begin, headers, level,
          {reinterpret_cast<PacketDetails*>(buffer.data() + headers.size_bytes()), batch.size()});
    }
    generator_cpu_seconds_ += read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - initial_cpu_seconds;
    return buffer.span().first(count_batch_bytes(batch.size()));
  }

  void record_outcome(const Status& outcome, const FeedWriterStatus& status,
                      wire::FeedAcknowledgements& record) const {
    record.set_retry_count(status.retry_count);
    record.set_unsent_header_count(FeedSchedule(scenario_, record.feed()).get_sequences().size() -
                                   status.acknowledged_header_count);
    if (!outcome) {
      record.set_failure(outcome.error().message);
    }
  }

  void report_progress(const RunCallbacks& callbacks) {
    std::uint64_t acknowledged_count = 0;
    std::string retry_note;
    for (const auto& writer : writers_) {
      const FeedWriterStatus status = writer->get_status();
      acknowledged_count += status.acknowledged_header_count;
      if (status.retry_cause) {
        retry_note = "; retrying: " + status.retry_cause->message;
      }
    }
    const double time = clock_.get_time();
    callbacks.report_progress(fmt::format(
        "{:.0f} of {:.0f} s: {} headers acknowledged, {:.2f} million/s{}", time,
        scenario_.end_time(), acknowledged_count, acknowledged_count / time / 1e6, retry_note));
    next_progress_time_ = std::floor(time) + 1;
  }

  const ClusterAccess& access_;
  wire::Scenario scenario_;
  ServiceContext context_;
  RunClock clock_{0};
  wire::CollectorMeasurements measurements_;
  boost::json::value cluster_status_;
  std::unique_ptr<CollectorClient> client_;
  std::vector<std::unique_ptr<FeedWriter>> writers_;  // In the order of measurements_.feeds().
  std::atomic<double> generator_cpu_seconds_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  double next_progress_time_ = 1;
};

}  // namespace

Result<wire::CollectorMeasurements> run_simulated_collectors(const ClusterAccess& access,
                                                             wire::Scenario scenario,
                                                             const std::vector<FeedId>& feeds,
                                                             const RunCallbacks& callbacks) {
  CollectorGroup group(access, std::move(scenario), feeds.size());
  TRAFMAT_TRY(group.open_feeds(feeds));
  return group.send_traffic(callbacks);
}

}  // namespace trafmat
