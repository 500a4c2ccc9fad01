#pragma once

#include <boost/json/array.hpp>
#include <memory>
#include <string>
#include <vector>

#include "control/metadata/etcd_gateway.h"

namespace trafmat {

// Asks each etcd member for its own state, which a client that fails over never sees. Thread-safe.
class EtcdMonitor {
 public:
  EtcdMonitor(const Executor& executor, const EtcdConfig& config);

  // Returns the `etcd` list of GET /v1/status.
  Task<boost::json::array> describe_members();

  [[nodiscard]] std::vector<std::string> list_hosts() const;  // One per member.

 private:
  struct Member {
    std::string address;
    std::unique_ptr<EtcdGateway> gateway;
  };

  Executor executor_;
  TlsContext tls_;
  std::vector<Member> members_;
};

}  // namespace trafmat
