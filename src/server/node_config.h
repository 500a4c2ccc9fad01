#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/tls_files.h"
#include "control/cluster_config.h"
#include "layers/tile_config.h"
#include "storage/files/segment_store.h"
#include "storage/log/log_config.h"

namespace trafmat {

// Code, one largest batch and the running jobs need this much, and none of them can spill.
inline constexpr std::uint64_t kMinMemoryLimitBytes = std::uint64_t{192} << 20;

// The contents of a node's TOML file. docs/reference/configuration.md describes each setting.
struct NodeConfig {
  std::filesystem::path data_directory;
  std::filesystem::path key_file;
  std::filesystem::path credentials_file;
  std::vector<std::string> initial_feed_names;
  std::string listen_host;  // If empty, the host of each advertised address.
  TlsFiles tls;
  // 0 derives each of these from the machine.
  std::uint64_t memory_limit_bytes = 0;
  // Saves up to a core while the load rises in a virtual machine (journal/scale-out.md). Off by
  // default, because it delays startup by about 0.5 s per GiB and an idle node keeps the memory.
  std::uint64_t preallocated_bytes = 0;
  std::uint32_t worker_thread_count = 0;
  std::uint32_t io_thread_count = 0;
  std::uint32_t standby_level = TileConfig().standby_level;
  Duration disclosure_interval{};  // As in QueryConfig.
  ClusterConfig cluster;
  SegmentStoreConfig store;
  LogConfig log;
};

// Relative paths in the file are resolved against its directory.
Result<NodeConfig> read_node_config(const std::filesystem::path& path);

// Leaves paths as they are written, for the file of another machine.
Result<NodeConfig> read_unresolved_node_config(const std::filesystem::path& path);

// Writes the settings that differ from their defaults or, if `path` exists, changes only those that
// differ from it, keeping its comments. Paths inside `root` are written relative to the file, so
// that a copy of `root` never refers to the original.
Status write_node_config(const std::filesystem::path& path, NodeConfig config,
                         const std::filesystem::path& root);

// Whether every setting of the configuration file is equal in both.
[[nodiscard]] bool has_equal_settings(NodeConfig first, NodeConfig second);

// Applies "key=value" strings, whose values need no TOML quoting.
Status apply_settings(const std::vector<std::string>& assignments, NodeConfig& config);

}  // namespace trafmat
