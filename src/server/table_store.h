#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "common/service_context.h"
#include "control/admin_request.h"
#include "control/cluster_view.h"
#include "server/table_quorum.h"
#include "server/table_snapshot.h"

namespace trafmat {

// What TableStore::update_table waits for.
enum class TableConfirmation : std::uint8_t {
  kMajority,
  kMajorityAndLeases,  // Also until unresponsive nodes have stopped using the old table.
};

// Keeps one Table on all nodes: a CredentialTable or a FeedNameTable. etcd orders the changes, and
// each node saves the newest table in its data directory, so that they survive the loss of etcd's
// data. A node trusts its table for a limited time after etcd, or half of the table's voters
// (server/table_quorum.h), confirmed it. Thread-safe.
template <typename Table>
class TableStore {
 public:
  // May be called more than once.
  using Change = std::function<Status(Table&)>;

  // Registers RPC handlers. `name` identifies the table in etcd and in messages. `saved_file` is
  // written on `disk_thread`.
  TableStore(ServiceContext& context, ClusterView& cluster, WorkerPool& disk_thread,
             const std::string& name, std::filesystem::path saved_file);

  // Adopts the newer of the saved file and etcd's table, or `initial_table` if both are empty, and
  // writes it to etcd if that is behind. Call it again after a retryable error. It must succeed
  // before the RPC server starts.
  Task<Status> initialize(Table initial_table);

  // Polls etcd for the changes that this node has missed.
  void start();

  [[nodiscard]] std::shared_ptr<const Table> get_table() const;

  // Returns kUnavailable once the table's lease has expired.
  Result<std::shared_ptr<const Table>> get_confirmed_table() const;

  // Returns kUnavailable if a change that the table lacks can have been reported as complete.
  Status check_is_current() const;

  // Returns kUnavailable after a pause of this process, until etcd has answered or had time to. The
  // cluster can have been restored meanwhile, which only etcd reveals.
  Status check_etcd_after_pause() const;

  // After success, get_table() has every change that was committed before this call.
  Task<Status> synchronize_table();

  // Waits until the placement lists this node, and reads etcd again. No change is sent to a new
  // node before that, so it must not serve clients until this succeeds.
  Task<Status> synchronize_after_join();

  // Returns kUnavailable if too many voters are down for update_table to confirm a change.
  Status check_majority_is_up() const;

  // Applies `change` atomically for the whole cluster, unless `request` has applied it already.
  // Returns once every node has saved the new table or has had time to read it from etcd. Returns
  // kUnavailable, although the change applies, unless the nodes of `confirmation` have saved it.
  // kNotFound from `change` is confirmed in the same way, because it can be due to such a change.
  Task<Status> update_table(AdminRequest request, Change change,
                            TableConfirmation confirmation = TableConfirmation::kMajority);

  // Makes the placement's non-draining nodes the voters, and drops each earlier set of voters of
  // which a majority responds. One node repeats it until no earlier set is left.
  Task<Status> reconfigure_voters();

  // Removes `node` from the earlier sets of voters. Requires the ETag that `request` expects, and
  // does not replace it.
  Task<Status> confirm_node_stopped(NodeId node, AdminRequest request);

  // Saves the table unless it is saved already. Call it on the disk thread or after that stops.
  Status save_table();

 private:
  struct StoredTable {
    Table table;
    EtcdRevision mod_revision = 0;
  };

  // The outcome of sending one revision to all nodes.
  struct Broadcast {
    VoterConfiguration voters;  // Of that revision.
    VoterSet saved_nodes;
    TimePoint last_save_time;
    std::optional<Error> failure;  // Of any node.
  };

  Task<Result<StoredTable>> read_table();
  Task<Status> commit_change(Change change, std::optional<AdminRequest> request = std::nullopt,
                             bool replaces_etag = true);
  Task<Broadcast> broadcast_table();
  Task<Status> confirm_change(TableConfirmation confirmation);
  [[nodiscard]] VoterConfiguration follow_placement(VoterConfiguration voters) const;
  [[nodiscard]] bool must_reconfigure_voters() const;
  [[nodiscard]] Duration get_poll_interval() const;
  [[nodiscard]] Duration get_broadcast_timeout() const;
  [[nodiscard]] Duration get_lease_duration() const;
  [[nodiscard]] Duration get_confirmation_age() const;
  [[nodiscard]] bool is_poll_overdue() const;
  Status check_confirmation_age(Duration max_age) const;
  void record_confirmation(BootTime request_time);
  Task<> confirm_with_peers();
  Task<> poll_for_changes();
  Task<> poll_etcd();
  void adopt_if_newer(Table table);

  ServiceContext& context_;
  ClusterView& cluster_;
  EtcdClient& etcd_;
  const std::uint64_t generation_id_;
  WorkerPool& disk_thread_;
  std::string name_;
  std::string etcd_key_ = get_table_key(name_);
  // Has the table's revision in decimal, so that a poll does not transfer the table.
  std::string revision_key_ = get_table_key("table_revisions/" + name_);
  std::string adopt_method_name_ = name_ + ".adopt";
  std::string read_method_name_ = name_ + ".read";
  std::filesystem::path saved_file_;
  mutable std::mutex table_mutex_;
  std::shared_ptr<const Table> table_ = std::make_shared<Table>();
  std::atomic<BootTime> confirmation_time_{};  // Written under table_mutex_.
  std::atomic<BootTime> etcd_response_time_{};
  std::atomic<BootTime> poll_time_{};           // Of the last iteration of poll_for_changes().
  std::atomic<BootTime> resume_time_{};         // Of the last one that followed a pause.
  std::atomic<bool> is_reconfiguring_ = false;  // Because of a poll.
  // These two are confined to save_table().
  std::shared_ptr<const Table> saved_table_ = table_;
  std::shared_ptr<const Table> unsaved_table_;  // The last one that could not be saved.
};

}  // namespace trafmat
