#include "server/status/etcd_monitor.h"

#include <boost/json/serialize.hpp>

#include "common/future.h"
#include "common/text.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr Duration kTimeout = std::chrono::seconds(1);

std::string get_text_field(const json::object& object, std::string_view key) {
  const json::value* field = object.if_contains(key);
  return field != nullptr && field->is_string() ? std::string(field->get_string()) : "";
}

json::object describe_member(const std::string& address, const EtcdGateway::Response& response) {
  if (!response) {
    return {{"etcd_address", address}, {"problem", response.error().message}};
  }
  json::object member{{"etcd_address", address},
                      {"problem", nullptr},
                      {"version", get_text_field(*response, "version")}};
  if (const auto byte_count = parse_integer("dbSize", get_text_field(*response, "dbSize"))) {
    member["database_bytes"] = *byte_count;
  }
  if (const json::value* errors = response->if_contains("errors")) {
    const std::string text = json::serialize(*errors);
    member["problem"] = text.find("NOSPACE") != std::string::npos
                            ? "database space exceeded (NOSPACE), so no role can move"
                            : text;
  }
  return member;
}

}  // namespace

EtcdMonitor::EtcdMonitor(const Executor& executor, const EtcdConfig& config) : executor_(executor) {
  for (const std::string& address : config.endpoints) {
    members_.push_back({address, std::make_unique<EtcdGateway>(
                                     executor, EtcdConfig{{address}, config.tls, kTimeout})});
  }
}

Task<json::array> EtcdMonitor::describe_members() {
  const TimePoint deadline = Clock::now() + kTimeout;
  std::vector<Future<EtcdGateway::Response>> responses;
  responses.reserve(members_.size());
  for (const Member& member : members_) {
    responses.push_back(
        start_task(executor_, member.gateway->send_read("/v3/maintenance/status", {})));
  }
  json::array members;
  for (const auto& response : responses) {
    if (!co_await response.wait_until(deadline)) {
      response.set_value(
          make_error(ErrorCode::kTimeout, "no answer within {} s", to_seconds(kTimeout)));
    }
    members.emplace_back(
        describe_member(members_[members.size()].address, co_await response.wait()));
  }
  co_return members;
}

}  // namespace trafmat
