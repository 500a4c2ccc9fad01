#include <absl/strings/ascii.h>

#include <boost/json/value_from.hpp>

#include "common/list_text.h"
#include "common/text.h"
#include "server/credential_table.h"
#include "server/routes/routes.h"
#include "server/table_store.h"

namespace trafmat {
namespace {

namespace json = boost::json;

Task<HttpResult> list_credentials(CredentialStore* store, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  TRAFMAT_CO_TRY(store->check_is_current());
  json::array credentials;
  for (const Principal& principal : store->get_table()->list_principals()) {
    credentials.emplace_back(json::object{{"name", principal.name},
                                          {"roles", json::value_from(principal.roles)},
                                          {"feeds", json::value_from(principal.feeds)}});
  }
  co_return make_json_response({{"credentials", credentials}});
}

Task<HttpResult> add_credential(CredentialStore* store, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {"roles", "feeds"}));
  Principal principal{.name = request.path_argument,
                      .roles = split_list(request.parameters["roles"])};
  std::erase(principal.roles, "");
  if (request.parameters.contains("feeds")) {
    TRAFMAT_CO_ASSIGN(principal.feeds,
                      parse_id_list("feeds", request.parameters["feeds"], kMaxFeedCount - 1));
  }
  // A client that chooses the token can repeat the request after a lost response.
  const std::string token = request.body.empty()
                                ? generate_token()
                                : std::string(absl::StripAsciiWhitespace(
                                      std::string(as_string_view(request.body.span()))));
  // An addition that is committed but not confirmed would take the name without a token.
  TRAFMAT_CO_TRY(store->check_majority_is_up());
  TRAFMAT_CO_TRY(co_await store->update_table(request.admin, [&](CredentialTable& table) {
    return table.add_credential(principal, token);
  }));
  if (const Result<Principal> owner = store->get_table()->authenticate_token(token);
      !owner || owner->name != principal.name) {
    co_return make_error(ErrorCode::kConflict,
                         "this request has already added credential={}, but with another token or "
                         "one that is now revoked; remove it and add it again",
                         principal.name);
  }
  co_return make_admin_response(request.admin.new_etag, {{"token", token}});
}

Task<HttpResult> remove_credential(CredentialStore* store, HttpRequest request) {
  if (request.path_argument == request.principal.name) {
    co_return make_error(ErrorCode::kConflict,
                         "credential={} cannot remove itself; use another operator credential",
                         request.principal.name);
  }
  TRAFMAT_CO_TRY(co_await store->update_table(
      request.admin,
      [&](CredentialTable& table) { return table.remove_credential(request.path_argument); },
      TableConfirmation::kMajorityAndLeases));
  co_return make_admin_response(request.admin.new_etag);
}

}  // namespace

void add_credential_routes(HttpRouter& router, CredentialStore& credentials) {
  router.set_read_check([&credentials](const HttpRoute& route) -> Status {
    TRAFMAT_TRY(credentials.check_etcd_after_pause());
    // A node without the lease may have missed a restore, so anonymous requests need it too.
    if (!route.is_diagnostic) {
      TRAFMAT_TRY(credentials.get_confirmed_table());
    }
    return {};
  });
  const auto add_route = [&](const char* method, const char* path, auto handler) {
    router.add_route({.method = method,
                      .path = path,
                      .authentication = Authentication::kAlways,
                      .role = kOperatorRole,
                      .max_body_bytes = 2 * kTokenLength,
                      .is_admin_change = std::string_view(method) != "GET",
                      .handler = std::bind_front(handler, &credentials)});
  };
  add_route("GET", "/v1/credentials", list_credentials);
  add_route("POST", "/v1/credentials/*", add_credential);
  add_route("DELETE", "/v1/credentials/*", remove_credential);
}

}  // namespace trafmat
