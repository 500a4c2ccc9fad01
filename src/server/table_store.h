#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "cluster/cluster_view.h"
#include "common/service_context.h"
#include "server/table_snapshot.h"
#include "server/table_voters.h"

namespace trafmat {

// What TableStore::update_table waits for.
enum class TableConfirmation : std::uint8_t {
  kOneNode,  // For a change whose loss grants nothing, and whose result a refusal would lose.
  kMajority,
  kMajorityAndLeases,  // Also until unresponsive nodes have stopped using the old table.
};

// Keeps one Table on all nodes: a CredentialTable or a FeedNameTable. etcd orders the changes, and
// each node saves the newest table in its data directory, so that they survive the loss of etcd's
// data. A node trusts its table for a limited time after etcd, or half of its voters, confirmed it.
// Thread-safe.
template <typename Table>
class TableStore {
 public:
  // Registers RPC handlers. `name` identifies the table in etcd and in messages. `saved_file` is
  // written on `disk_thread`.
  TableStore(ServiceContext& context, ClusterView& cluster, WorkerPool& disk_thread,
             const std::string& name, std::filesystem::path saved_file);

  // Adopts the newer of the saved file and etcd's table, or `initial_table` if neither exists, and
  // writes it to etcd if that is behind. Call it again after a retryable error.
  Task<Status> initialize(Table initial_table);

  // Polls etcd for the changes that this node has missed.
  void start();

  [[nodiscard]] std::shared_ptr<const Table> get_table() const;

  // Returns kUnavailable once the table's lease has expired.
  Result<std::shared_ptr<const Table>> get_confirmed_table() const;

  // Returns kUnavailable if a change that the table lacks can have been reported as complete.
  Status check_is_current() const;

  // Waits until the placement lists this node, and reads etcd again. No change is sent to a new
  // node before that, so it must not serve clients until this succeeds.
  Task<Status> synchronize_after_join();

  // See TableVoters::store_voters. Each poll repeats it.
  Task<Status> store_voters() { return voters_.store_voters(); }

  // Applies `change` atomically for the whole cluster. It may be called more than once.
  // Returns once every node has saved the new table or has had time to read it from etcd. Returns
  // kUnavailable, although the change applies, unless the nodes of `confirmation` have saved it.
  Task<Status> update_table(std::function<Status(Table&)> change,
                            TableConfirmation confirmation = TableConfirmation::kMajority);

  // Saves the table unless it is saved already. Call it on the disk thread or after that stops.
  Status save_table();

 private:
  Task<Status> commit_change(std::function<Status(Table&)> change);
  Task<Status> broadcast_table(TableConfirmation confirmation);
  Task<Status> synchronize_table();
  [[nodiscard]] Duration get_poll_interval() const;
  [[nodiscard]] Duration get_broadcast_timeout() const;
  [[nodiscard]] Duration get_lease_duration() const;
  Status check_confirmation_age(Duration max_age) const;
  void record_confirmation(TimePoint request_time);
  Task<> confirm_with_peers();
  Task<> poll_for_changes();
  Task<> synchronize_if_changed();
  void adopt_if_newer(Table table);

  ServiceContext& context_;
  ClusterView& cluster_;
  EtcdClient& etcd_;
  WorkerPool& disk_thread_;
  std::string name_;
  std::string etcd_key_ = get_table_key(name_);
  std::string adopt_method_name_ = name_ + ".adopt";
  std::string read_method_name_ = name_ + ".read";
  std::filesystem::path saved_file_;
  TableVoters voters_;
  std::atomic<EtcdRevision> known_revision_ = 0;
  mutable std::mutex table_mutex_;
  std::shared_ptr<const Table> table_ = std::make_shared<Table>();
  std::atomic<TimePoint> confirmation_time_;  // Written under table_mutex_.
  std::atomic<TimePoint> etcd_response_time_;
  // These two are confined to save_table().
  std::shared_ptr<const Table> saved_table_ = table_;
  std::shared_ptr<const Table> unsaved_table_;  // The last one that could not be saved.
};

}  // namespace trafmat
