#include "control/metadata/etcd_history.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "control/metadata/cluster_record.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kMaxListedBranches = 256;

// The values of a branch's key. A closed branch ends before its key's mod_revision.
constexpr const char* kOpenBranch = "open";
constexpr const char* kClosedBranch = "closed";

struct StoredHistory {
  EtcdHistory history;
  EtcdRevision list_revision = 0;
};

Task<Result<StoredHistory>> read_history(EtcdClient& etcd) {
  TRAFMAT_CO_ASSIGN(const EtcdRangeResult range,
                    co_await etcd.get_range(EtcdKeyRange::from_prefix(kHistoryStatePrefix)));
  StoredHistory stored;
  TRAFMAT_CO_TRY(update_history(stored.history, range.entries));
  const auto list = std::ranges::find(range.entries, kBranchListKey, &EtcdEntry::key);
  stored.list_revision = list == range.entries.end() ? 0 : list->mod_revision;
  co_return stored;
}

void append_branch(EtcdHistory& history, std::uint64_t id) {
  history.branches.push_back({.id = id});
  ++history.branch_count;
}

std::vector<EtcdTransaction::Put> list_puts(const wire::EtcdHistory& message) {
  return {{kBranchListKey, message.SerializeAsString()},
          {kLastWriteKey, ""},
          {format_branch_key(message.branches().rbegin()->id()), kOpenBranch}};
}

Error make_ahead_error(std::string_view evidence) {
  return make_error(ErrorCode::kConflict,
                    "this node is ahead of etcd: {}. If etcd lost data, was restored from a "
                    "snapshot or was rebuilt without this disk's latest inventory, rebuild it with "
                    "`trafmat recover` (\"Rebuild etcd\" in the runbook). If the other hosts were "
                    "restored from a "
                    "backup, erase this node's data_directory",
                    evidence);
}

}  // namespace

const HistoryBranch* EtcdHistory::find_branch(std::uint64_t id) const {
  const auto branch = std::ranges::find(branches, id, &HistoryBranch::id);
  return branch == branches.end() ? nullptr : &*branch;
}

bool EtcdHistory::continues_history(const EtcdHistory& earlier) const {
  if (earlier.branches.empty() || branches.empty() || earlier.recovery_count > recovery_count) {
    return false;
  }
  const HistoryBranch* branch = find_branch(earlier.branches.back().id);
  return branch != nullptr ? branch != &branches.back()
                           : earlier.branch_count + branches.size() <= branch_count;
}

bool EtcdHistory::shares_restore(const EtcdHistory& disk) const {
  if (disk.restore_epoch == restore_epoch || disk.branches.empty()) {
    return true;
  }
  const auto restored = restored_revisions.find(disk.branches.back().id);
  return restored != restored_revisions.end() && disk.revision <= restored->second;
}

Error make_missed_restore_error() {
  return {ErrorCode::kConflict,
          "this node is ahead of etcd: the cluster was restored from a backup that does not have "
          "this disk's state; erase this node's data_directory"};
}

std::string format_branch_key(std::uint64_t branch_id) {
  return fmt::format("/trafmat/history/branches/{:016x}", branch_id);
}

wire::EtcdHistory encode_history(const EtcdHistory& history) {
  wire::EtcdHistory message;
  message.set_format_version(kFormatVersion);
  message.set_generation_id(history.generation_id);
  message.set_recovery_count(history.recovery_count);
  message.set_branch_count(history.branch_count);
  for (const HistoryBranch& branch : history.branches) {
    wire::HistoryBranch& entry = *message.add_branches();
    entry.set_id(branch.id);
    entry.set_begin_revision(branch.begin_revision);
  }
  message.set_revision(history.revision);
  message.mutable_missing_nodes()->Add(history.missing_nodes.begin(), history.missing_nodes.end());
  message.set_added_feed_epoch(history.added_feed_epoch);
  message.set_accepted_loss_epoch(history.accepted_loss_epoch);
  message.set_restore_epoch(history.restore_epoch);
  message.mutable_restored_revisions()->insert(history.restored_revisions.begin(),
                                               history.restored_revisions.end());
  *message.mutable_lost_periods() = encode_time_ranges(history.lost_periods);
  message.mutable_restored_record_times()->insert(history.restored_record_times.begin(),
                                                  history.restored_record_times.end());
  return message;
}

EtcdHistory decode_history(const wire::EtcdHistory& message) {
  EtcdHistory history{
      .generation_id = message.generation_id(),
      .recovery_count = message.recovery_count(),
      .branch_count = message.branch_count(),
      .revision = message.revision(),
      .missing_nodes = {message.missing_nodes().begin(), message.missing_nodes().end()},
      .added_feed_epoch = message.added_feed_epoch(),
      .accepted_loss_epoch = message.accepted_loss_epoch(),
      .restore_epoch = message.restore_epoch(),
      .restored_revisions = {message.restored_revisions().begin(),
                             message.restored_revisions().end()},
      .lost_periods = decode_time_ranges(message.lost_periods()),
      .restored_record_times = {message.restored_record_times().begin(),
                                message.restored_record_times().end()}};
  for (const wire::HistoryBranch& entry : message.branches()) {
    history.branches.push_back(
        {entry.id(), entry.has_begin_revision() ? entry.begin_revision() : message.revision()});
  }
  return history;
}

Status update_history(EtcdHistory& history, const std::vector<EtcdEntry>& entries) {
  // The list sorts first, and each write of it also writes kLastWriteKey.
  for (const EtcdEntry& entry : entries) {
    if (entry.mod_revision <= history.revision) {
      continue;
    }
    if (entry.key == kBranchListKey) {
      wire::EtcdHistory message;
      if (!message.ParseFromString(entry.value) || message.format_version() != kFormatVersion ||
          message.branches().empty()) {
        return make_error(ErrorCode::kCorrupt, "etcd key {} does not hold format version {}",
                          entry.key, kFormatVersion);
      }
      message.set_revision(entry.mod_revision);
      history = decode_history(message);
    }
    history.revision = entry.mod_revision;
  }
  return {};
}

// A restored backup continues at the revision at which the cluster had first continued after the
// backup. An etcd snapshot ends inside a branch instead, and leaves the disks as they are.
bool are_histories_conflicting(const EtcdHistory& first, const EtcdHistory& second) {
  if (first.branches.empty() || second.branches.empty()) {
    return false;
  }
  for (const HistoryBranch& branch : std::views::reverse(first.branches)) {
    if (const HistoryBranch* common = second.find_branch(branch.id)) {
      return &branch != &first.branches.back() && common != &second.branches.back() &&
             std::next(&branch)->begin_revision == std::next(common)->begin_revision;
    }
  }
  return first.recovery_count == second.recovery_count &&
         first.generation_id != second.generation_id;
}

EtcdHistory create_recovered_history(const std::vector<EtcdHistory>& disk_histories) {
  EtcdHistory history;
  for (const EtcdHistory& disk : disk_histories) {
    if (std::pair(disk.recovery_count, disk.branch_count) >
        std::pair(history.recovery_count, history.branch_count)) {
      history = disk;
    }
  }
  for (const EtcdHistory& disk : disk_histories) {
    if (!disk.branches.empty() && history.find_branch(disk.branches.back().id) == nullptr) {
      append_branch(history, disk.branches.back().id);
    }
  }
  append_branch(history, generate_random_id());
  history.generation_id = generate_random_id();
  ++history.recovery_count;
  history.revision = 0;
  history.missing_nodes.clear();
  return history;
}

Task<Result<std::uint64_t>> read_generation_id(EtcdClient& etcd) {
  TRAFMAT_CO_ASSIGN(const StoredHistory stored, co_await read_history(etcd));
  co_return stored.history.generation_id;
}

Task<Status> store_recovered_history(EtcdClient& etcd, EtcdHistory history) {
  EtcdTransaction transaction{.puts = list_puts(encode_history(history))};
  TRAFMAT_CO_TRY(co_await etcd.commit_transaction(std::move(transaction)));
  co_return Status{};
}

Task<Status> verify_history(EtcdClient& etcd, NodeId node, EtcdHistory known) {
  if (known.branches.empty()) {
    co_return Status{};
  }
  TRAFMAT_CO_ASSIGN(const StoredHistory stored, co_await read_history(etcd));
  const EtcdHistory& history = stored.history;
  if (history.restore_epoch > known.restore_epoch && !history.shares_restore(known)) {
    co_return make_missed_restore_error();
  }
  // A missing disk may have a branch that began just before etcd was lost.
  const bool was_missing = std::ranges::count(history.missing_nodes, node) != 0 &&
                           history.shares_restore(known) &&
                           !are_histories_conflicting(history, known);
  if (history.recovery_count > known.recovery_count &&
      (history.continues_history(known) || was_missing)) {
    co_return Status{};
  }
  const std::uint64_t branch_id = known.branches.back().id;
  TRAFMAT_CO_ASSIGN(const auto branch, co_await etcd.get_entry(format_branch_key(branch_id)));
  if (!branch) {
    co_return make_ahead_error(
        fmt::format("it has seen branch={:016x}, which etcd does not have", branch_id));
  }
  const bool is_open = branch->value == kOpenBranch;
  const EtcdRevision last_revision = is_open ? history.revision : branch->mod_revision - 1;
  if (known.revision <= last_revision) {
    co_return Status{};
  }
  if (is_open) {
    TRAFMAT_CO_TRY(co_await begin_branch(etcd));
  }
  co_return make_ahead_error(
      fmt::format("it has seen revision={} of branch={:016x}, which etcd has up to revision={}",
                  known.revision, branch_id, last_revision));
}

Task<Result<EtcdHistory>> begin_branch(EtcdClient& etcd) {
  TRAFMAT_CO_ASSIGN(StoredHistory stored, co_await read_history(etcd));
  EtcdHistory& history = stored.history;
  std::optional<std::uint64_t> previous_id;
  if (history.branches.empty()) {
    history.generation_id = generate_random_id();
  } else {
    previous_id = history.branches.back().id;
  }
  append_branch(history, generate_random_id());
  history.branches.erase(
      history.branches.begin(),
      history.branches.end() -
          static_cast<std::ptrdiff_t>(std::min(history.branches.size(), kMaxListedBranches)));
  wire::EtcdHistory message = encode_history(history);
  message.mutable_branches()->rbegin()->clear_begin_revision();
  EtcdTransaction transaction{.conditions = {{kBranchListKey, stored.list_revision}},
                              .puts = list_puts(message)};
  if (previous_id) {
    transaction.puts.push_back({format_branch_key(*previous_id), kClosedBranch});
  }
  // If the swap fails, another node has just begun a branch, which serves as well.
  TRAFMAT_CO_TRY(co_await etcd.commit_transaction(std::move(transaction)));
  TRAFMAT_CO_ASSIGN(stored, co_await read_history(etcd));
  if (stored.history.branches.empty()) {
    co_return Error{ErrorCode::kUnavailable, "etcd has lost its data while this node started"};
  }
  co_return std::move(stored.history);
}

}  // namespace trafmat
