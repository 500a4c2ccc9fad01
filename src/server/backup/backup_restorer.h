#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "server/backup/backup_directory.h"

namespace trafmat {

// Returns a message for each file of `manifest` that is missing or has another size. With
// `reads_files`, it also verifies every byte.
[[nodiscard]] std::vector<std::string> list_backup_problems(const BackupDirectory& directory,
                                                            const wire::BackupManifest& manifest,
                                                            bool reads_files);

// Fills the empty `data_directories` with their nodes' share of the backup, and verifies what it
// reads. `nodes` are all nodes of the restored cluster, sorted. The result is what a stopped
// cluster of those nodes would have left, so `trafmat recover --restore` continues from it.
// Blocking.
Status restore_data_directories(const BackupDirectory& directory,
                                const wire::BackupManifest& manifest,
                                const std::vector<NodeId>& nodes,
                                const std::map<NodeId, std::filesystem::path>& data_directories);

}  // namespace trafmat
