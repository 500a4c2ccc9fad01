#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>

namespace trafmat {

// The state of each exporter. Several keys share one if relays deliver the same datagrams.
template <typename Key, typename State>
class ExporterTable {
 public:
  // Returns nullopt if `key` is new and the table has `max_count` states.
  std::optional<std::size_t> find_or_insert(const Key& key, std::size_t max_count) {
    if (const auto entry = indexes_.find(key); entry != indexes_.end()) {
      return resolve_index(entry->second);
    }
    if (states_.size() >= max_count) {
      return std::nullopt;
    }
    indexes_.emplace(key, states_.size());
    aliases_.push_back(states_.size());
    states_.emplace_back();
    return states_.size() - 1;
  }

  // Returns the index that has replaced `index`, or else `index`.
  [[nodiscard]] std::size_t resolve_index(std::size_t index) const {
    while (aliases_[index] != index) {
      index = aliases_[index];
    }
    return index;
  }

  // Makes the keys of `index` refer to `target_index`. Both must be resolved.
  void replace_state(std::size_t index, std::size_t target_index) {
    aliases_[index] = target_index;
    states_[index] = {};
  }

  [[nodiscard]] std::deque<State>& get_states() { return states_; }
  [[nodiscard]] const std::deque<State>& get_states() const { return states_; }

 private:
  std::map<Key, std::size_t> indexes_;
  std::deque<std::size_t> aliases_;
  std::deque<State> states_;
};

}  // namespace trafmat
