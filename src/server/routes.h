#pragma once

#include "server/http_router.h"

// The endpoints of docs/http-api.md. The services must outlive the router.
namespace trafmat {

struct AnonymizationKey;
class AuditLog;
class ClusterView;
class CredentialStore;
class ExploreService;
class IngestService;
class LogService;
class QueryService;
class StatusService;
class WorkerPool;

void add_batch_routes(HttpRouter& router, IngestService& ingest);
void add_query_routes(HttpRouter& router, QueryService& queries);
void add_explore_routes(HttpRouter& router, ExploreService& explore, std::uint64_t key_fingerprint);
void add_reveal_routes(HttpRouter& router, const AnonymizationKey& key, WorkerPool& workers,
                       AuditLog& audit);
void add_status_routes(HttpRouter& router, StatusService& status);
void add_membership_routes(HttpRouter& router, ClusterView& cluster, LogService& logs,
                           QueryService& queries);
void add_credential_routes(HttpRouter& router, CredentialStore& credentials);
void add_console_routes(HttpRouter& router);

}  // namespace trafmat
