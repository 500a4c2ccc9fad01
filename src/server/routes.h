#pragma once

#include "server/http_router.h"

// The endpoints of docs/http-api.md. The services must outlive the router.
namespace trafmat {

class ClusterView;
class CredentialStore;
class IngestService;
class LogService;
class QueryService;
class StatusService;

void add_batch_routes(HttpRouter& router, IngestService& ingest);
void add_query_routes(HttpRouter& router, QueryService& queries);
void add_status_routes(HttpRouter& router, StatusService& status);
void add_membership_routes(HttpRouter& router, ClusterView& cluster, LogService& logs,
                           QueryService& queries);
void add_credential_routes(HttpRouter& router, CredentialStore& credentials);

}  // namespace trafmat
