#include "cli/restored_backup.h"

#include <unistd.h>

#include <cerrno>

#include "capture/files/file_status.h"
#include "common/file.h"

namespace trafmat {
namespace {

CredentialTable find_newest_table(const std::vector<TableSnapshot>& snapshots) {
  CredentialTable newest;
  for (const TableSnapshot& snapshot : snapshots) {
    if (const auto entry = snapshot.find(get_table_key(kCredentialTableName));
        entry != snapshot.end()) {
      if (const Result<CredentialTable> table = CredentialTable::parse(entry->second);
          table && table->get_revision() > newest.get_revision()) {
        newest = *table;
      }
    }
  }
  return newest;
}

Result<CredentialTable> read_current_table(const std::filesystem::path& path,
                                           const CredentialTable& backup) {
  TRAFMAT_ASSIGN(const std::string text, read_text_file(path));
  Result<CredentialTable> table = CredentialTable::parse(text);
  if (!table) {
    return make_error(ErrorCode::kInvalidArgument, "--credentials={}: {}", path.string(),
                      table.error().message);
  }
  if (table->get_revision() < backup.get_revision()) {
    return make_error(ErrorCode::kConflict,
                      "--credentials={} has revision={}, so it is older than the backup with "
                      "revision={}; pass a current file, or --new-operator-token",
                      path.string(), table->get_revision(), backup.get_revision());
  }
  return table;
}

Result<CredentialTable> replace_credentials(CredentialTable table, const std::string& token) {
  for (const Principal& principal : table.list_principals()) {
    TRAFMAT_TRY(table.remove_credential(principal.name));
  }
  TRAFMAT_TRY(table.add_credential(
      {.name = "operator", .roles = {std::string(kAnalystRole), std::string(kOperatorRole)}},
      token));
  return table;
}

}  // namespace

bool is_copied_directory(const DataDirectory& directory, const SavedMembership& membership) {
  // A program that preserves modification times creates each file after that time.
  if (const Result<FileStatus> file = read_file_status(directory.get_membership_file());
      file && file->id.get_birth_time() > file->modification_time) {
    return true;
  }
  // Any program but an update in place creates another directory.
  const Result<FileStatus> segments = read_file_status(directory.get_segment_directory());
  return segments && membership.directory_birth_time != 0 &&
         segments->id.get_birth_time() != membership.directory_birth_time;
}

void RestoredCredentials::add_options(CLI::App& command, CLI::Option* required_option) {
  CLI::Option* table = command
                           .add_option("--credentials", table_file,
                                       "A credentials.json from after the last revocation")
                           ->check(CLI::ExistingFile)
                           ->needs(required_option);
  command
      .add_option("--new-operator-token", token_file,
                  "Revoke all credentials, and write a token for `operator` to this new file")
      ->check(CLI::NonexistentPath)
      ->needs(required_option)
      ->excludes(table);
}

Status RestoredCredentials::check_is_set() const {
  if (const std::filesystem::path directory =
          std::filesystem::absolute("." / token_file).parent_path();
      !token_file.empty() && ::access(directory.c_str(), W_OK | X_OK) != 0) {
    return make_system_error(errno, "cannot write --new-operator-token=" + token_file.string());
  }
  if (empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a backup lacks later revocations, so a restore needs --credentials with a "
                      "current credentials.json, or --new-operator-token");
  }
  return {};
}

Status RestoredCredentials::replace_tables(std::vector<TableSnapshot>& snapshots) const {
  const CredentialTable backup = find_newest_table(snapshots);
  TRAFMAT_ASSIGN(const CredentialTable table, table_file.empty()
                                                  ? replace_credentials(backup, token)
                                                  : read_current_table(table_file, backup));
  for (TableSnapshot& snapshot : snapshots) {
    snapshot[get_table_key(kCredentialTableName)] = table.serialize();
  }
  return {};
}

Status RestoredCredentials::save_token() const {
  return token_file.empty() ? Status() : write_file_atomically(token_file, token + "\n");
}

}  // namespace trafmat
