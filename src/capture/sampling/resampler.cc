#include "capture/sampling/resampler.h"

#include <algorithm>
#include <utility>

namespace trafmat {

void Resampler::choose_rate(std::span<const std::uint32_t> rates, std::uint32_t earlier_rate) {
  if (!has_rate()) {
    rate_ = rates.empty() ? 1 : std::ranges::min(rates);
    rate_ = earlier_rate > 1 ? std::min(rate_, earlier_rate) : rate_;
  }
}

void Resampler::reset_rate(std::uint32_t rate) {
  statistics_.sampling_rate = get_statistics().sampling_rate;
  statistics_.loss = taken_loss_;
  wire_loss_ = {};
  rate_ = rate;
}

Resampler::Step Resampler::resample(std::span<const PacketHeader> headers,
                                    std::span<const std::uint32_t> rates, DetailSpan details) {
  choose_rate(rates);
  headers = headers.first(std::min(headers.size(), kMaxOutputCount));
  details = slice_details(details, 0, headers.size());
  if (rates.empty() && rate_ == 1 && !statistics_.is_sampled) {
    return {headers.size(), headers, details};
  }
  statistics_.is_sampled = true;
  if (rates.empty()
          ? rate_ == 1
          : std::ranges::count(rates.first(headers.size()), rate_) == std::ssize(headers)) {
    statistics_.represented_packet_count +=
        std::uint64_t{rate_} *
        static_cast<std::uint64_t>(std::ranges::count_if(
            headers, [](const PacketHeader& header) { return header.status == 0; }));
    return {headers.size(), headers, details};
  }
  output_.clear();
  output_details_.clear();
  std::size_t index = 0;
  for (; index < headers.size() && output_.size() + kMaxCopyCount <= kMaxOutputCount; ++index) {
    append_copies(headers[index], rates.empty() ? 1 : rates[index]);
    if (!details.empty()) {
      output_details_.resize(output_.size(), details[index]);
    }
  }
  return {index, output_, output_details_};
}

void Resampler::append_copies(const PacketHeader& header, std::uint32_t rate) {
  statistics_.represented_packet_count += header.status == 0 ? rate : 0;
  if (rate == rate_) {
    output_.push_back(header);
  } else if (rate > kMaxCopyCount * rate_) {
    wire_loss_.packet_count += rate;
  } else {
    ++(rate < rate_ ? statistics_.thinned_sample_count : statistics_.repeated_sample_count);
    // A counter instead of a random draw would alias with periodic traffic.
    output_.insert(output_.end(), (rate + (random_() % rate_)) / rate_, header);
  }
}

PacketLoss Resampler::take_loss() {
  const PacketLoss total = get_statistics().loss;
  return total - std::exchange(taken_loss_, total);
}

ResamplingStatistics Resampler::get_statistics() const {
  ResamplingStatistics statistics = statistics_;
  statistics.sampling_rate = has_rate() ? rate_ : statistics_.sampling_rate;
  PacketLoss loss = wire_loss_;
  loss.packet_count = (loss.packet_count + get_rate() - 1) / get_rate();
  statistics.loss += loss;
  return statistics;
}

}  // namespace trafmat
