#include "capture/sampling/sflow_stream.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr std::int32_t kMaxReorderDistance = 64;  // The size of received_mask_.
constexpr std::uint32_t kMaxReorderMilliseconds = 1000;
// A lower uptime has wrapped around if that makes it at most this much later.
constexpr std::uint32_t kMaxWrappingMilliseconds = 24 * 3600 * 1000;
// By so much, a restarted agent's uptime may exceed the time since its previous datagram.
constexpr std::uint64_t kMaxUptimeErrorMilliseconds = 60'000;
constexpr std::uint64_t kMaxSamplesPerDatagram = 2048;
constexpr std::size_t kMaxSourceCount = std::size_t{1} << 14;
constexpr std::size_t kMaxLostGapCount = 64;
constexpr std::size_t kMaxSampleGapCount = 4096;

}  // namespace

template <typename Predicate>
void SflowStream::close_leading_gaps(Predicate is_expired, PacketLoss& loss) {
  // A gap of samples opens no earlier than the gaps of datagrams that explain it.
  for (; !datagram_gaps_.empty() && is_expired(datagram_gaps_.front());
       datagram_gaps_.erase(datagram_gaps_.begin())) {
    close_datagram_gap(datagram_gaps_.front(), loss);
  }
  auto gap = sample_gaps_.begin();
  for (; gap != sample_gaps_.end() && (datagram_gaps_.empty() || is_expired(*gap)); ++gap) {
    close_sample_gap(*gap, loss);
  }
  sample_gaps_.erase(sample_gaps_.begin(), gap);
}

std::optional<std::uint32_t> SflowStream::count_skipped(Position position) const {
  const std::uint32_t count = position.sequence - sequence_ - 1;
  const bool follows_run =
      count <= INT32_MAX && (count == 0 || !has_lower_uptime(position.uptime_ms));
  return received_mask_ != 0 && follows_run ? std::optional(count) : std::nullopt;
}

bool SflowStream::fills_open_gap(Position position) const {
  return is_late(position) && std::ranges::any_of(datagram_gaps_, [&](const Gap& gap) {
           return gap.contains_sequence(position.sequence);
         });
}

bool SflowStream::is_late(Position position) const {
  const auto distance = static_cast<std::int32_t>(position.sequence - sequence_);
  const auto has_datagram = [&](const Gap& gap) {
    return gap.contains_sequence(position.sequence) && position.uptime_ms <= gap.uptime_ms &&
           gap.uptime_ms - position.uptime_ms <= kMaxReorderMilliseconds;
  };
  return received_mask_ != 0 && distance < 0 &&
         (distance > -kMaxReorderDistance ? (received_mask_ >> -distance & 1) == 0
                                          : std::ranges::any_of(datagram_gaps_, has_datagram) ||
                                                std::ranges::any_of(lost_datagrams_, has_datagram));
}

bool SflowStream::has_lower_uptime(std::uint32_t uptime_ms) const {
  return uptime_ms < uptime_ms_ && uptime_ms - uptime_ms_ > kMaxWrappingMilliseconds;
}

const SflowStream::Gap* SflowStream::find_initial_gap() const {
  const std::vector<Gap>& gaps = lost_datagrams_.empty() ? datagram_gaps_ : lost_datagrams_;
  return !gaps.empty() && gaps.front().first_sequence == 1 ? &gaps.front() : nullptr;
}

void SflowStream::track_datagram(Position position, CaptureTime pause, const Context& context) {
  const auto [sequence, uptime_ms] = position;
  const auto distance = static_cast<std::int32_t>(sequence - sequence_);
  is_late_ = is_late(position);
  if (is_late_) {
    ++context.statistics.late_datagram_count;
    received_mask_ |= distance > -kMaxReorderDistance ? std::uint64_t{1} << -distance : 0;
    fill_gap(datagram_gaps_, 0, sequence);
    return;
  }
  const bool has_restarted = received_mask_ == 0 || distance <= 0 ||
                             (distance > kMaxReorderDistance && has_lower_uptime(uptime_ms));
  close_leading_gaps(
      [&](const Gap& gap) {
        return has_restarted || sequence_ - gap.datagram_sequence >= kMaxReorderDistance;
      },
      context.loss);
  const std::uint32_t previous_sequence = std::exchange(sequence_, sequence);
  std::uint32_t expected = previous_sequence + 1;
  const std::uint32_t previous_uptime_ms = std::exchange(uptime_ms_, uptime_ms);
  if (has_restarted) {
    // Otherwise the datagram is the first one, or an old one, which shows nothing about others.
    const bool is_new_sequence =
        received_mask_ != 0 &&
        (uptime_ms > previous_uptime_ms || uptime_ms <= pause / 1000 + kMaxUptimeErrorMilliseconds);
    // A greater number may also continue the sequence of an agent whose uptime alone has restarted.
    const bool is_measured = is_new_sequence && (distance <= 0 || sequence < previous_sequence);
    expected = is_measured ? std::min(sequence, 1U) : sequence;
    // An old one may be a copy of one that RecentDatagrams no longer has.
    const bool may_repeat = sequence - first_sequence_ <= previous_sequence - first_sequence_;
    if (received_mask_ != 0 && (is_new_sequence ? !is_measured : may_repeat)) {
      ++context.loss.unknown_loss_count;
    } else {
      first_sequence_ = sequence;
    }
    received_mask_ = 1;
    state_provisional_drops(context);
    sources_.clear();
    lost_datagrams_.clear();
  } else {
    received_mask_ = (distance < kMaxReorderDistance ? received_mask_ << distance : 0) | 1;
  }
  if (sequence != expected) {
    ++context.statistics.sequence_gap_count;
    context.statistics.missing_count += sequence - expected;
    open_datagram_gap(expected, sequence - expected, context.time);
  }
}

void SflowStream::track_remainder(std::uint32_t sequence) {
  is_late_ = sequence != sequence_;
  fill_gap(datagram_gaps_, 0, sequence);
}

void SflowStream::track_sample(const FlowSampleCounters& sample, const Context& context) {
  auto entry = sources_.find(sample.source_id);
  if (entry == sources_.end()) [[unlikely]] {
    if (sources_.size() >= kMaxSourceCount) {
      return;
    }
    // The source's counters began at 0 before that gap.
    const Gap* initial_gap = sample.sequence > 1 ? find_initial_gap() : nullptr;
    const SflowDropCounters::Sample first =
        initial_gap != nullptr
            ? SflowDropCounters::Sample{0, 0, initial_gap->absent_begin}
            : SflowDropCounters::Sample{sample.sequence, sample.drop_count, absent_datagram_count_};
    entry =
        sources_
            .emplace(sample.source_id, Source{.sequence = first.sequence,
                                              .drop_counters = SflowDropCounters(first),
                                              .absent_datagram_count = first.absent_datagram_count,
                                              .has_counted_samples = sample.weight != 0,
                                              .has_excluded_samples = sample.weight == 0})
            .first;
    if (initial_gap == nullptr) {
      return;
    }
  }
  Source& source = entry->second;
  (sample.weight != 0 ? source.has_counted_samples : source.has_excluded_samples) = true;
  const bool is_uniform = source.has_counted_samples != source.has_excluded_samples;
  if (is_late_ && static_cast<std::int32_t>(sample.sequence - source.sequence) <= 0) [[unlikely]] {
    fill_gap(sample_gaps_, sample.source_id, sample.sequence);
    return;
  }
  const std::uint32_t expected = std::exchange(source.sequence, sample.sequence) + 1;
  const std::uint64_t absent_begin = source.absent_datagram_count;
  // Other absent datagrams can follow a late one.
  source.absent_datagram_count = is_late_ ? absent_begin : absent_datagram_count_;
  if (sample.sequence != expected) [[unlikely]] {
    const std::uint64_t absent_count = absent_datagram_count_ - absent_begin;
    if (absent_count == 0) {
      source.is_irregular |= !has_open_gap();
    } else if (source.has_counted_samples) {
      Gap gap = make_gap(expected, sample.sequence - expected, absent_begin, context.time);
      gap.source_id = sample.source_id;
      gap.weight = sample.weight;
      gap.is_measurable =
          is_uniform && !source.is_irregular && gap.size <= absent_count * kMaxSamplesPerDatagram;
      if (datagram_gaps_.empty() && !is_late_) {
        close_sample_gap(gap, context.loss);
      } else if (sample_gaps_.size() < kMaxSampleGapCount) {
        sample_gaps_.push_back(gap);
      } else {
        ++context.loss.unknown_loss_count;
      }
    }
  }
  source.weight = sample.weight;
  const std::uint64_t drop_count = source.drop_counters.count_new_drops(
      {sample.sequence, sample.drop_count, absent_datagram_count_});
  may_have_provisional_drops_ |= source.drop_counters.has_provisional_counter();
  if (drop_count != 0) [[unlikely]] {
    state_drops(source, drop_count, context);
  }
}

void SflowStream::state_provisional_drops(const Context& context) {
  if (std::exchange(may_have_provisional_drops_, false)) {
    for (auto& [id, source] : sources_) {
      state_drops(source, source.drop_counters.resolve_counters(), context);
    }
  }
}

PacketLoss SflowStream::Source::convert_drops(std::uint64_t drop_count) const {
  return drop_count != 0 && has_counted_samples && has_excluded_samples
             ? PacketLoss{.unknown_loss_count = 1}
             : PacketLoss{drop_count * weight};
}

void SflowStream::state_drops(const Source& source, std::uint64_t drop_count,
                              const Context& context) {
  context.statistics.dropped_sample_count += drop_count;
  context.loss += source.convert_drops(drop_count);
}

void SflowStream::track_damage(std::uint32_t sequence, const Context& context) {
  // Sources of the damaged datagram itself may have lost their later samples.
  open_datagram_gap(sequence, 1, context.time);
}

void SflowStream::close_gaps(CaptureTime end_time, const Context& context) {
  const bool closes_all = end_time == UINT64_MAX;
  close_leading_gaps([&](const Gap& gap) { return closes_all || gap.time < end_time; },
                     context.loss);
  if (closes_all) {
    state_provisional_drops(context);
  }
}

SflowStream::Gap SflowStream::make_gap(std::uint32_t first_sequence, std::uint32_t size,
                                       std::uint64_t absent_begin, CaptureTime time) const {
  return {first_sequence,         size,      size,       absent_begin,
          absent_datagram_count_, sequence_, uptime_ms_, time};
}

void SflowStream::open_datagram_gap(std::uint32_t first_sequence, std::uint32_t size,
                                    CaptureTime time) {
  absent_datagram_count_ += size;
  datagram_gaps_.push_back(make_gap(first_sequence, size, absent_datagram_count_ - size, time));
}

void SflowStream::fill_gap(std::vector<Gap>& gaps, std::uint64_t source_id,
                           std::uint32_t sequence) {
  const auto gap = std::ranges::find_if(gaps, [&](const Gap& other) {
    return other.source_id == source_id && other.contains_sequence(sequence);
  });
  if (gap != gaps.end() && --gap->missing_count == 0) {
    gaps.erase(gap);
  }
}

void SflowStream::close_datagram_gap(const Gap& gap, PacketLoss& loss) {
  const bool is_measured = std::ranges::any_of(sample_gaps_, [&](const Gap& samples) {
    return samples.absent_begin < gap.absent_end && samples.absent_end >= gap.absent_end;
  });
  // The datagrams had only counters if every source has shown that it lost no sample.
  if (!is_measured && std::ranges::any_of(sources_, [&](const auto& entry) {
        return entry.second.absent_datagram_count < gap.absent_end;
      })) {
    ++loss.unknown_loss_count;
  }
  if (lost_datagrams_.size() == kMaxLostGapCount) {
    lost_datagrams_.erase(lost_datagrams_.begin());
  }
  lost_datagrams_.push_back(gap);
}

void SflowStream::close_sample_gap(const Gap& gap, PacketLoss& loss) const {
  if (lost_datagrams_.empty() || lost_datagrams_.back().absent_end <= gap.absent_begin) {
    return;  // Every datagram has arrived, so the source's sequence is irregular.
  }
  loss += gap.is_measurable ? PacketLoss{std::uint64_t{gap.missing_count} * gap.weight}
                            : PacketLoss{.unknown_loss_count = 1};
}

}  // namespace trafmat
