#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "protocol/spool.pb.h"

namespace trafmat {

// Spool version 1 numbers its runs from 1, and version 2 by Unix microseconds above this.
inline constexpr std::uint64_t kMaxVersion1Run = std::uint64_t{1} << 40;

// Returns the input alias under which the feed's log records the last committed group of `run`.
// Each run has its own, so that no other run, such as one of a copied directory, replaces it.
[[nodiscard]] std::uint64_t get_run_alias(std::uint64_t spool_id, std::uint64_t run);

// Returns the input cursor that records `group` as committed.
[[nodiscard]] std::string format_spool_cursor(const wire::GroupDescriptor& group);

// The last committed group of each run of a spool.
class SpoolCursor {
 public:
  // Adds a result of format_spool_cursor().
  void add_input_cursor(std::string_view input_cursor);

  [[nodiscard]] bool has_run(std::uint64_t run) const { return last_indexes_.contains(run); }
  // Whether `group` is known to be committed.
  [[nodiscard]] bool covers_group(const wire::GroupDescriptor& group) const;
  // Whether no group of its run is missing between this cursor and `group`.
  [[nodiscard]] bool precedes_group(const wire::GroupDescriptor& group) const;
  void advance_past(const wire::GroupDescriptor& group);

 private:
  std::map<std::uint64_t, std::uint64_t> last_indexes_;  // By run.
};

}  // namespace trafmat
