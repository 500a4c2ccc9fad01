#pragma once

#include <atomic>
#include <boost/json/object.hpp>
#include <cstddef>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "control/metadata/etcd_client.h"
#include "rpc/http_connection.h"

namespace trafmat {

// Sends JSON requests to etcd, pooling connections and failing over between endpoints. Thread-safe.
class EtcdGateway {
 public:
  using Response = Result<boost::json::object>;

  EtcdGateway(Executor executor, EtcdConfig config);

  // Also sends the request to the next endpoint whenever one fails or is slow, and returns the
  // first success.
  Task<Response> send_read(std::string path, const boost::json::object& body);

  // Tries the next endpoint only if the request could not be sent. A slow write fails before its
  // timeout, with an unknown outcome, once a later read was served by another member or etcd
  // leader.
  Task<Response> send_write(std::string path, const boost::json::object& body);

  // Extends the timeouts and the longest hedge delay. The handshakes that replace the abandoned
  // connections of many clients would keep a slow etcd overloaded.
  void set_has_many_clients(bool has_many_clients) { has_many_clients_ = has_many_clients; }

 private:
  struct Attempt {
    Response response;
    bool was_sent = false;
  };
  struct HedgedRead;
  struct ServedRead {
    TimePoint time;
    std::size_t endpoint_index = 0;
    boost::json::value raft_term;
  };
  struct IdleConnection {
    HttpConnection connection;
    TimePoint last_use_time;
  };

  Task<Response> run_hedged_read(HttpClientRequest request);
  Task<> run_read_attempt(std::size_t endpoint_index, HttpClientRequest request,
                          std::shared_ptr<HedgedRead> read);
  Task<Response> run_write(HttpClientRequest request);
  Task<Attempt> run_write_attempt(std::size_t endpoint_index, HttpClientRequest request);
  Task<Attempt> call_endpoint(std::size_t endpoint_index, HttpClientRequest request);

  const Executor executor_;
  const EtcdConfig config_;
  std::size_t preferred_index_ = 0;
  Duration hedge_delay_;
  bool has_succeeded_ = false;
  std::atomic<bool> has_many_clients_ = false;
  ServedRead last_read_;
  std::vector<std::deque<IdleConnection>> idle_connections_;  // By endpoint, oldest first.
};

}  // namespace trafmat
