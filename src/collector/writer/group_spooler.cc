#include "collector/writer/group_spooler.h"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <utility>

namespace trafmat {
namespace {

using Fields = WriterState::Fields;

constexpr Duration kRetryInterval = std::chrono::seconds(1);
constexpr Duration kEncodingPollInterval = std::chrono::milliseconds(5);
// The group that is being written, and two that wait.
constexpr std::ptrdiff_t kMinBacklogCount = 3;

}  // namespace

// Spools in order, because a missing group counts as a loss after a restart.
Task<Status> GroupSpooler::spool_groups() {
  for (std::uint64_t key = 0;; ++key) {
    TRAFMAT_CO_TRY(co_await state_.wait_until([&] {
      key = std::max(key, groups_.acknowledged_count);
      return groups_.by_key.contains(key);
    }));
    // A retry after an error waits even if memory is short.
    const auto is_due = [&] {
      return key < groups_.acknowledged_count || state_.access_fields([&](const Fields& fields) {
        return !fields.spool_error &&
               fields.buffered_bytes > state_.get_config().max_buffered_bytes / 2;
      });
    };
    TimePoint write_time = groups_.by_key.at(key)->close_time + state_.get_config().spool_delay;
    for (bool is_settled = false; !is_settled; write_time = Clock::now() + kRetryInterval) {
      TRAFMAT_CO_TRY(co_await state_.wait_until(is_due, write_time));
      const Status status = co_await spool_group(key);
      is_settled = status.ok();
      state_.update_fields([&](Fields& fields) {
        fields.spool_error = is_settled ? std::nullopt : std::optional(status.error());
      });
    }
  }
}

Task<> GroupSpooler::spool_remaining_groups() {
  // WriterState::wait_until() does not wait after a failure.
  while (spooling_key_ ||
         state_.access_fields([](const Fields& fields) { return fields.unencoded_bytes > 0; })) {
    co_await sleep_for(kEncodingPollInterval);
  }
  const std::uint64_t key_end = groups_.acknowledged_count + groups_.by_key.size();
  for (std::uint64_t key = groups_.acknowledged_count; key < key_end; ++key) {
    if (const Status status = co_await spool_group(key); !status) {
      state_.update_fields([&](Fields& fields) { fields.spool_error = status.error(); });
      co_return;
    }
  }
}

bool GroupSpooler::has_backlog() const {
  return spooling_key_ && std::distance(groups_.by_key.lower_bound(*spooling_key_),
                                        groups_.by_key.end()) >= kMinBacklogCount;
}

Task<Status> GroupSpooler::spool_group(std::uint64_t key) {
  const auto entry = groups_.by_key.find(key);
  if (entry == groups_.by_key.end() || entry->second->is_spooled ||
      !entry->second->is_from_stream()) {
    co_return Status{};
  }
  const std::shared_ptr<QueuedGroup> group = entry->second;
  spooling_key_ = key;
  Status status = co_await spool_thread_.run(
      Priority::kIngest, [&] { return spool_.write_group(group->descriptor, group->attachments); });
  spooling_key_.reset();
  TRAFMAT_CO_TRY(std::move(status));
  if (key < groups_.acknowledged_count) {
    spool_.remove_group(group->descriptor);
    co_return Status{};
  }
  group->is_spooled = true;
  group->attachments.clear();
  state_.update_fields([&](Fields& fields) {
    fields.buffered_bytes -= compute_group_bytes(group->descriptor);
    fields.spooled_header_count += group->descriptor.header_count();
  });
  co_return Status{};
}

}  // namespace trafmat
