#include "simulation/collector_checker.h"

#include <algorithm>
#include <span>
#include <utility>

#include "capture/files/decompressor.h"

namespace trafmat::simulation {
namespace {

// Each file whose size is unknown adds 1 microsecond.
constexpr std::uint64_t kMaxUnmeasuredMicroseconds = 100;

}  // namespace

std::string format_stream_name(std::uint64_t stream_id) {
  return fmt::format("stream {}", stream_id % 1000);
}

std::size_t get_input_id(std::string_view name) {
  return std::hash<std::string_view>()(remove_compression_suffix(name));
}

PacketChecker::PacketChecker(Simulator& simulator, const Traffic& traffic)
    : simulator_(simulator), traffic_(traffic), packets_(traffic.get_packet_count()) {}

void PacketChecker::record_content(const std::string& name, OffsetRange packets) {
  if (packets.empty()) {
    return;
  }
  std::vector<OffsetRange>& contents = contents_[std::string(remove_compression_suffix(name))];
  const auto content = std::ranges::find(contents, packets.begin, &OffsetRange::begin);
  if (content == contents.end()) {
    contents.push_back(packets);
  } else {
    content->end = std::max(content->end, packets.end);
  }
}

void PacketChecker::require_packets(OffsetRange packets) {
  for (PacketIndex index = packets.begin; index < packets.end; ++index) {
    packets_[index].is_required = true;
  }
}

void PacketChecker::require_stream(std::uint64_t stream_id, OffsetRange packets,
                                   PacketIndex spooled_end) {
  streams_[stream_id] = packets;
  require_packets({packets.begin, spooled_end});
}

void PacketChecker::record_stream_copy(std::uint64_t stream_id, PacketIndex end) {
  simulator_.count_situation("stream closed by a copy");
  copy_ends_[stream_id] = std::max(copy_ends_[stream_id], end);
}

void PacketChecker::record_refusal() {
  simulator_.count_situation("refusal");
  has_refusal_ = true;
}

void PacketChecker::record_harmful_fault(std::string_view cause) {
  simulator_.count_situation(cause);
  if (!std::exchange(has_harmful_fault_, true)) {
    simulator_.trace_event("first harmful fault: {}", cause);
  }
}

void PacketChecker::record_frame(const wire::FrameAnnotations& annotations,
                                 const FrameContent& content) {
  for (const std::string& input : content.lost_inputs) {
    const std::string name(remove_compression_suffix(input));
    simulator_.trace_event("feed: unknown loss of {}", name);
    simulator_.count_situation("unknown loss");
    unused_losses_.push_back({name, contents_[name].size()});
  }
  for (const auto& [index, duration] : content.lost_unobserved_times) {
    cover_unobserved_time(index, duration);
  }
  auto event = annotations.losses().begin();
  for (std::size_t offset = 0; offset <= content.packets.size(); ++offset) {
    for (; event != annotations.losses().end() && event->valid_offset() == offset; ++event) {
      const std::uint64_t duration = event->unobserved_microseconds();
      unobserved_microseconds_ += allows_long_pauses_ && duration > 100'000 ? 0 : duration;
      trailing_unobserved_microseconds_ += duration;
      drop_count_ += event->packet_count();
    }
    if (offset < content.packets.size()) {
      count_packet(content.packets[offset]);
    }
  }
}

void PacketChecker::count_packet(const SentPacket& packet) {
  if (const std::uint64_t duration = std::exchange(trailing_unobserved_microseconds_, 0)) {
    simulator_.trace_event("feed: {} us are unobserved before packet {}", duration, packet.index);
    cover_unobserved_time(packet.index, duration);
  }
  PacketState& state = packets_[packet.index];
  first_packet_ = first_packet_.value_or(packet.index);
  state.input_id = packet.input_id;
  state.has_unstated_start |= packet.has_unstated_start;
  if (++state.count > 1) {
    simulator_.check_condition(packet.is_ambiguous, "packet {} is counted twice", packet.index);
    simulator_.count_situation("ambiguous duplicate");
  }
}

void PacketChecker::cover_unobserved_time(PacketIndex next_index, std::uint64_t duration) {
  if (traffic_.get_config().is_hdr) {
    // The duration is that between two reads, so only its position is checked.
    for (PacketIndex index = next_index; index != 0 && packets_[index - 1].count == 0;) {
      packets_[--index].is_covered = true;
    }
    // New files are sent by name, which is not the order of the traffic where a ring wraps.
    auto queued = std::find(queued_packets_.rbegin(), queued_packets_.rend(), next_index);
    for (; queued != queued_packets_.rend() && packets_[*queued].count == 0; ++queued) {
      packets_[*queued].is_covered |= *queued != next_index;
    }
    return;
  }
  // The collector measures up to the least time of a batch, and from the greatest one before it.
  const std::uint64_t reordering = traffic_.get_config().max_reordering_microseconds;
  const CaptureTime end = traffic_.get_packet(next_index).time + reordering;
  const CaptureTime begin = end - duration - (3 * reordering);
  const std::uint64_t margin = (2 * reordering) + kMaxUnmeasuredMicroseconds;
  for (PacketIndex index = 0; index < packets_.size(); ++index) {
    const CaptureTime time = traffic_.get_packet(index).time;
    packets_[index].is_covered |= begin <= time && time <= end;
    packets_[index].is_unobserved |= begin + margin < time && time + margin < end;
  }
}

bool PacketChecker::are_counted(OffsetRange packets) const {
  return std::ranges::all_of(std::span(packets_).subspan(packets.begin, packets.size()),
                             [](const PacketState& state) { return state.count != 0; });
}

bool PacketChecker::is_collected(OffsetRange packets) const {
  return packets.empty() ||
         are_counted({packets.begin, std::min(packets.end + 1, packets_.size())});
}

void PacketChecker::check_drops() {
  std::uint64_t expected_count = 0;
  for (PacketIndex index = 0; index < packets_.size(); ++index) {
    expected_count += packets_[index].count * traffic_.get_packet(index).drop_count;
  }
  simulator_.check_condition(
      drop_count_ == expected_count || (has_harmful_fault_ && drop_count_ < expected_count),
      "the feed states {} drops instead of {}", drop_count_, expected_count);
}

void PacketChecker::apply_continuity() {
  // Whether the next counted packet, in the order of either arrival or time, has_unstated_start.
  bool is_unstated = !requires_remaining_packets_;
  CaptureTime unstated_time = UINT64_MAX;
  for (PacketIndex index = packets_.size(); index-- > first_packet_.value_or(0);) {
    PacketState& state = packets_[index];
    const CaptureTime time = traffic_.get_packet(index).time;
    if (state.has_unstated_start) {
      unstated_time = std::min(unstated_time, time);
    }
    is_unstated = state.count != 0 ? unstated_time <= time : is_unstated;
    state.is_required |= !is_unstated;
  }
}

bool PacketChecker::is_undecidable(PacketIndex index) const {
  const Traffic::Packet& packet = traffic_.get_packet(index);
  const bool has_twin = std::ranges::any_of(single_packets_, [&](PacketIndex other) {
    return other != index && packets_[other].count != 0 &&
           traffic_.get_packet(other).time == packet.time &&
           traffic_.get_packet(other).header == packet.header;
  });
  if (has_twin) {
    simulator_.count_situation("twin of an input of one packet");
  }
  return has_twin;
}

bool PacketChecker::use_unknown_loss(PacketIndex index) {
  for (auto loss = unused_losses_.begin(); loss != unused_losses_.end(); ++loss) {
    for (const OffsetRange content : std::span(contents_[loss->input]).first(loss->content_count)) {
      if (content.contains(index)) {
        for (; index < std::min(content.end, packets_.size()) &&
               packets_[index].input_id != get_input_id(loss->input);
             ++index) {
          packets_[index].is_covered = true;
        }
        unused_losses_.erase(loss);
        return true;
      }
    }
  }
  return false;
}

void PacketChecker::check_accounting() {
  check_drops();
  apply_continuity();
  for (const auto& [stream_id, packets] : streams_) {
    const auto copy_end = copy_ends_.find(stream_id);
    require_packets({packets.begin, copy_end == copy_ends_.end()
                                        ? packets.end
                                        : std::min(packets.end, copy_end->second)});
  }
  if (!has_harmful_fault_) {
    simulator_.count_situation("no harmful fault");
    simulator_.check_condition(unused_losses_.empty(), "false loss of {}",
                               unused_losses_.empty() ? "" : unused_losses_.front().input);
    simulator_.check_condition(!has_refusal_, "false refusal");
    simulator_.check_condition(
        allows_unobserved_pauses_ || unobserved_microseconds_ < kMicrosecondsPerSecond,
        "false unobserved time of {} us", unobserved_microseconds_);
  }
  // A sequence of n identical packets has a cut whose sides share w = n / 2, and the limit is 2w
  // + 1.
  const std::uint64_t max_duplicate_count =
      has_harmful_fault_ || allows_duplicates_
          ? (traffic_.get_max_identical_count() + 1) *
                (traffic_.get_config().has_two_interfaces ? 2 : 1)
          : 0;
  std::uint64_t duplicate_count = 0;
  for (PacketIndex index = 0; index < packets_.size(); ++index) {
    const PacketState& state = packets_[index];
    const bool has_same_input = index != 0 && packets_[index - 1].input_id == state.input_id;
    duplicate_count = state.count <= 1 ? 0 : has_same_input ? duplicate_count + 1 : 1;
    simulator_.check_condition(duplicate_count <= max_duplicate_count,
                               "packet {} is one of {} ambiguous duplicates", index,
                               duplicate_count);
    simulator_.check_condition(has_harmful_fault_ || allows_late_packets_ || !state.is_unobserved,
                               "false unobserved time around packet {}", index);
    simulator_.check_condition(index < recovery_end_ || state.count != 0,
                               "packet {} is missing long after the last fault", index);
    if (state.is_required && state.count == 0 && !is_undecidable(index) &&
        !(has_harmful_fault_ && (state.is_covered || use_unknown_loss(index)))) {
      const auto next = std::find_if(packets_.begin() + static_cast<std::ptrdiff_t>(index),
                                     packets_.end(), [](const auto& other) { return other.count; });
      simulator_.check_condition(false, "packets [{}, {}) are missing silently", index,
                                 next - packets_.begin());
      return;
    }
  }
}

}  // namespace trafmat::simulation
