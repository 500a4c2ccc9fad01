#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <string>
#include <vector>

#include "server/credential_table.h"
#include "server/data_directory.h"
#include "server/table_snapshot.h"
#include "storage/log/recovery/saved_membership.h"

// What `trafmat recover` does about data directories that come from a backup.
namespace trafmat {

// Whether `directory`, which holds `membership`, was created by copying files. Returns false for a
// block-level copy, and on a file system without birth times.
[[nodiscard]] bool is_copied_directory(const DataDirectory& directory,
                                       const SavedMembership& membership);

// The credentials that replace those of a backup. At most one of the two paths is set.
struct RestoredCredentials {
  std::filesystem::path table_file;  // A current table.
  std::filesystem::path token_file;  // Receives `token`, which is then the only valid one.
  std::string token = generate_token();

  [[nodiscard]] bool empty() const { return table_file.empty() && token_file.empty(); }

  // Adds the options for the two paths, which need `required_option`.
  void add_options(CLI::App& command, CLI::Option* required_option);
  // Also fails if token_file cannot be created.
  Status check_is_set() const;

  // Replaces the credential table in each of `snapshots`. Returns kConflict if table_file is older
  // than one of them.
  Status replace_tables(std::vector<TableSnapshot>& snapshots) const;

  // Does nothing without a token_file.
  Status save_token() const;
};

// Runs `trafmat recover --data-dir CLUSTER_DIRECTORY --restore`.
Status recover_restored_cluster(const std::filesystem::path& cluster_directory,
                                const RestoredCredentials& credentials, bool accepts_data_loss);

}  // namespace trafmat
