#include "server/table_store.h"

#include <spdlog/spdlog.h>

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
// Limits the polls of a large cluster to 40 per second.
constexpr Duration kPollIntervalPerNode = std::chrono::milliseconds(25);

using AdoptMethod = RpcMethod<wire::AdoptTableRequest, wire::AdoptTableResponse>;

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
      saved_file_(std::move(saved_file)) {
  cluster.get_rpc_server().register_handler(
      AdoptMethod{adopt_method_name_},
      [this](auto request) -> Task<RpcResult<wire::AdoptTableResponse>> {
        TRAFMAT_CO_ASSIGN(auto table, Table::parse(request.message.table_json()));
        adopt_if_newer(std::move(table));
        co_await disk_thread_.run(Priority::kIngest, [this] { save_table(); });
        co_return wire::AdoptTableResponse();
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
  // Of tables with equal revisions, all nodes take the one in etcd.
  co_return co_await commit_change([&](Table& table) {
    if (initial_table.get_revision() > table.get_revision()) {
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
Task<> TableStore<Table>::poll_for_changes() {
  const Executor executor = co_await asio::this_coro::executor;
  while (true) {
    co_await sleep_for(get_poll_interval());
    disk_thread_.post(Priority::kIngest, [this] { save_table(); });  // Retries a failed save.
    // A poll that was lost in a partition must not delay the next one until it times out.
    spawn_task(executor, synchronize_if_changed());
  }
}

template <typename Table>
Task<> TableStore<Table>::synchronize_if_changed() {
  // A transaction without operations tests the revision without transferring the table.
  const auto unchanged =
      co_await etcd_.commit_transaction({.conditions = {{etcd_key_, known_revision_}}});
  if (unchanged && !unchanged->succeeded) {
    if (const Status status = co_await synchronize_table(); !status) {
      spdlog::warn("cannot read the {}: {}", name_, status.error().message);
    }
  }
}

template <typename Table>
std::shared_ptr<const Table> TableStore<Table>::get_table() const {
  const std::lock_guard lock(table_mutex_);
  return table_;
}

template <typename Table>
Task<Status> TableStore<Table>::update_table(std::function<Status(Table&)> change) {
  const Status status = co_await commit_change(std::move(change));
  // `change` may fail because an earlier attempt, whose response from etcd was lost, has applied
  // it.
  if (status || !is_retryable(status.error().code)) {
    co_await broadcast_table();
  }
  co_return status;
}

template <typename Table>
Task<> TableStore<Table>::broadcast_table() {
  // A node that this misses joins later, and then reads the change from etcd.
  const Status refresh = co_await cluster_.refresh_placement();
  const AdoptMethod method{adopt_method_name_};
  wire::AdoptTableRequest request;
  request.set_table_json(get_table()->serialize());
  const RpcPayload payload = serialize_payload(request, {});
  std::vector<Task<Result<RpcPayload>>> calls;
  const Duration timeout = get_poll_interval() + kPollDuration;
  const TimePoint deadline = Clock::now() + timeout;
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
}

template <typename Table>
Task<Status> TableStore<Table>::commit_change(std::function<Status(Table&)> change) {
  while (true) {
    TRAFMAT_CO_ASSIGN(const std::optional<EtcdEntry> entry, co_await etcd_.get_entry(etcd_key_));
    const EtcdRevision mod_revision = entry ? entry->mod_revision : 0;
    Table stored;
    if (entry) {
      TRAFMAT_CO_ASSIGN(stored, Table::parse(entry->value));
    }
    adopt_if_newer(stored);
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
    disk_thread_.post(Priority::kIngest, [this] { save_table(); });
  }
}

template <typename Table>
void TableStore<Table>::save_table() {
  std::shared_ptr<const Table> table = get_table();
  if (table == saved_table_) {
    return;
  }
  if (const Status status = write_file_atomically(saved_file_, table->serialize()); !status) {
    if (std::exchange(unsaved_table_, table) != table) {
      spdlog::warn("cannot save the {}, retrying: {}", name_, status.error().message);
    }
    return;
  }
  saved_table_ = std::move(table);
}

template class TableStore<CredentialTable>;
template class TableStore<FeedNameTable>;

}  // namespace trafmat
