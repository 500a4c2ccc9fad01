#include "query/admission_queue.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>

namespace trafmat {
namespace {

using testing::ElementsAre;

// Drives a queue on the test's thread and records the outcomes in order.
class QueueDriver {
 public:
  explicit QueueDriver(AdmissionConfig config) : queue(config) {}

  void request_slot(const std::string& analyst, std::uint64_t cost = 100) {
    spawn_task(loop.get_executor(), [this, analyst, cost]() -> Task<> {
      const Status status = co_await queue.acquire_slot(analyst, cost);
      (status ? granted : refused).push_back(analyst);
    });
    run_ready_handlers();
  }

  void release_slot(const std::string& analyst) {
    queue.release_slot(analyst);
    run_ready_handlers();
  }

  void run_ready_handlers() {
    loop.restart();
    loop.poll();
  }

  AdmissionQueue queue;
  asio::io_context loop;
  std::vector<std::string> granted;
  std::vector<std::string> refused;
};

constexpr Duration kLongTimeout = std::chrono::hours(1);

TEST(AdmissionQueueTest, NewAnalystOvertakesTheBacklogOfAnother) {
  QueueDriver driver({.max_running_count = 1, .queue_timeout = kLongTimeout});
  for (const char* analyst : {"heavy", "heavy", "heavy", "light"}) {
    driver.request_slot(analyst);
  }
  driver.release_slot("heavy");
  EXPECT_THAT(driver.granted, ElementsAre("heavy", "light"));
}

TEST(AdmissionQueueTest, AnalystsGetEqualCost) {
  QueueDriver driver({.max_running_count = 1, .queue_timeout = kLongTimeout});
  for (int index = 0; index < 50; ++index) {
    driver.request_slot("large", 1000);
    driver.request_slot("small", 100);
  }
  while (driver.granted.size() < 44) {
    driver.release_slot(driver.granted.back());
  }
  EXPECT_NEAR(std::ranges::count(driver.granted, "large"), 4, 1);
}

TEST(AdmissionQueueTest, ExtraSlotsAdmitWaitersUntilTheyExpire) {
  QueueDriver driver({.max_running_count = 1, .queue_timeout = kLongTimeout});
  for (const char* analyst : {"a", "b", "c", "d"}) {
    driver.request_slot(analyst);
  }
  driver.queue.add_slots_until(TimePoint::max());
  driver.queue.add_slots_until(Clock::now());
  driver.release_slot("a");
  driver.release_slot("b");
  EXPECT_THAT(driver.granted, ElementsAre("a", "b", "c"));
  driver.release_slot("c");
  EXPECT_EQ(driver.granted.back(), "d");
}

TEST(AdmissionQueueTest, OneAnalystLeavesASlotFree) {
  QueueDriver driver({.max_running_count = 3, .queue_timeout = kLongTimeout});
  for (const char* analyst : {"heavy", "heavy", "heavy", "light", "late"}) {
    driver.request_slot(analyst);
  }
  EXPECT_THAT(driver.granted, ElementsAre("heavy", "heavy", "light"));
  EXPECT_EQ(driver.queue.get_queued_count(), 2u);
}

TEST(AdmissionQueueTest, FullQueueRefusesTheAnalystWithTheMostRequests) {
  QueueDriver driver({.max_running_count = 1,
                      .max_queued_count = 4,
                      .max_queued_per_analyst = 3,
                      .queue_timeout = kLongTimeout});
  for (const char* analyst : {"heavy", "heavy", "heavy", "heavy", "heavy", "first", "second"}) {
    driver.request_slot(analyst);
  }
  EXPECT_THAT(driver.refused, ElementsAre("heavy", "heavy"));
  EXPECT_EQ(driver.queue.get_queued_count(), 4u);
}

TEST(AdmissionQueueTest, RequestThatTimesOutHoldsNoSlot) {
  QueueDriver driver({.max_running_count = 1, .queue_timeout = std::chrono::milliseconds(1)});
  driver.request_slot("first");
  driver.request_slot("second");
  driver.loop.run();
  driver.release_slot("first");
  EXPECT_THAT(driver.refused, ElementsAre("second"));
  EXPECT_EQ(driver.queue.get_running_count(), 0u);
}

}  // namespace
}  // namespace trafmat
