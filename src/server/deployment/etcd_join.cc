#include "server/deployment/etcd_join.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json.hpp>
#include <thread>

#include "common/future.h"
#include "common/runtime.h"
#include "rpc/http_connection.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// A host name lookup that takes longer continues, and serves a later round.
constexpr Duration kPeerTimeout = std::chrono::seconds(3);
constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

struct Member {
  std::uint64_t id = 0;
  std::string name;  // Empty if the member was added and has not started.
  std::string peer_url;
};

using MemberList = std::vector<Member>;

template <typename Value>
const Member* find_member(const MemberList& members, Value Member::* field, const Value& value) {
  const auto member = std::ranges::find(members, value, field);
  return member == members.end() ? nullptr : &*member;
}

Result<MemberList> parse_members(const std::string& body) try {
  MemberList members;
  const json::value document = json::parse(body);
  for (const json::value& entry : document.as_array()) {
    const json::value* name = entry.as_object().if_contains("name");
    members.push_back({.id = entry.at("id").to_number<std::uint64_t>(),
                       .name = name != nullptr ? name->as_string().c_str() : "",
                       .peer_url = entry.at("peerURLs").at(0).as_string().c_str()});
  }
  return members;
} catch (const std::exception&) {
  return Error{ErrorCode::kUnavailable, "the response is no member list"};
}

// Sends the request with which etcd joins. A member answers it even without a quorum.
Task<Result<MemberList>> fetch_members(std::string url, TlsContext tls) {
  HttpConnection connection(url.substr(url.rfind('/') + 1), std::move(tls));
  const HttpClientRequest request{.target = "/members"};
  TRAFMAT_CO_ASSIGN(const HttpClientResponse response,
                    co_await connection.execute_request(request, kPeerTimeout));
  co_return parse_members(response.body);
}

Task<std::vector<Result<MemberList>>> fetch_all_members(std::vector<std::string> urls,
                                                        TlsContext tls) {
  std::vector<Task<Result<MemberList>>> requests;
  requests.reserve(urls.size());
  for (const std::string& url : urls) {
    requests.push_back(fetch_members(url, tls));
  }
  co_return co_await gather_results(std::move(requests));
}

// etcd can take its id from any member of `source`. Other peers may have outdated lists.
Status check_member_is_unstarted(const EtcdJoinConfig& config, const MemberList& source,
                                 const std::vector<Result<MemberList>>& lists) {
  if (find_member(source, &Member::peer_url, config.peer_url) == nullptr) {
    return Error{ErrorCode::kNotFound, "this member is not listed"};
  }
  for (std::size_t index = 0; index < lists.size(); ++index) {
    const Member* self =
        lists[index] ? find_member(*lists[index], &Member::peer_url, config.peer_url) : nullptr;
    if (self != nullptr && !self->name.empty() &&
        (find_member(source, &Member::peer_url, config.other_peer_urls[index]) != nullptr ||
         find_member(source, &Member::id, self->id) != nullptr)) {
      return make_error(ErrorCode::kConflict, "member_id={:x} may have had data and is not removed",
                        self->id);
    }
  }
  return {};
}

std::string format_initial_cluster(const EtcdJoinConfig& config, MemberList members) {
  std::vector<std::string> entries;
  for (Member& member : members) {
    if (member.peer_url == config.peer_url) {
      member.name = config.name;
    } else if (member.name.empty() || member.name == config.name) {
      member.name = fmt::format("{:x}", member.id);
    }
    entries.push_back(member.name + "=" + member.peer_url);
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

// `lists` are those of config.other_peer_urls. The error has each peer's cause.
Result<std::string> find_initial_cluster(const EtcdJoinConfig& config,
                                         const std::vector<Result<MemberList>>& lists) {
  std::string causes;
  for (std::size_t index = 0; index < lists.size(); ++index) {
    const Status status = lists[index] ? check_member_is_unstarted(config, *lists[index], lists)
                                       : lists[index].error();
    if (status) {
      return format_initial_cluster(config, *lists[index]);
    }
    causes += fmt::format("; {}: {}", config.other_peer_urls[index], status.error().message);
  }
  return Error{ErrorCode::kUnavailable, causes};
}

}  // namespace

Result<std::string> wait_for_etcd_addition(const EtcdJoinConfig& config) {
  TRAFMAT_ASSIGN(const TlsContext tls, create_tls_context(config.peer_tls));
  Runtime runtime(1);
  std::string logged_causes;
  // A peer that replays its log lists earlier members meanwhile, so two rounds must agree.
  for (std::string previous_cluster;; std::this_thread::sleep_for(kRetryInterval)) {
    const Result<std::string> cluster = find_initial_cluster(
        config, runtime.run_blocking(fetch_all_members(config.other_peer_urls, tls)));
    if (cluster && *cluster == previous_cluster) {
      return cluster;
    }
    previous_cluster = cluster ? *cluster : "";
    if (!cluster && cluster.error().message != logged_causes) {
      logged_causes = cluster.error().message;
      spdlog::warn("waiting for `etcdctl member add {} --peer-urls {}`{}", config.name,
                   config.peer_url, logged_causes);
    }
  }
}

}  // namespace trafmat
