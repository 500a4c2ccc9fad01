#include "server/deployment/etcd_startup.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/json.hpp>
#include <fstream>
#include <map>
#include <set>

#include "cluster/etcd/cluster_record.h"
#include "common/file.h"
#include "common/future.h"
#include "common/runtime.h"
#include "rpc/address.h"
#include "rpc/http_connection.h"

namespace trafmat {
namespace {

namespace json = boost::json;
using asio::ip::tcp;
using Path = std::filesystem::path;

constexpr std::string_view kStateHeader = "format_version=1";
// What a member that waits for a majority sends to each connection to its peer port.
constexpr std::string_view kWaitingMessage = "trafmat etcd is waiting\n";
constexpr Duration kProbeInterval = std::chrono::milliseconds(500);
constexpr Duration kPeerTimeout = std::chrono::seconds(3);

// Stored as lines, after kStateHeader.
struct MemberState {
  std::string start_id;  // Random. The data directory has that of the start that last used it.
  std::vector<std::string> cluster_tokens;  // Of every etcd of which this member has had data.
};

Path get_start_id_file(const EtcdStartup& startup) {
  return startup.data_directory / "member" / "trafmat-start-id";
}

// Has the other members' URLs, as configured at the start that last used the data directory.
Path get_peer_urls_file(const EtcdStartup& startup) {
  return startup.data_directory / "member" / "trafmat-peer-urls";
}

Result<MemberState> read_member_state(const Path& path) {
  if (!std::filesystem::exists(path)) {
    return MemberState();
  }
  TRAFMAT_ASSIGN(const std::string text, read_text_file(path));
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  if (lines.size() < 3 || lines[0] != kStateHeader) {
    return make_error(ErrorCode::kCorrupt, "{} does not have {}; delete it if it is damaged",
                      path.string(), kStateHeader);
  }
  return MemberState{lines[1], {lines.begin() + 2, lines.end()}};
}

Status record_start(const EtcdStartup& startup, std::vector<std::string> cluster_tokens) {
  const std::string start_id = fmt::format("{:016x}", generate_random_id());
  if (!std::filesystem::exists(startup.data_directory)) {
    TRAFMAT_TRY(make_directories(startup.data_directory));
    std::filesystem::permissions(startup.data_directory, std::filesystem::perms::owner_all);
  }
  TRAFMAT_TRY(make_directories(get_start_id_file(startup).parent_path()));
  TRAFMAT_TRY(write_file_atomically(get_peer_urls_file(startup),
                                    fmt::format("{}\n", fmt::join(startup.other_peer_urls, "\n"))));
  TRAFMAT_TRY(write_file_atomically(get_start_id_file(startup), start_id));
  return write_file_atomically(
      startup.state_file,
      fmt::format("{}\n{}\n{}\n", kStateHeader, start_id, fmt::join(cluster_tokens, "\n")), 0644);
}

// As etcd decides whether to restart or to bootstrap.
bool has_write_ahead_log(const Path& data_directory) {
  std::error_code ignored;
  const std::filesystem::directory_iterator files(data_directory / "member" / "wal", ignored);
  return std::any_of(begin(files), end(files),
                     [](const auto& file) { return file.path().extension() == ".wal"; });
}

// etcd's database stores each member as uncompressed JSON.
bool has_stored_peer(const Path& data_directory, const std::string& peer_url) {
  const std::string pattern = '"' + peer_url + '"';
  std::ifstream file(data_directory / "member" / "snap" / "db", std::ios::binary);
  std::string text;
  for (std::string block(std::size_t{1} << 20, '\0'); file && text.find(pattern) == text.npos;) {
    file.read(block.data(), std::ssize(block));
    text.erase(0, text.size() - std::min(text.size(), pattern.size()));
    text.append(block, 0, file.gcount());
  }
  return text.find(pattern) != text.npos;
}

// A moved member has the same etcd cluster id and a longer log, so it would win the election. The
// database also lacks a member that was removed, but its URL was then already configured.
Status check_restored_data(const EtcdStartup& startup) {
  const Result<std::string> text = read_text_file(get_peer_urls_file(startup));
  const std::set<std::string> recorded_urls = absl::StrSplit(text ? *text : std::string(), '\n');
  for (const std::string& url : startup.other_peer_urls) {
    if (!recorded_urls.contains(url) && !has_stored_peer(startup.data_directory, url)) {
      return make_error(
          ErrorCode::kConflict,
          "ETCD_DATA_DIR={} was restored from a backup that predates the move of a member to {}, "
          "which could overwrite it; keep the nodes stopped and follow \"Rebuilding etcd\" in "
          "docs/replication.md",
          startup.data_directory.string(), url);
    }
  }
  return {};
}

std::string get_address(const std::string& url) {
  const std::size_t scheme_end = url.find("://");
  return scheme_end == url.npos ? url : url.substr(scheme_end + 3);
}

// Returns the member list of the etcd member at `url`, which serves it even without a quorum.
Task<Result<json::array>> fetch_members(std::string url, TlsContext tls) {
  HttpConnection connection(get_address(url), std::move(tls));
  const HttpClientRequest request{.target = "/members"};
  TRAFMAT_CO_ASSIGN(const HttpClientResponse response,
                    co_await connection.execute_request(request, kPeerTimeout));
  boost::system::error_code error;
  const json::value members = json::parse(response.body, error);
  if (!members.is_array()) {
    co_return make_error(ErrorCode::kUnavailable, "{}/members answered status={}", url,
                         response.status);
  }
  co_return members.get_array();
}

// Returns whether `members`, the list at `url`, has this member, or kConflict if it has had data.
Result<bool> find_unstarted_member(const EtcdStartup& startup, const std::string& url,
                                   json::array members) {
  const json::array own_urls = {json::string(startup.peer_url)};
  for (json::value& member : members) {
    if (json::object* fields = member.if_object(); fields && (*fields)["peerURLs"] == own_urls) {
      // A member publishes its client URLs when it first joins.
      if (fields->contains("clientURLs")) {
        return make_error(ErrorCode::kConflict,
                          "ETCD_DATA_DIR={} is empty, but according to {} this member has already "
                          "been bootstrapped; follow "
                          "\"Replace an etcd member\" in the runbook",
                          startup.data_directory.string(), url);
      }
      return true;
    }
  }
  return false;
}

// With ETCD_INITIAL_CLUSTER_STATE=existing, etcd also takes the id of a member that has had data.
Status check_member_was_added(const EtcdStartup& startup) {
  TRAFMAT_ASSIGN(const TlsContext tls, create_tls_context(startup.peer_tls));
  Runtime runtime(1);
  bool is_listed = false;
  for (const std::string& url : startup.other_peer_urls) {
    if (const Result<json::array> members = runtime.run_blocking(fetch_members(url, tls))) {
      TRAFMAT_ASSIGN(const bool has_member, find_unstarted_member(startup, url, *members));
      is_listed |= has_member;
    }
  }
  if (!is_listed) {
    return make_error(ErrorCode::kUnavailable,
                      "ETCD_INITIAL_CLUSTER_STATE=existing, but no member that answers lists {}",
                      startup.peer_url);
  }
  return {};
}

// Returns the URLs of the other members that send kWaitingMessage within kProbeInterval. A
// connection alone proves nothing, because the kernel also completes it for a paused etcd.
Result<std::set<std::string>> list_waiting_peers(const EtcdStartup& startup,
                                                 asio::io_context& context) {
  struct Probe {
    tcp::socket socket;
    std::string message;
  };
  std::map<std::string, std::shared_ptr<Probe>> probes;
  for (const std::string& url : startup.other_peer_urls) {
    TRAFMAT_ASSIGN(const HostPort address, parse_host_port(get_address(url)));
    const auto probe = probes[url] = std::make_shared<Probe>(
        Probe{tcp::socket(context), std::string(kWaitingMessage.size(), '\0')});
    boost::system::error_code ignored;
    asio::async_connect(
        probe->socket,
        tcp::resolver(context).resolve(address.host, std::to_string(address.port), ignored),
        [probe](const boost::system::error_code&, const auto&) {
          asio::async_read(probe->socket, asio::buffer(probe->message),
                           [probe](const boost::system::error_code&, std::size_t) {});
        });
  }
  context.run_for(kProbeInterval);
  std::set<std::string> urls;
  for (const auto& [url, probe] : probes) {
    probe->socket.close();
    if (probe->message == kWaitingMessage) {
      urls.insert(url);
    }
  }
  return urls;
}

void answer_incoming_connections(tcp::acceptor& acceptor) {
  acceptor.async_accept([&acceptor](const boost::system::error_code&, tcp::socket socket) {
    boost::system::error_code ignored;
    asio::write(socket, asio::buffer(kWaitingMessage), ignored);
    answer_incoming_connections(acceptor);
  });
}

// etcd bootstraps a member if no peer answers. So this waits for peers that are either waiting too,
// or running without knowing this member as started.
Status wait_for_majority(const EtcdStartup& startup) try {
  TRAFMAT_ASSIGN(const TlsContext tls, create_tls_context(startup.peer_tls));
  TRAFMAT_ASSIGN(const HostPort address, parse_host_port(get_address(startup.listen_peer_url)));
  asio::io_context context;
  tcp::acceptor acceptor(
      context, *tcp::resolver(context).resolve(address.host, std::to_string(address.port)).begin());
  answer_incoming_connections(acceptor);
  const std::size_t required_count = (startup.other_peer_urls.size() + 1) / 2;
  spdlog::info("this member has no data; waiting for {} of the members at {}", required_count,
               fmt::join(startup.other_peer_urls, ", "));
  Runtime runtime(1);
  std::set<std::string> ready_urls;
  while (ready_urls.size() < required_count) {
    std::map<std::string, Future<Result<json::array>>> responses;
    for (const std::string& url : startup.other_peer_urls) {
      responses.emplace(url, start_task(runtime.get_next_executor(), fetch_members(url, tls)));
    }
    TRAFMAT_ASSIGN(ready_urls, list_waiting_peers(startup, context));
    for (const auto& [url, response] : responses) {
      while (!response.is_ready()) {
        context.run_for(kProbeInterval);
      }
      if (const Result<json::array>& members = response.get_value(); members && !members->empty()) {
        TRAFMAT_TRY(find_unstarted_member(startup, url, *members));
        ready_urls.insert(url);
      }
    }
  }
  // A peer with data answers while it replays its log. etcd repeats the check after this delay.
  context.run_for(kProbeInterval);
  return {};
} catch (const boost::system::system_error& error) {
  return make_error(ErrorCode::kUnavailable, "ETCD_LISTEN_PEER_URLS={}: {}",
                    startup.listen_peer_url, error.what());
}

}  // namespace

Status prepare_etcd_start(const EtcdStartup& startup) {
  if (startup.other_peer_urls.empty()) {
    return {};
  }
  TRAFMAT_ASSIGN(MemberState state, read_member_state(startup.state_file));
  const Result<std::string> start_id = read_text_file(get_start_id_file(startup));
  const bool has_last_used_directory = (start_id ? *start_id : "") == state.start_id;
  const bool has_data = has_write_ahead_log(startup.data_directory);
  const bool is_token_used = std::ranges::count(state.cluster_tokens, startup.cluster_token) != 0;
  if (has_data) {
    TRAFMAT_TRY(has_last_used_directory ? Status() : check_restored_data(startup));
  } else if (startup.joins_existing_cluster) {
    TRAFMAT_TRY(check_member_was_added(startup));
  } else if (is_token_used && !has_last_used_directory) {
    // The token determines etcd's cluster id, so the old members would count as this one's peers.
    return make_error(
        ErrorCode::kConflict,
        "ETCD_DATA_DIR={} is empty, but according to {} this member has already been bootstrapped "
        "with ETCD_INITIAL_CLUSTER_TOKEN={}. If a majority of the members has its data, follow "
        "\"Replace an etcd member\" in the runbook. To rebuild etcd, set the same new "
        "ETCD_INITIAL_CLUSTER_TOKEN in each member's etcd.env",
        startup.data_directory.string(), std::filesystem::absolute(startup.state_file).string(),
        startup.cluster_token);
  } else {
    TRAFMAT_TRY(wait_for_majority(startup));
  }
  // etcd ignores the token of a member with data, which may already be that of the next rebuild.
  if (!is_token_used && (!has_data || state.cluster_tokens.empty())) {
    state.cluster_tokens.push_back(startup.cluster_token);
  }
  // A full disk or a read-only configuration must not prevent the start.
  if (const Status status = record_start(startup, std::move(state.cluster_tokens)); !status) {
    spdlog::warn("cannot record the start of this etcd member: {}", status.error().message);
  }
  return {};
}

}  // namespace trafmat
