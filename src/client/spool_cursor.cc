#include "client/spool_cursor.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace trafmat {
namespace {

// Every record of the feed has the cursor.
constexpr std::size_t kMaxRunCount = 4;
constexpr std::size_t kDigitCount = 16;
// Spool version 1 numbers its runs from 1, and version 2 by Unix microseconds.
constexpr std::uint64_t kMaxVersion1Run = std::uint64_t{1} << 40;

}  // namespace

SpoolCursor::SpoolCursor(std::string_view serialized) {
  for (; serialized.size() >= 2 * kDigitCount; serialized.remove_prefix(2 * kDigitCount)) {
    Entry& entry = entries_.emplace_back();
    const char* digits = &serialized.front();
    std::from_chars(digits, digits + kDigitCount, entry.run, 16);
    std::from_chars(digits + kDigitCount, digits + (2 * kDigitCount), entry.index, 16);
  }
}

bool SpoolCursor::covers_group(const wire::GroupDescriptor& group) const {
  if (const auto entry = std::ranges::find(entries_, group.run(), &Entry::run);
      entry != entries_.end()) {
    return group.index() <= entry->index;
  }
  if (entries_.empty()) {
    return false;
  }
  // Only a full cursor evicts runs, but version 1 recorded only the last one.
  const std::uint64_t oldest_run = std::ranges::min(entries_, {}, &Entry::run).run;
  return group.run() < oldest_run &&
         (entries_.size() >= kMaxRunCount || oldest_run <= kMaxVersion1Run);
}

bool SpoolCursor::precedes_group(const wire::GroupDescriptor& group) const {
  const auto entry = std::ranges::find(entries_, group.run(), &Entry::run);
  return group.index() == (entry != entries_.end() ? entry->index + 1 : 0);
}

void SpoolCursor::advance_past(const wire::GroupDescriptor& group) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.run == group.run(); });
  if (entries_.size() >= kMaxRunCount) {
    entries_.erase(entries_.begin());
  }
  entries_.push_back({group.run(), group.index()});
}

std::string SpoolCursor::serialize() const {
  std::string serialized;
  for (const Entry& entry : entries_) {
    serialized += fmt::format("{:016x}{:016x}", entry.run, entry.index);
  }
  return serialized;
}

}  // namespace trafmat
