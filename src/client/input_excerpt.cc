#include "client/input_excerpt.h"

#include <algorithm>

#include "client/input_aliases.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxComparedPacketCount = 1024;
// A converted copy can round its timestamps differently.
constexpr CaptureTime kMaxRoundingError = 1;
constexpr CaptureTime kMaxBurstStep = 100;
constexpr std::size_t kMinChangeCount = 8;

}  // namespace

void ExcerptDetector::add_packets(std::span<const PacketHeader> headers,
                                  std::span<const CaptureTime> timestamps) {
  for (std::size_t index = 0;
       index < timestamps.size() && packets_.size() < kMaxComparedPacketCount; ++index) {
    packets_.emplace(timestamps[index], headers[index]);
  }
}

bool ExcerptDetector::has_diverse_packets() const {
  // A burst of one link has the same packet in every microsecond.
  std::size_t change_count = 0;
  for (auto packet = packets_.begin(), previous = packet; packet != packets_.end();
       previous = packet++) {
    const CaptureTime step = packet->first - previous->first;
    change_count += step > (packet->second == previous->second ? kMaxBurstStep : 0) ? 1 : 0;
  }
  return change_count >= kMinChangeCount;
}

std::optional<double> ExcerptDetector::compute_shared_fraction(const Input& input,
                                                               const InputPosition& end,
                                                               const AnonymizationKey& key,
                                                               const StopFlag& stop) const {
  std::optional<std::string> path = find_origin_file(input, end.origin, false);
  path = path ? path : find_origin_file(input, end.origin, true);
  if (!path || packets_.empty()) {
    return std::nullopt;
  }
  const auto source = Input{.name = *path, .options = input.options}.open_source(
      stop, ChecksumOrder::kAfterHeaders);
  if (!source.ok()) {
    return std::nullopt;
  }
  std::multimap<CaptureTime, PacketHeader> absent_packets = packets_;
  InputCursor cursor(key);
  while (cursor.get_header_count() < end.header_count) {
    const Result<std::span<const PacketHeader>> headers = (*source)->read_headers();
    if (!headers.ok() || headers->empty() || (*source)->get_timestamps().empty()) {
      return std::nullopt;
    }
    const std::size_t count =
        std::min<std::uint64_t>(headers->size(), end.header_count - cursor.get_header_count());
    const std::span<const CaptureTime> timestamps = (*source)->get_timestamps().first(count);
    cursor.advance_past(headers->first(count), timestamps);
    for (std::size_t index = 0; index < count; ++index) {
      const CaptureTime time = timestamps[index];
      const auto last = absent_packets.upper_bound(time + kMaxRoundingError);
      const auto match =
          std::find_if(absent_packets.lower_bound(time - std::min(time, kMaxRoundingError)), last,
                       [&](const auto& packet) { return packet.second == (*headers)[index]; });
      if (match != last) {
        absent_packets.erase(match);
      }
    }
  }
  const InputPosition position = cursor.compute_position();
  if (!position.has_same_headers(end) || position.tail_digests != end.tail_digests) {
    return std::nullopt;
  }
  return 1 - (static_cast<double>(absent_packets.size()) / static_cast<double>(packets_.size()));
}

}  // namespace trafmat
