#include "workload/cluster_access.h"

#include <boost/json/parse.hpp>

#include "client/api_client.h"
#include "common/file.h"

namespace trafmat {

Result<ClusterAccess> ClusterAccess::load(const std::filesystem::path& cluster_path,
                                          const std::filesystem::path& token_directory) {
  ClusterAccess access;
  TRAFMAT_ASSIGN(access.cluster_, read_cluster_file(cluster_path));
  TRAFMAT_ASSIGN(access.tls_, create_tls_context(access.cluster_.get_tls_files()));
  access.token_directory_ = token_directory;
  return access;
}

HttpConnection ClusterAccess::make_connection(std::size_t node_index) const {
  return HttpConnection(cluster_.nodes[node_index % cluster_.nodes.size()].http_address, tls_);
}

Result<std::string> ClusterAccess::read_feed_token(FeedId feed) const {
  if (token_directory_.empty()) {
    return std::string();
  }
  return read_text_file(token_directory_ / fmt::format("feed-{}.token", feed));
}

Result<std::vector<std::string>> ClusterAccess::read_analyst_tokens() const {
  if (token_directory_.empty()) {
    return std::vector<std::string>(1);
  }
  std::vector<std::string> tokens;
  std::error_code error;
  for (const std::filesystem::path& path :
       std::filesystem::directory_iterator(token_directory_, error)) {
    if (path.stem().string().starts_with("analyst") && path.extension() == ".token") {
      TRAFMAT_ASSIGN(tokens.emplace_back(), read_text_file(path));
    }
  }
  if (tokens.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "token_directory={} has no readable analyst*.token file",
                      token_directory_.string());
  }
  return tokens;
}

Result<boost::json::value> ClusterAccess::fetch_complete_status() const {
  TRAFMAT_ASSIGN(const std::vector<std::string> tokens, read_analyst_tokens());
  TRAFMAT_ASSIGN(const auto client,
                 ApiClient::create(cluster_, tokens.front(), std::chrono::seconds(60)));
  TRAFMAT_TRY(client->send_request({.path = "/v1/ready"}));
  TRAFMAT_ASSIGN(const std::string body, client->send_request({.path = "/v1/status"}));
  boost::json::value status = boost::json::parse(body);
  for (const boost::json::value& feed : status.at("feeds").as_array()) {
    if (!feed.as_object().contains("next_sequence")) {
      return make_error(ErrorCode::kUnavailable, "feed={} has no responsive leader",
                        feed.at("feed").to_number<FeedId>());
    }
  }
  return status;
}

std::map<std::string, std::string> make_authorization_headers(const std::string& token) {
  if (token.empty()) {
    return {};
  }
  return {{"Authorization", "Bearer " + token}};
}

}  // namespace trafmat
