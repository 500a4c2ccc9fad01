#include "server/deployment/etcd_startup.h"

#include <absl/strings/str_split.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/conversion.hpp>
#include <boost/json.hpp>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "cluster/etcd/cluster_record.h"
#include "common/file.h"
#include "common/future.h"
#include "common/runtime.h"
#include "rpc/address.h"
#include "rpc/host_resolver.h"
#include "rpc/http_connection.h"
#include "server/deployment/etcd_database.h"
#include "server/deployment/etcd_log.h"

namespace trafmat {
namespace {

namespace json = boost::json;
using asio::ip::tcp;
using Path = std::filesystem::path;

constexpr std::string_view kStateHeader = "format_version=1";
// What a waiting member without data sends to each connection to its peer port.
constexpr std::string_view kWaitingMessage = "trafmat etcd is waiting\n";
// What one with data sends, followed by the id of each member in its data and a newline.
constexpr std::string_view kStoredMembersMessage = "trafmat etcd has the members\n";
constexpr std::size_t kMaxMessageBytes = 4096;
constexpr Duration kLookupPollInterval = std::chrono::milliseconds(5);
constexpr Duration kProbeInterval = std::chrono::milliseconds(500);
constexpr Duration kPeerTimeout = std::chrono::seconds(3);

// Stored as lines, after kStateHeader.
struct MemberState {
  std::string start_id;  // Random. The data directory has that of the start that last used it.
  std::vector<std::string> cluster_tokens;  // Of every etcd of which this member has had data.
};

// What a running etcd member serves to its peers.
struct RunningPeer {
  std::string cluster_id;
  EtcdMemberList list;
};

// All by peer URL.
struct PeerResponses {
  std::map<std::string, RunningPeer> running_peers;
  std::map<std::string, std::string> messages;  // Of waiting members.
  std::map<std::string, Error> errors;          // Of the requests for the member list.
};

// Identifies a member that was added to a running etcd. Stored as lines, after kStateHeader.
struct AddedMember {
  std::string cluster_id;
  std::uint64_t id = 0;
};

Path get_wal_directory(const EtcdStartup& startup) {
  return startup.wal_directory.empty() ? startup.data_directory / "member" / "wal"
                                       : startup.wal_directory;
}

Path get_added_member_file(const EtcdStartup& startup) {
  return startup.data_directory / "member" / "trafmat-added-member";
}

Path get_start_id_file(const EtcdStartup& startup) {
  return startup.data_directory / "member" / "trafmat-start-id";
}

// Has the other members' URLs, as configured at the start that last used the data directory.
Path get_peer_urls_file(const EtcdStartup& startup) {
  return startup.data_directory / "member" / "trafmat-peer-urls";
}

Result<std::vector<std::string>> read_state_lines(const Path& path) {
  TRAFMAT_ASSIGN(const std::string text, read_text_file(path));
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  if (lines.size() < 3 || lines[0] != kStateHeader) {
    return make_error(ErrorCode::kCorrupt, "{} does not have {}; delete it if it is damaged",
                      path.string(), kStateHeader);
  }
  return lines;
}

Result<MemberState> read_member_state(const Path& path) {
  if (!std::filesystem::exists(path)) {
    return MemberState();
  }
  TRAFMAT_ASSIGN(const std::vector<std::string> lines, read_state_lines(path));
  return MemberState{lines[1], {lines.begin() + 2, lines.end()}};
}

Result<AddedMember> read_added_member(const Path& path) {
  TRAFMAT_ASSIGN(const std::vector<std::string> lines, read_state_lines(path));
  return AddedMember{lines[1], std::strtoull(lines[2].c_str(), nullptr, 16)};
}

Status create_member_directory(const EtcdStartup& startup) {
  if (!std::filesystem::exists(startup.data_directory)) {
    TRAFMAT_TRY(make_directories(startup.data_directory));
    std::filesystem::permissions(startup.data_directory, std::filesystem::perms::owner_all);
  }
  return make_directories(startup.data_directory / "member");
}

Status record_added_member(const EtcdStartup& startup, const AddedMember& member) {
  TRAFMAT_TRY(create_member_directory(startup));
  return write_file_atomically(
      get_added_member_file(startup),
      fmt::format("{}\n{}\n{:x}\n", kStateHeader, member.cluster_id, member.id));
}

Status record_start(const EtcdStartup& startup, std::vector<std::string> cluster_tokens) {
  const std::string start_id = fmt::format("{:016x}", generate_random_id());
  TRAFMAT_TRY(create_member_directory(startup));
  TRAFMAT_TRY(write_file_atomically(get_peer_urls_file(startup),
                                    fmt::format("{}\n", fmt::join(startup.other_peer_urls, "\n"))));
  TRAFMAT_TRY(write_file_atomically(get_start_id_file(startup), start_id));
  return write_file_atomically(
      startup.state_file,
      fmt::format("{}\n{}\n{}\n", kStateHeader, start_id, fmt::join(cluster_tokens, "\n")), 0644);
}

// Returns how many other members form a majority with this one.
std::size_t get_required_peer_count(const EtcdStartup& startup) {
  return (startup.other_peer_urls.size() + 1) / 2;
}

std::string get_address(const std::string& url) {
  const std::size_t scheme_end = url.find("://");
  return scheme_end == url.npos ? url : url.substr(scheme_end + 3);
}

// The etcd member at `url` answers even without a quorum.
Task<Result<RunningPeer>> fetch_members(std::string url, TlsContext tls) {
  HttpConnection connection(get_address(url), std::move(tls));
  const HttpClientRequest request{.target = "/members"};
  TRAFMAT_CO_ASSIGN(HttpClientResponse response,
                    co_await connection.execute_request(request, kPeerTimeout));
  boost::system::error_code error;
  const json::value members = json::parse(response.body, error);
  if (!members.is_array() || members.get_array().empty()) {
    co_return make_error(ErrorCode::kUnavailable, "{}/members answered status={}", url,
                         response.status);
  }
  RunningPeer peer{.cluster_id = response.headers["x-etcd-cluster-id"]};
  for (const json::value& member : members.get_array()) {
    TRAFMAT_CO_ASSIGN(peer.list.members.emplace_back(), parse_etcd_member(member));
  }
  co_return peer;
}

// Returns what each of `urls` sends to a new connection until `is_finished` holds after a
// kProbeInterval. A connection alone proves nothing: the kernel also completes it for a paused
// etcd.
Result<std::map<std::string, std::string>> receive_messages(
    const std::vector<std::string>& urls, Runtime& runtime, asio::io_context& context,
    const std::function<bool()>& is_finished) {
  struct Probe {
    tcp::socket socket;
    std::string message;
  };
  std::map<std::string, std::shared_ptr<Probe>> probes;
  std::map<std::string, Future<Result<EndpointList>>> lookups;
  for (const std::string& url : urls) {
    TRAFMAT_ASSIGN(const HostPort address, parse_host_port(get_address(url)));
    lookups.emplace(url, start_task(runtime.get_next_executor(),
                                    resolve_address(address, Clock::now() + kPeerTimeout)));
  }
  while (probes.size() < lookups.size()) {
    context.run_for(kLookupPollInterval);
    for (const auto& [url, lookup] : lookups) {
      if (probes.contains(url) || !lookup.is_ready()) {
        continue;
      }
      const auto probe = probes[url] = std::make_shared<Probe>(Probe{tcp::socket(context), ""});
      asio::async_connect(
          probe->socket, lookup.get_value() ? *lookup.get_value() : EndpointList(),
          [probe](const boost::system::error_code&, const auto&) {
            asio::async_read(probe->socket, asio::dynamic_buffer(probe->message, kMaxMessageBytes),
                             [probe](const boost::system::error_code&, std::size_t) {});
          });
    }
  }
  do {
    context.run_for(kProbeInterval);
  } while (!is_finished());
  std::map<std::string, std::string> messages;
  for (const auto& [url, probe] : probes) {
    probe->socket.close();
    messages[url] = probe->message;
  }
  return messages;
}

// Runs `context` until each of `urls` has answered or timed out.
Result<PeerResponses> query_peers(const EtcdStartup& startup, const std::vector<std::string>& urls,
                                  asio::io_context& context) {
  TRAFMAT_ASSIGN(const TlsContext tls, create_tls_context(startup.peer_tls));
  const auto work_guard = asio::make_work_guard(context);
  Runtime runtime(1);
  std::map<std::string, Future<Result<RunningPeer>>> requests;
  for (const std::string& url : urls) {
    requests.emplace(url, start_task(runtime.get_next_executor(), fetch_members(url, tls)));
  }
  const auto is_finished = [&] {
    return std::ranges::all_of(requests, [](const auto& entry) { return entry.second.is_ready(); });
  };
  PeerResponses responses;
  TRAFMAT_ASSIGN(responses.messages, receive_messages(urls, runtime, context, is_finished));
  for (const auto& [url, request] : requests) {
    if (const Result<RunningPeer>& peer = request.get_value()) {
      responses.running_peers.emplace(url, *peer);
    } else {
      responses.errors.emplace(url, peer.error());
    }
  }
  return responses;
}

void answer_incoming_connections(tcp::acceptor& acceptor, std::string_view message) {
  acceptor.async_accept([&acceptor, message](const boost::system::error_code&, tcp::socket socket) {
    boost::system::error_code ignored;
    asio::write(socket, asio::buffer(message), ignored);
    answer_incoming_connections(acceptor, message);
  });
}

// Queries `urls` until `can_start` fails or returns true, and sends `message` to the members that
// query this one. Then waits for `start_delay`.
Status wait_for_peers(const EtcdStartup& startup, const std::vector<std::string>& urls,
                      std::string_view message, Duration start_delay,
                      const std::function<Result<bool>(const PeerResponses&)>& can_start) try {
  TRAFMAT_ASSIGN(const HostPort address, parse_host_port(get_address(startup.listen_peer_url)));
  asio::io_context context;
  tcp::acceptor acceptor(
      context, *tcp::resolver(context).resolve(address.host, std::to_string(address.port)).begin());
  answer_incoming_connections(acceptor, message);
  for (bool is_ready = false; !is_ready;) {
    TRAFMAT_ASSIGN(const PeerResponses responses, query_peers(startup, urls, context));
    TRAFMAT_ASSIGN(is_ready, can_start(responses));
  }
  context.run_for(start_delay);
  return {};
} catch (const boost::system::system_error& error) {
  return make_error(ErrorCode::kUnavailable, "ETCD_LISTEN_PEER_URLS={}: {}",
                    startup.listen_peer_url, error.what());
}

std::uint64_t compute_etcd_id(const void* bytes, std::size_t size) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(static_cast<const unsigned char*>(bytes), size, digest.data());
  return boost::endian::load_big_u64(digest.data());
}

// Returns whether `peer` has the cluster id, or a member id, that etcd derives from the configured
// URLs and `token`. After a move, only the ids of the other members are equal.
bool has_cluster_token(const EtcdStartup& startup, const RunningPeer& peer,
                       const std::string& token) {
  std::vector<std::string> urls = startup.other_peer_urls;
  urls.push_back(startup.peer_url);
  std::vector<std::uint64_t> ids;
  for (const std::string& url : urls) {
    const std::string text = url + token;
    ids.push_back(compute_etcd_id(text.data(), text.size()));
    if (peer.list.find_by_id(ids.back()) != nullptr) {
      return true;
    }
  }
  std::ranges::sort(ids);
  for (std::uint64_t& id : ids) {
    boost::endian::native_to_big_inplace(id);
  }
  return peer.cluster_id ==
         fmt::format("{:x}", compute_etcd_id(ids.data(), ids.size() * sizeof(std::uint64_t)));
}

Error make_bootstrapped_error(const EtcdStartup& startup, const std::string& url) {
  return make_error(ErrorCode::kConflict,
                    "ETCD_DATA_DIR={} is empty, but according to {} this member has already been "
                    "bootstrapped; follow \"Replace an etcd member\" in the runbook or, to rebuild "
                    "etcd, set the same new ETCD_INITIAL_CLUSTER_TOKEN in each member's etcd.env",
                    startup.data_directory.string(), url);
}

// Returns the peer that sent `message`, with only the ids of its members, if it has data.
std::optional<RunningPeer> parse_stored_members_message(std::string_view message) {
  if (!message.starts_with(kStoredMembersMessage)) {
    return std::nullopt;
  }
  message.remove_prefix(kStoredMembersMessage.size());
  RunningPeer peer;
  const std::vector<std::string> ids =
      absl::StrSplit(std::string(message), '\n', absl::SkipEmpty());
  for (const std::string& id : ids) {
    peer.list.members.push_back({.id = std::strtoull(id.c_str(), nullptr, 16)});
  }
  return peer;
}

// Fails unless the configured token is newer than that of `peer`, which has data. A host without
// `used_tokens` may have been reinstalled with an outdated etcd.env.
Status check_peer_predates_rebuild(const EtcdStartup& startup,
                                   const std::vector<std::string>& used_tokens,
                                   const std::string& url, const RunningPeer& peer) {
  const bool has_changed_token = std::ranges::any_of(
      used_tokens, [&](const std::string& token) { return token != startup.cluster_token; });
  if (startup.cluster_token != kDefaultEtcdClusterToken &&
      !has_cluster_token(startup, peer, startup.cluster_token) &&
      (has_changed_token || has_cluster_token(startup, peer, kDefaultEtcdClusterToken))) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "ETCD_DATA_DIR={} is empty, but the member at {} has data of an etcd that has already been "
      "bootstrapped; follow \"Replace an etcd member\" in the runbook or, to rebuild etcd, stop "
      "that member and set the same new ETCD_INITIAL_CLUSTER_TOKEN in each member's etcd.env",
      startup.data_directory.string(), url);
}

// etcd bootstraps a member if no peer answers. So this waits for peers that are either waiting too,
// or running without knowing this member as started. It ignores the peers of an earlier etcd,
// unless they leave no majority.
Status wait_for_majority(const EtcdStartup& startup, const std::vector<std::string>& used_tokens) {
  const std::size_t required_count = get_required_peer_count(startup);
  spdlog::info("this member has no data; waiting for {} of the members at {}", required_count,
               fmt::join(startup.other_peer_urls, ", "));
  std::set<std::string> reported_urls;
  const auto has_majority = [&](const PeerResponses& responses) -> Result<bool> {
    std::set<std::string> ready_urls;
    for (const auto& [url, message] : responses.messages) {
      if (message == kWaitingMessage) {
        ready_urls.insert(url);
      } else if (const auto peer = parse_stored_members_message(message)) {
        TRAFMAT_TRY(check_peer_predates_rebuild(startup, used_tokens, url, *peer));
      }
    }
    std::size_t candidate_count = startup.other_peer_urls.size();
    for (const auto& [url, peer] : responses.running_peers) {
      const EtcdMemberEntry* member = peer.list.find_by_url(startup.peer_url);
      const bool has_same_token = has_cluster_token(startup, peer, startup.cluster_token);
      candidate_count -= has_same_token ? 0 : 1;
      if (member != nullptr && member->has_started &&
          (has_same_token || candidate_count < required_count)) {
        return make_bootstrapped_error(startup, url);
      }
      if (has_same_token) {
        ready_urls.insert(url);
        continue;
      }
      TRAFMAT_TRY(check_peer_predates_rebuild(startup, used_tokens, url, peer));
      if (reported_urls.insert(url).second) {
        spdlog::warn(
            "ignoring {}, whose etcd was not created with ETCD_INITIAL_CLUSTER_TOKEN={}; to join "
            "that etcd, follow \"Replace an etcd member\" in the runbook",
            url, startup.cluster_token);
      }
    }
    return ready_urls.size() >= required_count;
  };
  // A peer with data answers while it replays its log. etcd repeats the check after the delay.
  return wait_for_peers(startup, startup.other_peer_urls, kWaitingMessage, kProbeInterval,
                        has_majority);
}

// With ETCD_INITIAL_CLUSTER_STATE=existing, etcd also takes the id of a member that has had data.
// It takes that id from any member of `source`, whereas other peers may have outdated lists.
Status check_member_is_unstarted(const EtcdStartup& startup, const RunningPeer& source,
                                 const PeerResponses& responses) {
  for (const auto& [url, peer] : responses.running_peers) {
    const EtcdMemberEntry* member = peer.list.find_by_url(startup.peer_url);
    if (member != nullptr && member->has_started &&
        (source.list.find_by_url(url) != nullptr ||
         source.list.find_by_id(member->id) != nullptr)) {
      return make_bootstrapped_error(startup, url);
    }
  }
  return {};
}

// Returns a peer that lists this member as added and not started.
Result<RunningPeer> find_peer_to_join(const EtcdStartup& startup) {
  asio::io_context context;
  TRAFMAT_ASSIGN(const PeerResponses responses,
                 query_peers(startup, startup.other_peer_urls, context));
  std::string causes;
  for (const auto& [url, error] : responses.errors) {
    causes += fmt::format("; {}: {}", url, error.message);
  }
  Result<RunningPeer> result =
      make_error(ErrorCode::kUnavailable,
                 "ETCD_INITIAL_CLUSTER_STATE=existing, but no member that answers lists {}{}",
                 startup.peer_url, causes);
  for (const auto& [url, peer] : responses.running_peers) {
    const EtcdMemberEntry* member = peer.list.find_by_url(startup.peer_url);
    if (member != nullptr && !member->has_started) {
      TRAFMAT_TRY(check_member_is_unstarted(startup, peer, responses));
      return peer;
    }
    if (member != nullptr) {
      result = make_bootstrapped_error(startup, url);
    }
  }
  return result;
}

// Returns ETCD_INITIAL_CLUSTER. etcd joins only if that has exactly the current members.
Result<std::string> prepare_join(const EtcdStartup& startup) {
  TRAFMAT_ASSIGN(const RunningPeer peer, find_peer_to_join(startup));
  std::vector<std::string> entries;
  for (EtcdMemberEntry member : peer.list.members) {
    if (member.peer_url == startup.peer_url) {
      TRAFMAT_TRY(record_added_member(startup, {peer.cluster_id, member.id}));
      member.name = startup.name;
    } else if (member.name.empty() || member.name == startup.name) {
      member.name = fmt::format("{:x}", member.id);
    }
    entries.push_back(member.name + "=" + member.peer_url);
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

// etcd restarts with the committed members, although `stored` may already have the additions of
// `changes`. A member whose own addition is among them is no such voter, and counts all members.
std::size_t count_voters(std::uint64_t own_id, const EtcdMemberList& stored,
                         const EtcdMemberList& changes) {
  if (changes.find_by_id(own_id) != nullptr) {
    return stored.members.size();
  }
  return std::ranges::count_if(stored.members, [&](const EtcdMemberEntry& member) {
    return changes.find_by_id(member.id) == nullptr;
  });
}

// A member that was added after a backup has no data in it, so a restore can leave it unchanged.
// The restored members would vote for its longer log, although they do not know its id. So it waits
// for a running peer that knows it, or else for a majority of waiting ones. A peer need not know it
// as started, because it may need this member's vote to commit that entry.
//
// A running etcd omits an addition that it has stored but not committed. So a member with such
// `changes` waits too, and confirms the added member until that or another peer can commit them.
Status wait_for_confirmation(const EtcdStartup& startup, const AddedMember& self,
                             const EtcdMemberList& stored, const EtcdMemberList& changes) {
  std::vector<std::string> urls = startup.other_peer_urls;
  std::string own_message(kStoredMembersMessage);
  std::size_t required_count = get_required_peer_count(startup);
  // After a crash during its first start, the database may not have this member yet.
  if (stored.find_by_id(self.id) != nullptr) {
    required_count = count_voters(self.id, stored, changes) / 2;
    for (const EtcdMemberEntry& member : stored.members) {
      own_message += fmt::format("{:x}\n", member.id);
      if (member.id != self.id && !member.has_started && stored.members.size() == 2) {
        required_count = 0;  // That member can only join through this one.
      }
      if (member.id != self.id && std::ranges::count(urls, member.peer_url) == 0) {
        urls.push_back(member.peer_url);
      }
    }
  }
  for (const EtcdMemberEntry& member : changes.members) {
    own_message += fmt::format("{:x}\n", member.id);
    if (member.peer_url != startup.peer_url && std::ranges::count(urls, member.peer_url) == 0) {
      urls.push_back(member.peer_url);
    }
  }
  spdlog::info("a member was added; waiting until the members at {} confirm member_id={:x}",
               fmt::join(urls, ", "), self.id);
  std::set<std::string> reported_urls;
  const auto is_confirmed = [&](const PeerResponses& responses) {
    if (std::ranges::any_of(responses.running_peers, [&](const auto& entry) {
          return entry.second.list.find_by_id(self.id) != nullptr;
        })) {
      return true;
    }
    for (const auto& [url, peer] : responses.running_peers) {
      if (reported_urls.insert(url).second) {
        spdlog::warn(
            "{} does not know this member ({}); if etcd was restored or rebuilt, follow \"Replace "
            "an etcd member\" in the runbook",
            url, peer.cluster_id == self.cluster_id ? "its data is older" : "cluster ID mismatch");
      }
    }
    const std::size_t confirmed_count =
        std::ranges::count_if(responses.messages, [&](const auto& entry) {
          return changes.find_by_url(entry.first) == nullptr &&
                 entry.second.starts_with(kStoredMembersMessage) &&
                 entry.second.find(fmt::format("\n{:x}\n", self.id)) != std::string::npos;
        });
    return confirmed_count >= required_count;
  };
  return wait_for_peers(startup, urls, own_message, Duration::zero(), is_confirmed);
}

// Calls wait_for_confirmation if this member was added or has an uncommitted addition.
Status confirm_additions(const EtcdStartup& startup) {
  const EtcdMemberList changes = read_member_changes(get_wal_directory(startup));
  const Result<EtcdMemberList> list = read_stored_members(startup.data_directory);
  EtcdMemberList stored = list ? *list : EtcdMemberList();
  // A member that the log has removed and the database still has must not raise the quorum.
  std::erase_if(stored.members, [&](const EtcdMemberEntry& member) {
    return !changes.members.empty() && changes.removed_ids.contains(member.id);
  });
  if (std::filesystem::exists(get_added_member_file(startup))) {
    TRAFMAT_ASSIGN(const AddedMember self, read_added_member(get_added_member_file(startup)));
    return wait_for_confirmation(startup, self, stored, changes);
  }
  const EtcdMemberEntry* self = stored.find_by_url(startup.peer_url);
  return self == nullptr || changes.members.empty()
             ? Status()
             : wait_for_confirmation(startup, {.id = self->id}, stored, changes);
}

// A member that was not stopped for a restore has already passed wait_for_confirmation.
Status check_no_later_member_runs(const EtcdStartup& startup, const EtcdMemberList& stored) {
  const auto is_stored = [&](const EtcdMemberEntry& member) {
    return stored.find_by_id(member.id) != nullptr || stored.removed_ids.contains(member.id);
  };
  asio::io_context context;
  TRAFMAT_ASSIGN(const PeerResponses responses,
                 query_peers(startup, startup.other_peer_urls, context));
  for (const auto& [url, peer] : responses.running_peers) {
    const EtcdMemberEntry* member = peer.list.find_by_url(url);
    if (member != nullptr && !is_stored(*member) &&
        std::ranges::any_of(peer.list.members, is_stored)) {
      return make_error(
          ErrorCode::kConflict,
          "ETCD_DATA_DIR={} was restored from a backup that predates the running member at {}, "
          "which could overwrite it. If all hosts were restored, stop that member and erase its "
          "data; otherwise follow \"Replace an etcd member\" in the runbook for this one",
          startup.data_directory.string(), url);
    }
  }
  return {};
}

// A moved member has the same etcd cluster id and a longer log, so it would win the election. The
// database also lacks a member that was removed, but its URL was then already configured.
Status check_restored_data(const EtcdStartup& startup) {
  const auto make_restore_error = [&](const std::string& cause) {
    return make_error(
        ErrorCode::kConflict,
        "ETCD_DATA_DIR={} was restored from a backup that {}, which could overwrite it; keep the "
        "nodes stopped and follow \"Rebuilding etcd\" in docs/replication.md",
        startup.data_directory.string(), cause);
  };
  TRAFMAT_ASSIGN(const EtcdMemberList stored, read_stored_members(startup.data_directory));
  const Result<std::string> text = read_text_file(get_peer_urls_file(startup));
  const std::set<std::string> recorded_urls = absl::StrSplit(text ? *text : std::string(), '\n');
  std::vector<std::string> missing_urls;
  for (const std::string& url : startup.other_peer_urls) {
    if (stored.find_by_url(url) == nullptr) {
      if (!recorded_urls.contains(url)) {
        return make_restore_error("predates the move of a member to " + url);
      }
      missing_urls.push_back(url);
    }
  }
  // If they were added again, they confirm each other.
  if (!stored.removed_ids.empty() && missing_urls.size() > get_required_peer_count(startup)) {
    return make_restore_error(
        fmt::format("lacks the majority of the members at {}", fmt::join(missing_urls, ", ")));
  }
  return check_no_later_member_runs(startup, stored);
}

// Without a write-ahead log, etcd starts a new log over the old database. An interrupted first
// start also leaves a database without a log, but that one has no members.
Status check_database_is_unused(const EtcdStartup& startup) {
  const Result<EtcdMemberList> stored = read_stored_members(startup.data_directory);
  if (!stored || stored->members.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "{} has no write-ahead log, but according to the database in ETCD_DATA_DIR={} "
                    "this member has already been bootstrapped; check ETCD_WAL_DIR and its mount "
                    "or, to replace this member or to rebuild etcd, erase both directories",
                    get_wal_directory(startup).string(), startup.data_directory.string());
}

}  // namespace

Result<std::string> prepare_etcd_start(const EtcdStartup& startup) {
  std::string initial_cluster = startup.initial_cluster;
  if (startup.other_peer_urls.empty()) {
    return initial_cluster;
  }
  TRAFMAT_ASSIGN(MemberState state, read_member_state(startup.state_file));
  const Result<std::string> start_id = read_text_file(get_start_id_file(startup));
  const bool has_last_used_directory = (start_id ? *start_id : "") == state.start_id;
  const bool has_data = has_write_ahead_log(get_wal_directory(startup));
  const bool is_token_used = std::ranges::count(state.cluster_tokens, startup.cluster_token) != 0;
  if (has_data && !std::filesystem::exists(startup.data_directory / "member")) {
    return make_error(ErrorCode::kConflict,
                      "ETCD_DATA_DIR={} is empty, but ETCD_WAL_DIR={} has a write-ahead log; to "
                      "replace this member or to rebuild etcd, erase both",
                      startup.data_directory.string(), startup.wal_directory.string());
  }
  TRAFMAT_TRY(has_data ? Status() : check_database_is_unused(startup));
  if (has_data) {
    TRAFMAT_TRY(has_last_used_directory ? Status() : check_restored_data(startup));
    TRAFMAT_TRY(confirm_additions(startup));
  } else if (startup.joins_existing_cluster) {
    TRAFMAT_ASSIGN(initial_cluster, prepare_join(startup));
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
    TRAFMAT_TRY(wait_for_majority(startup, state.cluster_tokens));
    std::error_code ignored;
    std::filesystem::remove(get_added_member_file(startup), ignored);  // Of a failed join.
  }
  // etcd ignores the token of a member with data, which may already be that of the next rebuild.
  if (!is_token_used && (!has_data || state.cluster_tokens.empty())) {
    state.cluster_tokens.push_back(startup.cluster_token);
  }
  // A full disk or a read-only configuration must not prevent the start.
  if (const Status status = record_start(startup, std::move(state.cluster_tokens)); !status) {
    spdlog::warn("cannot record the start of this etcd member: {}", status.error().message);
  }
  return initial_cluster;
}

}  // namespace trafmat
