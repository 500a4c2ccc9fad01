#pragma once

#include <atomic>
#include <cstddef>
#include <future>
#include <memory>
#include <vector>

#include "common/async.h"

namespace trafmat {

// A set of single-threaded event loops, running from construction until stop().
class Runtime {
 public:
  // Starts `loop_count` general loops and the control loop, and with `has_service_loops` one each
  // for queries and tiles.
  explicit Runtime(std::size_t loop_count, bool has_service_loops = false);
  ~Runtime();

  // Returns the general loops in rotation. Thread-safe.
  [[nodiscard]] Executor get_next_executor();

  // Returns the general loop that is running the caller, or else the next one.
  [[nodiscard]] Executor get_nearest_executor();

  // The loop reserved for heartbeats and other short, latency-sensitive work.
  [[nodiscard]] Executor get_control_executor();

  // The loop for queries and small messages, which carries no bulk data. Without has_service_loops,
  // the first general loop.
  [[nodiscard]] Executor get_query_executor();

  // The main loop of a node's layers. A rebuild triples its work, which must not delay the part
  // writes of a general loop (journal/where-the-time-goes.md). Without has_service_loops, a general
  // loop.
  [[nodiscard]] Executor get_tile_executor();

  // Starts `count` further loops for the tile service. Not concurrently with itself or stop().
  [[nodiscard]] std::vector<Executor> add_tile_loops(std::size_t count);

  [[nodiscard]] std::size_t get_general_loop_count() const { return general_loop_count_; }

  // Joins the threads and destroys all suspended coroutines and pending handlers. Call it, from
  // outside the loops, before destroying the objects that they refer to. Idempotent.
  void stop();

  // Runs `task` on a general loop and blocks the calling thread, which must not be a loop thread.
  template <typename T>
  T run_blocking(Task<T> task) {
    std::promise<T> promise;
    std::future<T> future = promise.get_future();
    spawn_task(get_next_executor(), [](Task<T> body, std::promise<T> result) -> Task<> {
      if constexpr (std::is_void_v<T>) {
        co_await std::move(body);
        result.set_value();
      } else {
        result.set_value(co_await std::move(body));
      }
    }(std::move(task), std::move(promise)));
    return future.get();
  }

 private:
  class EventLoop;

  std::size_t general_loop_count_;
  std::vector<std::unique_ptr<EventLoop>> loops_;  // General loops, then control, query, tiles.
  std::vector<std::unique_ptr<EventLoop>> added_loops_;
  std::atomic<std::size_t> next_index_ = 0;
  bool stopped_ = false;
};

}  // namespace trafmat
