#include <spdlog/spdlog.h>

#include <algorithm>

#include "anonymize/key.h"
#include "cli/command.h"
#include "cli/restored_backup.h"
#include "common/list_text.h"
#include "common/text.h"
#include "server/backup/backup_restorer.h"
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

struct RestoreCommand {
  Path source;
  Path cluster_directory;
  Path key_file;
  std::vector<Path> config_paths;
  std::string node_list;
  RestoredCredentials credentials;
  bool only_verifies = false;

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
    const std::vector<std::string> problems =
        list_backup_problems(directory, manifest, only_verifies);
    for (const std::string& problem : problems) {
      spdlog::error("{}", problem);
    }
    if (!problems.empty()) {
      return make_error(ErrorCode::kCorrupt, "{} files of {} are missing or damaged",
                        problems.size(), manifests.back().string());
    }
    const std::vector<std::string> incomplete_ranges = list_incomplete_ranges(manifest);
    for (const std::string& range : incomplete_ranges) {
      spdlog::warn("{}", range);
    }
    if (only_verifies && !incomplete_ranges.empty()) {
      return make_error(ErrorCode::kDataLoss,
                        "the backup of {} is incomplete, but its other data can be restored",
                        manifest.time());
    }
    if (only_verifies) {
      fmt::print("The backup of {} is intact.\n", manifest.time());
      return {};
    }
    return restore_backup(directory, manifest);
  }

  Status restore_backup(const BackupDirectory& directory, const wire::BackupManifest& manifest) {
    TRAFMAT_TRY(check_feature_version("the backup", manifest.feature_version()));
    std::vector<NodeId> nodes;
    for (const auto& node : manifest.nodes()) {
      nodes.push_back(node.id());
    }
    if (!node_list.empty()) {
      TRAFMAT_ASSIGN(const auto ids, parse_id_list("--nodes", node_list, kMaxNodeCount - 1));
      nodes.assign(ids.begin(), ids.end());
    }
    if (!cluster_directory.empty()) {
      TRAFMAT_TRY(prepare_local_cluster(manifest, nodes));
    }
    std::map<NodeId, Path> data_directories;
    for (const Path& path : config_paths) {
      TRAFMAT_ASSIGN(const NodeConfig config, read_node_config(path));
      TRAFMAT_TRY(check_key(config.key_file, manifest));
      if (!std::ranges::binary_search(nodes, config.cluster.node_id)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "node={} of {} is not among the nodes {}; name them all with --nodes",
                          config.cluster.node_id, path.string(), fmt::join(nodes, ","));
      }
      data_directories[config.cluster.node_id] = config.data_directory;
    }
    TRAFMAT_TRY(restore_data_directories(directory, manifest, nodes, data_directories));
    fmt::print("Restored the backup of {} to {} of {} nodes.\n", manifest.time(),
               data_directories.size(), nodes.size());
    if (!cluster_directory.empty()) {
      return recover_restored_cluster(cluster_directory, credentials);
    }
    fmt::print("Once all have their data, rebuild etcd with `trafmat recover --restore`.\n");
    return {};
  }

  // Creates the directory if necessary, and sets config_paths.
  Status prepare_local_cluster(const wire::BackupManifest& manifest, std::vector<NodeId>& nodes) {
    TRAFMAT_TRY(credentials.check_is_set());
    if (LocalCluster::list_node_configs(cluster_directory).empty()) {
      if (key_file.empty()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--data-dir={} holds no cluster, so it needs --key-file",
                          cluster_directory.string());
      }
      TRAFMAT_TRY(check_key(key_file, manifest));
      TRAFMAT_TRY(LocalCluster::start({.directory = cluster_directory,
                                       .node_count = static_cast<std::uint32_t>(nodes.size()),
                                       .key_file = key_file,
                                       .starts_nodes = false}));
      // Its etcd was ended during its bootstrap.
      for (const auto& entry : std::filesystem::directory_iterator(cluster_directory)) {
        if (entry.path().filename().string().starts_with("etcd-")) {
          std::filesystem::remove_all(entry.path());
        }
      }
      nodes.clear();
    }
    const bool selects_all = nodes.empty();
    const std::map<NodeId, Path> configs = LocalCluster::list_node_configs(cluster_directory);
    for (const auto& [node, path] : configs) {
      if (selects_all) {
        nodes.push_back(node);
      }
    }
    for (const NodeId node : nodes) {
      if (!configs.contains(node)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--data-dir={} has no node={}; name its nodes with --nodes",
                          cluster_directory.string(), node);
      }
      config_paths.push_back(configs.at(node));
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
