#include "common/fair_queue.h"

#include <gmock/gmock.h>

#include <map>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

using Client = std::pair<Priority, PrincipalId>;

class FairQueueTest : public testing::Test {
 protected:
  void add_client(Client client) { queue_.push_back(client.first, client.second, client); }

  // Every client always has one more item. Returns the milliseconds that each one gets.
  std::map<Client, int> serve_clients(int item_count,
                                      const std::map<PrincipalId, int>& costs = {}) {
    std::map<Client, int> totals;
    for (int index = 0; index < item_count; ++index) {
      const Client client = queue_.pop_item(now_).value();
      const int cost = costs.contains(client.second) ? costs.at(client.second) : 1;
      now_ += cost * 1ms;
      totals[client] += cost;
      queue_.charge_cost(client.first, client.second, cost, now_);
      add_client(client);
    }
    return totals;
  }

  FairQueue<Client> queue_{1};
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(FairQueueTest, BusyClassesShareByWeight) {
  const std::array priorities = {Priority::kIngest, Priority::kMerge, Priority::kQuery,
                                 Priority::kBackgroundQuery};
  for (const Priority priority : priorities) {
    add_client({priority, 1});
  }
  auto totals = serve_clients(6500);
  for (const Priority priority : priorities) {
    EXPECT_NEAR((totals[{priority, 1}]),
                100 * FairQueue<Client>::kClassWeights[get_class_index(priority)], 2);
  }
}

TEST_F(FairQueueTest, RebuildKeepsItsShareBesideManyAnalysts) {
  for (PrincipalId principal = 1; principal <= 300; ++principal) {
    add_client({Priority::kQuery, principal});
  }
  add_client({Priority::kQuery, kRebuildPrincipal});
  EXPECT_NEAR((serve_clients(2000)[{Priority::kQuery, kRebuildPrincipal}]), 1000, 2);
}

TEST_F(FairQueueTest, IdleClassSavesNoCredit) {
  add_client({Priority::kMerge, 1});
  add_client({Priority::kMerge, 2});
  serve_clients(10000);
  add_client({Priority::kQuery, 1});
  EXPECT_NEAR((serve_clients(230)[{Priority::kQuery, 1}]), 30, 2);
}

TEST_F(FairQueueTest, PrincipalsShareTimeWhateverTheirItemsCost) {
  add_client({Priority::kQuery, 1});
  add_client({Priority::kQuery, 2});
  auto totals = serve_clients(22000, {{2, 10}});
  EXPECT_NEAR((totals[{Priority::kQuery, 1}]), (totals[{Priority::kQuery, 2}]), 400);
}

TEST_F(FairQueueTest, OccasionalPrincipalOvertakesCostlyLoops) {
  for (PrincipalId principal = 1; principal <= 10; ++principal) {
    add_client({Priority::kQuery, principal});
  }
  serve_clients(10000);
  add_client({Priority::kQuery, 11});
  EXPECT_EQ((serve_clients(200)[{Priority::kQuery, 11}]), 200);
}

TEST_F(FairQueueTest, ItemsOfAPrincipalKeepTheirOrder) {
  FairQueue<int> queue(1);
  queue.push_back(Priority::kQuery, 1, 1);
  queue.push_back(Priority::kQuery, 1, 2);
  queue.push_front(Priority::kUrgentQuery, 1, 0);
  queue.push_back(Priority::kBackgroundQuery, 1, 3);
  for (const int expected : {0, 1, 2}) {
    EXPECT_EQ(queue.pop_item(now_, Priority::kQuery), expected);
  }
  EXPECT_EQ(queue.pop_item(now_, Priority::kQuery), std::nullopt);
  EXPECT_EQ(queue.pop_item(now_), 3);
  EXPECT_TRUE(queue.empty());
}

}  // namespace
}  // namespace trafmat
