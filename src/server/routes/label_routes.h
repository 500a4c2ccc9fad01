#pragma once

#include "query/jobs/job_progress.h"
#include "server/routes/routes.h"

namespace trafmat {

class LabelStore;
struct ServiceContext;

struct LabelServices {
  ServiceContext& context;
  const AnonymizationKey& key;
  FeedNameStore& names;
  LabelStore& tables;
  ExploreService& explore;
};

// Adds /v1/labels and /v1/matrix.
void add_label_routes(HttpRouter& router, HttpJobs& jobs, const LabelServices& services);

// Whether `group` is to be read as the name of a label table, rather than as a prefix length.
[[nodiscard]] bool has_label_group(const Parameters& parameters);

// Answers such a request to /v1/query.
Task<HttpResult> answer_label_query(const LabelServices& services, HttpRequest request,
                                    JobProgressPtr progress);

}  // namespace trafmat
