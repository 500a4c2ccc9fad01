#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/http/http_message.h"

namespace trafmat {

enum class Authentication : std::uint8_t {
  kNever,    // The response holds no cluster data.
  kWithTls,  // A listener without TLS is on loopback and also admits anonymous clients.
  kAlways,
};

// These estimate the memory that a handler needs to build its response: from `top`, and for a
// response whose size the parameters do not show.
[[nodiscard]] std::size_t estimate_ranking_response(const Parameters& parameters);
[[nodiscard]] std::size_t estimate_large_response(const Parameters& parameters);

struct HttpRoute {
  std::string method = "GET";
  std::string path;  // At most one segment may be "*".
  Authentication authentication = Authentication::kWithTls;
  std::string_view role = kAnalystRole;  // Empty if the handler authorizes the request.
  std::size_t max_body_bytes = 0;
  Priority priority = Priority::kQuery;
  // A read waits until this much is free, and is charged its response until that is sent.
  std::size_t (*estimate_response_memory)(const Parameters&) = estimate_ranking_response;
  // Then the work of a GET is cancelled. Until then it outlives a 503, so that a retry finds it.
  std::optional<Duration> timeout = std::chrono::seconds(60);
  // Requires the headers If-Match and Idempotency-Key, from which it sets HttpRequest::admin.
  bool is_admin_change = false;
  // A GET without a token is answered even if this node may have missed a restore.
  bool is_diagnostic = false;
  // Runs before the body is read. After an Error, no later request of the connection starts,
  // unless there is no body.
  std::function<Status(const HttpRequest&)> check_head;
  // Runs on the connection's event loop, in the request's work context.
  std::function<Task<HttpResult>(HttpRequest)> handler;
};

// The parts of a request that decide, before its body is read, whether it is served.
struct HttpRequestHead {
  std::string_view method;
  std::string_view target;
  std::string_view host;
  std::string_view origin;
  std::string_view fetch_site;  // Sec-Fetch-Site
  std::string_view authorization;
  std::string_view if_match;
  std::string_view idempotency_key;
  std::string_view prefer;
  std::string_view peer_address;
};

struct RoutedRequest {
  const HttpRoute* route = nullptr;
  HttpRequest request;
};

// Finds the route of a request and enforces its access rules. Thread-safe.
class HttpRouter {
 public:
  using Authenticator = std::function<Result<Principal>(std::string_view token)>;
  // Runs after authorization. An Error refuses the request.
  using RequestRewriter = std::function<Status(const HttpRoute&, HttpRequest&)>;
  using ReadCheck = std::function<Status(const HttpRoute&)>;

  HttpRouter(bool has_tls, Authenticator authenticator)
      : has_tls_(has_tls), authenticator_(std::move(authenticator)) {}

  // Add all routes, from one thread, and then call start(). Earlier requests get kUnavailable.
  void add_route(HttpRoute route) { routes_.push_back(std::move(route)); }
  void set_request_rewriter(RequestRewriter rewriter) { rewriter_ = std::move(rewriter); }
  // `check` runs before each GET of the cluster's data. An Error refuses the request.
  void set_read_check(ReadCheck check) { read_check_ = std::move(check); }
  void start() { is_started_ = true; }

  Result<RoutedRequest> route_request(const HttpRequestHead& head) const;

 private:
  Status check_same_origin(const HttpRequestHead& head) const;
  Result<Principal> authorize_request(const HttpRoute& route, const HttpRequestHead& head) const;

  bool has_tls_;
  Authenticator authenticator_;
  RequestRewriter rewriter_;
  ReadCheck read_check_;
  std::vector<HttpRoute> routes_;
  std::atomic<bool> is_started_ = false;
};

}  // namespace trafmat
