#include "query/explore/audit_log.h"

#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/file.h"
#include "common/future.h"
#include "common/text.h"
#include "control/cluster_view.h"
#include "control/metadata/cluster_record.h"
#include "control/placement/failure_domains.h"
#include "control/placement/redundancy.h"
#include "protocol/explore.pb.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::AuditAppendRequest, wire::AuditAppendResponse> kAppendAuditMethod{
    "audit.append"};
constexpr RpcMethod<wire::AuditListRequest, wire::AuditListResponse> kListAuditMethod{
    "audit.list", TrafficClass::kBulk};
constexpr RpcMethod<wire::AuditCompareRequest, wire::AuditCompareResponse> kCompareAuditMethod{
    "audit.compare", TrafficClass::kBulk};
constexpr RpcMethod<wire::AuditRestoreRequest, wire::AuditAppendResponse> kRestoreAuditMethod{
    "audit.restore", TrafficClass::kBulk};

// The result of read_domains_version() for which all nodes have confirmed their copies, in decimal.
constexpr const char* kConfirmedDomainsKey = "/trafmat/audit/domains_version";

constexpr Duration kRepairInterval = std::chrono::seconds(2);
// Limits a node's writes of its expected keys to etcd.
constexpr Duration kMinSynchronizationInterval = std::chrono::milliseconds(100);
// An append then sends its record to all nodes instead.
constexpr Duration kEtcdWriteTimeout = std::chrono::milliseconds(500);
constexpr Duration kAllNodesTimeout = std::chrono::seconds(30);
// From this version, every node that has run has stored its expected keys, and every drain begins
// with prepare_drain().
constexpr FeatureVersion kExpectedKeysFeatureVersion = 5;
constexpr std::size_t kRepairChunkBytes = std::size_t{1} << 20;
constexpr std::size_t kComparedKeyCount = 16384;
// This many nodes can refuse a record, as with a full disk, and be replaced by their successors.
constexpr std::size_t kSpareReplicaCount = 3;

using WireKeys = google::protobuf::RepeatedPtrField<wire::AuditKey>;

// Followed by an origin, this is the key in etcd of the last record that it has sent to `holder`.
std::string format_appended_keys_prefix(NodeId holder) {
  return fmt::format("/trafmat/audit/appended/{}/", holder);
}

// Followed by a node and a time: the keys that this node expects since the removal of another one,
// without having had their records.
constexpr const char* kInheritedKeysPrefix = "/trafmat/audit/inherited/";

// Returns the audit keys in all values under `prefix`.
Task<Result<std::vector<AuditKey>>> read_audit_keys(EtcdClient& etcd, std::string prefix) {
  TRAFMAT_CO_ASSIGN(const EtcdRangeResult result,
                    co_await etcd.get_range(EtcdKeyRange::from_prefix(prefix)));
  std::vector<AuditKey> keys;
  for (const EtcdEntry& entry : result.entries) {
    std::ranges::copy(parse_audit_keys(entry.value), std::back_inserter(keys));
  }
  co_return keys;
}

// As format_drain_key(), for a process that was down. Other nodes write and delete it.
std::string format_stopped_drain_key(NodeId node) {
  return fmt::format("/trafmat/audit/drained_while_down/{}", node);
}

EtcdKeyRange make_stopped_drain_range(NodeId node) {
  const std::string key = format_stopped_drain_key(node);
  return {key, key + '\0'};
}

void add_wire_keys(std::span<const AuditKey> keys, WireKeys& output) {
  for (const AuditKey& key : keys) {
    wire::AuditKey& message = *output.Add();
    message.set_time(key.time);
    message.set_checksum(key.checksum);
  }
}

std::vector<AuditKey> parse_wire_keys(const WireKeys& messages) {
  std::vector<AuditKey> keys;
  for (const wire::AuditKey& message : messages) {
    keys.push_back({message.time(), message.checksum()});
  }
  return keys;
}

RpcResult<wire::AuditAppendResponse> make_append_response(const Status& status) {
  if (!status) {
    return status.error();
  }
  return wire::AuditAppendResponse();
}

RpcResult<wire::AuditListResponse> list_local_records(const wire::AuditListRequest& request,
                                                      AuditFile& file) {
  TRAFMAT_ASSIGN(
      const AuditPage page,
      file.read_page({request.before_time(), request.before_checksum()}, request.limit()));
  wire::AuditListResponse response;
  for (const auto& [key, record] : page.get_records()) {
    response.add_records(record);
  }
  response.set_has_unreadable_lines(file.has_unreadable_lines());
  TRAFMAT_ASSIGN(const std::vector<AuditKey> lost_keys, file.list_lost_keys());
  add_wire_keys(lost_keys, *response.mutable_lost_keys());
  return response;
}

RpcResult<wire::AuditCompareResponse> compare_local_records(
    const wire::AuditCompareRequest& request, AuditFile& file) {
  TRAFMAT_ASSIGN(AuditDigests digests, file.get_digests());
  TRAFMAT_ASSIGN(const auto missing_keys, file.find_missing_keys(parse_wire_keys(request.keys())));
  wire::AuditCompareResponse response;
  response.set_digest(digests[request.origin()]);
  add_wire_keys(missing_keys, *response.mutable_missing_keys());
  return response;
}

// Returns the replicas of a record that `origin` created, and then the spare ones. They are the
// first eligible nodes in cyclic id order from `origin`, beginning with one of each failure domain.
std::vector<NodeId> select_replicas(const Placement& placement, const FailureDomains& domains,
                                    NodeId origin) {
  std::vector<NodeId> nodes = placement.get_eligible_nodes();
  std::ranges::rotate(nodes, std::ranges::lower_bound(nodes, origin));
  const std::size_t limit =
      std::min(nodes.size(), placement.get_replica_count() + kSpareReplicaCount);
  std::vector<NodeId> replicas = domains.select_one_per_domain(nodes);
  replicas.resize(std::min(replicas.size(), limit));
  for (auto node = nodes.begin(); replicas.size() < limit; ++node) {
    if (std::ranges::count(replicas, *node) == 0) {
      replicas.push_back(*node);
    }
  }
  return replicas;
}

bool is_node_draining(const Placement& placement, NodeId node) {
  const NodeInfo* info = placement.find_node(node);
  return info != nullptr && info->is_draining;
}

Status check_copy_count(std::size_t copy_count, std::size_t required_count,
                        std::string_view cause) {
  if (copy_count < required_count) {
    return make_error(ErrorCode::kUnavailable,
                      "the audit record has {} of the required {} copies: {}", copy_count,
                      required_count, cause.empty() ? "too few nodes are up" : cause);
  }
  return {};
}

}  // namespace

std::string format_drain_key(NodeId node) { return fmt::format("/trafmat/audit/drained/{}", node); }

std::string format_expected_keys_key(NodeId node) {
  return fmt::format("/trafmat/audit/expected/{}", node);
}

std::uint64_t hash_audit_holders(const Placement& placement) {
  std::vector<Incarnation> processes;
  for (const NodeInfo& node : placement.nodes) {
    if (node.is_eligible()) {
      processes.push_back(node.incarnation);
    }
  }
  return XXH3_64bits(processes.data(), processes.size() * sizeof(Incarnation));
}

AuditLog::AuditLog(ClusterView& cluster, WorkerPool& disk_thread, AuditFile file,
                   std::filesystem::path replaced_disk_marker, Duration scrub_interval)
    : cluster_(cluster),
      disk_thread_(disk_thread),
      file_(std::move(file)),
      replaced_disk_marker_(std::move(replaced_disk_marker)),
      has_replaced_disk_(::access(replaced_disk_marker_.c_str(), F_OK) == 0),
      scrub_interval_(scrub_interval) {
  RpcServer& server = cluster.get_rpc_server();
  server.register_handler(kAppendAuditMethod, [this](auto request) {
    return disk_thread_.run(Priority::kIngest, [this, message = std::move(request.message)] {
      const Status status = check_accepts_records();
      has_records_ = has_records_ || status.ok();
      const Status result = status ? file_.append_record(message.record()) : status;
      file_changed_.notify_all();
      return make_append_response(result);
    });
  });
  server.register_handler(kRestoreAuditMethod, [this](auto request) {
    return use_file([this, message = std::move(request.message)] {
      const Status status = check_accepts_records();
      has_records_ = has_records_ || status.ok();
      const std::vector<std::string> records(message.records().begin(), message.records().end());
      std::vector<AuditKey> lost_keys;
      for (const std::string& record : records) {
        if (const std::optional<AuditKey> key = parse_lost_key_line(record)) {
          lost_keys.push_back(*key);
        }
      }
      if (status && !lost_keys.empty()) {
        return make_append_response(file_.add_expected_keys(lost_keys));
      }
      return make_append_response(status ? file_.restore_records(records) : status);
    });
  });
  server.register_handler(
      kListAuditMethod, [this](auto request) -> Task<RpcResult<wire::AuditListResponse>> {
        const wire::AuditListRequest& message = request.message;
        if (message.asks_all_nodes()) {
          wire::AuditListResponse response;
          response.set_has_unconfirmed_copies(!co_await check_all_copies(message.holders_hash()));
          co_return response;
        }
        co_return co_await use_file([&] {
          auto response = list_local_records(message, file_);
          record_file_damage();
          if (response) {
            response->message.set_has_replaced_disk(has_replaced_disk_);
            response->message.set_has_unconfirmed_copies(
                has_unconfirmed_copies(message.holders_hash()));
            response->message.set_confirmed_placement_version(confirmed_placement_version_);
          }
          return response;
        });
      });
  server.register_handler(kCompareAuditMethod, [this](auto request) {
    return use_file([this, message = std::move(request.message)] {
      return compare_local_records(message, file_);
    });
  });
}

Task<> AuditLog::synchronize_continuously() {
  while (true) {
    const std::uint64_t version = file_changed_.get_version();
    const Status status = co_await synchronize_expected_keys();
    co_await sleep_for(status ? kMinSynchronizationInterval : kRepairInterval);
    co_await file_changed_.wait_for_change(version, Clock::now() + kRepairInterval);
  }
}

Task<Status> AuditLog::synchronize_expected_keys() {
  const std::string key = format_expected_keys_key(cluster_.get_node_id());
  if (!has_merged_etcd_keys_) {
    TRAFMAT_CO_ASSIGN(const auto entry, co_await cluster_.get_etcd().get_entry(key));
    etcd_expected_keys_ = entry ? std::optional(entry->value) : std::nullopt;
    TRAFMAT_CO_ASSIGN(auto keys, co_await read_appended_keys(cluster_.get_node_id()));
    std::ranges::copy(parse_audit_keys(etcd_expected_keys_.value_or("")), std::back_inserter(keys));
    TRAFMAT_CO_TRY(co_await use_file([&] { return file_.add_expected_keys(keys); }));
    has_merged_etcd_keys_ = true;
  }
  const std::string text =
      co_await use_file([this] { return format_audit_keys(file_.get_expected_keys()); });
  if (text != etcd_expected_keys_) {
    EtcdTransaction transaction{.puts = {{key, text}}};
    TRAFMAT_CO_TRY(co_await cluster_.get_etcd().commit_transaction(std::move(transaction)));
    etcd_expected_keys_ = text;
  }
  co_return Status{};
}

Task<std::vector<AuditKey>> AuditLog::find_absent_keys(std::vector<AuditKey> keys,
                                                       NodeId first_node) {
  std::vector<NodeId> nodes = cluster_.get_placement()->get_up_nodes();
  std::ranges::rotate(nodes, std::ranges::lower_bound(nodes, first_node));
  for (auto node = nodes.begin(); node != nodes.end() && !keys.empty(); ++node) {
    wire::AuditCompareRequest request;
    add_wire_keys(keys, *request.mutable_keys());
    if (const auto response = co_await cluster_.call(*node, kCompareAuditMethod, request)) {
      keys = parse_wire_keys(response->message.missing_keys());
    }
  }
  co_return keys;
}

Task<Result<std::optional<std::vector<AuditKey>>>> AuditLog::find_absent_keys_of_node(NodeId node) {
  TRAFMAT_CO_ASSIGN(const auto entry,
                    co_await cluster_.get_etcd().get_entry(format_expected_keys_key(node)));
  TRAFMAT_CO_ASSIGN(auto keys, co_await read_appended_keys(node));
  if (entry) {
    std::ranges::copy(parse_audit_keys(entry->value), std::back_inserter(keys));
  }
  keys = co_await find_absent_keys(std::move(keys), node);
  co_return entry || !keys.empty() ? std::optional(std::move(keys)) : std::nullopt;
}

Task<Result<std::vector<AuditKey>>> AuditLog::read_appended_keys(NodeId node) {
  return read_audit_keys(cluster_.get_etcd(), format_appended_keys_prefix(node));
}

Task<Status> AuditLog::check_node_is_dispensable(NodeId node) {
  const PlacementPtr placement = cluster_.get_placement();
  const NodeInfo* info = placement->find_node(node);
  // A rebuild of etcd forgets which nodes have joined.
  const auto may_hide_records = [is_rebuilt = cluster_.get_etcd_history().added_feed_epoch !=
                                              0](const NodeInfo& other) {
    return !other.is_up && (other.incarnation != 0 || is_rebuilt);
  };
  if (info == nullptr || !may_hide_records(*info) ||
      co_await has_drain_key(*info, format_drain_key(node))) {
    co_return Status{};
  }
  // A further node may be stopped as soon as this one is reported as drained.
  std::ignore = co_await record_stopped_drains(placement);
  TRAFMAT_CO_ASSIGN(auto absent_keys, co_await find_absent_keys_of_node(node));
  if (absent_keys && !absent_keys->empty()) {
    const std::string prefix = fmt::format("{}{}/", kInheritedKeysPrefix, node);
    TRAFMAT_CO_ASSIGN(const auto inherited, co_await read_audit_keys(cluster_.get_etcd(), prefix));
    std::erase_if(*absent_keys,
                  [&](const AuditKey& key) { return std::ranges::count(inherited, key) != 0; });
  }
  if (!absent_keys && placement->feature_version < kExpectedKeysFeatureVersion) {
    co_return Status{};
  }
  std::vector<NodeId> down_nodes;
  for (const NodeInfo& other : placement->nodes) {
    if (!absent_keys && may_hide_records(other) && !co_await is_drained(other)) {
      down_nodes.push_back(other.id);
    }
  }
  if (absent_keys ? absent_keys->empty() : (co_await check_copies_outside(down_nodes)).ok()) {
    co_return Status{};
  }
  co_return make_error(
      ErrorCode::kConflict,
      "node={} {} audit records that no running node has; start it, or if its disk "
      "is lost, remove it with --accept-data-loss",
      node, absent_keys ? "has" : "may have");
}

Task<Status> AuditLog::inherit_lost_keys(NodeId node, bool accepts_loss) {
  TRAFMAT_CO_ASSIGN(auto keys, co_await find_absent_keys_of_node(node));
  if (!keys && accepts_loss) {
    keys = {AuditKey{.time = get_unix_micros()}};  // Stands for any earlier record.
  }
  if (keys && !keys->empty()) {
    TRAFMAT_CO_TRY(co_await use_file([&] { return file_.add_expected_keys(*keys); }));
    file_changed_.notify_all();
    // The statement must outlast the failure of this node, as a record does.
    wire::AuditRestoreRequest request;
    for (const AuditKey& key : *keys) {
      request.add_records(format_lost_key_line(key));
    }
    const PlacementPtr placement = cluster_.get_placement();
    std::set<NodeId> holders = {cluster_.get_node_id()};
    for (const NodeId replica :
         select_replicas(*placement, FailureDomains(*placement), cluster_.get_node_id())) {
      if (holders.size() < placement->get_replica_count() &&
          co_await cluster_.call(replica, kRestoreAuditMethod, request)) {
        holders.insert(replica);
      }
    }
    EtcdTransaction transaction;
    for (const NodeId holder : holders) {
      transaction.puts.push_back(
          {fmt::format("{}{}/{}", kInheritedKeysPrefix, holder, get_unix_micros()),
           format_audit_keys({keys->begin(), keys->end()})});
    }
    TRAFMAT_CO_TRY(co_await cluster_.get_etcd().commit_transaction(std::move(transaction)));
  }
  co_return Status{};
}

Task<> AuditLog::repair_continuously() {
  TimePoint scrub_time = Clock::now() + scrub_interval_;
  while (true) {
    if (Clock::now() >= scrub_time) {
      co_await use_file([this] { file_.clear_index(); });
      scrub_time = Clock::now() + scrub_interval_;
    }
    PlacementPtr placement = cluster_.get_placement();
    const std::uint64_t holders_hash = hash_audit_holders(*placement);
    const Status drain_status = co_await follow_drain(placement);
    const Status status = co_await confirm_copies(placement);
    if (drain_status && status && refuses_records_ && !is_drain_recorded_) {
      is_drain_recorded_ = (co_await record_drain()).ok();
    }
    confirmed_holders_hash_ = status ? holders_hash : 0;
    if (status) {
      confirmed_placement_version_ = placement->version;
    }
    if (placement->publisher == cluster_.get_node_id()) {
      std::ignore = co_await record_stopped_drains(placement);
    }
    if (co_await confirm_domains(placement) && has_replaced_disk_) {
      co_await clear_marker_if_repaired(placement);
    }
    for (const TimePoint deadline = Clock::now() + kRepairInterval;
         Clock::now() < deadline && hash_audit_holders(*placement) == holders_hash;) {
      placement = co_await cluster_.wait_for_placement(placement->version, deadline);
    }
  }
}

bool AuditLog::has_unconfirmed_copies(std::uint64_t holders_hash) const {
  return (has_records_ && confirmed_holders_hash_ != holders_hash) ||
         (is_node_draining(*cluster_.get_placement(), cluster_.get_node_id()) &&
          !is_drain_recorded_);
}

Status AuditLog::check_accepts_records() const {
  if (refuses_records_) {
    return make_error(ErrorCode::kUnavailable, "node={} is draining", cluster_.get_node_id());
  }
  return {};
}

Task<Status> AuditLog::follow_drain(PlacementPtr placement) {
  if (is_node_draining(*placement, cluster_.get_node_id())) {
    refuses_records_ = true;
  } else if (refuses_records_) {
    is_drain_recorded_ = false;
    EtcdTransaction transaction{.puts = {{format_drain_key(cluster_.get_node_id()), ""}}};
    TRAFMAT_CO_TRY(co_await cluster_.get_etcd().commit_transaction(std::move(transaction)));
    refuses_records_ = false;
  }
  co_return Status{};
}

Task<Status> AuditLog::record_drain() {
  EtcdTransaction transaction{.puts = {{format_drain_key(cluster_.get_node_id()),
                                        std::to_string(cluster_.get_incarnation())}}};
  TRAFMAT_CO_TRY(co_await cluster_.get_etcd().commit_transaction(std::move(transaction)));
  co_return Status{};
}

Task<Status> AuditLog::prepare_drain(NodeId node) {
  TRAFMAT_CO_TRY(co_await cluster_.refresh_placement());
  if (!is_node_draining(*cluster_.get_placement(), node)) {
    EtcdTransaction transaction{.deletes = {make_stopped_drain_range(node)}};
    TRAFMAT_CO_TRY(co_await cluster_.get_etcd().commit_transaction(std::move(transaction)));
  }
  co_return Status{};
}

Task<Status> AuditLog::record_stopped_drains(PlacementPtr placement) {
  const auto is_candidate = [](const NodeInfo& node) { return node.is_draining && !node.is_up; };
  if (placement->feature_version < kExpectedKeysFeatureVersion ||
      std::ranges::none_of(placement->nodes, is_candidate)) {
    co_return Status{};
  }
  std::vector<NodeId> down_nodes;
  std::vector<const NodeInfo*> candidates;
  for (const NodeInfo& node : placement->nodes) {
    if (!node.is_up && !co_await is_drained(node)) {
      down_nodes.push_back(node.id);
      if (is_candidate(node)) {
        candidates.push_back(&node);
      }
    }
  }
  if (candidates.empty()) {
    co_return Status{};
  }
  TRAFMAT_CO_TRY(co_await check_copies_outside(down_nodes));
  wire::AuditListRequest request;
  request.set_holders_hash(hash_audit_holders(*placement));
  for (const NodeId node : placement->get_up_nodes()) {
    TRAFMAT_CO_ASSIGN(const auto response, co_await cluster_.call(node, kListAuditMethod, request));
    if (response.message.has_unconfirmed_copies() || response.message.has_replaced_disk() ||
        response.message.has_unreadable_lines()) {
      co_return make_error(ErrorCode::kUnavailable, "node={} may lack audit copies", node);
    }
  }
  TRAFMAT_CO_TRY(co_await cluster_.refresh_placement());
  if (hash_audit_holders(*cluster_.get_placement()) != request.holders_hash()) {
    co_return make_error(ErrorCode::kUnavailable, "the holders of audit records have changed");
  }
  for (const NodeInfo* node : candidates) {
    EtcdTransaction transaction{
        .puts = {{format_stopped_drain_key(node->id), std::to_string(node->incarnation)}}};
    TRAFMAT_CO_TRY(co_await cluster_.get_etcd().commit_transaction(std::move(transaction)));
  }
  co_return Status{};
}

Task<bool> AuditLog::has_drain_key(const NodeInfo& node, std::string key) {
  if (!node.is_draining) {
    co_return false;
  }
  const auto entry = co_await cluster_.get_etcd().get_entry(std::move(key));
  co_return entry && *entry && (*entry)->value == std::to_string(node.incarnation);
}

Task<bool> AuditLog::is_drained(const NodeInfo& node) {
  if (co_await has_drain_key(node, format_drain_key(node.id))) {
    co_return true;
  }
  co_return co_await has_drain_key(node, format_stopped_drain_key(node.id));
}

Task<std::optional<std::vector<NodeId>>> AuditLog::list_nodes_if_complete(PlacementPtr placement) {
  std::vector<NodeId> nodes;
  for (const NodeInfo& node : placement->nodes) {
    if (node.is_up) {
      nodes.push_back(node.id);
    } else if (!co_await is_drained(node)) {
      co_return std::nullopt;
    }
  }
  co_return nodes;
}

Task<Status> AuditLog::confirm_copies(PlacementPtr placement) {
  TRAFMAT_CO_ASSIGN(const AuditDigests digests, co_await use_file([this] {
                      Result<AuditDigests> result = file_.get_digests();
                      record_file_damage();
                      has_records_ = !result || !result->empty();
                      return result;
                    }));
  const FailureDomains domains(*placement);
  Status status;
  for (const auto& [origin, digest] : digests) {
    const std::vector<NodeId> replicas = select_replicas(*placement, domains, origin);
    const std::size_t required_count =
        std::max(std::min(domains.count_domains(replicas), placement->get_replica_count()),
                 placement->get_min_write_quorum());
    std::vector<NodeId> holders;
    for (auto replica = replicas.begin();
         replica != replicas.end() && holders.size() < required_count; ++replica) {
      if (domains.shares_domain(holders, *replica)) {
        continue;
      }
      if (*replica == cluster_.get_node_id() ||
          co_await complete_replica(*replica, origin, digest)) {
        holders.push_back(*replica);
      }
    }
    status = status ? check_copy_count(holders.size(), required_count, "") : status;
  }
  co_return status;
}

Task<bool> AuditLog::check_all_copies(std::uint64_t holders_hash) {
  if (fully_confirmed_hash_ == holders_hash || is_checking_all_.exchange(true)) {
    co_return fully_confirmed_hash_ == holders_hash;
  }
  const PlacementPtr placement = cluster_.get_placement();
  wire::AuditListRequest request;
  request.set_holders_hash(holders_hash);
  const auto nodes = co_await list_nodes_if_complete(placement);
  bool is_confirmed = nodes && hash_audit_holders(*placement) == holders_hash;
  for (std::size_t index = 0; is_confirmed && index < nodes->size(); ++index) {
    const auto response = co_await cluster_.call((*nodes)[index], kListAuditMethod, request);
    is_confirmed = response && !response->message.has_unconfirmed_copies();
  }
  fully_confirmed_hash_ = is_confirmed ? holders_hash : 0;
  is_checking_all_ = false;
  co_return is_confirmed;
}

Task<Status> AuditLog::confirm_domains(PlacementPtr placement) {
  if (placement->publisher != cluster_.get_node_id() ||
      placement->version == domains_checked_version_ ||
      !FailureDomains(*placement).has_shared_domain()) {
    co_return Status{};
  }
  const auto nodes = co_await list_nodes_if_complete(placement);
  if (!nodes) {
    co_return Status{};
  }
  EtcdClient& etcd = cluster_.get_etcd();
  TRAFMAT_CO_ASSIGN(const auto entry, co_await etcd.get_entry(kConfirmedDomainsKey));
  TRAFMAT_CO_ASSIGN(const std::uint64_t version, co_await read_domains_version(etcd));
  if (version > placement->version) {
    co_return make_error(ErrorCode::kUnavailable, "the failure domains have changed again");
  }
  if (!entry || entry->value != std::to_string(version)) {
    for (const NodeId node : *nodes) {
      TRAFMAT_CO_ASSIGN(const auto response,
                        co_await cluster_.call(node, kListAuditMethod, wire::AuditListRequest()));
      if (response.message.confirmed_placement_version() < std::max<std::uint64_t>(version, 1)) {
        co_return make_error(ErrorCode::kUnavailable, "node={} has unconfirmed copies", node);
      }
    }
    EtcdTransaction transaction{
        .conditions = {{kConfirmedDomainsKey, entry ? entry->mod_revision : 0}},
        .puts = {{kConfirmedDomainsKey, std::to_string(version)}}};
    TRAFMAT_CO_ASSIGN(const auto result, co_await etcd.commit_transaction(std::move(transaction)));
    if (!result.succeeded) {
      co_return make_error(ErrorCode::kUnavailable, "another node has confirmed the domains");
    }
  }
  domains_checked_version_ = placement->version;
  co_return Status{};
}

Task<Status> AuditLog::check_copies_outside(std::vector<NodeId> nodes) {
  if (nodes.size() < cluster_.get_placement()->get_min_write_quorum()) {
    co_return Status{};
  }
  // The first and the last read show that the placement between them has the confirmed domains.
  EtcdClient& etcd = cluster_.get_etcd();
  TRAFMAT_CO_ASSIGN(const auto entry, co_await etcd.get_entry(kConfirmedDomainsKey));
  TRAFMAT_CO_TRY(co_await cluster_.refresh_placement());
  const PlacementPtr placement = cluster_.get_placement();
  TRAFMAT_CO_ASSIGN(const std::uint64_t version, co_await read_domains_version(etcd));
  const bool is_one_domain =
      nodes.size() > 1 && FailureDomains(*placement).count_domains(nodes) == 1;
  if (is_one_domain && entry && entry->value == std::to_string(version) &&
      placement->version >= version) {
    co_return Status{};
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "nodes={} are unreachable, and may have all copies of an audit record{}",
                       format_id_list(nodes),
                       is_one_domain ? " from before the last change of zones" : "");
}

void AuditLog::record_file_damage() {
  const std::size_t damage_count = file_.get_damage_count() + file_.get_loss_count();
  if (std::exchange(damage_count_, damage_count) != damage_count) {
    has_replaced_disk_ = true;
    // The other nodes' confirmations predate the damage until they have compared again.
    min_repaired_time_ = Clock::now() + (2 * kRepairInterval);
    fully_confirmed_hash_ = 0;
    std::ignore = write_file_atomically(replaced_disk_marker_, "");
  }
}

Task<> AuditLog::clear_marker_if_repaired(PlacementPtr placement) {
  const TimePoint min_time = min_repaired_time_;
  if (Clock::now() < min_time || !co_await list_nodes_if_complete(placement)) {
    co_return;
  }
  const std::uint64_t holders_hash = hash_audit_holders(*placement);
  // Every disk of a new cluster has the marker, so in a large one a single node asks all others.
  if (placement->has_cells()) {
    wire::AuditListRequest request;
    request.set_holders_hash(holders_hash);
    request.set_asks_all_nodes(true);
    const auto response = co_await cluster_.call(placement->publisher, kListAuditMethod, request,
                                                 {.timeout = kAllNodesTimeout});
    if (!response || response->message.has_unconfirmed_copies()) {
      co_return;
    }
  } else if (!co_await check_all_copies(holders_hash)) {
    co_return;
  }
  co_await use_file([this, min_time] {
    if (min_repaired_time_.load() == min_time) {
      ::unlink(replaced_disk_marker_.c_str());
      has_replaced_disk_ = false;
    }
  });
}

// Sends `replica` the records of `origin` that it lacks. `digest` is that of this node's.
Task<Status> AuditLog::complete_replica(NodeId replica, NodeId origin, std::uint64_t digest) {
  wire::AuditCompareRequest request;
  request.set_origin(origin);
  TRAFMAT_CO_ASSIGN(auto response, co_await cluster_.call(replica, kCompareAuditMethod, request));
  const std::pair digests(digest, response.message.digest());
  if (digests.first == digests.second || compared_digests_[{replica, origin}] == digests) {
    co_return Status{};
  }
  bool was_complete = true;
  for (AuditKey after{INT64_MIN};;) {
    TRAFMAT_CO_ASSIGN(const std::vector<AuditKey> keys, co_await use_file([&] {
                        return file_.list_keys(origin, after, kComparedKeyCount);
                      }));
    if (keys.empty()) {
      break;
    }
    after = keys.back();
    request.clear_keys();
    add_wire_keys(keys, *request.mutable_keys());
    TRAFMAT_CO_ASSIGN(response, co_await cluster_.call(replica, kCompareAuditMethod, request));
    for (auto missing_keys = parse_wire_keys(response.message.missing_keys());
         !missing_keys.empty();) {
      was_complete = false;
      TRAFMAT_CO_ASSIGN(const std::vector<std::string> records, co_await use_file([&] {
                          return file_.read_records(missing_keys, kRepairChunkBytes);
                        }));
      wire::AuditRestoreRequest restore;
      restore.mutable_records()->Add(records.begin(), records.end());
      TRAFMAT_CO_TRY(co_await cluster_.call(replica, kRestoreAuditMethod, restore));
    }
  }
  if (was_complete && response.message.digest() == digests.second) {
    compared_digests_[{replica, origin}] = digests;
  }
  co_return Status{};
}

Task<Status> AuditLog::append_event(boost::json::object event) {
  boost::json::object record{{"version", 1},
                             {"time", format_time(get_unix_micros())},
                             {"node", cluster_.get_node_id()},
                             {"sequence", next_sequence_++}};
  record.insert(event.begin(), event.end());
  wire::AuditAppendRequest request;
  request.set_record(encode_audit_record(record));

  const PlacementPtr placement = cluster_.get_placement();
  const FailureDomains domains(*placement);
  std::vector<NodeId> candidates = select_replicas(*placement, domains, cluster_.get_node_id());
  const WriteQuorum full_quorum = get_full_write_quorum(*placement);
  const WriteQuorum quorum = full_quorum.is_reached_by(candidates, domains)
                                 ? full_quorum
                                 : WriteQuorum{placement->get_min_write_quorum()};
  std::vector<NodeId> holders;
  std::string cause;
  while (!candidates.empty() && holders.size() < quorum.size) {
    std::vector<NodeId> targets = domains.select_one_per_domain(candidates);
    targets.resize(std::min(targets.size(), placement->get_replica_count() - holders.size()));
    std::vector<Task<RpcResult<wire::AuditAppendResponse>>> calls;
    for (const NodeId target : targets) {
      calls.push_back(cluster_.call(target, kAppendAuditMethod, request));
      std::erase(candidates, target);
    }
    const auto responses = co_await gather_results(std::move(calls));
    for (std::size_t index = 0; index < targets.size(); ++index) {
      if (responses[index]) {
        holders.push_back(targets[index]);
      } else {
        cause = responses[index].error().message;
      }
    }
    std::erase_if(candidates, [&](NodeId node) {
      return domains.count_domain_nodes(holders, node) >= quorum.get_domain_limit();
    });
  }
  TRAFMAT_CO_TRY(check_copy_count(holders.size(), quorum.size, cause));
  // Otherwise nothing would prevent the removal of all holders, if they stop now.
  const std::optional info = verify_audit_record(request.record());
  TRAFMAT_CHECK(info.has_value());
  const Future<Status> etcd_write =
      start_task(co_await asio::this_coro::executor, record_holders(info->key, holders));
  if (!co_await etcd_write.wait_for(kEtcdWriteTimeout) || !etcd_write.get_value()) {
    TRAFMAT_CO_TRY(co_await broadcast_record(request, holders));
  }
  // confirm_domains() may have missed a record that was in flight while the domains changed.
  co_return check_copy_count(FailureDomains(*cluster_.get_placement()).count_domains(holders),
                             std::min<std::size_t>(quorum.size, 2), "the zones have changed");
}

Task<Status> AuditLog::record_holders(AuditKey key, std::vector<NodeId> holders) {
  if (!cluster_.get_status().is_etcd_reachable) {
    co_return make_error(ErrorCode::kUnavailable, "etcd is unreachable");
  }
  EtcdTransaction transaction;
  for (const NodeId holder : holders) {
    transaction.puts.push_back(
        {format_appended_keys_prefix(holder) + std::to_string(cluster_.get_node_id()),
         format_audit_keys({key})});
    // This node's placement may predate a drain of the holder.
    transaction.deletes.push_back(make_stopped_drain_range(holder));
  }
  TRAFMAT_CO_TRY(co_await cluster_.get_etcd().commit_transaction(std::move(transaction)));
  co_return Status{};
}

Task<Status> AuditLog::broadcast_record(wire::AuditAppendRequest request,
                                        std::vector<NodeId> holders) {
  struct Progress {
    wire::AuditAppendRequest request;
    std::atomic<std::size_t> copy_count;
    std::atomic<std::size_t> pending_count;
    Notifier changed;
  };
  std::vector<NodeId> nodes = cluster_.get_placement()->get_eligible_nodes();
  const std::size_t required_count = (nodes.size() + 1) / 2;
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(holders, node) != 0; });
  const auto progress =
      std::make_shared<Progress>(std::move(request), holders.size(), nodes.size());
  const Executor executor = co_await asio::this_coro::executor;
  for (const NodeId node : nodes) {
    spawn_task(executor, [this, node, progress]() -> Task<> {
      if (co_await cluster_.call(node, kAppendAuditMethod, progress->request)) {
        ++progress->copy_count;
      }
      --progress->pending_count;
      progress->changed.notify_all();
    });
  }
  while (true) {
    const std::uint64_t version = progress->changed.get_version();
    if (progress->pending_count == 0 || progress->copy_count >= required_count) {
      co_return check_copy_count(progress->copy_count, required_count,
                                 "without etcd, half of the nodes must store it");
    }
    co_await progress->changed.wait_for_change(version);
  }
}

Task<AuditPage> AuditLog::read_page(AuditCursor& cursor) {
  wire::AuditListRequest request;
  request.set_before_time(cursor.before.time);
  request.set_before_checksum(cursor.before.checksum);
  request.set_limit(cursor.remaining_count);
  AuditPage page(cursor.remaining_count);
  // Asking one node at a time bounds the memory.
  const PlacementPtr placement = cluster_.get_placement();
  std::set<NodeId> incomplete_nodes;
  std::set<NodeId> answering_nodes;
  std::multimap<AuditKey, NodeId> lost_keys;
  bool has_hidden_records = false;
  for (const NodeInfo& node : placement->nodes) {
    RpcResult<wire::AuditListResponse> response;
    if (node.is_up && !cursor.unreachable_nodes.contains(node.id)) {
      response = co_await cluster_.call(node.id, kListAuditMethod, request);
    }
    if (!response) {
      if (cursor.unreachable_nodes.contains(node.id) || !co_await is_drained(node)) {
        cursor.unreachable_nodes.insert(node.id);
        has_hidden_records = true;
      }
      continue;
    }
    answering_nodes.insert(node.id);
    for (const AuditKey& key : parse_wire_keys(response->message.lost_keys())) {
      lost_keys.emplace(key, node.id);
    }
    has_hidden_records |= response->message.has_unreadable_lines();
    if (response->message.has_unreadable_lines() || response->message.has_replaced_disk()) {
      incomplete_nodes.insert(node.id);
    }
    for (std::string& record : *response->message.mutable_records()) {
      if (const auto info = verify_audit_record(record)) {
        page.add_record(info->key, std::move(record));
      }
    }
  }
  // The nodes that have inherited a lost key may all be drained. Without etcd they are unreachable.
  if (cluster_.get_status().is_etcd_reachable) {
    const auto inherited = start_task(co_await asio::this_coro::executor,
                                      read_audit_keys(cluster_.get_etcd(), kInheritedKeysPrefix));
    if (co_await inherited.wait_for(kRepairInterval) && inherited.get_value()) {
      for (const AuditKey& key : *inherited.get_value()) {
        if (!lost_keys.contains(key)) {
          lost_keys.emplace(key, cluster_.get_node_id());
        }
      }
    }
  }
  // These nodes may include a record's whole write quorum.
  if (has_hidden_records && incomplete_nodes.size() + cursor.unreachable_nodes.size() >=
                                placement->get_min_write_quorum()) {
    cursor.incomplete_nodes.merge(incomplete_nodes);
  }
  // A node can also have lost any records before that of a lost key.
  if (page.is_full()) {
    lost_keys.erase(lost_keys.begin(), lost_keys.lower_bound(page.get_records().rbegin()->first));
  }
  std::vector<AuditKey> absent_keys;
  std::ranges::copy(std::views::keys(lost_keys), std::back_inserter(absent_keys));
  absent_keys = co_await find_absent_keys(std::move(absent_keys), cluster_.get_node_id());
  std::set<NodeId> lacking_nodes;
  for (const auto& [key, node] : lost_keys) {
    if (std::ranges::binary_search(absent_keys, key)) {
      lacking_nodes.insert(node);
    }
  }
  if (!lacking_nodes.empty() &&
      lacking_nodes.size() + cursor.unreachable_nodes.size() < placement->get_min_write_quorum()) {
    lacking_nodes = answering_nodes;  // Fewer would mean that the listing is complete.
  }
  // While an unreachable node may still have such a record, the lacking node has the marker of a
  // replaced disk, and so is among the incomplete ones.
  cursor.nodes_lacking_records.merge(lacking_nodes);
  cursor.lost_keys = {absent_keys.begin(), std::ranges::lower_bound(absent_keys, cursor.before)};
  if (page.is_full()) {
    cursor.remaining_count -= page.get_records().size();
    cursor.before = page.get_records().rbegin()->first;
  } else {
    cursor.remaining_count = 0;
  }
  co_return page;
}

}  // namespace trafmat
