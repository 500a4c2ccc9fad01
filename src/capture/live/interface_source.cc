#include "capture/live/interface_source.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <future>
#include <optional>
#include <thread>
#include <vector>

#include "capture/decoding/payload_probe.h"
#include "capture/files/capture_decoder.h"
#include "capture/live/drop_estimator.h"
#include "capture/live/forwarding_detector.h"
#include "capture/live/network_interface.h"
#include "capture/live/packet_ring.h"
#include "common/clock.h"

namespace trafmat {
namespace {

// Room for 20 tags and labels, or for two tunnels.
constexpr std::uint32_t kSnapshotBytes = 128;
constexpr std::uint32_t kTunnelSnapshotBytes = 256;
// Reading a ring evicts layer 0 from the cache, so each batch should pay for reloading it.
constexpr std::size_t kMaxReadHeaderCount = 1 << 16;
constexpr Duration kMaxBatchDelay = std::chrono::milliseconds(50);
// While packets arrive, looking at the rings this often costs less than a wake-up for each block.
constexpr Duration kScanInterval = std::chrono::milliseconds(4);
constexpr Duration kInterfaceCheckInterval = std::chrono::milliseconds(200);
// After this time, the kernel has delivered the block of a captured packet.
constexpr Duration kMaxBlockDelay =
    std::chrono::milliseconds(4 * PacketRing::kBlockTimeoutMilliseconds);

class InterfaceSource final : public RecordSource {
 public:
  InterfaceSource(NetworkInterface interface, std::vector<PacketRing> rings,
                  const DecodeOptions& options, const StopFlag& stop)
      : interface_(std::move(interface)),
        rings_(std::move(rings)),
        decoder_(options, /*reads_handshakes=*/false),
        decapsulates_(options.decapsulates),
        stop_(stop) {
    for (const PacketRing& ring : rings_) {
      poll_requests_.push_back({.fd = ring.get_descriptor(), .events = POLLIN});
    }
    if (interface_.get_index() == 0) {
      forwarding_detector_.emplace(decapsulates_);
    }
    // The counters include frames of unknown protocols, which only a running capture explains.
    std::ignore = interface_.take_drop_counts();
  }

  // The kernel takes tens of milliseconds to close each ring, but can wait for all at once.
  ~InterfaceSource() override {
    std::vector<std::jthread> threads;
    threads.reserve(rings_.size());
    for (PacketRing& ring : rings_) {
      threads.emplace_back([&ring] { const PacketRing closed = std::move(ring); });
    }
  }

  Result<RecordBatch> read_records() override {
    if (error_) {
      return *error_;
    }
    if (headers_.empty() && has_read_) {
      wait_for_block();
    }
    has_read_ = true;
    headers_.clear();
    details_.clear();
    min_time_ = 0;
    if (stop_ && !is_stopped_) {
      TRAFMAT_TRY(stop_capture());
    }
    const TimePoint deadline = Clock::now() + kMaxBatchDelay;
    const std::uint64_t earlier_forwarded_count = forwarded_count_;
    read_blocks();
    while (headers_.size() < kMaxReadHeaderCount && !stop_ && Clock::now() < deadline) {
      std::this_thread::sleep_for(kScanInterval);
      read_blocks();
    }
    record_outages();
    // A loss precedes its batch. The one after the batch is for a window that begins within it.
    const bool has_forwarded_packets = forwarded_count_ != earlier_forwarded_count;
    if (std::exchange(had_forwarded_packets_, has_forwarded_packets) || has_forwarded_packets) {
      ++loss_.unknown_loss_count;
    }
    if (Clock::now() >= next_check_time_) {
      next_check_time_ = Clock::now() + kInterfaceCheckInterval;
      sample_drop_counters();
      if (const Status status = headers_.empty() ? interface_.check_existence() : Status{};
          !status.ok()) {
        error_ = status.error();
      }
    }
    const CaptureTime max_time = headers_.empty() ? 0 : std::min(get_capture_time(), stop_time_);
    return RecordBatch{.headers = headers_,
                       .loss = std::exchange(loss_, {}),
                       .min_time = min_time_ == 0 ? max_time : std::min(min_time_, max_time),
                       .max_time = max_time,
                       .is_end = headers_.empty() && is_stopped_ && !error_,
                       .details = details_};
  }

  InputStatistics get_statistics() override {
    return {.kernel_drop_count = drop_count_,
            .merged_packet_count = merged_count_,
            .forwarded_packet_count = forwarded_count_,
            .undecoded_payload = probe_.find_dominant_payload(decapsulates_)};
  }

 private:
  // Returns null if no ring has a block ready.
  PacketRing* find_oldest_block() {
    PacketRing* oldest = nullptr;
    std::uint64_t oldest_time = UINT64_MAX;
    for (PacketRing& ring : rings_) {
      if (const std::uint64_t time = ring.find_next_block_time().value_or(UINT64_MAX);
          time < oldest_time) {
        oldest = &ring;
        oldest_time = time;
      }
    }
    return oldest;
  }

  void read_blocks() {
    while (headers_.size() < kMaxReadHeaderCount) {
      const TimePoint now = Clock::now();
      PacketRing* ring = find_oldest_block();
      if (ring == nullptr) {
        evaluate_drop_samples(now - kMaxBlockDelay);
        return;
      }
      // The kernel's timestamps are nanoseconds, or 0 for a block without a first packet.
      if (const CaptureTime time = ring->find_next_block_time().value_or(0) / 1000; time != 0) {
        min_time_ = min_time_ == 0 ? time : std::min(min_time_, time);
      }
      packets_.clear();
      const BlockSummary summary = ring->read_block(decapsulates_, packets_);
      merged_count_ += summary.unsegmented_count;
      loss_ += summary.loss;
      probe_.inspect_packets(packets_);
      if (forwarding_detector_) {
        forwarded_count_ += forwarding_detector_->count_forwarded_packets(packets_);
      }
      for (std::span<const CapturedPacket> packets = packets_; !packets.empty();) {
        packets = packets.subspan(decoder_.decode_packets(packets, block_));
        headers_.insert(headers_.end(), block_.headers.begin(), block_.headers.end());
        details_.insert(details_.end(), block_.details.begin(), block_.details.end());
      }
      if (!details_.empty()) {
        const std::span block_details = std::span(details_).last(packets_.size());
        for (const auto& [index, segments] : summary.segmented) {
          segments.divide_length(block_details.subspan(index, segments.count));
        }
      }
      ring->release_block();
      // Only a ring with blocks to read drops packets, so none goes unnoticed.
      const std::uint64_t drop_count = ring->take_drop_count();
      drop_estimator_.record_unhandled_frames(summary.unhandled_count + drop_count, now);
      if (!summary.segmented.empty() || summary.unsegmented_count != 0) {
        merged_drops_.record_merged_packet();
      }
      add_drops({.packet_count = drop_count});
    }
  }

  void sample_drop_counters() {
    const DropCounts counts = interface_.take_drop_counts();
    drop_samples_.emplace_back(Clock::now(), counts);
  }

  // All packets that were captured up to `read_time` must have been read.
  void evaluate_drop_samples(TimePoint read_time) {
    for (; !drop_samples_.empty() && drop_samples_.front().first <= read_time;
         drop_samples_.pop_front()) {
      const auto& [time, counts] = drop_samples_.front();
      add_drops(drop_estimator_.estimate_loss(counts, time));
    }
  }

  void wait_for_block() {
    poll(poll_requests_.data(), poll_requests_.size(), kStopPollMilliseconds);
  }

  // An outage is a lost carrier, the interface being set down, or both.
  void record_outages() {
    const std::uint64_t carrier_loss_count = interface_.take_carrier_loss_count();
    bool was_set_down = false;
    poll(poll_requests_.data(), poll_requests_.size(), 0);
    for (const pollfd& request : poll_requests_) {
      // Every ring reports once that the interface went down. Reading the error clears it.
      if (int error = 0; (request.revents & POLLERR) != 0) {
        socklen_t size = sizeof(error);
        getsockopt(request.fd, SOL_SOCKET, SO_ERROR, &error, &size);
        was_set_down |= &request == poll_requests_.data();
      }
    }
    // Setting an interface down also drops its carrier, and either can be seen first.
    const bool is_same_outage = std::exchange(has_unpaired_event_, false) && headers_.empty();
    const std::uint64_t count = std::max<std::uint64_t>(carrier_loss_count, was_set_down ? 1 : 0);
    loss_.unknown_loss_count += count - (count != 0 && is_same_outage ? 1 : 0);
    has_unpaired_event_ = was_set_down != (carrier_loss_count != 0) && !is_same_outage;
  }

  Status stop_capture() {
    is_stopped_ = true;
    sample_drop_counters();
    for (PacketRing& ring : rings_) {
      TRAFMAT_TRY(ring.set_snapshot_length(0));
    }
    stop_time_ = get_capture_time();
    next_check_time_ = TimePoint::max();
    std::this_thread::sleep_for(kMaxBlockDelay);
    return {};
  }

  void add_drops(const PacketLoss& loss) {
    drop_count_ += loss.packet_count;
    loss_ += loss;
    merged_drops_.record_drops(loss.packet_count);
    loss_.unknown_loss_count += merged_drops_.take_unknown_loss_count();
  }

  NetworkInterface interface_;
  std::vector<PacketRing> rings_;
  std::vector<pollfd> poll_requests_;
  CaptureDecoder decoder_;
  PayloadProbe probe_;
  bool decapsulates_;
  const StopFlag& stop_;
  bool has_read_ = false;
  CaptureTime stop_time_ = UINT64_MAX;  // No later packet is captured.
  bool is_stopped_ = false;
  std::optional<Error> error_;       // Of the next read.
  bool has_unpaired_event_ = false;  // The last record_outages() saw only one kind of event.
  TimePoint next_check_time_;

  std::vector<CapturedPacket> packets_;
  HeaderBatch block_;
  std::vector<PacketHeader> headers_;
  std::vector<PacketDetails> details_;
  CaptureTime min_time_ = 0;  // Of headers_.
  PacketLoss loss_;
  MergedDrops merged_drops_;
  std::deque<std::pair<TimePoint, DropCounts>> drop_samples_;  // Not yet evaluated.
  DropEstimator drop_estimator_;
  std::uint64_t drop_count_ = 0;
  std::uint64_t merged_count_ = 0;
  std::optional<ForwardingDetector> forwarding_detector_;  // For "any".
  std::uint64_t forwarded_count_ = 0;
  bool had_forwarded_packets_ = false;  // In the previous batch.
};

}  // namespace

RingLayout RingLayout::choose_for_machine() {
  constexpr std::size_t kMinRingBytes = std::size_t{8} << 20;
  constexpr std::size_t kMinTotalBytes = std::size_t{128} << 20;
  // Interrupts arrive on any CPU, whichever ones this process may use.
  const auto count = static_cast<std::size_t>(std::clamp(sysconf(_SC_NPROCESSORS_ONLN), 1L, 64L));
  return {count, std::max(kMinRingBytes, kMinTotalBytes / count)};
}

Result<std::unique_ptr<RecordSource>> open_interface_source(const std::string& name,
                                                            const StopFlag& stop,
                                                            const DecodeOptions& options,
                                                            RingLayout layout) {
  TRAFMAT_ASSIGN(NetworkInterface interface, NetworkInterface::open_for_capture(name));
  std::vector<PacketRing> rings;
  std::optional<std::uint16_t> group_id;
  while (rings.size() < layout.ring_count) {
    TRAFMAT_ASSIGN(PacketRing ring, PacketRing::open_socket(interface.get_index()));
    TRAFMAT_ASSIGN(group_id, ring.join_group(group_id));
    rings.push_back(std::move(ring));
  }
  // As with closing, the kernel waits for an RCU grace period for each ring.
  std::vector<std::future<Status>> futures;
  futures.reserve(rings.size());
  for (PacketRing& ring : rings) {
    futures.push_back(std::async(std::launch::async, &PacketRing::allocate_blocks, &ring,
                                 layout.ring_bytes / PacketRing::kBlockBytes));
  }
  for (std::future<Status>& future : futures) {
    TRAFMAT_TRY(future.get());
  }
  // A packet whose delivery began before the rings joined the group would enter several of them.
  for (PacketRing& ring : rings) {
    TRAFMAT_TRY(
        ring.set_snapshot_length(options.decapsulates ? kTunnelSnapshotBytes : kSnapshotBytes));
  }
  // The kernel states which packets are merged, so no size is suspect.
  const DecodeOptions ring_options{.decapsulates = options.decapsulates,
                                   .mtu = INT32_MAX,
                                   .keeps_details = options.keeps_details};
  return std::make_unique<InterfaceSource>(std::move(interface), std::move(rings), ring_options,
                                           stop);
}

}  // namespace trafmat
