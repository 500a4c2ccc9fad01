#include "common/peer_health.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr NodeId kPeer = 7;

class PeerHealthTest : public testing::Test {
 protected:
  [[nodiscard]] PeerState get_state(PeerService service = PeerService::kShard) const {
    return health_.get_state(kPeer, service, now_);
  }

  void record_call(CallOutcome outcome) {
    health_.record_call_start(kPeer);
    health_.record_call_end(kPeer, outcome, now_);
  }

  void answer_probe(Duration round_trip_time) {
    now_ += seconds(1);
    ASSERT_TRUE(health_.try_start_probe(kPeer, now_));
    record_call(CallOutcome::kResponse);
    health_.finish_probe(kPeer, round_trip_time);
  }

  void recover_from_silence(NodeId node, Duration silence) {
    ASSERT_TRUE(health_.try_start_probe(node, now_));
    health_.add_silence(node, silence, now_);
    health_.record_call_start(node);
    health_.record_call_end(node, CallOutcome::kResponse, now_);
    health_.finish_probe(node, silence);
  }

  Metrics metrics_;
  bool is_saturated_ = false;
  PeerHealth health_{metrics_, [this] { return is_saturated_; }};
  TimePoint now_ = TimePoint() + seconds(1);
};

TEST_F(PeerHealthTest, ProbesOfAllPeersAreLimitedTo125PerSecond) {
  int probe_count = 0;
  for (const TimePoint end_time = now_ + seconds(32); now_ < end_time; now_ += kPeerCheckInterval) {
    for (NodeId node = 0; node < 400; ++node) {
      if (health_.try_start_probe(node, now_, 400)) {
        ++probe_count;
        health_.finish_probe(node, Duration::zero());
      }
    }
  }
  EXPECT_EQ(probe_count, 4000);
}

TEST_F(PeerHealthTest, SilenceEscalatesUntilAnyResponse) {
  EXPECT_EQ(get_state(), PeerState::kHealthy);
  health_.add_silence(kPeer, PeerHealth::kSuspicionSilence, now_);
  EXPECT_EQ(get_state(), PeerState::kSuspected);
  health_.add_silence(kPeer, PeerHealth::kFailureSilence, now_);
  EXPECT_EQ(get_state(PeerService::kPartRead), PeerState::kFailed);
  record_call(CallOutcome::kResponse);
  EXPECT_EQ(get_state(), PeerState::kHealthy);
}

TEST_F(PeerHealthTest, RecoveredSilenceOfAnyPeerRaisesBothLimitsForAWhile) {
  recover_from_silence(kPeer + 1, milliseconds(300));
  health_.add_silence(kPeer, milliseconds(599), now_);
  EXPECT_EQ(get_state(), PeerState::kHealthy);
  health_.add_silence(kPeer, milliseconds(600), now_);
  EXPECT_EQ(get_state(), PeerState::kSuspected);
  health_.add_silence(kPeer, milliseconds(1), now_);
  EXPECT_EQ(get_state(), PeerState::kFailed);

  now_ += seconds(30);
  record_call(CallOutcome::kResponse);
  health_.add_silence(kPeer, PeerHealth::kSuspicionSilence, now_);
  EXPECT_EQ(get_state(), PeerState::kSuspected);
}

TEST_F(PeerHealthTest, EndOfALongPauseRaisesNoLimit) {
  recover_from_silence(kPeer + 1, seconds(2));
  health_.add_silence(kPeer, PeerHealth::kSuspicionSilence, now_);
  EXPECT_EQ(get_state(), PeerState::kSuspected);
}

TEST_F(PeerHealthTest, SaturatedProcessRepeatsReadsOnlyForAFailedPeer) {
  is_saturated_ = true;
  health_.add_silence(kPeer, PeerHealth::kSuspicionSilence, now_);
  EXPECT_EQ(get_state(PeerService::kShard), PeerState::kHealthy);
  EXPECT_EQ(get_state(PeerService::kCoordination), PeerState::kHealthy);
  EXPECT_EQ(get_state(PeerService::kPartWrite), PeerState::kSuspected);
  health_.add_silence(kPeer, PeerHealth::kFailureSilence, now_);
  EXPECT_EQ(get_state(PeerService::kShard), PeerState::kFailed);
}

TEST_F(PeerHealthTest, SilenceExpiresOnceNoProbeWaits) {
  health_.add_silence(kPeer, PeerHealth::kFailureSilence, now_);
  now_ += PeerHealth::kConnectionFailurePeriod;
  EXPECT_EQ(get_state(), PeerState::kHealthy);
  ASSERT_TRUE(health_.try_start_probe(kPeer, now_));
  health_.add_silence(kPeer, kPeerCheckInterval, now_);
  EXPECT_EQ(get_state(), PeerState::kHealthy);
}

TEST_F(PeerHealthTest, PauseOfTheObserverIsNoSilence) {
  health_.record_call_start(kPeer);
  ASSERT_TRUE(health_.try_start_probe(kPeer, now_));
  now_ += seconds(10);
  health_.add_silence(kPeer, kPeerCheckInterval, now_);
  EXPECT_EQ(get_state(), PeerState::kHealthy);
  EXPECT_EQ(health_.get_statistics(kPeer).pending_call_count, 1U);
}

TEST_F(PeerHealthTest, PeerIsProbedOnceAndOnlyWithoutRecentResponses) {
  record_call(CallOutcome::kResponse);
  EXPECT_FALSE(health_.try_start_probe(kPeer, now_));
  now_ += seconds(1);
  EXPECT_TRUE(health_.try_start_probe(kPeer, now_));
  EXPECT_FALSE(health_.try_start_probe(kPeer, now_ + seconds(1)));
}

TEST_F(PeerHealthTest, DistantPeerIsAllowedMoreSilence) {
  for (int probe_count = 0; probe_count < 20; ++probe_count) {
    answer_probe(milliseconds(200));
  }
  health_.add_silence(kPeer, milliseconds(400), now_);
  EXPECT_EQ(get_state(), PeerState::kHealthy);
}

TEST_F(PeerHealthTest, OneLongPauseBarelyExtendsTheNextDetection) {
  answer_probe(seconds(3));
  health_.add_silence(kPeer, 2 * PeerHealth::kSuspicionSilence, now_);
  EXPECT_EQ(get_state(), PeerState::kSuspected);
}

TEST_F(PeerHealthTest, ConnectionFailureExpiresAndTimeoutIsNoFailure) {
  record_call(CallOutcome::kTimeout);
  EXPECT_EQ(get_state(), PeerState::kHealthy);
  record_call(CallOutcome::kConnectionFailure);
  EXPECT_EQ(get_state(), PeerState::kFailed);
  now_ += PeerHealth::kConnectionFailurePeriod;
  EXPECT_EQ(get_state(), PeerState::kHealthy);
  EXPECT_EQ(health_.get_statistics(kPeer).error_count, 2U);
}

TEST_F(PeerHealthTest, AvoidanceAppliesToOneService) {
  health_.avoid_peer(kPeer, PeerService::kPartWrite, now_ + seconds(1));
  EXPECT_EQ(get_state(PeerService::kPartWrite), PeerState::kSuspected);
  EXPECT_EQ(get_state(PeerService::kShard), PeerState::kHealthy);
  now_ += seconds(1);
  EXPECT_EQ(get_state(PeerService::kPartWrite), PeerState::kHealthy);
}

TEST_F(PeerHealthTest, BackoffDoublesUpToItsLimitUntilThePeerIsRestored) {
  for (const int expected_seconds : {1, 2, 3, 3}) {
    health_.back_off_peer(kPeer, PeerService::kShard, now_, seconds(1), seconds(3));
    now_ += seconds(expected_seconds) - milliseconds(1);
    EXPECT_EQ(get_state(), PeerState::kSuspected);
    now_ += milliseconds(1);
    EXPECT_EQ(get_state(), PeerState::kHealthy);
  }
  health_.restore_peer(kPeer, PeerService::kShard);
  health_.back_off_peer(kPeer, PeerService::kShard, now_, seconds(1), seconds(3));
  now_ += seconds(1);
  EXPECT_EQ(get_state(), PeerState::kHealthy);
}

TEST_F(PeerHealthTest, PeerIsAvoidedWhileTwoOfItsLastFourCallsWereLate) {
  const auto record_calls = [&](std::initializer_list<bool> are_late) {
    for (const bool is_late : are_late) {
      health_.record_lateness(kPeer, PeerService::kShard, is_late, now_);
    }
    int second_count = 0;
    for (; health_.is_avoided(kPeer, PeerService::kShard, now_); now_ += seconds(1)) {
      ++second_count;
    }
    return second_count;
  };
  is_saturated_ = true;
  EXPECT_EQ(record_calls({true, false, false, false, true}), 0);
  EXPECT_EQ(record_calls({false, true, true, true}), 1);
  EXPECT_EQ(record_calls({true}), 2);
  EXPECT_EQ(record_calls({true}), 4);
  EXPECT_EQ(record_calls({true}), 4);
  EXPECT_EQ(record_calls({false, false, false, false, true, true}), 1);
}

TEST_F(PeerHealthTest, PeerIsSuspectedUntilItsLastOverdueCallEnds) {
  health_.add_overdue_call(kPeer, PeerService::kShard, now_);
  health_.add_overdue_call(kPeer, PeerService::kShard, now_ + seconds(1));
  health_.remove_overdue_call(kPeer, PeerService::kShard);
  EXPECT_EQ(get_state(), PeerState::kSuspected);
  EXPECT_EQ(health_.find_overdue_time(kPeer, PeerService::kShard), now_);
  health_.remove_overdue_call(kPeer, PeerService::kShard);
  EXPECT_EQ(get_state(), PeerState::kHealthy);
}

TEST(RetryBudgetTest, WastedCallsAreAFractionOfTheUsefulOnes) {
  Metrics metrics;
  RetryBudget budget({.tokens_per_success = 0.125, .max_token_count = 4}, metrics, "test");
  budget.record_success(1000);
  int spent_count = 0;
  for (int call_count = 0; call_count < 800; ++call_count) {
    spent_count += budget.try_spend() ? 1 : 0;
    budget.record_success();
  }
  EXPECT_EQ(spent_count, 4 + 99);
}

TEST(RetryBudgetTest, CallThatExceedsTheBucketNeedsAFullOneAndLeavesADebt) {
  Metrics metrics;
  RetryBudget budget({.tokens_per_success = 1, .max_token_count = 4}, metrics, "test");
  EXPECT_TRUE(budget.try_spend(10));
  budget.record_success(6);
  EXPECT_FALSE(budget.try_spend());
  budget.record_success(3);
  EXPECT_FALSE(budget.try_spend(10));
  EXPECT_TRUE(budget.try_spend(3));
}

TEST(RetryBudgetTest, RefundedCallsAreLimitedOnlyInTheirConcurrency) {
  Metrics metrics;
  RetryBudget budget({.tokens_per_success = 0, .max_token_count = 1}, metrics, "test");
  for (int call_count = 0; call_count < 10; ++call_count) {
    EXPECT_TRUE(budget.try_spend());
    EXPECT_FALSE(budget.try_spend());
    budget.refund();
  }
}

}  // namespace
}  // namespace trafmat
