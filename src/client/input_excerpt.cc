#include "client/input_excerpt.h"

#include <algorithm>
#include <set>

#include "client/input_aliases.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxComparedPacketCount = 1024;
constexpr CaptureTime kMaxBurstStep = 100;
constexpr std::size_t kMinChangeCount = 8;
constexpr std::size_t kMinBurstPacketCount = 32;
constexpr std::size_t kMinIrregularPacketCount = 16;
// Two interfaces can have some packets with the same link and timestamp.
constexpr double kMinExcerptFraction = 0.5;

using PacketMap = std::multimap<CaptureTime, PacketHeader>;

// Returns the earliest packet with `header` within `max_error` of `time`, or packets.end().
PacketMap::const_iterator find_packet(const PacketMap& packets, const PacketHeader& header,
                                      CaptureTime time, CaptureTime max_error) {
  const auto last = packets.upper_bound(time + max_error);
  const auto match = std::find_if(packets.lower_bound(time - std::min(time, max_error)), last,
                                  [&](const auto& packet) { return packet.second == header; });
  return match == last ? packets.end() : match;
}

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

bool ExcerptDetector::has_irregular_packets() const {
  std::set<std::string_view> links;
  std::set<CaptureTime> steps;
  for (auto packet = packets_.begin(), previous = packet; packet != packets_.end();
       previous = packet++) {
    links.emplace(reinterpret_cast<const char*>(&packet->second), sizeof(PacketHeader));
    steps.insert(packet->first - previous->first);
  }
  return packets_.size() >= kMinIrregularPacketCount &&
         std::max(links.size(), steps.size()) >= kMinChangeCount;
}

double ExcerptDetector::get_min_excerpt_fraction() const {
  // In a burst, most timestamps are within max_rounding_error_ of one of another interface.
  return packets_.size() >= kMinBurstPacketCount && !has_diverse_packets() ? 1
                                                                           : kMinExcerptFraction;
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
  // Counts the file's packets that can match, by timestamp and by the equal header in packets_.
  std::map<std::pair<CaptureTime, const PacketHeader*>, std::size_t> candidate_counts;
  InputCursor cursor(key);
  // Passes up to `count` headers to `visit`, and returns whether the file could be read.
  const auto visit_packets = [&](const std::vector<DecodingStep>& steps, std::uint64_t count,
                                 const auto& visit) {
    Input file{.name = *path, .options = input.options};
    file.options.earlier_steps = steps;
    const auto source = file.open_source(stop, ChecksumOrder::kAfterHeaders);
    while (source.ok() && count != 0) {
      const Result<std::span<const PacketHeader>> headers = (*source)->read_headers();
      if (!headers.ok() || headers->empty() || (*source)->get_timestamps().empty()) {
        return headers.ok() && headers->empty();
      }
      const std::size_t size = std::min<std::uint64_t>(headers->size(), count);
      visit(headers->first(size), (*source)->get_timestamps().first(size));
      count -= size;
    }
    return source.ok();
  };
  const auto count_candidates = [&](std::span<const PacketHeader> headers,
                                    std::span<const CaptureTime> timestamps) {
    for (std::size_t index = 0; index < headers.size(); ++index) {
      const auto match =
          find_packet(packets_, headers[index], timestamps[index], max_rounding_error_);
      if (match != packets_.end()) {
        ++candidate_counts[{timestamps[index], &match->second}];
      }
    }
  };
  // The digest needs the decoding of `end`, and the comparison needs that of `input`.
  const bool has_other_decoding =
      !end.decoding_steps.empty() && end.decoding_steps != input.options.list_steps();
  const auto advance_cursor = [&](std::span<const PacketHeader> headers,
                                  std::span<const CaptureTime> timestamps) {
    cursor.advance_past(headers, timestamps);
    if (!has_other_decoding) {
      count_candidates(headers, timestamps);
    }
  };
  if (!visit_packets(end.decoding_steps, end.header_count, advance_cursor) ||
      (has_other_decoding && !visit_packets({}, UINT64_MAX, count_candidates))) {
    return std::nullopt;
  }
  const InputPosition position = cursor.compute_position();
  if (!position.has_same_headers(end) || position.tail_digests != end.tail_digests) {
    return std::nullopt;
  }
  // A greedy matching is maximum in timestamp order, but not in the order of the file.
  PacketMap absent_packets = packets_;
  for (const auto& [packet, count] : candidate_counts) {
    for (std::size_t index = 0; index < count; ++index) {
      const auto match =
          find_packet(absent_packets, *packet.second, packet.first, max_rounding_error_);
      if (match == absent_packets.end()) {
        break;
      }
      absent_packets.erase(match);
    }
  }
  return 1 - (static_cast<double>(absent_packets.size()) / static_cast<double>(packets_.size()));
}

bool has_copied_packets(std::span<const PacketHeader> headers,
                        std::span<const CaptureTime> timestamps, const Input& input,
                        const InputPosition& end, const AnonymizationKey& key,
                        const StopFlag& stop) {
  ExcerptDetector detector(0);
  detector.add_packets(headers, timestamps);
  if (!detector.has_irregular_packets() ||
      detector.compute_shared_fraction(input, end, key, stop) != 1) {
    return false;
  }
  // A flood that has these packets by chance has most of them 1 microsecond later too.
  std::vector<CaptureTime> shifted_timestamps(timestamps.begin(), timestamps.end());
  for (CaptureTime& time : shifted_timestamps) {
    ++time;
  }
  ExcerptDetector shifted_detector(0);
  shifted_detector.add_packets(headers, shifted_timestamps);
  return shifted_detector.compute_shared_fraction(input, end, key, stop).value_or(0) <
         kMinExcerptFraction;
}

}  // namespace trafmat
