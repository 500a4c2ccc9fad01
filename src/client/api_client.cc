#include "client/api_client.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <boost/json.hpp>
#include <boost/url/url.hpp>
#include <map>
#include <random>
#include <thread>

#include "control/metadata/cluster_record.h"
#include "rpc/host_resolver.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr Duration kConnectTimeout = 3s;
constexpr Duration kFirstConnectTimeout = 500ms;
constexpr Duration kResponseTimeout = 90s;
constexpr Duration kRetryInterval = 200ms;

std::string encode_target(const ApiRequest& request) {
  boost::urls::url url;
  url.set_path(request.path);
  for (const auto& [name, value] : request.parameters) {
    url.params().append({name, value});
  }
  return url.buffer();
}

Error parse_error_body(unsigned status, std::string_view body) {
  try {
    const boost::json::value document = boost::json::parse(body);
    return {parse_error_name(document.at("error").as_string()),
            std::string(document.at("message").as_string())};
  } catch (const std::exception&) {
    return make_error(ErrorCode::kUnavailable, "unexpected response with HTTP status={}", status);
  }
}

Task<Result<HttpClientResponse>> send_and_receive_header(HttpConnection& connection,
                                                         HttpClientRequest message) {
  TRAFMAT_CO_TRY(co_await connection.send_request(std::move(message), kResponseTimeout));
  co_return co_await connection.receive_header(kResponseTimeout);
}

// A slow link empties a socket's buffer in steps of many seconds, so only probes find a paused
// node.
Task<Result<HttpClientResponse>> request_header(HttpConnection& connection,
                                                HttpClientRequest message,
                                                Duration probe_timeout = kConnectTimeout) {
  return connection.wait_while_responsive(send_and_receive_header(connection, std::move(message)),
                                          probe_timeout);
}

// Returns `response` with its body, unless `consumer` has taken that of a 200.
Task<Result<HttpClientResponse>> receive_body(HttpConnection& connection,
                                              HttpClientResponse response,
                                              const ApiClient::BodyConsumer& consumer) {
  while (true) {
    TRAFMAT_CO_ASSIGN(const std::string part,
                      co_await connection.receive_body_part(kResponseTimeout));
    if (part.empty()) {
      co_return response;
    }
    if (response.status == 200) {
      TRAFMAT_CO_TRY(consumer(response, part));
    } else {
      response.body += part;
    }
  }
}

// Returns whether to continue.
Result<bool> report_job_progress(std::string_view body, JobObserver* observer) {
  try {
    const boost::json::value document = boost::json::parse(body);
    return observer == nullptr ||
           observer->report_progress(document.at("loaded_packets").to_number<std::uint64_t>(),
                                     document.at("valid_packets").to_number<std::uint64_t>());
  } catch (const std::exception&) {
    return make_error(ErrorCode::kUnavailable, "unexpected response with HTTP status=202");
  }
}

}  // namespace

Result<std::unique_ptr<ApiClient>> ApiClient::create(const ClusterFile& cluster, std::string token,
                                                     Duration retry_timeout) {
  auto client = std::make_unique<ApiClient>();
  TRAFMAT_ASSIGN(client->tls_, create_tls_context(cluster.get_tls_files()));
  for (const ClusterFileNode& node : cluster.nodes) {
    client->addresses_.push_back(node.http_address);
  }
  std::ranges::shuffle(client->addresses_, std::random_device());
  client->token_ = std::move(token);
  client->retry_timeout_ = retry_timeout;
  return client;
}

Result<std::string> ApiClient::send_request(const ApiRequest& request) {
  std::string body;
  const auto append_part = [&](const HttpClientResponse&, std::string_view part) {
    body += part;
    return Status();
  };
  TRAFMAT_TRY(call_nodes(request, append_part, /*can_repeat_body=*/true, [&] {
    body.clear();
    return true;
  }));
  return body;
}

Result<std::string> ApiClient::send_admin_change(ApiRequest request) {
  request.headers["Idempotency-Key"] = fmt::format("{:016x}", generate_random_id());
  // The first attempt can be a long upload, so it does not count toward the timeout.
  for (TimePoint deadline = TimePoint::max();;
       deadline = std::min(deadline, Clock::now() + retry_timeout_)) {
    TRAFMAT_ASSIGN(const std::string body, send_request({.path = "/v1/admin"}));
    request.headers["If-Match"] = boost::json::serialize(boost::json::parse(body).at("etag"));
    Result<std::string> response = send_request(request);
    if (response || response.error().code != ErrorCode::kPreconditionFailed || has_retried_ ||
        Clock::now() >= deadline) {
      return response;
    }
  }
}

Status ApiClient::stream_response(const ApiRequest& request, const BodyConsumer& consumer) {
  bool has_consumed = false;
  const BodyConsumer tracking_consumer = [&](const HttpClientResponse& header,
                                             std::string_view part) {
    has_consumed = true;
    return consumer(header, part);
  };
  return call_nodes(request, tracking_consumer, /*can_repeat_body=*/false,
                    [&] { return !has_consumed; });
}

Status ApiClient::call_nodes(const ApiRequest& request, const BodyConsumer& consumer,
                             bool can_repeat_body, const std::function<bool()>& prepare_retry) {
  TimePoint start_time = Clock::now();
  bool has_lost_job = false;
  std::map<std::string, NodeResponse> responses;
  // It doubles after each attempt without a response, so a distant or busy cluster still answers.
  Duration probe_timeout = addresses_.size() > 1 && retry_timeout_ > kConnectTimeout
                               ? kFirstConnectTimeout
                               : kConnectTimeout;
  for (has_retried_ = false;;) {
    NodeResponse& node_response = responses[addresses_.front()];
    Status status = runtime_.run_blocking(call_node(addresses_.front(), request, consumer,
                                                    probe_timeout, can_repeat_body, node_response));
    if (status || !is_retryable(status.error().code) || !prepare_retry()) {
      return status;
    }
    if (status.error().code == ErrorCode::kTimeout) {
      // Lookups that exceed kConnectTimeout then run concurrently, instead of each starting with
      // the attempt on its node.
      std::ranges::for_each(addresses_, prefetch_address);
    }
    has_retried_ |= node_response.has_sent_request;
    const bool is_refused = node_response.refusal.has_value();
    probe_timeout = std::min(is_refused ? probe_timeout : 2 * probe_timeout, kConnectTimeout);
    const TimePoint now = Clock::now();
    // A job can run for longer than retry_timeout_ before its node fails.
    if (node_response.has_run_job && !std::exchange(has_lost_job, true)) {
      start_time = now;
    }
    const auto get_ready_time = [&](const std::string& address) {
      return std::max(responses[address].ready_time, now);
    };
    std::ranges::rotate(addresses_, addresses_.begin() + 1);
    std::ranges::rotate(addresses_, std::ranges::min_element(addresses_, {}, get_ready_time));
    const TimePoint ready_time = get_ready_time(addresses_.front());
    if (ready_time - start_time >= retry_timeout_) {
      for (const auto& [address, response] : responses) {
        if (response.refusal && !is_refused) {
          return *response.refusal;
        }
      }
      return status;
    }
    std::this_thread::sleep_for(
        std::max<Duration>(kRetryInterval / std::ssize(addresses_), ready_time - now));
  }
}

HttpClientRequest ApiClient::add_authorization(HttpClientRequest message) const {
  if (!token_.empty()) {
    message.headers["Authorization"] = "Bearer " + token_;
  }
  return message;
}

Task<Result<HttpClientResponse>> ApiClient::wait_for_job(HttpConnection& connection,
                                                         HttpClientResponse response) const {
  const std::unique_ptr<JobObserver> observer =
      create_job_observer_ ? create_job_observer_() : nullptr;
  const std::string target = response.headers["location"];
  while (response.status == 202) {
    for (std::size_t size = SIZE_MAX; size != response.body.size();) {
      size = response.body.size();
      TRAFMAT_CO_ASSIGN(const std::string part,
                        co_await connection.receive_body_part(kResponseTimeout));
      response.body += part;
    }
    TRAFMAT_CO_ASSIGN(const bool continues, report_job_progress(response.body, observer.get()));
    if (!continues) {
      std::ignore = co_await connection.execute_request(
          add_authorization({.method = "DELETE", .target = target}), kConnectTimeout);
      co_return make_error(ErrorCode::kConflict, "the job was cancelled");
    }
    TRAFMAT_CO_ASSIGN(response,
                      co_await request_header(connection, add_authorization({.target = target})));
  }
  if (response.status == 404) {
    co_return make_error(ErrorCode::kUnavailable, "the node has lost the job at {}", target);
  }
  co_return response;
}

Task<Status> ApiClient::call_node(const std::string& address, const ApiRequest& request,
                                  const BodyConsumer& consumer, Duration probe_timeout,
                                  bool can_repeat_body, NodeResponse& node_response) const {
  node_response = {};
  HttpClientRequest message{.method = request.method,
                            .target = encode_target(request),
                            .headers = request.headers,
                            .body = SharedBytes::from_string(request.body)};
  message.headers["Prefer"] = "respond-async";
  HttpConnection connection(address, tls_);
  // A paused node still accepts connections. This finds it without waiting for kResponseTimeout.
  TRAFMAT_CO_TRY(co_await connection.execute_request({.target = "/healthz"}, probe_timeout));
  node_response.has_sent_request = true;
  // The repeat of another method can add an audit record, or a long upload.
  if (request.method != "GET") {
    probe_timeout = kConnectTimeout;
  }
  TRAFMAT_CO_ASSIGN(
      HttpClientResponse response,
      co_await request_header(connection, add_authorization(std::move(message)), probe_timeout));
  if (response.status == 202) {
    node_response.has_run_job = true;
    probe_timeout = kConnectTimeout;
    TRAFMAT_CO_ASSIGN(response, co_await wait_for_job(connection, std::move(response)));
  }
  if (std::uint32_t seconds = 0; response.headers.contains("retry-after") &&
                                 absl::SimpleAtoi(response.headers.at("retry-after"), &seconds)) {
    node_response.ready_time = Clock::now() + std::chrono::seconds(seconds);
  }
  Task<Result<HttpClientResponse>> body = receive_body(connection, std::move(response), consumer);
  TRAFMAT_CO_ASSIGN(response, co_await (can_repeat_body ? connection.wait_while_responsive(
                                                              std::move(body), probe_timeout)
                                                        : std::move(body)));
  if (response.status == 200) {
    co_return Status();
  }
  co_return node_response.refusal.emplace(parse_error_body(response.status, response.body));
}

}  // namespace trafmat
