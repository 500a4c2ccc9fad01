#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "server/backup/backup_directory.h"
#include "server/backup/restore_layout.h"

// All of these are blocking.
namespace trafmat {

struct RestoreTarget {
  std::vector<NodeId> nodes;           // All nodes of the restored cluster, sorted.
  std::vector<NodeId> draining_nodes;  // Some of them, sorted. They get no data.
  std::map<NodeId, std::filesystem::path> data_directories;  // Of the nodes on this machine.
};

struct BackupVerification {
  std::vector<std::string> problems;  // One for each file that is missing or damaged.
  std::map<LogId, RecordTotals> logs;
};

// Reads and verifies all that the data directories of `target` need, or everything if it has none.
[[nodiscard]] BackupVerification verify_backup(const BackupDirectory& directory,
                                               const wire::BackupManifest& manifest,
                                               const RestoreTarget& target);

// Returns kConflict if a data directory has segments, or credentials that cannot be read.
Status check_data_directories(const RestoreTarget& target);

// Fills the data directories with their nodes' share of the verified backup. The result is what a
// stopped cluster of those nodes would have left, so `trafmat recover --restore` continues from it.
// It keeps their audit records, and credentials that are not older than the backup's.
Status restore_data_directories(const BackupDirectory& directory,
                                const wire::BackupManifest& manifest,
                                const BackupVerification& verification,
                                const RestoreTarget& target);

}  // namespace trafmat
