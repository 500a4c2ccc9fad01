#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "query/jobs/job_progress.h"
#include "server/http/http_router.h"

namespace trafmat {

// Answers 202 to a request with `Prefer: respond-async` that has become a job, and serves its
// progress and its result (docs/reference/http-api.md). Thread-safe.
class HttpJobs {
 public:
  using Handler = std::function<Task<HttpResult>(HttpRequest, JobProgressPtr)>;

  // Adds GET and DELETE /v1/jobs/ID.
  void add_routes(HttpRouter& router);

  // Returns the handler of a route whose requests can become jobs.
  [[nodiscard]] std::function<Task<HttpResult>(HttpRequest)> wrap_handler(Handler handler);

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  Task<HttpResult> start_request(Handler handler, HttpRequest request);
  Task<HttpResult> poll_job(HttpRequest request);
  Task<HttpResult> delete_job(HttpRequest request);
  Task<> expire_job(std::weak_ptr<Job> weak_job);
  Result<JobPtr> find_job(const HttpRequest& request);
  // Returns false if another request has removed it.
  bool remove_job(const Job& job);

  std::mutex mutex_;
  std::map<std::string, JobPtr> jobs_;
};

}  // namespace trafmat
