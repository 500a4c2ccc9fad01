#include "server/http/http_message.h"

#include <algorithm>
#include <boost/json/serialize.hpp>

namespace trafmat {

HttpResponse make_json_response(const boost::json::object& document) {
  return {.body = SharedBytes::from_string(boost::json::serialize(document) + "\n")};
}

HttpResponse make_admin_response(const std::string& etag, boost::json::object document) {
  document["etag"] = etag;
  HttpResponse response = make_json_response(document);
  response.headers["ETag"] = '"' + etag + '"';
  return response;
}

HttpResponse make_error_response(const Error& error, const boost::json::object& details) {
  // A message may quote request bytes that are not UTF-8, which JSON cannot represent.
  std::string message = error.message;
  std::ranges::replace_if(message, [](unsigned char byte) { return byte >= 0x80; }, '?');
  boost::json::object document{{"error", get_error_name(error.code)}, {"message", message}};
  for (const auto& [key, value] : details) {
    document[key] = value;
  }

  HttpResponse response = make_json_response(document);
  response.status = get_http_status(error.code);
  if (is_retryable(error.code)) {
    response.headers["Retry-After"] = "1";
  } else if (error.code == ErrorCode::kUnauthenticated) {
    response.headers["WWW-Authenticate"] = "Bearer";
  }
  return response;
}

}  // namespace trafmat
