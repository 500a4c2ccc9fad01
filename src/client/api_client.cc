#include "client/api_client.h"

#include <algorithm>
#include <boost/json.hpp>
#include <boost/url/url.hpp>
#include <random>
#include <thread>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr Duration kConnectTimeout = 3s;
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
  TRAFMAT_TRY(stream_response(request, [&](const HttpClientResponse&, std::string_view part) {
    body += part;
    return Status();
  }));
  return body;
}

Status ApiClient::stream_response(const ApiRequest& request, const BodyConsumer& consumer) {
  const TimePoint start_time = Clock::now();
  bool has_consumed = false;
  const BodyConsumer tracking_consumer = [&](const HttpClientResponse& header,
                                             std::string_view part) {
    has_consumed = true;
    return consumer(header, part);
  };
  while (true) {
    Status status =
        runtime_.run_blocking(call_node(addresses_.front(), request, tracking_consumer));
    if (status || has_consumed || !is_retryable(status.error().code) ||
        Clock::now() - start_time >= retry_timeout_) {
      return status;
    }
    std::ranges::rotate(addresses_, addresses_.begin() + 1);
    std::this_thread::sleep_for(kRetryInterval / addresses_.size());
  }
}

Task<Status> ApiClient::call_node(const std::string& address, const ApiRequest& request,
                                  const BodyConsumer& consumer) const {
  HttpClientRequest message{.method = request.method,
                            .target = encode_target(request),
                            .body = SharedBytes::from_string(request.body)};
  if (!token_.empty()) {
    message.headers["Authorization"] = "Bearer " + token_;
  }
  HttpConnection connection(address, tls_);
  // A paused node still accepts connections. This finds it without waiting for kResponseTimeout.
  TRAFMAT_CO_TRY(co_await connection.execute_request({.target = "/healthz"}, kConnectTimeout));
  TRAFMAT_CO_TRY(co_await connection.send_request(std::move(message), kConnectTimeout));
  TRAFMAT_CO_ASSIGN(HttpClientResponse response,
                    co_await connection.wait_while_responsive(
                        connection.receive_header(kResponseTimeout), kConnectTimeout));
  while (true) {
    TRAFMAT_CO_ASSIGN(const std::string part,
                      co_await connection.receive_body_part(kResponseTimeout));
    if (part.empty()) {
      co_return response.status == 200 ? Status()
                                       : parse_error_body(response.status, response.body);
    }
    if (response.status == 200) {
      TRAFMAT_CO_TRY(consumer(response, part));
    } else {
      response.body += part;
    }
  }
}

}  // namespace trafmat
