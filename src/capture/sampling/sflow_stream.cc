#include "capture/sampling/sflow_stream.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr std::int32_t kMaxReorderDistance = 64;  // The size of received_mask_.
constexpr std::uint32_t kMaxReorderMilliseconds = 1000;
constexpr std::size_t kMaxSourceCount = std::size_t{1} << 14;
constexpr std::uint64_t kMaxSamplesPerDatagram = 2048;

}  // namespace

void SflowStream::track_datagram(std::uint32_t sequence, std::uint32_t uptime_ms) {
  const auto distance = static_cast<std::int32_t>(sequence - sequence_);
  is_late_ = received_mask_ != 0 && distance < 0 && distance > -kMaxReorderDistance &&
             (received_mask_ >> -distance & 1) == 0;
  if (is_late_) {
    ++statistics_.late_datagram_count;
    received_mask_ |= std::uint64_t{1} << -distance;
    if (gap_ && gap_->datagram_count != 0) {
      --gap_->datagram_count;
    }
    return;
  }
  const bool has_restarted = received_mask_ == 0 || distance <= 0 ||
                             (distance > kMaxReorderDistance && uptime_ms < uptime_ms_);
  if (gap_ && (has_restarted || sequence_ - gap_->sequence >= kMaxReorderDistance ||
               uptime_ms_ - gap_->uptime_ms >= kMaxReorderMilliseconds)) {
    close_gap();
  }
  sequence_ = sequence;
  uptime_ms_ = uptime_ms;
  if (has_restarted) {
    received_mask_ = 1;
    sources_.clear();
    recent_sources_ = {};
    return;
  }
  received_mask_ = (distance < kMaxReorderDistance ? received_mask_ << distance : 0) | 1;
  if (distance > 1) {
    ++statistics_.sequence_gap_count;
    statistics_.missing_count += static_cast<std::uint64_t>(distance - 1);
    open_gap(static_cast<std::uint64_t>(distance - 1));
  }
}

void SflowStream::track_any_sample(FlowSampleCounters sample, bool is_ingress) {
  const auto entry = sources_.find(sample.source_id);
  if (entry == sources_.end()) [[unlikely]] {
    if (sources_.size() < kMaxSourceCount) {
      sources_[sample.source_id] = {sample.source_id,       sample.sequence, sample.drop_count,
                                    absent_datagram_count_, false,           is_ingress};
    }
    return;
  }
  Source& source = entry->second;
  recent_sources_[sample.source_id % recent_sources_.size()] = &source;
  source.has_ingress |= is_ingress;
  if (is_late_ && static_cast<std::int32_t>(sample.sequence - source.sequence) <= 0) [[unlikely]] {
    if (gap_) {
      gap_->packet_count -= std::min<std::uint64_t>(gap_->packet_count, sample.weight);
    }
    return;
  }
  track_sample_sequence(source, sample);
  // The counter decreases if the agent resets it.
  const auto drop_count = static_cast<std::int32_t>(
      sample.drop_count - std::exchange(source.drop_count, sample.drop_count));
  if (drop_count > 0) [[unlikely]] {
    statistics_.dropped_sample_count += static_cast<std::uint64_t>(drop_count);
    loss_.packet_count += static_cast<std::uint64_t>(drop_count) * sample.weight;
  }
}

void SflowStream::track_sample_sequence(Source& source, const FlowSampleCounters& sample) {
  const std::uint32_t skipped_count =
      sample.sequence - std::exchange(source.sequence, sample.sequence) - 1;
  const std::uint64_t absent_count =
      absent_datagram_count_ - std::exchange(source.absent_datagram_count, absent_datagram_count_);
  if (absent_count == 0) [[likely]] {
    source.is_irregular |= skipped_count != 0 && !gap_;
  } else if (source.is_irregular || skipped_count > absent_count * kMaxSamplesPerDatagram) {
    return;
  }
  if (skipped_count == 0) [[likely]] {
    if (gap_ && absent_count != 0) {
      ++gap_->intact_source_count;
    }
  } else if (absent_count != 0) {
    (gap_ ? gap_->packet_count : loss_.packet_count) +=
        std::uint64_t{skipped_count} * sample.weight;
  }
}

void SflowStream::track_damage() {
  // Sources of the damaged datagram itself may have lost their later samples.
  open_gap(1);
}

bool SflowStream::has_sampled_ingress(std::uint64_t source_id) const {
  const auto entry = sources_.find(source_id);
  return entry != sources_.end() && entry->second.has_ingress;
}

void SflowStream::close_gap() {
  if (!gap_) {
    return;
  }
  loss_.packet_count += gap_->packet_count;
  // The datagrams had only counters if every source has shown that it lost no sample.
  if (gap_->datagram_count != 0 && gap_->packet_count == 0 &&
      gap_->intact_source_count < sources_.size()) {
    ++loss_.unknown_loss_count;
  }
  gap_.reset();
}

void SflowStream::open_gap(std::uint64_t datagram_count) {
  if (!gap_) {
    gap_ = Gap{.sequence = sequence_, .uptime_ms = uptime_ms_};
  }
  gap_->datagram_count += datagram_count;
  gap_->intact_source_count = 0;
  absent_datagram_count_ += datagram_count;
}

}  // namespace trafmat
