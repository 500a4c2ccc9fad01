#include "capture/sampling/resampler.h"

#include <gtest/gtest.h>

#include <map>

namespace trafmat {
namespace {

struct Samples {
  void add(std::uint32_t source, std::uint32_t rate, std::size_t count) {
    headers.insert(headers.end(), count, {source, 1, 0});
    rates.insert(rates.end(), count, rate);
  }

  // Returns the number of output headers by source.
  std::map<std::uint32_t, std::uint64_t> count_output(Resampler& resampler) const {
    std::map<std::uint32_t, std::uint64_t> counts;
    for (std::size_t offset = 0; offset < headers.size();) {
      const Resampler::Step step =
          resampler.resample(std::span(headers).subspan(offset), std::span(rates).subspan(offset));
      EXPECT_LE(step.headers.size(), Resampler::kMaxOutputCount);
      for (const PacketHeader& header : step.headers) {
        ++counts[std::uint32_t{header.source}];
      }
      offset += step.consumed_count;
    }
    return counts;
  }

  std::vector<PacketHeader> headers;
  std::vector<std::uint32_t> rates;
};

TEST(ResamplerTest, UnsampledHeadersAreNotCopied) {
  const std::vector<PacketHeader> headers(10);
  Resampler resampler;
  EXPECT_EQ(resampler.resample(headers, {}).headers.data(), headers.data());
  EXPECT_FALSE(resampler.get_statistics().is_sampled);
}

TEST(ResamplerTest, MultiplesOfTheLowestRateAreRepeatedExactly) {
  Samples samples;
  samples.add(1, 16384, 40'000);  // Exceeds one step.
  samples.add(2, 512, 120);
  Resampler resampler;
  EXPECT_EQ(samples.count_output(resampler),
            (std::map<std::uint32_t, std::uint64_t>{{1, 32 * 40'000}, {2, 120}}));
  EXPECT_EQ(resampler.get_statistics().sampling_rate, 512u);
  EXPECT_EQ(resampler.get_statistics().represented_packet_count, (16384u * 40'000) + (512 * 120));
}

TEST(ResamplerTest, PeriodicTrafficIsThinnedAndRepeatedWithoutBias) {
  Samples samples;
  for (int round = 0; round < 40'000; ++round) {
    samples.add(1, 50, 1);
    samples.add(2, 50, 1);
    samples.add(3, 250, 1);
  }
  Resampler resampler(100);
  auto counts = samples.count_output(resampler);
  // Each count has a standard deviation of 100.
  EXPECT_NEAR(counts[1], 20'000, 500);
  EXPECT_NEAR(counts[2], 20'000, 500);
  EXPECT_NEAR(counts[3], 100'000, 500);
  EXPECT_EQ(resampler.get_statistics().thinned_sample_count, 80'000u);
}

TEST(ResamplerTest, FeedKeepsItsRateUnlessTheInputIsFiner) {
  const auto choose_rate = [](std::vector<std::uint32_t> rates, std::uint32_t earlier_rate) {
    Resampler resampler;
    resampler.choose_rate(rates, earlier_rate);
    return resampler.get_statistics().sampling_rate;
  };
  EXPECT_EQ(choose_rate({4096}, 512), 512u);
  EXPECT_EQ(choose_rate({4096, 100}, 512), 100u);
  EXPECT_EQ(choose_rate({4096}, 1), 4096u);
  EXPECT_EQ(choose_rate({}, 512), 1u);
}

TEST(ResamplerTest, LossIsConvertedWithoutAccumulatingRoundingErrors) {
  Resampler resampler(100);
  PacketLoss total;
  for (int index = 0; index < 10; ++index) {
    resampler.add_loss({30, 1, 7});
    total += resampler.take_loss();
  }
  EXPECT_EQ(total, (PacketLoss{3, 10, 70}));
}

TEST(ResamplerTest, ResetConvertsOnlyLaterLossToTheNewRate) {
  Resampler resampler(100);
  resampler.add_loss({300});
  EXPECT_EQ(resampler.take_loss().packet_count, 3u);

  resampler.reset_rate(0);

  EXPECT_FALSE(resampler.has_unconverted_loss());
  resampler.add_loss({50});
  EXPECT_TRUE(resampler.has_unconverted_loss());
  resampler.choose_rate(std::vector<std::uint32_t>{10});
  EXPECT_EQ(resampler.take_loss().packet_count, 5u);
  EXPECT_EQ(resampler.get_statistics().loss.packet_count, 8u);
}

TEST(ResamplerTest, SampleWithAnExcessiveRateCountsAsLost) {
  Samples samples;
  samples.add(1, UINT32_MAX, 1);
  Resampler resampler(5);
  EXPECT_TRUE(samples.count_output(resampler).empty());
  EXPECT_EQ(resampler.take_loss().packet_count, UINT32_MAX / 5);
}

}  // namespace
}  // namespace trafmat
