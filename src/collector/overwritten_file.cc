#include "collector/overwritten_file.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "capture/input_list.h"
#include "common/clock.h"

namespace trafmat {
namespace {

constexpr std::chrono::nanoseconds kIdleTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(20);

bool had_other_capture(const Input& input, const FileId& id, const InputLedger& ledger) {
  const LedgerEntry* last_entry = nullptr;
  for (const auto& [entry_id, entry] : ledger.get_entries()) {
    if ((last_entry == nullptr || entry->revision > last_entry->revision) &&
        std::ranges::any_of(entry->files,
                            [&](const FileIdentity& file) { return file.status.id == id; })) {
      last_entry = entry.get();
    }
  }
  return last_entry != nullptr && !last_entry->is_hdr &&
         read_first_timestamp(input).value_or(0) != last_entry->first_key.time;
}

}  // namespace

Result<FileStatus> wait_for_overwritten_file(const Input& input, const InputLedger& ledger,
                                             const StopFlag& stop) {
  TRAFMAT_ASSIGN(FileStatus status, input.read_status());
  const std::chrono::nanoseconds idle_duration(
      std::max<std::int64_t>((get_unix_micros() * 1000) - status.change_time, 0));
  if (idle_duration >= kIdleTimeout || !had_other_capture(input, status.id, ledger)) {
    return status;
  }
  const std::uint64_t initial_size = status.size;
  TimePoint deadline = Clock::now() + kIdleTimeout - idle_duration;
  while (!stop && status.size == initial_size && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    const std::int64_t change_time = status.change_time;
    TRAFMAT_ASSIGN(status, input.read_status());
    if (status.change_time != change_time) {
      deadline = Clock::now() + kIdleTimeout;
    }
  }
  return status;
}

}  // namespace trafmat
