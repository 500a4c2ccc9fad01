#pragma once

#include <cstdint>
#include <optional>

#include "control/cluster_config.h"
#include "control/metadata/etcd_client.h"
#include "control/placement/placement.h"

namespace trafmat {

// A cluster's identity and placement, as stored in etcd.
struct ClusterRecord {
  std::uint64_t cluster_id = 0;
  std::uint64_t key_fingerprint = 0;
  Placement placement;
  EtcdRevision revision = 0;  // Of the stored record that this one was read from; 0 if none.
};

Task<Result<std::optional<ClusterRecord>>> read_cluster_record(
    EtcdClient& etcd, EtcdReadMode mode = EtcdReadMode::kReadIndex);

// Stores `record` if the stored one still has record.revision, and returns whether it did.
// `transaction` commits atomically with it.
Task<Result<bool>> replace_cluster_record(EtcdClient& etcd, ClusterRecord record,
                                          EtcdTransaction transaction = {});

// Returns the stored placement's version, or 0, by reading a few bytes.
Task<Result<std::uint64_t>> read_placement_version(EtcdClient& etcd);

// Returns the write that marks the placement `version` as one that regroups the failure domains.
[[nodiscard]] EtcdTransaction::Put make_domains_version_put(std::uint64_t version);
// Returns the version of the last such placement, or 0.
Task<Result<std::uint64_t>> read_domains_version(EtcdClient& etcd);

// Keeps nodes with empty disks from creating a cluster in an etcd that has lost `cluster_id`. Does
// nothing if etcd holds a cluster.
Task<Status> mark_cluster_lost(EtcdClient& etcd, std::uint64_t cluster_id);

// Returns the stored record, creating it if `config` permits. See ClusterView::initialize().
Task<Result<ClusterRecord>> open_cluster_record(EtcdClient& etcd, ClusterConfig config);

// Returns a random value other than 0.
[[nodiscard]] std::uint64_t generate_random_id();

}  // namespace trafmat
