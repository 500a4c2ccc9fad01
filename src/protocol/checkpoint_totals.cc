#include "protocol/checkpoint_totals.h"

#include <algorithm>

namespace trafmat {

wire::FeedTotals to_wire(const FeedTotals& totals) {
  wire::FeedTotals message;
  message.set_lost_packet_count(totals.loss.packet_count);
  message.set_unknown_loss_count(totals.loss.unknown_loss_count);
  if (totals.has_unobserved_time) {
    message.set_unobserved_microseconds(totals.loss.unobserved_microseconds);
  }
  message.set_sampling_rate(totals.sampling_rate);
  message.set_sampling_begin(totals.sampling_begin);
  return message;
}

FeedTotals from_wire(const wire::FeedTotals& message) {
  return {.loss = {message.lost_packet_count(), message.unknown_loss_count(),
                   message.unobserved_microseconds()},
          .sampling_rate = std::max(message.sampling_rate(), 1u),
          .sampling_begin = message.sampling_begin(),
          .has_unobserved_time = message.has_unobserved_microseconds()};
}

PacketLoss get_event_loss(const wire::LossEvent& event) {
  return {event.packet_count(), event.unknown_loss_count(), event.unobserved_microseconds()};
}

void add_event_loss(const PacketLoss& loss, wire::LossEvent& event) {
  event.set_packet_count(event.packet_count() + loss.packet_count);
  event.set_unknown_loss_count(event.unknown_loss_count() + loss.unknown_loss_count);
  event.set_unobserved_microseconds(event.unobserved_microseconds() + loss.unobserved_microseconds);
}

CheckpointTotals::CheckpointTotals(const std::string& checkpoint) {
  if (!checkpoint_.ParseFromString(checkpoint)) {
    checkpoint_.Clear();
  }
}

std::optional<FeedTotals> CheckpointTotals::get_at_end() const {
  return checkpoint_.has_totals() ? std::optional(from_wire(checkpoint_.totals())) : std::nullopt;
}

std::optional<FeedTotals> CheckpointTotals::get_at_boundary(std::uint64_t valid_offset) const {
  std::optional<FeedTotals> totals = get_at_end();
  for (const wire::LossEvent& event : checkpoint_.losses()) {
    if (totals && event.valid_offset() >= valid_offset) {
      totals->loss = totals->loss - get_event_loss(event);
    }
  }
  return totals;
}

}  // namespace trafmat
