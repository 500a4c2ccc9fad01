#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>

namespace trafmat {

// The ports at which one switch samples the packets that enter.
class IngressPorts {
 public:
  // Whether the ingress samples of `port` have begun to replace the egress samples of its packets.
  [[nodiscard]] bool is_sampled(std::uint64_t port) const {
    return remaining_packets_.contains(port);
  }

  // Increases with each port that becomes is_sampled() or is_forwarding().
  [[nodiscard]] std::size_t count_known_ports() const {
    return remaining_packets_.size() + forwarding_ports_.size();
  }

  // For a sample whose input port is not is_sampled(). Returns whether it counts in any case: one
  // ingress sample is too few to stand for the other packets of its port.
  bool record_leading_sample(std::uint64_t port, bool is_ingress, std::uint64_t packet_hash) {
    const std::uint64_t key = packet_hash + port;
    if (is_ingress) {
      return std::ranges::find(egress_keys_, key) == egress_keys_.end() &&
             first_ingress_keys_.size() < kMaxPortCount &&
             first_ingress_keys_.emplace(port, key).second;
    }
    if (const auto first = first_ingress_keys_.find(port);
        first != first_ingress_keys_.end() && first->second == key) {
      return false;
    }
    if (egress_keys_.size() == kMaxEgressKeyCount) {
      egress_keys_.pop_front();
    }
    egress_keys_.push_back(key);
    return true;
  }

  // Returns whether the packets that an ingress sample stands for were counted by egress samples
  // from before the port was is_sampled().
  bool record_ingress(std::uint64_t port, std::uint32_t rate) {
    const std::uint64_t weight = std::max(rate, 1U);
    if (remaining_packets_.size() < kMaxPortCount || remaining_packets_.contains(port)) {
      remaining_packets_[port] = kMaxMissedSampleCount * weight;
    }
    const auto entry = counted_packets_.find(port);
    if (entry == counted_packets_.end()) [[likely]] {
      return false;
    }
    const bool is_counted =
        2 * entry->second >= weight && entry->second <= kMaxLeadingSampleCount * weight;
    entry->second -= std::min(entry->second, weight);
    if (!is_counted || entry->second == 0) {
      counted_packets_.erase(entry);
    }
    return is_counted;
  }

  // Returns whether the packets that an egress sample stands for were also sampled at `input_port`.
  bool record_egress(std::uint64_t input_port, std::uint32_t rate) {
    const auto entry = remaining_packets_.find(input_port);
    if (entry == remaining_packets_.end() &&
        (counted_packets_.size() < kMaxPortCount || counted_packets_.contains(input_port))) {
      counted_packets_[input_port] += std::max(rate, 1U);
    }
    if (entry == remaining_packets_.end() || entry->second == 0) {
      return false;
    }
    entry->second -= std::min<std::uint64_t>(entry->second, std::max(rate, 1U));
    return true;
  }

  // An egress sample without an input port is of the device's own packet, or of a forwarded one
  // whose input port the agent omits. The remaining functions are for those samples.
  [[nodiscard]] bool has_unknown_inputs() const { return has_unknown_inputs_; }
  [[nodiscard]] bool is_forwarding(std::uint64_t output_port) const {
    return forwarding_ports_.contains(output_port);
  }

  // Records that a packet which left through `output_port` has the addresses of an ingress sample.
  // Returns false if too many of that port's samples have counted to deduct them.
  bool add_forwarding_port(std::uint64_t output_port, std::uint32_t rate) {
    if (forwarding_ports_.size() >= kMaxPortCount ||
        !forwarding_ports_.insert(output_port).second) {
      return true;
    }
    const std::uint64_t weight = std::max(rate, 1U);
    remaining_packets_[kAnyPort] = kMaxMissedSampleCount * weight;
    const std::uint64_t counted_count = counted_packets_[kAnyPort + output_port];
    counted_packets_.erase(kAnyPort + output_port);
    return (counted_packets_[kAnyPort] += counted_count) <= kMaxLeadingSampleCount * weight;
  }

  // Adds the ports of another part of the same device.
  void merge_from(const IngressPorts& other) {
    remaining_packets_.insert(other.remaining_packets_.begin(), other.remaining_packets_.end());
    for (const auto& [port, count] : other.counted_packets_) {
      counted_packets_[port] += count;
    }
    first_ingress_keys_.insert(other.first_ingress_keys_.begin(), other.first_ingress_keys_.end());
    std::ranges::copy(other.egress_keys_, std::back_inserter(egress_keys_));
    egress_keys_.erase(egress_keys_.begin(),
                       egress_keys_.end() -
                           std::min<std::ptrdiff_t>(std::ssize(egress_keys_), kMaxEgressKeyCount));
    forwarding_ports_.insert(other.forwarding_ports_.begin(), other.forwarding_ports_.end());
    has_unknown_inputs_ |= other.has_unknown_inputs_;
  }

  // As record_egress() and record_ingress().
  bool record_unknown_input_egress(std::uint64_t output_port, std::uint32_t rate) {
    has_unknown_inputs_ = true;
    return record_egress(is_forwarding(output_port) ? kAnyPort : kAnyPort + output_port, rate);
  }
  bool record_any_ingress(std::uint32_t rate) {
    return !forwarding_ports_.empty() && record_ingress(kAnyPort, rate);
  }

  void visit_fields(auto& archive) {
    archive(remaining_packets_, counted_packets_, first_ingress_keys_, egress_keys_,
            forwarding_ports_, has_unknown_inputs_);
  }

 private:
  static constexpr std::size_t kMaxPortCount = std::size_t{1} << 14;
  // A port is no longer sampled once egress samples show that it should have sent this many. The
  // margin allows for multicast, which leaves through many ports.
  static constexpr std::uint64_t kMaxMissedSampleCount = 4096;
  // A port that should have sent more before its first one was not sampled from the start.
  static constexpr std::uint64_t kMaxLeadingSampleCount = 64;
  static constexpr std::size_t kMaxEgressKeyCount = 256;
  // Stands for all input ports. With an output port added, it stands for that port's packets.
  static constexpr std::uint64_t kAnyPort = std::uint64_t{1} << 63;

  boost::unordered_flat_map<std::uint64_t, std::uint64_t> remaining_packets_;  // By port.
  // By input port: those of its egress samples before it was is_sampled().
  boost::unordered_flat_map<std::uint64_t, std::uint64_t> counted_packets_;
  // A key of record_leading_sample() identifies a packet and its input port.
  boost::unordered_flat_map<std::uint64_t, std::uint64_t> first_ingress_keys_;  // By port.
  std::deque<std::uint64_t> egress_keys_;                                       // The newest ones.
  boost::unordered_flat_set<std::uint64_t> forwarding_ports_;
  bool has_unknown_inputs_ = false;
};

}  // namespace trafmat
