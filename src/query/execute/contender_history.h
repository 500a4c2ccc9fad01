#pragma once

#include <cstdint>
#include <list>
#include <mutex>
#include <span>
#include <vector>

#include "common/cut.h"
#include "common/summary.h"
#include "matrix/address_totals.h"

namespace trafmat {

// The recent contenders of each kind of evaluation. Rankings change slowly, so a scan that counts
// and reports them exactly seldom needs an exchange. They cannot change an answer. Thread-safe.
class ContenderHistory {
 public:
  struct Key {
    std::vector<FeedId> feeds;
    std::uint32_t top_count = 0;
    std::uint32_t group_prefix_length = 0;

    bool operator==(const Key&) const = default;
  };

  [[nodiscard]] static Key make_key(const Cut& cut, const QueryOptions& options);

  // Returns distinct hashes, most recent first.
  [[nodiscard]] std::vector<AddressHash> get_contenders(const Key& key, Axis axis);
  void add_contenders(const Key& key, Axis axis, std::span<const AddressHash> hashes);

 private:
  struct Entry {
    Key key;
    PerAxis<std::vector<AddressHash>> contenders;
  };

  Entry& use_entry(const Key& key);

  std::mutex mutex_;
  std::list<Entry> entries_;  // Most recently used first.
};

}  // namespace trafmat
