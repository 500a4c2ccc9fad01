#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "capture/sampling/snapshot_archive.h"

namespace trafmat {

// The state of each exporter. Several keys share one if relays deliver the same datagrams.
// State::last_use is a counter that orders the states by their last datagram.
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

  // Omits the states whose last_use is below `min_use`. Returns the index that read_from() gives
  // each state, or SIZE_MAX if it is omitted.
  std::vector<std::size_t> write_to(SnapshotWriter& writer, std::uint64_t min_use) const {
    std::vector<std::size_t> new_indexes(states_.size(), SIZE_MAX);
    std::size_t count = 0;
    for (std::size_t index = 0; index < states_.size(); ++index) {
      if (aliases_[index] == index && states_[index].last_use >= min_use) {
        new_indexes[index] = count++;
      }
    }
    writer(count);
    for (std::size_t index = 0; index < states_.size(); ++index) {
      if (new_indexes[index] != SIZE_MAX) {
        writer(states_[index]);
      }
    }
    std::vector<std::pair<Key, std::size_t>> keys;
    for (const auto& [key, index] : indexes_) {
      new_indexes[index] = new_indexes[resolve_index(index)];
      if (new_indexes[index] != SIZE_MAX) {
        keys.emplace_back(key, new_indexes[index]);
      }
    }
    writer(keys);
    return new_indexes;
  }

  // Requires an empty table.
  void read_from(SnapshotReader& reader) {
    reader(states_, indexes_);
    while (aliases_.size() < states_.size()) {
      aliases_.push_back(aliases_.size());
    }
    reader.require_condition(std::ranges::all_of(
        indexes_, [&](const auto& entry) { return entry.second < states_.size(); }));
  }

 private:
  std::map<Key, std::size_t> indexes_;
  std::deque<std::size_t> aliases_;
  std::deque<State> states_;
};

}  // namespace trafmat
