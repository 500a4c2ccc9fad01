#include "workload/node_counters.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "common/future.h"

namespace trafmat {
namespace {

Task<Result<wire::NodeCounters>> read_counters(NodeId node, HttpConnection connection,
                                               HttpClientRequest request, Duration timeout) {
  TRAFMAT_CO_ASSIGN(const HttpClientResponse response,
                    co_await connection.execute_request(std::move(request), timeout));
  if (response.status != 200) {
    co_return make_error(ErrorCode::kUnavailable, "status={}", response.status);
  }
  wire::NodeCounters counters;
  counters.set_node(node);
  for (absl::string_view line : absl::StrSplit(response.body, '\n')) {
    if (absl::ConsumePrefix(&line, "trafmat_") &&
        absl::EndsWith(line.substr(0, line.find_first_of("{ ")), "_total")) {
      const std::size_t separator = line.rfind(' ');
      (*counters.mutable_values())[std::string(line.substr(0, separator))] =
          std::stod(std::string(line.substr(separator)));
    }
  }
  co_return counters;
}

}  // namespace

Task<NodeCounterList> read_node_counters(const ClusterAccess& access, std::string token,
                                         std::map<NodeId, std::string> http_addresses,
                                         Duration timeout) {
  std::vector<Task<Result<wire::NodeCounters>>> tasks;
  tasks.reserve(http_addresses.size());
  for (const auto& [node, address] : http_addresses) {
    tasks.push_back(read_counters(
        node, HttpConnection(address, access.get_tls_context()),
        {.target = "/metrics", .headers = make_authorization_headers(token)}, timeout));
  }
  NodeCounterList list;
  for (Result<wire::NodeCounters>& counters : co_await gather_results(std::move(tasks))) {
    if (counters) {
      list.Add(*std::move(counters));
    }
  }
  co_return list;
}

}  // namespace trafmat
