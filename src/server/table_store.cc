#include "server/table_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/file.h"
#include "common/future.h"
#include "common/text.h"
#include "protocol/server.pb.h"
#include "server/credential_table.h"
#include "server/feed_name_table.h"

namespace trafmat {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);
// The time that a change allows a poll to take.
constexpr Duration kPollDuration = std::chrono::seconds(1);
// No restore is completed during a shorter pause of a process.
constexpr Duration kMinPauseDuration = std::chrono::seconds(2);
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
  nodes.resize(placement.has_cells() ? std::min(nodes.size(), kDelegateCount) : 0);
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
      generation_id_(cluster.get_etcd_history().generation_id),
      disk_thread_(disk_thread),
      name_(name),
      saved_file_(std::move(saved_file)) {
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
        // The age is read before the table, for which it then holds too.
        response.set_confirmation_age_ms(
            std::chrono::ceil<std::chrono::milliseconds>(get_confirmation_age()).count());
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
  const Result<std::string> text = read_text_file(saved_file_);
  const Result<Table> saved = text ? Table::parse(*text) : text.error();
  co_return co_await commit_change([&](Table& table) {
    const auto replace_entries = [&](Table replacement) {
      replacement.header = {std::max(replacement.get_revision(), table.get_revision() + 1),
                            table.header.voters};
      table = std::move(replacement);
    };
    if (saved && saved->get_revision() > table.get_revision()) {
      replace_entries(*saved);
    }
    if (table.is_empty() && !initial_table.is_empty()) {
      replace_entries(initial_table);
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
  TRAFMAT_CO_TRY(co_await read_table());
  co_return Status();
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
bool TableStore<Table>::is_poll_overdue() const {
  const BootTime poll_time = poll_time_;
  return poll_time != BootTime() &&
         get_boot_time() - poll_time > get_poll_interval() + kMinPauseDuration;
}

template <typename Table>
Status TableStore<Table>::check_etcd_after_pause() const {
  // In this order, because poll_for_changes() sets resume_time_ first.
  const bool is_overdue = is_poll_overdue();
  const BootTime resume_time = resume_time_;
  if (is_overdue || (etcd_response_time_.load() < resume_time &&
                     get_boot_time() - resume_time < 2 * get_broadcast_timeout())) {
    return make_error(ErrorCode::kUnavailable,
                      "this node was paused, and has not yet reached etcd");
  }
  return {};
}

template <typename Table>
Duration TableStore<Table>::get_confirmation_age() const {
  const BootTime confirmation_time = confirmation_time_;
  return get_boot_time() - confirmation_time;
}

template <typename Table>
Status TableStore<Table>::check_confirmation_age(Duration max_age) const {
  if (const Duration age = get_confirmation_age(); age > max_age) {
    return make_error(
        ErrorCode::kUnavailable,
        "neither etcd nor half of the nodes have confirmed this node's {} for {:.0f} s", name_,
        to_seconds(age));
  }
  return {};
}

template <typename Table>
void TableStore<Table>::record_confirmation(BootTime request_time) {
  const std::lock_guard lock(table_mutex_);
  confirmation_time_ = std::max(confirmation_time_.load(), request_time);
}

template <typename Table>
Task<> TableStore<Table>::confirm_with_peers() {
  const auto round = std::make_shared<ConfirmationRound>(get_boot_time());
  const PlacementPtr placement = cluster_.get_placement();
  wire::ReadTableRequest request;
  request.set_known_revision(get_table()->get_revision());
  const Executor executor = co_await asio::this_coro::executor;
  const std::vector<NodeId> delegates = get_delegates(*placement);
  const auto is_delegate = [&](NodeId node) { return std::ranges::count(delegates, node) > 0; };
  const bool asks_all_nodes = delegates.empty() || is_delegate(cluster_.get_node_id()) ||
                              !check_confirmation_age(kMaxDelegatedAge * get_broadcast_timeout());
  for (const NodeInfo& node : placement->nodes) {
    if (!asks_all_nodes && !is_delegate(node.id)) {
      continue;
    }
    spawn_task(executor, [this, node_id = node.id, request, round]() -> Task<> {
      const auto response =
          co_await cluster_.call(node_id, ReadMethod{read_method_name_}, request,
                                 {.timeout = get_lease_duration() / 2, .allows_down_node = true});
      if (!response) {
        co_return;
      }
      if (!response->message.table_json().empty()) {
        Result<Table> table = Table::parse(response->message.table_json());
        if (!table) {
          co_return;
        }
        adopt_if_newer(std::move(*table));
      }
      record_confirmation(round->add_response(
          node_id, std::chrono::milliseconds(response->message.confirmation_age_ms()),
          get_table()->header.voters));
    });
  }
}

template <typename Table>
Task<> TableStore<Table>::poll_for_changes() {
  const Executor executor = co_await asio::this_coro::executor;
  poll_time_ = get_boot_time();
  for (TimePoint next_poll_time;;) {
    co_await sleep_for(get_poll_interval());
    if (is_poll_overdue()) {
      resume_time_ = get_boot_time();
    }
    poll_time_ = get_boot_time();
    disk_thread_.post(Priority::kIngest,
                      [this] { std::ignore = save_table(); });  // Retries a failed save.
    // A poll that was lost in a partition must not delay the next one until it times out. With
    // cells, the delegates supply the table meanwhile, and a slow etcd must get fewer polls.
    if (!cluster_.get_placement()->has_cells() || Clock::now() >= next_poll_time) {
      next_poll_time = TimePoint::max();
      spawn_task(executor, [this, &next_poll_time, start_time = Clock::now()]() -> Task<> {
        co_await poll_etcd();
        const bool is_slow = Clock::now() - start_time > kPollDuration;
        next_poll_time = Clock::now() + (is_slow ? get_poll_interval() : Duration::zero());
      });
    }
    if (get_boot_time() - etcd_response_time_.load() > get_poll_interval() + kPollDuration / 2) {
      co_await confirm_with_peers();
    }
  }
}

template <typename Table>
Task<> TableStore<Table>::poll_etcd() {
  const BootTime request_time = get_boot_time();
  // A stale read would renew the lease of an outdated table.
  const auto entry = co_await etcd_.get_entry(revision_key_, EtcdReadMode::kRaftLog);
  if (!entry) {
    co_return;
  }
  if (*entry && (*entry)->value == std::to_string(get_table()->get_revision())) {
    etcd_response_time_ = request_time;
    record_confirmation(request_time);
  } else if (const Status status = co_await synchronize_table(); !status) {
    spdlog::warn("cannot read the {}: {}", name_, status.error().message);
  }
  if (must_reconfigure_voters() && !is_reconfiguring_.exchange(true)) {
    std::ignore = co_await reconfigure_voters();  // The next poll repeats it.
    is_reconfiguring_ = false;
  }
}

template <typename Table>
VoterConfiguration TableStore<Table>::follow_placement(VoterConfiguration voters) const {
  voters.follow_placement(generation_id_, *cluster_.get_placement());
  return voters;
}

template <typename Table>
bool TableStore<Table>::must_reconfigure_voters() const {
  const PlacementPtr placement = cluster_.get_placement();
  const auto first_node = std::ranges::find_if(
      placement->nodes, [](const NodeInfo& node) { return node.is_up && node.reaches_etcd; });
  return first_node != placement->nodes.end() &&
         first_node->incarnation == cluster_.get_incarnation() &&
         follow_placement(get_table()->header.voters).sets.size() > 1;
}

template <typename Table>
Task<Status> TableStore<Table>::reconfigure_voters() {
  TRAFMAT_CO_TRY(co_await commit_change([](Table&) { return Status(); }));
  if (get_table()->header.voters.sets.size() == 1) {
    co_return Status();
  }
  const Broadcast broadcast = co_await broadcast_table();
  co_return co_await commit_change([&](Table& table) {
    table.header.voters.drop_old_sets(broadcast.voters, broadcast.saved_nodes);
    return Status();
  });
}

template <typename Table>
Task<Status> TableStore<Table>::confirm_node_stopped(NodeId node, AdminRequest request) {
  const auto change = [node](Table& table) {
    table.header.voters.remove_stopped_node(node);
    return Status();
  };
  return commit_change(change, std::move(request), /*replaces_etag=*/false);
}

template <typename Table>
std::shared_ptr<const Table> TableStore<Table>::get_table() const {
  const std::lock_guard lock(table_mutex_);
  return table_;
}

template <typename Table>
Status TableStore<Table>::check_majority_is_up() const {
  const std::vector<NodeId> up_nodes = cluster_.get_placement()->get_up_nodes();
  const VoterConfiguration voters = follow_placement(get_table()->header.voters);
  const VoterSet* set = voters.find_set_without_majority({up_nodes.begin(), up_nodes.end()});
  if (set == nullptr) {
    return {};
  }
  std::vector<NodeId> down_nodes;
  std::ranges::set_difference(*set, up_nodes, std::back_inserter(down_nodes));
  return make_error(ErrorCode::kUnavailable,
                    "a change of the {} needs a majority of {} nodes; start nodes={}, or drain "
                    "them and run `admin remove-node --confirm-stopped`, and repeat the change",
                    name_, set->size(), format_id_list(down_nodes));
}

template <typename Table>
Task<Status> TableStore<Table>::update_table(AdminRequest request, Change change,
                                             TableConfirmation confirmation) {
  const Status status = co_await commit_change(std::move(change), std::move(request));
  if (status || status.error().code == ErrorCode::kNotFound) {
    TRAFMAT_CO_TRY(co_await confirm_change(confirmation));
  }
  co_return status;
}

template <typename Table>
Task<Status> TableStore<Table>::confirm_change(TableConfirmation confirmation) {
  // A node that this misses joins later, and then reads the change from etcd.
  const Status refresh = co_await cluster_.refresh_placement();
  // By this time, a node that reaches etcd has polled it.
  TimePoint deadline = Clock::now() + get_broadcast_timeout();
  const Broadcast broadcast = co_await broadcast_table();
  const VoterSet& saved_nodes = broadcast.saved_nodes;
  const VoterSet* voters = broadcast.voters.find_set_without_majority(saved_nodes);
  if (confirmation == TableConfirmation::kMajorityAndLeases && voters == nullptr) {
    // Peers can renew the lease of the old table until a majority has the new one.
    deadline = broadcast.last_save_time + get_lease_duration();
  }
  // The placement lacks a removed voter, which may still run.
  const bool has_silent_voter =
      confirmation == TableConfirmation::kMajorityAndLeases &&
      !std::ranges::all_of(broadcast.voters.sets, [&](const VoterSet& set) {
        return std::ranges::includes(saved_nodes, set);
      });
  if (!refresh || broadcast.failure || has_silent_voter) {
    co_await sleep_for(deadline - Clock::now());
  }
  if (voters == nullptr) {
    co_return Status();
  }
  std::vector<NodeId> silent_nodes;
  std::ranges::set_difference(*voters, saved_nodes, std::back_inserter(silent_nodes));
  co_return make_error(
      ErrorCode::kUnavailable,
      "the change of the {} is in etcd, but only {} of {} nodes have saved it; start nodes={}, or "
      "stop and drain them and run `admin remove-node --confirm-stopped`, and repeat the change to "
      "confirm it: {}",
      name_, voters->size() - silent_nodes.size(), voters->size(), format_id_list(silent_nodes),
      broadcast.failure ? broadcast.failure->message : "a removed node may still be running");
}

template <typename Table>
auto TableStore<Table>::broadcast_table() -> Task<Broadcast> {
  const std::shared_ptr<const Table> table = get_table();
  Broadcast broadcast{.voters = table->header.voters};
  const AdoptMethod method{adopt_method_name_};
  wire::AdoptTableRequest request;
  request.set_table_json(table->serialize());
  const RpcPayload payload = serialize_payload(request, {});
  const auto send_table = [&](NodeId node) -> Task<Result<TimePoint>> {
    // A node that is marked down may still serve clients.
    TRAFMAT_CO_TRY(co_await cluster_.send_request(
        node, method.name, method.traffic_class, payload,
        {.timeout = get_broadcast_timeout(), .allows_down_node = true}));
    co_return Clock::now();
  };
  const PlacementPtr placement = cluster_.get_placement();
  std::vector<Task<Result<TimePoint>>> calls;
  for (const NodeInfo& node : placement->nodes) {
    calls.push_back(send_table(node.id));
  }
  const auto save_times = co_await gather_results(std::move(calls));
  for (std::size_t index = 0; index < save_times.size(); ++index) {
    if (save_times[index]) {
      broadcast.saved_nodes.insert(placement->nodes[index].id);
      broadcast.last_save_time = std::max(broadcast.last_save_time, *save_times[index]);
    } else {
      broadcast.failure = save_times[index].error();
    }
  }
  co_return broadcast;
}

template <typename Table>
auto TableStore<Table>::read_table() -> Task<Result<StoredTable>> {
  const BootTime request_time = get_boot_time();
  TRAFMAT_CO_ASSIGN(const auto entry, co_await etcd_.get_entry(etcd_key_, EtcdReadMode::kRaftLog));
  StoredTable stored;
  if (entry) {
    TRAFMAT_CO_ASSIGN(stored.table, Table::parse(entry->value));
    stored.mod_revision = entry->mod_revision;
  }
  adopt_if_newer(stored.table);
  etcd_response_time_ = request_time;
  record_confirmation(request_time);
  co_return stored;
}

template <typename Table>
Task<Status> TableStore<Table>::commit_change(Change change, std::optional<AdminRequest> request,
                                              bool replaces_etag) {
  while (true) {
    TRAFMAT_CO_ASSIGN(StoredTable stored, co_await read_table());
    EtcdTransaction transaction;
    if (request) {
      // After the table, so that `change` never sees the effect of another attempt.
      TRAFMAT_CO_ASSIGN(auto prepared,
                        co_await prepare_admin_change(etcd_, generation_id_, *request));
      if (!prepared) {
        co_return co_await synchronize_table();
      }
      transaction = std::move(*prepared);
      if (!replaces_etag) {
        transaction.puts.clear();
      }
    }
    Table& table = stored.table;
    const TableHeader old_header = table.header;
    table.header.voters = follow_placement(old_header.voters);
    TRAFMAT_CO_TRY(change(table));
    if (table.header != old_header) {
      table.header.revision = std::max(table.get_revision(), old_header.revision + 1);
      transaction.puts.push_back({etcd_key_, table.serialize()});
      transaction.puts.push_back({revision_key_, std::to_string(table.get_revision())});
    }
    if (old_header.voters.sets.empty()) {
      // Release 0.3.0 stored each node's voters here.
      transaction.deletes.push_back(EtcdKeyRange::from_prefix("/trafmat/voters/" + name_ + "/"));
    }
    if (transaction.puts.empty()) {
      co_return Status();
    }
    transaction.conditions.push_back({etcd_key_, stored.mod_revision});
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
