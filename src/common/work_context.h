#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/result.h"

// Says whom work is for, so that processors, memory and links are shared fairly and abandoned work
// stops (docs/design/scheduling.md).
namespace trafmat {

// The class of work, in decreasing order of urgency. The values are part of the wire format.
enum class Priority : std::uint8_t {
  kIngest = 0,
  kMerge = 1,
  kUrgentQuery = 2,  // In the class of kQuery, but ahead of its principal's other jobs.
  kQuery = 3,
  kBackgroundQuery = 4,
};

[[nodiscard]] constexpr bool is_read(Priority priority) {
  return priority >= Priority::kUrgentQuery;
}

// An analyst or a feed: the unit of fairness within a class.
using PrincipalId = std::uint64_t;

// For work that serves everyone, and whose rate no client controls.
inline constexpr PrincipalId kSharedPrincipal = 0;
// For the rebuilds of lost tiles, whose reads are a class of their own. Part of the wire format.
inline constexpr PrincipalId kRebuildPrincipal = PrincipalId{1} << 62;

[[nodiscard]] PrincipalId get_analyst_principal(std::string_view name);
[[nodiscard]] constexpr PrincipalId get_feed_principal(std::uint32_t feed) {
  return PrincipalId{feed} + 1;
}

// The defaults describe work without a context.
struct WorkAttributes {
  // Raises the priority of read jobs that ask for a lower one.
  Priority priority = Priority::kBackgroundQuery;
  PrincipalId principal = kSharedPrincipal;
  TimePoint deadline = TimePoint::max();  // From then on, the work counts as cancelled.
  bool is_cancelled = false;

  bool operator==(const WorkAttributes&) const = default;
};

class WorkContext;
using WorkContextPtr = std::shared_ptr<WorkContext>;

// The attributes of one request, or of work that several requests share. A coroutine passes its
// context on to everything that it awaits: run_on(), worker jobs and the handlers of its RPCs.
// Cancellation is cooperative; see check_not_cancelled(). Thread-safe.
class WorkContext : public std::enable_shared_from_this<WorkContext> {
 public:
  // The callback stays subscribed while this exists. A call in progress can outlast it.
  using Subscription = std::shared_ptr<const std::function<void()>>;

  [[nodiscard]] static WorkContextPtr create(WorkAttributes attributes);

  // Returns a context for work on behalf of `waiter`, which may be null, and of later waiters.
  [[nodiscard]] static WorkContextPtr create_shared(const WorkContextPtr& waiter);

  explicit WorkContext(WorkAttributes attributes) : attributes_(attributes) {}

  [[nodiscard]] WorkAttributes get_attributes() const;

  // Also true after the deadline.
  [[nodiscard]] bool is_cancelled() const;

  void cancel();

  // Takes the more urgent priority with its principal, the later deadline, and a cancellation.
  void merge_attributes(const WorkAttributes& other);

  // Makes this context follow the attributes of `waiter`. It is cancelled once all its waiters are,
  // which a null one never is. Returns false, with no effect, if it is cancelled already.
  [[nodiscard]] bool add_waiter(const WorkContextPtr& waiter);

  // Calls `callback`, on any thread, after each change of the attributes.
  [[nodiscard]] Subscription subscribe(std::function<void()> callback);

 private:
  void follow_waiter(const WorkContextPtr& waiter);
  void remove_waiter();
  void notify_subscribers(std::unique_lock<std::mutex> lock);

  mutable std::mutex mutex_;
  WorkAttributes attributes_;
  std::vector<std::weak_ptr<const std::function<void()>>> subscribers_;
  std::size_t waiter_count_ = 0;
  std::vector<Subscription> waiter_subscriptions_;
};

// The context of the coroutine or job that is running on this thread, or null.
[[nodiscard]] const WorkContextPtr& get_work_context();
[[nodiscard]] WorkAttributes get_work_attributes();

// Returns kTimeout if nobody waits for the current work any more. Call it between costly steps.
Status check_not_cancelled();

// Replaces get_work_context() until destruction. Must not exist across a co_await.
class WorkScope {
 public:
  explicit WorkScope(WorkContextPtr context);
  WorkScope(const WorkScope&) = delete;
  WorkScope& operator=(const WorkScope&) = delete;
  ~WorkScope();

  // Changes the context for the rest of the innermost scope.
  static void replace_context(WorkContextPtr context);

 private:
  WorkContextPtr previous_;
};

}  // namespace trafmat
