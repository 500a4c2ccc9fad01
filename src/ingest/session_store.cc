#include "ingest/session_store.h"

#include <utility>

namespace trafmat {
namespace {

constexpr std::uint32_t kStoredSessionVersion = 2;

}  // namespace

Task<Result<wire::StoredSession>> SessionStore::load_session() {
  TRAFMAT_CO_ASSIGN(const std::optional<EtcdEntry> entry, co_await etcd_.get_entry(key_));
  revision_ = entry ? entry->mod_revision : 0;
  wire::StoredSession session;
  if (entry && (!session.ParseFromString(entry->value) || session.version() == 0 ||
                session.version() > kStoredSessionVersion)) {
    co_return make_error(ErrorCode::kCorrupt, "{} is malformed or has version={} outside [1, {}]",
                         key_, session.version(), kStoredSessionVersion);
  }
  co_return session;
}

Task<Status> SessionStore::save_session(wire::StoredSession session) {
  TRAFMAT_CO_ASSIGN(const wire::StoredSession stored, co_await load_session());
  if (stored.leader_epoch() > session.leader_epoch()) {
    co_return make_error(ErrorCode::kNotLeader, "{} has leader_epoch={}", key_,
                         stored.leader_epoch());
  }
  session.set_version(kStoredSessionVersion);
  EtcdTransaction transaction;
  transaction.conditions.push_back({key_, revision_});
  transaction.puts.push_back({key_, session.SerializeAsString()});
  TRAFMAT_CO_ASSIGN(const auto result, co_await etcd_.commit_transaction(std::move(transaction)));
  if (!result.succeeded) {
    co_return make_error(ErrorCode::kUnavailable, "{} changed during its update", key_);
  }
  co_return Status{};
}

}  // namespace trafmat
