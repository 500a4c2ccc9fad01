#include "capture/sampling/ipfix_sequence.h"

#include <algorithm>

#include "capture/sampling/sequence_ranges.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kMaxReorderDistance = 64;  // In messages.
constexpr std::uint32_t kMaxLeadingRecordCount = 1 << 16;

}  // namespace

void IpfixSequence::track_message(const Message& message, std::uint64_t epoch,
                                  SampleStatistics& statistics, PacketLoss& loss) {
  const std::uint32_t expected = next_sequence_.value_or(message.sequence);
  const std::uint32_t skipped_count = message.sequence - expected;
  if (skipped_count > INT32_MAX && track_late_message(message)) {
    ++statistics.late_datagram_count;
    return;
  }
  if (!next_sequence_ || skipped_count > INT32_MAX ||
      (message.sequence < expected && skipped_count > kMaxWrappingGap)) {
    close_gaps(UINT64_MAX, loss);
    closed_gaps_.clear();
    first_sequence_ = message.sequence;
    message_count_ = 0;
  } else if (skipped_count != 0) {
    ++statistics.sequence_gap_count;
    statistics.missing_count += skipped_count;
    gaps_.push_back({expected, skipped_count, skipped_count, message_count_, epoch});
  }
  while (!gaps_.empty() && message_count_ - gaps_.front().message_count > kMaxReorderDistance) {
    close_oldest_gap(loss);
  }
  ++message_count_;
  next_sequence_ = message.sequence + message.record_count;
  export_time_ = message.export_time;
  undecoded_epoch_ = message.has_undecoded_records ? std::optional(epoch) : std::nullopt;
}

bool IpfixSequence::track_late_message(const Message& message) {
  if (message.export_time > export_time_) {
    return false;
  }
  const auto has_message = [&](const Gap& gap) {
    return std::uint64_t{message.sequence - gap.first_sequence} + message.record_count <= gap.size;
  };
  if (const auto gap = std::ranges::find_if(gaps_, has_message); gap != gaps_.end()) {
    gap->missing_count -= std::min(gap->missing_count, message.record_count);
    if (gap->missing_count == 0) {
      gaps_.erase(gap);
    }
    return true;
  }
  const bool precedes_first_message =
      message_count_ <= kMaxReorderDistance &&
      first_sequence_ - (message.sequence + message.record_count) <= kMaxLeadingRecordCount;
  // If a message without records does follow a restart, the next one shows that.
  return (message.record_count == 0 && !message.has_undecoded_records) || precedes_first_message ||
         std::ranges::any_of(closed_gaps_, has_message);
}

void IpfixSequence::close_gaps(std::uint64_t end_epoch, PacketLoss& loss) {
  while (!gaps_.empty() && gaps_.front().epoch < end_epoch) {
    close_oldest_gap(loss);
  }
  if (undecoded_epoch_ && *undecoded_epoch_ < end_epoch) {
    ++loss.unknown_loss_count;
    undecoded_epoch_.reset();
    next_sequence_.reset();
  }
}

void IpfixSequence::close_oldest_gap(PacketLoss& loss) {
  loss += sample_weight_ != 0
              ? PacketLoss{std::uint64_t{gaps_.front().missing_count} * sample_weight_}
              : PacketLoss{.unknown_loss_count = 1};
  if (closed_gaps_.size() == kMaxReorderDistance) {
    closed_gaps_.erase(closed_gaps_.begin());
  }
  closed_gaps_.push_back(gaps_.front());
  gaps_.erase(gaps_.begin());
}

}  // namespace trafmat
