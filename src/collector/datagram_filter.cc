#include "collector/datagram_filter.h"

#include <algorithm>

namespace trafmat {

DatagramFilter::DatagramFilter(const InputLedger& ledger, const InputDescription& description,
                               InputFormat format, OverlapPolicy policy)
    : format_(format), is_socket_(description.has_receive_times && has_samples(format)) {
  if (const LedgerEntry* entry = ledger.find_entry(description.continued_entry_id)) {
    sent_ranges_ = entry->totals.exporter_ranges;
  }
  if (!is_socket_ || !description.origin || policy == OverlapPolicy::kAppend ||
      policy == OverlapPolicy::kReplay) {
    return;
  }
  for (const auto& [id, entry] : ledger.get_entries()) {
    const CaptureRange period =
        get_datagram_period(*entry, *description.origin, description.clock_offset);
    if (!period.is_empty()) {
      other_sockets_.push_back({entry, period});
      other_period_.extend_to(period);
    }
  }
}

bool DatagramFilter::is_repeated(const CapturedPacket& packet) const {
  if (!other_period_.contains(packet.timestamp)) {
    return false;
  }
  const std::optional<DatagramPosition> position = find_datagram_position(packet, format_);
  return position && std::ranges::any_of(other_sockets_, [&](const OtherSocket& other) {
           return other.period.contains(packet.timestamp) &&
                  other.entry->totals.exporter_ranges.contains(*position);
         });
}

std::span<const CapturedPacket> DatagramFilter::get_uniform_prefix(
    std::span<const CapturedPacket> packets) const {
  if (other_sockets_.empty()) {
    return packets;
  }
  const bool is_first_repeated = is_repeated(packets.front());
  return {packets.begin(), std::ranges::find_if(packets, [&](const CapturedPacket& packet) {
            return is_repeated(packet) != is_first_repeated;
          })};
}

void DatagramFilter::record_sent_datagrams(std::span<const CapturedPacket> packets) {
  for (const CapturedPacket& packet : packets.first(is_socket_ ? packets.size() : 0)) {
    if (const std::optional<DatagramPosition> position = find_datagram_position(packet, format_)) {
      sent_ranges_.add_datagram(*position);
    }
  }
}

}  // namespace trafmat
