#pragma once

#include <any>
#include <boost/json/value.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/async.h"
#include "common/bytes.h"
#include "common/parameters.h"
#include "control/admin_request.h"
#include "server/principal.h"

namespace trafmat {

struct HttpRequest {
  Parameters parameters;      // From the query string.
  std::string path_argument;  // The path segment that matched "*" in the route.
  Principal principal;
  SharedBytes body;
  // Shared by the requests of one connection, whose handlers start in request order.
  std::shared_ptr<std::any> connection_state;
  AdminRequest admin;          // Set if the route has `is_admin_change`.
  bool prefers_async = false;  // Prefer: respond-async
};

struct HttpResponse {
  // Returns the next part of a body, or no bytes at its end. After an Error the connection is
  // closed without the final chunk, so that the client cannot mistake the body for complete.
  using BodyStream = std::function<Task<Result<SharedBytes>>()>;

  unsigned status = 200;
  std::string content_type = "application/json";
  std::map<std::string, std::string> headers;
  SharedBytes body;
  BodyStream body_stream;  // Replaces `body` if set.
  // The connection starts no further request, and closes after answering those already started.
  bool ends_connection = false;
  // If set, tells whether requests wait for memory that `body` holds besides the server's own.
  std::function<bool()> has_memory_waiters;
};

using HttpResult = Result<HttpResponse>;

[[nodiscard]] HttpResponse make_json_response(const boost::json::object& document);

// As make_json_response, with the header ETag and the field "etag".
[[nodiscard]] HttpResponse make_admin_response(const std::string& etag,
                                               boost::json::object document = {});

// The body is {"error", "message"} followed by `details`.
[[nodiscard]] HttpResponse make_error_response(const Error& error,
                                               const boost::json::object& details = {});

}  // namespace trafmat
