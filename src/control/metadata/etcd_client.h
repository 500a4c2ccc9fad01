#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "rpc/tls_context.h"

namespace trafmat {

using EtcdRevision = std::int64_t;

// Keys and values are arbitrary bytes.
struct EtcdEntry {
  std::string key;
  std::string value;
  EtcdRevision mod_revision = 0;  // The revision of the last write to this key.
};

// The keys in [begin, end), or only `begin` if `end` is empty.
struct EtcdKeyRange {
  std::string begin;
  std::string end;

  // `prefix` must not be empty or end in byte 0xFF.
  [[nodiscard]] static EtcdKeyRange from_prefix(const std::string& prefix);
};

struct EtcdRangeResult {
  std::vector<EtcdEntry> entries;  // In key order.
  EtcdRevision revision = 0;       // The revision of the snapshot that was read.
};

// Applies `puts` and `deletes` atomically if every condition holds. etcd allows 128 conditions,
// 128 operations, 1.5 MiB and one operation per key. A HistoryGuard takes two of each 128.
struct EtcdTransaction {
  struct Condition {
    std::string key;
    EtcdRevision mod_revision = 0;  // 0 requires that the key is absent.
  };
  struct Put {
    std::string key;
    std::string value;
  };

  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<EtcdKeyRange> deletes;
};

struct EtcdTransactionResult {
  bool succeeded = false;
  EtcdRevision revision = 0;  // If it succeeded, the mod_revision of the keys that it put.
};

struct EtcdConfig {
  std::vector<std::string> endpoints;  // host:port of each member.
  TlsContext tls;
  // Per endpoint. It is five times as long until the first request has succeeded.
  Duration request_timeout = std::chrono::seconds(3);
};

enum class EtcdReadMode : std::uint8_t {
  // etcd's linearizable read. A member that was paused can return stale data (etcd issue 20418).
  kReadIndex,
  // Never stale. Appends an entry to etcd's raft log, but changes no key or revision.
  kRaftLog,
};

class EtcdGateway;
class HistoryGuard;

// A client of etcd's v3 JSON gateway. Thread-safe.
//
// Reads (see EtcdReadMode) try every endpoint. A write is sent at most once, so
// `succeeded == false` proves that it was not applied, while after an Error its outcome is unknown
// and it may still be applied later. Any failure moves later requests to the next endpoint.
//
// With `guard`, a request has no effect and fails with kUnavailable unless etcd still has every
// write that the guard has seen. Without one, nothing would detect a stale read, so every read uses
// kRaftLog.
class EtcdClient {
 public:
  EtcdClient(Executor executor, EtcdConfig config, HistoryGuard* guard = nullptr);
  ~EtcdClient();

  Task<Result<std::optional<EtcdEntry>>> get_entry(std::string key,
                                                   EtcdReadMode mode = EtcdReadMode::kReadIndex);

  // Returns the first `limit` entries of one snapshot, or all if `limit` is 0. Reads in pages.
  Task<Result<EtcdRangeResult>> get_range(EtcdKeyRange range, std::size_t limit = 0,
                                          EtcdReadMode mode = EtcdReadMode::kReadIndex);

  Task<Result<EtcdTransactionResult>> commit_transaction(EtcdTransaction transaction);

  // For requests that do not concern keys.
  [[nodiscard]] EtcdGateway& get_gateway() { return *gateway_; }

 private:
  std::unique_ptr<EtcdGateway> gateway_;
  HistoryGuard* guard_;
};

}  // namespace trafmat
