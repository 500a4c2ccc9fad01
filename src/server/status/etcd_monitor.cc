#include "server/status/etcd_monitor.h"

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "common/future.h"
#include "common/text.h"
#include "rpc/stream.h"
#include "server/deployment/certificate_authority.h"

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

// etcd reads its certificate for each connection, so only a new one shows a renewal.
Task<Result<UnixMicros>> fetch_certificate_expiry(std::string address, TlsContext tls) {
  TRAFMAT_CO_ASSIGN(const Stream stream,
                    co_await Stream::connect(address, std::move(tls), kTimeout));
  co_return get_certificate_expiry(*stream.get_peer_certificate());
}

}  // namespace

EtcdMonitor::EtcdMonitor(const Executor& executor, const EtcdConfig& config)
    : executor_(executor), tls_(config.tls) {
  for (const std::string& address : config.endpoints) {
    members_.push_back({address, std::make_unique<EtcdGateway>(
                                     executor, EtcdConfig{{address}, config.tls, kTimeout})});
  }
}

std::vector<std::string> EtcdMonitor::list_hosts() const {
  std::vector<std::string> hosts(members_.size());
  std::ranges::transform(members_, hosts.begin(), [](const Member& member) {
    return member.address.substr(0, member.address.rfind(':'));
  });
  return hosts;
}

Task<json::array> EtcdMonitor::describe_members() {
  const TimePoint deadline = Clock::now() + kTimeout;
  std::vector<Future<EtcdGateway::Response>> responses;
  responses.reserve(members_.size());
  std::vector<Future<Result<UnixMicros>>> expiries;
  for (const Member& member : members_) {
    if (tls_) {
      expiries.push_back(start_task(executor_, fetch_certificate_expiry(member.address, tls_)));
    }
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
  for (std::size_t index = 0; index < expiries.size(); ++index) {
    if (co_await expiries[index].wait_until(deadline) && expiries[index].get_value()) {
      members[index].as_object()["certificate_remaining_seconds"] =
          (*expiries[index].get_value() - get_unix_micros()) / 1'000'000;
    }
  }
  co_return members;
}

}  // namespace trafmat
