#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <map>
#include <string>

#include "server/http/http_server.h"

namespace trafmat::simulation {

// Serves the transactions of etcd's JSON gateway that EtcdClient sends. It keeps no history, so a
// range must fit into one page.
class MemoryEtcd {
 public:
  explicit MemoryEtcd(const std::string& address);

 private:
  struct Entry {
    std::string encoded_value;
    std::int64_t mod_revision = 0;
  };
  using EntryMap = std::map<std::string, Entry>;

  std::pair<EntryMap::iterator, EntryMap::iterator> find_range(const boost::json::object& request);
  [[nodiscard]] bool is_satisfied(const boost::json::object& comparison) const;
  boost::json::object read_range(const boost::json::object& request);
  boost::json::object run_transaction(const boost::json::object& transaction);

  ServiceContext context_{1, 1, std::size_t{1} << 30};
  HttpRouter router_{false, {}};
  HttpServer server_{context_, router_, nullptr};
  EntryMap entries_;
  std::int64_t revision_ = 1;
};

}  // namespace trafmat::simulation
