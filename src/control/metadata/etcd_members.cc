#include "control/metadata/etcd_members.h"

#include "control/metadata/etcd_gateway.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr Duration kPollInterval = std::chrono::milliseconds(200);

// A member publishes its client URLs when it first joins.
Task<Result<std::vector<json::object>>> list_unstarted_members(EtcdGateway& gateway) {
  TRAFMAT_CO_ASSIGN(json::object response,
                    co_await gateway.send_read("/v3/cluster/member/list", {}));
  const json::array* members = response["members"].if_array();
  if (members == nullptr) {
    co_return Error{ErrorCode::kUnavailable, "the etcd response has no valid /members"};
  }
  std::vector<json::object> unstarted;
  for (const json::value& member : *members) {
    if (member.is_object() && !member.get_object().contains("clientURLs")) {
      unstarted.push_back(member.get_object());
    }
  }
  co_return unstarted;
}

}  // namespace

Task<Result<std::vector<std::string>>> remove_unstarted_members(EtcdGateway& gateway,
                                                                Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  TRAFMAT_CO_ASSIGN(std::vector<json::object> members, co_await list_unstarted_members(gateway));
  while (!members.empty() && Clock::now() < deadline) {
    co_await sleep_for(kPollInterval);
    TRAFMAT_CO_ASSIGN(members, co_await list_unstarted_members(gateway));
  }
  std::vector<std::string> names;
  for (json::object& member : members) {
    json::object request;
    request["ID"] = member["ID"];
    TRAFMAT_CO_TRY(co_await gateway.send_write("/v3/cluster/member/remove", request));
    const json::string* name = member["name"].if_string();
    names.emplace_back(name != nullptr ? name->c_str() : "");
  }
  co_return names;
}

}  // namespace trafmat
