#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "capture/sampling/snapshot_archive.h"

namespace trafmat {

// Maps the hashes of the last 8,192 to 16,384 updated samples to a value.
template <typename Value>
class RecentSamples {
 public:
  // The result is null or valid until the next insertion.
  [[nodiscard]] const Value* find_value(std::uint64_t hash) const {
    for (const Map* map : {&current_, &previous_}) {
      if (const auto entry = map->find(hash); entry != map->end()) {
        return &entry->second.second;
      }
    }
    return nullptr;
  }

  void set_value(std::uint64_t hash, Value value) {
    if (current_.size() >= kGenerationSize) {
      std::swap(current_, previous_);
      current_.clear();
    }
    current_[hash] = {update_count_++, value};
  }

  // Writes the newest `max_count`.
  void write_to(SnapshotWriter& writer, std::size_t max_count) const {
    std::vector<const typename Map::value_type*> newest;
    for (const Map* map : {&current_, &previous_}) {
      for (const auto& entry : *map) {
        if (update_count_ - entry.second.first <= max_count) {
          newest.push_back(&entry);
        }
      }
    }
    std::ranges::sort(newest, {}, [](const auto* entry) { return entry->second.first; });
    writer(newest.size());
    for (const auto* entry : newest) {
      writer(entry->first, entry->second.second);
    }
  }

  void read_from(SnapshotReader& reader) {
    std::vector<std::pair<std::uint64_t, Value>> entries;
    reader(entries);
    for (const auto& [hash, value] : entries) {
      set_value(hash, value);
    }
  }

 private:
  // Each value has the update_count_ at which it was set.
  using Map = boost::unordered_flat_map<std::uint64_t, std::pair<std::uint64_t, Value>>;

  static constexpr std::size_t kGenerationSize = 8192;

  Map current_;
  Map previous_;
  std::uint64_t update_count_ = 0;
};

}  // namespace trafmat
