#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "common/async.h"
#include "matrix/layer.h"

namespace trafmat {

// Keeps a shard's layers for the next request of the same ranking, because acquiring those of small
// windows decodes them again. They stay charged to the budget. Thread-safe.
class HeldLayers {
 public:
  // The id of a ranking, and the encoded tiles of the shard.
  using Key = std::pair<std::uint64_t, std::string>;

  explicit HeldLayers(std::size_t limit_bytes);

  // Does nothing if all held layers would exceed limit_bytes. A timer on `executor` releases them
  // unless they are taken within a second.
  void hold_layers(const Key& key, const std::vector<LayerPtr>& layers, const Executor& executor);

  // Returns no layers if none are held.
  [[nodiscard]] std::vector<LayerPtr> take_layers(const Key& key);

 private:
  struct State;

  std::size_t limit_bytes_;
  std::shared_ptr<State> state_;  // The timers can outlive this object.
};

}  // namespace trafmat
