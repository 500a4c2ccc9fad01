#include "query/volume/candidate_sum.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "support/attack_volume.h"

namespace trafmat {
namespace {

TEST(CandidateSumTest, BoundsHoldForEveryKey) {
  std::mt19937_64 random(1);
  for (const std::size_t marginal_count : {1, 7, 250}) {
    CandidateSum sum;
    std::map<std::uint64_t, std::uint64_t> values;
    for (std::size_t index = 0; index < marginal_count; ++index) {
      std::vector<VolumeEntry> entries(index % 2 == 0 ? 6000 : 1000);
      for (VolumeEntry& entry : entries) {
        const auto destination = static_cast<std::uint32_t>(random() >> 44 >> random() % 16);
        entry = {make_link_key(random(), destination), 0, 1, 1 + (random() % 1500)};
        values[destination] += entry.byte_count;
      }
      const auto marginals = compute_marginals(reference::make_volume_layer(entries)->get_volume(),
                                               {.weight = Weight::kBytes},
                                               std::array{Dimension::kDestination}, nullptr);
      sum.add_marginal(*marginals.value().front(), Marginal::kCachedCandidateCount);
    }
    const CandidateSum::Message message = sum.make_message(Marginal::kCachedCandidateCount);
    EXPECT_GE(message.keys_size(), 100);
    for (int index = 0; index < message.keys_size(); ++index) {
      const std::uint64_t value = values.extract(message.keys(index)).mapped();
      EXPECT_LE(message.lower_bounds(index), value);
      EXPECT_LE(value, message.bound() + message.excesses(index));
    }
    for (const auto& [key, value] : values) {
      ASSERT_LE(value, message.bound()) << key;
    }
  }
}

}  // namespace
}  // namespace trafmat
