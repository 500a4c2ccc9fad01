#include "server/console_assets.h"
#include "server/routes/routes.h"

namespace trafmat {
namespace {

// Without a Trusted Types policy, no script can parse a string as HTML or as code.
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'";

Task<HttpResult> serve_asset(HttpResponse response, HttpRequest /*request*/) { co_return response; }

}  // namespace

void add_console_routes(HttpRouter& router) {
  for (const ConsoleAsset& asset : list_console_assets()) {
    const HttpResponse response{.content_type = asset.content_type,
                                .headers = {{"Content-Security-Policy", kContentSecurityPolicy},
                                            {"Cross-Origin-Opener-Policy", "same-origin"},
                                            {"Referrer-Policy", "same-origin"}},
                                .body = SharedBytes::from_string(std::string(asset.content))};
    router.add_route({.path = asset.url_path,
                      .authentication = Authentication::kNever,
                      .handler = std::bind_front(serve_asset, response)});
  }
}

}  // namespace trafmat
