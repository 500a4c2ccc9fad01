#include "protocol/checkpoint_totals.h"

#include <algorithm>

namespace trafmat {
namespace {

// The answers about records of earlier versions must not change.
constexpr std::uint32_t kFirstVersionWithSkippedCounts = 3;

std::span<const std::uint64_t> as_count_span(const WireCounts& values) {
  return {values.data(), static_cast<std::size_t>(values.size())};
}

}  // namespace

wire::FeedTotals to_wire(const FeedTotals& totals) {
  wire::FeedTotals message;
  message.set_lost_packet_count(totals.loss.packet_count);
  message.set_unknown_loss_count(totals.loss.unknown_loss_count);
  if (totals.has_unobserved_time) {
    message.set_unobserved_microseconds(totals.loss.unobserved_microseconds);
  }
  message.set_sampling_rate(totals.sampling_rate);
  message.set_sampling_begin(totals.sampling_begin);
  if (totals.skipped) {
    *message.mutable_skipped_counts() = encode_skipped_counts(*totals.skipped);
    if (message.skipped_counts().empty()) {
      message.add_skipped_counts(0);
    }
  }
  return message;
}

FeedTotals from_wire(const wire::FeedTotals& message) {
  return {.loss = {message.lost_packet_count(), message.unknown_loss_count(),
                   message.unobserved_microseconds()},
          .sampling_rate = std::max(message.sampling_rate(), 1u),
          .sampling_begin = message.sampling_begin(),
          .has_unobserved_time = message.has_unobserved_microseconds(),
          .skipped = message.skipped_counts().empty()
                         ? std::nullopt
                         : std::optional(decode_skipped_counts(message.skipped_counts()))};
}

WireCounts encode_skipped_counts(const SkippedCounts& counts) {
  auto end = counts.values.end();
  while (end != counts.values.begin() && end[-1] == 0) {
    --end;
  }
  return {counts.values.begin(), end};
}

SkippedCounts decode_skipped_counts(const WireCounts& values) {
  return SkippedCounts::from_values(as_count_span(values));
}

PacketLoss get_event_loss(const wire::LossEvent& event) {
  return {event.packet_count(), event.unknown_loss_count(), event.unobserved_microseconds()};
}

void add_event_loss(const PacketLoss& loss, wire::LossEvent& event) {
  event.set_packet_count(event.packet_count() + loss.packet_count);
  event.set_unknown_loss_count(event.unknown_loss_count() + loss.unknown_loss_count);
  event.set_unobserved_microseconds(event.unobserved_microseconds() + loss.unobserved_microseconds);
}

void record_trailing_headers(std::span<const PacketHeader> batch,
                             wire::FrameAnnotations& annotations) {
  SkippedCounts counts;
  auto header = batch.rbegin();
  for (; header != batch.rend() && header->status != 0; ++header) {
    ++counts.values[std::min<std::size_t>(header->status, SkippedCounts::kReasonCount) - 1];
  }
  if (header == batch.rend()) {
    counts += decode_skipped_counts(annotations.trailing_skipped_counts());
  }
  *annotations.mutable_trailing_skipped_counts() = encode_skipped_counts(counts);
}

SkippedCounts count_skipped_before_last_packet(const wire::FeedCheckpoint& checkpoint,
                                               std::uint64_t valid_end) {
  const wire::SkippedPrefix& prefix = checkpoint.last_packet_skipped();
  return checkpoint.has_last_packet_skipped() && prefix.valid_end() == valid_end
             ? decode_skipped_counts(prefix.counts())
             : SkippedCounts::from_statuses(as_count_span(checkpoint.status_counts()));
}

CheckpointTotals::CheckpointTotals(const std::string& checkpoint) {
  if (!checkpoint_.ParseFromString(checkpoint)) {
    checkpoint_.Clear();
  }
}

std::optional<FeedTotals> CheckpointTotals::get_at_end() const {
  if (!checkpoint_.has_totals()) {
    return std::nullopt;
  }
  FeedTotals totals = from_wire(checkpoint_.totals());
  if (checkpoint_.version() >= kFirstVersionWithSkippedCounts) {
    totals.skipped = get_skipped_counts();
  }
  return totals;
}

std::optional<FeedTotals> CheckpointTotals::get_at_boundary(std::uint64_t valid_offset) const {
  std::optional<FeedTotals> totals = get_at_end();
  for (const wire::LossEvent& event : checkpoint_.losses()) {
    if (totals && event.valid_offset() >= valid_offset) {
      totals->loss = totals->loss - get_event_loss(event);
    }
  }
  if (totals && totals->skipped) {
    const auto& suffixes = checkpoint_.skipped_suffixes();
    const auto suffix =
        std::ranges::find(suffixes, valid_offset, &wire::SkippedSuffix::valid_offset);
    totals->skipped =
        suffix == suffixes.end()
            ? std::nullopt
            : std::optional(*totals->skipped - decode_skipped_counts(suffix->counts()));
  }
  return totals;
}

SkippedCounts CheckpointTotals::get_skipped_counts() const {
  return SkippedCounts::from_statuses(as_count_span(checkpoint_.status_counts()));
}

}  // namespace trafmat
