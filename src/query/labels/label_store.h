#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/service_context.h"
#include "common/single_flight.h"
#include "protocol/labels.pb.h"
#include "query/labels/label_table.h"
#include "query/summary/lru_cache.h"
#include "rpc/method.h"

namespace trafmat {

class ClusterView;
class LogService;

// Keeps every version of every label table as a record of kLabelLog. A version is the text
// SEQUENCE-DIGEST, so it never names another table, even after a restore. Thread-safe.
class LabelStore {
 public:
  // Registers an RPC handler. The references must outlive the store.
  LabelStore(ServiceContext& context, ClusterView& cluster, LogService& logs);

  // Returns the version of the serialized `table` once it is durable. That is `previous_version`,
  // which may be empty, if it names an equal table that is readable.
  Task<Result<std::string>> store_table(SharedBytes table, std::string previous_version);

  // Fails with kInvalidArgument for a malformed `version`, and with kExpired for an unknown one.
  Task<Result<LabelTablePtr>> load_table(std::string version);

 private:
  Task<Result<LabelTablePtr>> find_or_read_table(std::string version);
  Task<Result<SharedBytes>> read_record(std::string version);
  Task<Result<LabelTablePtr>> read_table(std::string version);
  Task<RpcResult<wire::AppendLabelTableResponse>> append_table(Attachments attachments);

  ServiceContext& context_;
  ClusterView& cluster_;
  LogService& logs_;
  const Executor executor_;
  // The rest is confined to executor_.
  LruCache<std::string, LabelTablePtr> tables_;
  SingleFlight<std::string, Result<LabelTablePtr>> running_reads_;
  bool is_appending_ = false;
};

}  // namespace trafmat
