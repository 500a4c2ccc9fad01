#pragma once

#include "server/http/http_router.h"

// The endpoints of docs/reference/http-api.md. The services must outlive the router.
namespace trafmat {

struct AnonymizationKey;
class AuditLog;
class ClusterView;
class CredentialTable;
class ExploreService;
class FeedNameTable;
class HttpJobs;
class IngestService;
struct LabelServices;
class LogService;
class MemoryBudget;
class PartService;
class QueryService;
class StatusService;
template <typename Table>
class TableStore;
class WorkerPool;

using CredentialStore = TableStore<CredentialTable>;
using FeedNameStore = TableStore<FeedNameTable>;

struct MembershipServices {
  ClusterView& cluster;
  LogService& logs;
  QueryService& queries;
  StatusService& status;
  CredentialStore& credentials;
  FeedNameStore& feed_names;
};

struct BackupServices {
  ClusterView& cluster;
  WorkerPool& workers;
  MemoryBudget& memory;
  LogService& logs;
  PartService& parts;
  QueryService& queries;
  AuditLog& audit;
  CredentialStore& credentials;
  FeedNameStore& feed_names;
  std::uint64_t key_fingerprint;
  std::uint64_t segment_bytes;
};

void add_backup_routes(HttpRouter& router, const BackupServices& services);
void add_batch_routes(HttpRouter& router, IngestService& ingest);
void add_query_routes(HttpRouter& router, QueryService& queries, HttpJobs& jobs,
                      const LabelServices& labels);
void add_explore_routes(HttpRouter& router, HttpJobs& jobs, ExploreService& explore,
                        std::uint64_t key_fingerprint);
void add_reveal_routes(HttpRouter& router, const AnonymizationKey& key, WorkerPool& workers,
                       AuditLog& audit);
void add_status_routes(HttpRouter& router, StatusService& status);
void add_membership_routes(HttpRouter& router, const MembershipServices& services);
void add_credential_routes(HttpRouter& router, CredentialStore& credentials);
// Also makes every endpoint accept a name wherever it accepts a feed's id.
void add_feed_name_routes(HttpRouter& router, ClusterView& cluster, FeedNameStore& names);
void add_console_routes(HttpRouter& router);

}  // namespace trafmat
