#include "capture/sampling/fragment_reassembler.h"

#include <algorithm>

namespace trafmat {
namespace {

// A packet is abandoned after this many later fragments, long before its 16-bit id is reused.
constexpr std::uint64_t kMaxFragmentDistance = 256;

}  // namespace

std::optional<IpPayload> FragmentReassembler::add_fragment(const IpPayload& fragment) {
  ++fragment_count_;
  auto packet = std::ranges::find_if(pending_, [&](const Packet& other) {
    return other.id == fragment.fragment_id && other.protocol == fragment.protocol &&
           other.addresses == as_string_view(fragment.addresses);
  });
  if (packet == pending_.end()) {
    packet =
        pending_.insert(pending_.end(), {std::string(as_string_view(fragment.addresses)),
                                         fragment.protocol, fragment.fragment_id, fragment_count_});
  }
  const std::pair range(fragment.fragment_offset, fragment.fragment_offset + fragment.bytes.size());
  packet->bytes.resize(std::max(packet->bytes.size(), range.second));
  std::ranges::copy(fragment.bytes, packet->bytes.data() + range.first);
  packet->ranges.insert(std::ranges::upper_bound(packet->ranges, range), range);
  if (!fragment.has_more_fragments) {
    packet->total_bytes = fragment.fragment_offset + fragment.wire_bytes;
  }
  if (packet->count_leading_bytes() >= packet->total_bytes.value_or(SIZE_MAX)) {
    return take_packet(packet);
  }
  if (fragment_count_ - pending_.front().first_fragment_index >= kMaxFragmentDistance) {
    return take_incomplete_packet();
  }
  return std::nullopt;
}

std::optional<IpPayload> FragmentReassembler::take_incomplete_packet() {
  return pending_.empty() ? std::nullopt : std::optional(take_packet(pending_.begin()));
}

std::size_t FragmentReassembler::Packet::count_leading_bytes() const {
  std::size_t count = 0;
  for (const auto& [begin, end] : ranges) {
    count = begin <= count ? std::max(count, end) : count;
  }
  return count;
}

IpPayload FragmentReassembler::take_packet(const std::deque<Packet>::iterator& packet) {
  result_ = std::move(*packet);
  pending_.erase(packet);
  const ByteSpan bytes = ByteSpan(result_.bytes).first(result_.count_leading_bytes());
  return {.addresses = as_byte_span(result_.addresses),
          .protocol = result_.protocol,
          .bytes = bytes,
          .wire_bytes = bytes.size()};
}

}  // namespace trafmat
