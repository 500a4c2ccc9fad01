#include "query/volume/held_layers.h"

#include <chrono>
#include <map>
#include <mutex>

namespace trafmat {
namespace {

constexpr Duration kHoldTimeout = std::chrono::seconds(1);

std::size_t count_memory_bytes(const std::vector<LayerPtr>& layers) {
  std::size_t byte_count = 0;
  for (const LayerPtr& layer : layers) {
    byte_count += layer->get_memory_bytes();
  }
  return byte_count;
}

}  // namespace

struct HeldLayers::State {
  std::vector<LayerPtr> take_layers(const Key& key) {
    const std::lock_guard lock(mutex);
    auto node = layers_by_key.extract(key);
    if (!node) {
      return {};
    }
    byte_count -= count_memory_bytes(node.mapped());
    return std::move(node.mapped());
  }

  static Task<> release_after_timeout(std::weak_ptr<State> state, Key key) {
    co_await sleep_for(kHoldTimeout);
    if (const std::shared_ptr<State> owner = state.lock()) {
      owner->take_layers(key);
    }
  }

  std::mutex mutex;
  std::map<Key, std::vector<LayerPtr>> layers_by_key;
  std::size_t byte_count = 0;
};

HeldLayers::HeldLayers(std::size_t limit_bytes)
    : limit_bytes_(limit_bytes), state_(std::make_shared<State>()) {}

void HeldLayers::hold_layers(const Key& key, const std::vector<LayerPtr>& layers,
                             const Executor& executor) {
  const std::size_t byte_count = count_memory_bytes(layers);
  {
    const std::lock_guard lock(state_->mutex);
    if (state_->byte_count + byte_count > limit_bytes_ ||
        !state_->layers_by_key.try_emplace(key, layers).second) {
      return;
    }
    state_->byte_count += byte_count;
  }
  spawn_task(executor, State::release_after_timeout(state_, key));
}

std::vector<LayerPtr> HeldLayers::take_layers(const Key& key) { return state_->take_layers(key); }

}  // namespace trafmat
