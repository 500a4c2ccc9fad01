#pragma once

#include <algorithm>
#include <list>
#include <utility>

#include "common/future.h"
#include "common/result.h"
#include "tile/layer_key.h"

namespace trafmat {

// Lets concurrent requests for one layer share a computation. Confined to one executor.
class LayerSingleFlight {
 public:
  // Runs `task`, or discards it and waits for the running task of `key`.
  Task<Result<LayerPtr>> run_task(LayerKey key, Task<Result<LayerPtr>> task) {
    if (const auto call = std::ranges::find(calls_, key, &Call::key); call != calls_.end()) {
      co_return co_await call->result.wait();
    }
    const auto call = calls_.insert(calls_.end(), {key, {}});
    Result<LayerPtr> result = co_await std::move(task);
    call->result.set_value(result);
    calls_.erase(call);
    co_return result;
  }

 private:
  struct Call {
    LayerKey key;
    Future<Result<LayerPtr>> result;
  };

  std::list<Call> calls_;
};

}  // namespace trafmat
