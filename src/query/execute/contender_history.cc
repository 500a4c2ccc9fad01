#include "query/execute/contender_history.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "query/execute/axis_sketch.h"

namespace trafmat {
namespace {

// Each feed has an entry for a top 10, of up to 600 contenders, and one of 1,500 for a top 100.
constexpr std::size_t kMaxEntryCount = 512;
constexpr std::size_t kMaxTotalContenderCount = std::size_t{1} << 19;

}  // namespace

ContenderHistory::Key ContenderHistory::make_key(const Cut& cut, const QueryOptions& options) {
  Key key{.top_count = options.top_count, .group_prefix_length = options.group_prefix_length};
  for (const FeedRange& entry : cut) {
    key.feeds.push_back(entry.feed);
  }
  return key;
}

std::vector<AddressHash> ContenderHistory::get_contenders(const Key& key, Axis axis) {
  const std::lock_guard lock(mutex_);
  return use_entry(key).contenders[axis];
}

void ContenderHistory::add_contenders(const Key& key, Axis axis,
                                      std::span<const AddressHash> hashes) {
  const std::size_t max_count = AxisSketch::get_max_contender_count(key.top_count);
  const std::lock_guard lock(mutex_);
  std::vector<AddressHash>& contenders = use_entry(key).contenders[axis];
  const std::vector<AddressHash> earlier = std::exchange(contenders, {});
  absl::flat_hash_set<AddressHash> listed(max_count);
  for (const std::span<const AddressHash> list : {hashes, std::span(earlier)}) {
    for (const AddressHash hash : list) {
      if (contenders.size() < max_count && listed.insert(hash).second) {
        contenders.push_back(hash);
      }
    }
  }
  std::size_t total_count = 0;
  std::erase_if(entries_, [&](const Entry& entry) {
    total_count += entry.contenders[kSourceAxis].size() + entry.contenders[kDestinationAxis].size();
    return total_count > kMaxTotalContenderCount;
  });
}

ContenderHistory::Entry& ContenderHistory::use_entry(const Key& key) {
  if (const auto entry = std::ranges::find(entries_, key, &Entry::key); entry != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, entry);
  } else {
    entries_.push_front({.key = key});
    entries_.resize(std::min(entries_.size(), kMaxEntryCount));
  }
  return entries_.front();
}

}  // namespace trafmat
