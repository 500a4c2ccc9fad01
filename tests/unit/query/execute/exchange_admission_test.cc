#include "query/execute/exchange_admission.h"

#include <gtest/gtest.h>

#include <array>

namespace trafmat {
namespace {

constexpr LargeExchange kPublisher{50 << 20};
constexpr LargeExchange kExclusivePublisher{180 << 20};
constexpr LargeExchange kAnalyst{50 << 20, true};
constexpr LargeExchange kExclusiveAnalyst{180 << 20, true};

TEST(ExchangeAdmissionTest, RoundWaitsForTwoOlderExchangesOrAnExclusiveOne) {
  for (const LargeExchange exchange : {kPublisher, kExclusivePublisher, kExclusiveAnalyst}) {
    EXPECT_TRUE(can_start_round(exchange, {}));
    EXPECT_TRUE(can_start_round(exchange, std::array{kAnalyst}));
    EXPECT_FALSE(can_start_round(exchange, std::array{kPublisher, kPublisher}));
    EXPECT_FALSE(can_start_round(exchange, std::array{kExclusivePublisher}));
  }
}

TEST(ExchangeAdmissionTest, OneAnalystAtATimeBypassesThePublishersExchanges) {
  EXPECT_TRUE(
      can_start_round(kAnalyst, std::array{kExclusivePublisher, kPublisher, kExclusiveAnalyst}));
  EXPECT_FALSE(can_start_round(kAnalyst, std::array{kPublisher, kAnalyst}));
  EXPECT_FALSE(can_start_round({100 << 20, true}, std::array{kExclusivePublisher}));
}

}  // namespace
}  // namespace trafmat
