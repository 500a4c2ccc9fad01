#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/cluster_file.h"
#include "common/parameters.h"
#include "common/runtime.h"
#include "rpc/http_connection.h"

namespace trafmat {

struct ApiRequest {
  std::string method = "GET";
  std::string path;
  Parameters parameters;
  std::string body;
  std::map<std::string, std::string> headers;
};

// Follows a request that the server runs as a job. It exists from the first 202 to the job's end.
class JobObserver {
 public:
  virtual ~JobObserver() = default;

  // Returns false to cancel the job.
  virtual bool report_progress(std::uint64_t loaded_packet_count, std::uint64_t packet_count) = 0;
};

// A blocking client of the HTTP API. After a retryable error it tries the next node, until
// `retry_timeout` has passed, and calls no node again before its Retry-After. A response other than
// 200 is returned as the server's Error, in preference to the failure to reach another node.
class ApiClient {
 public:
  // Receives consecutive parts of a body, on another thread. An Error ends the request.
  using BodyConsumer =
      std::function<Status(const HttpClientResponse& header, std::string_view part)>;

  static Result<std::unique_ptr<ApiClient>> create(const ClusterFile& cluster, std::string token,
                                                   Duration retry_timeout);

  void set_job_observer_factory(std::function<std::unique_ptr<JobObserver>()> factory) {
    create_job_observer_ = std::move(factory);
  }

  // Returns the response body. Also retries after a truncated one.
  Result<std::string> send_request(const ApiRequest& request);

  // As send_request, for a change that requires the admin ETag. It applies at most once, and not
  // after any later change. Returns kPreconditionFailed only if a concurrent change follows an
  // attempt with an unknown outcome.
  Result<std::string> send_admin_change(ApiRequest request);

  // Does not retry once `consumer` has been called.
  Status stream_response(const ApiRequest& request, const BodyConsumer& consumer);

 private:
  // What a node answered to the last attempt on it.
  struct NodeResponse {
    TimePoint ready_time;  // From Retry-After.
    std::optional<Error> refusal;
    bool has_sent_request = false;
    bool has_run_job = false;
  };

  // Calls `prepare_retry` before each retry, which it can forbid by returning false.
  Status call_nodes(const ApiRequest& request, const BodyConsumer& consumer, bool can_repeat_body,
                    const std::function<bool()>& prepare_retry);

  // A node that does not answer /healthz within `probe_timeout` counts as paused. Within the body,
  // that applies only if `can_repeat_body`.
  Task<Status> call_node(const std::string& address, const ApiRequest& request,
                         const BodyConsumer& consumer, Duration probe_timeout, bool can_repeat_body,
                         NodeResponse& node_response) const;
  // Polls the job of `response`, a 202, and returns the header of its result.
  Task<Result<HttpClientResponse>> wait_for_job(HttpConnection& connection,
                                                HttpClientResponse response) const;
  [[nodiscard]] HttpClientRequest add_authorization(HttpClientRequest message) const;

  Runtime runtime_{1};
  std::vector<std::string> addresses_;  // Shuffled, so that clients spread over the nodes.
  TlsContext tls_;
  std::string token_;
  Duration retry_timeout_{};
  std::function<std::unique_ptr<JobObserver>()> create_job_observer_;
  bool has_retried_ = false;  // The last call of call_nodes has sent an attempt that failed.
};

}  // namespace trafmat
