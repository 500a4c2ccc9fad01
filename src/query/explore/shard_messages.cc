#include "query/explore/shard_messages.h"

namespace trafmat {

wire::LinkTotals to_wire(const LinkTotals& totals) {
  wire::LinkTotals message;
  message.set_packet_count(totals.packet_count);
  message.set_link_count(totals.link_count);
  return message;
}

LinkTotals from_wire(const wire::LinkTotals& message) {
  return {.packet_count = message.packet_count(), .link_count = message.link_count()};
}

}  // namespace trafmat
