#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "anonymize/key.h"
#include "common/service_context.h"
#include "common/single_flight.h"
#include "common/weighted_semaphore.h"
#include "protocol/labels.pb.h"
#include "query/labels/label_table.h"
#include "rpc/method.h"

namespace trafmat {

class ClusterView;
class LogService;

// Returns the sequence number of the record of a table's `version`.
Result<std::uint64_t> parse_label_sequence(std::string_view version);

// Keeps every version of every label table as a record of kLabelLog. A version is the text
// SEQUENCE-DIGEST, so it never names another table, even after a restore. From feature version 5,
// the digest is keyed, and a record's checkpoint lists the recent versions. Thread-safe.
class LabelStore {
 public:
  // Registers an RPC handler. The references must outlive the store.
  LabelStore(ServiceContext& context, ClusterView& cluster, LogService& logs,
             const AnonymizationKey& key);

  // Returns the version of the serialized `table` once it is durable. That is `previous_version`,
  // which may be empty, or a recent one, if it names an equal table that is readable.
  Task<Result<std::string>> store_table(SharedBytes table, std::string previous_version);

  // Runs `task`, which holds `byte_count` while it waits for other nodes. Such tasks get only a
  // share of the budget, so that this node can still load the tables of other nodes' queries.
  template <typename T>
  Task<T> run_coordinator(std::size_t byte_count, Task<T> task) {
    return run_on(executor_, coordinator_bytes_.run_task(byte_count, std::move(task)));
  }

  // True from feature version 5.
  [[nodiscard]] bool uses_keyed_digests() const;

  // Whether `version` is readable.
  Task<bool> has_table(std::string version);

  // Fails with kInvalidArgument for a malformed `version`, with kExpired for an unknown one, with
  // kTooLarge if the table exceeds the budget, and with kOverloaded if other tables leave no
  // memory. Release the result before waiting for another node, which may need that memory.
  Task<Result<LabelTablePtr>> load_table(std::string version);

 private:
  // Returns "-DIGEST" without and with the key.
  [[nodiscard]] std::array<std::string, 2> list_digest_suffixes(ByteSpan table) const;
  Task<Result<LabelTablePtr>> find_or_read_table(std::string version);
  void keep_recent_table(const LabelTablePtr& table);
  Task<Result<SharedBytes>> read_record(std::string version);
  Task<Status> wait_for_table_memory(std::size_t byte_count);
  Task<Result<LabelTablePtr>> read_table(std::string version);
  Task<RpcResult<wire::AppendLabelTableResponse>> append_table(Attachments attachments);

  ServiceContext& context_;
  ClusterView& cluster_;
  LogService& logs_;
  const AnonymizationKey& key_;
  const Executor executor_;
  // The rest is confined to executor_.
  // A table holds its memory reservation for as long as a query or recent_tables_ refers to it.
  std::map<std::string, std::weak_ptr<const LabelTable>> tables_;
  std::deque<LabelTablePtr> recent_tables_;  // Least recently used first.
  SingleFlight<std::string, Result<LabelTablePtr>> running_reads_;
  WeightedSemaphore read_slot_{1};
  WeightedSemaphore coordinator_bytes_{context_.memory.get_limit_bytes() / 4};
  bool is_waiting_for_memory_ = false;  // recent_tables_ then stays empty.
  bool is_appending_ = false;
};

}  // namespace trafmat
