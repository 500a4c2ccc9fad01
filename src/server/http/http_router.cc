#include "server/http/http_router.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/parse.hpp>
#include <optional>

#include "common/summary.h"
#include "common/text.h"
#include "rpc/address.h"
#include "server/table_format.h"

namespace trafmat {
namespace {

// Returns the segment of `path` that matches "*" in `pattern`, or "" if `pattern` equals `path`.
std::optional<std::string_view> match_path(std::string_view pattern, std::string_view path) {
  const std::size_t wildcard = pattern.find('*');
  if (wildcard == std::string_view::npos) {
    return pattern == path ? std::optional<std::string_view>("") : std::nullopt;
  }
  if (path.size() < pattern.size() || !path.starts_with(pattern.substr(0, wildcard)) ||
      !path.ends_with(pattern.substr(wildcard + 1))) {
    return std::nullopt;
  }
  const std::string_view segment = path.substr(wildcard, path.size() - pattern.size() + 1);
  return segment.find('/') == std::string_view::npos ? std::optional(segment) : std::nullopt;
}

// "+" is not decoded as a space, so that a time with a UTC offset needs no escaping.
Result<Parameters> decode_parameters(const boost::urls::url_view& url) {
  constexpr std::size_t kMaxParameterCount = 64;
  if (const std::size_t count = url.encoded_params().size(); count > kMaxParameterCount) {
    return make_error(ErrorCode::kInvalidArgument, "parameter_count={} exceeds the limit of {}",
                      count, kMaxParameterCount);
  }
  Parameters parameters;
  for (const auto& parameter : url.encoded_params()) {
    const std::string name = parameter.key.decode();
    if (!name.empty() && !parameters.emplace(name, parameter.value.decode()).second) {
      return make_error(ErrorCode::kInvalidArgument, "parameter {} is given more than once", name);
    }
  }
  return parameters;
}

bool is_loopback_host(std::string_view host) {
  const bool has_port = host.find(':') != std::string_view::npos && !host.ends_with(']');
  const Result<HostPort> address =
      parse_host_port(fmt::format("{}{}", host, has_port ? "" : ":80"));
  return address.ok() && address->is_loopback();
}

Result<AdminRequest> parse_admin_request(const HttpRequestHead& head) {
  constexpr std::size_t kEtagLength = 32;
  if (head.if_match.empty() || head.idempotency_key.empty()) {
    return make_error(ErrorCode::kPreconditionRequired,
                      "this endpoint requires the headers If-Match, with the etag of GET "
                      "/v1/admin, and Idempotency-Key, with a random request id");
  }
  std::string expected_etag(head.if_match);
  std::erase(expected_etag, '"');
  // A request id that is used again for another change must not make that count as a repeat.
  const std::string identity =
      fmt::format("{}\n{}\n{}\n{}", head.idempotency_key, expected_etag, head.method, head.target);
  return AdminRequest{expected_etag, compute_sha256(identity).substr(0, kEtagLength)};
}

}  // namespace

std::size_t estimate_ranking_response(const Parameters& parameters) {
  constexpr std::size_t kFixedBytes = std::size_t{16} << 10;
  constexpr std::size_t kBytesPerRank = 1024;  // Four entries, as a JSON tree and as text.
  const auto top = parameters.find("top");
  const Result<std::uint64_t> top_count =
      top == parameters.end() ? 0 : parse_integer("top", top->second, 0, kMaxTopCount);
  return kFixedBytes + (top_count ? *top_count * kBytesPerRank : 0);
}

std::size_t estimate_large_response(const Parameters& /*parameters*/) {
  return std::size_t{12} << 20;
}

Result<RoutedRequest> HttpRouter::route_request(const HttpRequestHead& head) const {
  if (!is_started_) {
    return make_error(ErrorCode::kUnavailable, "this node is starting");
  }
  const auto url = boost::urls::parse_origin_form(head.target);
  if (!url) {
    return make_error(ErrorCode::kInvalidArgument, "the request target is not a valid URL path");
  }
  const std::string path = url->path();
  const std::string_view method = head.method == "HEAD" ? "GET" : head.method;
  for (const HttpRoute& route : routes_) {
    const std::optional<std::string_view> argument = match_path(route.path, path);
    if (!argument || route.method != method) {
      continue;
    }
    HttpRequest request{.path_argument = std::string(*argument),
                        .prefers_async = boost::icontains(head.prefer, "respond-async")};
    if (route.authentication != Authentication::kNever) {
      TRAFMAT_TRY(check_same_origin(head));
      TRAFMAT_ASSIGN(request.principal, authorize_request(route, head));
    }
    TRAFMAT_ASSIGN(request.parameters, decode_parameters(*url));
    if (rewriter_ && route.authentication != Authentication::kNever) {
      TRAFMAT_TRY(rewriter_(route, request));
    }
    if (read_check_ && route.authentication != Authentication::kNever && head.method == "GET") {
      TRAFMAT_TRY(read_check_(route));
    }
    if (route.is_admin_change) {
      TRAFMAT_ASSIGN(request.admin, parse_admin_request(head));
    }
    if (route.check_head) {
      TRAFMAT_TRY(route.check_head(request));
    }
    return RoutedRequest{&route, std::move(request)};
  }
  return make_error(ErrorCode::kNotFound, "no endpoint has this path and method={}", head.method);
}

Status HttpRouter::check_same_origin(const HttpRequestHead& head) const {
  // A page whose own domain name resolves to 127.0.0.1 is same-origin, but sends that name as Host.
  if (!has_tls_ && !head.host.empty() && !is_loopback_host(head.host)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the Host header must be localhost or a loopback address");
  }
  // A reverse proxy changes Host but not Origin. Browsers send Sec-Fetch-Site only to secure
  // origins, and never let a page add Authorization to a request for another origin without CORS.
  const bool is_same_origin =
      head.fetch_site.empty()
          ? head.origin.empty() || head.authorization.starts_with("Bearer ") ||
                head.origin == fmt::format("{}://{}", has_tls_ ? "https" : "http", head.host)
          : head.fetch_site == "same-origin" || head.fetch_site == "none";
  if (!is_same_origin) {
    return make_error(ErrorCode::kPermissionDenied, "cross-origin requests are not allowed");
  }
  return {};
}

Result<Principal> HttpRouter::authorize_request(const HttpRoute& route,
                                                const HttpRequestHead& head) const {
  constexpr std::string_view kScheme = "Bearer ";
  Principal principal{.name = std::string(head.peer_address), .is_anonymous = true};
  if (boost::istarts_with(head.authorization, kScheme)) {
    TRAFMAT_ASSIGN(principal, authenticator_(head.authorization.substr(kScheme.size())));
  } else if (has_tls_ || route.authentication == Authentication::kAlways) {
    return make_error(ErrorCode::kUnauthenticated,
                      "this endpoint requires the header \"Authorization: Bearer TOKEN\"");
  }
  if (!route.role.empty() && !principal.has_role(route.role)) {
    return make_error(ErrorCode::kPermissionDenied, "credential={} lacks role={}", principal.name,
                      route.role);
  }
  return principal;
}

}  // namespace trafmat
