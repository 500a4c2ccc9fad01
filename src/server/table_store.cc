#include "server/table_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/relay/relay_groups.h"
#include "common/file.h"
#include "common/future.h"
#include "protocol/server.pb.h"
#include "server/credential_table.h"
#include "server/feed_name_table.h"

namespace trafmat {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);
// The time that a change allows a poll to take.
constexpr Duration kPollDuration = std::chrono::seconds(1);
constexpr int kBroadcastsPerLease = 5;
// Limits the polls of a large cluster to 40 per second.
constexpr Duration kPollIntervalPerNode = std::chrono::milliseconds(25);
// Without etcd, this many nodes of a cluster with relays ask all nodes to confirm the table. The
// others ask only these delegates, until their confirmation is kMaxDelegatedAge broadcasts old.
constexpr std::size_t kDelegateCount = 3;
constexpr int kMaxDelegatedAge = 3;

using AdoptMethod = RpcMethod<wire::AdoptTableRequest, wire::AdoptTableResponse>;
using ReadMethod = RpcMethod<wire::ReadTableRequest, wire::ReadTableResponse>;

std::vector<NodeId> get_delegates(const Placement& placement) {
  std::vector<NodeId> nodes = placement.get_eligible_nodes();
  std::ranges::reverse(nodes);  // The lowest ids lead the feeds.
  nodes.resize(uses_relays(placement) ? std::min(nodes.size(), kDelegateCount) : 0);
  return nodes;
}

}  // namespace

template <typename Table>
TableStore<Table>::TableStore(ServiceContext& context, ClusterView& cluster,
                              WorkerPool& disk_thread, const std::string& name,
                              std::filesystem::path saved_file)
    : context_(context),
      cluster_(cluster),
      etcd_(cluster.get_etcd()),
      disk_thread_(disk_thread),
      name_(name),
      saved_file_(std::move(saved_file)),
      voters_(cluster, context.runtime.get_next_executor(), name,
              [this] { return synchronize_table(); }) {
  cluster.get_rpc_server().register_handler(
      AdoptMethod{adopt_method_name_},
      [this](auto request) -> Task<RpcResult<wire::AdoptTableResponse>> {
        TRAFMAT_CO_ASSIGN(auto table, Table::parse(request.message.table_json()));
        adopt_if_newer(std::move(table));
        TRAFMAT_CO_TRY(
            co_await disk_thread_.run(Priority::kIngest, [this] { return save_table(); }));
        co_return wire::AdoptTableResponse();
      });
  cluster.get_rpc_server().register_handler(
      ReadMethod{read_method_name_},
      [this](auto request) -> Task<RpcResult<wire::ReadTableResponse>> {
        wire::ReadTableResponse response;
        const TimePoint confirmation_time = confirmation_time_.load();  // Before the table is read.
        response.set_confirmation_age_ms(
            std::chrono::ceil<std::chrono::milliseconds>(Clock::now() - confirmation_time).count());
        if (const auto table = get_table();
            table->get_revision() > request.message.known_revision()) {
          response.set_table_json(table->serialize());
        }
        co_return response;
      });
}

template <typename Table>
Task<Status> TableStore<Table>::initialize(Table initial_table) {
  // The saved file is absent on an empty disk, and etcd replaces a damaged one.
  if (const Result<std::string> text = read_text_file(saved_file_)) {
    if (Result<Table> saved = Table::parse(*text)) {
      adopt_if_newer(std::move(*saved));
    }
  }
  co_return co_await commit_change([&](Table& table) {
    if (table.get_revision() == 0) {
      table = initial_table;
    }
    return Status();
  });
}

template <typename Table>
void TableStore<Table>::start() {
  spawn_task(context_.runtime.get_next_executor(), poll_for_changes());
}

template <typename Table>
Task<Status> TableStore<Table>::synchronize_after_join() {
  for (PlacementPtr placement = cluster_.get_placement();
       placement->find_node(cluster_.get_node_id()) == nullptr;) {
    placement = co_await cluster_.wait_for_placement(placement->version);
  }
  co_return co_await synchronize_table();
}

template <typename Table>
Task<Status> TableStore<Table>::synchronize_table() {
  return commit_change([](Table&) { return Status(); });
}

template <typename Table>
Duration TableStore<Table>::get_poll_interval() const {
  return std::max(kPollInterval,
                  kPollIntervalPerNode * std::ssize(cluster_.get_placement()->nodes));
}

template <typename Table>
Duration TableStore<Table>::get_broadcast_timeout() const {
  return get_poll_interval() + kPollDuration;
}

template <typename Table>
Duration TableStore<Table>::get_lease_duration() const {
  return kBroadcastsPerLease * get_broadcast_timeout();
}

template <typename Table>
Result<std::shared_ptr<const Table>> TableStore<Table>::get_confirmed_table() const {
  TRAFMAT_TRY(check_confirmation_age(get_lease_duration()));
  return get_table();
}

template <typename Table>
Status TableStore<Table>::check_is_current() const {
  return check_confirmation_age(get_broadcast_timeout());
}

template <typename Table>
Status TableStore<Table>::check_confirmation_age(Duration max_age) const {
  if (const Duration age = Clock::now() - confirmation_time_.load(); age > max_age) {
    return make_error(
        ErrorCode::kUnavailable,
        "neither etcd nor half of the nodes have confirmed this node's {} for {:.0f} s", name_,
        to_seconds(age));
  }
  return {};
}

template <typename Table>
void TableStore<Table>::record_confirmation(TimePoint request_time) {
  const std::lock_guard lock(table_mutex_);
  confirmation_time_ = std::max(confirmation_time_.load(), request_time);
}

// A complete change is on a majority of this node's voters, so any half includes one of them. A
// peer's own confirmation also holds for a node that has adopted its table.
template <typename Table>
Task<> TableStore<Table>::confirm_with_peers() {
  const TimePoint request_time = Clock::now();
  const PlacementPtr placement = cluster_.get_placement();
  wire::ReadTableRequest request;
  request.set_known_revision(get_table()->get_revision());
  const auto voter_sets = std::make_shared<const std::set<VoterSet>>(voters_.get_voter_sets());
  const auto responders = std::make_shared<std::set<NodeId>>();
  const Executor executor = co_await asio::this_coro::executor;
  const std::vector<NodeId> delegates = get_delegates(*placement);
  const auto is_delegate = [&](NodeId node) { return std::ranges::count(delegates, node) > 0; };
  const bool asks_all_nodes = delegates.empty() || is_delegate(cluster_.get_node_id()) ||
                              !check_confirmation_age(kMaxDelegatedAge * get_broadcast_timeout());
  for (const NodeInfo& node : placement->nodes) {
    if (!asks_all_nodes && !is_delegate(node.id)) {
      continue;
    }
    spawn_task(
        executor,
        [this, node_id = node.id, request, request_time, voter_sets, responders]() -> Task<> {
          const auto response = co_await cluster_.call(
              node_id, ReadMethod{read_method_name_}, request,
              {.timeout = get_lease_duration() / 2, .allows_down_node = true});
          if (!response) {
            co_return;
          }
          if (Result<Table> table = Table::parse(response->message.table_json())) {
            adopt_if_newer(std::move(*table));
          }
          responders->insert(node_id);
          if (has_read_quorum(*responders, *voter_sets)) {
            record_confirmation(request_time);
          } else if (response->message.has_confirmation_age_ms()) {
            record_confirmation(request_time -
                                std::chrono::milliseconds(response->message.confirmation_age_ms()));
          }
        });
  }
}

template <typename Table>
Task<> TableStore<Table>::poll_for_changes() {
  const Executor executor = co_await asio::this_coro::executor;
  while (true) {
    co_await sleep_for(get_poll_interval());
    disk_thread_.post(Priority::kIngest,
                      [this] { std::ignore = save_table(); });  // Retries a failed save.
    // A poll that was lost in a partition must not delay the next one until it times out.
    spawn_task(executor, synchronize_if_changed());
    if (Clock::now() - etcd_response_time_.load() > get_poll_interval() + kPollDuration / 2) {
      co_await confirm_with_peers();
    }
  }
}

template <typename Table>
Task<> TableStore<Table>::synchronize_if_changed() {
  const TimePoint request_time = Clock::now();
  // A transaction without operations tests the revision without transferring the table.
  const auto unchanged =
      co_await etcd_.commit_transaction({.conditions = {{etcd_key_, known_revision_}}});
  if (unchanged && unchanged->succeeded) {
    etcd_response_time_ = request_time;
    record_confirmation(request_time);
  } else if (unchanged) {
    if (const Status status = co_await synchronize_table(); !status) {
      spdlog::warn("cannot read the {}: {}", name_, status.error().message);
    }
  }
  if (unchanged) {
    std::ignore = co_await store_voters();
  }
}

template <typename Table>
std::shared_ptr<const Table> TableStore<Table>::get_table() const {
  const std::lock_guard lock(table_mutex_);
  return table_;
}

template <typename Table>
Task<Status> TableStore<Table>::update_table(std::function<Status(Table&)> change,
                                             TableConfirmation confirmation) {
  const Status status = co_await commit_change(std::move(change));
  // `change` may fail because an earlier attempt, whose response from etcd was lost, has applied
  // it.
  if (status || !is_retryable(status.error().code)) {
    const Status broadcast = co_await broadcast_table(confirmation);
    if (!broadcast && (status || status.error().code == ErrorCode::kNotFound)) {
      co_return broadcast;
    }
  }
  co_return status;
}

template <typename Table>
Task<Status> TableStore<Table>::broadcast_table(TableConfirmation confirmation) {
  // A node that this misses joins later, and then reads the change from etcd.
  const Status refresh = co_await cluster_.refresh_placement();
  Result<VotersByNode> voters = VotersByNode();
  if (!refresh) {
    voters = refresh.error();
  } else if (confirmation != TableConfirmation::kOneNode) {
    voters = co_await voters_.load_all_voters();
  }
  const AdoptMethod method{adopt_method_name_};
  wire::AdoptTableRequest request;
  request.set_table_json(get_table()->serialize());
  const RpcPayload payload = serialize_payload(request, {});
  std::vector<Task<Result<RpcPayload>>> calls;
  const Duration timeout = get_broadcast_timeout();
  const TimePoint deadline =
      Clock::now() +
      (confirmation == TableConfirmation::kMajorityAndLeases ? get_lease_duration() : timeout);
  // A node that is marked down may still serve clients.
  const PlacementPtr placement = cluster_.get_placement();
  for (const NodeInfo& node : placement->nodes) {
    calls.push_back(cluster_.send_request(node.id, method.name, method.traffic_class, payload,
                                          {.timeout = timeout, .allows_down_node = true}));
  }
  const auto responses = co_await gather_results(std::move(calls));
  if (!refresh || !std::ranges::all_of(responses, &Result<RpcPayload>::ok)) {
    // By the deadline, a node that reaches etcd has polled it.
    co_await sleep_for(deadline - Clock::now());
  }
  std::set<NodeId> saved_nodes;
  std::string cause;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (!responses[index]) {
      cause = responses[index].error().message;
    } else {
      saved_nodes.insert(placement->nodes[index].id);
    }
  }
  if (!voters && confirmation != TableConfirmation::kOneNode) {
    co_return voters.error();
  }
  if (confirmation == TableConfirmation::kOneNode
          ? saved_nodes.empty()
          : !has_write_quorum(saved_nodes, *placement, *voters)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the change of the {} is in etcd, but only {} of {} nodes have saved it; "
                         "start the others, or `admin remove-node` the drained ones, and repeat it "
                         "to confirm it: {}",
                         name_, saved_nodes.size(), responses.size(), cause);
  }
  co_return Status{};
}

template <typename Table>
Task<Status> TableStore<Table>::commit_change(std::function<Status(Table&)> change) {
  while (true) {
    const TimePoint request_time = Clock::now();
    TRAFMAT_CO_ASSIGN(const std::optional<EtcdEntry> entry, co_await etcd_.get_entry(etcd_key_));
    const EtcdRevision mod_revision = entry ? entry->mod_revision : 0;
    Table stored;
    if (entry) {
      TRAFMAT_CO_ASSIGN(stored, Table::parse(entry->value));
    }
    adopt_if_newer(stored);
    etcd_response_time_ = request_time;
    record_confirmation(request_time);
    Table table = *get_table();
    TRAFMAT_CO_TRY(change(table));
    if (table.get_revision() == stored.get_revision()) {
      known_revision_ = mod_revision;
      co_return Status();
    }
    EtcdTransaction transaction{.conditions = {{etcd_key_, mod_revision}},
                                .puts = {{etcd_key_, table.serialize()}}};
    TRAFMAT_CO_ASSIGN(const auto result, co_await etcd_.commit_transaction(std::move(transaction)));
    if (result.succeeded) {
      adopt_if_newer(std::move(table));
      co_return Status();
    }
  }
}

template <typename Table>
void TableStore<Table>::adopt_if_newer(Table table) {
  const std::lock_guard lock(table_mutex_);
  if (table.get_revision() > table_->get_revision()) {
    table_ = std::make_shared<Table>(std::move(table));
    disk_thread_.post(Priority::kIngest, [this] { std::ignore = save_table(); });
  }
}

template <typename Table>
Status TableStore<Table>::save_table() {
  std::shared_ptr<const Table> table = get_table();
  if (table == saved_table_) {
    return {};
  }
  if (const Status status = write_file_atomically(saved_file_, table->serialize()); !status) {
    if (std::exchange(unsaved_table_, table) != table) {
      spdlog::warn("cannot save the {}, retrying: {}", name_, status.error().message);
    }
    return status;
  }
  saved_table_ = std::move(table);
  return {};
}

template class TableStore<CredentialTable>;
template class TableStore<FeedNameTable>;

}  // namespace trafmat
