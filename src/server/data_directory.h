#pragma once

#include <cstdint>
#include <filesystem>

#include "common/file.h"
#include "common/identifiers.h"

namespace trafmat {

// Exclusive use of a node's data directory, which records the cluster and node that it belongs to.
class DataDirectory {
 public:
  static constexpr const char* kMembershipFile = "membership";
  static constexpr const char* kCredentialsFile = "credentials.json";

  // Creates `path` if necessary. Returns kConflict if another process uses it or another node wrote
  // it.
  static Result<DataDirectory> open(const std::filesystem::path& path, NodeId node);

  // Returns 0 for a directory that belongs to no cluster yet.
  [[nodiscard]] std::uint64_t get_cluster_id() const { return cluster_id_; }
  Status set_cluster_id(std::uint64_t cluster_id);

  [[nodiscard]] std::filesystem::path get_segment_directory() const { return path_ / "segments"; }
  [[nodiscard]] std::filesystem::path get_spill_directory() const { return path_ / "spill"; }
  [[nodiscard]] std::filesystem::path get_membership_file() const {
    return path_ / kMembershipFile;
  }
  [[nodiscard]] std::filesystem::path get_feed_names_file() const {
    return path_ / "feed-names.json";
  }
  [[nodiscard]] std::filesystem::path get_credentials_file() const {
    return path_ / kCredentialsFile;
  }
  [[nodiscard]] std::filesystem::path get_audit_file() const { return path_ / "audit.jsonl"; }
  [[nodiscard]] std::filesystem::path get_replaced_disk_marker() const {
    return path_ / "audit.incomplete";
  }

  // Writes and syncs a temporary file. A full disk is no error.
  Status probe_disk() const;

 private:
  std::filesystem::path path_;
  FileDescriptor lock_;
  NodeId node_ = 0;
  std::uint64_t cluster_id_ = 0;
};

}  // namespace trafmat
