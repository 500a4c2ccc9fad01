#pragma once

#include <boost/json/value.hpp>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "common/cluster_file.h"
#include "common/result.h"
#include "rpc/http_connection.h"

namespace trafmat {

// The addresses and credentials with which simulated clients reach a cluster.
class ClusterAccess {
 public:
  // `token_directory` holds feed-N.token and any number of analyst*.token files. It is empty for a
  // cluster that needs no credentials.
  static Result<ClusterAccess> load(const std::filesystem::path& cluster_path,
                                    const std::filesystem::path& token_directory);

  [[nodiscard]] const ClusterFile& get_cluster_file() const { return cluster_; }

  [[nodiscard]] const TlsContext& get_tls_context() const { return tls_; }

  // `node_index` wraps around.
  [[nodiscard]] HttpConnection make_connection(std::size_t node_index) const;

  // Without a token directory, each returns one empty token.
  Result<std::string> read_feed_token(FeedId feed) const;
  Result<std::vector<std::string>> read_analyst_tokens() const;

  // Blocks until a node answers GET /v1/status with the position of every feed.
  Result<boost::json::value> fetch_complete_status() const;

 private:
  ClusterFile cluster_;
  TlsContext tls_;
  std::filesystem::path token_directory_;
};

// Returns no header for an empty token.
[[nodiscard]] std::map<std::string, std::string> make_authorization_headers(
    const std::string& token);

}  // namespace trafmat
