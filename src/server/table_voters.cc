#include "server/table_voters.h"

#include <algorithm>
#include <utility>

#include "protocol/server.pb.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kVotersFormatVersion = 1;

VoterSet list_voters(const Placement& placement, bool includes_draining_nodes = false) {
  VoterSet voters;
  for (const NodeInfo& node : placement.nodes) {
    if (includes_draining_nodes || !node.is_draining) {
      voters.insert(node.id);
    }
  }
  return voters;
}

std::size_t count_votes(const std::set<NodeId>& nodes, const VoterSet& voters) {
  return std::ranges::count_if(nodes, [&](NodeId node) { return voters.contains(node); });
}

}  // namespace

TableVoters::TableVoters(ClusterView& cluster, Executor executor, const std::string& table_name,
                         std::function<Task<Status>()> synchronize_table)
    : cluster_(cluster),
      executor_(std::move(executor)),
      key_prefix_("/trafmat/voters/" + table_name + "/"),
      synchronize_table_(std::move(synchronize_table)) {}

Task<Status> TableVoters::store_voters() {
  return run_on(executor_, store_semaphore_.run_task(1, store_if_changed()));
}

std::set<VoterSet> TableVoters::get_voter_sets() const {
  const std::lock_guard lock(mutex_);
  return voter_sets_;
}

Task<Status> TableVoters::store_if_changed() {
  const PlacementPtr placement = cluster_.get_placement();
  const NodeInfo* self = placement->find_node(cluster_.get_node_id());
  // The set of a stopped node becomes outdated, so a draining one relies on its peers' sets.
  const VoterSet voters =
      self == nullptr || self->is_draining ? VoterSet() : list_voters(*placement);
  const std::set<VoterSet> final_sets = {voters};
  if (has_stored_voters_ && get_voter_sets() == final_sets) {
    co_return Status();
  }
  const std::string key = key_prefix_ + std::to_string(cluster_.get_node_id());
  TRAFMAT_CO_ASSIGN(const auto entry, co_await cluster_.get_etcd().get_entry(key));
  {
    const std::lock_guard lock(mutex_);
    voter_sets_.insert(voters);
  }
  wire::StoredVoters message;
  message.set_format_version(kVotersFormatVersion);
  message.set_node(cluster_.get_node_id());
  message.mutable_voters()->Add(voters.begin(), voters.end());
  // The condition keeps a delayed earlier write from replacing this one.
  EtcdTransaction transaction{.conditions = {{key, entry ? entry->mod_revision : 0}},
                              .puts = {{key, message.SerializeAsString()}}};
  TRAFMAT_CO_ASSIGN(const auto result,
                    co_await cluster_.get_etcd().commit_transaction(std::move(transaction)));
  if (!result.succeeded) {
    co_return make_error(ErrorCode::kUnavailable, "key={} changed during its update", key);
  }
  TRAFMAT_CO_TRY(co_await synchronize_table_());
  has_stored_voters_ = true;
  const std::lock_guard lock(mutex_);
  voter_sets_ = final_sets;
  co_return Status();
}

Task<Result<VotersByNode>> TableVoters::load_all_voters() {
  TRAFMAT_CO_ASSIGN(const EtcdRangeResult range,
                    co_await cluster_.get_etcd().get_range(EtcdKeyRange::from_prefix(key_prefix_)));
  VotersByNode voters;
  for (const EtcdEntry& entry : range.entries) {
    wire::StoredVoters message;
    if (!message.ParseFromString(entry.value) || message.format_version() != kVotersFormatVersion) {
      co_return make_error(ErrorCode::kCorrupt, "key={} has no voters of format_version={}",
                           entry.key, kVotersFormatVersion);
    }
    voters[message.node()] = VoterSet(message.voters().begin(), message.voters().end());
  }
  co_return voters;
}

bool has_read_quorum(const std::set<NodeId>& responders, const std::set<VoterSet>& voter_sets) {
  return std::ranges::all_of(voter_sets, [&](const VoterSet& voters) {
    return !voters.empty() && 2 * count_votes(responders, voters) >= voters.size();
  });
}

bool has_write_quorum(const std::set<NodeId>& saved_nodes, const Placement& placement,
                      const VotersByNode& stored_voters) {
  const auto has_majority = [&](const VoterSet& voters) {
    return 2 * count_votes(saved_nodes, voters) > voters.size();
  };
  const auto intersects_read_quorums = [&](const NodeInfo& node) {
    if (saved_nodes.contains(node.id)) {
      return true;
    }
    // A rebuilt etcd has no voters of a node that has not started since.
    const auto entry = stored_voters.find(node.id);
    return entry == stored_voters.end()
               ? has_majority(list_voters(placement, /*includes_draining_nodes=*/true))
               : entry->second.empty() || has_majority(entry->second);
  };
  return has_majority(list_voters(placement)) &&
         std::ranges::all_of(placement.nodes, intersects_read_quorums);
}

}  // namespace trafmat
