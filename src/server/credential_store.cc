#include "server/credential_store.h"

#include <spdlog/spdlog.h>

#include "common/file.h"
#include "common/future.h"
#include "protocol/server.pb.h"

namespace trafmat {
namespace {

constexpr const char* kEtcdKey = "/trafmat/credentials";
constexpr Duration kPollInterval = std::chrono::seconds(1);
// The time that a change allows a poll to take.
constexpr Duration kPollDuration = std::chrono::seconds(1);
// Limits the polls of a large cluster to 40 per second.
constexpr Duration kPollIntervalPerNode = std::chrono::milliseconds(25);
constexpr RpcMethod<wire::AdoptCredentialsRequest, wire::AdoptCredentialsResponse>
    kAdoptCredentialsMethod{"credentials.adopt"};

Result<CredentialTable> read_table(const std::filesystem::path& path) {
  TRAFMAT_ASSIGN(const std::string text, read_text_file(path));
  return CredentialTable::parse(text);
}

}  // namespace

CredentialStore::CredentialStore(ServiceContext& context, ClusterView& cluster,
                                 WorkerPool& disk_thread, std::filesystem::path saved_file)
    : context_(context),
      cluster_(cluster),
      etcd_(cluster.get_etcd()),
      disk_thread_(disk_thread),
      saved_file_(std::move(saved_file)) {
  cluster.get_rpc_server().register_handler(
      kAdoptCredentialsMethod,
      [this](auto request) -> Task<RpcResult<wire::AdoptCredentialsResponse>> {
        TRAFMAT_CO_ASSIGN(auto table, CredentialTable::parse(request.message.table_json()));
        adopt_if_newer(std::move(table));
        co_await disk_thread_.run(Priority::kIngest, [this] { save_table(); });
        co_return wire::AdoptCredentialsResponse();
      });
}

Task<Status> CredentialStore::initialize(std::filesystem::path initial_file) {
  // The saved file is absent on an empty disk, and etcd replaces a damaged one.
  if (Result<CredentialTable> saved = read_table(saved_file_)) {
    adopt_if_newer(std::move(*saved));
  }
  if (!initial_file.empty()) {
    Result<CredentialTable> initial = read_table(initial_file);
    if (!initial) {
      co_return make_error(ErrorCode::kInvalidArgument, "credentials_file={}: {}",
                           initial_file.string(), initial.error().message);
    }
    adopt_if_newer(std::move(*initial));
  }
  co_return co_await synchronize_table();
}

void CredentialStore::start() {
  spawn_task(context_.runtime.get_next_executor(), poll_for_changes());
}

Task<Status> CredentialStore::synchronize_after_join() {
  for (PlacementPtr placement = cluster_.get_placement();
       placement->find_node(cluster_.get_node_id()) == nullptr;) {
    placement = co_await cluster_.wait_for_placement(placement->version);
  }
  co_return co_await synchronize_table();
}

Task<Status> CredentialStore::synchronize_table() {
  return commit_change([](CredentialTable&) { return Status(); });
}

Duration CredentialStore::get_poll_interval() const {
  return std::max(kPollInterval,
                  kPollIntervalPerNode * std::ssize(cluster_.get_placement()->nodes));
}

Task<> CredentialStore::poll_for_changes() {
  const Executor executor = co_await asio::this_coro::executor;
  while (true) {
    co_await sleep_for(get_poll_interval());
    // A poll that was lost in a partition must not delay the next one until it times out.
    spawn_task(executor, synchronize_if_changed());
  }
}

Task<> CredentialStore::synchronize_if_changed() {
  // A transaction without operations tests the revision without transferring the table.
  const auto unchanged =
      co_await etcd_.commit_transaction({.conditions = {{kEtcdKey, known_revision_}}});
  if (unchanged && !unchanged->succeeded) {
    if (const Status status = co_await synchronize_table(); !status) {
      spdlog::warn("cannot read the credentials: {}", status.error().message);
    }
  }
}

std::shared_ptr<const CredentialTable> CredentialStore::get_table() const {
  const std::lock_guard lock(table_mutex_);
  return table_;
}

Task<Status> CredentialStore::update_table(std::function<Status(CredentialTable&)> change) {
  const Status status = co_await commit_change(std::move(change));
  // `change` may fail because an earlier attempt, whose response from etcd was lost, has applied
  // it.
  if (status || !is_retryable(status.error().code)) {
    co_await broadcast_table();
  }
  co_return status;
}

Task<> CredentialStore::broadcast_table() {
  // A node that this misses joins later, and then reads the change from etcd.
  const Status refresh = co_await cluster_.refresh_placement();
  wire::AdoptCredentialsRequest request;
  request.set_table_json(get_table()->serialize());
  const RpcPayload payload = serialize_payload(request, {});
  std::vector<Task<Result<RpcPayload>>> calls;
  const Duration timeout = get_poll_interval() + kPollDuration;
  const TimePoint deadline = Clock::now() + timeout;
  // A node that is marked down may still serve clients.
  const PlacementPtr placement = cluster_.get_placement();
  for (const NodeInfo& node : placement->nodes) {
    calls.push_back(cluster_.send_request(node.id, kAdoptCredentialsMethod.name,
                                          kAdoptCredentialsMethod.traffic_class, payload,
                                          {.timeout = timeout, .allows_down_node = true}));
  }
  const auto responses = co_await gather_results(std::move(calls));
  if (!refresh || !std::ranges::all_of(responses, &Result<RpcPayload>::ok)) {
    // By the deadline, a node that reaches etcd has polled it.
    co_await sleep_for(deadline - Clock::now());
  }
}

Task<Status> CredentialStore::commit_change(std::function<Status(CredentialTable&)> change) {
  while (true) {
    TRAFMAT_CO_ASSIGN(const std::optional<EtcdEntry> entry, co_await etcd_.get_entry(kEtcdKey));
    const EtcdRevision mod_revision = entry ? entry->mod_revision : 0;
    CredentialTable stored;
    if (entry) {
      TRAFMAT_CO_ASSIGN(stored, CredentialTable::parse(entry->value));
    }
    adopt_if_newer(stored);
    CredentialTable table = *get_table();
    TRAFMAT_CO_TRY(change(table));
    if (table.get_revision() == stored.get_revision()) {
      known_revision_ = mod_revision;
      co_return Status();
    }
    EtcdTransaction transaction{.conditions = {{kEtcdKey, mod_revision}},
                                .puts = {{kEtcdKey, table.serialize()}}};
    TRAFMAT_CO_ASSIGN(const auto result, co_await etcd_.commit_transaction(std::move(transaction)));
    if (result.succeeded) {
      adopt_if_newer(std::move(table));
      co_return Status();
    }
  }
}

void CredentialStore::adopt_if_newer(CredentialTable table) {
  const std::lock_guard lock(table_mutex_);
  if (table.get_revision() > table_->get_revision()) {
    table_ = std::make_shared<CredentialTable>(std::move(table));
    disk_thread_.post(Priority::kIngest, [this] { save_table(); });
  }
}

void CredentialStore::save_table() {
  std::shared_ptr<const CredentialTable> table = get_table();
  if (table == saved_table_) {
    return;
  }
  if (const Status status = write_file_atomically(saved_file_, table->serialize()); !status) {
    spdlog::warn("cannot save the credentials: {}", status.error().message);
    return;
  }
  saved_table_ = std::move(table);
}

}  // namespace trafmat
