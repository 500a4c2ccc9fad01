#include "capture/sampling/fragment_reassembler.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

namespace trafmat {
namespace {

// A packet is abandoned after this many later fragments, long before its 16-bit id is reused.
constexpr std::uint64_t kMaxFragmentDistance = 256;
// A shorter prefix may lack the fields that tell datagrams apart.
constexpr std::size_t kMinDistinctBytes = 64;
constexpr std::size_t kMaxStoredBytes = std::size_t{128} << 10;

}  // namespace

bool FragmentReassembler::continues_packet(const IpPayload& fragment) const {
  return current_index_ && packets_[*current_index_].matches_fragment(fragment);
}

bool FragmentReassembler::add_fragment(const IpPayload& fragment) {
  ++fragment_count_;
  const auto newest = std::find_if(packets_.rbegin(), packets_.rend(), [&](const Packet& other) {
    return other.matches_fragment(fragment);
  });
  if (newest != packets_.rend()) {
    current_index_ = static_cast<std::size_t>(packets_.rend() - newest) - 1;
  } else {
    while (!packets_.empty() &&
           fragment_count_ - packets_.front().first_fragment_index >= kMaxFragmentDistance) {
      packets_.pop_front();
    }
    current_index_ = packets_.size();
    packets_.push_back({std::string(as_string_view(fragment.addresses)), fragment.protocol,
                        fragment.fragment_id, fragment_count_});
  }
  Packet& packet = packets_[*current_index_];
  const std::pair range(fragment.fragment_offset, fragment.fragment_offset + fragment.bytes.size());
  if (!std::ranges::binary_search(packet.ranges, range)) {
    packet.bytes.resize(std::max(packet.bytes.size(), range.second));
    std::ranges::copy(fragment.bytes, packet.bytes.data() + range.first);
    packet.ranges.insert(std::ranges::upper_bound(packet.ranges, range), range);
  }
  if (!fragment.has_more_fragments) {
    packet.total_bytes = fragment.fragment_offset + fragment.wire_bytes;
  }
  return packet.is_complete();
}

std::optional<FragmentReassembler::Prefix> FragmentReassembler::take_prefix() {
  if (!current_index_) {
    return std::nullopt;
  }
  Packet& packet = packets_[*std::exchange(current_index_, std::nullopt)];
  const ByteSpan bytes = ByteSpan(packet.bytes).first(packet.count_leading_bytes());
  // Another relay or interface may have delivered the same leading fragments. The caller
  // recognizes a copy of the whole packet.
  for (const auto& [begin, end] : packet.ranges) {
    if (end > packet.taken_bytes && end >= kMinDistinctBytes && end <= bytes.size() &&
        end != packet.total_bytes &&
        prefixes_.record_datagram(bytes.first(end).subspan(kUdpHeaderBytes), true, 0)) {
      packet.taken_bytes = end;
    }
  }
  if (bytes.size() <= packet.taken_bytes) {
    return std::nullopt;
  }
  return Prefix{{.addresses = as_byte_span(packet.addresses),
                 .protocol = packet.protocol,
                 .bytes = bytes,
                 .wire_bytes = bytes.size()},
                std::exchange(packet.taken_bytes, bytes.size()),
                packet.is_complete()};
}

void FragmentReassembler::write_to(SnapshotWriter& writer, std::size_t recent_count) const {
  std::size_t begin = packets_.size();
  for (std::size_t byte_count = 0; begin > 0; --begin) {
    const Packet& packet = packets_[begin - 1];
    byte_count += packet.bytes.size() + 6 * packet.ranges.size();
    if (byte_count > kMaxStoredBytes) {
      break;
    }
  }
  writer(fragment_count_,
         current_index_ && *current_index_ >= begin ? std::optional(*current_index_ - begin)
                                                    : std::nullopt,
         packets_ | std::views::drop(begin));
  prefixes_.write_to(writer, recent_count, std::array<std::size_t, 1>{0});
}

void FragmentReassembler::read_from(SnapshotReader& reader) {
  reader(fragment_count_, current_index_, packets_);
  prefixes_.read_from(reader, 1);
  reader.require_condition(!current_index_ || *current_index_ < packets_.size());
  for (const Packet& packet : packets_) {
    reader.require_condition((packet.addresses.size() == 8 || packet.addresses.size() == 32) &&
                             !packet.ranges.empty() && std::ranges::is_sorted(packet.ranges) &&
                             std::ranges::all_of(packet.ranges, [&](const auto& range) {
                               return range.first <= range.second &&
                                      range.second <= packet.bytes.size();
                             }));
  }
}

std::size_t FragmentReassembler::Packet::count_leading_bytes() const {
  std::size_t count = 0;
  for (const auto& [begin, end] : ranges) {
    count = begin <= count ? std::max(count, end) : count;
  }
  return count;
}

bool FragmentReassembler::Packet::is_complete() const {
  return count_leading_bytes() >= total_bytes.value_or(SIZE_MAX);
}

bool FragmentReassembler::Packet::matches_fragment(const IpPayload& fragment) const {
  if (id != fragment.fragment_id || protocol != fragment.protocol ||
      addresses != as_string_view(fragment.addresses)) {
    return false;
  }
  const std::pair range(fragment.fragment_offset, fragment.fragment_offset + fragment.bytes.size());
  return std::ranges::binary_search(ranges, range)
             ? std::ranges::equal(ByteSpan(bytes).subspan(range.first, fragment.bytes.size()),
                                  fragment.bytes)
             : !is_complete();
}

}  // namespace trafmat
