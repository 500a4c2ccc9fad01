#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "anonymize/key.h"
#include "cli/command.h"
#include "cli/restored_backup.h"
#include "common/list_text.h"
#include "common/text.h"
#include "server/backup/backup_restorer.h"
#include "server/deployment/etcd_directory.h"
#include "server/deployment/local_cluster.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

Status check_key(const Path& key_file, const wire::BackupManifest& manifest) {
  TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(key_file));
  if (compute_key_fingerprint(key) != manifest.key_fingerprint()) {
    return make_error(ErrorCode::kConflict, "the backup was written with another key than {}",
                      key_file.string());
  }
  return {};
}

std::vector<Path> list_etcd_directories(const Path& cluster_directory) {
  std::vector<Path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(cluster_directory)) {
    if (entry.path().filename().string().starts_with("etcd-")) {
      paths.push_back(entry.path());
    }
  }
  return paths;
}

// `problems` are those of the files of the manifest at `path`.
Status report_problems(const std::vector<std::string>& problems, const Path& path) {
  for (const std::string& problem : problems) {
    spdlog::error("{}", problem);
  }
  return problems.empty() ? Status()
                          : make_error(ErrorCode::kCorrupt, "{} files of {} are missing or damaged",
                                       problems.size(), path.string());
}

struct RestoreCommand {
  Path source;
  Path cluster_directory;
  Path key_file;
  std::vector<Path> config_paths;
  std::string node_list;
  RestoredCredentials credentials;
  bool only_verifies = false;
  bool accepts_data_loss = false;

  void add_options(CLI::App& command) {
    command
        .add_option("--from", source,
                    "A backup's directory, for its newest manifest, or a manifest")
        ->check(CLI::ExistingPath)
        ->required();
    CLI::App& target = *command.add_option_group("Target")->require_option(1);
    CLI::Option* local =
        target.add_option("--data-dir", cluster_directory,
                          "Directory of a `trafmat up` cluster: new, or without data");
    target.add_option("--config", config_paths, "Configuration of each node on this machine")
        ->check(CLI::ExistingFile);
    target.add_flag("--verify", only_verifies, "Only read and verify every file");
    command.add_option("--nodes", node_list,
                       "All node ids of the restored cluster, such as 0-2 (default: the backup's)");
    command.add_option("--key-file", key_file, "The anonymization key, for a new --data-dir")
        ->check(CLI::ExistingFile)
        ->needs(local);
    credentials.add_options(command, local);
    command
        .add_flag("--accept-data-loss", accepts_data_loss,
                  "Accept the loss of the parts that an incomplete backup lacks")
        ->needs(local);
  }

  Status run() {
    const bool is_directory = std::filesystem::is_directory(source);
    const BackupDirectory directory(is_directory ? source
                                                 : std::filesystem::absolute(source).parent_path());
    const std::vector<Path> manifests =
        is_directory ? directory.list_manifests() : std::vector{source};
    if (manifests.empty()) {
      return make_error(ErrorCode::kNotFound, "--from={} has no finished backup", source.string());
    }
    TRAFMAT_ASSIGN(const wire::BackupManifest manifest, read_backup_manifest(manifests.back()));
    if (manifest.time().empty()) {
      return make_error(ErrorCode::kInvalidArgument, "--from={} is of an unfinished backup",
                        source.string());
    }
    const std::vector<std::string> incomplete_ranges = list_incomplete_ranges(manifest);
    for (const std::string& range : incomplete_ranges) {
      spdlog::warn("{}", range);
    }
    if (!only_verifies) {
      return restore_backup(directory, manifest, manifests.back());
    }
    std::vector<std::string> problems = verify_backup(directory, manifest, {}).problems;
    const Result<std::string> text = read_text_file(directory.get_credentials_path());
    if (const auto table = text ? CredentialTable::parse(*text) : text.error(); !table) {
      problems.push_back(
          fmt::format("{}: {}", directory.get_credentials_path().string(), table.error().message));
    }
    TRAFMAT_TRY(report_problems(problems, manifests.back()));
    if (!incomplete_ranges.empty()) {
      return make_error(ErrorCode::kDataLoss,
                        "the backup of {} is incomplete, but its other data can be restored",
                        manifest.time());
    }
    fmt::print("The backup of {} is intact.\n", manifest.time());
    return {};
  }

  Status restore_backup(const BackupDirectory& directory, const wire::BackupManifest& manifest,
                        const Path& manifest_path) {
    TRAFMAT_TRY(check_feature_version("the backup", manifest.feature_version()));
    const bool is_local = !cluster_directory.empty();
    const bool is_new = is_local && LocalCluster::list_node_configs(cluster_directory).empty();
    TRAFMAT_TRY(is_local ? credentials.check_is_set() : Status());
    TRAFMAT_TRY(is_new ? check_new_cluster(manifest) : Status());
    TRAFMAT_ASSIGN(RestoreTarget target, select_nodes(manifest, is_new));
    TRAFMAT_TRY(is_new ? Status() : add_data_directories(manifest, target));
    TRAFMAT_TRY(check_data_directories(target));
    const std::string table_key = get_table_key(kCredentialTableName);
    std::vector<TableSnapshot> tables = {{{table_key, manifest.credentials()}}};
    if (is_local) {
      for (const auto& [node, path] : target.data_directories) {
        tables.push_back(read_saved_tables(path / DataDirectory::kCredentialsFile, {}));
      }
      TRAFMAT_TRY(credentials.replace_tables(tables));
    }
    const BackupVerification verification = verify_backup(directory, manifest, target);
    TRAFMAT_TRY(report_problems(verification.problems, manifest_path));

    // Nothing was written until here.
    if (is_new) {
      TRAFMAT_TRY(create_local_cluster(target.nodes.size(), tables.front().at(table_key)));
      TRAFMAT_TRY(add_data_directories(manifest, target));
    }
    TRAFMAT_TRY(restore_data_directories(directory, manifest, verification, target));
    fmt::print("Restored the backup of {} to {} of {} nodes.\n", manifest.time(),
               target.data_directories.size(), target.nodes.size());
    if (is_local) {
      return recover_restored_cluster(cluster_directory, credentials, accepts_data_loss);
    }
    fmt::print("Once all have their data, rebuild etcd with `trafmat recover --restore`.\n");
    return {};
  }

  Status check_new_cluster(const wire::BackupManifest& manifest) const {
    if (key_file.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--data-dir={} holds no cluster, so it needs --key-file",
                        cluster_directory.string());
    }
    return check_key(key_file, manifest);
  }

  // The nodes of a new cluster are numbered from 0, and none of them is draining.
  Result<RestoreTarget> select_nodes(const wire::BackupManifest& manifest, bool is_new) const {
    RestoreTarget target;
    if (node_list.empty()) {
      for (const auto& node : manifest.nodes()) {
        target.nodes.push_back(node.id());
        if (node.is_draining()) {
          target.draining_nodes.push_back(node.id());
        }
      }
    } else {
      TRAFMAT_ASSIGN(const auto ids, parse_id_list("--nodes", node_list, kMaxNodeCount - 1));
      target.nodes.assign(ids.begin(), ids.end());
    }
    if (target.nodes.size() == target.draining_nodes.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "no node can get the data; name some with --nodes");
    }
    if (is_new) {
      target.nodes.resize(target.nodes.size() - std::exchange(target.draining_nodes, {}).size());
      std::iota(target.nodes.begin(), target.nodes.end(), 0);
    }
    return target;
  }

  Result<std::vector<Path>> list_local_configs(const RestoreTarget& target) const {
    for (const Path& path : list_etcd_directories(cluster_directory)) {
      TRAFMAT_ASSIGN(const bool has_data, has_write_ahead_log({path}));
      if (has_data) {
        return make_error(ErrorCode::kConflict, "{} has data; delete it before the restore",
                          path.string());
      }
    }
    const std::map<NodeId, Path> configs = LocalCluster::list_node_configs(cluster_directory);
    std::vector<Path> paths;
    for (const NodeId node : target.nodes) {
      if (!configs.contains(node)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--data-dir={} has no node={}; name its nodes with --nodes",
                          cluster_directory.string(), node);
      }
      paths.push_back(configs.at(node));
    }
    return paths;
  }

  Status add_data_directories(const wire::BackupManifest& manifest, RestoreTarget& target) {
    if (!cluster_directory.empty()) {
      TRAFMAT_ASSIGN(config_paths, list_local_configs(target));
    }
    for (const Path& path : config_paths) {
      TRAFMAT_ASSIGN(const NodeConfig config, read_node_config(path));
      TRAFMAT_TRY(check_key(config.key_file, manifest));
      if (!std::ranges::binary_search(target.nodes, config.cluster.node_id)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "node={} of {} is not among the nodes {}; name them all with --nodes",
                          config.cluster.node_id, path.string(), fmt::join(target.nodes, ","));
      }
      target.data_directories[config.cluster.node_id] = config.data_directory;
    }
    return {};
  }

  // Its initial credentials are `table`, so it generates no token that the restore would revoke.
  Status create_local_cluster(std::size_t node_count, const std::string& table) const {
    TRAFMAT_TRY(make_directories(cluster_directory / "config"));
    TRAFMAT_TRY(write_file_atomically(
        cluster_directory / "config" / DataDirectory::kCredentialsFile, table));
    TRAFMAT_TRY(LocalCluster::start({.directory = cluster_directory,
                                     .node_count = static_cast<std::uint32_t>(node_count),
                                     .key_file = key_file,
                                     .starts_nodes = false}));
    // Its etcd was ended during its bootstrap.
    for (const Path& path : list_etcd_directories(cluster_directory)) {
      std::filesystem::remove_all(path);
    }
    return {};
  }
};

const CommandRegistration kRegistration(
    "restore",
    {"Fill empty data directories from a backup, or verify one",
     "  trafmat restore --from backup --verify\n"
     "  trafmat restore --from backup --config node.toml\n"
     "  trafmat restore --from backup --data-dir new --key-file key --new-operator-token new.token",
     &configure_command<RestoreCommand>});

}  // namespace
}  // namespace trafmat
