#include "server/deployment/etcd_directory.h"

#include "common/file.h"
#include "control/metadata/cluster_record.h"

namespace trafmat {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBootstrapHeader = "format_version=1\ncluster_token=";

// etcd replaces the whole directory when it creates its log, so the file never outlasts a
// bootstrap, and remains after a start that failed earlier.
fs::path get_bootstrap_file(const EtcdDirectory& directory) {
  return directory.wal_directory / "trafmat-bootstrap";
}

bool has_database(const EtcdDirectory& directory) {
  return fs::exists(directory.get_member_directory() / "snap" / "db");
}

Status make_private_directory(const fs::path& path) {
  if (!fs::exists(path)) {
    TRAFMAT_TRY(make_directories(path));
    fs::permissions(path, fs::perms::owner_all);
  }
  return {};
}

}  // namespace

std::string generate_cluster_token() { return fmt::format("{:016x}", generate_random_id()); }

Result<bool> has_write_ahead_log(const EtcdDirectory& directory) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory.wal_directory, error)) {
    if (entry.path().extension() == ".wal") {
      return true;
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_system_error(error.value(), "cannot list " + directory.wal_directory.string());
  }
  return false;
}

Status prepare_etcd_directory(const EtcdDirectory& directory, const EtcdBootstrap& bootstrap) {
  TRAFMAT_ASSIGN(const bool has_log, has_write_ahead_log(directory));
  if (has_log || (has_database(directory) && !fs::exists(get_bootstrap_file(directory)))) {
    return make_error(
        ErrorCode::kConflict,
        "{} has data of an etcd member; to replace it or to rebuild etcd, stop it and erase that "
        "directory first",
        (has_database(directory) ? directory.data_directory : directory.wal_directory).string());
  }
  TRAFMAT_TRY(make_private_directory(directory.data_directory));
  TRAFMAT_TRY(make_private_directory(directory.get_member_directory()));
  TRAFMAT_TRY(make_private_directory(directory.wal_directory));
  return write_file_atomically(get_bootstrap_file(directory),
                               fmt::format("{}{}\n", kBootstrapHeader, bootstrap.cluster_token));
}

Result<std::optional<EtcdBootstrap>> read_etcd_bootstrap(const EtcdDirectory& directory) {
  TRAFMAT_ASSIGN(const bool has_log, has_write_ahead_log(directory));
  if (const fs::path path = get_bootstrap_file(directory); !has_log && fs::exists(path)) {
    TRAFMAT_ASSIGN(const std::string text, read_text_file(path));
    if (!text.starts_with(kBootstrapHeader)) {
      return make_error(ErrorCode::kCorrupt, "{} does not have format_version=1", path.string());
    }
    return std::optional(EtcdBootstrap{text.substr(kBootstrapHeader.size())});
  }
  if (has_log != has_database(directory)) {
    return make_error(ErrorCode::kConflict,
                      "{} has {} write-ahead log, but {} has {} database; check their mounts or, "
                      "to replace this member or to rebuild etcd, erase both",
                      directory.wal_directory.string(), has_log ? "a" : "no",
                      directory.data_directory.string(), has_log ? "no" : "a");
  }
  if (!has_log) {
    return make_error(ErrorCode::kNotFound, "{} has no etcd data",
                      directory.data_directory.string());
  }
  return std::optional<EtcdBootstrap>();
}

}  // namespace trafmat
