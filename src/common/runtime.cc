#include "common/runtime.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "common/loop_mailbox.h"

namespace trafmat {

class Runtime::EventLoop : public asio::io_context {
 public:
  explicit EventLoop(const char* thread_name)
      : asio::io_context(1), thread_([this, thread_name] {
          pthread_setname_np(pthread_self(), thread_name);
          LoopMailbox::attach_to_thread(get_executor());
          const auto work_guard = asio::make_work_guard(*this);
          run();
        }) {}

  void join_thread() {
    stop();
    thread_.join();
  }

  using asio::io_context::shutdown;

 private:
  std::thread thread_;
};

Runtime::Runtime(std::size_t loop_count, bool has_service_loops) : general_loop_count_(loop_count) {
  TRAFMAT_CHECK(loop_count > 0);
  for (std::size_t index = 0; index < loop_count; ++index) {
    loops_.push_back(std::make_unique<EventLoop>("io"));
  }
  loops_.push_back(std::make_unique<EventLoop>("control"));
  if (has_service_loops) {
    loops_.push_back(std::make_unique<EventLoop>("query"));
    loops_.push_back(std::make_unique<EventLoop>("tiles"));
  }
}

Runtime::~Runtime() { stop(); }

Executor Runtime::get_next_executor() {
  return loops_[next_index_++ % general_loop_count_]->get_executor();
}

Executor Runtime::get_nearest_executor() {
  for (std::size_t index = 0; index < general_loop_count_; ++index) {
    if (const auto executor = loops_[index]->get_executor(); executor.running_in_this_thread()) {
      return executor;
    }
  }
  return get_next_executor();
}

Executor Runtime::get_control_executor() { return loops_[general_loop_count_]->get_executor(); }

Executor Runtime::get_query_executor() {
  return loops_[(general_loop_count_ + 1) % loops_.size()]->get_executor();
}

Executor Runtime::get_tile_executor() {
  const std::size_t index = general_loop_count_ + 2;
  return index < loops_.size() ? loops_[index]->get_executor() : get_next_executor();
}

std::vector<Executor> Runtime::add_tile_loops(std::size_t count) {
  std::vector<Executor> executors;
  executors.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    executors.emplace_back(
        added_loops_.emplace_back(std::make_unique<EventLoop>("tiles"))->get_executor());
  }
  return executors;
}

void Runtime::stop() {
  if (std::exchange(stopped_, true)) {
    return;
  }
  std::vector<EventLoop*> all_loops;
  for (const auto* loops : {&loops_, &added_loops_}) {
    for (const auto& loop : *loops) {
      all_loops.push_back(loop.get());
    }
  }
  for (EventLoop* const loop : all_loops) {
    loop->join_thread();
  }
  // Asio destroys an abandoned coroutine through a handler posted to its executor, which may be a
  // loop that has already shut down, and each run_on() in a call chain adds one such step.
  constexpr int kMaxCallChainDepth = 32;
  for (int pass = 0; pass < kMaxCallChainDepth; ++pass) {
    for (EventLoop* const loop : all_loops) {
      loop->shutdown();
    }
  }
}

}  // namespace trafmat
