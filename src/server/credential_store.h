#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>

#include "cluster/cluster_view.h"
#include "common/service_context.h"
#include "server/credential_table.h"

namespace trafmat {

// Keeps one CredentialTable on all nodes. etcd orders the changes, and each node saves the newest
// table in its data directory, so that revocations survive the loss of etcd's data. Thread-safe.
class CredentialStore {
 public:
  // Registers an RPC handler.
  CredentialStore(ServiceContext& context, ClusterView& cluster, std::filesystem::path saved_file);

  // Adopts the newest of `initial_file` (optional), the saved file and etcd's table, and writes it
  // to etcd if that is behind. Call it again after a retryable error.
  Task<Status> initialize(std::filesystem::path initial_file);

  // Polls etcd for the changes that this node has missed.
  void start();

  [[nodiscard]] std::shared_ptr<const CredentialTable> get_table() const;

  // Applies `change` atomically for the whole cluster. It may be called more than once.
  // Returns once every responsive node has the new table.
  Task<Status> update_table(std::function<Status(CredentialTable&)> change);

 private:
  Task<Status> commit_change(std::function<Status(CredentialTable&)> change);
  Task<> broadcast_table();
  Task<Status> synchronize_table();
  Task<> poll_for_changes();
  void adopt_if_newer(CredentialTable table);
  void save_table();

  ServiceContext& context_;
  ClusterView& cluster_;
  EtcdClient& etcd_;
  std::filesystem::path saved_file_;
  std::atomic<EtcdRevision> known_revision_ = 0;
  mutable std::mutex table_mutex_;
  std::shared_ptr<const CredentialTable> table_ = std::make_shared<CredentialTable>();
  std::atomic<bool> is_save_queued_ = false;
  // An fsync on a slow disk must not occupy the workers that queries need. Destroyed first.
  WorkerPool disk_thread_{1, "credentials"};
};

}  // namespace trafmat
