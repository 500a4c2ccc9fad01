#include "server/routes/job_routes.h"

#include <atomic>
#include <boost/json/object.hpp>
#include <utility>

#include "common/future.h"
#include "control/metadata/cluster_record.h"

namespace trafmat {
namespace {

// A poll waits this long for the result before it gets 202.
constexpr Duration kPollTimeout = std::chrono::seconds(1);
constexpr Duration kIdleTimeout = std::chrono::seconds(15);

Task<HttpResult> run_handler(HttpJobs::Handler handler, HttpRequest request,
                             JobProgressPtr progress) {
  HttpResult result;
  try {
    result = co_await handler(std::move(request), progress);
  } catch (const std::exception& exception) {
    result = make_error(ErrorCode::kInternal, "the request failed: {}", exception.what());
  }
  if (const std::shared_ptr<JobSlot>& slot = progress->slot; slot && result) {
    slot->result_reservation = slot->memory.force_reserve(result->body.size());
  }
  progress->is_job.set_value(false);
  co_return result;
}

Error make_missing_job_error() {
  return {ErrorCode::kNotFound,
          "this node has no such job; a job ends with its result, its cancellation, its node's "
          "restart, or 15 s without a request"};
}

}  // namespace

struct HttpJobs::Job {
  std::string id;
  std::string token_sha256;  // Of its client; see Principal.
  WorkContextPtr context;
  Executor executor;
  JobProgressPtr progress = std::make_shared<JobProgress>();
  Future<HttpResult> result;
  std::atomic<TimePoint> poll_time;

  [[nodiscard]] HttpResponse make_progress_response() const {
    HttpResponse response =
        make_json_response({{"job", id},
                            {"valid_packets", progress->packet_count.load()},
                            {"loaded_packets", progress->loaded_packet_count.load()}});
    response.status = 202;
    response.headers = {{"Location", fmt::format("/v1/jobs/{}", id)},
                        {"Preference-Applied", "respond-async"}};
    return response;
  }
};

void HttpJobs::add_routes(HttpRouter& router) {
  router.add_route({.path = "/v1/jobs/*",
                    .timeout = std::nullopt,
                    .handler = std::bind_front(&HttpJobs::poll_job, this)});
  router.add_route({.method = "DELETE",
                    .path = "/v1/jobs/*",
                    .handler = std::bind_front(&HttpJobs::delete_job, this)});
}

std::function<Task<HttpResult>(HttpRequest)> HttpJobs::wrap_handler(Handler handler) {
  return [this, handler = std::move(handler)](HttpRequest request) {
    return request.prefers_async ? start_request(handler, std::move(request))
                                 : handler(std::move(request), nullptr);
  };
}

Task<HttpResult> HttpJobs::start_request(Handler handler, HttpRequest request) {
  const auto job = std::make_shared<Job>();
  job->token_sha256 = request.principal.token_sha256;
  // The work follows this request's context until the response.
  const WorkContextPtr& caller = get_work_context();
  job->context = WorkContext::create(caller->get_attributes());
  const WorkContext::Subscription subscription =
      caller->subscribe([context = job->context] { context->cancel(); });
  job->context->merge_attributes(caller->get_attributes());
  job->executor = bind_work_context(co_await asio::this_coro::executor, job->context);
  job->result =
      start_task(job->executor, run_handler(std::move(handler), std::move(request), job->progress));
  if (!co_await job->progress->is_job.wait()) {
    co_await job->result.wait_until(TimePoint::max());
    co_return std::move(job->result.get_value());
  }
  job->id = fmt::format("{:016x}{:016x}", generate_random_id(), generate_random_id());
  job->poll_time = Clock::now();
  spawn_task(job->executor, expire_job(job));
  const std::lock_guard lock(mutex_);
  jobs_[job->id] = job;
  co_return job->make_progress_response();
}

Task<HttpResult> HttpJobs::poll_job(HttpRequest request) {
  TRAFMAT_CO_ASSIGN(const JobPtr job, find_job(request));
  job->poll_time = Clock::now();
  if (!co_await job->result.wait_for(kPollTimeout)) {
    co_return job->make_progress_response();
  }
  if (!remove_job(*job)) {
    co_return make_missing_job_error();
  }
  TRAFMAT_CO_ASSIGN(HttpResponse response, std::move(job->result.get_value()));
  if (response.body_stream) {
    response.body_stream = [job, stream = std::move(response.body_stream)] {
      return run_on(job->executor, job->context, stream());
    };
  }
  co_return response;
}

Task<HttpResult> HttpJobs::delete_job(HttpRequest request) {
  TRAFMAT_CO_ASSIGN(const JobPtr job, find_job(request));
  if (!remove_job(*job)) {
    co_return make_missing_job_error();
  }
  job->context->cancel();
  co_return make_json_response({{"job", job->id}});
}

Task<> HttpJobs::expire_job(std::weak_ptr<Job> weak_job) {
  while (!weak_job.expired()) {
    co_await sleep_for(kPollTimeout);
    const JobPtr job = weak_job.lock();
    if (job && Clock::now() - job->poll_time.load() >= kIdleTimeout) {
      if (remove_job(*job)) {
        job->context->cancel();
      }
      break;
    }
  }
}

Result<HttpJobs::JobPtr> HttpJobs::find_job(const HttpRequest& request) {
  TRAFMAT_TRY(check_parameter_names(request.parameters, {}));
  const std::lock_guard lock(mutex_);
  const auto entry = jobs_.find(request.path_argument);
  if (entry == jobs_.end() || entry->second->token_sha256 != request.principal.token_sha256) {
    return make_missing_job_error();
  }
  return entry->second;
}

bool HttpJobs::remove_job(const Job& job) {
  const std::lock_guard lock(mutex_);
  return jobs_.erase(job.id) > 0;
}

}  // namespace trafmat
