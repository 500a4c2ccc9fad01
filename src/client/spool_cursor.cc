#include "client/spool_cursor.h"

#include <fmt/format.h>

#include <charconv>

namespace trafmat {
namespace {

constexpr std::size_t kDigitCount = 16;

}  // namespace

std::uint64_t get_run_alias(std::uint64_t spool_id, std::uint64_t run) {
  return run <= kMaxVersion1Run ? spool_id : run;
}

std::string format_spool_cursor(const wire::GroupDescriptor& group) {
  return fmt::format("{:016x}{:016x}", group.run(), group.index());
}

void SpoolCursor::add_input_cursor(std::string_view input_cursor) {
  if (input_cursor.size() != 2 * kDigitCount) {
    return;
  }
  const char* digits = &input_cursor.front();
  std::uint64_t run = 0;
  std::from_chars(digits, digits + kDigitCount, run, 16);
  std::from_chars(digits + kDigitCount, digits + (2 * kDigitCount), last_indexes_[run], 16);
}

bool SpoolCursor::covers_group(const wire::GroupDescriptor& group) const {
  const auto entry = last_indexes_.lower_bound(group.run());
  if (entry == last_indexes_.end()) {
    return false;
  }
  // The runs of version 1 are sent in order, and only the last one is recorded.
  return entry->first == group.run() ? group.index() <= entry->second
                                     : entry->first <= kMaxVersion1Run;
}

bool SpoolCursor::precedes_group(const wire::GroupDescriptor& group) const {
  const auto entry = last_indexes_.find(group.run());
  return group.index() == (entry != last_indexes_.end() ? entry->second + 1 : 0);
}

void SpoolCursor::advance_past(const wire::GroupDescriptor& group) {
  last_indexes_[group.run()] = group.index();
}

}  // namespace trafmat
