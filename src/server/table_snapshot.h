#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

// Carries the credential and feed name tables from the disks into a rebuilt etcd.
namespace trafmat {

inline constexpr const char* kCredentialTableName = "credentials";
inline constexpr const char* kFeedNameTableName = "feed_names";

// Serialized tables, by their keys in etcd.
using TableSnapshot = std::map<std::string, std::string>;

[[nodiscard]] std::string get_table_key(std::string_view table_name);

// Omits a file that cannot be read.
[[nodiscard]] TableSnapshot read_saved_tables(const std::filesystem::path& credentials_file,
                                              const std::filesystem::path& feed_names_file);

// Returns the newest intact version of each table. Its revision is raised above that of any
// unconfirmed change that a missing disk may hold.
[[nodiscard]] TableSnapshot merge_saved_tables(const std::vector<TableSnapshot>& snapshots);

}  // namespace trafmat
