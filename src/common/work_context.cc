#include "common/work_context.h"

#include <algorithm>
#include <atomic>
#include <utility>

namespace trafmat {
namespace {

// Each change of a context is sent to the nodes that work for it. A shared deadline therefore
// exceeds its waiter's by this much, so that the next waiters change nothing.
constexpr Duration kSharedDeadlineSlack = std::chrono::seconds(10);

thread_local WorkContextPtr current_context;

bool has_ended(const WorkAttributes& attributes) {
  return attributes.is_cancelled ||
         (attributes.deadline != TimePoint::max() && Clock::now() >= attributes.deadline);
}

WorkAttributes get_attributes_or_defaults(const WorkContextPtr& context) {
  return context ? context->get_attributes() : WorkAttributes();
}

TimePoint add_slack(TimePoint deadline) {
  return std::min(deadline, TimePoint::max() - kSharedDeadlineSlack) + kSharedDeadlineSlack;
}

}  // namespace

PrincipalId get_analyst_principal(std::string_view name) {
  return std::hash<std::string_view>()(name) | (PrincipalId{1} << 63);
}

WorkContextPtr WorkContext::create(WorkAttributes attributes) {
  return std::make_shared<WorkContext>(attributes);
}

WorkContextPtr WorkContext::create_shared(const WorkContextPtr& waiter) {
  WorkAttributes attributes = get_attributes_or_defaults(waiter);
  attributes.deadline =
      has_ended(attributes) ? attributes.deadline : add_slack(attributes.deadline);
  WorkContextPtr context = create(attributes);
  context->waiter_count_ = 1;
  context->follow_waiter(waiter);
  return context;
}

WorkAttributes WorkContext::get_attributes() const {
  const std::lock_guard lock(mutex_);
  return attributes_;
}

bool WorkContext::is_cancelled() const { return has_ended(get_attributes()); }

void WorkContext::cancel() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(attributes_.is_cancelled, true)) {
    notify_subscribers(std::move(lock));
  }
}

void WorkContext::merge_attributes(const WorkAttributes& other) {
  std::unique_lock lock(mutex_);
  const WorkAttributes previous = attributes_;
  if (other.priority < previous.priority ||
      (other.priority == previous.priority && other.principal == kSharedPrincipal)) {
    attributes_.priority = other.priority;
    attributes_.principal = other.principal;
  }
  attributes_.deadline = std::max(previous.deadline, other.deadline);
  attributes_.is_cancelled |= other.is_cancelled;
  if (attributes_ != previous) {
    notify_subscribers(std::move(lock));
  }
}

bool WorkContext::add_waiter(const WorkContextPtr& waiter) {
  {
    const std::lock_guard lock(mutex_);
    if (has_ended(attributes_)) {
      return false;
    }
    ++waiter_count_;
  }
  follow_waiter(waiter);
  return true;
}

void WorkContext::follow_waiter(const WorkContextPtr& waiter) {
  if (!waiter) {
    merge_attributes({});
    return;
  }
  // The waiter is alive whenever it calls its subscribers.
  Subscription subscription =
      waiter->subscribe([weak_self = weak_from_this(), source = waiter.get(),
                         was_removed = std::make_shared<std::atomic<bool>>(false)] {
        const WorkContextPtr self = weak_self.lock();
        if (!self) {
          return;
        }
        WorkAttributes attributes = source->get_attributes();
        if (!attributes.is_cancelled) {
          if (attributes.deadline > self->get_attributes().deadline) {
            attributes.deadline = add_slack(attributes.deadline);
          }
          self->merge_attributes(attributes);
        } else if (!was_removed->exchange(true)) {
          self->remove_waiter();
        }
      });
  (*subscription)();
  const std::lock_guard lock(mutex_);
  waiter_subscriptions_.push_back(std::move(subscription));
}

void WorkContext::remove_waiter() {
  std::unique_lock lock(mutex_);
  if (--waiter_count_ == 0 && !std::exchange(attributes_.is_cancelled, true)) {
    notify_subscribers(std::move(lock));
  }
}

WorkContext::Subscription WorkContext::subscribe(std::function<void()> callback) {
  auto subscription = std::make_shared<const std::function<void()>>(std::move(callback));
  const std::lock_guard lock(mutex_);
  if (subscribers_.size() == subscribers_.capacity()) {
    std::erase_if(subscribers_, [](const auto& subscriber) { return subscriber.expired(); });
  }
  subscribers_.push_back(subscription);
  return subscription;
}

void WorkContext::notify_subscribers(std::unique_lock<std::mutex> lock) {
  const auto subscribers = subscribers_;
  lock.unlock();
  for (const auto& subscriber : subscribers) {
    if (const Subscription callback = subscriber.lock()) {
      (*callback)();
    }
  }
}

const WorkContextPtr& get_work_context() { return current_context; }

WorkAttributes get_work_attributes() { return get_attributes_or_defaults(current_context); }

Status check_not_cancelled() {
  if (current_context && current_context->is_cancelled()) {
    return Error{ErrorCode::kTimeout, "the request was cancelled or its deadline has passed"};
  }
  return {};
}

WorkScope::WorkScope(WorkContextPtr context)
    : previous_(std::exchange(current_context, std::move(context))) {}

void WorkScope::replace_context(WorkContextPtr context) { current_context = std::move(context); }

WorkScope::~WorkScope() { current_context = std::move(previous_); }

}  // namespace trafmat
